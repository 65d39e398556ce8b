//! When a table's rows expire, and the statement that deletes them then.

use shardline_value::{Result, Type};

use super::target::Target;
use super::{Binder, Typed};
use crate::cache::Database;
use crate::catalog::{Attribute, Expiry, Table};
use crate::plan::{Action, Expr, Plan, Slot, Write};
use crate::{bail, refuse};

pub const EXPIRY: &str = "ttl_expiration_expression";

/// It is evaluated without locks, and more than once, so it must do nothing else.
pub fn as_expiry(binder: &mut Binder, value: Typed) -> Result<Expr> {
    let expr = binder.assigned(value, &Attribute::new(EXPIRY, Type::TIMESTAMPTZ))?;
    if expr.waits() {
        refuse!("a {EXPIRY} that calls a user's function or reads the database");
    } else if !expr.is_movable() {
        bail!(INVALID_OBJECT_DEFINITION, "{EXPIRY} must not be volatile");
    }
    Ok(expr)
}

pub fn expiry(database: &Database, table: &Table, expiry: &Expiry) -> Result<Expr> {
    let mut binder = Binder::new(database, Vec::new());
    let value = binder.stored(&expiry.expression, Some(table), EXPIRY)?;
    as_expiry(&mut binder, value)
}

/// A `DELETE` of the rows in its one parameter, which must be locked and whole.
pub fn delete_rows(database: &Database, table: &Table) -> Result<Plan> {
    let mut binder = Binder::new(database, vec![Type::TEXT]);
    let rows = Plan::unpack(Expr::Variable(Slot(0)), table.columns.len());
    let write = Write::new(table.id, Action::Delete, Vec::new());
    let plan = binder.whole_write(&Target::of_table(table), rows, write)?;
    binder.optimize(plan.project(Vec::new()))
}
