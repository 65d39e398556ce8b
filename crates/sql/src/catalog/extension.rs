//! The extensions that a database has created.

use serde::{Deserialize, Serialize};
use shardline_value::EXTENSIONS;

use super::{Oid, SYSTEM_NAMESPACES, Schema};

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

    pub fn find_extension(&self, name: &str) -> Option<Oid> {
        self.all_extensions().find(|(_, own, _)| *own == name).map(|(id, ..)| id)
    }
}
