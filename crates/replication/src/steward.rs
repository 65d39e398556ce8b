//! Runs the balancer on the system partition's primary, and paces the moves that it asks for.
//!
//! The steward keeps nothing that matters. It only suggests: each primary makes its own handovers,
//! safely whatever it is told, and a new steward starts again from the directory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::context::Context;
use crate::message::{Message, Topic};
use crate::{Epoch, Host, NodeId, PartitionId, Peer, Placement, Shard, Time, plan};

/// A node that is back within this time gets its own partitions again, and catches up by the log.
const ABSENCE: Duration = Duration::from_secs(20);
const REPEAT: Duration = Duration::from_millis(250);
/// How many moves a node takes part in at once.
const MOVES_AT_ONCE: usize = 4;

pub(crate) struct Steward {
    started_at: Time,
    heard_at: BTreeMap<NodeId, Time>,
    loads: Vec<u32>,
    wanted: Vec<Placement>,
    /// The hosts that `wanted` was planned for, and when.
    hosts: BTreeSet<NodeId>,
    planned_at: Option<Time>,
    /// Active members that are not hosts, and since when that has been so of this incarnation.
    left_out: BTreeMap<Peer, Time>,
    /// Moves under way: the epoch whose primary was last told, and when.
    moving: BTreeMap<PartitionId, (Epoch, Time)>,
}

fn nodes(placement: &Placement) -> impl Iterator<Item = NodeId> + use<> {
    [placement.primary].into_iter().chain(placement.backup).chain(placement.arbiter)
}

fn active_peers(cx: &Context) -> impl Iterator<Item = Peer> {
    let active = cx.directory.members().iter().filter(|(_, member)| member.is_active());
    active.map(|(&node, member)| Peer { node, incarnation: member.incarnation })
}

/// How often each node reports: less often in a large cluster, so that the steward's load is flat.
pub(crate) fn report_interval(cx: &Context) -> Duration {
    Duration::from_millis(2 * cx.directory.members().len() as u64).max(REPEAT)
}

impl Steward {
    pub fn new(cx: &Context) -> Steward {
        Steward {
            started_at: cx.now,
            heard_at: BTreeMap::new(),
            loads: vec![0; cx.routes.len()],
            // Not from the directory, which does not yet show the move that brought the steward here.
            wanted: cx.routes.iter().map(Epoch::placement).collect(),
            hosts: BTreeSet::new(),
            planned_at: None,
            left_out: BTreeMap::new(),
            moving: BTreeMap::new(),
        }
    }

    pub fn on_report(&mut self, cx: &Context, from: NodeId, loads: &[(PartitionId, u32)]) {
        self.heard_at.insert(from, cx.now);
        for &(partition, load) in loads {
            if let Some(known) = self.loads.get_mut(partition.index()) {
                *known = load;
            }
        }
    }

    fn silence(&self, cx: &Context, node: NodeId) -> Duration {
        cx.now - *self.heard_at.get(&node).unwrap_or(&self.started_at)
    }

    fn is_up(&self, cx: &Context, node: NodeId) -> bool {
        self.heard_at.contains_key(&node) && self.silence(cx, node) < 3 * report_interval(cx)
    }

    fn current_hosts(&self, cx: &Context) -> BTreeSet<NodeId> {
        let active = cx.directory.members().iter().filter(|(_, member)| member.is_active());
        let is_host = |&node: &NodeId| {
            let was_host = self.planned_at.is_none() || self.hosts.contains(&node);
            self.is_up(cx, node) || was_host && self.silence(cx, node) < ABSENCE
        };
        active.map(|(&node, _)| node).filter(is_host).collect()
    }

    fn misplaced(&self, cx: &Context) -> impl Iterator<Item = PartitionId> {
        let pairs = cx.directory.settled().iter().zip(&self.wanted).zip(0..);
        pairs.filter(|((epoch, to), _)| epoch.placement() != **to).map(|(_, id)| PartitionId(id))
    }

    pub fn moves_wanted(&self, cx: &Context) -> Option<u32> {
        // A node that has only just started is about to report, and the plan will then change.
        let is_away = |peer: &Peer| {
            self.left_out.get(peer).is_some_and(|&since| cx.now - since > 4 * report_interval(cx))
        };
        let expected = active_peers(cx).filter(|peer| !is_away(peer)).map(|peer| peer.node);
        let current = self.planned_at.is_some() && expected.eq(self.hosts.iter().copied());
        current.then(|| self.misplaced(cx).count() as u32)
    }

    /// Returns whether moves are under way.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        let hosts = self.current_hosts(cx);
        let left_out = active_peers(cx).filter(|peer| !hosts.contains(&peer.node));
        let since = |peer| (peer, self.left_out.get(&peer).copied().unwrap_or(cx.now));
        self.left_out = left_out.map(since).collect();
        let due = self.planned_at.is_none_or(|at| cx.now - at >= 4 * report_interval(cx));
        if due || hosts != self.hosts {
            self.replan(cx, hosts);
        }
        self.start_moves(cx);
        for (&partition, (told, told_at)) in &mut self.moving {
            let epoch = cx.route(partition);
            if epoch != *told || cx.now - *told_at >= REPEAT {
                (*told, *told_at) = (epoch, cx.now);
                cx.tell(epoch.primary.node, partition, Topic::Move(self.wanted[partition.index()]));
            }
        }
        !self.moving.is_empty()
    }

    fn replan(&mut self, cx: &mut Context, hosts: BTreeSet<NodeId>) {
        // A node that has lost its disk, or missed a failover, does not know where to report.
        let expected = cx.directory.members().iter().filter(|(_, member)| member.is_present());
        let silent: Vec<NodeId> = expected.map(|m| *m.0).filter(|&n| !self.is_up(cx, n)).collect();
        for node in silent {
            cx.send(node, &Message::Digest(cx.directory.digest()));
        }

        let members = cx.directory.members();
        let host = |&id: &NodeId| Host { id, machine: &members[&id].profile.machine };
        let listed: Vec<Host> = hosts.iter().map(host).collect();
        let known = self.wanted.iter().zip(&cx.routes).zip(&self.loads);
        let shards = known.map(|((wanted, actual), &load)| {
            let possible = nodes(wanted).all(|node| hosts.contains(&node));
            Shard { placement: if possible { *wanted } else { actual.placement() }, load }
        });
        if !listed.is_empty() {
            self.wanted = plan(&listed, &shards.collect::<Vec<_>>());
        }
        (self.hosts, self.planned_at) = (hosts, Some(cx.now));
    }

    fn start_moves(&mut self, cx: &Context) {
        // Machines that are merely down are no reason to give up a backup or an arbiter.
        let active = cx.directory.members().values().filter(|member| member.is_active());
        let roles = active.map(|m| &m.profile.machine).collect::<BTreeSet<_>>().len().min(3);
        let possible = |partition: &PartitionId| {
            let wanted = &self.wanted[partition.index()];
            nodes(wanted).count() >= roles && nodes(wanted).all(|node| self.is_up(cx, node))
        };
        let mut due: Vec<PartitionId> = self.misplaced(cx).filter(possible).collect();
        // The steward leaves last. Its successor plans afresh, and could undo half-made moves.
        if due.len() > 1 && self.wanted[PartitionId::SYSTEM.index()].primary != cx.me.node {
            due.retain(|&id| id != PartitionId::SYSTEM || self.moving.contains_key(&id));
        }
        let (old, new): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|id| self.moving.contains_key(id));

        let mut busy: BTreeMap<NodeId, usize> = BTreeMap::new();
        let mut moving = BTreeMap::new();
        for partition in old.into_iter().chain(new) {
            let (route, wanted) = (cx.route(partition), self.wanted[partition.index()]);
            let involved = [route.primary.node, wanted.primary].into_iter().chain(wanted.backup);
            let involved: BTreeSet<NodeId> = involved.collect();
            let told = self.moving.get(&partition).copied();
            if told.is_some() || involved.iter().all(|n| busy.get(n) < Some(&MOVES_AT_ONCE)) {
                involved.into_iter().for_each(|node| *busy.entry(node).or_default() += 1);
                moving.insert(partition, told.unwrap_or((route, Time::default())));
            }
        }
        self.moving = moving;
    }
}
