//! The hash that places a stored key, from the key alone. A split sorts rows by it.
//!
//! It never changes for a space: a new distribution, bucket width or encoding of a column is a
//! rewrite, which takes new spaces.

use std::collections::BTreeMap;
use std::rc::Rc;

use shardline_store::Space;
use shardline_value::{Type, key};

use super::{BucketWidth, Schema, Table};

/// For each space that is spread over the partitions, in any database.
pub type KeyHashes = BTreeMap<Space, KeyHash>;

#[derive(Clone)]
pub struct KeyHash {
    table: Rc<Table>,
    /// The position of an index. None for the table's own rows.
    index: Option<usize>,
}

impl KeyHash {
    pub fn all_in(catalog: &shardline_store::Rows) -> KeyHashes {
        let mut all = KeyHashes::new();
        for table in Schema::all_tables(catalog).filter(|it| !it.is_reference()).map(Rc::new) {
            let indexes = table.indexes.iter().enumerate();
            let indexes = indexes.filter_map(|(at, it)| Some((it.space?, Some(at))));
            for (space, index) in indexes.chain([(table.space, None)]) {
                all.insert(space, KeyHash { table: table.clone(), index });
            }
        }
        all
    }

    /// If the key is of a global index whose entries [mirror its rows](super::Index::mirrors_rows).
    pub fn first_column_of_entry<'k>(&self, key: &'k [u8]) -> Option<&'k [u8]> {
        let index = &self.table.indexes[self.index?];
        (index.mirrors_rows() && !index.is_local()).then_some(())?;
        let mut rest = key;
        key::skip(&mut rest, self.table.columns[index.columns[0]].ty);
        Some(&key[..key.len() - rest.len()])
    }

    pub fn of(&self, mut key: &[u8]) -> u64 {
        let table = &self.table;
        if let Some(index) = self.index.map(|at| &table.indexes[at]) {
            if !index.is_local() {
                return table.hash_of_column(index.columns[0], key);
            }
            // Its entries may repeat, so each ends with the key of its row.
            match index.is_inverted() {
                true => key::skip(&mut key, Type::INT8),
                false => {
                    index.columns.iter().for_each(|&it| key::skip(&mut key, table.columns[it].ty))
                }
            }
        }
        table.hash_of_key(key).expect("the table is distributed")
    }
}

impl Table {
    /// Of the key of one of its rows. `None` for a reference table.
    pub fn hash_of_key(&self, key: &[u8]) -> Option<u64> {
        let (column, key) = self.skip_to_distribution_column(key)?;
        Some(self.hash_of_column(column, key))
    }

    /// The same, of the value itself where it is in a bucket.
    pub fn hash_of_value_in_key(&self, key: &[u8]) -> Option<u64> {
        let (column, key) = self.skip_to_distribution_column(key)?;
        Some(key::distribution_hash_of_key(key, self.columns[column].ty))
    }

    fn skip_to_distribution_column<'k>(&self, mut key: &'k [u8]) -> Option<(usize, &'k [u8])> {
        let wanted = self.distribution_column()?;
        for &column in self.key.iter().take_while(|&&column| column != wanted) {
            key::skip(&mut key, self.columns[column].ty);
        }
        Some((wanted, key))
    }

    /// Of a key that starts with this column.
    fn hash_of_column(&self, column: usize, mut key: &[u8]) -> u64 {
        let (ty, width) = (self.columns[column].ty, self.bucket_width(column));
        if width == BucketWidth::ONE {
            return key::distribution_hash_of_key(key, ty);
        }
        width.hash(&key::decode(&mut key, ty))
    }
}
