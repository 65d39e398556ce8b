//! What a session's names mean depends on its `search_path`, and on who it is. So do its plans.

use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::{Oid, OnCommit, Schema, SearchPath, Table};
use crate::access::{Grant, PUBLIC, Privilege, SUPERUSER_ID};

pub const DEFAULT_SEARCH_PATH: &str = "\"$user\", public";

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Scope {
    pub role: Oid,
    /// The setting, unless it has its default.
    pub search_path: Option<Rc<str>>,
    pub temporary: Option<Temporary>,
    pub is_replica: bool,
}

/// A session's namespace for temporary objects.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Temporary {
    pub(crate) namespace: Oid,
    pub(crate) pid: u32,
}

impl Default for Scope {
    fn default() -> Scope {
        Scope { role: SUPERUSER_ID, search_path: None, temporary: None, is_replica: false }
    }
}

impl Schema {
    /// Whether a search path means the same to every role, which lets them share their plans.
    pub fn is_same_for_all_roles(&self) -> bool {
        self.namespaces.0.iter().all(|(name, &object)| {
            let usage = Grant { object, privilege: Privilege::Usage, role: PUBLIC.into() };
            self.access.grants.contains(&usage) && !self.access.roles.contains_key(name)
        })
    }

    pub fn tables_with_commit_actions(&self) -> impl Iterator<Item = &Table> {
        let own = self
            .temporary
            .into_iter()
            .flat_map(|id| self.tables.values().filter(move |it| it.namespace == id));
        own.filter(|table| table.on_commit != OnCommit::PreserveRows)
    }

    pub fn in_scope(mut self, scope: &Scope) -> Schema {
        let own = scope.temporary.filter(|it| self.temporaries.get(&it.namespace) == Some(&it.pid));
        self.temporary = own.map(|own| own.namespace);
        let is_others = |id| self.temporaries.contains_key(&id) && Some(id) != self.temporary;
        let rights = self.access.rights_of(scope.role);
        let namespaces = self.namespaces.0.values().copied();
        let barred: Vec<Oid> =
            namespaces.filter(|&id| is_others(id) || !rights.has((id, Privilege::Usage))).collect();
        let user = self.access.role(scope.role).map_or("", |(name, _)| name);
        let mut path = Vec::new();
        for name in names_in(scope.search_path.as_deref().unwrap_or(DEFAULT_SEARCH_PATH)) {
            let name = if name == "$user" { user.to_owned() } else { name };
            if self.find_namespace(&name).is_some_and(|id| !barred.contains(&id))
                && !path.contains(&name)
            {
                path.push(name);
            }
        }
        Schema { path: SearchPath(path), barred, is_replica: scope.is_replica, ..self }
    }
}

/// The names in a list, each of which is folded to lower case unless it is in double quotes.
pub fn names_in(list: &str) -> Vec<String> {
    let (mut names, mut is_quoted) = (vec![String::new()], false);
    let mut characters = list.chars().peekable();
    while let Some(next) = characters.next() {
        let name = names.last_mut().expect("there is always one");
        match next {
            '"' if is_quoted && characters.next_if_eq(&'"').is_some() => name.push('"'),
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => name.push(next),
            ',' => names.push(String::new()),
            _ if next.is_whitespace() => {}
            _ => name.push(next.to_ascii_lowercase()),
        }
    }
    names.retain(|name| !name.is_empty());
    names
}
