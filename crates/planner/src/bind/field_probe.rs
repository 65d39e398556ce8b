//! Finds out whether a name in a stored definition is a field of some relation's row.
//!
//! A definition does not record that, and the parser gives a field no place. So the name is blanked
//! out, which moves no binding, and the definition is bound again to see what then lacks a field.

use std::ops::Range;

use pg_raw_parse::Node;
use shardline_value::{Result, SqlError, Type};

use super::expression::column_name;
use super::{Binder, TRIGGER_CONDITION};
use crate::cache::Database;
use crate::catalog::{Definition, EXPRESSION_PREFIX, Oid, Routine, Schema};
use crate::error;
use crate::parse::lexer::{Lexer, Token};
use crate::parse::tree::Tree;

pub(super) fn missing_field(schema: &Schema, name: &str, row: Type) -> SqlError {
    schema.name_types_in(error!(UNDEFINED_COLUMN, "column \"{name}\" not found in data type {row}"))
}

pub(super) fn is_blank(name: &str) -> bool {
    name.bytes().all(|byte| byte == b'_')
}

impl Definition {
    /// A copy with a token blanked out, and the name that it then has.
    fn blanked(&self, name: Token) -> Option<(Definition, String)> {
        let (mut probe, blank) = (self.clone(), "_".repeat(name.text.len()));
        probe.source.replace_range(name.start..name.end(), &blank);
        Some((probe, Lexer::new(&blank).next()?.name()?))
    }

    /// Whether this item of a select list has no alias, and takes its name from that token.
    pub(crate) fn is_named_after(&self, item: Range<usize>, name: Token) -> bool {
        let Some((probe, blank)) = self.blanked(name) else { return false };
        Tree::parse(&format!("{EXPRESSION_PREFIX}{}", &probe.source[item])).is_ok_and(|tree| {
            let Node::SelectStmt(select) = tree.root() else { return false };
            let target = select.target_list().first().filter(|it| it.name().is_none());
            target.and_then(|it| column_name(it.val())) == Some(&blank)
        })
    }

    /// The relation that `name`, a token of the source, takes a field of.
    pub(crate) fn relation_of_field(&self, schema: &Schema, name: Token) -> Option<Oid> {
        let (probe, blank) = self.blanked(name)?;
        let (database, tree) = (Database::draft(schema), Tree::parse(&probe.source).ok()?);
        let blamed = |outcome: Result<()>| {
            let message = &outcome.err()?.message;
            let lacks = |id: &Oid| missing_field(schema, &blank, Type::composite(id.0));
            self.layouts.keys().copied().find(|id| lacks(id).message == *message)
        };
        let as_statement =
            |binder: Binder| blamed(binder.replaying(&probe).statement(tree.root()).map(drop));
        let is_owner = |it: &&Routine| {
            it.bound_body.as_ref().map_or(it.body == self.source, |body| body == self)
        };
        let mut owners = schema.routines.values().filter(is_owner);
        let mut tables = self.layouts.keys().filter_map(|id| schema.tables.get(id));
        let plain = || Binder::new(&database, Vec::new());
        (owners.find_map(|routine| as_statement(Binder::for_body(&database, routine))))
            .or_else(|| as_statement(plain()))
            .or_else(|| {
                tables.find_map(|table| {
                    ["check constraints", TRIGGER_CONDITION].into_iter().find_map(|clause| {
                        blamed(plain().stored(&probe, Some(table), clause).map(drop))
                    })
                })
            })
    }
}
