//! The triggers of a write, as its plan knows them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardline_value::Result;

use super::{Operator, Plan, SettingGuards};
use crate::cache::Database;
use crate::catalog::{Deferral, ForeignKey, Oid, Operation, Schema};
use crate::refuse;

/// Triggers in the order in which they fire, each with the operation that it fires for.
pub type Triggers = Vec<(Operation, Oid)>;

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct RowTriggers {
    pub before: Triggers,
    pub after: Triggers,
    /// Whether any trigger is given all the rows that were written.
    pub has_transition_tables: bool,
    /// The columns that those which come after the write may look at.
    pub columns_read: Vec<usize>,
    /// Whether any that runs as the row is written, or a check, may need more than the row's own partition.
    pub need_coordinator: bool,
    /// What those before must not change. One that may do so needs the coordinator, so this never travels.
    #[serde(skip)]
    pub fixed_settings: SettingGuards,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct StatementTriggers {
    pub relation: Oid,
    pub before: Triggers,
    pub after: Triggers,
    /// A view's triggers do its writing, so the plan has no `Write` for it.
    pub is_on_view: bool,
    /// What those before must not change.
    #[serde(skip)]
    pub fixed_settings: SettingGuards,
}

impl RowTriggers {
    pub fn queue_events(&self) -> bool {
        self.has_transition_tables || !self.after.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.before.is_empty() && !self.queue_events() && !self.need_coordinator
    }
}

impl StatementTriggers {
    pub fn on(relation: Oid) -> StatementTriggers {
        let (before, after, fixed_settings) = Default::default();
        StatementTriggers { relation, before, after, is_on_view: false, fixed_settings }
    }

    pub fn around(mut self, write: Plan) -> Plan {
        if self.before.is_empty() && self.after.is_empty() && !self.is_on_view {
            return write;
        }
        // PostgreSQL's order, for a statement with several operations.
        let rank = |&(it, _): &(Operation, Oid)| (it != Operation::Insert, it != Operation::Update);
        self.before.sort_by_key(rank);
        self.after.sort_by_key(|it| std::cmp::Reverse(rank(it)));
        write.then(Operator::Triggers(Box::new(self)))
    }
}

/// PostgreSQL takes a statement's updates of one table for one. The columns of whichever runs first
/// decide on its `BEFORE` triggers with `UPDATE OF`, and those of the last on the `AFTER` ones.
pub(super) fn check_updates_agree(schema: &Schema, plan: &Plan) -> Result<()> {
    let (mut first, mut differ) = (BTreeMap::new(), false);
    plan.visit_plans(&mut |plan| {
        if let Operator::Write(write) = &plan.operator
            && write.operations().contains(&Operation::Update)
        {
            let all =
                schema.triggers_for(write.table, Operation::Update, |it| write.assigns_any(&[it]));
            let own = Vec::from_iter(all.iter().filter(|it| !it.is_for_each_row).map(|it| it.id));
            differ |= *first.entry(write.table).or_insert_with(|| own.clone()) != own;
        }
    });
    if differ {
        refuse!(
            "updating a table twice in a statement, if only one update fires a statement trigger,"
        );
    }
    Ok(())
}

impl Operator {
    /// All that it may fire.
    pub fn triggers(&self) -> impl Iterator<Item = Oid> {
        let lists: Vec<_> = match self {
            Operator::Write(write) => {
                write.parts().flat_map(|it| [&it.triggers.before, &it.triggers.after]).collect()
            }
            Operator::Triggers(triggers) => vec![&triggers.before, &triggers.after],
            _ => Vec::new(),
        };
        lists.into_iter().flatten().map(|&(_, trigger)| trigger)
    }
}

impl Plan {
    /// Whether it writes a table that a stable deferred trigger then reads, and runs no check or volatile
    /// trigger in between. PostgreSQL may commit such a statement without showing the trigger its rows.
    pub fn has_stable_deferred_reader(&self, database: &Database) -> bool {
        let (schema, mut written, mut read, mut is_shown) =
            (&database.schema, vec![], vec![], false);
        self.visit_plans(&mut |plan| {
            let writes = match &plan.operator {
                Operator::Write(write) => write.parts(),
                other => {
                    return is_shown |=
                        matches!(other, Operator::Triggers(it) if !it.after.is_empty());
                }
            };
            for write in writes {
                written.push(write.table);
                let own =
                    schema.tables.get(&write.table).into_iter().flat_map(|it| &it.foreign_keys);
                let is_checked =
                    |key: &&ForeignKey| write.inserts() || write.assigns_any(&key.columns);
                let others = schema.references_to(write.table).map(|it| it.1);
                let mut keys = own
                    .filter(is_checked)
                    .chain(others.filter(|it| write.removes(&it.parent_columns)));
                is_shown |= keys.any(|it| schema.deferral_of(it.id) != Deferral::InitiallyDeferred);
                for &(_, trigger) in &write.triggers.after {
                    let Ok(function) = database.function(trigger) else { continue };
                    match (schema.deferral_of(trigger), function.routine.is_stable) {
                        (Deferral::InitiallyDeferred, true) => {
                            read.extend(function.footprint.tables.clone())
                        }
                        (Deferral::InitiallyDeferred, false) | (_, true) => {}
                        (_, false) => is_shown = true,
                    }
                }
            }
        });
        !is_shown && written.iter().any(|table| read.contains(table))
    }
}
