//! Decoding the same columns of many rows.

use shardline_value::{Type, Value, key, row};

use super::Relation;

pub struct Decoder {
    /// The key's columns up to the last that is wanted, each with its place if it is.
    key: Vec<(Type, Option<usize>)>,
    stored: Vec<Stored>,
}

struct Stored {
    /// How many columns lie between the last that was wanted and this.
    skipped: usize,
    column: usize,
    /// For a row that is older than the column.
    missing: Value,
}

impl Decoder {
    pub fn new(relation: &Relation, wanted: impl Fn(usize) -> bool) -> Decoder {
        let (columns, key) = (&relation.table.columns, &relation.table.key);
        let is_taken = |column: &usize| wanted(*column);
        let needed = key.iter().rposition(is_taken).map_or(0, |last| last + 1);
        let key = key[..needed].iter().map(|&it| (columns[it].ty, Some(it).filter(is_taken)));
        let mut next = 0;
        let stored = relation.stored_among(&wanted).map(|(position, column)| Stored {
            skipped: position - std::mem::replace(&mut next, position + 1),
            column,
            missing: columns[column].missing.clone(),
        });
        Decoder { key: key.collect(), stored: stored.collect() }
    }

    /// A number that two rows share only if their columns are identical. `None` if those are long,
    /// or are not all in the row.
    #[inline(always)]
    pub fn packed(&self, row: &[u8]) -> Option<u128> {
        let (mut reader, mut packed, mut length) = (row::Reader::new(row), 0, 0);
        for stored in &self.stored {
            let (column, bytes) = reader.nth_packed(stored.skipped)?;
            packed |= column.checked_shl(8 * length as u32)?;
            length += bytes;
        }
        (length <= size_of::<u128>() && self.key.is_empty()).then_some(packed)
    }

    /// Does what [`Relation::decode`] would.
    #[inline(always)]
    pub fn decode(&self, mut key: &[u8], row: &[u8], values: &mut [Value]) {
        for &(ty, column) in &self.key {
            match column {
                Some(column) => values[column].assign(key::decode(&mut key, ty)),
                None => key::skip(&mut key, ty),
            }
        }
        let mut reader = row::Reader::new(row);
        for Stored { skipped, column, missing } in &self.stored {
            if !reader.read_into(*skipped, &mut values[*column]) {
                values[*column] = missing.clone();
            }
        }
    }
}
