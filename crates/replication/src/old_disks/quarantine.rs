//! Keeps a disk from another history of the cluster away from the real one.
//!
//! A node that starts from a log is in *quarantine* until a fully replicated epoch names it. Two rules
//! say with whom it may exchange epochs and records meanwhile.
//!
//! - Each of the two has checked the other's progress against the epochs that it remembers; see
//!   [`crate::old_disks::ancestry`]. Two that differ stay apart, and a node stops if it differs from a
//!   primary, or from most of its neighbours.
//! - The peer has every epoch that was on this node's disk, or else this node has been *cleared*. A peer
//!   that is behind fits both histories, and would pass on whichever it heard first.
//!
//! A node is cleared by any cleared peer that has all its epochs. Failing that, its neighbours must all
//! answer and uphold it; see [`crate::old_disks::starts`]. A cold start waits for them in any case.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cluster::directory::{Delta, Directory};
use crate::context::Context;
use crate::control::Control;
use crate::epoch::recovery::{onlookers, spans_a_loss};
use crate::log::Entry;
use crate::message::{Message, Topic};
use crate::old_disks::legacy::LegacyDisk;
use crate::old_disks::starts::{Claims, Listings, STARTS_REMEMBERED, Stance, Testimony, upholds};
use crate::shard::Local;
use crate::timeouts::{EXPIRY, HEARTBEAT};
use crate::{
    Ancestor, ClusterVersion, EpochNumber, Hello, Incarnation, Member, NodeId, PartitionId, Peer,
    Progress, Replication, Time,
};

/// Other machines that are asked, so that two good ones are heard even if one more is a rehearsal's.
const LEAST_MACHINES: usize = 3;

/// How many repeated questions a node gets in a heartbeat, from all members together. Each takes time in
/// proportion to the partitions, and after a power cut every node asks most of the others.
const REPEATS_A_HEARTBEAT: usize = 8;

/// Of each partition in which a node has a role or that has been through an accepted loss, of the
/// system partition, and in a reply of those in the question. Since cluster version 3.
pub(crate) type Progresses = BTreeMap<PartitionId, Progress>;

/// Since cluster version 6. The epochs that a node knows to be chosen, and not yet fully replicated.
pub(crate) type Chosen = BTreeMap<PartitionId, Ancestor>;

pub(crate) struct Quarantine {
    claims: Claims,
    are_listings_logged: bool,
    legacy: Option<LegacyDisk>,
    answers: BTreeMap<NodeId, Answer>,
    /// The peers that have yet to join, and so have no history to compare.
    empty: BTreeSet<NodeId>,
    is_cleared: bool,
    /// Whether an outsider objects, or has yet to answer. Recoveries do not wait for it, so two disks of a
    /// rehearsal that drained or forgot it could otherwise go on together.
    is_contested: bool,
    is_outvoted: bool,
    has_complained: bool,
    review_at: Time,
    /// Since when this node has been able to send, which it is not until its start is fsynced.
    asks_since: Option<Time>,
    /// Whom to ask, when each was last asked, and how long it is left alone after that.
    wanted: BTreeSet<NodeId>,
    asked_at: BTreeMap<NodeId, (Time, Duration)>,
}

struct Answer {
    from: Incarnation,
    /// Zero before cluster version 7, so that a machine counts as one disk.
    disk: u64,
    stance: Stance,
    is_serving: bool,
    /// The nodes of the epochs that the peer lacks.
    named: BTreeSet<NodeId>,
}

/// Since cluster version 3. The answer to a node that has sent its progress.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Comparison {
    to: Incarnation,
    /// Whether that progress fits the epochs that the sender remembers.
    fits: bool,
    is_serving: bool,
    progress: Progresses,
}

impl Comparison {
    /// As much of a [`Testimony`] as a peer gives at cluster version 5. It denies nothing.
    fn testimony(&self) -> Testimony {
        let listed = (0..).map_while(|it| self.progress.get(&PartitionId(it)));
        let epochs = listed.map(Progress::latest_epoch).collect();
        Testimony { epochs, is_cleared: self.is_serving, ..Testimony::default() }
    }
}

impl Quarantine {
    /// None for a node that has no cluster yet.
    pub fn new(local: &Local, directory: &Directory, listings: Listings) -> Option<Quarantine> {
        directory.cluster()?;
        Some(Quarantine {
            claims: Claims::new(local.routes.clone(), directory, listings),
            are_listings_logged: false,
            legacy: LegacyDisk::new(local, directory),
            answers: BTreeMap::new(),
            empty: BTreeSet::new(),
            is_cleared: false,
            is_contested: false,
            is_outvoted: false,
            has_complained: false,
            review_at: Time::default(),
            asks_since: None,
            wanted: BTreeSet::new(),
            asked_at: BTreeMap::new(),
        })
    }

    /// Whether this node must pass for dead, or a running cluster would give it roles that it cannot play.
    pub fn must_hide(&self) -> bool {
        !self.is_cleared
            && self.answers.values().any(|it| it.is_serving && it.stance.is_objection())
    }

    /// Whether this node may recover no partition, even alone, since an outsider may have the real one.
    pub fn must_wait(&self) -> bool {
        !self.is_cleared && self.is_contested
    }

    pub fn agrees_with(&self, peer: NodeId) -> bool {
        self.stance_of(peer).is_some_and(|it| it != Stance::Differs)
    }

    fn stance_of(&self, peer: NodeId) -> Option<Stance> {
        self.answers.get(&peer).map(|it| it.stance)
    }

    /// Whether nothing may be exchanged with a peer yet. If so, it will be asked.
    fn awaits(&mut self, peer: NodeId) -> bool {
        let is_open = match self.stance_of(peer) {
            Some(Stance::Level) => self.is_cleared || !self.is_contested,
            Some(Stance::Behind | Stance::Denies) => self.is_cleared,
            Some(Stance::Differs) | None => false,
        };
        self.wanted.extend((!is_open).then_some(peer));
        !is_open
    }

    /// Whether a message to a peer may not be sent yet. Like a lost one, it is sent again later.
    pub fn withholds(&mut self, to: NodeId, message: &Message) -> bool {
        match message {
            Message::About(_, Topic::LossOrdered(_)) => false,
            Message::Delta(Delta { cluster: Some(_), .. }) => {
                self.answers.remove(&to);
                self.empty.insert(to);
                !self.is_cleared
            }
            Message::Ancestors(_) if self.empty.contains(&to) => !self.is_cleared,
            Message::Ancestors(_)
            | Message::Delta(_)
            | Message::About(..)
            | Message::Watermarks(..) => self.awaits(to),
            _ => false,
        }
    }
}

impl Context<'_> {
    /// Whether nothing may be exchanged with a peer yet. If so, it will be asked.
    pub fn awaits_comparison(&mut self, node: NodeId) -> bool {
        node != self.me.node && self.quarantine.as_mut().is_some_and(|it| it.awaits(node))
    }

    /// Adds this start to those of the log, and returns whether it was new there.
    pub fn record_start(&mut self) -> bool {
        let starts = &mut self.membership.starts;
        let is_new = !starts.contains(&self.local.me.incarnation);
        if is_new {
            starts.push(self.local.me.incarnation);
            starts.drain(..starts.len().saturating_sub(STARTS_REMEMBERED));
            self.log_starts();
        }
        is_new
    }

    pub fn log_starts(&mut self) {
        if self.version() >= ClusterVersion::RELEASE_0_6 {
            self.local.log.append(&Entry::Starts(self.membership.starts.clone()));
        }
    }

    /// Must come before a change of the directory is logged, since that may replace a listing.
    pub fn keep_listings(&mut self) {
        if self.quarantine.as_ref().is_some_and(|it| !it.are_listings_logged) {
            self.log_listings();
        }
    }

    pub fn log_listings(&mut self) {
        if self.version() >= ClusterVersion::RELEASE_0_6
            && let Some(quarantine) = self.quarantine.as_mut()
        {
            quarantine.are_listings_logged = true;
            let kept = (!quarantine.is_cleared).then(|| quarantine.claims.members.clone());
            self.local.log.append(&Entry::Listings(kept.unwrap_or_default()));
            // Another shard's entry could otherwise get ahead of it.
            self.must_submit = true;
        }
    }

    /// Lets this node pass on its epochs.
    pub fn clear_disk(&mut self) {
        if self.quarantine.as_mut().is_some_and(|it| !std::mem::replace(&mut it.is_cleared, true)) {
            self.log_listings();
        }
    }

    /// The other members that the recoveries of this node's partitions would hear from.
    fn neighbours(&self) -> BTreeSet<NodeId> {
        let (me, system) = (self.me.node, self.route(PartitionId::SYSTEM));
        let own = self.routes.iter().filter(|epoch| epoch.nodes().any(|node| node == me));
        let named = own.chain([&system]).flat_map(|&epoch| {
            epoch.nodes().chain(onlookers(epoch, self.directory.active(), self.config.onlookers))
        });
        named.filter(|&node| node != me && self.directory.state_of(node).is_present()).collect()
    }

    /// The peers that must answer before this node is cleared, and those of them that are *outsiders*:
    /// drained, forgotten or unknown nodes. An outsider may be switched off, so it counts only while it runs.
    /// Each is first given time to connect, since it may be the only good node that this disk knows of.
    fn referees(&mut self) -> (BTreeSet<NodeId>, BTreeSet<NodeId>) {
        let Some(quarantine) = self.quarantine.as_ref() else { return Default::default() };
        let (me, now, members) = (self.me.node, self.now, self.directory.members());
        let is_present = |it: &NodeId| members.get(it).is_some_and(Member::is_present);

        let greeted = self.membership.hellos.iter().filter(|it| it.1.cluster.is_some());
        let mut outsiders = BTreeSet::from_iter(greeted.map(|it| *it.0));
        outsiders.extend(members.keys());
        let is_early = quarantine.asks_since.is_none_or(|at| now - at < EXPIRY);
        outsiders.retain(|it| *it != me && !members.get(it).is_some_and(Member::is_active));
        outsiders.retain(|&node| {
            self.detector.watch(node, now);
            // A member that has objected may have stopped for being outvoted.
            is_present(&node) && quarantine.stance_of(node).is_some_and(Stance::is_objection)
                || is_early
                || !self.detector.is_silent(node, now)
        });

        let mut all = &self.neighbours() | &outsiders;
        let mut machines = BTreeSet::from([&self.local.config.profile.machine]);
        let apart =
            self.directory.active().filter(|it| machines.insert(&members[it].profile.machine));
        all.extend(apart.take(LEAST_MACHINES));
        all.extend(
            quarantine.answers.values().flat_map(|it| &it.named).filter(|it| is_present(it)),
        );
        all.retain(|it| {
            *it != me && !quarantine.empty.contains(it) && !self.loss.ordered.contains(it)
        });
        outsiders.retain(|it| all.contains(it));
        (all, outsiders)
    }

    /// Clears this node if its referees uphold it, and otherwise asks them again.
    fn review_quarantine(&mut self) {
        let Some(quarantine) = self.quarantine.as_mut().filter(|it| !it.is_cleared) else { return };
        if self.local.joined_in <= self.local.log.synced() {
            quarantine.asks_since.get_or_insert(self.local.now);
        }
        let (all, outsiders) = self.referees();
        let Some(quarantine) = self.quarantine.as_mut() else { return };
        // Every outsider is asked, so support must count from beyond the neighbours too.
        let answers = quarantine.answers.iter();
        let counted = answers.filter(|(node, it)| all.contains(node) || it.stance == Stance::Level);
        let stances = Vec::from_iter(counted.filter_map(|(node, answer)| {
            let greeted = self.membership.hellos.get(node).map(|it| &it.profile);
            let profile = greeted.or(self.directory.members().get(node).map(|it| &it.profile))?;
            Some((&profile.machine, answer.disk, answer.stance))
        }));
        let is_upheld = upholds(&&self.local.config.profile.machine, &stances);
        let have_all_answered = all.iter().all(|it| quarantine.answers.contains_key(it));
        quarantine.is_contested = outsiders
            .iter()
            .any(|&it| quarantine.stance_of(it).is_none_or(|it| it.is_objection() && !is_upheld));
        if is_upheld && have_all_answered {
            return self.clear_disk();
        }
        quarantine.wanted.extend(all);
        if have_all_answered && !std::mem::replace(&mut quarantine.has_complained, true) {
            self.local.count("disk_denied");
            tracing::error!(
                "this node's peers know nothing of its epochs, so it stays apart. Either its disk is \
                 from a copy of the cluster that has run by itself, or two of theirs are old"
            );
        }
    }
}

impl Replication {
    /// Whether this node's log is not from the history of the others, so that it must stop.
    pub fn is_from_another_history(&self) -> bool {
        let common = &self.node().common;
        common.loss.must_stop || common.quarantine.as_ref().is_some_and(|it| it.is_outvoted)
    }
}

impl Control<'_> {
    pub fn progress_of(&self, partition: PartitionId) -> Progress {
        let durable = self.summary_of(partition).map(|it| it.known_durable);
        Progress::new(self.cx.replicated(partition), durable.unwrap_or_default())
    }

    fn progress(&self, is_wanted: impl Fn(PartitionId) -> bool) -> Progresses {
        let others = self
            .cx
            .partitions()
            .filter(|&it| is_wanted(it) || spans_a_loss(EpochNumber(0), self.cx.route(it).number));
        let partitions =
            self.summaries.replicas.keys().copied().chain([PartitionId::SYSTEM]).chain(others);
        partitions.map(|partition| (partition, self.progress_of(partition))).collect()
    }

    fn chosen(&self) -> Chosen {
        let routes = self.cx.partitions().map(|it| (it, self.cx.route(it)));
        let later = routes.filter(|&(id, epoch)| epoch.number > self.cx.replicated(id).number);
        later.map(|(id, epoch)| (id, epoch.into())).collect()
    }

    fn fits(&mut self, theirs: &Progresses, their_chosen: &Chosen) -> bool {
        if self.meets_foreign_loss(theirs.iter().map(|(&id, it)| (id, it.replicated.number))) {
            return false;
        }
        // The peer names few partitions, and a search for each of the many ancestors would be slow.
        let mut is_unnamed = vec![true; self.cx.routes.len()];
        for id in theirs.keys().chain(their_chosen.keys()) {
            is_unnamed.get_mut(id.index()).into_iter().for_each(|it| *it = false);
        }
        // An epoch has records, which win a recovery, before it is fully replicated.
        let epochs = self.cx.directory.ancestry().chain(self.chosen());
        let is_ruled_out = epochs.filter(|(id, _)| is_unnamed.get(id.index()) != Some(&true)).any(
            |(partition, epoch)| {
                theirs.get(&partition).is_some_and(|progress| progress.rules_out(epoch))
                    || their_chosen.get(&partition).is_some_and(|it| it.contradicts(epoch))
            },
        );
        // The peer is not told of the partitions in which this node has no role.
        let mut known = theirs.iter().filter(|(id, _)| id.index() < self.cx.routes.len());
        !is_ruled_out && !known.any(|(&id, it)| self.progress_of(id).rules_out(it.replicated))
    }

    pub fn ask_for_comparisons(&mut self) {
        let now = self.cx.now;
        if let Some(quarantine) = self.cx.quarantine.as_mut().filter(|it| it.review_at <= now) {
            quarantine.review_at = now + HEARTBEAT;
            self.cx.review_quarantine();
        }
        let longest = HEARTBEAT * self.cx.cache.present.div_ceil(REPEATS_A_HEARTBEAT).max(1) as u32;
        let Some(Quarantine { wanted, asked_at, is_cleared, .. }) = &mut self.cx.quarantine else {
            return;
        };
        let (mut due, is_cleared) = (std::mem::take(wanted), *is_cleared);
        due.retain(|node| asked_at.get(node).is_none_or(|&(at, pause)| now - at >= pause));
        for &node in &due {
            let pause = asked_at.get(&node).map_or(HEARTBEAT, |it| longest.min(2 * it.1));
            asked_at.insert(node, (now, pause));
        }
        for node in due {
            // A testimony grows with the cluster, and a cleared node needs none.
            let question = if is_cleared {
                Message::Compare(self.progress(|_| false))
            } else if self.cx.version() < ClusterVersion::RELEASE_0_6 {
                Message::Compare(self.progress(|_| true))
            } else {
                Message::Testify(self.progress(|_| false), self.chosen())
            };
            self.cx.send(node, &question);
        }
    }

    /// A peer that has restarted may have another disk.
    fn forget_earlier_answer(&mut self, peer: Peer) {
        let Some(Quarantine { answers, empty, .. }) = &mut self.cx.quarantine else { return };
        empty.remove(&peer.node);
        if answers.get(&peer.node).is_some_and(|it| it.from != peer.incarnation) {
            answers.remove(&peer.node);
        }
    }

    /// What was sent before a connection may be lost.
    pub fn compare_at_once(&mut self, hello: &Hello) {
        let peer = hello.peer();
        self.forget_earlier_answer(peer);
        if self.cx.awaits_comparison(peer.node)
            && let Some(quarantine) = &mut self.cx.quarantine
        {
            // It asks only one member at a time for the directory, so the others would not find out.
            quarantine.empty.extend(hello.cluster.is_none().then_some(peer.node));
            quarantine.asked_at.remove(&peer.node);
            quarantine.review_at = Time::default();
        }
    }

    /// A peer that sends its chosen epochs wants a testimony.
    pub fn on_compare(&mut self, from: Peer, theirs: &Progresses, chosen: Option<&Chosen>) {
        self.forget_earlier_answer(from);
        let is_serving = self.all_summaries().any(|replica| replica.leads);
        let fits = self.fits(theirs, chosen.unwrap_or(&Chosen::new()));
        let progress = self.progress(|it| theirs.contains_key(&it));
        if self.cx.directory.state_of(from.node).is_present() {
            self.cx.pass_on_loss_order(from.node, PartitionId::SYSTEM);
        }
        self.cx.membership.returning.insert(from.node);
        let comparison = Comparison { to: from.incarnation, fits, is_serving, progress };
        let reply = match chosen {
            Some(_) if self.cx.version() >= ClusterVersion::RELEASE_0_7 => Message::TestifiedOn(
                self.cx.config.disk,
                comparison,
                self.chosen(),
                self.testimony(),
            ),
            Some(_) => Message::Testified(comparison, self.chosen(), self.testimony()),
            None => Message::Compared(comparison),
        };
        self.cx.send(from.node, &reply);
    }

    fn testimony(&self) -> Testimony {
        Testimony {
            epochs: self.cx.routes.iter().map(|it| it.number).collect(),
            starts: self.cx.membership.starts.clone(),
            has_role: self.cx.routes.iter().any(|it| it.names_log_of(self.cx.me)),
            is_cleared: self.cx.quarantine.as_ref().is_none_or(|it| it.is_cleared),
        }
    }

    pub fn on_compared(
        &mut self,
        (sender, disk): (Peer, u64),
        reply: Comparison,
        chosen: &Chosen,
        testimony: Option<Testimony>,
    ) {
        if reply.to != self.cx.me.incarnation {
            return;
        }
        let (from, is_serving) = (sender.node, reply.is_serving);
        let agrees = reply.fits && self.fits(&reply.progress, chosen);
        if agrees && self.lacks_order_for_own_promise(&reply.progress) {
            return;
        }
        let Some(quarantine) = self.cx.quarantine.as_mut() else { return };
        let testimony = testimony.unwrap_or_else(|| reply.testimony());
        let legacy = quarantine.legacy.as_ref().filter(|_| !quarantine.is_cleared);
        let objection = legacy.and_then(|it| it.objection(&quarantine.claims, &reply.progress));
        let stance = match agrees {
            true => objection.unwrap_or_else(|| quarantine.claims.stance_of(from, &testimony)),
            false => Stance::Differs,
        };
        let named = quarantine.claims.beyond(&testimony).flat_map(|it| it.nodes()).collect();
        let answer = Answer { from: sender.incarnation, disk, stance, is_serving, named };
        let earlier = quarantine.answers.insert(from, answer).map(|it| it.stance);
        quarantine.empty.remove(&from);
        quarantine.has_complained |= !agrees;
        if stance == Stance::Level && testimony.is_cleared {
            self.cx.clear_disk();
        }
        self.cx.review_quarantine();
        if !agrees {
            self.on_dissent(from, is_serving, earlier != Some(stance));
        } else if is_serving && !self.cx.awaits_comparison(from) {
            self.reinstate(sender);
        }
    }

    fn on_dissent(&mut self, from: NodeId, is_serving: bool, is_new: bool) {
        if is_new {
            tracing::error!(
                peer = self.cx.directory.members().get(&from).map(|it| &it.profile.name),
                "this node and a peer have different histories, so one of their disks is from a \
                 copy of the cluster that has run by itself. They stay apart"
            );
        }
        let neighbours = self.cx.neighbours();
        let Some(quarantine) = self.cx.quarantine.as_mut() else { return };
        let dissenters = quarantine.answers.values().filter(|it| it.stance == Stance::Differs);
        quarantine.is_outvoted |=
            is_serving || 2 * dissenters.count() > neighbours.len().max(1) + 1;
        quarantine.wanted.extend(neighbours.iter().filter(|&&node| node != from));
    }
}
