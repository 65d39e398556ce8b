//! A ticketed cut of two nodes, whose writers share no row. So only real time orders them, and no packet
//! need carry a clock. Locks and failovers are in the other model, and early tickets in that of tickets.

use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::VariantArray;

const NODES: usize = 2;
/// The node of each writer.
const WRITERS: [usize; 2] = [0, 1];
/// A clock's generation is its reading divided by this.
const GENERATION: u8 = 8;

#[derive(Clone, Copy, Debug, Eq, PartialEq, VariantArray)]
enum Rule {
    /// A paused node decides only with a ticket.
    Ticket,
    /// And only within an open generation.
    Open,
    /// The cut is at a stamp of the oracle, and not merely above the members' clocks.
    Stamp,
    /// It is asked for once all have paused.
    AllPaused,
    /// And after the reader has asked.
    Fresh,
    /// A pin is shown its own node's decisions.
    OwnDecisions,
    /// A node that stops by itself spoils the cut.
    Timeout,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
enum Phase {
    #[default]
    Running,
    Paused,
    TimedOut,
    Resumed,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Node {
    phase: Phase,
    clock: u8,
    /// The last generation that it knows to be open.
    opened: u8,
    has_jumped: bool,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Writer {
    /// A bit for each that was acknowledged before it began.
    follows: Option<u8>,
    ticket: Option<u8>,
    stamp: Option<u8>,
    /// Its node's phase at the decision.
    phase: Phase,
}

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
struct State {
    nodes: [Node; NODES],
    writers: [Writer; WRITERS.len()],
    /// The oracle's last generation.
    opened: u8,
    highest_at_pause: u8,
    reader_follows: Option<u8>,
    cut: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Begin(usize),
    Grant(usize),
    /// Its ticket arrives, if it has one. It is acknowledged at once.
    Decide(usize),
    /// The time of day takes a clock past the open generations.
    Jump(usize),
    Pause(usize),
    TimeOut(usize),
    Resume(usize),
    Ask,
    Cut,
}

struct Cut {
    without: Option<Rule>,
}

impl State {
    fn those(&self, are: impl Fn(&Writer) -> bool) -> u8 {
        self.writers.iter().enumerate().filter(|it| are(it.1)).map(|(id, _)| 1 << id).sum()
    }

    fn open_above(&mut self, clock: u8) -> u8 {
        self.opened = self.opened.max(clock / GENERATION) + 1;
        self.opened
    }
}

impl Cut {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The writers that the reader sees, once it can read.
    fn snapshot(&self, state: &State) -> Option<u8> {
        let cut = state.cut.filter(|_| state.nodes.iter().all(|it| it.phase == Phase::Resumed))?;
        let is_in_pin = |it: &Writer| match it.phase {
            Phase::Running => it.stamp.is_some(),
            Phase::Paused | Phase::TimedOut => {
                self.keeps(Rule::OwnDecisions) && it.stamp <= Some(cut)
            }
            Phase::Resumed => false,
        };
        state.reader_follows.map(|_| state.those(is_in_pin))
    }

    fn is_serializable(&self, state: &State) -> bool {
        self.snapshot(state).is_none_or(|seen| {
            let shown = state.writers.iter().enumerate().filter(|(id, _)| seen & 1 << id != 0);
            let mut earlier =
                shown.map(|(_, it)| it.follows).chain([state.reader_follows]).flatten();
            earlier.all(|it| it & !seen == 0)
        })
    }
}

impl Model for Cut {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Ask, Cut]);
        steps.extend((0..WRITERS.len()).flat_map(|it| [Begin(it), Grant(it), Decide(it)]));
        steps.extend((0..NODES).flat_map(|it| [Jump(it), Pause(it), TimeOut(it), Resume(it)]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut state, acknowledged) = (state.clone(), state.those(|it| it.stamp.is_some()));
        let is_allowed = match step {
            Step::Begin(id) => state.writers[id].follows.replace(acknowledged).is_none(),
            Step::Grant(id) => {
                let (writer, node) = (state.writers[id], state.nodes[WRITERS[id]]);
                state.writers[id].ticket = Some(state.open_above(node.clock));
                writer.follows.is_some() && writer.ticket.or(writer.stamp).is_none()
            }
            Step::Decide(id) => {
                let (writer, node) = (&mut state.writers[id], &mut state.nodes[WRITERS[id]]);
                node.opened = node.opened.max(writer.ticket.unwrap_or(0));
                node.clock = node.clock.max(node.opened * GENERATION) + 1;
                writer.phase = node.phase;
                let has_ticket = (writer.ticket.is_some() || !self.keeps(Rule::Ticket))
                    && (node.clock / GENERATION <= node.opened || !self.keeps(Rule::Open));
                writer.follows.is_some()
                    && writer.stamp.replace(node.clock).is_none()
                    && (node.phase != Phase::Paused || has_ticket)
            }
            Step::Jump(node) => {
                let node = &mut state.nodes[node];
                node.clock += 4 * GENERATION;
                !std::mem::replace(&mut node.has_jumped, true)
            }
            Step::Pause(node) => {
                state.highest_at_pause = state.highest_at_pause.max(state.nodes[node].clock);
                std::mem::replace(&mut state.nodes[node].phase, Phase::Paused) == Phase::Running
            }
            Step::TimeOut(node) => {
                std::mem::replace(&mut state.nodes[node].phase, Phase::TimedOut) == Phase::Paused
            }
            Step::Ask => state.reader_follows.replace(acknowledged).is_none(),
            Step::Cut => {
                let above = state.highest_at_pause;
                let stamp = if self.keeps(Rule::Stamp) {
                    state.open_above(above) * GENERATION
                } else {
                    above
                };
                let have_paused = state.nodes.iter().all(|it| it.phase != Phase::Running);
                state.cut.replace(stamp).is_none()
                    && (have_paused || !self.keeps(Rule::AllPaused))
                    && (state.reader_follows.is_some() || !self.keeps(Rule::Fresh))
            }
            Step::Resume(node) => {
                let (cut, node) = (state.cut?, &mut state.nodes[node]);
                node.clock = node.clock.max(cut);
                let phase = std::mem::replace(&mut node.phase, Phase::Resumed);
                phase == Phase::Paused || phase == Phase::TimedOut && !self.keeps(Rule::Timeout)
            }
        };
        is_allowed.then_some(state)
    }

    fn properties(&self) -> Vec<Property<Cut>> {
        vec![
            Property::always(crate::model::SERIALIZABLE, Cut::is_serializable),
            Property::<Cut>::sometimes("a paused node decides on both sides", |cut, state| {
                let meanwhile = state.those(|it| it.phase == Phase::Paused);
                cut.snapshot(state)
                    .is_some_and(|seen| meanwhile & seen != 0 && meanwhile & !seen != 0)
            }),
        ]
    }
}

#[test]
fn no_order_of_messages_spoils_a_ticketed_snapshot() {
    let checker = Cut { without: None }.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_rule_of_a_ticketed_cut_is_needed() {
    for &rule in Rule::VARIANTS {
        let checker = Cut { without: Some(rule) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let path = checker.discovery(crate::model::SERIALIZABLE);
        let steps = path.unwrap_or_else(|| panic!("{rule:?} is not needed")).into_actions();
        println!("without {rule:?}: {steps:?}");
    }
}
