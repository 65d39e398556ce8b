//! Rows: `(a, b)`, a record variable, a table's alias, and a call that returns one.
//!
//! No type stands for a row, so one is always taken apart into its fields, or turned into text.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::A_Indirection;
use shardline_value::{Result, Type};

use super::scope::Name;
use super::select::Targets;
use super::{Binder, Rows, Typed};
use crate::catalog::Returns;
use crate::plan::{Expr, Op, Plan};
use crate::{Column, bail, error, refuse};

impl Binder<'_> {
    /// The fields of a row, or else the one value that the node is.
    pub(super) fn fields(&mut self, node: Node) -> Result<Vec<Typed>> {
        if let Some(fields) = self.written_row(node)? {
            return Ok(fields.into_iter().map(|(_, value)| value).collect());
        }
        let value = self.expression(node)?;
        if self.returned_row(&value).is_some() {
            refuse!("testing a function's row that has not been put into a variable");
        }
        Ok(vec![value])
    }

    /// The fields of a row other than a call's, if the node is one.
    pub(super) fn written_row(&mut self, node: Node) -> Result<Option<Targets>> {
        match node {
            Node::RowExpr(row) => {
                let names = (1..).map(|number| format!("f{number}"));
                Ok(Some(names.zip(self.expressions(row.args())?).collect()))
            }
            Node::ColumnRef(reference) => self.named_row(reference),
            _ => Ok(None),
        }
    }

    /// If `value` is the text of a call's row, that row as an array, and its columns.
    fn returned_row(&self, value: &Typed) -> Option<(Expr, Vec<Column>)> {
        let Expr::Apply(Op::RowText, row) = &value.expr else { return None };
        let [call @ Expr::Apply(Op::Routine(id), _)] = &row[..] else { return None };
        let Returns::Row(columns) = &self.database.schema.routines.get(id)?.returns else {
            return None;
        };
        Some((call.clone(), columns.clone()))
    }

    /// The fields of any row. As in PostgreSQL, a call is made again for each one that is used.
    fn any_row(&mut self, node: Node) -> Result<Targets> {
        if let Some(fields) = self.written_row(node)? {
            return Ok(fields);
        }
        let value = self.expression(node)?;
        let Some((row, columns)) = self.returned_row(&value) else {
            bail!(WRONG_OBJECT_TYPE, "type {} is not composite", value.ty.base())
        };
        let table = self.table_returned_by(&row);
        let field = |(column, number): (Column, i64)| {
            let element = Expr::Apply(Op::Element, vec![row.clone(), Expr::constant(number)]);
            Name::new(None, &column.name, Typed::new(element, column.ty))
        };
        let mut names: Vec<Name> = columns.into_iter().zip(1..).map(field).collect();
        if let Some(table) = table {
            names = self.as_defined(table, names);
        }
        names.iter().for_each(|name| self.use_column(name.origin, -1));
        Ok(names.into_iter().map(|name| (name.name, name.value)).collect())
    }

    /// `(row).name`.
    pub(super) fn field_of(&mut self, row: Node, name: &str) -> Result<Typed> {
        let field = self.any_row(row)?.into_iter().find(|(field, _)| field == name);
        let missing = || error!(UNDEFINED_COLUMN, "could not identify column \"{name}\" in record");
        Ok(field.ok_or_else(missing)?.1)
    }

    /// `(row).*`, if that is what this is.
    pub(super) fn all_fields_of(&mut self, selection: &A_Indirection) -> Result<Option<Targets>> {
        match selection.indirection().iter().collect::<Vec<_>>()[..] {
            [Node::A_Star(_)] => self.any_row(selection.arg()).map(Some),
            _ => Ok(None),
        }
    }

    /// A plan for one row with a column for each field, as a record is assigned or returned.
    pub fn spread(&mut self, node: Node) -> Result<Rows> {
        let spread = self.in_level(|binder| {
            let (plan, columns) = match binder.written_row(node)? {
                Some(fields) => {
                    let split = |(name, Typed { expr, ty, .. })| (expr, Column { name, ty });
                    let (exprs, columns) = fields.into_iter().map(split).unzip();
                    (Plan::row(exprs), columns)
                }
                None => match binder.expression(node)? {
                    value if value.expr == Expr::NULL => (Plan::row(vec![]), vec![]),
                    value => match binder.returned_row(&value) {
                        Some((row, columns)) => return Ok(unpack_row(row, columns)),
                        None => refuse!("making a record from a value of type {}", value.ty),
                    },
                },
            };
            Ok(Rows { plan, columns })
        });
        Ok(spread?.0.settled())
    }
}

/// In the form `(1,two)`.
pub fn row_text(fields: Targets) -> Typed {
    let row = Expr::apply(Op::Array, fields.into_iter().map(|(_, value)| value.expr).collect());
    Typed::new(Expr::Apply(Op::RowText, vec![row]), Type::TEXT)
}

pub fn unpack_row(row: Expr, columns: Vec<Column>) -> Rows {
    Rows { plan: Plan::unpack(Expr::Apply(Op::Array, vec![row]), columns.len()), columns }
}
