//! The definition of a trigger.

use std::iter::successors;

use serde::{Deserialize, Serialize};
use shardline_value::Result;

use super::{Deferral, Definition, Oid, Schema};
use crate::error;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Trigger {
    pub id: Oid,
    pub name: String,
    /// A table or a view.
    pub relation: Oid,
    pub routine: Oid,
    pub arguments: Vec<String>,
    pub timing: Timing,
    pub operations: Vec<Operation>,
    /// The columns of `UPDATE OF`.
    pub columns: Vec<usize>,
    pub is_for_each_row: bool,
    /// `WHEN`, over the old row and then the new one.
    pub condition: Option<Definition>,
    /// Only a constraint trigger has one.
    pub deferral: Option<Deferral>,
    /// The names of the transition tables of old rows and of new ones.
    pub transition_tables: [Option<String>; 2],
    pub state: TriggerState,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Timing {
    Before,
    After,
    InsteadOf,
}

/// In the order in which PostgreSQL lists them.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Operation {
    Insert,
    Delete,
    Update,
    Truncate,
}

/// No session is ever a replica's, so `Always` is the same as `Enabled`, and `Replica` as `Disabled`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum TriggerState {
    Enabled,
    Always,
    Replica,
    Disabled,
}

impl Timing {
    pub const ALL: [Timing; 3] = [Timing::Before, Timing::InsteadOf, Timing::After];

    pub fn sql(self) -> &'static str {
        match self {
            Timing::Before => "BEFORE",
            Timing::After => "AFTER",
            Timing::InsteadOf => "INSTEAD OF",
        }
    }

    /// As in `pg_trigger.tgtype`.
    pub fn bit(self) -> i16 {
        match self {
            Timing::Before => 2,
            Timing::After => 0,
            Timing::InsteadOf => 64,
        }
    }
}

impl Operation {
    pub const ALL: [Operation; 4] =
        [Operation::Insert, Operation::Delete, Operation::Update, Operation::Truncate];

    pub fn sql(self) -> &'static str {
        ["INSERT", "DELETE", "UPDATE", "TRUNCATE"][self as usize]
    }

    /// As in `pg_trigger.tgtype`.
    pub fn bit(self) -> i16 {
        4 << self as i16
    }
}

impl Trigger {
    /// Whether its author has chosen more than the function, and so could steer what that does.
    pub fn has_choices(&self) -> bool {
        self.condition.is_some() || !self.arguments.is_empty()
    }

    pub fn has_transition_tables(&self) -> bool {
        self.transition_tables.iter().any(Option::is_some)
    }

    pub fn level(&self) -> &'static str {
        if self.is_for_each_row { "ROW" } else { "STATEMENT" }
    }
}

impl Schema {
    /// The role that made a trigger, or its original, if that is known.
    pub fn author_of(&self, trigger: &Trigger) -> Option<Oid> {
        let mut lineage = successors(Some(trigger.id), |id| self.inherited.get(id).copied());
        lineage.find_map(|id| self.authors.get(&id).copied())
    }

    pub fn triggers_on(&self, relation: Oid) -> impl Iterator<Item = &Trigger> {
        self.triggers.values().filter(move |trigger| trigger.relation == relation)
    }

    pub fn trigger_named(&self, relation: Oid, name: &str) -> Result<&Trigger> {
        self.triggers_on(relation).find(|trigger| trigger.name == name).ok_or_else(|| {
            let relation = self.relation_name(relation).unwrap_or_default();
            error!(UNDEFINED_OBJECT, "trigger \"{name}\" for table \"{relation}\" does not exist")
        })
    }

    /// The triggers that an operation fires, in order. An update says which columns it assigns.
    pub fn triggers_for(
        &self,
        relation: Oid,
        operation: Operation,
        is_assigned: impl Fn(usize) -> bool,
    ) -> Vec<&Trigger> {
        let is_concerned = |trigger: &&Trigger| {
            [
                TriggerState::Always,
                if self.is_replica { TriggerState::Replica } else { TriggerState::Enabled },
            ]
            .contains(&trigger.state)
                && trigger.operations.contains(&operation)
                && (operation != Operation::Update
                    || trigger.columns.is_empty()
                    || trigger.columns.iter().any(|&it| is_assigned(it)))
        };
        let mut triggers = Vec::from_iter(self.triggers_on(relation).filter(is_concerned));
        triggers.sort_by_key(|trigger| &trigger.name);
        triggers
    }
}
