//! Generated columns. Each write works one out from the rest of its row, as it does the hidden
//! column of an index on an expression.

use pg_raw_parse::nodes::Constraint;
use shardline_value::Result;

use super::Editor;
use crate::bind::{self, Binder};
use crate::catalog::{Object, Oid};
use crate::{bail, error, refuse};

impl Editor<'_> {
    /// Comes after all of a new table's columns, since it may use later ones.
    pub(super) fn generate(
        &mut self,
        id: Oid,
        position: usize,
        constraint: &Constraint,
    ) -> Result<()> {
        if constraint.generated_kind as u8 != b's' {
            refuse!("a virtual generated column");
        }
        let table = &self.schema.tables[&id];
        let column = &table.columns[position];
        if column.default.is_some() || column.is_generated() {
            bail!(
                SYNTAX_ERROR,
                "both default and generation expression specified for column \"{}\"",
                column.name
            );
        }
        let text = self.expression_after("(", constraint.location, usize::MAX);
        let coerce = |binder: &mut Binder, value| bind::generate(binder, value, column);
        let (definition, value) = self.define(&text, Some(table), bind::GENERATION, coerce)?;
        if self.is_only_stable(&value.expr) {
            bail!(INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
        }
        let names_others = definition.dependencies.iter().any(|it| it.oid() != id);
        let names_own_type = definition.dependencies.contains(&Object::Whole(id));
        self.table(id).columns[position].derivation = Some(definition);
        // No dump could make such a table again.
        if names_own_type || names_others && crate::system::needs_itself(&self.schema, id) {
            refuse!("a generated column that needs its own table's row type");
        }
        let table = &self.schema.tables[&id];
        let definitions = table.visible_columns().filter_map(|(_, it)| it.derivation.as_ref());
        match definitions
            .flat_map(|it| it.columns_of(id))
            .find(|&used| table.columns[used].is_generated())
        {
            Some(used) => bail!(
                INVALID_OBJECT_DEFINITION,
                "cannot use generated column \"{}\" in column generation expression",
                table.columns[used].name
            ),
            None => Ok(()),
        }
    }

    pub(super) fn drop_expression(
        &mut self,
        id: Oid,
        position: usize,
        is_excused: bool,
    ) -> Result<()> {
        let column = &mut self.table(id).columns[position];
        if column.derivation.take().is_some() {
            return Ok(());
        }
        let error = error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "column \"{}\" is not a stored generated column", column.name
        );
        self.object(error, is_excused)
    }
}
