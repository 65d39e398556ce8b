//! Choosing the key that a table's rows are stored under, and moving them when it changes.

use shardline_transaction::{Mode, PartitionId};
use shardline_value::{Type, Value};

use super::Editor;
use super::constraint::Consequence;
use crate::bind::Binder;
use crate::catalog::{Attribute, Distribution, IndexKind, Oid, Presence, Table};
use crate::execute::{Buffer, Change, Flow, Run, breathe};
use crate::plan::{Credit, Expr, Gather, Route, Scan};

/// A table is read this many partitions at a time, so that all of it need not fit on one node.
const PARTITIONS_AT_ONCE: usize = 32;

/// Distributes a table by a column, or with none makes it a reference table.
pub async fn distribute(run: &Run, table: &str, column: Option<&str>) -> Flow<()> {
    let mut editor = Editor::new(run, "")?;
    let table = editor.schema.table_named(table)?;
    let column = column.map(|column| table.column_named(column)).transpose()?;
    let (id, moves) = (table.id, table.distribution_column() != column);
    editor.table(id).distribution = column.map_or(Distribution::Reference, Distribution::By);
    if moves { editor.enforce(id, Consequence::Rewrite).await } else { editor.install().await }
}

impl Editor<'_> {
    /// Gives a table its key, and new empty spaces for its rows and indexes.
    pub(super) fn lay_out(&mut self, id: Oid) {
        let mut table = self.schema.tables[&id].clone();
        let chosen = match table.distribution {
            Distribution::By(column) => Some(column),
            Distribution::Default | Distribution::Reference => None,
        };
        let row_id = table.columns.iter().position(|column| column.presence == Presence::RowId);
        let primary = table.primary_key().map(|key| key.columns.clone());
        table.key = match primary.clone() {
            Some(mut key) => {
                row_id.into_iter().for_each(|column| table.columns[column].retire());
                key.splice(0..0, chosen.filter(|column| !key.contains(column)));
                key
            }
            None => {
                let first = chosen.or(table.visible_columns().next().map(|(position, _)| position));
                let row_id = row_id.unwrap_or_else(|| {
                    let (default, presence) = (Some("gen_random_uuid()".into()), Presence::RowId);
                    table.columns.push(Attribute {
                        default,
                        presence,
                        ..Attribute::new("row id", Type::UUID)
                    });
                    table.columns.len() - 1
                });
                first.into_iter().chain([row_id]).collect()
            }
        };
        table.space = self.schema.new_space();
        for index in &mut table.indexes {
            let is_the_key = index.kind == IndexKind::PrimaryKey && index.columns == table.key;
            index.space = (!is_the_key).then(|| self.schema.new_space());
        }
        self.schema.tables.insert(id, table);
    }

    /// Copies a table's rows from its installed definition to its edited one. A column that is new
    /// gets its default, and one may be `computed` from the old row.
    pub(super) async fn rewrite(&mut self, id: Oid, computed: Option<(usize, Expr)>) -> Flow<()> {
        let mut old = self.run.database().schema.tables[&id].clone();
        let old_spaces: Vec<_> = old.spaces().collect();
        (old.id, old.name) = (self.schema.new_oid(), String::new());
        (old.indexes, old.checks, old.foreign_keys) = Default::default();
        old.columns.iter_mut().filter(|column| column.is_derived()).for_each(Attribute::retire);
        self.schema.tables.insert(old.id, old.clone());
        self.lay_out(id);
        // The rows that a row refers to may not have been copied yet.
        let foreign_keys = std::mem::take(&mut self.table(id).foreign_keys);
        self.install().await?;

        let (run, database) = (self.run, self.run.database());
        let (frame, relation) = (run.frame(Vec::new()), database.relation(id)?);
        let mut exprs = Vec::new();
        for (position, column) in relation.table.columns.iter().enumerate() {
            exprs.push(match &computed {
                Some((computed, value)) if *computed == position => value.clone(),
                _ if position < old.columns.len() => Expr::Column(position),
                _ => Binder::new(&database, Vec::new()).default_of(column)?,
            });
        }
        for share in self.shares(&old) {
            let mut rows = self.read_share(&old, &share).await?;
            for row in &mut rows.rows {
                *row = run.evaluate_all(&frame, &exprs, row).await?;
                relation.derive(&frame, row)?;
                breathe!(run);
            }
            let changes: Vec<_> = rows.iter().map(Change::insert).collect();
            run.make_changes(&frame, &relation, &changes, &Credit::none()).await?;
        }
        self.schema.tables.remove(&old.id);
        self.dropped.extend(old_spaces);
        self.table(id).foreign_keys = foreign_keys;
        self.install().await
    }

    /// Groups of partitions that together hold a table.
    pub(super) fn shares(&self, table: &Table) -> Vec<Vec<PartitionId>> {
        if table.is_reference() {
            return vec![Vec::new()];
        }
        self.run
            .partitions()
            .collect::<Vec<_>>()
            .chunks(PARTITIONS_AT_ONCE)
            .map(Vec::from)
            .collect()
    }

    pub(super) async fn read_share(&self, table: &Table, share: &[PartitionId]) -> Flow<Buffer> {
        let (frame, scan) = (self.run.frame(Vec::new()), Scan::whole(table, Mode::Shared));
        if table.is_reference() {
            return self.run.collect(&frame, &scan).await;
        }
        let mut rows = Buffer::default();
        let mut keep = |row: &[Value]| rows.keep(row);
        self.run.gather_from(&frame, &Gather::new(Route::All), &scan, share, &mut keep).await?;
        Ok(rows)
    }
}
