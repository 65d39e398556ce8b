//! Numbers for the incarnations whose attempts prepare in a partition, which are eight random bytes each.
//!
//! One slot lists them. The list only grows, until a sweep or a new term finds nothing prepared.

use shardline_replication::Incarnation;
use shardline_store::{Batch, Rows, Slot};

use super::{NAME_SLOTS, PREPARED_SLOTS};

/// Any others are logged in full.
const MOST_NAMES: usize = 32;

#[derive(Default)]
pub(super) struct Names(Vec<Incarnation>);

impl Names {
    pub fn load(rows: &Rows) -> Names {
        let in_use = rows.slots(PREPARED_SLOTS).next().and(rows.slot(Slot::new(NAME_SLOTS, 0)));
        let all = in_use.unwrap_or_default().as_chunks().0.iter();
        Names(all.map(|&name| Incarnation(u64::from_le_bytes(name))).collect())
    }

    /// Lists it if it is new, and so the batch must be appended.
    #[inline]
    pub fn number_of(&mut self, name: Incarnation, batch: &mut Batch) -> Option<u8> {
        let number = self.0.iter().position(|&it| it == name).unwrap_or(self.0.len());
        if number == self.0.len() && number < MOST_NAMES {
            let kept = number * size_of::<Incarnation>();
            batch.write_slot(Slot::new(NAME_SLOTS, 0), kept, [&name.0.to_le_bytes()]);
            self.0.push(name);
        }
        (number < MOST_NAMES).then_some(number as u8)
    }

    pub fn clear(&mut self, batch: &mut Batch, rows: &Rows) {
        self.0.clear();
        if rows.slot(Slot::new(NAME_SLOTS, 0)).is_some() {
            batch.free_slot(Slot::new(NAME_SLOTS, 0));
        }
    }

    pub fn get(&self, number: u8) -> Option<Incarnation> {
        self.0.get(usize::from(number)).copied()
    }
}
