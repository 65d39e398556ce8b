//! Rows that a definition spells out, as `ROW(1, 2)::t` or `'(1,2)'::t`. They go by the positions of
//! their fields, so their type may gain fields but must not lose any.

use std::collections::BTreeSet;

use pg_raw_parse::Node;
use pg_raw_parse::walk::walk;
use shardline_value::{Result, Type, Value};

use super::{Binding, Definition, Oid, Schema};
use crate::parse::tree::{Tree, members};
use crate::refuse;

/// One that is only compared, as in `(a, b) > (1, 2)`, is never cast.
fn has_row_constructor(definition: &Definition) -> Result<bool> {
    let is_row = |node: &Node| matches!(node, Node::RowExpr(_));
    let rows_in = |node| members(node).iter().chain([&node]).filter(|it| is_row(it)).count();
    let (tree, mut rows, mut compared) = (Tree::parse(&definition.source)?, 0, 0);
    walk(tree.root(), |node| match node {
        Node::RowExpr(_) => rows += 1,
        Node::A_Expr(it) => compared += rows_in(it.lexpr()) + rows_in(it.rexpr()),
        Node::SubLink(it) => compared += rows_in(it.testexpr()),
        _ => {}
    });
    Ok(rows > compared)
}

fn is_empty(value: &Value) -> bool {
    matches!(value, Value::Array(elements) if elements.is_empty())
}

impl Schema {
    /// For composite types or tables.
    pub fn check_may_lose_fields(&self, ids: &BTreeSet<Oid>) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        let is_concerned =
            |ty: Type| ty.user_oid().is_some() && ids.iter().any(|&id| self.is_made_of(ty, id));
        let is_used_by = |routine: Oid| {
            self.routines
                .get(&routine)
                .is_some_and(|routine| routine.parameters.iter().any(|it| is_concerned(it.ty)))
        };
        let is_returned_by = |routine: Oid| {
            self.routines.get(&routine).is_some_and(|routine| {
                routine.returns_rows_of.is_some_and(|id| ids.contains(&id))
                    || routine.columns().iter().any(|it| is_concerned(it.ty))
            })
        };
        let is_constant = |it: &Binding| matches!(it, Binding::Constant(value, ty) if is_concerned(*ty) && !is_empty(value));
        let may_cast = |binding: &Binding| match *binding {
            Binding::Type(ty) => self.type_with_oid(ty.0).is_some_and(is_concerned),
            Binding::Routine(routine) => is_used_by(routine),
            _ => false,
        };
        for (user, definition) in self.definitions() {
            let may_cast = definition.bindings.values().any(may_cast)
                || is_used_by(user.oid())
                || is_returned_by(user.oid());
            if definition.bindings.values().any(is_constant)
                || may_cast && has_row_constructor(definition)?
            {
                let user = self.describe(user).unwrap_or_default();
                refuse!("dropping a field of a row that {user} spells out");
            }
        }
        Ok(())
    }
}
