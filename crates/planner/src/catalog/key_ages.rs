//! The order in which foreign keys were made, which is that in which they act.
//!
//! OIDs give it, but for keys that were made beside another change of the schema (`ids`). So a key
//! whose OID is below an older one's is put in a later *generation*.

use super::{Oid, Schema};

impl Schema {
    /// Lower for an older key.
    pub fn key_age(&self, key: Oid) -> (u32, Oid) {
        (self.key_generations.get(&key).copied().unwrap_or_default(), key)
    }

    /// Puts a key after all the others.
    pub fn make_youngest(&mut self, key: Oid) {
        let keys = self.tables.values().flat_map(|it| &it.foreign_keys);
        let (generation, youngest) = keys.map(|it| self.key_age(it.id)).max().unwrap_or_default();
        let generation = generation + u32::from(key < youngest);
        self.key_generations.extend((generation > 0).then_some((key, generation)));
    }
}
