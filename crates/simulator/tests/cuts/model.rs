//! Two partitions on three nodes, a few writers, and one reader with its cut.
//!
//! A message is the step that its arrival causes, which may come at any later time or never. That
//! covers loss, delay and crashes. A partition's rows are the writers that it has applied.

use std::ops::BitOr;

use stateright::{Model, Property};
use strum::VariantArray;

const NODES: usize = 3;
const PARTITIONS: usize = 2;
const MOST_WRITERS: usize = 3;

/// A bit for each writer.
type Writers = u8;

fn bit(writer: usize) -> Writers {
    1 << writer
}

fn each(writers: Writers) -> impl Iterator<Item = usize> {
    (0..MOST_WRITERS).filter(move |&writer| writers & bit(writer) != 0)
}

/// What a writer does in the partition that is not its coordinator.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Remote {
    Nothing,
    Reads,
    Writes,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, VariantArray)]
pub enum Rule {
    /// A paused node decides nothing.
    Pause,
    /// A node that resumes by itself spoils the cut.
    Timeout,
    /// A cut serves only a reader that asked before it.
    Fresh,
    /// A pin takes in a late commit that was stamped before the cut.
    StampedBefore,
    /// And none that was stamped after it.
    StampedAfter,
    /// A pin that meets the stamp of no member is given up.
    ForeignStamp,
    /// Unless that is covered by a last stamp which the leader had before the cut.
    LastStamp,
    /// A pin is read only once its primary has been confirmed after the cut.
    Confirm,
    /// A read waits for the writers that were prepared when its node resumed.
    Pending,
    /// A coordinator calls a writer undecided only if it is.
    Undecided,
    /// A pin that still awaits a writer ends with its term.
    Term,
    /// A partition that a writer only read keeps its locks until the outcome.
    ReadLocks,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    /// Each with its coordinator, where it writes.
    pub writers: Vec<(usize, Remote)>,
    /// Whether they all lock the same rows. Otherwise they commute, as additions do.
    pub conflict: bool,
    /// Failovers and moves.
    pub new_terms: usize,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Log {
    prepared: Writers,
    applied: Writers,
    /// Only without `Rule::ReadLocks`.
    released: Writers,
}

/// A node's time as a partition's primary. One that has been deposed goes on until it finds out.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
struct Term {
    partition: usize,
    node: usize,
    is_deposed: bool,
    is_closed: bool,
    log: Log,
    pin: Option<Pin>,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct Pin {
    rows: Writers,
    /// The commits that arrived during the pause.
    early: Writers,
    pending: Writers,
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
enum Member {
    /// If it is still so at the cut, it is no member.
    #[default]
    Running,
    Paused,
    TimedOut,
    Resumed,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Writer {
    /// Its coordinator's, once it has begun.
    term: Option<usize>,
    /// The node that decided it, and whether that had paused by then. That is all that a counter
    /// tells, however many other cuts advance it.
    stamp: Option<(usize, bool)>,
    /// Those that were acknowledged before it began, or had its rows before it.
    follows: Writers,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    terms: Vec<Term>,
    durable: [Log; PARTITIONS],
    writers: [Writer; MOST_WRITERS],
    members: [Member; NODES],
    is_cut: bool,
    /// Those that a last stamp covers, which the leader has been told of.
    before_cut: Writers,
    /// Those that were acknowledged before the reader began, once it has.
    reader_follows: Option<Writers>,
    reads: [Option<Writers>; PARTITIONS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Takes all its locks, and gets its participant's vote.
    Begin {
        writer: usize,
        term: usize,
    },
    Decide {
        writer: usize,
    },
    Sync {
        term: usize,
    },
    Outcome {
        writer: usize,
        term: usize,
    },
    /// The new primary has only what is durable.
    Failover {
        term: usize,
        to: usize,
    },
    /// A failover from a primary that has synced, and stops at once.
    Move {
        term: usize,
        to: usize,
    },
    Close {
        term: usize,
    },
    Ask,
    Pause {
        node: usize,
    },
    TimeOut {
        node: usize,
    },
    /// The leader hears of one that a node has left.
    LastStamp {
        node: usize,
    },
    Cut,
    Resume {
        node: usize,
    },
    Confirm {
        term: usize,
    },
    Undecided {
        writer: usize,
        term: usize,
    },
    Read {
        term: usize,
    },
}

impl Bounds {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn those(&self, are: impl Fn(usize, usize, Remote) -> bool) -> Writers {
        let all = self.writers.iter().enumerate();
        all.filter(|&(id, &(coordinator, remote))| are(id, coordinator, remote))
            .map(|(id, _)| bit(id))
            .sum()
    }

    fn writers_of(&self, partition: usize) -> Writers {
        self.those(|_, coordinator, remote| coordinator == partition || remote == Remote::Writes)
    }

    /// A client may hear of these at once.
    fn committed(&self, state: &State) -> Writers {
        self.those(|id, coordinator, _| state.durable[coordinator].applied & bit(id) != 0)
    }

    /// None if the step cannot be taken.
    fn take(&self, mut state: State, step: Step) -> Option<State> {
        let committed = self.committed(&state);
        match step {
            Step::Begin { writer, term } => self.begin(&mut state, writer, term)?,
            Step::Decide { writer } => {
                let Writer { term, stamp, .. } = &mut state.writers[writer];
                let term = &mut state.terms[term.filter(|_| stamp.is_none())?];
                let member = state.members[term.node];
                require(!term.is_closed && (member != Member::Paused || !self.keeps(Rule::Pause)))?;
                *stamp = Some((term.node, member != Member::Running));
                term.log.applied |= bit(writer);
            }
            Step::Sync { term } => state.sync(term)?,
            Step::Outcome { writer, term } => {
                let commits = committed & bit(writer) != 0;
                require(commits || state.terms[state.writers[writer].term?].is_deposed)?;
                self.end_branch(&mut state, writer, term, commits)?;
            }
            Step::Failover { term, to } => self.depose(&mut state, term, to)?,
            Step::Move { term, to } => {
                state.sync(term)?;
                self.depose(&mut state, term, to)?;
                self.close(&mut state.terms[term])?;
            }
            Step::Close { term } => self.close(&mut state.terms[term])?,
            Step::Ask => require(state.reader_follows.replace(committed).is_none())?,
            Step::Pause { node } => {
                require(!state.is_cut && state.members[node] == Member::Running)?;
                require(state.terms.iter().any(|it| it.node == node && !it.is_closed))?;
                state.members[node] = Member::Paused;
                for term in state.terms.iter_mut().filter(|it| it.node == node && !it.is_closed) {
                    term.pin = Some(Pin { rows: term.log.applied, ..Pin::default() });
                }
            }
            Step::TimeOut { node } => {
                require(state.members[node] == Member::Paused)?;
                state.members[node] = Member::TimedOut;
            }
            Step::LastStamp { node } => {
                require(!state.is_cut || !self.keeps(Rule::LastStamp))?;
                require(state.members[node] == Member::Running)?;
                let decided = |id: usize| state.writers[id].stamp.is_some_and(|it| it.0 == node);
                state.before_cut |= self.those(|id, _, _| decided(id));
            }
            Step::Cut => {
                require(state.reader_follows.is_some() || !self.keeps(Rule::Fresh))?;
                require(!std::mem::replace(&mut state.is_cut, true))?;
            }
            Step::Resume { node } => self.resume(&mut state, node)?,
            Step::Confirm { term } => {
                require(state.members[state.terms[term].node] == Member::Resumed)?;
                state.sync(term)?;
                state.terms[term].pin.as_mut()?.is_confirmed = true;
            }
            // A deposed coordinator may say so too.
            Step::Undecided { writer, term } => {
                require(state.is_ready())?;
                require(state.writers[writer].stamp.is_none() || !self.keeps(Rule::Undecided))?;
                state.terms[term].pin.as_mut()?.pending &= !bit(writer);
            }
            Step::Read { term } => {
                let Term { partition, ref pin, .. } = state.terms[term];
                let (pin, writers) = (pin.as_ref()?, self.writers_of(partition));
                require(state.is_ready() && state.reads[partition].is_none())?;
                require(pin.is_confirmed || !self.keeps(Rule::Confirm))?;
                require(pin.pending & writers == 0 || !self.keeps(Rule::Pending))?;
                state.reads[partition] = Some(pin.rows & writers);
            }
        }
        Some(state)
    }

    fn begin(&self, state: &mut State, writer: usize, term: usize) -> Option<()> {
        let (coordinator, remote) = self.writers[writer];
        require(state.terms[term].partition == coordinator && !state.terms[term].is_closed)?;
        require(state.writers[writer].term.is_none())?;
        let other = state.terms.iter().rposition(|it| it.partition != coordinator);
        let other = other.filter(|_| remote != Remote::Nothing);
        let mut follows = self.committed(state);
        for term in [term].into_iter().chain(other).filter(|_| self.conflict) {
            let Log { prepared, applied, released } = state.terms[term].log;
            let is_running = |it: &Writer| it.term == Some(term) && it.stamp.is_none();
            require(prepared == 0 && !state.writers.iter().any(is_running))?;
            follows |= applied | released;
        }
        if let Some(other) = other {
            let log = &mut state.terms[other].log;
            match remote == Remote::Reads && !self.keeps(Rule::ReadLocks) {
                true => log.released |= bit(writer),
                false => log.prepared |= bit(writer),
            }
            state.sync(other)?;
        }
        state.writers[writer] = Writer { term: Some(term), stamp: None, follows };
        Some(())
    }

    fn end_branch(&self, state: &mut State, writer: usize, at: usize, commits: bool) -> Option<()> {
        let term = &mut state.terms[at];
        require(!term.is_closed && term.log.prepared & bit(writer) != 0)?;
        term.log.prepared &= !bit(writer);
        term.log.applied |= if commits { bit(writer) } else { 0 };
        let Some(pin) = &mut term.pin else { return Some(()) };
        let was_pending = pin.pending & bit(writer) != 0;
        pin.pending &= !bit(writer);
        if commits && state.members[term.node] != Member::Resumed {
            pin.early |= bit(writer);
        } else if commits && was_pending {
            self.take_in(state, writer, at);
        }
        Some(())
    }

    fn take_in(&self, state: &mut State, writer: usize, term: usize) {
        let (node, had_paused) = state.writers[writer].stamp.expect("it has committed");
        let pin = &mut state.terms[term].pin;
        let is_before = match state.members[node] {
            Member::Running if state.before_cut & bit(writer) != 0 => true,
            Member::Running if self.keeps(Rule::ForeignStamp) => return *pin = None,
            Member::Running => false,
            _ if had_paused => !self.keeps(Rule::StampedAfter),
            _ => self.keeps(Rule::StampedBefore),
        };
        pin.iter_mut().filter(|_| is_before).for_each(|pin| pin.rows |= bit(writer));
    }

    fn resume(&self, state: &mut State, node: usize) -> Option<()> {
        let member = std::mem::replace(&mut state.members[node], Member::Resumed);
        let is_excused = member == Member::TimedOut && !self.keeps(Rule::Timeout);
        require(state.is_cut && (member == Member::Paused || is_excused))?;
        for at in 0..state.terms.len() {
            let term = &mut state.terms[at];
            let Some(pin) = term.pin.as_mut().filter(|_| term.node == node) else { continue };
            pin.pending = term.log.prepared;
            each(std::mem::take(&mut pin.early)).for_each(|writer| self.take_in(state, writer, at));
        }
        Some(())
    }

    fn depose(&self, state: &mut State, term: usize, node: usize) -> Option<()> {
        let partition = state.terms[term].partition;
        let leads = |it: &Term| (it.partition, it.node, it.is_closed) == (partition, node, false);
        require(state.terms.len() < PARTITIONS + self.new_terms && !state.terms.iter().any(leads))?;
        require(!std::mem::replace(&mut state.terms[term].is_deposed, true))?;
        state.terms.push(Term::new(partition, node, state.durable[partition]));
        Some(())
    }

    fn close(&self, term: &mut Term) -> Option<()> {
        require(term.is_deposed && !std::mem::replace(&mut term.is_closed, true))?;
        term.log = Log::default();
        term.pin.take_if(|pin| !pin.is_confirmed || pin.pending != 0 && self.keeps(Rule::Term));
        term.pin.iter_mut().for_each(|pin| pin.pending = 0);
        Some(())
    }

    /// Whether the reader has a place in a serial order that respects real time.
    fn is_serializable(&self, state: &State) -> bool {
        let (seen, committed) = (state.seen(), self.committed(state));
        let mut before = seen | state.reader_follows.unwrap_or(0);
        for _ in 0..MOST_WRITERS {
            let earlier = each(before).map(|writer| state.writers[writer].follows & committed);
            before = earlier.fold(before, BitOr::bitor);
        }
        let is_right =
            |it: usize| state.reads[it].is_none_or(|read| read == before & self.writers_of(it));
        seen & !committed == 0 && (0..PARTITIONS).all(is_right)
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Term {
    fn new(partition: usize, node: usize, log: Log) -> Term {
        Term { partition, node, is_deposed: false, is_closed: false, log, pin: None }
    }
}

impl State {
    fn sync(&mut self, term: usize) -> Option<()> {
        let Term { partition, is_deposed, log, .. } = self.terms[term];
        require(!is_deposed).map(|()| self.durable[partition] = log)
    }

    /// Whether the reader has been given the cut.
    fn is_ready(&self) -> bool {
        self.is_cut
            && self.reader_follows.is_some()
            && self.members.iter().all(|it| matches!(it, Member::Running | Member::Resumed))
    }

    fn seen(&self) -> Writers {
        self.reads.into_iter().flatten().fold(0, BitOr::bitor)
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let terms = (0..PARTITIONS).map(|it| Term::new(it, it, Log::default()));
        vec![State { terms: terms.collect(), ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        let writers = 0..self.writers.len();
        steps.extend([Ask, Cut]);
        steps.extend(writers.clone().map(|writer| Decide { writer }));
        steps.extend((0..NODES).flat_map(|node| {
            [Pause { node }, TimeOut { node }, LastStamp { node }, Resume { node }]
        }));
        for term in 0..state.terms.len() {
            steps.extend([Sync { term }, Close { term }, Confirm { term }, Read { term }]);
            steps.extend((0..NODES).flat_map(|to| [Failover { term, to }, Move { term, to }]));
            steps.extend(writers.clone().flat_map(|writer| {
                [Begin { writer, term }, Outcome { writer, term }, Undecided { writer, term }]
            }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        self.take(state.clone(), step).filter(|next| next != state)
    }

    fn properties(&self) -> Vec<Property<Bounds>> {
        vec![
            Property::always(SERIALIZABLE, Bounds::is_serializable),
            Property::<Bounds>::sometimes("a snapshot shows a commit", |_, state| {
                state.seen() != 0
            }),
            Property::<Bounds>::sometimes("a snapshot leaves one out", |it, state| {
                state.reads.iter().all(Option::is_some) && state.seen() != it.committed(state)
            }),
            Property::<Bounds>::sometimes("a pin outlives its term", |it, state| {
                it.new_terms == 0 || state.terms.iter().any(|it| it.is_closed && it.pin.is_some())
            }),
        ]
    }
}

pub const SERIALIZABLE: &str = "the reader is strictly serializable";
