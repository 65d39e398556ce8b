//! `CREATE INDEX`.
//!
//! An index holds only columns. For an expression, the table gets a hidden column that every write
//! keeps equal to it. For a `WHERE`, it gets one that is NULL unless the condition holds, as the
//! index's last column: the other rows then have entries too, but NULLs never clash.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::IndexStmt;
use shardline_value::Result;

use super::Editor;
use super::constraint::{Consequence, column_named};
use super::table::storage_option;
use crate::catalog::{Attribute, Database, IndexKind, Oid, Presence};
use crate::execute::Flow;
use crate::parse::lexer::Lexer;
use crate::parse::tree;
use crate::{bind, refuse};

impl Editor<'_> {
    pub(super) async fn create_index(&mut self, create: &IndexStmt) -> Flow<()> {
        let table = self.schema.table_named(tree::relation_name(create.relation())?)?;
        let (id, width) = (table.id, table.columns.len());
        if !matches!(create.access_method(), Some("btree" | "hash")) || create.nulls_not_distinct {
            refuse!("this kind of index");
        }
        create.options().iter().try_for_each(storage_option)?;
        if !create.idxname().map_or(Ok(true), |name| self.is_free(name, create.if_not_exists))? {
            return Ok(());
        }
        // Neither a column's direction nor INCLUDE can change an answer.
        for included in create.index_including_params() {
            if let Node::IndexElem(element) = included {
                column_named(self.table(id), element.name().unwrap_or_default())?;
            }
        }
        let mut columns = Vec::new();
        for (element, text) in create.index_params().iter().zip(element_texts(self.text)) {
            columns.push(match (element.name(), element.expr()) {
                (Some(name), Node::None) => column_named(self.table(id), name)?,
                _ => self.derive(id, text, Presence::Derived)?,
            });
        }
        if !tree::is_absent(create.where_clause()) {
            columns.push(self.derive(
                id,
                tree::text_after(self.text, "where"),
                Presence::Condition,
            )?);
        }
        let kind = if create.unique { IndexKind::Unique } else { IndexKind::Plain };
        let index = self.add_index(id, create.idxname(), kind, columns)?;
        let has_grown = self.table(id).columns.len() > width;
        self.enforce(id, if has_grown { Consequence::Rewrite } else { Consequence::Fill(index) })
            .await
    }

    fn derive(&mut self, id: Oid, text: &str, presence: Presence) -> Result<usize> {
        let table = &self.schema.tables[&id];
        let ty = bind::derived(&Database::draft(&self.schema), table, text, presence)?.ty;
        let columns = &mut self.table(id).columns;
        columns.push(Attribute { presence, ..Attribute::new(text, ty) });
        Ok(columns.len() - 1)
    }

    /// The hidden columns that are worked out from `column`.
    pub(super) fn derived_from(&self, id: Oid, column: usize) -> Result<Vec<usize>> {
        let relation = self.run.database().relation(id)?;
        let derived = relation.derived.iter().filter(|(_, expr)| expr.columns().contains(&column));
        Ok(derived.map(|&(position, _)| position).collect())
    }
}

/// Each element of the statement's first list, up to its last bracket. That is all of an expression,
/// which must be a call or in brackets, and leaves out `DESC` and the like.
fn element_texts(statement: &str) -> Vec<&str> {
    let (mut texts, mut depth, mut span) = (Vec::new(), 0, 0..0);
    for token in Lexer::new(statement) {
        depth += token.nesting();
        match (depth, token.text) {
            (1, "(") => span = token.end()..token.end(),
            (1, ")") => span.end = token.end(),
            (1, ",") | (0, ")") => {
                texts.push(statement[span].trim());
                span = token.end()..token.end();
            }
            _ => {}
        }
    }
    texts
}
