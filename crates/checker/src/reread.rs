//! Reads a closed history's tables again. When both copies of some rows have been destroyed, a node
//! may refuse or stay silent, but whatever it does answer must still be the closing state.

use std::thread::scope;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};

use crate::history::{Answer, Closing};
use crate::statements::{DUPLICATE_KEY, NOTICE, Step, Verb};
use crate::wire::{Connection, Failure};

const CLIENTS_A_NODE: usize = 8;

#[derive(Default)]
pub struct Tally {
    pub right: usize,
    pub refused: usize,
}

impl std::fmt::Display for Tally {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{} right answers, {} refusals, no wrong answer", self.right, self.refused)
    }
}

/// Fails at the first wrong answer.
pub fn reread(nodes: &[String], closing: &Closing, duration: Duration) -> Result<Tally> {
    let until = Instant::now() + duration;
    scope(|scope| {
        let nodes = nodes.iter().flat_map(|node| [node; CLIENTS_A_NODE]);
        let clients: Vec<_> =
            nodes.map(|node| scope.spawn(move || client(node, closing, until))).collect();
        clients.into_iter().try_fold(Tally::default(), |sum, client| {
            let one = client.join().expect("a client panicked")?;
            Ok(Tally { right: sum.right + one.right, refused: sum.refused + one.refused })
        })
    })
}

fn client(node: &str, closing: &Closing, until: Instant) -> Result<Tally> {
    let mut tally = Tally::default();
    while Instant::now() < until {
        let (sql, due) = question(closing);
        let reply =
            Connection::open(node, Duration::from_secs(1)).and_then(|mut open| open.query(&sql));
        match (reply, due) {
            (Ok(answers), Some(due)) if answers == [due.clone()] => tally.right += 1,
            (Err(Failure::Error { code, .. }), None) if code == DUPLICATE_KEY => tally.right += 1,
            (Err(Failure::Broken(_)), _) => tally.refused += 1,
            (Err(Failure::Error { code, .. }), _) if crate::check::claims_nothing(&code) => {
                tally.refused += 1
            }
            (reply, due) => bail!("{node} answered `{sql}` with {reply:?}, and not {due:?}"),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(tally)
}

/// A statement and its answer, or `None` if it must fail as a duplicate.
fn question(closing: &Closing) -> (String, Option<Answer>) {
    let list = fastrand::choice(&closing.lists);
    let payment = fastrand::choice(&closing.payments);
    match (fastrand::u32(..10), list, payment) {
        (0..6, Some((shelf, slot, items)), _) if (*shelf, *slot) != NOTICE => {
            (Step(Verb::Read, vec![*shelf, *slot]).sql(), Some(vec![items.clone()]))
        }
        (6..9, _, Some([request, ..])) => {
            (format!("INSERT INTO payments VALUES ({request}, 0, 0, 0)"), None)
        }
        _ => {
            ("SELECT count(*) FROM payments".into(), Some(vec![closing.payments.len().to_string()]))
        }
    }
}
