//! An exhaustive check of the epoch rules, for one partition on a few nodes.
//!
//! Seeds sample the orders in which things can happen; this tries them all, within bounds. Every
//! decision is taken by the code that the nodes run: `EpochState` says who may propose, consent and
//! act, `decide_recovery` who leads a reunion, and `History` what a copy keeps, drops and can complete.
//! `steps` and `effects` stand in for the messages and timers around them, and allow more than those
//! would: any copy may suspect its partner at any time, and any nodes may meet.
//!
//! A message, once sent, may arrive at any later time or never. That covers pauses and all kinds of
//! cut. Records are empty, since a stamp names a whole history; that it does is itself checked.
//! Left out: transactions, checkpoints, and an operator who accepts the loss of rows.

mod effects;
mod log_handover;
mod rehearsal;
mod state;
mod steps;
#[cfg(test)]
mod tests;
mod unwitnessed;

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use clap::{Args, ValueEnum};
use shardline_transaction::replication::RecoveryOutcome;
use state::State;
use stateright::{Checker, Chooser, HasDiscoveries, Model, Property};
use steps::{Act, Step};

/// How much may happen, and under which rules.
#[derive(Args, Clone, Debug)]
pub struct Bounds {
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(3..=6))]
    pub nodes: u8,
    /// How many nodes the first epoch names.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub roles: u8,
    /// Let epochs do without an arbiter or a backup, as on one or two machines.
    #[arg(long)]
    pub few_machines: bool,
    /// Takeovers, handovers and reunions, whether or not they come to hold.
    #[arg(long, default_value_t = 2)]
    pub proposals: u8,
    #[arg(long, default_value_t = 1)]
    pub writes: u8,
    /// Learners that are started and given up on.
    #[arg(long, default_value_t = 0)]
    pub strays: u8,
    #[arg(long, default_value_t = 1)]
    pub faults: u8,
    /// The kinds of fault, besides lost and late messages.
    #[arg(long, value_delimiter = ',')]
    pub kinds: Vec<Fault>,
    /// Do not wait for redundancy between faults. Rows may then be lost, but never served old.
    #[arg(long)]
    pub overlapping: bool,
    /// Once, when the cluster is whole, let any two disks be emptied or made old together. What the
    /// arbiter has witnessed must then be served, or nothing.
    #[arg(long, requires = "overlapping")]
    pub two_disks: bool,
    /// Put a disk back only while no other is bad.
    #[arg(long, requires = "overlapping")]
    pub one_old_disk: bool,
    /// Let a node tell that its old disk has been put back, as with copied files.
    #[arg(long)]
    pub put_back: bool,
    /// Let one of three nodes be away, while the others stop and start, and are then put back to snapshots
    /// from that time.
    #[arg(long, requires = "overlapping", conflicts_with_all = ["kinds", "few_machines"])]
    pub unwitnessed: bool,
    /// Let a copy of all the disks run by itself, and put so many of its disks into the original.
    #[arg(long, default_value_t = 0, conflicts_with = "kinds")]
    pub rehearsed: u8,
    /// Let a copy that has only the log send that to those that have the rows.
    #[arg(long)]
    pub log_handover: bool,
    /// Hand over without first draining the log, to show that draining only saves time.
    #[arg(long)]
    pub hasty: bool,
    /// Drop a rule, to show that it is needed.
    #[arg(long)]
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, ValueEnum)]
pub enum Fault {
    Restart,
    EmptyDisk,
    OldDisk,
    /// The node is gone for good, and an operator says so.
    Loss,
    /// An operator says so, but it runs on out of the operator's reach.
    FalseLoss,
    /// A backup is put back with its memory, to an earlier time of its epoch.
    Revert,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, ValueEnum)]
pub enum Rule {
    /// A restarted node is not the one that its epoch names.
    Incarnations,
    /// A backup with a later note vouches for nothing more.
    Fence,
    /// A node consents to one successor of an epoch.
    ConsentOnce,
    /// A proposal does not hold before another node has noted it.
    AwaitConsent,
    /// A copy proposes only if it has all that its epoch inherited.
    Covers,
    /// A backup hands back to a former replica only if it has no record of its epoch.
    NeverBegun,
    /// An inherited tail is saved only with the epoch's first record.
    FirstRecord,
    /// Whoever hears from the two replicas, the primary or a third node, needs the word of both.
    BothHalves,
    /// And both must speak of one epoch.
    OneEpoch,
    /// The floor stands still while the backup lacks its rows.
    FloorWaits,
    /// Old copies stay until a later epoch has two complete ones.
    KeepRows,
    /// A node that drops its copy remembers the epoch that made it needless.
    Tombstone,
    /// A new note does not replace an older one.
    KeepNotes,
    /// A reunion hears all of an epoch's nodes, not two of three.
    HearAll,
    /// A reunion hears the nodes of later notes.
    FollowNotes,
    /// A node accepts a reunion only if it is as it answered.
    Unchanged,
    /// A reunion holds only when all who answered have accepted.
    Unanimous,
    /// A lone copy's reunion hears every member.
    LoneHearsEveryone,
    /// A reunion refuses if lost nodes could have gone on by themselves.
    RefuseAfterLosses,
    /// A bad disk counts as bad until its node has learnt the current epoch.
    Relearn,
    /// Recovery refuses a log that ends before what an arbiter has witnessed.
    Witness,
    /// A node that has begun a new log counts as lost in the epochs that name its old one.
    NewLogsForget,
    /// So does one whose log has been put back.
    PutBackForgets,
    /// A recovery whose nodes have restarted also hears from nodes outside the epoch.
    Onlookers,
    /// Replicas that go on without a witness mark their disks.
    Mark,
    /// A replica that has sealed its disk does nothing more with its partner alone.
    SealBinds,
    /// A mark goes as its node ends only if the epoch has an arbiter.
    SealNeedsArbiter,
    /// A disk that was sealed without an arbiter goes on only with a third machine.
    AwaitThird,
    /// A reverted replica fails nobody over until its partner has reported to the arbiter.
    RevertWaits,
    /// A restarted replica whose epoch's other nodes are all lost may have an old disk.
    LastDiskWaits,
    /// A disk stays apart from a peer whose progress its epochs contradict.
    Ancestry,
    /// It also does if its peers never made the starts that it names.
    Denial,
    /// But one such peer may have an old disk.
    TwoMustDeny,
    /// Those who promise a recovery's epoch list the starts of its answerers.
    Introduction,
    /// A copy takes a log that is handed over only if its own ends lower, and it may still follow that log's
    /// epoch. Either would do.
    TakeOnlyLater,
    /// The records that it takes may yet be dropped.
    TakeUnsettled,
}

impl Bounds {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Visits every state, unless one breaks a promise first.
    pub fn check(self, threads: usize) -> Finding {
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        Finding::of(checker.spawn_dfs().join())
    }

    /// Takes random walks through about this many states, for bounds too large to exhaust.
    pub fn sample(self, threads: usize, states: usize) -> Finding {
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.target_state_count(states);
        Finding::of(checker.spawn_simulation(0, Tastes).join())
    }

    /// Looks one reunion beyond the bounds: that of all the nodes that are left.
    fn reunion_would_recover(&self, state: &State) -> bool {
        let everyone = state.nodes().fold(0, |set, node| set | state::bit(node));
        let lost = state.members().count() - state.nodes().count();
        match self.decide_recovery(state, everyone) {
            // The rows may be gone with the lost, and then the leader waits for them for ever.
            RecoveryOutcome::Lead { leader, .. } if self.overlapping => {
                state.answer(leader).tip.is_some_and(|tip| state.has_all_saved(tip))
            }
            RecoveryOutcome::Lead { leader, .. } => state.can_restore(leader),
            // A dropped rule must be shown to lose records, not just to stall.
            _ if self.without.is_some() => true,
            RecoveryOutcome::Missing(_) => false,
            RecoveryOutcome::NoGoodCopy if self.overlapping && state.has_two_bad_disks() => true,
            RecoveryOutcome::NoGoodCopy if self.unwitnessed => {
                state.nodes().filter(|&node| state.is_in_doubt(node)).count() >= 2
            }
            RecoveryOutcome::NoGoodCopy if state.may_have_lost_lone_copy() => true,
            // Refusing is right once the lost are enough to have gone on by themselves.
            RecoveryOutcome::NoGoodCopy => lost >= if self.few_machines { 1 } else { 2 },
        }
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.nodes, self.roles)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        if state.panicked {
            return None;
        }
        let next = catch_unwind(AssertUnwindSafe(|| self.take(state.clone(), step)));
        Some(next.unwrap_or_else(|_| State { panicked: true, ..state.clone() }))
    }

    fn properties(&self) -> Vec<Property<Bounds>> {
        vec![
            Property::<Bounds>::always("every assertion holds", |_, state| !state.panicked),
            Property::<Bounds>::always(
                "one primary at most can acknowledge or confirm",
                |_, state| state.serving().count() <= 1,
            ),
            Property::<Bounds>::always("a serving primary has every saved record", |_, state| {
                let mut streams = state.serving().flat_map(|term| &term.stream);
                streams.all(|stream| state.has_all_saved(stream.tip()))
            }),
            Property::<Bounds>::always("saved records lie on one history", |_, state| {
                state.saved.len() == 1
            }),
            Property::<Bounds>::always("one epoch at most stamps a number", |_, state| {
                let stamping = state.terms.iter().filter(|term| term.stamped);
                stamping.map(|term| term.epoch.number).is_sorted_by(|one, next| one < next)
            }),
            Property::<Bounds>::always(
                "no disk seems to be from another history",
                |bounds, state| bounds.overlapping || !state.differs_from(state),
            ),
            Property::<Bounds>::always("no good disk is denied", |bounds, state| {
                let applies = bounds.without.is_none_or(|it| it == Rule::TwoMustDeny)
                    && bounds.kinds.contains(&Fault::OldDisk);
                !applies || bounds.overlapping || bounds.no_disk_is_denied(state)
            }),
            Property::<Bounds>::always(
                "a rehearsal's disk stays apart",
                Bounds::rehearsal_stays_apart,
            ),
            Property::<Bounds>::always(
                "the disks still hold every saved record",
                |bounds, state| {
                    bounds.overlapping || state.nodes().any(|node| state.can_restore(node))
                },
            ),
            Property::<Bounds>::always(
                "a reunion would recover every saved record",
                Bounds::reunion_would_recover,
            ),
        ]
    }
}

/// Each random walk draws its own taste for every kind of step. Evenly drawn, the proposals and
/// faults would all be spent before any epoch had begun.
#[derive(Clone)]
struct Tastes;

impl Chooser<Bounds> for Tastes {
    type State = (fastrand::Rng, [u64; 7]);

    fn new_state(&self, seed: u64) -> Self::State {
        let mut rng = fastrand::Rng::with_seed(seed);
        let weights = [1, 1, 1, 1, 2, 4, 16].map(|least| least << rng.u32(..6));
        (rng, weights)
    }

    fn choose_initial_state(&self, _: &mut Self::State, _: &[State]) -> usize {
        0
    }

    fn choose_action(&self, (rng, weights): &mut Self::State, _: &State, steps: &[Step]) -> usize {
        let weight = |step: &Step| match step {
            Step::Propose { .. } => weights[0],
            Step::Convene { .. } => weights[1],
            Step::Snapshot(_)
            | Step::Strike(..)
            | Step::StrikeTwo(_)
            | Step::Absence(_)
            | Step::Rehearsal(_) => weights[2],
            Step::In(.., Act::Writes | Act::Strays) => weights[3],
            Step::FetchRows { .. } | Step::LogHandover(_) => weights[4],
            Step::In(.., Act::LearnsOfSettling) | Step::DropCopy(_) | Step::Mended => weights[5],
            Step::In(..) => weights[6],
        };
        let mut left = rng.u64(..steps.iter().map(weight).sum::<u64>());
        let reached = |step| left.checked_sub(weight(step)).map(|rest| left = rest).is_none();
        steps.iter().position(reached).expect("the draw is less than the sum")
    }
}

pub struct Finding {
    pub states: usize,
    /// A property that does not hold, and the steps that break it.
    pub counterexample: Option<(&'static str, Vec<String>)>,
}

impl Finding {
    fn of(checker: impl Checker<Bounds>) -> Finding {
        let first = checker.discoveries().into_iter().min_by_key(|(property, _)| *property);
        let counterexample = first.map(|(property, path)| {
            let steps = checker.model().shorten(path.into_actions(), property);
            (property, steps.iter().map(Step::to_string).collect())
        });
        Finding { states: checker.unique_state_count(), counterexample }
    }
}

impl Bounds {
    /// Leaves out each step that a counterexample can do without.
    fn shorten(&self, mut steps: Vec<Step>, property: &'static str) -> Vec<Step> {
        let holds = self.property(property).condition;
        let breaks = |steps: &Vec<Step>| {
            let path = stateright::Path::from_actions(self, self.init_states().remove(0), steps);
            path.is_some_and(|path| !holds(self, path.last_state()))
        };
        while let Some(shorter) =
            (0..steps.len()).map(|i| [&steps[..i], &steps[i + 1..]].concat()).find(breaks)
        {
            steps = shorter;
        }
        steps
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some((property, steps)) = &self.counterexample else {
            return write!(f, "no counterexample in {} states", self.states);
        };
        write!(f, "after {} steps it is not true that {property}", steps.len())?;
        steps.iter().try_for_each(|step| write!(f, "\n    {step}"))
    }
}
