//! A block reads a row in each of two partitions, while they are written and failed over. The old
//! primaries are never told, and go on answering. See `gateway::confirmations`.

use stateright::{Model, Property};

const WRITES: usize = 3;
type Versions = [u8; 2];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The backup attests too.
    AskBackup,
    /// The first partition is confirmed again if the second's row may be newer than its confirmation.
    Reconfirm,
    /// That goes by what the gateway knew when it asked, not when it was answered.
    KnownWhenAsked,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    /// Every true state since the block began.
    history: Vec<Versions>,
    /// What an old primary has, once it is deposed.
    frozen: [Option<u8>; 2],
    is_locked: [bool; 2],
    /// The latest that the gateway has heard of, through any of its clients.
    known: Versions,
    read: [Option<u8>; 2],
    /// The partition that is being asked, and whether its primary and its backup have answered.
    question: Option<(usize, bool, bool)>,
    known_at_first: Versions,
    /// Where in the history the latest statement began.
    statement: usize,
    shown: usize,
    has_reconfirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write([bool; 2]),
    FailOver(usize),
    /// A primary takes the block's locks away, as for a move.
    Preempt,
    Overhear(usize),
    Read,
    PrimaryAnswers,
    BackupAnswers,
    Conclude,
}

struct Block {
    without: Option<Rule>,
}

impl Model for Block {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { history: vec![[0, 0]], ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([[true, false], [false, true], [true, true]].map(Write));
        actions.extend([FailOver(0), FailOver(1), Overhear(0), Overhear(1), Preempt]);
        actions.extend([Read, PrimaryAnswers, BackupAnswers, Conclude]);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let (mut state, now) = (last.clone(), *last.history.last()?);
        let keeps = |rule| self.without != Some(rule);
        match (action, &mut state.question) {
            (Action::Write(rows), _) => {
                let is_free = |at: usize| !last.is_locked[at] || last.frozen[at].is_some();
                let may = last.history.len() <= WRITES && (0..2).all(|at| !rows[at] || is_free(at));
                state.history.push(may.then(|| [0, 1].map(|at| now[at] + u8::from(rows[at])))?);
            }
            (Action::FailOver(at), _) => _ = state.frozen[at].get_or_insert(now[at]),
            (Action::Preempt, _) => state.is_locked[0] = false,
            (Action::Overhear(at), _) => state.known[at] = now[at],
            (Action::Read, question @ None) if last.shown < 2 => {
                *question = Some((last.shown, false, !keeps(Rule::AskBackup)));
                state.statement = last.history.len() - 1;
                if last.shown == 0 {
                    state.known_at_first = last.known;
                }
            }
            (Action::PrimaryAnswers, Some((at, answered @ false, _))) => {
                if last.read[*at].is_none() {
                    state.read[*at] = Some(last.frozen[*at].unwrap_or(now[*at]));
                    state.is_locked[*at] = true;
                }
                *answered = state.is_locked[*at];
            }
            (Action::BackupAnswers, Some((at, _, answered @ false))) => {
                *answered = last.frozen[*at].is_none();
            }
            (Action::Conclude, &mut Some((at, true, true))) => {
                if last.shown == 0 && !keeps(Rule::KnownWhenAsked) {
                    state.known_at_first = last.known;
                }
                let is_new = at == 1 && last.read[1] > Some(last.known_at_first[1]);
                let asks_again = is_new && keeps(Rule::Reconfirm);
                state.question = asks_again.then_some((0, false, !keeps(Rule::AskBackup)));
                state.has_reconfirmed |= asks_again;
                state.shown += usize::from(!asks_again);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Block>> {
        vec![
            Property::always("promise", |_, state: &State| {
                let Some(last) = state.shown.checked_sub(1).filter(|_| state.question.is_none())
                else {
                    return true;
                };
                let has = |versions: &Versions, at: usize| Some(versions[at]) == state.read[at];
                state.history.iter().any(|it| (0..=last).all(|at| has(it, at)))
                    && state.history[state.statement..].iter().any(|it| has(it, last))
            }),
            Property::sometimes("spares a round", |_, state: &State| {
                state.shown == 2 && state.read[1] > Some(0) && !state.has_reconfirmed
            }),
        ]
    }
}

#[test]
fn each_statement_is_current_and_all_are_true_at_one_instant() {
    assert!(!super::is_broken(Block { without: None }));
    for rule in [Rule::AskBackup, Rule::Reconfirm, Rule::KnownWhenAsked] {
        assert!(super::is_broken(Block { without: Some(rule) }), "{rule:?}");
    }
}
