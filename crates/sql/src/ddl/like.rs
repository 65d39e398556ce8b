//! Copying parts of one table's definition to another, for `LIKE` and for partitions.
//!
//! Columns are matched by name, so an expression is copied by printing it and binding it anew.

use pg_raw_parse::nodes::TableLikeClause;
use pg_raw_parse::raw::TableLikeOption as Including;
use shardline_value::Result;

use super::Editor;
use super::constraint::Consequence;
use super::rename::check_no_constraint;
use crate::access::Privilege;
use crate::bind::{self, Binder};
use crate::catalog::{Attribute, Check, Distribution, Index, IndexKind, Oid, Sequence, Table};
use crate::parse::tree;

impl Editor<'_> {
    /// Copies the columns. Constraints and indexes must wait until the table has all of its own.
    pub(super) fn copy_like(&mut self, id: Oid, like: &TableLikeClause) -> Result<()> {
        let source = self.schema.relation_named(tree::relation_name(like.relation())?)?;
        self.require_privilege(source, Privilege::Select)?;
        match self.schema.tables.get(&source).cloned() {
            Some(source) => self.copy_columns(&source, id, |option| like.options & option != 0),
            None => self.schema.row_type(source)?.iter().try_for_each(|column| {
                self.push_column(id, Attribute::new(&column.name, column.ty)).map(drop)
            }),
        }
    }

    pub(super) fn copy_columns(
        &mut self,
        source: &Table,
        id: Oid,
        includes: impl Fn(Including::Type) -> bool,
    ) -> Result<()> {
        let first = self.table(id).columns.len();
        for (from, column) in source.visible_columns() {
            let copy =
                Attribute { not_null: column.not_null, ..Attribute::new(&column.name, column.ty) };
            let position = self.push_column(id, copy)?;
            if column.identity.is_none() && includes(Including::CREATE_TABLE_LIKE_DEFAULTS) {
                self.table(id).columns[position].default = column.default.clone();
            } else if column.identity.is_some() && includes(Including::CREATE_TABLE_LIKE_IDENTITY) {
                let model = self.schema.sequence(self.identity_sequence(source.id, from)?)?.clone();
                self.table(id).columns[position].identity = column.identity;
                self.give_sequence(id, position, None)?;
                let sequence = self.identity_sequence(id, position)?;
                let own = self.schema.sequences.get_mut(&sequence).expect("it was just made");
                let (name, namespace, owner) = (own.name.clone(), own.namespace, own.owner);
                *own = Sequence { id: sequence, name, namespace, owner, ..model };
                own.restart(self.run.unused_counter(), own.start.into());
            }
            if includes(Including::CREATE_TABLE_LIKE_COMMENTS) {
                self.copy_comment((source.id, Some(from)), (id, Some(position)));
            }
        }
        for ((_, column), position) in source.visible_columns().zip(first..) {
            if let Some(expression) = &column.derivation
                && includes(Including::CREATE_TABLE_LIKE_GENERATED)
            {
                let (text, table) = (expression.expression(&self.schema), &self.schema.tables[&id]);
                let coerce = |binder: &mut Binder, value| bind::generate(binder, value, column);
                let (definition, _) = self.define(&text, Some(table), bind::GENERATION, coerce)?;
                self.table(id).columns[position].derivation = Some(definition);
            }
        }
        Ok(())
    }

    pub(super) fn finish_like(&mut self, id: Oid, like: &TableLikeClause) -> Result<()> {
        let source = self.schema.relation_named(tree::relation_name(like.relation())?)?;
        let Some(source) = self.schema.tables.get(&source).cloned() else { return Ok(()) };
        let (includes, mut copies) = (|option| like.options & option != 0, Vec::new());
        for check in
            source.checks.iter().filter(|_| includes(Including::CREATE_TABLE_LIKE_CONSTRAINTS))
        {
            copies.push((check.id, self.copy_check(check, id)?));
        }
        if includes(Including::CREATE_TABLE_LIKE_INDEXES) {
            for index in source.all_indexes() {
                copies.push((index.id, self.copy_index(&source, index, id)?));
            }
        }
        // A distribution is storage too, though PostgreSQL has none.
        if includes(Including::CREATE_TABLE_LIKE_STORAGE) {
            self.copy_distribution(&source, id)?;
        }
        for (from, to) in
            copies.into_iter().filter(|_| includes(Including::CREATE_TABLE_LIKE_COMMENTS))
        {
            self.copy_comment((from, None), (to, None));
        }
        Ok(())
    }

    pub(super) fn copy_distribution(&mut self, source: &Table, id: Oid) -> Result<()> {
        let table = self.table(id);
        table.distribution = match source.distribution {
            Distribution::By(column, width) => {
                Distribution::By(table.column_named(&source.columns[column].name)?, width)
            }
            other => other,
        };
        Ok(())
    }

    fn copy_comment(&mut self, from: (Oid, Option<usize>), to: (Oid, Option<usize>)) {
        let comment = self.schema.comments.get(&from).cloned();
        self.schema.comments.extend(comment.map(|comment| (to, comment)));
    }

    pub(super) fn copy_check(&mut self, check: &Check, id: Oid) -> Result<Oid> {
        check_no_constraint(self.table(id), &check.name)?;
        self.add_check(id, Some(&check.name), &check.condition.expression(&self.schema))
    }

    pub(super) fn copy_index(&mut self, source: &Table, index: &Index, id: Oid) -> Result<Oid> {
        let (mut columns, width) = (Vec::new(), self.table(id).columns.len());
        for column in index.columns.iter().map(|&column| &source.columns[column]) {
            columns.push(match column.index_expression().map(|it| it.expression(&self.schema)) {
                Some(text) => self.derive(id, &column.name, &text, column.presence)?,
                None => self.table(id).column_named(&column.name)?,
            });
        }
        let included = self.columns_like(source, &index.included, id)?;
        let copy = self.add_index(id, None, (index.kind, index.deferral), columns, included)?;
        let table = self.table(id);
        let has_grown = table.columns.len() > width;
        let Index { name, columns, included, space, .. } =
            table.indexes.pop().expect("it was just added");
        let added =
            Index { id: copy, name, columns, included, space, is_valid: true, ..index.clone() };
        if source.unused_indexes.iter().any(|unused| unused.id == index.id) {
            table.unused_indexes.push(Index { space: None, ..added });
            return Ok(copy);
        }
        table.indexes.push(added);
        let moves_rows = has_grown || index.kind == IndexKind::PrimaryKey;
        self.require(id, if moves_rows { Consequence::Rewrite } else { Consequence::Fill(copy) });
        Ok(copy)
    }

    /// The columns of a table that have the names of these of another.
    pub(super) fn columns_like(
        &self,
        source: &Table,
        columns: &[usize],
        id: Oid,
    ) -> Result<Vec<usize>> {
        let names = source.column_names(columns).into_iter();
        names.map(|name| self.schema.tables[&id].column_named(name)).collect()
    }
}
