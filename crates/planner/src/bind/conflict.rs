//! `ON CONFLICT`: which unique indexes it is about, and what it does on a clash.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{InferClause, OnConflictClause};
use pg_raw_parse::raw::OnConflictAction;
use shardline_store::Mode;
use shardline_value::{Result, Value};

use super::scope::Name;
use super::target::Target;
use super::{Binder, Typed};
use crate::access::ColumnUse;
use crate::bail;
use crate::cache::Relation;
use crate::catalog::Index;
use crate::plan::{Action, Expr, Plan, Scan, Write, implies};

impl Binder<'_> {
    pub(super) fn on_conflict(
        &mut self,
        table: &Target,
        clause: &OnConflictClause,
    ) -> Result<Write> {
        if table.is_view {
            crate::refuse!("ON CONFLICT on a view with INSTEAD OF triggers");
        }
        let is_meant =
            |index: &Index| clause.infer().is_none_or(|it| it.conname() == Some(&index.name));
        if table.indexes.iter().any(|index| index.excludes() && is_meant(index)) {
            crate::refuse!("ON CONFLICT for an exclusion constraint");
        }
        let mut arbiters: Vec<usize> = (0..table.indexes.len())
            .filter(|&index| !table.indexes[index].kind.allows_duplicates())
            .collect();
        if let Some(target) = clause.infer() {
            self.keep_meant(table, target, &mut arbiters)?;
            let relation = self.database.relation(table.id)?;
            let elements = arbiters.iter().flat_map(|&index| &table.indexes[index].columns);
            let read = Vec::from_iter(elements.flat_map(|&it| relation.value_of(it).columns()));
            self.need_columns(table, ColumnUse::Select, &read);
        }
        if clause.action == OnConflictAction::ONCONFLICT_NOTHING {
            let write = Write::new(table.id, Action::InsertOrSkip(arbiters), Vec::new());
            return Ok(Write { skips_any_conflict: clause.infer().is_none(), ..write });
        }
        if clause.infer().is_none() {
            bail!(
                SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name"
            );
        }
        let relation = self.database.relation(table.id)?;
        // They all have the same elements, so one may catch every clash that another does.
        let catches_all = |&&one: &&usize| {
            let (own, others) =
                (&table.indexes[one], arbiters.iter().map(|&it| &table.indexes[it]));
            let nulls_clash = |index: &Index| index.clashing_nulls > 0;
            others.into_iter().all(|other| {
                implies(&predicate_of(&relation, other), &predicate_of(&relation, own))
                    && (nulls_clash(own) || !nulls_clash(other))
            })
        };
        let (arbiter, later_arbiters) = match arbiters.iter().find(catches_all) {
            Some(&widest) => (widest, Vec::new()),
            None => (arbiters[0], arbiters[1..].to_vec()),
        };
        let refused = table.names(Some("excluded")).into_iter();
        let refused = refused.map(|name| name.shifted(table.columns.len()));
        let names: Vec<Name> = self.level().names.iter().cloned().chain(refused).collect();
        self.seeing(&names, |binder| {
            let assignments = binder.assignments(table, clause.target_list())?;
            let conditions = binder.conditions("WHERE", clause.where_clause())?;
            let write = Write::new(table.id, Action::Upsert(arbiter), assignments);
            Ok(Write { conditions, later_arbiters, ..write })
        })
    }

    /// The rows that an exclusion constraint does not allow beside `row`, which is among them.
    pub fn conflicting_rows(
        &mut self,
        relation: &Relation,
        index: &Index,
        row: &[Value],
    ) -> Result<Plan> {
        let (table, (elements, condition)) = (&relation.table, relation.table.index_parts(index));
        let mut conditions = condition.map(|column| relation.predicate(column)).unwrap_or_default();
        for (&column, operator) in elements.iter().zip(&index.exclusion) {
            let [other, own] = [relation.value_of(column), Expr::Constant(row[column].clone())]
                .map(|side| Typed::new(side, table.columns[column].ty));
            conditions.push(self.binary(operator, other, own)?.expr);
        }
        self.optimize(Scan::whole(table, Mode::Shared).filter(conditions))
    }

    fn keep_meant(
        &mut self,
        table: &Target,
        target: &InferClause,
        indexes: &mut Vec<usize>,
    ) -> Result<()> {
        if let Some(name) = target.conname() {
            indexes.retain(|&index| table.indexes[index].name == name);
            if indexes.is_empty() {
                bail!(
                    UNDEFINED_OBJECT,
                    "constraint \"{name}\" for table \"{}\" does not exist",
                    table.name
                );
            }
            return Ok(());
        }
        let mut elements = Vec::new();
        for node in target.index_elems() {
            let Node::IndexElem(element) = node else { continue };
            elements.push(match element.name() {
                Some(name) => Expr::Column(table.column_named(name)?),
                None => {
                    let element = self.in_clause(super::INDEX_EXPRESSION, element.expr())?;
                    self.inline(element.expr)?
                }
            });
        }
        let known = self.conditions("index predicates", target.where_clause())?;
        let known = known.into_iter().map(|it| self.inline(it)).collect::<Result<Vec<_>>>()?;
        let relation = self.database.relation(table.id)?;
        let is_meant = |index: &Index| {
            let (columns, _) = table.index_parts(index);
            let own: Vec<Expr> = columns.iter().map(|&column| relation.value_of(column)).collect();
            own.iter().all(|element| elements.contains(element))
                && elements.iter().all(|element| own.contains(element))
                && implies(&known, &predicate_of(&relation, index))
        };
        indexes.retain(|&index| table.indexes[index].is_valid && is_meant(&table.indexes[index]));
        if indexes.is_empty() {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification"
            );
        }
        Ok(())
    }
}

/// The conjuncts of an index's `WHERE`.
fn predicate_of(relation: &Relation, index: &Index) -> Vec<Expr> {
    let (_, condition) = relation.table.index_parts(index);
    condition.map(|column| relation.predicate(column)).unwrap_or_default()
}
