//! Chooses how a write runs, from the effects that it may have.
//!
//! A route is allowed only if every effect that is due allows it. No `match` here has a default arm, so a
//! new effect stops the build until it has an answer for each route.

use super::{ChangeKind, Due, RowCheck, RowEffect, RowPlan, Site};
use crate::catalog::{Deferral, Table};
use crate::plan::{Action, Expr, Write, has_only_general_writes};

/// What an effect needs, the least first.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Locality {
    /// The row's own lock, and its bytes as they are stored.
    Row,
    /// Other keys of the row's partition, or of a reference table.
    Partition,
    /// Other partitions, which only a transaction's coordinator can ask.
    Anywhere,
}

impl RowEffect {
    pub fn locality(&self) -> Locality {
        match self {
            RowEffect::Row | RowEffect::Publish => Locality::Row,
            RowEffect::Vacate
            | RowEffect::Entry { site: Site::WithRow | Site::Catalog, .. }
            // It is as far as the `Entry` that is always due with it.
            | RowEffect::Alone { .. }
            | RowEffect::Terms { .. }
            | RowEffect::Parent { is_near: true, .. }
            | RowEffect::Delivery => Locality::Partition,
            RowEffect::StaleRows
            | RowEffect::Entry { site: Site::By(..), .. }
            | RowEffect::Parent { is_near: false, .. }
            | RowEffect::Children(_)
            | RowEffect::Exclusion { .. } => Locality::Anywhere,
        }
    }

    /// Whether, for an insert, it is at most one edit that follows from the row alone and gives no
    /// answer. Such an edit can be made without a wait, or deferred.
    fn is_one_edit(&self) -> bool {
        match self {
            RowEffect::Row
            | RowEffect::Entry { .. }
            | RowEffect::Parent { lookup: Some(_), .. }
            | RowEffect::Publish => true,
            RowEffect::StaleRows
            | RowEffect::Vacate
            | RowEffect::Alone { .. }
            | RowEffect::Terms { .. }
            | RowEffect::Parent { lookup: None, .. }
            | RowEffect::Delivery
            | RowEffect::Children(_)
            | RowEffect::Exclusion { .. } => false,
        }
    }

    /// Whether it may leave something to be done at the end of its statement or transaction.
    fn queues_event(&self, table: &Table) -> bool {
        match self {
            RowEffect::Alone { .. } | RowEffect::Children(_) | RowEffect::Exclusion { .. } => true,
            RowEffect::Parent { key, .. } => table.foreign_keys[*key].deferral != Deferral::Never,
            RowEffect::StaleRows
            | RowEffect::Vacate
            | RowEffect::Row
            | RowEffect::Entry { .. }
            | RowEffect::Terms { .. }
            | RowEffect::Publish
            | RowEffect::Delivery => false,
        }
    }

    /// Whether it runs only once the edits of the other effects have been made.
    pub fn follows_edits(&self) -> bool {
        match self {
            RowEffect::Delivery | RowEffect::Children(_) => true,
            RowEffect::StaleRows
            | RowEffect::Vacate
            | RowEffect::Row
            | RowEffect::Entry { .. }
            | RowEffect::Alone { .. }
            | RowEffect::Terms { .. }
            | RowEffect::Exclusion { .. }
            | RowEffect::Parent { .. }
            | RowEffect::Publish => false,
        }
    }
}

impl RowPlan {
    /// The effects that a write may have for some row.
    fn effects_of<'a>(&'a self, write: &'a Write) -> impl Iterator<Item = &'a RowEffect> {
        let derives_again = write.action != Action::UpdateInPlace;
        let may_alter = move |columns: &[usize]| {
            write.assigns_any(columns)
                || derives_again && columns.iter().any(|it| self.unsettled.contains(it))
        };
        let is_due =
            move |it: &&Due<_>| write.kinds().iter().any(|&kind| it.is_due(kind, may_alter));
        self.effects.iter().filter(is_due).map(|it| &it.what)
    }

    /// The checks that an update could break, if it leaves all but its assigned columns as they are.
    pub fn checks_in_place<'a>(&'a self, write: &'a Write) -> impl Iterator<Item = &'a RowCheck> {
        due_in_place(&self.checks, write)
    }

    /// The conditions among those.
    pub fn conditions_in_place<'a>(&'a self, write: &'a Write) -> impl Iterator<Item = &'a Expr> {
        self.checks_in_place(write).filter_map(RowCheck::condition).map(|it| &it.expr)
    }

    /// Whether an update, or that of an upsert, concerns nothing but the columns that it assigns.
    pub fn updates_only_row(&self, write: &Write) -> bool {
        #[rustfmt::skip]
        let RowPlan {
            generated, index_values, effects,
            // An update in place runs the checks that it concerns, and derives nothing again.
            checks: _, unsettled: _, effects_in_place: _, relation: _,
        } = self;
        write.leaves.is_none()
            && !generated.iter().chain(&**index_values).any(|it| write.assigns_any(&[it.0]))
            && !self.has_waiting_checks()
            && due_in_place(effects, write).all(|it| it.locality() == Locality::Row)
    }

    /// Whether all that a write reads and writes for a row is on that row's partition.
    pub fn stays_beside_row(&self, write: &Write) -> bool {
        let distribution = self.relation.table.distribution_column();
        distribution.is_some_and(|it| !write.assigns_any(&[it]))
            && write.leaves.is_none()
            && write.later_arbiters.is_empty()
            && self.effects_of(write).all(|it| it.locality() <= Locality::Partition)
    }

    /// Whether a write may leave anything to be done at the end of its statement.
    pub fn queues_events(&self, write: &Write) -> bool {
        write.triggers.queue_events()
            || self.effects_of(write).any(|it| it.queues_event(&self.relation.table))
    }

    /// Whether an upsert can clash only in the key that rows are stored under, and then either skips
    /// that row or updates it in place.
    pub fn upserts_in_place(&self, write: &Write) -> bool {
        let arbiter = match &write.action {
            Action::InsertOrSkip(arbiters) if arbiters.len() == 1 => arbiters[0],
            Action::Upsert(arbiter) => *arbiter,
            _ => return false,
        };
        let arbiter = &self.relation.table.indexes[arbiter];
        arbiter.space.is_none()
            && !arbiter.is_deferrable()
            && self.updates_only_row(write)
            && self.stays_beside_row(write)
    }

    /// Whether a write of one row may be compiled, if its action allows.
    pub fn may_compile(&self, write: &Write) -> bool {
        #[rustfmt::skip]
        let Write {
            triggers, leaves, is_shared, tells_updates,
            // The code does these.
            table: _, action: _, assignments: _, conditions: _, returned: _, escrow: _,
            // `upserts_in_place` and the leaves' own writes go by these.
            later_arbiters: _, skips_any_conflict: _,
            // These are about several rows, or change no answer.
            is_row_by_row: _, is_merge: _, obstacle: _, credit: _,
        } = write;
        triggers.is_empty()
            && leaves.is_none()
            && !is_shared
            && !tells_updates
            && !self.has_waiting_checks()
            && !has_only_general_writes()
    }

    /// The effects of an insert, if each is one edit in some partition.
    pub fn edits_of_insert(&self) -> Option<Box<[RowEffect]>> {
        self.relation.table.distribution_column()?;
        let effects = self.effects.iter().filter(|it| it.is_for(ChangeKind::Insert));
        effects.map(|it| it.what.is_one_edit().then(|| it.what.clone())).collect()
    }
}

fn due_in_place<'a, T>(all: &'a [Due<T>], write: &'a Write) -> impl Iterator<Item = &'a T> {
    let kind = write.kind_of_update();
    let is_due =
        move |it: &&Due<T>| kind.is_some_and(|kind| it.is_due(kind, |it| write.assigns_any(it)));
    all.iter().filter(is_due).map(|it| &it.what)
}
