//! Lists what a table's writes must check and do.
//!
//! The patterns here name every field of a table, an index and a foreign key. So a new field stops the
//! build until someone has decided what it means for a write.

use std::rc::Rc;

use super::ChangeKind::{self, ConflictUpdate, Delete, Insert, Update};
use super::{Condition, Due, Locality, ParentKey, RowCheck, RowEffect, RowPlan, Site, Violation};
use crate::cache::{Database, Relation};
use crate::catalog::{BucketWidth, Check, ForeignKey, Index, KeyEnd, Operation, Schema, Table};
use crate::plan::Write;

const ANY_CHANGE: &[ChangeKind] = &[Insert, Update, ConflictUpdate, Delete];
const NEW_ROW: &[ChangeKind] = &[Insert, Update, ConflictUpdate];
const OLD_ROW: &[ChangeKind] = &[Update, ConflictUpdate, Delete];

impl RowPlan {
    /// [`Database::row_plan`] keeps the result.
    pub fn new(database: &Database, relation: Rc<Relation>) -> RowPlan {
        #[rustfmt::skip]
        let Relation {
            table, derived, outdated, published,
            // `list_checks` reads these.
            not_null: _, checks: _, calling_checks: _,
            // These say how a row becomes bytes.
            stored: _, types: _, labeled: _,
            // These find the partition that a row is in, before its own table is written.
            partition_levels: _, leaves: _, may_have_misplaced_rows: _,
            // A node learns these as it runs.
            suspect_keys: _, escrowed: _,
        } = &*relation;
        #[rustfmt::skip]
        let Table {
            columns, key, indexes, foreign_keys,
            // The relation has these in bound form, and `Schema::enforces` reads the last.
            checks: _, partition_of: _, ignores_foreign_keys: _,
            // These say where a row is.
            space: _, distribution: _, partitioning: _,
            // These ask nothing of a row's write.
            id: _, name: _, namespace: _, unused_indexes: _, on_commit: _, materialized: _, expiry: _,
        } = table;
        let schema = &database.schema;

        let mut effects = Vec::new();
        if !outdated.is_empty() {
            effects.push(Due::on(ANY_CHANGE, RowEffect::StaleRows).if_altering(&[outdated]));
        }
        effects.push(Due::on(OLD_ROW, RowEffect::Vacate).if_altering(&[key]));
        effects.push(Due::on(NEW_ROW, RowEffect::Row));
        effects.extend((0..indexes.len()).flat_map(|index| index_effects(table, index)));
        effects.extend((0..foreign_keys.len()).map(|key| parent_effect(database, table, key)));
        if !published.is_empty() {
            // Expiry finds a row's events by its key, so a new key is filed even if nobody is sent it.
            let filed = published.iter().chain([&Operation::Update]);
            let kinds = Vec::from_iter(filed.flat_map(|&it| kinds_of(it)).copied());
            let due = Due::on(&kinds, RowEffect::Publish);
            let has_updates = published.contains(&Operation::Update);
            effects.push(if has_updates { due } else { due.if_altering(&[key]) });
        }
        effects.push(Due::on(&[Delete], RowEffect::Delivery));
        effects.extend(children_effects(schema, table));

        let in_place = effects.iter().filter(|it| it.is_due(Update, |_| false)).map(|it| &it.what);
        let in_place = in_place.filter(|it| it.locality() == Locality::Row);
        let unfinished = indexes.iter().filter(|it| !it.is_valid).flat_map(|it| &it.columns);
        let unfinished = unfinished.filter(|&&it| columns[it].derivation.is_some());
        let (generated, index_values): (Vec<_>, Vec<_>) =
            derived.iter().cloned().partition(|it| columns[it.0].is_generated());
        RowPlan {
            generated: generated.into(),
            checks: list_checks(&relation).into(),
            index_values: index_values.into(),
            effects_in_place: in_place.cloned().collect(),
            effects: effects.into(),
            unsettled: unfinished.chain(outdated).copied().collect(),
            relation,
        }
    }

    /// Policies depend on the role and on the statement, so each write has its own copy of the checks.
    #[inline]
    pub fn under_policies_of(self: Rc<Self>, write: &Write) -> Rc<RowPlan> {
        if write.policy_checks().next().is_none() {
            return self;
        }
        let policies = write.policy_checks().map(|(check, expr)| {
            let kind = if check.is_after_conflict { ConflictUpdate } else { write.kinds()[0] };
            let (expr, violation) = (expr.clone(), Violation::Policy(check.violation.clone()));
            let condition = Condition { waits: expr.waits(), expr, is_valid: false, violation };
            Due::on(&[kind], RowCheck::Condition(condition))
        });
        // As in PostgreSQL, only an update's partition bound comes before them.
        let mut checks = self.checks.to_vec();
        let first = checks.iter().take_while(|it| !it.is_for(Insert)).count();
        checks.splice(first..first, policies);
        put_waits_last(&mut checks);
        Rc::new(RowPlan { checks: checks.into(), ..RowPlan::clone(&self) })
    }
}

fn kinds_of(operation: Operation) -> &'static [ChangeKind] {
    match operation {
        Operation::Insert => &[Insert],
        Operation::Update => &[Update, ConflictUpdate],
        Operation::Delete => &[Delete],
        Operation::Truncate => &[],
    }
}

fn list_checks(relation: &Relation) -> Vec<Due<RowCheck>> {
    let not_null = |&it: &usize| Due::on(NEW_ROW, RowCheck::NotNull(it)).if_altering(&[&[it]]);
    let mut checks = Vec::from_iter(relation.not_null.iter().map(not_null));
    for (position, check) in relation.table.checks.iter().enumerate() {
        let &Check { id, is_valid, name: _, condition: _, columns: _ } = check;
        let calling = relation.calling_checks.iter().find(|it| it.0 == position);
        let expr = calling.map_or(&relation.checks[position], |it| &it.1);
        let due = |kinds, violation| {
            let condition =
                Condition { expr: expr.clone(), waits: expr.waits(), is_valid, violation };
            let due = Due::on(kinds, RowCheck::Condition(condition));
            // A whole row may have gained columns, and a check of the time may fail as time passes.
            let stays_true = is_valid && expr.is_immutable();
            if stays_true { due.if_altering(&[&expr.columns()]) } else { due }
        };
        let is_partition_bound = id == relation.table.id;
        if is_partition_bound {
            // PostgreSQL tests it first in an update, and last in an insert.
            checks.insert(0, due(&[ConflictUpdate], Violation::MovedByUpsert));
            checks.insert(0, due(&[Update], Violation::Check(position)));
            checks.push(due(&[Insert], Violation::Check(position)));
        } else {
            checks.push(due(NEW_ROW, Violation::Check(position)));
        }
    }
    put_waits_last(&mut checks);
    checks
}

fn put_waits_last(checks: &mut [Due<RowCheck>]) {
    checks.sort_by_key(|it| it.what.condition().is_some_and(|it| it.waits));
}

fn index_effects(table: &Table, index: usize) -> Vec<Due<RowEffect>> {
    let definition = &table.indexes[index];
    #[rustfmt::skip]
    let Index {
        columns, space,
        // The methods below read these.
        kind: _, deferral: _, exclusion: _,
        // These decide an entry's key, and what to do about one that is there already.
        clashing_nulls: _, is_valid: _,
        id: _, name: _, options: _, included: _, method: _,
    } = definition;
    // The table's own key has no entries besides the rows.
    let &Some(space) = space else { return Vec::new() };
    // An entry leads to its row's key.
    let due = |kinds, what| Due::on(kinds, what).if_altering(&[columns, &table.key]);
    if definition.is_inverted() {
        return vec![due(ANY_CHANGE, RowEffect::Terms { index })];
    }
    let routing = table.routing_column(definition).filter(|_| !table.is_beside_rows(definition));
    let site = routing.map_or(Site::WithRow, |it| Site::By(it, table.bucket_width(it)));
    let mut effects = vec![due(ANY_CHANGE, RowEffect::Entry { index, space, site })];
    if definition.excludes() {
        effects.push(due(NEW_ROW, RowEffect::Exclusion { index }));
    } else if definition.is_deferrable() {
        effects.push(due(NEW_ROW, RowEffect::Alone { index }));
    }
    effects
}

/// A key that is not enforced is listed too, with no change that calls for it, for its validation.
fn parent_effect(database: &Database, table: &Table, key: usize) -> Due<RowEffect> {
    let definition = &table.foreign_keys[key];
    #[rustfmt::skip]
    let ForeignKey {
        id, columns, parent, parent_columns, parent_index, is_valid, matches_full,
        // These matter once a parent is missing or gone.
        deferral: _, on_delete: _, on_update: _, set_on_delete: _, name: _,
    } = definition;
    let own = |column: usize| Some(columns[parent_columns.iter().position(|&it| it == column)?]);
    let parent = database.relation(*parent).ok().filter(|it| it.table.partitioning.is_none());
    let found = parent.as_deref().and_then(|parent| {
        let index = parent.table.indexes.iter().find(|index| index.id == *parent_index)?;
        let site = match parent.table.routing_column(index) {
            Some(routing) => site_by(table, own(routing)?, parent.table.bucket_width(routing)),
            None => Site::Catalog,
        };
        Some((parent, index, site))
    });
    // Only the coordinator can read the row behind an entry of an outdated index.
    let is_near = found.is_some_and(|(parent, index, site)| {
        matches!(site, Site::WithRow | Site::Catalog) && !parent.is_outdated(index)
    });
    let lookup = found.and_then(|(parent, index, site)| {
        let may_mix_nulls = *matches_full && columns.len() > 1;
        (parent.outdated.is_empty() && index.is_unique() && !may_mix_nulls).then_some(())?;
        let parts = if index.space.is_some() { &index.columns } else { &parent.table.key };
        let columns = parts.iter().map(|&it| own(it)).collect::<Option<_>>()?;
        Some(ParentKey { space: index.space.unwrap_or(parent.table.space), columns, site })
    });
    let kinds = if database.schema.enforces(table, KeyEnd::Child(*id)) { NEW_ROW } else { &[] };
    // A row that moves could otherwise slip past a validation that is under way.
    let moving = if *is_valid { &[][..] } else { &table.key };
    Due::on(kinds, RowEffect::Parent { key, lookup, is_near }).if_altering(&[columns, moving])
}

fn site_by(table: &Table, column: usize, width: BucketWidth) -> Site {
    let is_own = table.distribution_column() == Some(column) && table.bucket_width(column) == width;
    if is_own { Site::WithRow } else { Site::By(column, width) }
}

fn children_effects(schema: &Schema, table: &Table) -> impl Iterator<Item = Due<RowEffect>> {
    let keys = schema.references_to(table.id).map(|(_, key)| key);
    let keys = keys.filter(|key| schema.enforces(table, KeyEnd::Parent(key.id)));
    // A partitioned child is acted on as a whole, which fires only its own statement triggers.
    let mut keys = Vec::from_iter(keys.filter(|key| !schema.inherited.contains_key(&key.id)));
    // As in PostgreSQL, the oldest key acts first, whichever table is older.
    keys.sort_unstable_by_key(|key| schema.key_age(key.id));
    keys.into_iter().map(|key| {
        Due::on(OLD_ROW, RowEffect::Children(Box::new(key.clone())))
            .if_altering(&[&key.parent_columns])
    })
}
