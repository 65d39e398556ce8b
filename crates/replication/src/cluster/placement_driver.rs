//! The placement driver: runs the balancer on the system partition's primary, and paces the moves.
//!
//! It has only soft state, and only advises. Each primary makes its own switchovers, safely
//! whatever it is told, and a new driver starts again from the directory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::cluster::detours::{Planner, Resting};
use crate::cluster::hold_down::HoldDown;
use crate::cluster::holdings::{Holdings, Occupancy};
use crate::cluster::oracle_seat::Chooser;
use crate::cluster::ranker::Ranker;
use crate::cluster::ranking::{FEWEST_NODES, Ranking};
use crate::cluster::reports::report_interval;
use crate::context::{Context, LocalRef};
use crate::message::{Loads, Message, NodeStats, Topic};
use crate::timeouts::{ABSENCE, REFRESH};
use crate::{
    Epoch, EpochNumber, Host, MemberState, NodeId, PartitionId, Peer, Placement, Shard, Time, Wait,
    plan, roles_needed,
};

/// How many moves a node takes part in at once.
const MAX_MOVES_PER_NODE: usize = 4;
/// How many more may wait for transactions, which takes no work. One wide transaction holds up every
/// move, so if those counted, only four would be made for each such transaction.
const MAX_WAITING_PER_NODE: usize = 28;
/// A move pauses its partition for a few fsyncs, two or three times. So that well under one
/// transaction in a hundred meets a pause, moving every partition takes this long if all are busy.
const TURNOVER: Duration = Duration::from_secs(16);
const FEWEST_PARTITIONS: u32 = 256;
const BUSY_LOAD: u32 = 100;
/// Every node finds out each move for itself, with its transactions' locks held. So under load, swaps
/// that only even out the work come this far apart for each node, up to a limit, or a few at once.
const SWAP_GAP_A_NODE: Duration = Duration::from_micros(1500);
const LONGEST_SWAP_GAP: Duration = Duration::from_millis(50);
const SWAPS_AT_ONCE: u32 = 8;
/// After so many intervals without a report, a node is asked for one, and then counts as down. A
/// report through a collector can take two.
const OVERDUE: u32 = 3;
const DOWN: u32 = 5;
/// How long the first nodes of a returning zone wait for the rest. Alone, they would be given a role
/// in every partition.
const ZONE_GATHERS_FOR: Duration = Duration::from_secs(60);

pub(crate) struct PlacementDriver {
    started_at: Time,
    /// The driver of the cluster's first epoch has no predecessor whose moves it could miss.
    is_successor: bool,
    /// Until a successor has ordered a move, its plan begins again from whatever the directory says.
    has_moved: bool,
    called_at: Time,
    heard: BTreeMap<NodeId, (Time, Loads)>,
    /// When each host that is down was last known to be coming back.
    expected_at: BTreeMap<NodeId, Time>,
    holdings: BTreeMap<NodeId, (Time, Holdings)>,
    /// As of the last survey.
    occupancy: Occupancy,
    /// The zones that have no host and only some of their nodes up, and since when.
    gathering: BTreeMap<String, Time>,
    hold_down: HoldDown,
    pub(super) ranker: Ranker,
    /// When it last looked at every node and partition, and the directory's digest then. None if it
    /// has since heard of a node that was down.
    surveyed: Option<(Time, u64)>,
    wanted: Vec<Placement>,
    /// Where some partitions are to go first.
    detours: BTreeMap<PartitionId, Placement>,
    /// The hosts that `wanted` was planned for, and when.
    hosts: BTreeSet<NodeId>,
    planned_at: Option<Time>,
    /// Their machines and zones then, in order.
    labels: Vec<(String, Option<String>)>,
    /// The loads that it was planned for, and the directory's digest then.
    planned_from: (BTreeMap<PartitionId, u32>, u64),
    /// The system partition's seat, if it was planned with one.
    seat: Option<Placement>,
    /// Active members that are not hosts, and since when that has been so of this incarnation.
    left_out: BTreeMap<Peer, Time>,
    /// Moves under way: the epoch whose primary was last told, and when.
    moving: BTreeMap<PartitionId, (Epoch, Time)>,
    /// Those of them that wait for transactions, each with the epoch in which it does.
    waiting: BTreeMap<PartitionId, EpochNumber>,
    /// When the next busy partition may start to move.
    next_turn: Time,
}

/// The moves that one node takes part in.
#[derive(Default)]
struct MoveCount {
    working: usize,
    waiting: usize,
}

impl MoveCount {
    fn add(&mut self, waits: bool) {
        match waits && self.waiting < MAX_WAITING_PER_NODE {
            true => self.waiting += 1,
            false => self.working += 1,
        }
    }

    fn has_room(&self) -> bool {
        self.working < MAX_MOVES_PER_NODE
    }
}

fn active_peers(cx: &Context<impl LocalRef>) -> impl Iterator<Item = Peer> {
    let active = cx.directory.members().iter().filter(|(_, member)| member.is_active());
    active.map(|(&node, member)| Peer { node, incarnation: member.incarnation })
}

/// Where the last driver wanted a partition. The directory does not yet show the move that brought the
/// driver here, but neither does it show a failover, which may soon be undone.
fn presumed_plan(cx: &Context, partition: PartitionId) -> Placement {
    let (route, replicated) = (cx.route(partition), cx.replicated(partition));
    let has_failed_over = replicated.arbiter.is_some_and(|it| route.has_copy_on(it.node));
    if has_failed_over { replicated } else { route }.placement()
}

fn seat_among(cx: &Context, hosts: &BTreeSet<NodeId>) -> Option<Placement> {
    cx.ranking.oracle_seat.filter(|seat| seat.nodes().all(|node| hosts.contains(&node)))
}

impl PlacementDriver {
    pub fn new(cx: &mut Context) -> PlacementDriver {
        // After a swap the backup is the last driver, which knows of moves that have only just ended.
        if let Some(backup) = cx.route(PartitionId::SYSTEM).backup {
            cx.send(backup.node, &Message::Digest(cx.directory.digest()));
        }
        PlacementDriver {
            started_at: cx.now,
            is_successor: cx.route(PartitionId::SYSTEM).number > EpochNumber(1),
            has_moved: false,
            called_at: cx.now,
            heard: BTreeMap::new(),
            expected_at: BTreeMap::new(),
            holdings: BTreeMap::new(),
            occupancy: Occupancy::default(),
            gathering: BTreeMap::new(),
            hold_down: HoldDown::default(),
            ranker: Ranker::default(),
            surveyed: None,
            wanted: cx.partitions().map(|partition| presumed_plan(cx, partition)).collect(),
            detours: BTreeMap::new(),
            hosts: BTreeSet::new(),
            planned_at: None,
            labels: Vec::new(),
            planned_from: Default::default(),
            seat: None,
            left_out: BTreeMap::new(),
            moving: BTreeMap::new(),
            waiting: BTreeMap::new(),
            next_turn: cx.now,
        }
    }

    pub fn hear_of(&mut self, cx: &Context, node: NodeId, NodeStats { loads, health }: NodeStats) {
        // A node on hold-down is planned for like one that has stopped.
        self.hold_down.on_report(cx, node, health);
        if self.hold_down.holds(node, cx.now) {
            return;
        }
        if !self.is_up(cx, node) {
            self.surveyed = None;
        }
        self.heard.insert(node, (cx.now, loads));
    }

    pub fn hear_of_holdings(&mut self, holdings: BTreeMap<NodeId, Holdings>, now: Time) {
        self.holdings.extend(holdings.into_iter().map(|(node, it)| (node, (now, it))));
    }

    pub fn recent_holdings(&self, cx: &Context<impl LocalRef>) -> BTreeMap<NodeId, &Holdings> {
        let recent = self.holdings.iter().filter(|&(&node, (at, _))| {
            cx.now - *at < DOWN * report_interval(cx) && cx.directory.state_of(node).is_present()
        });
        recent.map(|(&node, (_, holdings))| (node, holdings)).collect()
    }

    pub fn hear_of_wait(&mut self, partition: PartitionId, epoch: EpochNumber) {
        if self.moving.contains_key(&partition)
            && self.waiting.insert(partition, epoch) != Some(epoch)
        {
            self.surveyed = None;
        }
    }

    fn heard_at(&self, node: NodeId) -> Time {
        self.heard.get(&node).map_or(self.started_at, |&(at, _)| at)
    }

    fn silence(&self, cx: &Context<impl LocalRef>, node: NodeId) -> Duration {
        cx.now - self.heard_at(node)
    }

    fn is_up(&self, cx: &Context<impl LocalRef>, node: NodeId) -> bool {
        self.heard.contains_key(&node)
            && self.silence(cx, node) < DOWN * report_interval(cx)
            && !self.hold_down.holds(node, cx.now)
            && !cx.is_restarting(node)
    }

    /// A host that is coming back stays in the plan, so that no rows move for it.
    fn ask_after_hosts(&mut self, cx: &mut Context) {
        for node in Vec::from_iter(self.hosts.iter().copied().filter(|&it| !self.is_up(cx, it))) {
            cx.ask_after(node);
            let peer = Peer { node, incarnation: cx.directory.members()[&node].incarnation };
            if cx.absences.expects(peer, self.heard_at(node), cx.now) {
                self.expected_at.insert(node, cx.now);
            }
        }
    }

    fn current_hosts(&self, cx: &Context) -> BTreeSet<NodeId> {
        let active = cx.directory.members().iter().filter(|(_, member)| member.is_active());
        let is_host = |&node: &NodeId| {
            let was_host = self.planned_at.is_none() || self.hosts.contains(&node);
            let expected_at = self.expected_at.get(&node).copied().unwrap_or_default();
            let absence = cx.now - self.heard_at(node).max(expected_at);
            self.is_up(cx, node) || was_host && absence < ABSENCE
        };
        active.map(|(&node, _)| node).filter(is_host).collect()
    }

    fn hold_back_gathering_zones(&mut self, cx: &Context, hosts: &mut BTreeSet<NodeId>) {
        let zone_of = |node: &NodeId| cx.directory.members()[node].profile.zone.as_ref();
        let absent = cx.directory.present().filter(|node| !hosts.contains(node));
        let incomplete = BTreeSet::from_iter(absent.filter_map(|node| zone_of(&node)));
        let planned = if self.planned_at.is_some() { &self.hosts } else { &*hosts };
        let in_use = BTreeSet::from_iter(planned.iter().filter_map(zone_of));
        let gathering = (hosts.iter().filter_map(zone_of))
            .filter(|zone| incomplete.contains(zone) && !in_use.contains(zone));
        let since = |zone: &String| (zone.clone(), *self.gathering.get(zone).unwrap_or(&cx.now));
        self.gathering = gathering.map(since).collect();
        hosts.retain(|node| {
            let since = zone_of(node).and_then(|zone| self.gathering.get(zone));
            since.is_none_or(|&since| cx.now - since >= ZONE_GATHERS_FOR)
        });
    }

    /// Where a partition is to go next.
    fn goal(&self, partition: PartitionId) -> Placement {
        *self.detours.get(&partition).unwrap_or(&self.wanted[partition.index()])
    }

    fn misplaced(&self, cx: &Context<impl LocalRef>) -> impl Iterator<Item = PartitionId> {
        let pairs = (0..self.wanted.len() as u32).map(PartitionId).zip(cx.directory.replicated());
        pairs.filter(|(id, epoch)| epoch.placement() != self.goal(*id)).map(|(id, _)| id)
    }

    /// The nodes that a partition's rows must be copied to.
    fn newcomers(
        &self,
        cx: &Context<impl LocalRef>,
        partition: PartitionId,
    ) -> impl Iterator<Item = NodeId> {
        let route = cx.route(partition);
        self.goal(partition).replicas().filter(move |&node| !route.has_copy_on(node))
    }

    /// The nodes that are to give up their replicas of it.
    fn leavers(
        &self,
        cx: &Context<impl LocalRef>,
        partition: PartitionId,
    ) -> impl Iterator<Item = NodeId> {
        let (goal, holders) = (self.goal(partition), cx.route(partition).placement().replicas());
        holders.filter(move |&node| goal.replicas().all(|it| it != node))
    }

    /// A move that has begun, or that is more than balancing, may take all of a node's capacity.
    fn fits(&self, cx: &Context<impl LocalRef>, partition: PartitionId, into: &Occupancy) -> bool {
        let route = cx.route(partition);
        let may_fill = || {
            self.moving.contains_key(&partition)
                || route.copies().any(|it| !self.hosts.contains(&it.node))
                || !cx.is_redundant(route)
        };
        let leaver = self.leavers(cx, partition).min_by_key(|&node| into.room(node, 100));
        self.newcomers(cx, partition).all(|node| {
            into.admits(partition, leaver, node) || into.fits(node, partition, 100) && may_fill()
        })
    }

    fn waits_for_room(&self, cx: &Context<impl LocalRef>, partition: PartitionId) -> bool {
        !self.fits(cx, partition, &self.occupancy)
    }

    /// Whether a partition is where it is wanted, or as near as memory allows.
    pub fn is_settled(&self, cx: &Context<impl LocalRef>, partition: PartitionId) -> bool {
        self.planned_at.is_some()
            && partition.index() < self.wanted.len()
            && (cx.replicated(partition).placement() == self.goal(partition)
                || self.waits_for_room(cx, partition))
    }

    /// Whether a host has gone to another machine or zone since the plan was made.
    fn is_relabelled(&self, cx: &Context<impl LocalRef>) -> bool {
        let profiles = self.hosts.iter().map(|node| &cx.directory.members()[node].profile);
        profiles
            .zip(&self.labels)
            .any(|(it, (machine, zone))| (&it.machine, &it.zone) != (machine, zone))
    }

    pub fn moves_wanted(&self, cx: &Context<impl LocalRef>) -> Option<u32> {
        // A node that has only just started is about to report, and the plan will then change.
        let is_away = |peer: &Peer| {
            self.left_out.get(peer).is_some_and(|&since| cx.now - since > 4 * report_interval(cx))
        };
        let expected = active_peers(cx).filter(|peer| !is_away(peer)).map(|peer| peer.node);
        let current = self.planned_at.is_some()
            && expected.eq(self.hosts.iter().copied())
            && !self.is_relabelled(cx);
        current.then(|| self.wanted_moves(cx).count() as u32)
    }

    /// A full cluster is as balanced as it can be, but a node that is to leave has not left, and a
    /// partition that lacks a role is not whole.
    fn wanted_moves(&self, cx: &Context<impl LocalRef>) -> impl Iterator<Item = PartitionId> {
        self.misplaced(cx).filter(|&partition| {
            let route = cx.route(partition);
            !self.waits_for_room(cx, partition)
                || route.nodes().any(|node| !self.hosts.contains(&node))
                || !cx.is_redundant(route)
        })
    }

    /// What holds up the moves that are wanted.
    pub fn waits(&self, cx: &Context<impl LocalRef>) -> Vec<(PartitionId, Wait)> {
        let roles = roles_needed(cx.directory.members().values());
        let wait = |partition| {
            let for_transaction =
                self.waiting.contains_key(&partition).then_some(Wait::Transaction);
            Some((partition, self.obstacle(cx, partition, roles).or(for_transaction)?))
        };
        self.planned_at.iter().flat_map(|_| self.wanted_moves(cx)).filter_map(wait).collect()
    }

    /// Returns whether moves are under way.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        // A survey takes time in proportion to the cluster, so one at rest is surveyed seldom.
        let is_fresh =
            |(at, digest)| digest == cx.directory.digest() && cx.now - at < report_interval(cx);
        if !self.surveyed.is_some_and(is_fresh) {
            self.surveyed = Some((cx.now, cx.directory.digest()));
            self.survey(cx);
        }
        for (&partition, (told, told_at)) in &mut self.moving {
            let epoch = cx.route(partition);
            if epoch != *told || cx.now - *told_at >= REFRESH {
                (*told, *told_at) = (epoch, cx.now);
                let goal = self.detours.get(&partition).unwrap_or(&self.wanted[partition.index()]);
                cx.tell(epoch.primary.node, partition, Topic::Move(*goal));
            }
        }
        !self.moving.is_empty()
    }

    fn survey(&mut self, cx: &mut Context) {
        if cx.now - self.called_at >= report_interval(cx) {
            self.request_overdue_reports(cx);
        }
        self.ask_after_hosts(cx);
        let mut hosts = self.current_hosts(cx);
        self.hold_back_gathering_zones(cx, &mut hosts);
        let left_out = active_peers(cx).filter(|peer| !hosts.contains(&peer.node));
        let since = |peer| (peer, self.left_out.get(&peer).copied().unwrap_or(cx.now));
        self.left_out = left_out.map(since).collect();
        // A plan from before such a move would undo it, and could move the driver back to do so again.
        let is_outdated = !self.has_moved
            && self.is_successor
            && cx.now - self.started_at < DOWN * report_interval(cx)
            && self.planned_from.1 != cx.directory.digest();
        if is_outdated {
            self.wanted = cx.partitions().map(|partition| presumed_plan(cx, partition)).collect();
        }
        let due =
            is_outdated || self.planned_at.is_none_or(|at| cx.now - at >= 4 * report_interval(cx));
        let added = &cx.routes[self.wanted.len()..];
        self.wanted.extend(added.iter().map(Epoch::placement));
        self.occupancy = Occupancy::new(&cx.routes, &self.recent_holdings(cx));
        let is_changed = hosts != self.hosts || seat_among(cx, &hosts) != self.seat;
        if due || !added.is_empty() || is_changed || self.is_relabelled(cx) {
            self.replan(cx, hosts);
            self.plan_detours(cx);
        }
        self.end_detours(cx);
        self.start_moves(cx);
    }

    /// A node may have lost its disk, missed a failover, or have a collector that is out of reach.
    fn request_overdue_reports(&mut self, cx: &mut Context) {
        self.called_at = cx.now;
        let expected = cx.directory.members().iter().filter(|(_, member)| member.is_present());
        let is_overdue = |&node: &NodeId| self.silence(cx, node) >= OVERDUE * report_interval(cx);
        for node in expected.map(|(&node, _)| node).filter(is_overdue).collect::<Vec<_>>() {
            cx.send(node, &Message::WantReport);
        }
    }

    /// The oldest reports come first, so that after a move the new primary's figure wins.
    fn loads(&self, cx: &Context) -> BTreeMap<PartitionId, u32> {
        let busy = self.heard.iter().filter(|(_, (_, loads))| !loads.is_empty());
        let mut reports: Vec<_> = busy.filter(|r| self.is_up(cx, *r.0)).map(|r| r.1).collect();
        reports.sort_by_key(|(at, _)| at);
        reports.into_iter().flat_map(|(_, loads)| loads.iter().copied()).collect()
    }

    fn replan(&mut self, cx: &Context, hosts: BTreeSet<NodeId>) {
        let from = (self.loads(cx), cx.directory.digest());
        self.planned_at = Some(cx.now);
        let seat = seat_among(cx, &hosts);
        if hosts == self.hosts && from == self.planned_from && seat == self.seat {
            return;
        }
        let members = cx.directory.members();
        let listed: Vec<Host> = hosts.iter().map(|id| members[id].profile.host()).collect();
        let shards = self.wanted.iter().zip(&cx.routes).zip(0..).map(|((wanted, actual), id)| {
            let possible = wanted.nodes().all(|node| hosts.contains(&node));
            let load = from.0.get(&PartitionId(id)).copied().unwrap_or(0);
            Shard { placement: if possible { *wanted } else { actual.placement() }, load }
        });
        if !listed.is_empty() {
            let shards = Vec::from_iter(shards.skip(seat.iter().len()));
            let wanted = Vec::from_iter(seat.into_iter().chain(plan(&listed, &shards)));
            // A move to other nodes has to be admitted anew.
            self.moving.retain(|id, _| {
                let was_admitted = |node| self.wanted[id.index()].replicas().any(|it| it == node);
                self.detours.contains_key(id) || wanted[id.index()].replicas().all(was_admitted)
            });
            self.wanted = wanted;
        }
        self.labels =
            listed.iter().map(|it| (it.machine.into(), it.zone.map(String::from))).collect();
        (self.hosts, self.planned_from, self.seat) = (hosts, from, seat);
    }

    fn plan_detours(&mut self, cx: &Context) {
        let (mut occupancy, mut resting) = (self.occupancy.clone(), Vec::new());
        for (partition, &planned) in cx.partitions().zip(&self.wanted) {
            let at = cx.route(partition).placement();
            if self.moving.contains_key(&partition) || self.detours.contains_key(&partition) {
                at.replicas().for_each(|node| occupancy.remove(node, partition));
                self.goal(partition).replicas().for_each(|node| occupancy.add(node, partition));
            } else if presumed_plan(cx, partition) == at {
                // Not from a failover's placement, since a detour would restore that after a readmission.
                let waits_for_room = at != planned && self.waits_for_room(cx, partition);
                resting.push(Resting { partition, at, planned, waits_for_room });
            }
        }
        let takers = self.hosts.iter().copied().filter(|&node| self.is_up(cx, node)).collect();
        let planner = Planner { directory: cx.directory, hosts: &self.hosts, takers, occupancy };
        self.detours.extend(planner.plan(resting));
    }

    /// Forgets those that have been made, and those that no longer can be.
    fn end_detours(&mut self, cx: &Context) {
        let roles = roles_needed(cx.directory.members().values());
        let is_over = |&id: &PartitionId| {
            let goal = self.goal(id);
            // No switchover brings two replicas together on one machine. Each would only replace the other.
            let is_out_of_reach = self.newcomers(cx, id).next().is_some()
                && goal.backup.is_some_and(|it| !cx.directory.are_apart(goal.primary, it));
            cx.replicated(id).placement() == goal
                || is_out_of_reach
                || !self.may_move(cx, id, roles)
        };
        for partition in Vec::from_iter(self.detours.keys().copied().filter(is_over)) {
            self.detours.remove(&partition);
            self.moving.remove(&partition);
        }
    }

    fn may_move(&self, cx: &Context, partition: PartitionId, roles: usize) -> bool {
        self.obstacle(cx, partition, roles).is_none()
    }

    fn obstacle(&self, cx: &Context<impl LocalRef>, id: PartitionId, roles: usize) -> Option<Wait> {
        let goal = self.goal(id);
        // Machines that are merely down are no reason to give up a backup or an arbiter.
        if goal.nodes().count() < roles {
            return Some(Wait::Machines);
        }
        let away = goal.nodes().find(|&node| !self.is_up(cx, node)).map(Wait::Host);
        away.or_else(|| self.waits_for_room(cx, id).then_some(Wait::Room))
    }

    /// Whether every node has reported to this driver, or has had the time to.
    pub fn has_heard_all(&self, cx: &Context<impl LocalRef>) -> bool {
        cx.now - self.started_at >= DOWN * report_interval(cx)
            || cx.directory.present().all(|node| self.holdings.contains_key(&node))
    }

    /// The ranking that is to be published, if it differs from the last.
    pub(super) fn rank(&mut self, cx: &mut Context) -> Option<Ranking> {
        self.has_heard_all(cx).then_some(())?;
        self.ranker.forget_older_than(DOWN * report_interval(cx), cx.now);
        let (old, system) = (cx.ranking.clone(), PartitionId::SYSTEM);
        let (route, members) = (cx.route(system), Vec::from_iter(cx.directory.present()));
        let mut new = Ranking { version: old.version.next(route.number), ..Ranking::default() };
        if members.len() < FEWEST_NODES {
            return (!old.classes.is_empty() || old.oracle_seat.is_some()).then_some(new);
        }
        new.classes = self.ranker.review(&members, &old.classes, cx.now)?;
        let has_room = |node| route.has_copy_on(node) || self.occupancy.admits(system, None, node);
        let takers = self.hosts.iter().copied().filter(|&it| self.is_up(cx, it) && has_room(it));
        let chooser = Chooser {
            directory: cx.directory,
            ranking: &new,
            ranker: &self.ranker,
            at: route.placement(),
            hosts: &self.hosts,
            takers: takers.collect(),
        };
        new.oracle_seat = chooser.seat(old.oracle_seat, cx.reseatings.allow_another(cx.now));
        if new.oracle_seat != old.oracle_seat {
            cx.count("oracle_reseated");
            let name = |node| &cx.directory.members()[&node].profile.name;
            let nodes = Vec::from_iter(new.oracle_seat.iter().flat_map(|it| it.nodes()).map(name));
            tracing::info!(?nodes, "the timestamp oracle has a new seat");
            self.surveyed = None;
        }
        (new.classes != old.classes || new.oracle_seat != old.oracle_seat).then_some(new)
    }

    /// The placement driver moves last. Its successor plans afresh, and could undo half-made moves.
    /// But a node that is leaving does not wait for the balancing of the others, which may never end. Nor does
    /// the oracle, on its way to quiet machines.
    fn waits_for_others(&self, cx: &Context, due: &[PartitionId]) -> bool {
        let system = PartitionId::SYSTEM;
        let frees_node = |id| {
            cx.route(id).nodes().any(|node| cx.directory.state_of(node) != MemberState::Active)
        };
        self.wanted[system.index()].primary != cx.me.node
            && !self.moving.contains_key(&system)
            && (self.seat.is_none() || frees_node(system))
            && due.iter().any(|&id| id != system && (frees_node(id) || !frees_node(system)))
    }

    /// Such a move does not queue behind the plan's copies.
    fn is_urgent(&self, partition: PartitionId) -> bool {
        self.detours.contains_key(&partition)
            || partition == PartitionId::SYSTEM && self.seat.is_some()
    }

    fn start_moves(&mut self, cx: &Context) {
        let roles = roles_needed(cx.directory.members().values());
        let possible = |partition: &PartitionId| self.may_move(cx, *partition, roles);
        let mut due: Vec<PartitionId> = self.misplaced(cx).filter(possible).collect();
        if self.waits_for_others(cx, &due) {
            due.retain(|&id| id != PartitionId::SYSTEM);
        }
        due.sort_by_key(|&id| (!self.moving.contains_key(&id), !self.is_urgent(id)));

        self.waiting
            .retain(|id, epoch| self.moving.contains_key(id) && cx.route(*id).number == *epoch);
        let mut busy: BTreeMap<(NodeId, bool), MoveCount> = BTreeMap::new();
        let (mut moving, mut promised) = (BTreeMap::new(), self.occupancy.clone());
        for partition in due {
            let route = cx.route(partition);
            let is_urgent = self.is_urgent(partition);
            let involved = self.goal(partition).replicas().chain([route.primary.node]);
            let involved = BTreeSet::from_iter(involved.map(|node| (node, is_urgent)));
            let told = self.moving.get(&partition).copied();
            let has_room = involved.iter().all(|n| busy.get(n).is_none_or(MoveCount::has_room))
                && self.fits(cx, partition, &promised);
            if told.is_some() || has_room && self.take_turn(cx, partition) {
                let waits = self.waiting.contains_key(&partition);
                involved.into_iter().for_each(|node| busy.entry(node).or_default().add(waits));
                self.newcomers(cx, partition).for_each(|node| promised.add(node, partition));
                self.leavers(cx, partition).for_each(|node| promised.remove(node, partition));
                moving.insert(partition, told.unwrap_or((route, Time::default())));
            }
        }
        self.has_moved |= !moving.is_empty();
        self.moving = moving;
    }

    /// Whether a partition may start to move now.
    fn take_turn(&mut self, cx: &Context, partition: PartitionId) -> bool {
        let primary = cx.route(partition).primary.node;
        let is_unhurried_swap = self.planned_from.0.values().any(|&load| load >= BUSY_LOAD)
            && self.goal(partition).primary != primary
            && self.hosts.contains(&primary)
            && self.is_up(cx, primary)
            && self.newcomers(cx, partition).next().is_none();
        let for_swap = is_unhurried_swap.then(|| {
            let gap = (SWAP_GAP_A_NODE * cx.cache.present as u32).min(LONGEST_SWAP_GAP);
            (gap, SWAPS_AT_ONCE * LONGEST_SWAP_GAP)
        });
        let for_load = (self.planned_from.0.get(&partition) >= Some(&BUSY_LOAD)).then(|| {
            (TURNOVER / FEWEST_PARTITIONS.max(cx.routes.len() as u32), report_interval(cx))
        });
        let Some((gap, most_unused)) = for_swap.max(for_load) else { return true };
        let has_come = self.next_turn <= cx.now;
        if has_come {
            // Unused slots carry over from one survey to the next.
            let unused = (cx.now - self.next_turn).min(most_unused);
            self.next_turn = Time(cx.now.0 - unused.as_micros() as u64) + gap;
        }
        has_come
    }
}
