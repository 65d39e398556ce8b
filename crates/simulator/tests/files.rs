//! Checks the copying and deletion of cold rows' files in every order of events, within bounds.
//!
//! One partition starts with one file, which each merge replaces. Its epochs are taken as given, with any
//! node as the next backup and any other as a learner. Deposed nodes go on in the epoch that they know.
//! Whatever a message could say is noted as soon as it is true, and may be acted on however late.
//!
//! It runs none of the nodes' code. Pins, damage and the copying of rows are left out. The tests in
//! `replication/tests/versions/files.rs` and their mutants hold the code to the same rules.

use arrayvec::ArrayVec;
use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::VariantArray;

const SAFE: &str = "a file that may be needed is on two disks, or on one after a loss";
const STOCKED: &str = "the replicas of a stocked epoch have every file that may be needed";
const CONSISTENT: &str = "a node deletes no file that it would need after a restart";

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
enum Rule {
    /// A job finishes only once the backup has its files.
    BackupHolds,
    /// That must be the backup of the current epoch.
    HeldInThisEpoch,
    /// Followers fetch a job's files only once its start is committed, so no replica begins before that.
    BeginIsCommitted,
    /// A replica keeps the files of open jobs.
    KeepsOpenJobs,
    /// It judges files only by a log that reaches into its epoch.
    LogIsCurrent,
    /// It deletes them only once that much of its log is committed.
    Committed,
    /// And fsynced on its own disk.
    Synced,
    /// A file that it comes to have a use for is judged anew.
    JudgedAnew,
    /// A backup's word that it lacks nothing counts only if it covers the jobs that did not wait for it.
    CoversEarlierJobs,
    /// And only once the records that it went by are committed.
    ClaimIsCommitted,
    /// The primary must lack nothing too.
    PrimaryIsStocked,
    /// A former replica keeps its files until an epoch is stocked.
    AwaitsStocked,
    /// That must be the latest epoch that it knows of.
    LatestIsStocked,
}

#[derive(Clone, Debug)]
struct Bounds {
    nodes: usize,
    jobs: u8,
    epochs: usize,
    /// Crashes, power cuts and lost disks together. Only one disk is lost.
    faults: u8,
    without: Option<Rule>,
}

/// Job `n` writes file `n`. A set of files is a mask.
type Files = u8;

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
enum Change {
    Nothing,
    Begin(u8),
    Finish(u8),
    Cancel,
}

/// Each record with its epoch, which counts from 0.
type Log = ArrayVec<(u8, Change), 8>;

/// The file that a log names at its end, and that of its open job.
fn state_of(log: &[(u8, Change)]) -> (Files, Files) {
    log.iter().fold((1, 0), |(named, open), (_, change)| match *change {
        Change::Nothing => (named, open),
        Change::Begin(job) => (named, 1 << job),
        Change::Finish(job) => (1 << job, 0),
        Change::Cancel => (named, 0),
    })
}

fn last_epoch(log: &Log) -> u8 {
    log.last().map_or(0, |record| record.0)
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Node {
    /// None if it has no replica.
    log: Option<Log>,
    synced: Option<Log>,
    files: Files,
    /// The latest epoch that it knows of.
    route: u8,
    /// No earlier epoch names this incarnation.
    started_in: u8,
    is_following: bool,
    /// On a primary: the job that it has begun in this term, and a `Finish` that is in no epoch yet.
    job: Option<u8>,
    pending: Option<Change>,
    /// For each file that its log had no use for, how long the log then was.
    unused_at: [Option<u8>; 4],
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Epoch {
    primary: usize,
    backup: usize,
    inherits: Log,
    /// How long its log was when it began, with any record that was pending then.
    begun_at: u8,
    committed: u8,
    /// The files that the backup has said it has.
    held: Files,
    /// How long the primary's log and the backup's were when each first lacked no file.
    claims: [Option<u8>; 2],
    is_stocked: bool,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
struct State {
    nodes: Vec<Node>,
    epochs: Vec<Epoch>,
    committed: Log,
    jobs: u8,
    faults: u8,
    /// The latest epoch when a disk was lost.
    lost_in: Option<u8>,
    /// Only one replica is dropped.
    has_dropped: bool,
    is_inconsistent: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Step {
    /// And writes the job's file.
    Begin,
    Finish,
    Cancel,
    Sequence,
    /// Takes the primary's next record, or starts a replica at its commit point.
    Follow,
    Sync,
    Fetch(u8),
    Delete(u8),
    /// Deletes all its files, as a former replica.
    Purge,
    Drop,
    Learn(u8),
    /// Starts the next epoch, with this backup.
    Lead(usize),
    Crash,
    /// All nodes crash, and this one leads the recovery, with this backup.
    PowerCut(usize),
    LoseDisk,
}

impl State {
    fn latest(&self) -> u8 {
        self.epochs.len() as u8 - 1
    }

    fn epoch_of(&self, node: usize) -> &Epoch {
        &self.epochs[usize::from(self.nodes[node].route)]
    }

    fn is_named(&self, node: usize) -> bool {
        [self.epoch_of(node).primary, self.epoch_of(node).backup].contains(&node)
    }

    fn has_role(&self, node: usize) -> bool {
        self.is_named(node) && self.nodes[node].started_in <= self.nodes[node].route
    }

    fn leads(&self, node: usize) -> bool {
        self.has_role(node) && self.epoch_of(node).primary == node
    }

    /// Those that any log names, from the commit point on, if it could yet be the one that survives.
    fn needed(&self) -> Files {
        let logs = self.nodes.iter().flat_map(|it| it.log.iter().chain(&it.synced));
        let logs = logs.filter(|log| log.starts_with(&self.committed));
        let ends = logs.flat_map(|log| (self.committed.len()..=log.len()).map(|end| &log[..end]));
        ends.fold(state_of(&self.committed).0, |files, log| files | state_of(log).0)
    }

    fn restart(&mut self, node: usize) {
        let (Node { synced, files, .. }, started_in) =
            (self.nodes[node].clone(), self.latest() + 1);
        let (log, route) = (synced.clone(), synced.as_ref().map_or(0, last_epoch));
        self.nodes[node] = Node { log, synced, files, route, started_in, ..Node::default() };
    }

    fn start_epoch(&mut self, primary: usize, backup: usize) -> Option<()> {
        let (number, goes_on) = (self.latest() + 1, self.leads(primary));
        let node = &mut self.nodes[primary];
        let inherits = node.log.clone().filter(|_| backup != primary)?;
        let first = node.pending.take().into_iter().chain([Change::Nothing]);
        let log = Log::from_iter(inherits.iter().copied().chain(first.map(|it| (number, it))));
        let begun_at = log.len() as u8;
        (node.log, node.synced, node.job) =
            (Some(log), Some(inherits.clone()), node.job.filter(|_| goes_on));
        (node.route, node.is_following, node.unused_at) = (number, false, [None; 4]);
        self.epochs.push(Epoch { primary, backup, inherits, begun_at, ..Epoch::default() });
        Some(())
    }
}

impl Bounds {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn lead(&self, state: &mut State, at: usize, step: Step) -> Option<()> {
        (state.nodes[at].pending.is_none() || step == Step::Sequence).then_some(())?;
        let ever_held = state.epochs.iter().fold(0, |files, it| files | it.held);
        let epoch = state.epoch_of(at).clone();
        let held = if self.keeps(Rule::HeldInThisEpoch) { epoch.held } else { ever_held };
        let node = &mut state.nodes[at];
        let (log, route) = (node.log.as_mut()?, node.route);
        let open = state_of(log).1;
        match step {
            Step::Begin if open == 0 && state.jobs < self.jobs => {
                state.jobs += 1;
                log.push((route, Change::Begin(state.jobs)));
                (node.job, node.files) = (Some(state.jobs), node.files | 1 << state.jobs);
            }
            Step::Finish if epoch.committed >= epoch.begun_at => {
                let job = node.job.take().filter(|job| node.files & 1 << job != 0)?;
                (held & 1 << job != 0 || !self.keeps(Rule::BackupHolds)).then_some(())?;
                node.pending = Some(Change::Finish(job));
            }
            Step::Cancel if open != 0 => {
                log.push((route, Change::Cancel));
                node.job = None;
            }
            Step::Sequence => log.push((route, node.pending.take()?)),
            _ => return None,
        }
        Some(())
    }

    fn follow(&self, state: &mut State, at: usize) -> Option<()> {
        let Epoch { primary, committed, .. } = *state.epoch_of(at);
        let is_led = state.leads(primary) && state.nodes[primary].route == state.nodes[at].route;
        (is_led && primary != at && state.is_named(at) == state.has_role(at)).then_some(())?;
        let (theirs, node) = (state.nodes[primary].log.clone()?, &mut state.nodes[at]);
        let length = match &node.log {
            Some(log) => {
                log.iter().zip(&theirs).take_while(|(own, their)| own == their).count() + 1
            }
            None => committed.into(),
        };
        (node.log, node.is_following) =
            (Some(theirs.get(..length)?.iter().copied().collect()), true);
        Some(())
    }

    fn delete(&self, state: &mut State, at: usize, files: Files) {
        let node = &mut state.nodes[at];
        let wanted = node.synced.as_ref().map_or(0, |log| state_of(log).0);
        state.is_inconsistent |= node.files & files & wanted != 0;
        node.files &= !files;
    }

    fn take(&self, before: &State, state: &mut State, at: usize, step: Step) -> Option<()> {
        let (node, epoch) = (&before.nodes[at], before.epoch_of(at));
        let has_epochs_left = state.epochs.len() < self.epochs;
        if matches!(step, Step::Crash | Step::PowerCut(_) | Step::LoseDisk) {
            state.faults = Some(state.faults + 1).filter(|&it| it <= self.faults)?;
        }
        match step {
            Step::Begin | Step::Finish | Step::Cancel | Step::Sequence => {
                self.lead(state, at, step)?
            }
            Step::Follow => self.follow(state, at)?,
            Step::Sync => state.nodes[at].synced = node.log.clone(),
            Step::Fetch(file) if node.is_following || state.leads(at) => {
                let (named, open) = state_of(node.log.as_ref()?);
                let has_begun = state.committed.iter().any(|it| it.1 == Change::Begin(file));
                (file == 0 || has_begun || !self.keeps(Rule::BeginIsCommitted)).then_some(())?;
                let anywhere = state.nodes.iter().fold(0, |files, it| files | it.files);
                state.nodes[at].files |= (named | open) & anywhere & 1 << file;
            }
            Step::Delete(file) => {
                let length = node.unused_at[usize::from(file)]?;
                let used = usize::from(length);
                let is_synced = node.synced.as_ref().is_some_and(|synced| {
                    node.log.as_ref().is_some_and(|log| synced.get(..used) == log.get(..used))
                });
                (epoch.committed >= length || !self.keeps(Rule::Committed)).then_some(())?;
                (is_synced || !self.keeps(Rule::Synced)).then_some(())?;
                self.delete(state, at, 1 << file);
            }
            Step::Purge if node.log.is_none() && node.synced.is_none() => {
                let is_superseded = match self.without {
                    Some(Rule::AwaitsStocked) => epoch.committed >= epoch.begun_at,
                    Some(Rule::LatestIsStocked) => state.epochs.iter().any(|it| it.is_stocked),
                    _ => epoch.is_stocked,
                };
                (is_superseded && !state.is_named(at)).then_some(())?;
                self.delete(state, at, Files::MAX);
            }
            Step::Drop if !state.is_named(at) && epoch.committed >= epoch.begun_at => {
                (node.log.is_some() && !std::mem::replace(&mut state.has_dropped, true))
                    .then_some(())?;
                let node = &mut state.nodes[at];
                (node.log, node.is_following, node.unused_at) = (None, false, [None; 4]);
            }
            Step::Learn(route) if route > node.route && route <= state.latest() => {
                let Node { log, synced, files, started_in, .. } = node.clone();
                state.nodes[at] = Node { log, synced, files, route, started_in, ..Node::default() };
            }
            Step::Lead(backup) if has_epochs_left && node.route == state.latest() => {
                (state.has_role(at) && node.log.as_ref()?.starts_with(&epoch.inherits))
                    .then_some(())?;
                state.start_epoch(at, backup)?;
            }
            Step::Crash => state.restart(at),
            Step::PowerCut(backup) if has_epochs_left => {
                (0..self.nodes).for_each(|it| state.restart(it));
                let tip = |it: &Node| it.log.as_ref().map(|log| (last_epoch(log), log.len()));
                (state.nodes.iter().all(|it| tip(it) <= tip(&state.nodes[at]))).then_some(())?;
                state.start_epoch(at, backup)?;
            }
            // The log may go without the files, as when it is damaged, but that is no worse.
            Step::LoseDisk if state.lost_in.is_none() => {
                state.lost_in = Some(state.latest());
                state.nodes[at] = Node::default();
                state.restart(at);
            }
            _ => return None,
        }
        Some(())
    }

    /// Notes all that the nodes could now find out, or tell each other.
    fn take_stock(&self, state: &mut State) {
        for at in 0..self.nodes {
            let (leads, has_role) = (state.leads(at), state.has_role(at));
            let node = &mut state.nodes[at];
            let Some(log) = node.log.as_ref().filter(|_| leads || node.is_following) else {
                continue;
            };
            let epoch = &mut state.epochs[usize::from(node.route)];
            let ((named, open), length) = (state_of(log), log.len() as u8);
            let kept = if self.keeps(Rule::KeepsOpenJobs) { named | open } else { named };
            let is_current = last_epoch(log) == node.route || !self.keeps(Rule::LogIsCurrent);
            for (file, unused_at) in node.unused_at.iter_mut().enumerate() {
                let is_reprieved = kept & 1 << file != 0 && self.keeps(Rule::JudgedAnew);
                if node.files & 1 << file == 0 || is_reprieved {
                    *unused_at = None;
                } else if is_current && kept & 1 << file == 0 {
                    unused_at.get_or_insert(length);
                }
            }
            let covers = length >= epoch.begun_at || !self.keeps(Rule::CoversEarlierJobs);
            if has_role && covers && node.files & named != 0 {
                epoch.claims[usize::from(!leads)].get_or_insert(length);
            }
            if has_role && !leads {
                epoch.held |= node.files & open;
            }
        }
        let latest = state.latest();
        for (number, epoch) in (0..).zip(&mut state.epochs) {
            let pair = [epoch.primary, epoch.backup].map(|it| &state.nodes[it]);
            let is_live = pair.iter().all(|it| it.route == number && it.started_in <= number);
            if let [Some(one), Some(other)] = pair.map(|it| it.synced.as_ref().filter(|_| is_live))
            {
                let shared = if one.len() < other.len() { one } else { other };
                let both_reach = [one, other].iter().all(|log| last_epoch(log) == number);
                if both_reach && shared.len() > state.committed.len() {
                    assert!(shared.starts_with(&state.committed));
                    (epoch.committed, state.committed) = (shared.len() as u8, shared.clone());
                }
            }
            let counts = |claim: Option<u8>| {
                claim.is_some_and(|at| at <= epoch.committed || !self.keeps(Rule::ClaimIsCommitted))
            };
            epoch.is_stocked |= epoch.committed >= epoch.begun_at
                && (counts(epoch.claims[0]) || !self.keeps(Rule::PrimaryIsStocked))
                && counts(epoch.claims[1]);
            // What can no longer matter is forgotten, so that there are fewer states.
            let is_led = pair[0].route == number && pair[0].started_in <= number;
            if epoch.is_stocked || !is_led {
                epoch.claims = [None; 2];
            }
            if !is_led && self.keeps(Rule::HeldInThisEpoch) {
                epoch.held = 0;
            }
            if number < latest {
                epoch.inherits.clear();
            }
        }
    }
}

impl Model for Bounds {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let (log, mut nodes) = (Some(Log::new()), vec![Node::default(); self.nodes]);
        nodes[0] = Node { log: log.clone(), synced: log, files: 1, ..Node::default() };
        nodes[1] = Node { is_following: true, ..nodes[0].clone() };
        let epochs = vec![Epoch { backup: 1, ..Epoch::default() }];
        let (committed, jobs, faults, lost_in, has_dropped, is_inconsistent) = Default::default();
        let mut state =
            State { nodes, epochs, committed, jobs, faults, lost_in, has_dropped, is_inconsistent };
        self.take_stock(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        use Step::*;
        let mut steps = vec![Follow, Sync, Purge, Drop];
        steps.extend((0..=state.jobs).flat_map(|file| [Fetch(file), Delete(file)]));
        steps.extend((1..=state.latest()).map(Learn));
        steps.extend((0..self.nodes).map(Lead).filter(|_| state.epochs.len() < self.epochs));
        if state.faults < self.faults {
            steps.extend((0..self.nodes).map(PowerCut).chain([Crash, LoseDisk]));
        }
        actions.extend((0..self.nodes).flat_map(|at| steps.iter().map(move |&step| (at, step))));
        for at in (0..self.nodes).filter(|&at| state.leads(at)) {
            actions.extend([Begin, Finish, Cancel, Sequence].map(|step| (at, step)));
        }
    }

    fn next_state(&self, before: &State, (at, step): (usize, Step)) -> Option<State> {
        let mut state = before.clone();
        self.take(before, &mut state, at, step)?;
        self.take_stock(&mut state);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Bounds>> {
        vec![
            Property::always(SAFE, |_, state: &State| {
                let has_healed = |lost_in| {
                    state.epochs[usize::from(lost_in) + 1..].iter().any(|it| it.is_stocked)
                };
                let least = if state.lost_in.is_none_or(has_healed) { 2 } else { 1 };
                let (needed, copies) = (state.needed(), |file: u8| {
                    state.nodes.iter().filter(|it| it.files & 1 << file != 0).count()
                });
                (0..=state.jobs).all(|file| needed & 1 << file == 0 || copies(file) >= least)
            }),
            Property::always(STOCKED, |_, state: &State| {
                let Epoch { primary, backup, is_stocked, .. } =
                    state.epochs[usize::from(state.latest())];
                let on_both = state.nodes[primary].files & state.nodes[backup].files;
                !is_stocked
                    || state.lost_in == Some(state.latest())
                    || state.needed() & !on_both == 0
            }),
            Property::always(CONSISTENT, |_, state: &State| !state.is_inconsistent),
            Property::sometimes(
                "the last file moves if it can, and nothing else is left",
                |bounds: &Bounds, state: &State| {
                    let (last, files) =
                        (1 << bounds.jobs, Vec::from_iter(state.nodes.iter().map(|it| it.files)));
                    matches!(files[..], [a, b] | [a, 0, b] if a == last && b == last)
                },
            ),
        ]
    }
}

fn bounds(nodes: usize, jobs: u8, epochs: usize, faults: u8) -> Bounds {
    Bounds { nodes, jobs, epochs, faults, without: None }
}

fn holds_in_every_state(bounds: Bounds) {
    let checker = bounds.clone().checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.threads(3).spawn_bfs().join();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_order_of_events_loses_a_file() {
    holds_in_every_state(bounds(3, 1, 2, 0));
    holds_in_every_state(bounds(2, 1, 3, 1));
}

#[test]
#[ignore = "30 million states; run it before a release"]
fn nor_with_a_fault_among_three_nodes_or_a_second_job() {
    holds_in_every_state(bounds(3, 1, 2, 1));
    holds_in_every_state(bounds(3, 2, 2, 0));
    is_needed(Rule::JudgedAnew);
}

/// One thread and breadth first, so that the counterexample is a shortest one.
fn is_needed(rule: Rule) {
    let faults = matches!(rule, Rule::JudgedAnew | Rule::PrimaryIsStocked).into();
    let checker = Bounds { without: Some(rule), ..bounds(3, 1, 2, faults) }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let found =
        [SAFE, STOCKED, CONSISTENT].into_iter().find_map(|it| Some((it, checker.discovery(it)?)));
    let (property, path) = found.unwrap_or_else(|| panic!("{rule:?} is not needed"));
    println!("without {rule:?}, not {property:?}: {:?}", path.into_actions());
}

/// One takes millions of states, and is left to the longer test.
#[test]
fn every_rule_is_needed() {
    Rule::VARIANTS.iter().copied().filter(|&it| it != Rule::JudgedAnew).for_each(is_needed);
}
