//! How much room tables take.

use shardline_store::Space;

use crate::access::Privilege;
use crate::catalog::{Oid, Table};
use crate::execute::remote::access::{Access, Answer, Place, Verb};
use crate::execute::{Flow, Run};
use crate::system::Extent;

impl Run {
    /// The bytes of keys and rows in one copy. `None` for a table that the role may not read.
    pub async fn size_of(&self, object: Oid, extent: Extent) -> Flow<Option<i64>> {
        let schema = &self.database().schema;
        let parts = |table: &Table| -> Vec<Space> {
            let indexes = table.indexes.iter().filter(|it| it.id == object || table.id == object);
            let indexes = indexes.filter_map(|index| index.space);
            match extent {
                Extent::Rows if table.id == object => vec![table.space],
                Extent::Total if table.id == object => table.spaces().collect(),
                Extent::Database => table.spaces().filter(|_| object == schema.database).collect(),
                _ => indexes.collect(),
            }
        };
        let mut accesses = Vec::new();
        for table in schema.tables.values() {
            for space in parts(table) {
                if self.require(&[(table.id, Privilege::Select)]).is_err() {
                    return Ok(None);
                }
                let access = Access { space, key: Vec::new(), verb: Verb::Size };
                match table.is_reference() {
                    true => accesses.push((Place::Catalog, access)),
                    false => accesses
                        .extend(self.partitions().map(|it| (Place::Partition(it), access.clone()))),
                }
            }
        }
        let sizes = self.exchange(accesses).await?.into_iter().map(|answer| match answer {
            Answer::Size(bytes) => bytes as i64,
            _ => 0,
        });
        let is_known = if extent == Extent::Database {
            object == schema.database
        } else {
            object.is_built_in() || schema.contains(object)
        };
        Ok(is_known.then(|| sizes.sum()))
    }
}
