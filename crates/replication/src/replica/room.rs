//! A new replica reserves room in its node's [ledger](crate::ledger) before it takes any rows.
//!
//! A new backup that has none waits. It still fsyncs every record, so commits are on two disks, as
//! in the grace after a failover. Its primary meanwhile offers the rows to other nodes, and one
//! that has room catches up as a learner and replaces it.
//!
//! Both ends keep those records in memory. Once either has no room for more, the layer above refuses
//! writes to the partition. They are not held, since they might hold their locks for hours.

use serde::{Deserialize, Serialize};

use shardline_store::Run;

use super::Replica;
use crate::context::Context;
use crate::files::archived::restored_runs;
use crate::ledger::{Ceiling, Claim};
use crate::message::Topic;
use crate::timeouts::{FAILOVER, GRACE, HEARTBEAT};
use crate::{ClusterVersion, MemberState, NodeId, PartitionId, Peer, Replication, Time};

/// A partition that waits may retain this part of the capacity, since a checkpoint copies all that at once.
const RETAINED: u64 = 64;

/// Since cluster version 6.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum RoomTopic {
    /// The size of the sender's rows and tail, and of its files. It answers a request for them, or asks who has room.
    Offer { bytes: u64, file_bytes: u64 },
    /// In reply, from a node that does not follow the sender: it has reserved that much.
    Reserved,
    /// From a follower, for as long as it waits. It also says whether it can keep more records.
    NoRoom { takes_records: bool },
}

/// A follower's side.
#[derive(Default)]
pub(super) struct Reservation {
    offered: Option<u64>,
    file_bytes: u64,
    is_held: bool,
    pub is_waiting: bool,
    told_at: Time,
    /// Since when it has been a backup without rows, with no lost node to wait for.
    last_resort_since: Option<Time>,
    /// After a copy that outgrew its reservation, no other begins until then.
    retry_at: Time,
}

/// A primary's side, while its backup waits.
pub(super) struct Search {
    backup: Peer,
    heard_at: Time,
    backup_takes_records: bool,
    takes_writes: bool,
    /// The node that has reserved room instead.
    pub substitute: Option<Peer>,
}

fn tell(cx: &mut Context, to: NodeId, partition: PartitionId, topic: RoomTopic) {
    if cx.version() >= ClusterVersion::RELEASE_0_6 {
        cx.tell(to, partition, Topic::Room(topic));
    }
}

/// The nodes that have lost their replicas' roles since the partition last had two complete ones.
fn former_holders(cx: &Context, partition: PartitionId) -> impl Iterator<Item = NodeId> + use<> {
    let (route, whole) = (cx.route(partition), cx.replicated(partition));
    whole.copies().map(|it| it.node).filter(move |&it| !route.has_copy_on(it))
}

/// A former holder may even if it is being drained, since it could be the only node with room.
fn may_substitute(cx: &Context, partition: PartitionId, node: NodeId) -> bool {
    cx.suits(node, &[cx.me.node])
        || former_holders(cx, partition).any(|it| it == node)
            && cx.directory.state_of(node).is_present()
            && !cx.is_restarting(node)
            && cx.directory.are_apart(node, cx.me.node)
}

impl Replica {
    pub fn offer_rows(&self, cx: &mut Context, to: NodeId) {
        self.offer(cx, to, self.row_bytes() + self.tail_bytes());
    }

    fn offer(&self, cx: &mut Context, to: NodeId, bytes: u64) {
        if self.history.as_ref().is_some_and(|it| it.is_complete()) {
            let file_bytes = self.rows().into_iter().flat_map(restored_runs).map(Run::bytes).sum();
            tell(cx, to, self.partition, RoomTopic::Offer { bytes, file_bytes });
        }
    }

    pub(super) fn on_room_topic(&mut self, cx: &mut Context, from: Peer, topic: RoomTopic) {
        match topic {
            RoomTopic::Offer { bytes, file_bytes } => {
                (self.reservation.offered, self.reservation.file_bytes) = (Some(bytes), file_bytes);
                if self.awaits_rows() {
                    self.review_reservation(cx);
                }
                let is_led = self.following.is_some_and(|it| it.epoch.has_copy_on(cx.me.node));
                // It catches up by the log, however full its node is.
                let has_rows = cx.replicated(self.partition).has_copy_on(cx.me.node)
                    && self.history.as_ref().is_some_and(|it| it.is_complete());
                if !is_led && !self.is_fetching() && (has_rows || self.reserve_rows(cx)) {
                    tell(cx, from.node, self.partition, RoomTopic::Reserved);
                }
            }
            RoomTopic::Reserved => {
                if let Some(search) = &mut self.search {
                    search.substitute.get_or_insert(from);
                }
            }
            RoomTopic::NoRoom { takes_records } => self.on_no_room(cx, from, takes_records),
        }
    }

    /// A recovery's leader does not count. It asks for rows only if no replica can take its log.
    fn awaits_rows(&self) -> bool {
        self.following.is_some()
            && !self.is_fetching()
            && self.history.as_ref().is_some_and(|it| !it.is_complete())
    }

    /// Until it is told, as by a node of an earlier version, it assumes that there are some.
    pub(super) fn bytes_lacking(&self) -> u64 {
        let held = self.row_bytes() + self.tail_bytes();
        self.reservation.offered.map_or(1, |it| it.saturating_sub(held))
    }

    /// The node that the partition has failed over from, if that is still a member.
    fn former_holder(&self, cx: &Context) -> Option<NodeId> {
        former_holders(cx, self.partition)
            .find(|&it| cx.directory.state_of(it) == MemberState::Active)
    }

    /// While a lost replica may return, taking new rows matters more than replacing it. Once none
    /// will, and the other nodes have been asked, having two replicas matters more.
    fn ceiling(&mut self, cx: &mut Context) -> Ceiling {
        let former = self.former_holder(cx).filter(|&it| it != cx.me.node);
        let is_last_resort = cx.route(self.partition).backup == Some(cx.me)
            && former.is_none_or(|it| cx.live(it).is_some());
        let since = &mut self.reservation.last_resort_since;
        *since = since.or(Some(cx.now)).filter(|_| is_last_resort);
        match former {
            _ if since.is_some_and(|it| cx.now - it > GRACE) => Ceiling::Overdraft,
            Some(_) => Ceiling::Slack,
            None => Ceiling::Capacity,
        }
    }

    /// A copy that has begun goes on until then, since giving up wastes its work.
    pub(super) fn abandon_copy_if_overdrawn(&mut self, cx: &mut Context) {
        if self.receiver.is_under_way() && cx.ledger.is_overdrawn() && self.awaits_rows() {
            cx.count("copy_abandoned_for_room");
            self.give_up_rows(cx);
            (self.reservation.is_waiting, self.reservation.retry_at) = (true, cx.now + GRACE);
        }
    }

    fn reserve_rows(&mut self, cx: &mut Context) -> bool {
        self.abandon_copy_if_overdrawn(cx);
        let (claim, bytes, now) = (Claim::Copy(self.partition), self.bytes_lacking(), cx.now);
        let (partition, file_bytes) = (self.partition, self.reservation.file_bytes);
        if self.receiver.is_under_way() {
            cx.ledger.renew(claim, bytes, now);
            cx.ledger.files.hold(partition, file_bytes, now);
            return true;
        }
        let ceiling = self.ceiling(cx);
        // As a last resort, the rows in memory get their second copy even if the files cannot.
        let has_disk = matches!(ceiling, Ceiling::Overdraft)
            || cx.ledger.files.fits(partition, file_bytes, now);
        let bytes = if now < self.reservation.retry_at || !has_disk { u64::MAX } else { bytes };
        let has_room = cx.ledger.reserve(claim, bytes, ceiling, now);
        if has_room {
            cx.ledger.files.hold(partition, file_bytes, now);
        }
        has_room
    }

    pub(super) fn review_reservation(&mut self, cx: &mut Context) {
        let Some(epoch) = self.following.filter(|_| self.awaits_rows()).map(|it| it.epoch) else {
            if std::mem::take(&mut self.reservation).is_held {
                cx.ledger.release(Claim::Copy(self.partition));
            }
            return;
        };
        let has_room = self.reserve_rows(cx);
        let Reservation { is_held, is_waiting, told_at, .. } = &mut self.reservation;
        if !has_room && !*is_waiting {
            cx.count("copy_waits_for_room");
        }
        (*is_held, *is_waiting) = (has_room, !has_room);
        if !has_room && cx.now - *told_at >= HEARTBEAT / 2 {
            *told_at = cx.now;
            let topic = RoomTopic::NoRoom { takes_records: self.takes_records(cx) };
            tell(cx, epoch.primary.node, self.partition, topic);
        }
    }

    pub(super) fn takes_records(&self, cx: &Context) -> bool {
        !cx.ledger.is_exhausted && self.tail_bytes() < cx.ledger.part(RETAINED)
    }

    fn on_no_room(&mut self, cx: &mut Context, from: Peer, takes_records: bool) {
        let Some(leader) = &mut self.leader else { return };
        if leader.learner.as_ref().is_some_and(|it| it.peer == from && !it.complete) {
            leader.dismiss_learner(cx.now);
            self.search.iter_mut().for_each(|it| it.substitute = None);
        } else if leader.backup.as_ref().is_some_and(|it| it.peer == from && !it.complete) {
            let (partition, heard_at) = (self.partition, cx.now);
            let substitute = self.search.as_ref().and_then(|it| it.substitute);
            if self.search.is_none() {
                tracing::warn!(%partition, "the new backup replica has no room for the rows");
            }
            self.search = Some(Search {
                backup: from,
                heard_at,
                backup_takes_records: takes_records,
                takes_writes: takes_records && self.takes_records(cx),
                substitute,
            });
            self.offer_rows(cx, from.node);
            if substitute.is_none()
                && !self.is_in_grace(cx)
                && let Some(candidate) = self.candidate(cx, from.node)
            {
                // A former holder may not have heard that it has lost its role.
                cx.redirect(candidate, partition);
                // A follower needs no reservation for the tail that it has, so a candidate must not either.
                self.offer(cx, candidate, self.row_bytes());
            }
        }
    }

    /// The former holder is asked most often: if it is back with an empty disk, it has room.
    fn candidate(&self, cx: &mut Context, backup: NodeId) -> Option<NodeId> {
        let (asks_former, start) = (cx.rng.bool(), cx.rng.usize(..));
        let former = former_holders(cx, self.partition).filter(|_| asks_former);
        let suits = |&node: &NodeId| node != backup && may_substitute(cx, self.partition, node);
        former.chain(cx.directory.members_from(start)).find(suits)
    }

    pub(super) fn review_search(&mut self, cx: &mut Context) {
        let takes_records = self.takes_records(cx);
        let backup = self.leader.as_ref().and_then(|it| it.backup.as_ref());
        self.search.take_if(|search| {
            cx.now - search.heard_at > FAILOVER
                || backup.is_none_or(|it| it.peer != search.backup || it.complete)
        });
        let Some(search) = &mut self.search else { return };
        search.takes_writes = search.backup_takes_records && takes_records;
        search.substitute.take_if(|&mut peer| {
            cx.detector.watch(peer.node, cx.now);
            let since = cx.detector.watched_since(peer.node).unwrap_or(cx.now);
            cx.detector.is_failed(peer, since, cx.now)
                || cx.excludes(peer.node)
                || !may_substitute(cx, self.partition, peer.node)
        });
    }

    pub fn takes_writes(&self) -> bool {
        self.search.as_ref().is_none_or(|it| it.takes_writes)
    }
}

impl Replication {
    /// False while the partition's backup waits for room, and no more records can be kept for it.
    #[inline]
    pub fn takes_writes(&self, partition: PartitionId) -> bool {
        self.all_take_writes() || self.replicas.get(&partition).is_none_or(Replica::takes_writes)
    }

    /// The same for all of this shard's partitions, as of its last tick.
    #[inline]
    pub fn all_take_writes(&self) -> bool {
        self.local.all_take_writes
    }
}
