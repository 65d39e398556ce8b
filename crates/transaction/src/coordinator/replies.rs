//! The saved replies by which a request commits at most once.
//!
//! A gateway sends each request in a *slot*, which it reuses only when it is done with the last. The
//! commit record overwrites the slot's row with the request's number and reply, so a request that is
//! sent again finds its answer on any later primary.
//!
//! A reply may be deleted, but never the fact that there was one. A request whose reply may be gone
//! is not run again, and its outcome is unknown. So no guess about which gateways are dead can make
//! anything commit twice. That fact is a *tombstone* for each gateway, and the oldest tombstones are
//! merged into one for all the requests that were first sent by a certain epoch.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shardline_replication::{EpochNumber, Incarnation, NodeId, Peer, Replication, Time};
use shardline_store::{Batch, Rows, Slot};

use crate::FinalOutcome;
use crate::bookkeeping::replies::StoredReplies;
use crate::ids::{AttemptId, FORGOTTEN_REPLIES, Key, REPLIES};
use crate::message::{RequestId, encode};
use crate::participant::primary::Primary;
use crate::table::Table;

use crate::timeouts::GIVE_UP;

/// A longer reply is not saved at all, and one above the second size only while a resend is likely.
pub const LARGEST_SAVED: usize = 1 << 20;
const LARGEST_KEPT: usize = 1 << 10;
/// A row starts with its request's number, little-endian, which leaves the eighth byte zero. Then come
/// this and the reply, if that is saved.
///
/// Since cluster version 4 it may instead start with the number in seven bytes, big-endian, so that it
/// begins as the slot's last did. The eighth is this, plus how many zeros are cut from the reply's end.
const WITH_REPLY: u8 = 1;
const MOST_ZEROS_CUT: usize = 16;
const TOMBSTONES_KEPT: usize = 16;
const MERGED_TOMBSTONE: &[u8] = &[];

pub(crate) struct Slots {
    stored: StoredReplies,
    /// Each keeps its place for the whole term.
    seen: Table<(Peer, u32), Seen>,
    /// The requests that are not to commit in this term; see `outcome`.
    pub fenced: FxHashSet<RequestId>,
    /// What the last sweep found expendable, by key and request number, and this one deletes.
    expiring: FxHashSet<([u8; 20], u64)>,
}

/// The latest request and try in a slot.
#[derive(Default)]
pub(crate) struct Seen {
    pub number: u64,
    pub try_number: u32,
    /// Until it is answered.
    pub running: Option<Running>,
    reply_slot: Option<Slot>,
}

impl Slots {
    pub fn new(rows: &Rows) -> Slots {
        Slots {
            stored: StoredReplies::load(rows),
            seen: Table::default(),
            fenced: FxHashSet::default(),
            expiring: FxHashSet::default(),
        }
    }

    fn forget_reply(&mut self, batch: &mut Batch, rows: &Rows, key: &[u8; 20], number: u64) {
        self.stored.put(batch, rows, (key, &mut None), number.to_le_bytes(), [&[], &[]]);
    }

    /// A request's slot, with its place.
    #[inline]
    pub fn slot_of(&mut self, id: RequestId) -> (u32, &mut Seen) {
        self.seen.place_or_insert_with(id.slot(), Seen::default)
    }

    /// The same slot again, unless its gateway has moved on.
    #[inline]
    pub fn latest(&mut self, place: u32, id: RequestId) -> Option<&mut Seen> {
        self.seen.at(place).filter(|seen| seen.number == id.number)
    }

    pub fn running(&mut self, id: RequestId) -> Option<&mut Running> {
        self.seen.get_mut(&id.slot()).filter(|seen| seen.number == id.number)?.running.as_mut()
    }
}

pub(crate) struct Running {
    pub attempt: Option<AttemptId>,
    pub canceled: bool,
    pub heard_at: Time,
}

pub(crate) enum Saved {
    Nothing,
    Reply(Vec<u8>),
    /// It may have committed.
    Forgotten,
}

/// Some that were saved, each by its key and its request's number.
#[derive(Default)]
pub(crate) struct SavedReplies(Vec<([u8; 20], u64)>);

impl SavedReplies {
    pub fn of(rows: &Rows) -> SavedReplies {
        let saved = StoredReplies::all(rows).filter(|(_, row, _)| reply_in(row).is_some());
        SavedReplies(saved.map(|(key, row, _)| (*key, number_in(row))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Replies up to this request's were deleted in this epoch or before.
#[derive(Deserialize, Serialize)]
struct Tombstone {
    epoch: EpochNumber,
    number: u64,
}

impl Tombstone {
    fn decode(row: &[u8]) -> Tombstone {
        postcard::from_bytes(row).expect("a tombstone is as it was written")
    }

    fn stored_in(rows: &Rows, key: &[u8]) -> Option<Tombstone> {
        rows.get(FORGOTTEN_REPLIES, key).map(Tombstone::decode)
    }
}

fn gateway_key(gateway: Peer) -> [u8; 16] {
    (u128::from(gateway.node.0) << 64 | u128::from(gateway.incarnation.0)).to_be_bytes()
}

fn gateway_in(key: &[u8]) -> Peer {
    let both = u128::from_be_bytes(*key.first_chunk().expect("a slot's key"));
    Peer { node: NodeId((both >> 64) as u64), incarnation: Incarnation(both as u64) }
}

fn number_in(row: &[u8]) -> u64 {
    match *row.first_chunk::<8>().expect("a reply starts with its number") {
        head @ [.., 0] => u64::from_le_bytes(head),
        head => u64::from_be_bytes(head) >> 8,
    }
}

fn reply_in(row: &[u8]) -> Option<Vec<u8>> {
    match &row[7..] {
        [0, WITH_REPLY, reply @ ..] => Some(reply.to_vec()),
        [tag @ WITH_REPLY..=u8::MAX, reply @ ..] => {
            Some([reply, &vec![0; usize::from(tag - WITH_REPLY)]].concat())
        }
        _ => None,
    }
}

/// In its parts.
#[inline]
fn row_of(number: u64, reply: &[u8]) -> ([u8; 8], [&[u8]; 2]) {
    if reply.len() > LARGEST_SAVED {
        return (number.to_le_bytes(), [&[], &[]]);
    }
    let zeros = reply
        .last_chunk::<MOST_ZEROS_CUT>()
        .map_or(0, |&end| u128::from_le_bytes(end).leading_zeros() / 8);
    let head = number << 8 | u64::from(WITH_REPLY + zeros as u8);
    (head.to_be_bytes(), [&[], &reply[..reply.len() - zeros as usize]])
}

impl RequestId {
    pub fn slot(self) -> (Peer, u32) {
        (self.gateway, self.slot)
    }

    fn key(self) -> [u8; 20] {
        let mut key = [0; 20];
        key[..16].copy_from_slice(&gateway_key(self.gateway));
        key[16..].copy_from_slice(&self.slot.to_be_bytes());
        key
    }

    /// Locked while the request is in doubt at its own coordinator.
    pub fn lock_key(self) -> Key {
        Key::new(
            REPLIES,
            &[&self.gateway.incarnation.0.to_be_bytes()[..], &self.number.to_be_bytes()].concat(),
        )
    }

    /// For a request that can no longer commit.
    pub fn outcome_in(self, slots: &Slots, rows: &Rows, first_epoch: EpochNumber) -> FinalOutcome {
        match slots.stored.get(rows, &self.key()).map(|row| number_in(row).cmp(&self.number)) {
            Some(Ordering::Equal) => FinalOutcome::Committed,
            Some(Ordering::Less) | None
                if matches!(self.saved_in(slots, rows, first_epoch), Saved::Nothing) =>
            {
                FinalOutcome::Aborted
            }
            _ => FinalOutcome::Forgotten,
        }
    }

    pub fn saved_in(self, slots: &Slots, rows: &Rows, first_epoch: EpochNumber) -> Saved {
        let row = slots.stored.get(rows, &self.key()).filter(|row| number_in(row) == self.number);
        let may_be_deleted = || {
            Tombstone::stored_in(rows, &gateway_key(self.gateway))
                .is_some_and(|it| self.number <= it.number)
                || Tombstone::stored_in(rows, MERGED_TOMBSTONE)
                    .is_some_and(|it| first_epoch <= it.epoch)
        };
        match row.map(reply_in) {
            Some(Some(reply)) => Saved::Reply(reply),
            None if !may_be_deleted() => Saved::Nothing,
            Some(_) | None => Saved::Forgotten,
        }
    }
}

/// The slot and the size of each reply that no sweep will delete while its gateway runs.
pub(crate) fn kept_replies(replication: &Replication, rows: &Rows) -> Vec<(u32, u64)> {
    let kept = StoredReplies::all(rows).filter(|&(key, row, _)| {
        replication.is_current_member(gateway_in(key)) && row.len() <= LARGEST_KEPT
    });
    let slot_in = |key: &[u8]| u32::from_be_bytes(*key.last_chunk().expect("a slot's key"));
    kept.map(|(key, _, bytes)| (slot_in(key), bytes as u64)).collect()
}

/// Spares the last two epochs, in which requests that are still in flight may have been sent.
fn merge_tombstones(rows: &Rows, current: EpochNumber, batch: &mut Batch) {
    let all = rows.tree(FORGOTTEN_REPLIES).range(&[], None);
    let mut all: Vec<_> = all.map(|(key, row)| (Tombstone::decode(row).epoch, key)).collect();
    all.sort_unstable();
    all.truncate(all.len().saturating_sub(TOMBSTONES_KEPT));
    all.retain(|(epoch, _)| epoch.0 + 1 < current.0);
    if let [_, .., (epoch, _)] = all[..] {
        let epoch =
            Tombstone::stored_in(rows, MERGED_TOMBSTONE).map_or(epoch, |it| epoch.max(it.epoch));
        all.iter().for_each(|(_, key)| batch.delete(FORGOTTEN_REPLIES, key));
        batch.put(FORGOTTEN_REPLIES, MERGED_TOMBSTONE, &encode(&Tombstone { epoch, number: 0 }));
    }
}

impl Primary {
    pub fn record_reply(
        &mut self,
        replication: &Replication,
        batch: &mut Batch,
        request: RequestId,
        reply: &[u8],
    ) {
        let (head, rest) = row_of(request.number, reply);
        let stored = self.rows(replication);
        let hint = &mut self.slots.seen.get_or_default(request.slot()).reply_slot;
        self.slots.stored.put(batch, stored, (&request.key(), hint), head, rest);
    }

    pub fn has_later_reply(&self, replication: &Replication, request: RequestId) -> bool {
        let row = self.slots.stored.get(self.rows(replication), &request.key());
        row.is_some_and(|row| number_in(row) > request.number)
    }

    /// Keeps only the fact that each request has committed. A slot that has been used again is left alone.
    pub fn forget_replies(&mut self, replication: &Replication, replies: SavedReplies) -> Batch {
        let (rows, mut batch) = (self.rows(replication), Batch::new());
        for (key, number) in replies.0 {
            if self.slots.stored.get(rows, &key).is_some_and(|row| number_in(row) == number) {
                self.slots.forget_reply(&mut batch, rows, &key, number);
            }
        }
        batch
    }

    /// Deletes large replies, and those of gateways that have restarted or left. Each gets the time
    /// between two sweeps, after which its gateway has given up.
    pub fn sweep_replies(&mut self, replication: &mut Replication) {
        let (rows, mut batch) = (self.rows(replication), Batch::new());
        let (expired, mut forgotten) = (std::mem::take(&mut self.slots.expiring), BTreeMap::new());
        for (key, row, _) in StoredReplies::all(rows) {
            let gateway = gateway_in(key);
            let is_current = replication.is_current_member(gateway);
            let (number, key) = (number_in(row), *key);
            if is_current && row.len() <= LARGEST_KEPT {
                continue;
            } else if !expired.contains(&(key, number)) {
                self.slots.expiring.insert((key, number));
            } else if is_current {
                self.slots.forget_reply(&mut batch, rows, &key, number);
            } else {
                self.slots.stored.delete(&mut batch, &key);
                let earlier =
                    || Tombstone::stored_in(rows, &gateway_key(gateway)).map_or(0, |it| it.number);
                let highest = forgotten.entry(gateway).or_insert_with(earlier);
                *highest = number.max(*highest);
            }
        }
        let (_, epoch) = replication.term(self.partition).expect("a primary has a term");
        merge_tombstones(rows, epoch, &mut batch);
        for (&gateway, &number) in &forgotten {
            replication.count("replies_forgotten");
            batch.put(
                FORGOTTEN_REPLIES,
                &gateway_key(gateway),
                &encode(&Tombstone { epoch, number }),
            );
        }
        if !batch.is_empty() {
            self.append(replication, batch, false);
        }
        let tombstones = self.rows(replication).tree(FORGOTTEN_REPLIES).range(&[], None).count();
        if tombstones > 3 * TOMBSTONES_KEPT {
            // None is old enough to be merged.
            replication.renew_epoch(self.partition);
        }
    }

    /// Cancels the requests that their gateways no longer ask after, and returns their attempts.
    pub fn forsaken_attempts(&mut self, now: Time) -> Vec<AttemptId> {
        let running = self.slots.seen.values_mut().filter_map(|it| it.running.as_mut());
        let forsaken = running.filter(|it| now - it.heard_at > 3 * GIVE_UP);
        let cancel = |running: &mut Running| {
            running.canceled = true;
            running.attempt
        };
        forsaken.filter_map(cancel).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::cluster::{Cluster, millis};

    #[test]
    fn a_saved_reply_of_either_version_reads_back() {
        let mut dice = fastrand::Rng::with_seed(0);
        let (mut rows, key, mut hint) = (Rows::default(), [1; 20], None);
        let mut stored = StoredReplies::load(&rows);
        for _ in 0..5000 {
            let (number, mut batch) = (dice.u64(..) >> dice.u8(8..64), Batch::new());
            let reply = [vec![dice.u8(..3); dice.usize(..20)], vec![0; dice.usize(..20)]].concat();
            // Before cluster version 4, a row had its number first and its reply whole.
            let (head, rest) = match dice.bool() {
                true => (number.to_le_bytes(), [&[WITH_REPLY][..], &reply]),
                false => row_of(number, &reply),
            };
            stored.put(&mut batch, &rows, (&key, &mut hint), head, rest);
            rows.apply(batch.as_bytes());
            let row = stored.get(&rows, &key).unwrap();
            assert_eq!((number_in(row), reply_in(row)), (number, Some(reply)));
        }
    }

    #[test]
    fn many_gateways_that_have_gone_are_forgotten_in_four_sweeps() {
        let (cluster, partition) = (&mut Cluster::start(), crate::PartitionId(1));
        let node = cluster.client(cluster.primary_of(partition)).0;
        let mut tombstones = Vec::new();
        for gateways in [1..61, 0..0, 0..0, 0..0] {
            {
                let state = &mut *node.state();
                let (primary, node) =
                    (state.primaries.get_mut(&partition).unwrap(), &mut state.replication);
                for id in gateways {
                    let gateway = Peer { node: NodeId(id), incarnation: Incarnation(id) };
                    let mut batch = Batch::new();
                    primary.record_reply(
                        node,
                        &mut batch,
                        RequestId { gateway, slot: 0, number: 1 },
                        b"",
                    );
                    primary.append(node, batch, false);
                }
                primary.sweep_replies(node);
                tombstones
                    .push(primary.rows(node).tree(FORGOTTEN_REPLIES).range(&[], None).count());
            }
            cluster.run(millis(500));
        }
        assert_eq!(tombstones, [0, 60, 60, TOMBSTONES_KEPT + 1]);
    }

    #[test]
    fn an_originals_tombstone_covers_no_request_of_a_restored_cluster() {
        let (mut rows, mut batch) = (Rows::default(), Batch::new());
        let tombstone = encode(&Tombstone { epoch: EpochNumber(20), number: 0 });
        batch.put(FORGOTTEN_REPLIES, MERGED_TOMBSTONE, &tombstone);
        rows.apply(batch.as_bytes());
        let gateway = Peer { node: NodeId(1), incarnation: Incarnation(1) };
        let request = RequestId { gateway, slot: 0, number: 1 };
        let saved = |rows: &Rows| request.saved_in(&Slots::new(rows), rows, EpochNumber(3));
        assert!(matches!(saved(&rows), Saved::Forgotten));
        rows.apply(crate::Node::first_change_after_restore().as_bytes());
        assert!(matches!(saved(&rows), Saved::Nothing));
    }

    #[test]
    fn a_merged_tombstone_still_covers_the_requests_of_those_that_it_replaces() {
        let gateway = |id| Peer { node: NodeId(id), incarnation: Incarnation(id) };
        let is_forgotten = |rows: &Rows, id, number, first_epoch| {
            let request = RequestId { gateway: gateway(id), slot: 0, number };
            matches!(
                request.saved_in(&Slots::new(rows), rows, EpochNumber(first_epoch)),
                Saved::Forgotten
            )
        };
        let mut rows = Rows::default();
        for id in 1..=100 {
            let (mut batch, epoch) = (Batch::new(), EpochNumber(id as _));
            merge_tombstones(&rows, epoch, &mut batch);
            let tombstone = encode(&Tombstone { epoch, number: 7 });
            batch.put(FORGOTTEN_REPLIES, &gateway_key(gateway(id)), &tombstone);
            rows.apply(batch.as_bytes());
            assert!((1..=id).all(|old| is_forgotten(&rows, old, 7, old as _)));
            assert!(!is_forgotten(&rows, id + 1, 1, epoch.0 - 1));
        }
        assert!(rows.tree(FORGOTTEN_REPLIES).range(&[], None).count() < 2 * TOMBSTONES_KEPT);
    }
}
