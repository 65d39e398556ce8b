//! Work that is checked against a sequential model, as in Knossos and Porcupine.
//!
//! Clients race to run short **scripts** on one **group** of rows or objects, and then all move on to
//! a new group. So each sees few enough transactions that the check can try every order of them.

pub mod crews;
pub mod designs;
pub mod holds;
pub mod pages;

use std::fmt::Debug;
use std::hash::Hash;
use std::sync::Mutex;
use std::thread::sleep;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::client;
use crate::history::{Answer, Outcome};
use crate::wire::Connection;

const SCRIPTS_A_GROUP: i64 = 32;
const MOST_STEPS: usize = 3;

/// One statement, and what it does in the model.
pub trait Step: Copy + Debug {
    /// What a group holds.
    type State: Copy + Default + Eq + Hash;
    /// Reads the whole group.
    const LOOK: Self;
    /// The SQLSTATEs that can be true of a group.
    const ERRORS: &[&str];

    fn any() -> Self;
    fn is_read(self) -> bool;
    /// With its parameters. One that has none is never prepared.
    fn sql(self, group: i64) -> (String, Vec<i64>);
    /// Turns the rows that came back into the model's terms.
    fn answer(self, _group: i64, mut rows: Answer) -> String {
        rows.sort();
        rows.join(";")
    }
    /// Returns the answer, or the SQLSTATEs of which any may be reported.
    fn apply(self, state: &mut Self::State) -> Result<String, Vec<&'static str>>;
    /// The SQLSTATEs of the deferred constraints that a commit would break.
    fn violations(_state: Self::State) -> Vec<&'static str> {
        Vec::new()
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Way {
    Message,
    Pipeline,
    /// With a pause after each step.
    Block,
    ReadOnlyBlock,
}

/// One transaction. Its answer is those of its steps, with `|` between them.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Script<S> {
    pub group: i64,
    pub steps: [Option<S>; MOST_STEPS],
    pub way: Way,
}

impl<S: Step> Script<S> {
    fn any(group: i64) -> Script<S> {
        let count = fastrand::usize(..=MOST_STEPS).max(1);
        let steps = std::array::from_fn(|i| (i < count).then(S::any));
        let way = match fastrand::u32(..6) {
            0 if steps.iter().flatten().all(|step| step.is_read()) => Way::ReadOnlyBlock,
            0 | 1 => Way::Block,
            2 => Way::Message,
            _ => Way::Pipeline,
        };
        Script { group, steps, way }
    }

    fn look(group: i64) -> Script<S> {
        Script { group, steps: [Some(S::LOOK), None, None], way: Way::Message }
    }

    pub fn steps(&self) -> impl Iterator<Item = S> {
        self.steps.into_iter().flatten()
    }

    /// Returns the state after it and its answer, or the errors that it may end with.
    pub fn run(&self, mut state: S::State) -> Result<(S::State, String), Vec<&'static str>> {
        let answers = self.steps().map(|step| step.apply(&mut state));
        let answer = answers.collect::<Result<Vec<_>, _>>()?.join("|");
        let violations = S::violations(state);
        if violations.is_empty() { Ok((state, answer)) } else { Err(violations) }
    }

    fn send(self, connection: &mut Connection) -> Result<String, Outcome> {
        let owned = Vec::from_iter(self.steps().map(|step| step.sql(self.group)));
        let statements = Vec::from_iter(owned.iter().map(|(sql, args)| (sql.clone(), &args[..])));
        let request = |open: &mut Connection, statements: &[(String, &[i64])]| {
            if self.way == Way::Message || statements.iter().any(|(_, args)| args.is_empty()) {
                open.query(&Vec::from_iter(statements.iter().map(with_literals)).join("; "))
            } else {
                open.pipeline(statements)
            }
        };
        let in_block = matches!(self.way, Way::Block | Way::ReadOnlyBlock);
        let answers = client::transact(connection, in_block, |open| {
            if !in_block {
                return request(open, &statements);
            } else if self.way == Way::ReadOnlyBlock {
                open.query("SET TRANSACTION READ ONLY")?;
            }
            let mut answers = Vec::new();
            for statement in statements.chunks(1) {
                answers.extend(request(open, statement)?);
                sleep(Duration::from_micros(fastrand::u64(..5000)));
            }
            Ok(answers)
        })?;
        let answers = self.steps().zip(answers).map(|(step, rows)| step.answer(self.group, rows));
        Ok(Vec::from_iter(answers).join("|"))
    }
}

/// How many scripts have been sent, and what the latest group probably holds.
pub(crate) struct Game<S: Step>(Mutex<(i64, S::State)>);

impl<S: Step> Default for Game<S> {
    fn default() -> Self {
        Game(Mutex::default())
    }
}

impl<S: Step> Game<S> {
    /// Most are picked to succeed unless they lose a race.
    pub fn next(&self) -> Script<S> {
        let (sent, guess) = &mut *self.0.lock().unwrap();
        if *sent % SCRIPTS_A_GROUP == 0 {
            *guess = S::State::default();
        }
        let group = *sent / SCRIPTS_A_GROUP;
        *sent += 1;
        let mut scripts = std::iter::repeat_with(|| Script::any(group));
        let is_good = |it: &Script<S>| it.run(*guess).is_ok() || fastrand::u32(..20) == 0;
        scripts.find(is_good).expect("there is no end of scripts")
    }

    pub fn send(&self, script: Script<S>, connection: &mut Connection) -> Result<String, Outcome> {
        let answer = script.send(connection)?;
        let (sent, guess) = &mut *self.0.lock().unwrap();
        if let Ok((after, _)) = script.run(*guess)
            && script.group == (*sent - 1) / SCRIPTS_A_GROUP
        {
            *guess = after;
        }
        Ok(answer)
    }

    /// Reads each group once more.
    pub fn looks(&self) -> impl Iterator<Item = Script<S>> {
        let sent = self.0.lock().unwrap().0;
        (0..sent)
            .step_by(SCRIPTS_A_GROUP as usize)
            .map(|first| Script::look(first / SCRIPTS_A_GROUP))
    }
}

fn with_literals((sql, arguments): &(String, &[i64])) -> String {
    let numbered = (1..).zip(*arguments);
    numbered
        .fold(sql.clone(), |sql, (n, value)| sql.replace(&format!("${n}"), &format!("({value})")))
}
