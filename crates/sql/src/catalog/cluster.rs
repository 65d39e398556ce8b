//! A cluster's databases. They share its roles and its OIDs, and see nothing else of each other.
//!
//! A [`Schema`] is one database, and carries the others as bytes. So no code that works on a schema
//! need know of them, and a change to any is still one value that replaces another.

use std::mem::swap;
use std::rc::Rc;

use serde_bytes::ByteBuf;
use shardline_value::Result;

use super::{Namespaces, Oid, Schema};
use crate::access::{DATABASE_ID, MAINTENANCE_DATABASE_ID, MAINTENANCE_PUBLIC};
use crate::{bail, job};

impl Schema {
    /// What a new cluster has.
    pub(super) fn initial() -> Schema {
        let mut schema = Schema { database: DATABASE_ID, ..Schema::default() };
        schema.add_database(MAINTENANCE_DATABASE_ID, MAINTENANCE_PUBLIC);
        schema
    }

    pub fn database_name(&self) -> &str {
        self.kind_and_name(self.database).1
    }

    pub fn add_database(&mut self, database: Oid, public: Oid) {
        let namespaces = Namespaces([("public".into(), public)].into());
        self.pack(&Schema { database, namespaces, ..Schema::default() });
    }

    pub fn remove_database(&mut self, database: Oid) {
        self.others.remove(&database);
    }

    /// The same cluster, from within another of its databases.
    pub fn in_database(mut self, database: Oid) -> Result<Schema> {
        if database == self.database {
            return Ok(self);
        }
        let Some(bytes) = self.others.remove(&database) else {
            bail!(INVALID_CATALOG_NAME, "the database of this session has been dropped")
        };
        let mut other: Schema = job::decode(&bytes)?;
        swap(&mut other.access, &mut self.access);
        swap(&mut other.others, &mut self.others);
        swap(&mut other.oids_used, &mut self.oids_used);
        swap(&mut other.spaces_used, &mut self.spaces_used);
        other.pack(&self);
        Ok(other)
    }

    fn pack(&mut self, other: &Schema) {
        self.others.insert(other.database, Rc::new(ByteBuf::from(job::encode(other))));
    }
}
