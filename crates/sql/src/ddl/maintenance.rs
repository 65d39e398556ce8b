//! What only tunes or tidies PostgreSQL's files. Rows are in memory here, with no dead versions and
//! no statistics, so these change no answer and are accepted as done.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterTableCmd, DefElem};
use pg_raw_parse::raw::AlterTableType as Command;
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
            _ => (Vec::new(), "CHECKPOINT"),
        };
        for relation in relations {
            let id = self.schema.relation_named(tree::relation_name(Some(relation))?)?;
            let mut named =
                self.schema.indexes().filter(|(table, it)| [table.id, it.id].contains(&id));
            if tag == "REINDEX" && named.any(|(_, index)| !index.is_valid) {
                refuse!("REINDEX of an invalid index");
            }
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

pub fn storage_option(option: &DefElem) -> Result<()> {
    match tree::option_name(option) {
        "fillfactor" | "deduplicate_items" | "fastupdate" | "parallel_workers" => Ok(()),
        "toast_tuple_target" | "log_autovacuum_min_duration" => Ok(()),
        "oids" if !tree::option_is_on(option)? => Ok(()),
        name if name.starts_with("autovacuum_") || name.starts_with("vacuum_") => Ok(()),
        other => refuse!("the storage parameter {other}"),
    }
}

pub fn check_placement(tablespace: Option<&str>, method: Option<&str>) -> Result<()> {
    match (tablespace.filter(|&it| it != "pg_default"), method.filter(|&it| it != "heap")) {
        (Some(name), _) => bail!(UNDEFINED_OBJECT, "tablespace \"{name}\" does not exist"),
        (_, Some(name)) => bail!(UNDEFINED_OBJECT, "access method \"{name}\" does not exist"),
        (None, None) => Ok(()),
    }
}
