//! Races changes of the schema and of rights, and demands a serial order that explains the outcome.
//!
//! The transactions that have committed are run on PostgreSQL, in each order that fits real time. One
//! order must give the same answers, and leave the same catalogs and rows. If none does, our server runs
//! those orders too, which tells a race from a plain difference between the two.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use postgres::{Client, SimpleQueryMessage};

use crate::Reference;
use crate::answer::Refusal;
use crate::generator::races::{Race, TURN, UNDO, section};

/// A message that takes longer is taken to be waiting for a lock, and the next is sent. If it is only
/// slow, the race is merely another one.
const PATIENCE: Duration = Duration::from_millis(60);
/// Beyond this, a transaction is taken to hang.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

#[derive(Debug)]
pub enum Verdict {
    /// With how many of the transactions have committed.
    Serial(usize),
    /// Our server explains it, but differs from PostgreSQL even with no race.
    Differs(String),
    Unexplained(String),
}

/// The sorted rows of each statement of a message, each list ending with its count. Or an error's code.
type Reply = Result<Vec<Vec<String>>, String>;

/// By query.
type State = BTreeMap<String, Reply>;

/// What a transaction's client has seen.
#[derive(Debug)]
struct Record {
    replies: Vec<Reply>,
    began: Instant,
    ended: Instant,
}

struct Server<'a> {
    /// Given a number, which should choose a node.
    connect: &'a dyn Fn(usize) -> Result<Client>,
    database: &'static str,
}

/// Runs one race. `connect` should lead to another node for each number. `inspect` sees what the race
/// has left.
pub fn race(
    connect: &dyn Fn(usize) -> Result<Client>,
    reference: &Reference,
    seed: u64,
    inspect: impl FnOnce() -> Result<()>,
) -> Result<Verdict> {
    let (race, ours) = (Race::new(seed), Server { connect, database: "shardline" });
    let describe = |what: &dyn std::fmt::Debug| format!("seed {seed}: {race:?}\n{what:?}");
    ours.start_afresh(&race).with_context(|| describe(&"setting up"))?;
    let records = ours.interleave(&race).with_context(|| describe(&"racing"))?;
    inspect().with_context(|| describe(&records))?;
    let state = ours.state()?;
    let replies = records.iter().flat_map(|it| &it.replies).chain(state.values());
    if replies.filter_map(|it| it.as_ref().err()).any(|it| it.is_empty() || it.starts_with("XX")) {
        return Ok(Verdict::Unexplained(describe(&(&records, &state))));
    }
    let committed = (0..records.len()).filter(|&it| records[it].commits(&race.transactions[it]));
    let orders = orders_of(&Vec::from_iter(committed), &|earlier, later| {
        let [one, other] = [earlier, later].map(|it| records[it].number(&race.transactions[it]));
        records[earlier].began < records[later].ended && one.zip(other).is_none_or(|(a, b)| a < b)
    });
    let objections = |server: &Server| {
        let mut all = Vec::new();
        for order in &orders {
            match server.objection(&race, (&records, &state), order)? {
                Some(objection) => all.push((order, objection)),
                None => return Ok(None),
            }
        }
        anyhow::Ok(Some(describe(&all)))
    };
    reference.connect()?.batch_execute(&Server::script("reset", "postgres"))?;
    reference.reset()?;
    let theirs = Server { connect: &|_| reference.connect(), database: "postgres" };
    Ok(match objections(&theirs)? {
        None => Verdict::Serial(orders[0].len()),
        Some(plain) => objections(&ours)?.map_or(Verdict::Differs(plain), Verdict::Unexplained),
    })
}

/// All those in which each may come before each later one.
fn orders_of(rest: &[usize], may_precede: &dyn Fn(usize, usize) -> bool) -> Vec<Vec<usize>> {
    let mut orders = Vec::from_iter(rest.is_empty().then(Vec::new));
    for &first in rest {
        let others = Vec::from_iter(rest.iter().copied().filter(|&it| it != first));
        if others.iter().all(|&it| may_precede(first, it)) {
            let tails = orders_of(&others, may_precede).into_iter();
            orders.extend(tails.map(|tail| [vec![first], tail].concat()));
        }
    }
    orders
}

fn ask(client: &mut Client, sql: &str) -> Reply {
    let (mut all, mut rows) = (Vec::new(), Vec::new());
    for message in client.simple_query(sql).map_err(|error| Refusal::from(error).code)? {
        match message {
            SimpleQueryMessage::Row(row) => {
                rows.push(
                    Vec::from_iter((0..row.len()).map(|it| row.get(it).unwrap_or("NULL")))
                        .join("|"),
                );
            }
            SimpleQueryMessage::CommandComplete(count) => {
                rows.sort();
                all.push(rows.drain(..).chain([format!("count {count}")]).collect());
            }
            _ => {}
        }
    }
    Ok(all)
}

impl Record {
    fn commits(&self, sent: &[String]) -> bool {
        // A failed block answers its `COMMIT` with no error.
        let is_undone = |at: usize| sent.get(at + 1).is_some_and(|it| it == UNDO);
        self.replies.iter().enumerate().all(|(at, reply)| reply.is_ok() || is_undone(at))
    }

    fn number(&self, sent: &[String]) -> Option<u32> {
        let reply = &self.replies[sent.iter().position(|it| it.ends_with(TURN))?];
        reply.as_ref().ok()?.last()?[0].parse().ok()
    }
}

impl Server<'_> {
    fn script(name: &str, database: &str) -> String {
        in_database(&section(name).join("\n"), database)
    }

    fn session(&self, number: usize) -> Result<Client> {
        let mut client = (self.connect)(number)?;
        client.batch_execute("SET search_path = s, o, public")?;
        Ok(client)
    }

    /// With the messages that are left to send.
    fn begin(&self, race: &Race, at: usize) -> Result<(Client, Vec<String>)> {
        let (mut client, own) = (self.session(at)?, &race.transactions[at]);
        if own.len() > 1 {
            client.batch_execute("BEGIN")?;
        }
        Ok((client, own.iter().map(|it| in_database(it, self.database)).collect()))
    }

    fn start_afresh(&self, race: &Race) -> Result<()> {
        let mut client = self.session(0)?;
        for name in ["reset", "schema"] {
            client.batch_execute(&Server::script(name, self.database))?;
        }
        Ok(client.batch_execute(race.variant)?)
    }

    fn interleave(&self, race: &Race) -> Result<Vec<Record>> {
        let mut channels = Vec::new();
        for at in 0..race.transactions.len() {
            let (mut client, messages) = self.begin(race, at)?;
            let ((go, turns), (done, replies)) = (mpsc::channel(), mpsc::channel());
            thread::spawn(move || {
                for ((), message) in turns.iter().zip(messages) {
                    _ = done.send((Instant::now(), ask(&mut client, &message), Instant::now()));
                }
            });
            channels.push((go, replies, Vec::new()));
        }
        for &at in &race.turns {
            let (go, replies, received) = &mut channels[at];
            go.send(())?;
            received.extend(replies.recv_timeout(PATIENCE));
        }
        let mut records = Vec::new();
        for ((_go, replies, mut received), sent) in channels.into_iter().zip(&race.transactions) {
            while received.len() < sent.len() {
                received.push(replies.recv_timeout(LONGEST_WAIT).context("a transaction hangs")?);
            }
            let (began, ended) = (received[0].0, received[sent.len() - 1].2);
            records.push(Record {
                began,
                ended,
                replies: received.into_iter().map(|it| it.1).collect(),
            });
        }
        Ok(records)
    }

    fn state(&self) -> Result<State> {
        let mut client = self.session(1)?;
        let mut tables = ask(&mut client, section("tables")[0]).unwrap_or_default().concat();
        tables.pop();
        let reads = tables.iter().map(|name| format!("SELECT * FROM {name}"));
        let [first, last] =
            ["probes", "last probes"].map(|it| section(it).into_iter().map(String::from));
        Ok(first
            .chain(reads)
            .chain(last)
            .map(|sql| (sql.clone(), ask(&mut client, &sql)))
            .collect())
    }

    /// The first thing that comes out otherwise if the transactions run one after another.
    fn objection(
        &self,
        race: &Race,
        (records, state): (&[Record], &State),
        order: &[usize],
    ) -> Result<Option<String>> {
        self.start_afresh(race)?;
        let object = |sql: &str, got: Option<&Reply>, serial: Option<&Reply>| {
            let [got, serial] = [(got, serial), (serial, got)].map(|pair| match pair {
                (Some(Ok(own)), Some(Ok(other))) => {
                    let (own, other) = (own.concat(), other.concat());
                    format!("{:?}", Vec::from_iter(own.iter().filter(|it| !other.contains(it))))
                }
                (own, _) => format!("{own:?}"),
            });
            Some(format!("{sql}: {got}, and serially {serial}"))
        };
        for &at in order {
            let (mut client, messages) = self.begin(race, at)?;
            for (sql, got) in messages.iter().zip(&records[at].replies) {
                let serial = ask(&mut client, sql);
                let is_conflict = got.as_ref().is_err_and(|code| code.starts_with("40"));
                if *got != serial && !is_conflict {
                    return Ok(object(sql, Some(got), Some(&serial)));
                }
            }
        }
        let serial = self.state()?;
        let differing =
            state.keys().chain(serial.keys()).find(|it| state.get(*it) != serial.get(*it));
        Ok(differing.and_then(|sql| object(sql, state.get(sql), serial.get(sql))))
    }
}

fn in_database(sql: &str, database: &str) -> String {
    sql.replace("DATABASE shardline", &format!("DATABASE {database}"))
}
