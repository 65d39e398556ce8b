//! The state that all of a node's replicas share, and the view of it that a holder of its lock gets.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use crate::cluster::absences::Absences;
use crate::cluster::directory::{Delta, Directory};
use crate::cluster::member::Member;
use crate::cluster::membership::Membership;
use crate::cluster::zones::Site;
use crate::ledger::Ledger;
use crate::log::Entry;
use crate::message::{Message, Topic};
use crate::net::failure_detector::FailureDetector;
use crate::net::health::{Health, HealthMonitor};
use crate::old_disks::accepted_loss::AcceptedLoss;
use crate::old_disks::quarantine::Quarantine;
use crate::old_disks::stale_disk::StaleDiskGuard;
use crate::shard::{Local, Outlet};
use crate::timeouts::{HEARTBEAT, SUSPICION};
use crate::{
    Config, Epoch, Incarnation, MemberState, NodeId, PartitionId, Peer, Time, roles_needed,
};

/// How many nodes are asked at first, in a search for a live one.
const FEW: usize = 3;

/// The node's view of the cluster, of its peers and of its own disk.
pub(crate) struct Common {
    pub detector: FailureDetector,
    pub monitor: HealthMonitor,
    pub directory: Directory,
    pub membership: Membership,
    pub stale_disk: StaleDiskGuard,
    pub quarantine: Option<Quarantine>,
    pub loss: AcceptedLoss,
    pub ledger: Ledger,
    pub absences: Absences,
    /// See [`crate::Replay::unlinked`].
    pub unlinked: BTreeSet<Incarnation>,
}

/// [`Common`], and through `Deref` one shard's [`Local`].
pub(crate) struct Context<'a, L = &'a mut Local> {
    pub local: L,
    pub detector: &'a mut FailureDetector,
    pub monitor: &'a mut HealthMonitor,
    pub directory: &'a mut Directory,
    pub membership: &'a mut Membership,
    pub stale_disk: &'a mut StaleDiskGuard,
    pub quarantine: &'a mut Option<Quarantine>,
    pub loss: &'a mut AcceptedLoss,
    pub ledger: &'a mut Ledger,
    pub absences: &'a mut Absences,
    pub unlinked: &'a BTreeSet<Incarnation>,
}

/// Either kind of reference, for code that only reads.
pub(crate) trait LocalRef: Deref<Target = Local> {}

impl<L: Deref<Target = Local>> LocalRef for L {}

impl Common {
    pub fn new(config: &Config, directory: Directory, now: Time) -> Common {
        Common {
            detector: FailureDetector::new(config.cpu_queue),
            monitor: HealthMonitor::default(),
            membership: Membership::default(),
            stale_disk: StaleDiskGuard::new(config, &directory, now),
            quarantine: None,
            loss: AcceptedLoss::default(),
            ledger: Ledger::default(),
            absences: Absences::default(),
            unlinked: BTreeSet::new(),
            directory,
        }
    }

    pub fn with<L>(&mut self, local: L) -> Context<'_, L> {
        let Common {
            detector,
            monitor,
            directory,
            membership,
            stale_disk,
            quarantine,
            loss,
            ledger,
            absences,
            unlinked,
        } = self;
        Context {
            local,
            detector,
            monitor,
            directory,
            membership,
            stale_disk,
            quarantine,
            loss,
            ledger,
            absences,
            unlinked,
        }
    }
}

impl<L: LocalRef> Deref for Context<'_, L> {
    type Target = Local;

    fn deref(&self) -> &Local {
        &self.local
    }
}

impl DerefMut for Context<'_> {
    fn deref_mut(&mut self) -> &mut Local {
        self.local
    }
}

impl<L: LocalRef> Context<'_, L> {
    /// Whether a partition has all the roles that the cluster can give it, its replicas apart.
    pub fn is_redundant(&self, epoch: Epoch) -> bool {
        let roles = || roles_needed(self.directory.members().values());
        let is_apart = |backup: Peer| self.directory.are_apart(epoch.primary.node, backup.node);
        (epoch.backup.is_some_and(is_apart) || roles() < 2)
            && (epoch.arbiter.is_some() || roles() < 3)
    }

    pub fn replicated(&self, partition: PartitionId) -> Epoch {
        self.directory.replicated()[partition.index()]
    }
}

impl Context<'_> {
    pub fn outlet(&mut self) -> Outlet<'_> {
        Outlet::new(self.local, self.quarantine.as_mut())
    }

    pub fn send(&mut self, to: NodeId, message: &Message) {
        self.outlet().send(to, message);
    }

    pub fn tell(&mut self, to: NodeId, partition: PartitionId, topic: Topic) {
        self.outlet().tell(to, partition, topic);
    }

    pub fn tell_when_synced(&mut self, to: NodeId, partition: PartitionId, topic: Topic<'static>) {
        self.outlet().tell_when_synced(to, partition, topic);
    }

    /// Tells a node which epoch this one knows to be chosen.
    pub fn redirect(&mut self, to: NodeId, partition: PartitionId) {
        if partition.index() < self.routes.len() {
            self.outlet().tell_route(to, partition);
        } else {
            // It is this node that has to catch up.
            self.send(to, &Message::Digest(self.directory.digest()));
        }
    }

    /// Whether another node's directory is the same as this one's.
    pub fn agrees_with(&mut self, node: NodeId, digest: u64) -> bool {
        let agrees = digest == self.directory.digest();
        if agrees {
            self.membership.is_acknowledged |= node != self.me.node;
            self.membership.returning.remove(&node);
            self.stale_disk.on_agreement(self.directory, node);
        }
        agrees
    }

    pub fn merge_delta(&mut self, delta: Delta) -> Delta {
        let new = self.directory.merge(delta);
        if !new.members.is_empty() || !new.replicated.is_empty() && !self.stale_disk.has_witness {
            self.stale_disk.review(self.directory);
        }
        let me = self.me;
        for (_, epoch) in new.replicated.iter().filter(|it| it.1.peers().any(|it| it == me)) {
            self.clear_disk();
            *self.quarantine = None;
            // A node may never compare directories with one on another machine.
            epoch.nodes().for_each(|node| self.stale_disk.on_agreement(self.directory, node));
        }
        if !new.is_empty() {
            self.keep_listings();
            self.log.append(&Entry::Directory(new.clone()));
        }
        new
    }

    /// The current incarnation of a node, if it is alive. Asking starts a watch on it.
    pub fn live(&mut self, node: NodeId) -> Option<Peer> {
        if node == self.me.node {
            return Some(self.me);
        }
        self.detector.watch(node, self.now);
        self.detector.live(node, self.now)
    }

    /// Like `live`, with a short, rate-limited probe instead of a watch.
    pub fn probe(&mut self, node: NodeId) -> Option<Peer> {
        if node == self.me.node {
            return Some(self.me);
        }
        self.detector.probe(node, self.now);
        self.detector.live(node, self.now)
    }

    /// The least RTT to a node's machine of late, or zero if none has been measured.
    pub fn distance(&self, node: NodeId) -> Duration {
        let member = self.directory.members().get(&node);
        member.and_then(|it| self.monitor.distance(&it.profile.machine)).unwrap_or_default()
    }

    /// Whether this node is healthy and a watched node is not.
    pub fn is_healthier_than(&self, node: NodeId) -> bool {
        self.monitor.health() == Health::Healthy
            && !self.monitor.is_crowded()
            && (self.detector.health(node) > Some(Health::Healthy)
                || !self.detector.extra_delay(node).is_zero())
    }

    /// Whether a watched node is degraded while this one is healthy, or lags far behind it, so that it
    /// should lose its roles.
    pub fn excludes(&self, node: NodeId) -> bool {
        let health = self.detector.health(node);
        let lags = |member: &Member| self.monitor.lags(&member.profile.machine, self.now);
        self.is_healthier_than(node) && health == Some(Health::Degraded)
            || health > Some(Health::Healthy)
                && self.directory.members().get(&node).is_some_and(lags)
    }

    /// Whether a node is silent but the fault may be in this node's network: this node's RTTs are
    /// degraded while the witness is healthy, or the witness's pongs were delayed at the same time.
    pub fn may_only_seem_silent(&self, node: NodeId, witness: NodeId) -> bool {
        let is_worse = self.monitor.is_network_degraded()
            && self.detector.health(witness) == Some(Health::Healthy);
        self.detector.is_silent(node, self.now)
            && (is_worse || self.detector.was_held_up(witness, self.now))
    }

    /// Whether this node must start the recovery, because both of an epoch's replicas are lost for
    /// good.
    pub fn must_recover(&self, epoch: &Epoch) -> bool {
        let is_lost = |peer: &Peer| self.directory.state_of(peer.node).is_lost();
        let responsible = || match epoch.arbiter.filter(|arbiter| !is_lost(arbiter)) {
            Some(arbiter) => Some(arbiter.node),
            None => self.directory.members().iter().find(|m| m.1.is_active()).map(|m| *m.0),
        };
        epoch.copies().all(|copy| is_lost(&copy)) && responsible() == Some(self.me.node)
    }

    /// Whether a node may be given a role beside these others.
    pub fn suits(&self, node: NodeId, beside: &[NodeId]) -> bool {
        self.directory.state_of(node) == MemberState::Active
            && !self.is_restarting(node)
            && beside.iter().all(|&other| self.directory.are_apart(node, other))
    }

    /// A live node on none of these nodes' machines. If none is known, it starts looking for one.
    pub fn spare(&mut self, beside: &[NodeId]) -> Option<Peer> {
        let (slow, others) = self.known_spares(beside, None);
        if others.is_empty() {
            self.seek_spare(beside);
        }
        self.rng.choice(if others.is_empty() { slow } else { others })
    }

    /// The same, but never one that says that it is degraded.
    pub fn sound_spare(&mut self, beside: &[NodeId]) -> Option<NodeId> {
        let is_sound = |it: &Peer| self.detector.health(it.node) < Some(Health::Degraded);
        let sound = Vec::from_iter(self.known_spares(beside, None).1.into_iter().filter(is_sound));
        if sound.is_empty() {
            self.seek_spare(beside);
        }
        self.rng.choice(sound).map(|it| it.node)
    }

    /// A spare to arbitrate between two replicas. None while one at a better site may yet answer.
    pub fn spare_arbiter(&mut self, pair: &[NodeId]) -> Option<Peer> {
        // Meanwhile the partition has no witness, so the search for any does not wait for the better sites.
        if self.known_spares(pair, None).1.is_empty() {
            self.seek_spare(pair);
        }
        for site in Site::ALL {
            let (_, sound) = self.known_spares(pair, Some(site));
            if !sound.is_empty() {
                return self.rng.choice(sound);
            }
            let asked = self.watch_some(pair, Some(site));
            let asked_at = asked.into_iter().filter_map(|it| self.detector.watched_since(it)).max();
            if asked_at.is_some_and(|at| self.now - at < SUSPICION) {
                return None;
            }
        }
        self.spare(pair)
    }

    fn suits_at(&self, node: NodeId, beside: &[NodeId], site: Option<Site>) -> bool {
        self.suits(node, beside) && site.is_none_or(|it| it == self.directory.site_of(node, beside))
    }

    /// Those that are slow, and the others.
    fn known_spares(&self, beside: &[NodeId], site: Option<Site>) -> (Vec<Peer>, Vec<Peer>) {
        let live = self.detector.all_live(self.now);
        live.filter(|it| self.suits_at(it.node, beside, site))
            .partition(|it| self.excludes(it.node))
    }

    /// In the same order for every partition, or a large cluster would all be watched at once.
    fn candidates(&self, beside: &[NodeId], site: Option<Site>) -> impl Iterator<Item = NodeId> {
        let members = self.directory.members_from((self.me.node.0 ^ self.now.0 >> 20) as usize);
        members.filter(move |&it| self.suits_at(it, beside, site))
    }

    /// Watches a few nodes on none of these nodes' machines, and returns them.
    fn watch_some(&mut self, beside: &[NodeId], site: Option<Site>) -> Vec<NodeId> {
        let few = Vec::from_iter(self.candidates(beside, site).take(FEW));
        few.iter().for_each(|&node| self.detector.watch(node, self.local.now));
        few
    }

    /// Watches a few such nodes, and two more for each that has not answered. So three times as many are
    /// asked in each heartbeat, and the last live one of a thousand is found within a second.
    fn seek_spare(&mut self, beside: &[NodeId]) {
        let is_silent =
            |&node: &NodeId| self.detector.overdue(node, self.now) >= Some(HEARTBEAT / 2);
        let (silent, others): (Vec<_>, Vec<_>) = self.candidates(beside, None).partition(is_silent);
        for node in others.into_iter().take(FEW + 2 * silent.len()) {
            self.detector.watch(node, self.local.now);
        }
    }

    /// Updates this node's health, on a tick that fired `late`.
    pub fn check_health(&mut self, late: Duration) {
        self.detector.echoes.on_late_tick(late, self.now);
        let (members, detector, now) = (self.directory.members(), &*self.detector, self.now);
        let zone_of = |node| members.get(&node)?.profile.zone.as_ref();
        let heard = LazyCell::new(|| {
            BTreeSet::from_iter(detector.all_live(now).filter_map(|it| zone_of(it.node)))
        });
        // The loss of a zone silences half of every node's paths, and says nothing of that node.
        let is_in_lost_zone =
            |node| zone_of(node).is_some_and(|it| !heard.is_empty() && !heard.contains(it));
        let is_pinged = |node| detector.watched_since(node).is_some() && !is_in_lost_zone(node);
        self.monitor.tick(late, self.log.stall(self.now), is_pinged, self.now);
        if self.monitor.wants_rtts(self.now) {
            self.watch_some(&[self.me.node], None);
        }
        if self.monitor.wants_sync(self.detector.is_any_degraded(), self.now) {
            self.log.probe_disk();
        }
    }
}
