//! Which nodes hold a key, worked out as any application could (`docs/using/clients.md`).
//!
//! It is only ever a hint. Whichever node is asked, the cluster finds the rows and gives the same
//! answer, so a map that is out of date costs a round trip and nothing else.

use std::collections::BTreeSet;

use shardline_client::{Connection, Failure};
use xxhash_rust::xxh3::xxh3_64;

const QUERY: &str = "
    SELECT p.sql_address, b.sql_address, modulus
      FROM shardline_partitions
      LEFT JOIN shardline_nodes p ON p.name = primary_node
      LEFT JOIN shardline_nodes b ON b.name = backup_node
     ORDER BY partition";

pub fn partition_of(key: i64, partitions: usize) -> usize {
    (xxh3_64(&key.to_le_bytes()) % partitions as u64) as usize
}

/// The SQL addresses of each partition's copies. There is at least one partition.
pub struct Placement(Vec<Copies>);

struct Copies {
    primary: Option<String>,
    backup: Option<String>,
    modulus: usize,
}

impl Placement {
    pub async fn ask(connection: &Connection) -> Result<Self, Failure> {
        let rows = connection.query_typed(QUERY, &[]).await?;
        if rows.is_empty() {
            return Err(Failure::Transient("the node is in no cluster yet".into()));
        }
        let copies = rows.iter().map(|row| Copies {
            primary: row.get(0),
            backup: row.get(1),
            modulus: row.get::<_, i32>(2) as usize,
        });
        Ok(Self(copies.collect()))
    }

    pub fn partition_of(&self, key: i64) -> usize {
        // The first partition is the first to split, so no modulus is larger than its own.
        let modulus = self.0[0].modulus;
        let remainder = partition_of(key, modulus);
        if remainder < self.0.len() { remainder } else { remainder - modulus / 2 }
    }

    pub fn primary_of(&self, key: i64) -> Option<&str> {
        self.0[self.partition_of(key)].primary.as_deref()
    }

    pub fn primaries(&self) -> BTreeSet<String> {
        self.0.iter().filter_map(|copies| copies.primary.clone()).collect()
    }

    /// The partitions that cannot commit without this node.
    pub fn held_by(&self, address: &str) -> impl Iterator<Item = usize> {
        let is_it = move |copy: &Option<String>| copy.as_deref() == Some(address);
        let copies = self.0.iter().enumerate();
        copies.filter(move |(_, c)| is_it(&c.primary) || is_it(&c.backup)).map(|(i, _)| i)
    }
}
