//! What cannot be stored before cluster version 4: a node of 0.3 could not run it, nor back it up.

use pg_raw_parse::Node;
use shardline_transaction::replication::ClusterVersion;
use shardline_value::Result;

use crate::execute::Run;
use crate::refuse;

const NEW_FUNCTIONS_AND_VIEWS: [&str; 8] = [
    "pg_blocking_pids",
    "pg_logical_emit_message",
    "pg_stat_statements",
    "pg_stat_statements_reset",
    "shardline_outcome",
    "shardline_partition_sizes",
    "shardline_pause_expiry",
    "shardline_resume_expiry",
];

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_')
}

fn is_new(word: &&str) -> bool {
    NEW_FUNCTIONS_AND_VIEWS.iter().any(|it| it.eq_ignore_ascii_case(word))
}

/// Whether a node of 0.3 may be unable to run a statement. One view has had columns added.
pub fn may_be_new_sql(text: &str) -> bool {
    words(text).any(|it| is_new(&it) || it.eq_ignore_ascii_case("shardline_lock_waits"))
}

fn is_unfinalized(run: &Run) -> bool {
    run.txn.cluster_version() < ClusterVersion::RELEASE_0_4
}

/// It goes by the statement's words, since a function's body is not bound until it runs.
pub fn check_definition(run: &Run, statement: Node, text: &str) -> Result<()> {
    use Node::*;
    let may_store_code = matches!(
        statement,
        AlterDomainStmt(_)
            | AlterTableStmt(_)
            | CreateDomainStmt(_)
            | CreateFunctionStmt(_)
            | CreateStmt(_)
            | CreateTableAsStmt(_)
            | CreateTrigStmt(_)
            | ViewStmt(_)
    );
    if may_store_code
        && is_unfinalized(run)
        && let Some(name) = words(text).find(is_new)
    {
        refuse!("a definition that uses {name} before the upgrade is finalized");
    }
    Ok(())
}

pub fn check_role(run: &Run, name: &str) -> Result<()> {
    if name == "pg_signal_backend" && is_unfinalized(run) {
        refuse!("the role {name} before the upgrade is finalized");
    }
    Ok(())
}

/// Takes the value as it was written, which is how it is stored.
pub fn check_setting(run: &Run, name: &str, value: &str) -> Result<()> {
    let lower = value.to_ascii_lowercase();
    let is_new = match &*name.to_ascii_lowercase() {
        "log_lock_waits" | "log_min_duration_statement" => true,
        "datestyle" => !lower.split(',').all(|it| matches!(it.trim(), "iso" | "mdy" | "us")),
        "client_encoding" => {
            let letters = lower.replace(|c: char| !c.is_ascii_alphanumeric(), "");
            !matches!(&*letters, "utf8" | "unicode" | "sqlascii")
        }
        _ => false,
    };
    if is_new && is_unfinalized(run) {
        refuse!("storing {name} = \"{value}\" before the upgrade is finalized");
    }
    Ok(())
}
