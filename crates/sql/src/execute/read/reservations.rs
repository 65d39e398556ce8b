//! Has the workers of a queue try for different rows.
//!
//! Left to themselves, all that read one index with `SKIP LOCKED` would try for its first row, then for
//! the second, and so on, at a round trip each. So a worker *reserves* the rows that it is about to lock,
//! in the partition that has their entries, and the others pass over those.
//!
//! A reservation blocks nobody. It is made only by a scan that will lock the row unless that is taken or
//! has changed, and is withdrawn if it does not. So to pass over it is to skip a locked row.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use shardline_store::Space;
use shardline_value::Value;

use super::scan::KeyRange;
use super::skip_locked::marked_keys;
use crate::execute::remote::access::{Access, Answer, Place, Verb};
use crate::execute::{Buffer, Flow, Frame, Run, Stop};
use crate::plan::{LockRows, Operator, Plan, Scan, Wait};

/// If so many tries have met rows that were taken unreserved, there may be any number of those.
const MOST_TRIES: usize = 4;
const MOST_ROWS: usize = 1000;

/// Asks for the first so many rows of a range that are neither reserved by others nor `tried`.
/// Since cluster version 4.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Reservation {
    to: ByteBuf,
    count: usize,
    is_backward: bool,
    tried: Vec<ByteBuf>,
}

/// One range of an index, in one partition.
pub(super) struct Queue<'a> {
    scan: &'a Scan,
    place: Place,
    space: Space,
    from: Vec<u8>,
    to: Vec<u8>,
}

impl Queue<'_> {
    fn access(&self, key: Vec<u8>, verb: Verb) -> (Place, Access) {
        (self.place, Access { space: self.space, key, verb })
    }
}

impl Run {
    /// If the input of a `LockRows` is every row of such a range, in its order.
    pub(super) fn queue_in<'a>(
        &self,
        frame: &Frame,
        input: &'a Plan,
        needed: usize,
    ) -> Flow<Option<Queue<'a>>> {
        let below = input.inputs.first().map(|it| &it.operator);
        let (Operator::Order(order), Some(Operator::Scan(scan))) = (&input.operator, below) else {
            return Ok(None);
        };
        let table = &self.relation(frame, scan.table)?.table;
        let is_fit = order.keys.is_empty()
            && (1..=MOST_ROWS).contains(&needed)
            && scan.wait == Wait::Skip
            && scan.mode.is_exclusive()
            && scan.is_driven_by_coordinator(table)
            && scan.rejects_no_entry(table);
        if !is_fit {
            return Ok(None);
        }
        self.check_writable("SELECT FOR UPDATE")?;
        let Ok([range]) = <[KeyRange; 1]>::try_from(self.key_ranges(frame, scan, table)?) else {
            return Ok(None);
        };
        Ok(match (&self.places_of_entries(table, scan, &range)?[..], range.to) {
            (&[place @ Place::Partition(_)], Some(to)) => {
                Some(Queue { scan, place, space: scan.space(table), from: range.from, to })
            }
            _ => None,
        })
    }

    /// Locks the first rows that nobody has reserved. It may find fewer than there are.
    pub(super) async fn lock_unreserved(
        &self,
        frame: &Frame<'_>,
        (lock, queue): (&LockRows, &Queue<'_>),
        needed: usize,
    ) -> Flow<Buffer> {
        let (mut locked, mut tried) = (Buffer::default(), Vec::new());
        for _ in 0..MOST_TRIES {
            let (count, is_backward) = (needed - locked.len(), queue.scan.is_backward);
            let wanted = Reservation {
                to: queue.to.clone().into(),
                count,
                is_backward,
                tried: tried.clone(),
            };
            let verb = Verb::Reserve(Box::new(wanted));
            let answers = self.exchange(vec![queue.access(queue.from.clone(), verb)]).await?;
            let mut keys = Vec::from_iter(answers.into_iter().flat_map(Answer::into_rows));
            tried.extend(keys.iter().cloned().map(ByteBuf::from));
            let (is_all, mut wave) = (keys.len() < count, Vec::new());
            let outcome = async {
                let mut keep = |row: &[Value]| {
                    wave.push(row.to_vec());
                    Ok(true)
                };
                self.offer_rows(frame, queue.scan, &keys, &mut keep).await?;
                self.lock_wave(lock, wave, &mut locked).await
            };
            let outcome = outcome.await;
            if !matches!(outcome, Err(Stop::Abort(_))) {
                let held = marked_keys(lock, &locked)?;
                keys.retain(|key| !held.contains(&key[..]));
                let withdrawals = keys.into_iter().map(|key| queue.access(key, Verb::Withdraw));
                self.exchange(withdrawals.collect()).await?;
            }
            outcome?;
            if is_all || locked.len() == needed {
                break;
            }
        }
        Ok(locked)
    }

    /// In the partition that has the entries. The answer is the rows' keys.
    pub(crate) async fn reserve(
        &self,
        space: Space,
        from: &[u8],
        wanted: &Reservation,
    ) -> Flow<Answer> {
        let tried = FxHashSet::from_iter(wanted.tried.iter().map(|it| &it[..]));
        let entries = self.peek_range(space, from, &wanted.to).await?;
        let (mut entries, mut reserved) = (entries.backward_if(wanted.is_backward), Vec::new());
        while reserved.len() < wanted.count
            && let Some(batch) = entries.next_batch().await?
        {
            let keys = batch.rows().map(|(_, key)| key).filter(|it| !tried.contains(it));
            let more = self.txn.reserve_first(space, keys, wanted.count - reserved.len())?;
            reserved.extend(more.into_iter().map(ByteBuf::from));
        }
        Ok(Answer::Rows(reserved))
    }
}
