//! What only tunes or tidies PostgreSQL's files. Rows are in memory here, with no dead versions and
//! no statistics, so these change no answer and are accepted as done. For the one use of `REINDEX`, see
//! `outdated`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterTableCmd, DefElem};
use pg_raw_parse::raw::AlterTableType as Command;
use pg_raw_parse::raw::ReindexObjectType::REINDEX_OBJECT_SCHEMA;
use shardline_value::Result;

use super::Editor;
use crate::catalog::Oid;
use crate::parse::tree;
use crate::{bail, refuse};

impl Editor<'_> {
    pub(super) fn maintain(&self, statement: Node) -> Result<&'static str> {
        let (relations, tag) = match statement {
            Node::VacuumStmt(vacuum) => {
                let relations = vacuum.rels().iter().filter_map(|it| it.relation()).collect();
                (relations, if vacuum.is_vacuumcmd { "VACUUM" } else { "ANALYZE" })
            }
            Node::ReindexStmt(reindex) => (Vec::from_iter(reindex.relation()), "REINDEX"),
            Node::ClusterStmt(cluster) => (Vec::from_iter(cluster.relation()), "CLUSTER"),
            _ => unreachable!("no other statement is maintenance"),
        };
        let options = match statement {
            Node::VacuumStmt(vacuum) => Vec::from_iter(vacuum.options()),
            Node::ReindexStmt(reindex) => Vec::from_iter(reindex.params()),
            Node::ClusterStmt(cluster) => Vec::from_iter(cluster.params()),
            _ => Vec::new(),
        };
        options.into_iter().try_for_each(|option| maintenance_option(tag, option))?;
        for relation in relations {
            let id = self.schema.relation_named(tree::relation_name(Some(relation))?)?;
            // `VACUUM` and `ANALYZE` only pass over another's table.
            if matches!(tag, "REINDEX" | "CLUSTER") {
                self.owned(id)?;
            }
            let mut named =
                self.schema.indexes().filter(|(table, it)| [table.id, it.id].contains(&id));
            if tag == "REINDEX" && named.any(|(_, index)| !index.is_valid) {
                refuse!("REINDEX of an invalid index");
            }
        }
        if let Node::ReindexStmt(reindex) = statement
            && reindex.relation().is_none()
        {
            match reindex.name() {
                Some(name) if reindex.kind == REINDEX_OBJECT_SCHEMA => {
                    self.owned(self.schema.namespace_named(name)?)?
                }
                Some(name) if name != self.schema.database_name() => {
                    bail!(FEATURE_NOT_SUPPORTED, "can only reindex the currently open database")
                }
                _ => self.owned(self.schema.database)?,
            };
        }
        Ok(tag)
    }

    /// Says whether a command of `ALTER TABLE` or `ALTER INDEX` is of this kind.
    pub(super) fn is_tuning(&self, id: Oid, command: &AlterTableCmd) -> Result<bool> {
        match command.subtype {
            _ if self.schema.views.contains_key(&id) => return Ok(false),
            Command::AT_SetStatistics | Command::AT_SetStorage | Command::AT_SetCompression => {
                command
                    .name()
                    .into_iter()
                    .try_for_each(|name| self.column_of(id, name).map(drop))?
            }
            Command::AT_SetTableSpace => check_placement(command.name(), None)?,
            Command::AT_SetAccessMethod => check_placement(None, command.name())?,
            Command::AT_SetLogged
            | Command::AT_SetUnLogged
            | Command::AT_DropOids
            | Command::AT_ClusterOn
            | Command::AT_DropCluster => {}
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// The tag of a statement about the planner's extended statistics.
pub fn about_statistics(statement: Node) -> Option<&'static str> {
    use pg_raw_parse::raw::ObjectType::OBJECT_STATISTIC_EXT as STATISTICS;
    Some(match statement {
        Node::CreateStatsStmt(_) => "CREATE STATISTICS",
        Node::AlterStatsStmt(_) => "ALTER STATISTICS",
        Node::AlterOwnerStmt(it) if it.object_type == STATISTICS => "ALTER STATISTICS",
        Node::DropStmt(it) if it.remove_type == STATISTICS => "DROP STATISTICS",
        Node::CommentStmt(it) if it.objtype == STATISTICS => "COMMENT",
        _ => return None,
    })
}

/// What an option's value must be.
#[derive(Clone, Copy)]
pub enum Kind {
    Boolean,
    BooleanOrAuto,
    Number,
    Off,
}

impl Kind {
    fn check(self, option: &DefElem) -> Result<()> {
        let (name, text) = (tree::option_name(option), tree::scalar_text(option.arg()));
        match self {
            Kind::BooleanOrAuto
                if text.as_ref().is_some_and(|it| it.eq_ignore_ascii_case("auto")) => {}
            Kind::Boolean | Kind::BooleanOrAuto => _ = tree::parameter_is_on(option)?,
            Kind::Off if tree::parameter_is_on(option)? => refuse!("the storage parameter {name}"),
            Kind::Off => {}
            Kind::Number if text.is_some_and(|it| it.trim().parse::<f64>().is_ok()) => {}
            Kind::Number => bail!(INVALID_PARAMETER_VALUE, "{name} requires a numeric value"),
        }
        Ok(())
    }
}

/// The numeric storage parameters that begin with `autovacuum_`.
const AUTOVACUUM: &str = "analyze_scale_factor analyze_threshold freeze_max_age freeze_min_age \
    freeze_table_age multixact_freeze_max_age multixact_freeze_min_age multixact_freeze_table_age \
    vacuum_cost_delay vacuum_cost_limit vacuum_insert_scale_factor vacuum_insert_threshold \
    vacuum_max_threshold vacuum_scale_factor vacuum_threshold";

pub fn storage_kind(name: &str) -> Result<Kind> {
    let is_listed = |rest| AUTOVACUUM.split(' ').any(|it| it == rest);
    Ok(match name.strip_prefix("toast.").unwrap_or(name) {
        "deduplicate_items" | "fastupdate" | "autovacuum_enabled" | "vacuum_truncate" => {
            Kind::Boolean
        }
        "fillfactor" | "parallel_workers" | "toast_tuple_target" => Kind::Number,
        "log_autovacuum_min_duration" | "vacuum_cleanup_index_scale_factor" => Kind::Number,
        "vacuum_max_eager_freeze_failure_rate" => Kind::Number,
        "vacuum_index_cleanup" => Kind::BooleanOrAuto,
        "oids" => Kind::Off,
        other if other.strip_prefix("autovacuum_").is_some_and(is_listed) => Kind::Number,
        _ => refuse!("the storage parameter {name}"),
    })
}

pub fn storage_options<'a>(options: impl IntoIterator<Item = &'a DefElem>) -> Result<()> {
    tree::distinct_parameters(options)?.into_iter().try_for_each(storage_option)
}

pub fn storage_option(option: &DefElem) -> Result<()> {
    storage_kind(&tree::parameter_name(option))?.check(option)
}

fn maintenance_option(tag: &str, option: &DefElem) -> Result<()> {
    match (tag, tree::option_name(option)) {
        (_, "verbose")
        | ("VACUUM" | "ANALYZE", "skip_locked")
        | ("VACUUM", "analyze" | "freeze" | "full" | "disable_page_skipping" | "truncate")
        | ("VACUUM", "process_main" | "process_toast")
        | ("VACUUM", "skip_database_stats" | "only_database_stats")
        | ("REINDEX", "concurrently") => tree::option_is_on(option).map(drop),
        ("VACUUM", "index_cleanup") => Kind::BooleanOrAuto.check(option),
        ("VACUUM", "parallel") => Kind::Number.check(option),
        ("VACUUM" | "ANALYZE", "buffer_usage_limit") => tree::option_text(option).map(drop),
        ("REINDEX", "tablespace") => check_placement(Some(&tree::option_text(option)?), None),
        (_, other) => bail!(SYNTAX_ERROR, "unrecognized {tag} option \"{other}\""),
    }
}

pub fn check_placement(tablespace: Option<&str>, method: Option<&str>) -> Result<()> {
    match (tablespace.filter(|&it| it != "pg_default"), method.filter(|&it| it != "heap")) {
        (Some(name), _) => bail!(UNDEFINED_OBJECT, "tablespace \"{name}\" does not exist"),
        (_, Some(name)) => bail!(UNDEFINED_OBJECT, "access method \"{name}\" does not exist"),
        (None, None) => Ok(()),
    }
}
