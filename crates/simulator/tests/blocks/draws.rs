//! Three draws ask a counter's two replicas at once, as a block's reads do. Meanwhile it may be closed,
//! and failed over. The old primary is never told, and goes on answering. See `counter::attest`.

use stateright::{Model, Property};

const DRAWS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The backup attests too.
    AskBackup,
    /// The primary answers only below a ceiling that is on both disks.
    DurableCeiling,
    /// It also waits until its last abort is durable.
    AfterAbort,
    /// If the backup is late, the number is kept only if the term that gave it is confirmed.
    SameTerm,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Primary {
    next: u8,
    ceiling: u8,
    durable_ceiling: u8,
    /// A transaction has prepared to close the counter, or has closed it.
    is_closing: bool,
    has_unsaved_abort: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Draw {
    /// Once it has begun: a number above those of all that had ended by then.
    least: Option<u8>,
    /// A number, and the term that gave it.
    answer: Option<(u8, usize)>,
    is_vouched_for: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    /// By term.
    primaries: [Primary; 2],
    term: usize,
    draws: [Draw; DRAWS],
    /// Where the counter that replaces it starts.
    closed_at: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Begin(usize),
    /// A draw and a term.
    Answer(usize, usize),
    Attest(usize),
    ConfirmTerm(usize),
    RaiseCeiling(usize),
    LowerCeiling(usize),
    Sync,
    Close,
    FailOver,
    /// The successor has acknowledged the closing, so its coordinator tells the old primary "abort".
    PresumeAbort,
}

struct Counter {
    without: Option<Rule>,
}

impl Draw {
    fn number(&self) -> Option<u8> {
        self.answer.filter(|_| self.is_vouched_for).map(|(number, _)| number)
    }
}

impl Model for Counter {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Sync, Close, FailOver, PresumeAbort]);
        actions.extend((0..DRAWS).flat_map(|id| [Begin(id), Attest(id), ConfirmTerm(id)]));
        for term in 0..=state.term {
            actions.extend([RaiseCeiling(term), LowerCeiling(term)]);
            actions.extend((0..DRAWS).map(|id| Answer(id, term)));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let (mut state, keeps) = (last.clone(), |rule| self.without != Some(rule));
        let State { primaries, draws, .. } = &mut state;
        match action {
            Action::Begin(id) if draws[id].least.is_none() => {
                let highest = draws.iter().filter_map(Draw::number).max();
                draws[id].least = Some(highest.map_or(0, |it| it + 1));
            }
            Action::Answer(id, term) if draws[id].least.is_some() && draws[id].answer.is_none() => {
                let it = &mut primaries[term];
                let is_saved = (it.next < it.durable_ceiling || !keeps(Rule::DurableCeiling))
                    && !(it.has_unsaved_abort && keeps(Rule::AfterAbort));
                (is_saved && it.next < it.ceiling && !it.is_closing).then_some(())?;
                (draws[id].answer, it.next) = (Some((it.next, term)), it.next + 1);
            }
            Action::Attest(id) if draws[id].least.is_some() => {
                draws[id].is_vouched_for |= last.term == 0 || !keeps(Rule::AskBackup);
            }
            Action::ConfirmTerm(id) => {
                let (_, term) = draws[id].answer?;
                draws[id].is_vouched_for |= term == last.term || !keeps(Rule::SameTerm);
            }
            Action::RaiseCeiling(term) => primaries[term].ceiling = primaries[term].next + 2,
            Action::LowerCeiling(term) => primaries[term].ceiling = primaries[term].next,
            Action::Sync => primaries[last.term].durable_ceiling = primaries[last.term].ceiling,
            Action::Close if last.closed_at.is_none() => {
                primaries[last.term].is_closing = true;
                state.closed_at = Some(primaries[last.term].next);
            }
            Action::FailOver if last.term == 0 => {
                let ceiling = primaries[0].durable_ceiling;
                primaries[1] = Primary { next: ceiling, ceiling, ..primaries[0] };
                state.term = 1;
            }
            Action::PresumeAbort if last.term == 1 && primaries[0].is_closing => {
                (primaries[0].is_closing, primaries[0].has_unsaved_abort) = (false, true);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Counter>> {
        vec![
            Property::always("promise", |_, State { draws, closed_at, .. }| {
                let mut ended = draws.iter().filter_map(|it| it.number().zip(it.least));
                ended.all(|(number, least)| {
                    (least..closed_at.unwrap_or(u8::MAX)).contains(&number)
                        && draws.iter().filter(|it| it.number() == Some(number)).count() == 1
                })
            }),
            Property::sometimes("both terms give numbers", |_, state: &State| {
                state.draws.iter().all(|it| it.number().is_some())
                    && state.draws.map(|it| it.answer.map(|it| it.1)) == [0, 0, 1].map(Some)
            }),
        ]
    }
}

#[test]
fn no_number_is_given_twice_or_out_of_order() {
    assert!(!super::is_broken(Counter { without: None }));
    for rule in [Rule::AskBackup, Rule::DurableCeiling, Rule::AfterAbort, Rule::SameTerm] {
        assert!(super::is_broken(Counter { without: Some(rule) }), "{rule:?}");
    }
}
