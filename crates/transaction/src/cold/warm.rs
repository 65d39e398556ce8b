//! Bringing a row back into memory, for a job that is about to read it.

use shardline_replication::Replication;
use shardline_store::{Batch, Probe, Run};

use crate::ids::{Key, Row};
use crate::participant::primary::Primary;
use crate::{Abort, Txn};

/// A key is asked for again only within its transaction, or when that is sent again.
const MOST_KNOWN_ABSENT: usize = 4096;
/// A branch may have this much even on a full node, whose rows must be read before they can be deleted.
const ALWAYS_WARMED_BYTES: usize = 256 << 10;

impl Primary {
    /// Whether memory alone tells what is committed for a key, be that a row or none.
    #[inline]
    pub fn is_resident(&self, replication: &Replication, key: &Key) -> bool {
        self.cold.is_none() || self.runs_to_read(replication, key).is_none()
    }

    #[inline(never)]
    fn runs_to_read<'a>(&self, replication: &'a Replication, key: &Key) -> Option<&'a [Run]> {
        let (cold, view) = (self.cold.as_ref()?, self.rows(replication).view(key.space()));
        // Most new keys fail the filters, and are then spared a descent of the trees.
        if !replication.may_be_in_files(view.runs(), key.bytes()) || cold.absent.contains(key) {
            return None;
        }
        match view.probe(key.bytes()) {
            Probe::InFiles(runs) => Some(runs),
            Probe::Row(_) | Probe::Absent => None,
        }
    }

    /// Takes what was read from some runs, unless it is out of date.
    fn take_in(
        &mut self,
        replication: &mut Replication,
        key: &Key,
        read: &[Run],
        row: Option<Row>,
    ) {
        // Others who share its lock may have warmed the row and added to it.
        let Some(runs) = self.runs_to_read(replication, key) else { return };
        // They may even have had it flushed again.
        if runs != read {
            return replication.count("cold_read_repeated");
        }
        let Some(row) = row else {
            let absent = &mut self.cold.get_or_insert_default().absent;
            if absent.len() >= MOST_KNOWN_ABSENT {
                absent.clear();
            }
            absent.insert(key.clone());
            return replication.count("cold_row_absent");
        };
        replication.count("cold_row_warmed");
        let mut batch = Batch::new();
        batch.put(key.space(), key.bytes(), &row);
        // An addition to it may be before the cut, and a pin applies that to its own memory.
        for pin in self.paused_pins() {
            pin.borrow_mut().warm(key, &batch);
        }
        self.append_warms(replication, batch);
    }

    /// They change no row, so no reader need wait for them.
    pub(super) fn append_warms(&mut self, replication: &mut Replication, batch: Batch) {
        self.append(replication, batch, false);
        self.note_written([]);
    }
}

impl Txn {
    /// Its locks keep what it has warmed in memory, so it may have no more than the room that is left.
    fn check_room_to_warm(&self) -> Result<(), Abort> {
        let warmed = self.with_branch(|branch| branch.lock_weight.warmed)?;
        let room = self.shared.state().memory_room_for(self.partition());
        if warmed > room.max(ALWAYS_WARMED_BYTES) { Err(Abort::TooManyColdRows) } else { Ok(()) }
    }

    /// At a primary. Returns whether it has had to wait. The key is then resident for the rest of this
    /// turn, and for as long as the branch has it locked.
    pub(crate) async fn warm(&self, key: &Key) -> Result<bool, Abort> {
        let mut has_waited = false;
        while let Some(runs) =
            self.with_primary(|it, node| it.runs_to_read(node, key).map(<[Run]>::to_vec))?
        {
            self.check_room_to_warm()?;
            let row = Box::pin(self.read_runs(&runs, key)).await?;
            self.with_primary(|primary, node| {
                primary.branch(self.attempt).lock_weight.warmed +=
                    row.as_ref().map_or(0, |row| key.bytes().len() + row.len());
                primary.take_in(node, key, &runs, row)
            })?;
            has_waited = true;
        }
        Ok(has_waited)
    }
}
