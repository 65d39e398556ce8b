//! A transaction has read in one partition and written in another, and commits while a cut is made.
//! Its read lock may be lost, and the row overwritten. See `coordinator::readers`.

use stateright::{Model, Property};

const READER: usize = 0;
const WRITER: usize = 1;
const COORDINATOR: usize = 2;

/// The signs of a cut, upon each of which the reader must log its lock.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Pause,
    Vote,
    Question,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Member {
    #[default]
    Before,
    Paused,
    Resumed,
    /// It has not answered the cut's leader.
    Absent,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    members: [Member; 3],
    has_asked: bool,
    is_confirmed: bool,
    is_prepared: bool,
    must_log: bool,
    is_logged: bool,
    is_lost: bool,
    /// For each of the two transactions that has committed, whether the snapshot has it.
    first: Option<bool>,
    second: Option<bool>,
    is_called_undecided: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Ask,
    Confirm,
    Prepare,
    Log,
    Decide,
    LoseLock,
    Overwrite,
    Pause(usize),
    Resume(usize),
    Question,
}

struct Commit {
    without: Option<Rule>,
}

impl Model for Commit {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let members =
            [Member::Before, Member::Absent].map(|it| [Member::Before, Member::Before, it]);
        members.map(|members| State { members, ..State::default() }).into()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Ask, Confirm, Prepare, Log, Decide, LoseLock, Overwrite, Question]);
        actions.extend((0..3).flat_map(|at| [Pause(at), Resume(at)]));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let (mut state, members) = (last.clone(), last.members);
        let keeps = |rule| self.without != Some(rule);
        match action {
            Action::Ask => state.has_asked = true,
            Action::Confirm if last.has_asked && !last.is_lost => state.is_confirmed = true,
            Action::Prepare if last.has_asked && !last.is_prepared => {
                state.is_prepared = true;
                state.must_log |= members[WRITER] == Member::Resumed && keeps(Rule::Vote);
            }
            Action::Log if last.must_log && !last.is_lost => state.is_logged = true,
            Action::Decide
                if last.is_confirmed
                    && last.is_prepared
                    && last.must_log == last.is_logged
                    && members[COORDINATOR] != Member::Paused =>
            {
                state.first.get_or_insert(members[COORDINATOR] == Member::Before);
            }
            Action::LoseLock if !last.is_logged || last.first.is_some() => state.is_lost = true,
            Action::Overwrite if last.is_lost && members[READER] != Member::Paused => {
                state.second.get_or_insert(members[READER] == Member::Before);
            }
            Action::Pause(at) if members[at] == Member::Before => {
                state.members[at] = Member::Paused
            }
            Action::Resume(at)
                if members[at] == Member::Paused && !members.contains(&Member::Before) =>
            {
                state.members[at] = Member::Resumed;
                state.must_log |= at == COORDINATOR && last.has_asked && keeps(Rule::Pause);
            }
            Action::Question
                if members[WRITER] == Member::Resumed
                    && last.is_prepared
                    && last.first.is_none() =>
            {
                state.is_called_undecided = true;
                state.must_log |= keeps(Rule::Question);
            }
            _ => return None,
        }
        // A pin takes a writer that has not prepared to be undecided, and asks nobody.
        state.is_called_undecided |= state.members[WRITER] == Member::Resumed && !state.is_prepared;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Commit>> {
        vec![
            Property::always("promise", |_, state: &State| {
                // A pin that meets the stamp of an absent node is given up.
                let is_read =
                    state.members[COORDINATOR] == Member::Resumed || state.is_called_undecided;
                !(is_read && state.second == Some(true) && state.first == Some(false))
            }),
            Property::sometimes("logs nothing", |_, it: &State| {
                it.first.is_some() && !it.is_logged
            }),
        ]
    }
}

#[test]
fn no_snapshot_has_the_overwriter_without_the_reader() {
    assert!(!super::is_broken(Commit { without: None }));
    for rule in [Rule::Pause, Rule::Vote, Rule::Question] {
        assert!(super::is_broken(Commit { without: Some(rule) }), "{rule:?}");
    }
}
