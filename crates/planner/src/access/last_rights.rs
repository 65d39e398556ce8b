//! The rights that objects had as they were dropped, for the snapshots that still have them.
//!
//! Only those of the latest drops are kept, and none from before cluster version 5. A snapshot that
//! finds none refuses the object; see `lending`.

use serde::{Deserialize, Serialize};

use super::{Access, Grant, PUBLIC, Privilege, SUPERUSER_ID};
use crate::catalog::{Oid, Schema};

/// How many are kept, besides those of the latest statement.
const MOST_KEPT: usize = 1000;

/// Since cluster version 5.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LastRights {
    /// Higher for a later drop.
    number: u64,
    owner: Oid,
    /// `None` is every role. A role's name could pass to another.
    grants: Vec<(Option<Oid>, Privilege)>,
    is_secured: bool,
}

impl Access {
    pub fn grants_on(&self, object: Oid) -> impl Iterator<Item = &Grant> {
        let first = Grant { object, privilege: Privilege::Select, role: String::new() };
        self.grants.range(first..).take_while(move |it| it.object == object)
    }

    /// Gives an object its last rights back, as far as their roles remain.
    pub(super) fn revive(&mut self, object: Oid, last: &LastRights) {
        if last.owner != SUPERUSER_ID && self.role(last.owner).is_some() {
            self.owners.insert(object, last.owner);
        }
        for &(role, privilege) in &last.grants {
            let role = role.map_or(Some(PUBLIC), |id| Some(self.role(id)?.0)).map(String::from);
            self.grants.extend(role.map(|role| Grant { object, privilege, role }));
        }
        self.secured.extend(last.is_secured.then_some(object));
    }
}

impl Schema {
    /// The tables, sequences and namespaces that a later schema lacks. A view or a routine has no last
    /// rights, since to drop one takes back what it has lent.
    pub(super) fn holders_dropped_by(&self, later: &Schema) -> Vec<Oid> {
        let tables = self.tables.keys().filter(|id| !later.tables.contains_key(id));
        let sequences = self.sequences.keys().filter(|id| !later.sequences.contains_key(id));
        let moved =
            self.namespaces.0.iter().filter(|it| later.namespaces.0.get(it.0) != Some(it.1));
        let namespaces = moved.map(|it| it.1).filter(|&&id| later.namespace_name(id).is_empty());
        tables.chain(sequences).chain(namespaces).copied().collect()
    }

    /// For a statement that takes all of a role's rights, and so means those to dropped objects too.
    pub fn forget_last_rights_of(&mut self, role: Option<Oid>) {
        let held = self.last_rights.values().filter(|it| it.grants.iter().any(|it| it.0 == role));
        if let Some(latest) = held.map(|it| it.number).max() {
            self.last_rights.retain(|_, it| it.number > latest);
        }
    }

    /// Records the drops since `old`.
    pub fn note_last_rights(&mut self, old: &Schema) {
        let (access, mut dropped) = (&old.access, old.holders_dropped_by(self));
        // A relation with no record is refused, but a namespace keeps its old grants.
        let is_needed =
            |id| access.grants_on(id).next().is_some() || !old.namespace_name(id).is_empty();
        dropped.retain(|&id| is_needed(id) && !old.is_temporary(id));
        if dropped.is_empty() {
            return;
        }
        let mut numbers = Vec::from_iter(self.last_rights.values().map(|it| it.number));
        numbers.sort_unstable();
        // A statement's go together, so no table's outlast its namespace's.
        if let Some(&too_old) = numbers.iter().nth_back(MOST_KEPT) {
            self.last_rights.retain(|_, it| it.number > too_old);
        }
        let number = numbers.last().map_or(0, |number| number + 1);
        let by_id = |it: &Grant| match &*it.role {
            PUBLIC => Some((None, it.privilege)),
            name => Some((Some(access.roles.get(name)?.id), it.privilege)),
        };
        for id in dropped {
            let grants = access.grants_on(id).filter_map(by_id).collect();
            let (owner, is_secured) = (access.owner_of(id), access.secured.contains(&id));
            self.last_rights.insert(id, LastRights { number, owner, grants, is_secured });
        }
    }
}
