//! A block reads a row in each of two partitions, and then another row in the second. The first may be
//! failed over, and the gateway has only a sighting from before all writes. So the block dates its reads by
//! what it has been told itself. See `Evidence::note_reads` and `participant::key_times`.

use stateright::{Model, Property};

const WRITES: usize = 3;
/// The first is in partition 0. The others share a bucket of partition 1, and the last is never read.
const ROWS: usize = 4;
type Versions = [u8; ROWS];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// Reads keep their date only while the last record that they may have seen is the same.
    SameRecord,
    /// The last answer dates only the records that it said were durable.
    Covered,
    /// It dates them by when it came, not by when it was asked for.
    OnArrival,
    /// A bucket keeps a bound for the keys that are no longer its latest.
    Displaced,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Evidence {
    written_by: u8,
    confirmed_at: u8,
    seen: Option<u8>,
    /// A record and a tick.
    last_answer: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Question {
    row: Option<usize>,
    asked_at: u8,
    /// The last record that the branch may have seen, and the last that is durable.
    answer: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Partition {
    tip: u8,
    latest_row: usize,
    others_written_at: u8,
    seen: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    /// Every true state since the block began.
    history: Vec<Versions>,
    partitions: [Partition; 2],
    has_failed_over: bool,
    read: [Option<u8>; ROWS],
    tick: u8,
    evidence: [Evidence; 2],
    questions: [Option<Question>; 2],
    /// Each statement has a round that reads, and one that confirms.
    rounds: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// A row of partition 1, and whether partition 0's too.
    Write(usize, bool),
    FailOver,
    /// Beside the read in partition 1, or after it.
    AskFirst,
    NextRound,
    Answer(usize),
    Receive(usize),
}

struct Block {
    without: Option<Rule>,
}

impl State {
    fn tick(&mut self) -> u8 {
        self.tick += 1;
        self.tick
    }

    fn ask(&mut self, at: usize, row: Option<usize>) {
        self.questions[at] = Some(Question { row, asked_at: self.tick(), answer: None });
    }

    fn has_ended(&self) -> bool {
        self.rounds == 4 && self.questions == [None; 2]
    }
}

impl Block {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn write(&self, state: &mut State, row: usize) -> Option<()> {
        (state.read[row].is_none() || row == 0 && state.has_failed_over).then_some(())?;
        let partition = &mut state.partitions[row.min(1)];
        if partition.latest_row != row && self.keeps(Rule::Displaced) {
            partition.others_written_at = partition.tip;
        }
        (partition.tip, partition.latest_row) = (partition.tip + 1, row);
        state.history.last_mut().map(|now| now[row] += 1)
    }

    fn receive(&self, state: &mut State, at: usize) -> Option<()> {
        let Question { row, asked_at, answer } = state.questions[at].take()?;
        let ((seen, durable), now, it) = (answer?, state.tick(), &mut state.evidence[at]);
        let is_same = |last| last == seen || !self.keeps(Rule::SameRecord);
        if row.is_some() && !it.seen.replace(seen).is_some_and(is_same) && seen > 0 {
            let own = it.last_answer.filter(|it| seen <= it.0 || !self.keeps(Rule::Covered));
            it.written_by = it.written_by.max(own.map_or(now, |(_, tick)| tick));
        }
        it.last_answer = Some((durable, if self.keeps(Rule::OnArrival) { now } else { asked_at }));
        it.confirmed_at = asked_at;
        Some(())
    }
}

impl Model for Block {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { history: vec![[0; ROWS]], rounds: 1, ..State::default() };
        state.ask(1, Some(1));
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((1..ROWS).flat_map(|row| [Write(row, false), Write(row, true)]));
        actions.extend([FailOver, AskFirst, NextRound]);
        actions.extend([Answer(0), Answer(1), Receive(0), Receive(1)]);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let (mut state, now) = (last.clone(), *last.history.last()?);
        match action {
            Action::Write(row, spans) if last.history.len() <= WRITES => {
                state.history.push(now);
                for row in [row].into_iter().chain(spans.then_some(0)) {
                    self.write(&mut state, row)?;
                }
            }
            Action::FailOver => state.has_failed_over = true,
            Action::AskFirst if last.read[0].is_none() && last.questions[0].is_none() => {
                state.ask(0, Some(0));
            }
            Action::NextRound if last.read[0].is_some() && last.questions == [None; 2] => {
                for at in [1, 0] {
                    let is_due = last.evidence[at].confirmed_at < last.evidence[1 - at].written_by;
                    match last.rounds {
                        2 if at == 1 => state.ask(at, Some(2)),
                        1 | 3 if is_due => state.ask(at, None),
                        4 => return None,
                        _ => {}
                    }
                }
                state.rounds += 1;
            }
            // That a deposed primary's answer does not count is left to `confirmations`.
            Action::Answer(at) if at == 1 || !last.has_failed_over => {
                let question = state.questions[at].as_mut().filter(|it| it.answer.is_none())?;
                let it = &mut state.partitions[at];
                if let Some(row) = question.row {
                    let written = if row == it.latest_row { it.tip } else { it.others_written_at };
                    (state.read[row], it.seen) = (Some(now[row]), it.seen.max(written));
                }
                question.answer = Some((it.seen, it.tip));
            }
            Action::Receive(at) => self.receive(&mut state, at)?,
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Block>> {
        vec![
            Property::always("promise", |_, state: &State| {
                let fits = |versions: &Versions| {
                    state.read.iter().zip(versions).all(|(read, &it)| read.unwrap_or(it) == it)
                };
                !state.has_ended() || state.history.iter().any(fits)
            }),
            Property::sometimes("spares a round", |_, state: &State| {
                let [first, second] = state.evidence;
                state.has_ended()
                    && state.read[2] > Some(0)
                    && first.confirmed_at < second.confirmed_at
            }),
        ]
    }
}

#[test]
fn a_blocks_own_sightings_show_no_new_row_beside_an_old_one() {
    assert!(!super::is_broken(Block { without: None }));
    for rule in [Rule::SameRecord, Rule::Covered, Rule::OnArrival, Rule::Displaced] {
        assert!(super::is_broken(Block { without: Some(rule) }), "{rule:?}");
    }
}
