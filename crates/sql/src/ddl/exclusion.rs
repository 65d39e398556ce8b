//! Exclusion constraints.
//!
//! Each is an ordinary index of its elements. A row that is written is looked for among the others by
//! a query, which that index serves for as many elements as are compared by `=` at its start.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::Constraint;
use shardline_value::{Result, resolve_operator};

use super::Editor;
use super::constraint::{Consequence, column_named};
use super::index::element_texts;
use crate::catalog::{Deferral, IndexKind, Oid, Presence};
use crate::parse::tree;
use crate::{bind, refuse};

impl Editor<'_> {
    pub(super) fn add_exclusion(
        &mut self,
        id: Oid,
        constraint: &Constraint,
        deferral: Deferral,
        included: Vec<usize>,
    ) -> Result<Consequence> {
        let (mut columns, mut operators) = (Vec::new(), Vec::new());
        let (width, text) =
            (self.table(id).columns.len(), &self.text[constraint.location as usize..]);
        for (pair, text) in constraint.exclusions().iter().zip(element_texts(text)) {
            let [Node::IndexElem(element), operator] = tree::members(pair)[..] else { continue };
            let column = match (element.name(), element.expr()) {
                (Some(name), Node::None) => column_named(self.table(id), name)?,
                (_, node) => self.derive(
                    id,
                    bind::column_name(node).unwrap_or("expr"),
                    text,
                    Presence::Derived,
                )?,
            };
            let operator = super::object::words(operator).pop().unwrap_or_default();
            let ty = self.table(id).columns[column].ty;
            resolve_operator(operator, Some(ty), ty)?;
            // The check relies on a row's conflicting with itself, if it can with any.
            if !["=", "&&"].contains(&operator) {
                refuse!("the operator {operator} in an exclusion constraint");
            }
            columns.push(column);
            operators.push(operator.to_owned());
        }
        if !tree::is_absent(constraint.where_clause()) {
            let text = self.expression_after("where", constraint.location, usize::MAX);
            columns.push(self.derive(id, "predicate", first_group(&text), Presence::Predicate)?);
        }
        if self.calls_function(id, width)? {
            refuse!(
                "an exclusion constraint that calls a function which is not one expression in SQL"
            );
        }
        let own = || self.name_for(&self.schema.tables[&id], &columns, "excl");
        let name = constraint.conname().map_or_else(own, String::from);
        let index =
            self.add_index(id, Some(&name), (IndexKind::Plain, deferral), columns, included)?;
        let table = self.table(id);
        let has_grown = table.columns.len() > width;
        let added = table.indexes.last_mut().expect("it was just added");
        (added.exclusion, added.method) =
            (operators, constraint.access_method().unwrap_or("btree").into());
        self.require(id, if has_grown { Consequence::Rewrite } else { Consequence::Fill(index) });
        Ok(Consequence::CheckExclusions)
    }
}

/// The text up to the bracket that closes its first.
fn first_group(text: &str) -> &str {
    let mut depth = 0;
    let closing = crate::parse::lexer::Lexer::new(text).find(|token| {
        depth += token.nesting();
        depth == 0
    });
    &text[..closing.map_or(text.len(), |token| token.end())]
}
