//! From rounds of node stats to what the page draws: rates, percentiles, and who serves what.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::Serialize;
use shardline_replication::{CopyState, CopyStatus, Member, NodeId, PartitionId, Resilience};
use shardline_sql::{LockQueue, Running};

use super::events::{self, Event};
use super::past::{KEPT_MS, Pasts, STEP_MS};
use super::statements::{self, Rates, Statement};
use super::stats::{HOT_ROWS_SHOWN, HotRow, NodeStats, RUNNING_SHOWN};
use crate::health::{self, Problem, Vitals};

const EVENTS_KEPT: usize = 100;
/// Nodes answer at slightly different moments, so for a while a partition that moves can seem to have no
/// primary or no replica.
const CHANGE_OF_HANDS_MS: u64 = 3000;

/// What every member said at about one moment.
pub struct Round {
    /// Unix time in milliseconds.
    pub at: u64,
    pub source: String,
    pub refresh_ms: u64,
    pub partition_count: u32,
    /// None for a node that did not answer.
    pub nodes: Vec<(Member, Option<NodeStats>)>,
}

impl Round {
    /// None without a placement driver. A node that is leaving counts only its own.
    pub fn moves_left(&self) -> Option<u32> {
        self.nodes.iter().filter_map(|(_, stats)| stats.as_ref()?.moves_wanted).max()
    }

    /// Each partition's copy of the latest epoch, with its holder. Among equals, the primary's.
    fn leading_copies(&self) -> BTreeMap<PartitionId, (NodeId, &CopyStatus)> {
        let rank =
            |(holder, copy): (NodeId, &CopyStatus)| (copy.epoch, copy.placement.primary == holder);
        let mut leading = BTreeMap::new();
        for (member, stats) in &self.nodes {
            let holder = member.profile.id();
            for copy in stats.iter().flat_map(|stats| &stats.copies) {
                let best = leading.entry(copy.partition).or_insert((holder, copy));
                if rank((holder, copy)) > rank(*best) {
                    *best = (holder, copy);
                }
            }
        }
        leading
    }
}

#[derive(Serialize)]
pub struct View {
    at: u64,
    source: String,
    refresh_ms: u64,
    pub partition_count: u32,
    pub findings: Vec<Problem>,
    #[serde(skip)]
    pub node_problems: Vec<Problem>,
    pub moves_left: u32,
    pub serving: usize,
    /// Those that the map shows as not serving. The rest are changing hands.
    pub stalled: usize,
    pub replicated: usize,
    /// Those that have lacked a replica for longer than a move explains.
    pub long_unreplicated: usize,
    resilience: Option<Resilience>,
    pub nodes: Vec<Node>,
    pub history: VecDeque<Sample>,
    hot_rows: Vec<HotRow>,
    pub queues: Vec<LockQueue>,
    pub more_queues: usize,
    running: Vec<Running>,
    statements: Vec<Statement>,
    /// The newest first.
    pub events: VecDeque<Event>,
}

impl View {
    pub fn is_down(&self, name: &str) -> bool {
        self.nodes.iter().any(|it| it.name == name && it.state == "down")
    }
}

#[derive(Serialize)]
pub struct Node {
    pub name: String,
    machine: String,
    zone: Option<String>,
    pub state: &'static str,
    #[serde(skip)]
    pub is_restarting: bool,
    commits: f32,
    bytes: u64,
    vitals: Option<Vitals>,
    /// The gravest of its own problems.
    severity: Option<health::Severity>,
    partitions: Vec<Partition>,
    backups: usize,
    backups_on: BTreeSet<String>,
}

#[derive(Serialize)]
struct Partition {
    state: &'static str,
    load: u32,
}

/// The whole cluster between two rounds. Counts are a second's.
#[derive(Clone, Serialize)]
pub struct Sample {
    at: u64,
    pub commits: f32,
    refusals: f32,
    p50_ms: Option<f32>,
    pub p99_ms: Option<f32>,
    pub longest_ms: Option<f32>,
}

/// What the console remembers between rounds.
#[derive(Default)]
pub struct Watch {
    last_at: u64,
    /// Each node's latest counts, even if it has been silent since.
    all_stats: BTreeMap<NodeId, NodeStats>,
    /// Where each partition was last drawn.
    primaries: BTreeMap<PartitionId, NodeId>,
    /// Since when each has seemed to lack a primary, or a replica.
    unled: BTreeMap<PartitionId, u64>,
    unreplicated: BTreeMap<PartitionId, u64>,
    changes: events::Changes,
    /// When the last visit ended, and the nodes that were down then.
    last_visit: Option<(u64, BTreeSet<String>)>,
    history: VecDeque<Sample>,
    events: VecDeque<Event>,
}

impl Watch {
    pub fn see(&mut self, mut round: Round) -> View {
        // The nodes' own pasts say more of such a gap than the difference between two rounds would.
        if round.at.abs_diff(self.last_at) > STEP_MS + 2 * round.refresh_ms {
            let last_visit = (self.last_at > 0).then(|| (self.last_at, self.changes.down()));
            *self =
                Watch { events: std::mem::take(&mut self.events), last_visit, ..Watch::default() };
        }
        self.last_at = round.at;
        // Shorter names first, which puts node-9 before node-10.
        round
            .nodes
            .sort_by_key(|(member, _)| (member.profile.name.len(), member.profile.name.clone()));

        let commits = self.sample(&round);
        let mut nodes: Vec<_> = round.nodes.iter().zip(commits).map(Node::new).collect();
        let places: BTreeMap<_, _> =
            round.nodes.iter().enumerate().map(|(place, (m, _))| (m.profile.id(), place)).collect();
        let (mut servers, mut replicated) = (BTreeMap::new(), 0);
        let copies = round.leading_copies();
        let (unled, unreplicated) =
            (std::mem::take(&mut self.unled), std::mem::take(&mut self.unreplicated));
        let lasts = |partition, earlier: &BTreeMap<_, u64>, now: &mut BTreeMap<_, u64>| {
            let since = earlier.get(&partition).copied().unwrap_or(round.at);
            now.insert(partition, since);
            round.at.saturating_sub(since) >= CHANGE_OF_HANDS_MS
        };
        let is_silent = |id| places.get(&id).is_some_and(|&it: &usize| round.nodes[it].1.is_none());
        let mut long_unreplicated = 0;
        // A partition of which no copy has answered must be on the map too.
        let silent = round.nodes.iter().position(|(_, stats)| stats.is_none()).unwrap_or(0);
        for partition in
            (0..round.partition_count).map(PartitionId).filter(|it| !copies.contains_key(it))
        {
            let place = self.primaries.get(&partition).and_then(|primary| places.get(primary));
            if let Some(node) = nodes.get_mut(*place.unwrap_or(&silent)) {
                node.partitions.push(Partition { state: "stalled", load: 0 });
            }
        }
        for (partition, (holder, copy)) in copies {
            self.primaries.insert(partition, copy.placement.primary);
            let state = match copy.state {
                CopyState::Primary => "serving",
                CopyState::Copying { .. } => "copying",
                CopyState::Changing | CopyState::FilesLost { .. } => "changing",
                CopyState::Stalled { .. } => "stalled",
                _ if is_silent(copy.placement.primary) => "stalled",
                _ if lasts(partition, &unled, &mut self.unled) => "stalled",
                _ => "changing",
            };
            let backup = copy.placement.backup.and_then(|id| places.get(&id).copied());
            if matches!(copy.state, CopyState::Primary | CopyState::Copying { .. }) {
                servers.insert(partition, holder);
                let is_whole = |kept: &CopyStatus| {
                    kept.partition == partition && kept.state == CopyState::Backup
                };
                let stats = backup.and_then(|place| round.nodes[place].1.as_ref());
                if stats.is_some_and(|stats| stats.copies.iter().any(is_whole)) {
                    replicated += 1;
                } else if lasts(partition, &unreplicated, &mut self.unreplicated) {
                    long_unreplicated += 1;
                }
            }
            let backup_name = backup.map(|place| nodes[place].name.clone());
            let node = &mut nodes[*places.get(&copy.placement.primary).unwrap_or(&places[&holder])];
            node.partitions.push(Partition { state, load: copy.load });
            node.backups_on.extend(backup_name);
        }

        self.changes
            .find(&round, &servers)
            .into_iter()
            .for_each(|event| self.events.push_front(event));
        self.events.truncate(EVENTS_KEPT);
        let (mut hot_rows, mut running, mut resilience) = (Vec::new(), Vec::new(), None);
        let healths = round.nodes.iter().filter_map(|(member, stats)| {
            Some((member.profile.name.as_str(), &stats.as_ref()?.health))
        });
        let (node_problems, moves_left) = (health::summarize(healths), round.moves_left());
        let mut rates = Rates::new();
        for (member, stats) in round.nodes {
            if let Some(mut stats) = stats {
                rates = statements::add(rates, std::mem::take(&mut stats.statement_rates));
                for place in stats.restarting.iter().filter_map(|it| places.get(it)) {
                    nodes[*place].is_restarting = true;
                }
                hot_rows.append(&mut stats.hot_rows);
                running.append(&mut stats.running);
                resilience = resilience.or(stats.resilience.take());
                self.all_stats
                    .insert(member.profile.id(), NodeStats { copies: Vec::new(), ..stats });
            }
        }
        hot_rows.sort_by_key(|row| Reverse(row.rate));
        hot_rows.truncate(HOT_ROWS_SHOWN);
        running.sort_by_key(|it| Reverse(it.millis));
        running.truncate(RUNNING_SHOWN);
        View {
            findings: Vec::new(),
            node_problems,
            moves_left: moves_left.unwrap_or(0),
            long_unreplicated,
            running,
            more_queues: 0,
            at: round.at,
            source: round.source,
            refresh_ms: round.refresh_ms,
            partition_count: round.partition_count,
            serving: servers.len(),
            stalled: nodes
                .iter()
                .flat_map(|it| &it.partitions)
                .filter(|it| it.state == "stalled")
                .count(),
            replicated,
            resilience,
            nodes,
            history: self.history.clone(),
            hot_rows,
            queues: Vec::new(),
            statements: statements::costliest(rates),
            events: self.events.clone(),
        }
    }

    /// Adds to the history, and returns each node's commits a second.
    fn sample(&mut self, round: &Round) -> Vec<f32> {
        let pairs = round
            .nodes
            .iter()
            .map(|(member, stats)| self.all_stats.get(&member.profile.id()).zip(stats.as_ref()));
        let (sample, commits) = Sample::between(round.at, pairs);
        self.history.extend((!self.all_stats.is_empty()).then_some(sample));
        self.history.retain(|it| it.at + KEPT_MS > round.at);
        commits
    }

    /// Fills an empty history from what the nodes have kept.
    pub fn recall(&mut self, pasts: &Pasts, view: &mut View) {
        let times = BTreeSet::from_iter(pasts.values().flat_map(|past| past.keys().copied()));
        let steps = times.iter().zip(times.iter().skip(1)).map(|(from, to)| {
            Sample::between(*to, pasts.values().map(|past| past.get(from).zip(past.get(to)))).0
        });
        self.history = steps.filter(|it| it.at <= self.last_at).collect();
        // An earlier visit may have seen the same, at its exact time.
        let known_until = self.events.front().map_or(0, |it| it.at + STEP_MS);
        let (left_at, were_down) = self.last_visit.take().unzip();
        if let Some(at) = left_at.filter(|_| self.events.front().is_some_and(|it| !it.is_gap())) {
            self.events.push_front(Event::gap(at));
        }
        let recalled =
            self.changes.recall(pasts, &were_down.unwrap_or_default(), known_until..self.last_at);
        recalled.into_iter().for_each(|it| self.events.push_front(it));
        self.events.truncate(EVENTS_KEPT);
        (view.history, view.events) = (self.history.clone(), self.events.clone());
    }
}

impl Sample {
    /// From each node's earlier and later stats. Also returns each one's commits a second.
    fn between<'a>(
        at: u64,
        nodes: impl Iterator<Item = Option<(&'a NodeStats, &'a NodeStats)>>,
    ) -> (Sample, Vec<f32>) {
        let (mut refusals, mut waits) = (0.0, BTreeMap::new());
        let commits = Vec::from_iter(nodes.map(|pair| {
            // A node that has restarted counts from zero again.
            let pair = pair.filter(|(then, now)| {
                now.incarnation == then.incarnation && now.millis > then.millis
            });
            let Some((then, now)) = pair else { return 0.0 };
            let rate = |new: u64, old| {
                1000.0 * new.saturating_sub(old) as f32 / (now.millis - then.millis) as f32
            };
            refusals += rate(now.refusals, then.refusals);
            for (bound, count) in &now.waits {
                *waits.entry(*bound).or_default() +=
                    count.saturating_sub(*then.waits.get(bound).unwrap_or(&0));
            }
            for (bound, count) in &now.current_waits {
                *waits.entry(*bound).or_default() += count;
            }
            rate(now.commits, then.commits)
        }));
        let [p50_ms, p99_ms, longest_ms] = [50, 99, 100].map(|it| percentile_ms(&waits, it));
        (
            Sample { at, commits: commits.iter().sum(), refusals, p50_ms, p99_ms, longest_ms },
            commits,
        )
    }
}

fn percentile_ms(waits: &BTreeMap<u64, u64>, percent: u64) -> Option<f32> {
    let rank = (waits.values().sum::<u64>() * percent).div_ceil(100).max(1);
    let mut seen = 0;
    let (bound, _) = waits.iter().find(|(_, count)| {
        seen += *count;
        seen >= rank
    })?;
    Some(*bound as f32 / 1000.0)
}

impl Node {
    fn new(((member, stats), commits): (&(Member, Option<NodeStats>), f32)) -> Node {
        let copies = stats.iter().flat_map(|stats| &stats.copies);
        Node {
            name: member.profile.name.clone(),
            machine: member.profile.machine.clone(),
            zone: member.profile.zone.clone(),
            state: state_of(member, stats.as_ref()),
            is_restarting: false,
            commits,
            bytes: copies.clone().map(|copy| copy.bytes).sum(),
            vitals: stats.as_ref().map(|it| it.health.vitals.clone()),
            severity: stats.iter().flat_map(|it| &it.health.problems).map(|it| it.severity).min(),
            partitions: Vec::new(),
            backups: copies.filter(|copy| copy.state == CopyState::Backup).count(),
            backups_on: BTreeSet::new(),
        }
    }
}

pub fn state_of(member: &Member, stats: Option<&NodeStats>) -> &'static str {
    match stats {
        None => "down",
        Some(_) if member.is_present() && !member.is_active() => "draining",
        Some(_) => "up",
    }
}
