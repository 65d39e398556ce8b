//! A publication's row filter.

use shardline_value::{Result, Type};

use super::{Binder, Typed};
use crate::cache::Database;
use crate::catalog::{Definition, Table};
use crate::plan::Expr;
use crate::refuse;

pub const ROW_FILTER: &str = "publication WHERE";

/// It is evaluated long after the commit, outside any transaction, and perhaps more than once.
pub fn as_row_filter(binder: &mut Binder, value: Typed) -> Result<Expr> {
    let expr = binder.require(value, Type::BOOL, "WHERE")?;
    if expr.waits() || !expr.is_immutable() {
        refuse!("a publication's WHERE clause that calls any but immutable built-in functions");
    }
    Ok(expr)
}

pub fn row_filter(database: &Database, table: &Table, filter: &Definition) -> Result<Expr> {
    let mut binder = Binder::new(database, Vec::new());
    let value = binder.stored(filter, Some(table), ROW_FILTER)?;
    as_row_filter(&mut binder, value)
}
