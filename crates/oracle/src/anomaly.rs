//! Interleaved transactions, judged by whether some serial order explains them.
//!
//! A test says only what each session does. It does not say who must wait or lose, so it holds for
//! any serializable database: whichever transactions commit, their answers and the final contents
//! must be what running just those, one at a time in some order, would give.
//!
//! A statement that has not returned after a moment is taken to be waiting for a lock, and the
//! schedule moves on. If it was merely slow, another interleaving gets tested; the verdict is sound
//! either way.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use postgres::Client;

use crate::answer::{Answer, Refusal};

const PROBABLY_WAITING: Duration = Duration::from_millis(15);

/// Enough for every interleaving of two sessions. Those of three are sampled.
const SCHEDULES: usize = 60;

pub struct Anomaly<'a> {
    /// Puts the tables into their starting state.
    pub reset: &'a str,
    /// Each session's statements. They follow a `BEGIN`, and should end with `COMMIT` or `ROLLBACK`.
    pub sessions: &'a [&'a [&'a str]],
    /// Reads the final contents.
    pub contents: &'a str,
    /// Whether every node finishes with the reset first. If so the sessions keep closer to their
    /// schedule, and if not their first statements race the reset's commit.
    pub settles: bool,
}

/// What one session was told.
#[derive(Debug)]
struct Transcript {
    answers: Vec<Answer>,
    refusal: Option<Refusal>,
}

impl Anomaly<'_> {
    /// Tries many interleavings, with a client for each session. Returns the first anomaly found.
    pub fn find(&self, clients: &mut [Client]) -> Result<Option<String>> {
        let lengths: Vec<_> = self.sessions.iter().map(|steps| steps.len()).collect();
        let mut commits = vec![0; self.sessions.len()];
        for schedule in Rng::with_seed(0).choose_multiple(schedules(&lengths), SCHEDULES) {
            let (transcripts, contents) = self.interleave(&schedule, clients)?;
            let committed: Vec<usize> = (0..self.sessions.len())
                .filter(|&i| {
                    transcripts[i].refusal.is_none() && self.sessions[i].ends_with(&["COMMIT"])
                })
                .collect();
            committed.iter().for_each(|&session| commits[session] += 1);
            if !self.is_explained(&[], &committed, &transcripts, &contents, &mut clients[0])? {
                return Ok(Some(format!("schedule {schedule:?}: {transcripts:?}, {contents:?}")));
            }
        }
        // Refusing everything would be serializable too.
        let starved = |i: usize| commits[i] == 0 && self.sessions[i].ends_with(&["COMMIT"]);
        ensure!(!(0..commits.len()).any(starved), "a session never committed: {commits:?}");
        Ok(None)
    }

    fn interleave(
        &self,
        schedule: &[usize],
        clients: &mut [Client],
    ) -> Result<(Vec<Transcript>, Answer)> {
        clients[0].batch_execute(self.reset)?;
        if self.settles {
            clients.iter_mut().try_for_each(|client| client.batch_execute(self.contents))?;
        }
        let transcripts: Vec<_> = std::thread::scope(|scope| {
            let mut threads = Vec::new();
            for (steps, client) in self.sessions.iter().zip(clients.iter_mut()) {
                // Each turn carries a sender, which is dropped when its statement returns.
                let (turns, inbox) = mpsc::channel::<mpsc::Sender<()>>();
                threads.push((turns, scope.spawn(move || play(client, steps, || inbox.recv()))));
            }
            for (step, &session) in schedule.iter().enumerate() {
                let (turn, returned) = mpsc::channel();
                let _ = threads[session].0.send(turn);
                // Until a second session has begun there is nobody to wait for.
                let is_alone = schedule[..step].iter().all(|&earlier| earlier == session);
                let _ =
                    returned.recv_timeout(if is_alone { Duration::MAX } else { PROBABLY_WAITING });
            }
            threads
                .into_iter()
                .map(|(_, thread)| thread.join().expect("a session panicked"))
                .collect()
        });
        for refusal in transcripts.iter().filter_map(|transcript| transcript.refusal.as_ref()) {
            // A conflict, or a broken constraint.
            ensure!(refusal.code.starts_with("40") || refusal.code.starts_with("23"), "{refusal}");
        }
        Ok((transcripts, Answer::simple(&mut clients[0], self.contents)?.sorted()))
    }

    /// Whether `order`, followed by the `rest` in any order, gives what was seen.
    fn is_explained(
        &self,
        order: &[usize],
        rest: &[usize],
        transcripts: &[Transcript],
        contents: &Answer,
        client: &mut Client,
    ) -> Result<bool> {
        if rest.is_empty() {
            client.batch_execute(self.reset)?;
            let same = |&i: &usize| {
                play(client, self.sessions[i], || ()).answers == transcripts[i].answers
            };
            return Ok(order.iter().all(same)
                && Answer::simple(client, self.contents)?.sorted() == *contents);
        }
        for &next in rest {
            let others: Vec<_> = rest.iter().copied().filter(|&other| other != next).collect();
            if self.is_explained(
                &[order, &[next]].concat(),
                &others,
                transcripts,
                contents,
                client,
            )? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Every order in which sessions can take the turns that they have `left`.
fn schedules(left: &[usize]) -> Vec<Vec<usize>> {
    let mut all = Vec::new();
    for session in (0..left.len()).filter(|&session| left[session] > 0) {
        let mut left = left.to_vec();
        left[session] -= 1;
        all.extend(schedules(&left).into_iter().map(|rest| [vec![session], rest].concat()));
    }
    if all.is_empty() { vec![Vec::new()] } else { all }
}

/// Runs one transaction, taking a turn for each statement. It rolls back at its first error.
fn play<Turn>(client: &mut Client, steps: &[&str], mut wait: impl FnMut() -> Turn) -> Transcript {
    let mut answers = Vec::new();
    let outcome = steps.iter().try_for_each(|step| {
        let _turn = wait();
        if answers.is_empty() {
            client.batch_execute("BEGIN")?;
        }
        answers.push(Answer::simple(client, step)?.sorted());
        Ok(())
    });
    if outcome.is_err() {
        let _ = client.batch_execute("ROLLBACK");
    }
    Transcript { answers, refusal: outcome.err() }
}
