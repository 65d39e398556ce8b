//! The extensions that a database has created.

use serde::{Deserialize, Serialize};
use shardline_value::EXTENSIONS;

use super::{Definition, Oid, SYSTEM_NAMESPACES, Schema};

pub const PLPGSQL: Oid = Oid(13_002);

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Installed {
    pub name: String,
    pub namespace: Oid,
}

impl Installed {
    pub fn has_functions(&self) -> bool {
        EXTENSIONS.iter().any(|it| it.name == self.name && !it.functions.is_empty())
    }
}

impl Schema {
    /// Each one's id, name and namespace.
    pub fn all_extensions(&self) -> impl Iterator<Item = (Oid, &str, Oid)> {
        let created = self.extensions.iter().map(|(&id, it)| (id, &*it.name, it.namespace));
        [(PLPGSQL, "plpgsql", SYSTEM_NAMESPACES[0].0)].into_iter().chain(created)
    }

    /// The calls in a definition that check no right as they run: of inlined routines, and of closed
    /// extensions' functions. Each comes after the owner of the `SECURITY DEFINER` that makes it, if any.
    pub fn hidden_calls(&self, definition: &Definition) -> Vec<(Option<Oid>, Oid)> {
        let closed = definition.dependencies.iter().map(|it| it.oid()).filter(|&id| {
            self.extensions
                .get(&id)
                .is_some_and(|it| it.has_functions() && self.access.is_closed(id))
        });
        let mut calls = Vec::from_iter(closed.map(|id| (None, id)));
        for (&id, body) in &definition.inlined {
            let owner =
                self.routines.get(&id).filter(|it| it.is_definer).map(|_| self.owner_of(id));
            calls.push((None, id));
            calls.extend(
                self.hidden_calls(body).into_iter().map(|(inner, id)| (inner.or(owner), id)),
            );
        }
        calls
    }

    pub fn find_extension(&self, name: &str) -> Option<Oid> {
        self.all_extensions()
            .find(|(_, own, _)| *own == name)
            .map(|(id, ..)| super::trace::found(id))
    }
}
