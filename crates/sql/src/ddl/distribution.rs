//! Choosing how a table is distributed.
//!
//! A dump must keep that choice, and yet restore into PostgreSQL, which rejects any option that it
//! does not know. So the catalog shows it as a comment in a column's option that changes nothing,
//! and `pg_dump` copies that out as it is.

use pg_raw_parse::Node;
use shardline_value::{Result, Value};

use super::Editor;
use super::constraint::Consequence;
use crate::catalog::hint::{BUCKETS, COLUMN, DISTRIBUTION, REFERENCE};
use crate::catalog::{BucketWidth, Distribution, Oid, Table};
use crate::execute::{Flow, Run};
use crate::parse::tree;
use crate::refuse;

/// Without a column, it becomes a reference table.
pub async fn distribute(
    run: &Run,
    table: Oid,
    column: Option<&str>,
    width: Option<&Value>,
) -> Flow<()> {
    let mut editor = Editor::new(run, "");
    editor.schema.table(editor.owned(table)?)?;
    run.audit_change_of(table)?;
    for id in editor.schema.family(table) {
        let table = editor.table(id);
        let distribution = match column.map(|column| table.column_named(column)).transpose()? {
            Some(column) => {
                let width =
                    width.map(|it| BucketWidth::from_argument(it, table.columns[column].ty));
                Distribution::By(column, width.unwrap_or(Ok(BucketWidth::ONE))?)
            }
            None => Distribution::Reference,
        };
        editor.set_distribution(id, distribution);
    }
    editor.finish().await
}

impl Editor<'_> {
    pub(super) fn set_distribution(&mut self, id: Oid, distribution: Distribution) {
        let placement =
            |table: &Table| table.distribution_column().map(|it| (it, table.bucket_width(it)));
        let before = placement(self.table(id));
        self.table(id).distribution = distribution;
        if placement(self.table(id)) != before {
            self.require(id, Consequence::Rewrite);
        }
    }

    /// `ALTER COLUMN … SET (…)`. PostgreSQL's options here only tune its statistics.
    pub(super) fn set_column_options(
        &mut self,
        table: Oid,
        column: usize,
        options: Node,
    ) -> Result<()> {
        let options = options.as_node_list().into_iter().flat_map(tree::options);
        for option in tree::distinct_parameters(options)? {
            if !["n_distinct", "n_distinct_inherited"].contains(&&*tree::parameter_name(option)) {
                refuse!("the column option {}", tree::option_name(option));
            }
        }
        let hint = self.text.split_once(DISTRIBUTION).and_then(|(_, rest)| rest.split_once(" */"));
        let distribution = match hint.map_or("", |(hint, _)| hint) {
            REFERENCE => Distribution::Reference,
            COLUMN => Distribution::By(column, BucketWidth::ONE),
            other => match other.strip_prefix(BUCKETS).and_then(|units| units.parse().ok()) {
                Some(units) => Distribution::By(
                    column,
                    BucketWidth::new(units, self.table(table).columns[column].ty)?,
                ),
                None => return Ok(()),
            },
        };
        self.set_distribution(table, distribution);
        Ok(())
    }
}
