//! A cluster's databases. They share its roles and its OIDs, and see nothing else of each other.
//!
//! A [`Schema`] is one database, and carries the others as rows. So no code that works on a schema
//! need know of them.

use std::rc::Rc;

use shardline_value::Result;

use super::rows::Part;
use super::{Oid, Schema};
use crate::access::{DATABASE_ID, MAINTENANCE_DATABASE_ID, MAINTENANCE_PUBLIC};
use crate::codec;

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
        let key = codec::encode(&(database, Part::Namespace, "public"));
        Rc::make_mut(&mut self.others).insert(key, codec::encode(&public));
    }

    pub fn remove_database(&mut self, database: Oid) {
        let prefix = codec::encode(&database);
        Rc::make_mut(&mut self.others).retain(|key, _| !key.starts_with(&prefix));
    }

    /// The same cluster, from within another of its databases.
    pub fn in_database(&self, database: Oid) -> Result<Schema> {
        Schema::from_rows(self.to_rows(), database)
    }
}
