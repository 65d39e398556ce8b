//! Turns an effect and a row into the key that it is about. Every route gets its edits from here.

use std::ops::Range;

use shardline_store::Space;
use shardline_transaction::PartitionMap;
use shardline_value::key;

use crate::cache::{Columns, Relation};
use crate::execute::remote::access::Place;
use crate::plan::{RowEffect, Site};

/// A key, and what is to be stored under it. The ranges are in the buffer that it was made in.
pub(super) struct Target {
    pub place: Place,
    /// That which chose the place, unless the key goes with its row or to the catalog.
    pub hash: Option<u64>,
    pub space: Space,
    pub key: Range<usize>,
    pub value: Range<usize>,
}

/// Appends to `bytes`. `home` is where the row is, if the caller knows.
///
/// Gives `None` if the row is not in a partial index, if it has a NULL in a foreign key, or if the
/// effect is not about just one key.
#[inline(always)]
pub(super) fn emit(
    map: &PartitionMap,
    (relation, effect): (&Relation, &RowEffect),
    row: &(impl Columns + ?Sized),
    home: Option<Place>,
    bytes: &mut Vec<u8>,
) -> Option<Target> {
    let (table, start) = (&relation.table, bytes.len());
    let (space, site, key_end) = match effect {
        RowEffect::Vacate | RowEffect::Row => {
            relation.append_key(row, bytes);
            let key_end = bytes.len();
            if let RowEffect::Row = effect {
                relation.append_row(row, bytes);
            }
            (table.space, Site::WithRow, key_end)
        }
        &RowEffect::Entry { index, space, site } => {
            let index = &table.indexes[index];
            if table.predicate_column(index).is_some_and(|it| row[it].is_null()) {
                return None;
            }
            relation.append_index_key(index, row, bytes);
            let key_end = bytes.len();
            relation.append_key(row, bytes);
            (space, site, key_end)
        }
        RowEffect::Parent { lookup: Some(parent), .. } => {
            if parent.columns.iter().any(|&it| row[it].is_null()) {
                return None;
            }
            parent.columns.iter().for_each(|&it| key::encode(&row[it], bytes));
            (parent.space, parent.site, bytes.len())
        }
        RowEffect::StaleRows
        | RowEffect::Alone { .. }
        | RowEffect::Terms { .. }
        | RowEffect::Parent { lookup: None, .. }
        | RowEffect::Publish
        | RowEffect::Delivery
        | RowEffect::Children(_)
        | RowEffect::Exclusion { .. } => return None,
    };
    let mut hash = None;
    let place = match site {
        Site::WithRow => {
            home.unwrap_or_else(|| Place::by(map, table, table.distribution_column(), row))
        }
        Site::By(column, width) => {
            Place::Partition(map.partition_of(*hash.insert(width.hash(&row[column]))))
        }
        Site::Catalog => Place::Catalog,
    };
    Some(Target { place, hash, space, key: start..key_end, value: key_end..bytes.len() })
}
