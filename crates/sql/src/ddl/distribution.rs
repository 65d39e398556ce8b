//! Choosing how a table is distributed.
//!
//! A dump must keep that choice, and yet restore into PostgreSQL, which rejects any option that it
//! does not know. So the catalog shows it as a comment in a column's option that changes nothing,
//! and `pg_dump` copies that out as it is.

use pg_raw_parse::Node;
use shardline_value::Result;

use super::Editor;
use super::constraint::Consequence;
use crate::catalog::{Distribution, Oid};
use crate::execute::{Flow, Run};
use crate::parse::tree;
use crate::refuse;

pub fn distribution_hint(is_reference: bool) -> String {
    let choice = if is_reference { "reference table" } else { "distribution column" };
    format!("n_distinct=0 /* shardline: {choice} */")
}

/// Without a column, it becomes a reference table.
pub async fn distribute(run: &Run, table: Oid, column: Option<&str>) -> Flow<()> {
    let mut editor = Editor::new(run, "");
    editor.schema.table(editor.owned(table)?)?;
    for table in editor.schema.family(table) {
        let column = column.map(|column| editor.table(table).column_named(column)).transpose()?;
        editor.set_distribution(table, column);
    }
    editor.finish().await
}

impl Editor<'_> {
    fn set_distribution(&mut self, table: Oid, column: Option<usize>) {
        if self.table(table).distribution_column() != column {
            self.require(table, Consequence::Rewrite);
        }
        self.table(table).distribution = column.map_or(Distribution::Reference, Distribution::By);
    }

    /// `ALTER COLUMN … SET (…)`. PostgreSQL's options here only tune its statistics.
    pub(super) fn set_column_options(
        &mut self,
        table: Oid,
        column: usize,
        options: Node,
    ) -> Result<()> {
        for option in options.as_node_list().into_iter().flat_map(tree::options) {
            if !tree::option_name(option).starts_with("n_distinct") {
                refuse!("the column option {}", tree::option_name(option));
            }
        }
        for is_reference in [false, true] {
            if self.text.contains(&distribution_hint(is_reference)) {
                self.set_distribution(table, (!is_reference).then_some(column));
            }
        }
        Ok(())
    }
}
