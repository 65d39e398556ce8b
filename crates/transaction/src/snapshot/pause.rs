//! A node as a member of cuts: it holds back its commit decisions, and keeps its pins for the readers.

use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{Address, Destination, PartitionId, Time};

use super::members::{Members, Roster};
use super::pin::{Pin, SharedPin};
use super::ticketed::PATIENCE;
use super::{Attendance, CutId, CutMessage, Scope, Stamp};
use crate::feed::Timestamp;
use crate::ids::Age;
use crate::message::Message;
use crate::participant::primary::Then;
use crate::state::{Shared, State};
use crate::timeouts::{FAILOVER, GIVE_UP, TIDY};

#[derive(Default)]
pub(crate) struct Member {
    pub(super) pauses: Vec<Pause>,
    pub(super) writers: Vec<Waker>,
    /// How often those have been woken.
    pub(super) wakings: u64,
    held: FxHashMap<CutId, Held>,
    /// The old rows that those keep. It is measured only while that could be much of the memory that is left.
    pub pinned_bytes: usize,
    pub moves_held_until: Time,
    /// Of nodes that have lately given up their last partitions, each with when it came.
    last_stamps: Vec<(Stamp, Time)>,
    pub(super) roster: Option<Rc<Roster>>,
}

pub(super) struct Pause {
    cut: CutId,
    scope: Scope,
    /// The last before it.
    stamp: Stamp,
    /// Of nodes that are no members.
    before_cut: Vec<Stamp>,
    /// The one that its leader was told of.
    pub roster: Option<Rc<Roster>>,
    pub until: Time,
    /// If it is ticketed: a commit that has had no ticket for this long goes on, and spoils the cut.
    pub ticket_limit: Option<Duration>,
    pins: FxHashMap<PartitionId, SharedPin>,
}

/// A pin is right for good once it is settled, whoever leads its partition later. So it is read on
/// the node that made it, and outlives a move.
struct Held {
    pins: FxHashMap<PartitionId, SharedPin>,
    readers: Vec<Address>,
    age: Age,
    since: Time,
    polled_at: Time,
}

impl Member {
    pub fn is_paused(&self) -> bool {
        !self.pauses.is_empty()
    }

    /// For half of the time at most.
    pub fn hold_moves(&mut self, now: Time) {
        if now > self.moves_held_until + TIDY {
            self.moves_held_until = now + TIDY;
        }
    }

    pub fn keep_last_stamps(&mut self, stamps: Vec<Stamp>, now: Time) {
        for stamp in stamps {
            if !self.last_stamps.iter().any(|(it, _)| it.covers(stamp)) {
                self.last_stamps.retain(|&(it, _)| !stamp.covers(it));
                self.last_stamps.push((stamp, now));
            }
        }
    }

    fn last_stamps(&mut self, now: Time) -> Vec<Stamp> {
        self.last_stamps.retain(|&(_, since)| now - since < GIVE_UP);
        self.last_stamps.iter().map(|&(stamp, _)| stamp).collect()
    }

    pub fn on_before_cut(&mut self, cut: CutId, stamps: Vec<Stamp>) {
        if let Some(pause) = self.pauses.iter_mut().find(|it| it.cut == cut) {
            pause.before_cut = stamps;
        }
    }

    pub fn pin(&self, cut: CutId, partition: PartitionId) -> Option<&SharedPin> {
        self.held.get(&cut)?.pins.get(&partition)
    }

    pub fn join(&mut self, cut: CutId, reader: Address) {
        if let Some(held) = self.held.get_mut(&cut).filter(|it| !it.readers.contains(&reader)) {
            held.readers.push(reader);
        }
    }

    pub fn release(&mut self, cut: CutId, reader: Address) {
        let Some(held) = self.held.get_mut(&cut) else { return };
        held.readers.retain(|&it| it != reader);
        if held.readers.is_empty() {
            self.held.remove(&cut);
        }
    }

    /// The most that any cut has here.
    pub fn pinned_partitions(&self) -> u32 {
        self.held.values().map(|it| it.pins.len() as u32).max().unwrap_or(0)
    }

    /// Since when it has had pins of a partition that are older than this.
    pub fn pinned_since(&self, partition: PartitionId, age: Age) -> impl Iterator<Item = Time> {
        let older = self.held.values().filter(move |it| it.age < age);
        older.filter(move |it| it.pins.contains_key(&partition)).map(|it| it.since)
    }
}

impl State {
    /// For a decision that is logged now. [`Shared::until_resumed`] must have just returned.
    pub fn stamp(&self) -> Stamp {
        self.stamp_at(self.next_timestamp())
    }

    /// The same, with a timestamp that is above the clock.
    pub fn stamp_at(&self, timestamp: Timestamp) -> Stamp {
        self.clock.observe(timestamp);
        self.stamp_ahead(timestamp)
    }

    /// The same at the oracle, whose clock follows later.
    pub fn stamp_ahead(&self, timestamp: Timestamp) -> Stamp {
        Stamp { node: self.shard_name(), timestamp }
    }

    /// As a term ends. After a move, this reaches the next primary before the partition does.
    pub fn leave_last_stamp(&mut self, partition: PartitionId) {
        if !self.primaries.is_empty() {
            return;
        }
        let (me, now) = (self.replication.me(), self.now());
        self.cover_oracle_stamps();
        let last = Stamp { node: self.shard_name(), timestamp: self.clock.get() };
        self.cuts.member.keep_last_stamps(vec![last], now);
        let message = Message::Cut(CutMessage::LastStamps(self.cuts.member.last_stamps(now)));
        for other in self.replication.route(partition).copies().filter(|&it| it != me) {
            self.replication
                .send_unaggregated(Destination::partition_on(other.node, partition), &message);
        }
    }

    pub(super) fn on_pause(
        &mut self,
        leader: Address,
        cut: CutId,
        scope: Scope,
        limit: Duration,
        is_ticketed: bool,
    ) {
        let known = self.cuts.member.last_stamps(self.replication.now());
        if !known.is_empty() {
            self.send_cut(leader, CutMessage::KnownAtPause(cut, known));
        }
        self.advance_clock();
        self.cover_oracle_stamps();
        if scope == Scope::Timestamped {
            self.clock.begin_microsecond();
        }
        let stamp = self.stamp_at(self.clock.tick());
        if self.primaries.is_empty() {
            return self.attend(leader, cut, stamp, Vec::new());
        } else if self.cuts.member.pauses.iter().any(|it| it.cut == cut) {
            return;
        }
        let limit = limit.min(FAILOVER);
        let ticket_limit = is_ticketed.then_some(limit);
        let until = self.now() + if is_ticketed { 3 * PATIENCE } else { limit };
        let mut pins = FxHashMap::default();
        for (partition, primary) in self.primaries.iter_mut().filter(|it| scope.contains(it.0)) {
            // One that is being handed over could not be confirmed.
            if self.replication.accepts_work(partition)
                || self.quiescing.iter().any(|it| it.0 == partition)
            {
                let pin = Pin::of(cut, primary.rows(&self.replication).without_slots());
                primary.pins.push(Rc::downgrade(&pin));
                pins.insert(partition, pin);
            }
        }
        self.attend(leader, cut, stamp, pins.keys().copied().collect());
        self.replication.count("paused_for_cut");
        let (before_cut, roster) = (Vec::new(), self.cuts.member.roster.clone());
        let pause = Pause { cut, scope, stamp, before_cut, roster, until, ticket_limit, pins };
        self.cuts.member.pauses.push(pause);
    }

    fn attend(&mut self, leader: Address, cut: CutId, stamp: Stamp, pinned: Vec<PartitionId>) {
        let leads = self.primaries.len() as u32;

        let roster = self.cuts.member.roster.as_ref().map(|it| it.id);
        let (pinned, shards) = (Some(pinned), self.replication.shard_count());
        let attendance = Attendance { stamp, leads, pinned, shards, roster };
        self.send_cut(leader, CutMessage::ShardPaused(cut, attendance));
    }

    /// Returns the pause if it has lasted until now, and is one of those that the leader counts on.
    pub(super) fn end_pause(
        &mut self,
        leader: Address,
        cut: CutId,
        counted: &[Stamp],
    ) -> Option<Pause> {
        self.cuts.watch.note_cut(self.replication.now());
        let member = &mut self.cuts.member;
        member.wakings += 1;
        member.writers.drain(..).for_each(Waker::wake);
        let pause = member.pauses.extract_if(.., |it| it.cut == cut).next();
        // A duplicated message could have paused it again, but not with the same stamp.
        let pause = pause.filter(|it| counted.contains(&it.stamp));
        if pause.is_none() {
            self.send_cut(leader, CutMessage::Resumed { cut, pinned: None });
        }
        pause
    }

    pub(super) fn resume(
        &mut self,
        leader: Address,
        Pause { cut, mut pins, scope, before_cut, ticket_limit, .. }: Pause,
        above: Timestamp,
        members: Option<Rc<Members>>,
        readers: Vec<Address>,
    ) {
        self.clock.observe(above);
        // The oracle's stamp is above every ticket that its readers could have followed.
        let outdates_tickets = ticket_limit.is_none();
        if outdates_tickets {
            self.feed.tickets.on_cut(&self.clock.tickets, &scope);
        }
        if let Some(Members { roster, .. }) = members.as_deref() {
            self.cuts.member.roster = Some(roster.clone());
        }
        pins.retain(|partition, pin| {
            let Some(members) = members.as_ref().filter(|_| !readers.is_empty()) else {
                return false;
            };
            let primary = self.primaries.get_mut(partition);
            let Some(primary) = primary.filter(|_| !pin.borrow().is_broken()) else { return false };
            if outdates_tickets {
                primary.mark_everything();
            }
            let prepared = primary.branches.iter().filter(|(_, it)| it.may_be_decided());
            let prepared = prepared.map(|(&attempt, _)| attempt).collect();
            pin.borrow_mut().resume(members.clone(), before_cut.clone(), prepared);
            if scope == Scope::Timestamped {
                primary.save_clock(&mut self.replication);
            }
            // This shows that it was still the primary at the cut, and that its rows are durable.
            primary.confirm(&mut self.replication, Then::Confirm(Rc::downgrade(pin)));
            true
        });
        let pinned = Some(pins.keys().copied().collect());
        self.send_cut(leader, CutMessage::Resumed { cut, pinned });
        if !pins.is_empty() {
            self.replication.count("pins_kept");
            let (age, since) = (self.new_age(), self.now());
            self.cuts.member.held.insert(cut, Held { pins, readers, age, since, polled_at: since });
        }
    }

    pub(super) fn keep_spare(&mut self, partition: PartitionId, pin: SharedPin, reader: Address) {
        self.replication.count("spare_pin_kept");
        let (cut, age, since) = (pin.borrow().cut, self.new_age(), self.now());
        let (pins, readers) = Default::default();
        let held = self.cuts.member.held.entry(cut);
        let held = held.or_insert(Held { pins, readers, age, since, polled_at: since });
        held.pins.entry(partition).or_insert(pin);
        self.cuts.member.join(cut, reader);
    }

    /// Gives up the oldest pins while the old rows that they keep take more than twice what the node
    /// has left. Waiting until it has nothing left would refuse writes for the sake of idle readers.
    /// The memory that they free stays resident, so they stop well short of where the node is full.
    pub fn limit_pins(&mut self) {
        /// What they may keep even on a full node, whose rows must be copied before they can be deleted.
        const LEAST_BYTES: usize = 16 << 20;
        const MOST_COMPARED: usize = 32;
        let (room, reserve) = (self.memory.room(), self.memory.reserve);
        // A small node's reserve is less than that. They then keep no more than it has left.
        let least = self.part_of(LEAST_BYTES).min(room).max(reserve / 8);
        let until_full = room.saturating_sub(reserve);
        let allowed =
            until_full.saturating_sub(reserve).saturating_mul(2).max(until_full).max(least);
        let Member { held, pinned_bytes, .. } = &mut self.cuts.member;
        *pinned_bytes = 0;
        if held.is_empty() || allowed == usize::MAX {
            return;
        }
        let mut by_age = Vec::from_iter(held.iter().map(|(cut, it)| (it.since, *cut)));
        by_age.sort_unstable_by_key(|(since, _)| *since);
        let compared = by_age.iter().step_by(by_age.len().div_ceil(MOST_COMPARED));
        let pins = compared.rev().flat_map(|(since, cut)| {
            held[cut].pins.iter().map(move |(partition, pin)| (*since, *partition, pin))
        });
        if pins.clone().map(|(.., pin)| pin.borrow().kept().bytes()).sum::<usize>() <= allowed {
            return;
        }
        // Each keeps what it does not share with the next.
        let (mut later, mut bytes) = (FxHashMap::default(), 0);
        let too_old = pins.into_iter().find_map(|(since, partition, pin)| {
            let rows = pin.borrow().kept().clone();
            let next = later.insert(partition, rows.clone());
            let next = next.as_ref().or_else(|| self.replication.rows(partition));
            bytes += next.map_or_else(|| rows.bytes(), |next| rows.bytes_apart_from(next));
            (bytes > allowed).then_some(since)
        });
        *pinned_bytes = bytes;
        let Some(too_old) = too_old else { return };
        let spares = held.values_mut().map(|it| it.pins.extract_if(|_, it| it.borrow().is_spare()));
        if spares.flatten().count() > 0 {
            self.replication.count("spare_pins_given_up_for_memory");
        } else {
            self.replication.count("pins_given_up_for_memory");
            held.retain(|_, it| it.since > too_old);
        }
    }

    /// Drops the pins whose readers have failed, and asks whether the old ones are still wanted.
    pub fn poll_pins(&mut self) {
        let (now, replication) = (self.now(), &mut self.replication);
        let Member { pauses, held, .. } = &mut self.cuts.member;
        pauses.retain(|pause| now < pause.until + FAILOVER);
        held.retain(|&cut, Held { readers, since, polled_at, .. }| {
            if now - *polled_at < FAILOVER {
                // The watch that the last question began may be over before the next.
                readers.retain(|&reader| !replication.is_known_failed(reader.peer, *since));
                return !readers.is_empty();
            }
            *polled_at = now;
            let question = CutMessage::IsReading { cut, is_leaving: replication.is_leaving() };
            let question = Message::Cut(question);
            readers.iter().for_each(|&reader| replication.send(reader, &question));
            readers.retain(|&reader| !replication.is_failed(reader.peer, *since));
            !readers.is_empty()
        });
        self.primaries.values_mut().for_each(|primary| primary.forget_settled_pins());
    }
}

impl Shared {
    /// Waits until a decision that involves these partitions may be made, with [`State::stamp`]. The
    /// last of them decides.
    pub async fn until_resumed(&self, involved: Vec<PartitionId>) {
        let here = *involved.last().expect("some partition decides");
        self.until_ticketed(here, |pause| involved.iter().any(|&it| pause.scope.contains(it)))
            .await;
    }

    /// The same, for a decision that will have a ticket.
    pub async fn until_resumed_for_ticket(&self, involved: Vec<PartitionId>) {
        self.until_none_holds(|pause| involved.iter().any(|&it| pause.scope.contains(it))).await;
    }

    /// The same, for a stamp of the oracle, which may involve any.
    pub async fn until_wholly_resumed(&self) {
        self.until_none_holds(|_| true).await;
    }

    pub(super) async fn until_none_holds(&self, covers: impl Fn(&Pause) -> bool) {
        let holds = |pause: &Pause| pause.ticket_limit.is_none() && covers(pause);
        loop {
            let left = {
                let state = &mut *self.state();
                let (now, pauses) = (state.now(), &mut state.cuts.member.pauses);
                if pauses.extract_if(.., |it| it.until <= now && holds(it)).count() > 0 {
                    state.replication.count("pause_timed_out");
                }
                let Some(pause) = pauses.iter().find(|it| holds(it)) else { return };
                pause.until - now
            };
            self.state().replication.count("commit_paused");
            // If a stray wake-up ended this wait, it would leave a timer and a waker that make two more.
            let mut seen = None;
            let woken = self.within(left, |state, waker| {
                let Member { writers, wakings, .. } = &mut state.cuts.member;
                writers.extend(seen.is_none().then(|| waker.clone()));
                (*seen.get_or_insert(*wakings) != *wakings).then_some(())
            });
            woken.await;
        }
    }
}
