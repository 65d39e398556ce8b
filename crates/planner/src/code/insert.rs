//! Compiles the insert of one row. If its index entries and its parents are all in its own partition,
//! each is a few instructions. Otherwise they must be sent together, which `Store` does.

use std::rc::Rc;

use shardline_store::{Mode, Space};

use super::builder::Builder;
use super::{Instruction, Label, NewRow, Operand, Parent};
use crate::cache::Relation;
use crate::catalog::{ForeignKey, KeyEnd, Table};
use crate::plan::{Credit, Expr, Write};

/// Whether a new row may have index entries or parents.
fn has_steps(table: &Table) -> bool {
    !table.foreign_keys.is_empty() || table.indexes.iter().any(|it| it.space.is_some())
}

/// Whether a new row is stored with just the values that it is given.
fn is_complete(relation: &Relation) -> bool {
    relation.derived.is_empty() && relation.labeled.is_empty()
}

impl Builder<'_> {
    pub fn insert(
        &mut self,
        relation: Rc<Relation>,
        write: &Write,
        exprs: &[Expr],
    ) -> Vec<Operand> {
        let table = &relation.table;
        let (has_steps, is_complete) = (has_steps(table), is_complete(&relation));
        let (values, whole) = if is_complete && !has_steps {
            (self.values(exprs, &[]), None)
        } else {
            let row = self.temporaries(exprs.len());
            exprs.iter().zip(row.iter()).for_each(|(expr, to)| self.assign(expr, &[], to));
            if !is_complete {
                self.emit(Instruction::Derive { relation: relation.clone(), row });
            }
            (row.operands(), has_steps.then_some(row))
        };
        let stays = write.stays_beside_row(&self.database.schema, table);
        let (parents, credit) = (self.parents(&relation, &values), Credit::default());
        let row = NewRow { relation, values: values[..].into(), whole, parents, credit };
        let (row, elsewhere, done) = (Rc::new(row), self.label(), self.label());
        if let Some(parents) = &row.parents {
            self.checks(row.relation.checks.iter(), &values);
            if stays {
                self.emit(Instruction::Encode { row: row.clone(), elsewhere });
                self.write_here(&row, parents);
                self.emit(Instruction::Jump(done));
            }
        }
        self.place(elsewhere);
        self.emit(Instruction::Store(row));
        self.place(done);
        values
    }

    /// For a row of another partition, with nothing to go beside it. Goes on if it is not deferred.
    pub(super) fn defer_insert(
        &mut self,
        fragment: u32,
        (relation, write, exprs): (Rc<Relation>, &Write, &[Expr]),
        end: Label,
    ) {
        let table = &relation.table;
        // Its values may be worked out again, by the piece that is sent instead.
        let is_simple = exprs.iter().chain(&relation.checks).all(Expr::is_movable)
            && !has_steps(table)
            && is_complete(&relation)
            && write.stays_beside_row(&self.database.schema, table);
        let parents = is_simple.then(|| self.parents(&relation, &[])).flatten();
        if parents.is_none() {
            return;
        }
        let otherwise = self.label();
        self.emit(Instruction::EnterDeferred { fragment, otherwise });
        let values = self.values(exprs, &[]);
        self.checks(relation.checks.iter(), &values);
        let (values, credit) = (values.into(), Credit::default());
        let row = Rc::new(NewRow { relation, values, whole: None, parents, credit });
        self.emit(Instruction::Defer { row, fragment, otherwise });
        self.emit(Instruction::Found(end));
        self.place(otherwise);
    }

    pub(super) fn parents(&self, relation: &Relation, row: &[Operand]) -> Option<Vec<Parent>> {
        let (schema, table) = (&self.database.schema, &relation.table);
        let is_simple = relation.outdated.is_empty()
            && !table.is_reference()
            && !table.indexes.iter().any(|it| it.excludes() || it.is_inverted())
            && !table.indexes.iter().any(|it| it.space.is_some() && it.is_deferrable());
        is_simple.then_some(())?;
        let keys = table.foreign_keys.iter().zip(0..);
        let enforced = keys.filter(|(key, _)| schema.enforces(table, KeyEnd::Child(key.id)));
        enforced.map(|(key, position)| self.parent(row, key, position)).collect()
    }

    fn parent(&self, row: &[Operand], key: &ForeignKey, foreign_key: u32) -> Option<Parent> {
        let parent = self.database.relation(key.parent).ok()?;
        let index = parent.table.indexes.iter().find(|index| index.id == key.parent_index)?;
        let may_mix_nulls = key.matches_full && key.columns.len() > 1;
        let is_simple = parent.outdated.is_empty() && index.is_unique() && !may_mix_nulls;
        (is_simple && parent.table.partitioning.is_none()).then_some(())?;
        let columns = if index.space.is_some() { &index.columns } else { &parent.table.key };
        let part = |column: &usize| {
            let position = key.parent_columns.iter().position(|it| it == column)?;
            Some(row[key.columns[position]])
        };
        let route = match parent.table.routing_column(index) {
            Some(routing) => Some((part(&routing)?, parent.table.bucket_width(routing))),
            None => None,
        };
        Some(Parent {
            foreign_key,
            space: index.space.unwrap_or(parent.table.space),
            parts: columns.iter().map(part).collect::<Option<_>>()?,
            route,
        })
    }

    /// In the order in which the general write reports their failures.
    pub(super) fn write_here(&mut self, row: &Rc<NewRow>, parents: &[Parent]) {
        let table = &row.relation.table;
        self.write_new(row, table.space, None);
        for (definition, index) in table.indexes.iter().zip(0..) {
            let (Some(space), absent) = (definition.space, self.label()) else { continue };
            self.emit(Instruction::EncodeEntry { row: row.clone(), index, absent });
            self.write_new(row, space, Some(index));
            self.place(absent);
        }
        for (&Parent { space, ref parts, route, .. }, parent) in parents.iter().zip(0..) {
            let absent = self.label();
            self.emit(Instruction::ClearKey);
            parts.iter().for_each(|&part| self.emit(Instruction::Key { part, absent }));
            if route.is_some() {
                self.emit(Instruction::BranchIfPatched { space, to: absent });
                self.emit(Instruction::Lock { space, mode: Mode::Exists });
            } else {
                self.emit(Instruction::LockReference(space));
            }
            self.emit(Instruction::Require { row: row.clone(), parent });
            self.place(absent);
        }
    }

    fn write_new(&mut self, row: &Rc<NewRow>, space: Space, index: Option<u32>) {
        self.emit(Instruction::Lock { space, mode: Mode::Exclusive });
        self.emit(Instruction::Insert { row: row.clone(), index });
    }
}
