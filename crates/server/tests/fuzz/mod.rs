//! Sends statements from a grammar to a cluster. Any error is fine but XX000, which is a bug.
//!
//! `make fuzz` runs many seeds. `SEEDS=7..8 cargo test --test cluster fuzz::` repeats one.

mod grammar;

use std::collections::BTreeMap;
use std::ops::Range;

use grammar::{Derivation, Grammar};
use postgres::Client;
use postgres::error::SqlState;
use rand::prelude::*;

use crate::harness::Cluster;

const SHORT_RUN: Range<u64> = 0..8;
const STATEMENTS_A_SEED: usize = 24;
const DDL_ROUNDS_A_SEED: usize = 3;
/// How many tries each of those gets.
const GENERATIONS: usize = 16;

#[derive(Default)]
struct Findings {
    statements: usize,
    succeeded: usize,
    /// The shortest statement that gave each internal error.
    bugs: BTreeMap<String, (u64, String)>,
}

struct Session<'a> {
    client: Client,
    grammar: &'a Grammar,
    seed: u64,
    rng: StdRng,
    findings: &'a mut Findings,
}

impl Session<'_> {
    fn run(&mut self) {
        self.client.batch_execute(include_str!("schema.sql")).unwrap();
        for _ in 0..STATEMENTS_A_SEED {
            self.evolve("statement", Self::attempt);
        }
        // Changes of schema are undone, or the grammar's names would soon mean nothing.
        self.client.batch_execute("BEGIN").unwrap();
        for rule in ["ddl", "ddl", "use_of_ddl"].repeat(DDL_ROUNDS_A_SEED) {
            if let Some(last) = self.evolve(rule, |own, sql| own.attempt_in_block(sql, false)) {
                self.attempt_in_block(&last, true);
            }
        }
        self.client.batch_execute("ROLLBACK").unwrap();
        // Whatever has been stored can be read and deleted, once no trigger refuses that.
        let triggers = "DROP FUNCTION IF EXISTS fired CASCADE;".to_owned();
        let tables =
            ["child", "t", "keyed"].map(|t| format!("SELECT * FROM {t}; DELETE FROM {t};"));
        let cleanup = "DROP VIEW v; DROP FUNCTION f, rows_of; DROP TABLE child, t, keyed";
        let cleaned = self.client.batch_execute(&(triggers + &tables.concat() + cleanup));
        cleaned.unwrap_or_else(|error| panic!("seed {}: {error:?}", self.seed));
    }

    /// Tries a statement and mutants of it, each made from the last that worked, which it returns.
    fn evolve(&mut self, rule: &str, attempt: fn(&mut Self, &str) -> bool) -> Option<String> {
        let mut working: Option<Derivation> = None;
        for _ in 0..GENERATIONS {
            let mut next = working.clone();
            next.iter_mut().for_each(|it| self.grammar.mutate(it, &mut self.rng));
            let next = next.unwrap_or_else(|| self.grammar.derive(rule, &mut self.rng));
            if attempt(self, &next.text()) {
                working = Some(next);
            }
        }
        working.map(|it| it.text())
    }

    fn attempt_in_block(&mut self, sql: &str, is_kept: bool) -> bool {
        self.client.batch_execute("SAVEPOINT s").unwrap();
        let succeeded = self.attempt(sql);
        // A timeout takes the savepoint with it.
        if !(succeeded && is_kept) && self.client.batch_execute("ROLLBACK TO s").is_err() {
            self.client.batch_execute("ROLLBACK; BEGIN").unwrap();
        }
        succeeded
    }

    fn attempt(&mut self, sql: &str) -> bool {
        // Prepared statements keep their literals, and give results in binary.
        let result = match self.rng.random() {
            true => self.client.batch_execute(sql),
            false => self.client.query(sql, &[]).map(drop),
        };
        self.findings.statements += 1;
        self.findings.succeeded += usize::from(result.is_ok());
        let Err(error) = result else { return true };
        assert!(!error.is_closed(), "seed {} lost its connection at: {sql}", self.seed);
        if let Some(error) = error.as_db_error().filter(|it| *it.code() == SqlState::INTERNAL_ERROR)
        {
            let cause = format!("{}: {:.100}", error.message(), error.detail().unwrap_or_default());
            let known = self.findings.bugs.entry(cause).or_insert((self.seed, sql.into()));
            if sql.len() < known.1.len() {
                *known = (self.seed, sql.into());
            }
        }
        false
    }
}

#[test]
fn no_statement_gives_an_internal_error() {
    let seeds = std::env::var("SEEDS").map_or(SHORT_RUN, |seeds| {
        let (from, to) = seeds.split_once("..").expect("SEEDS is like 0..100");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let cluster = Cluster::start_with(3, &["--partitions", "5", "--", "--memory-limit", "512MiB"]);
    let (grammar, mut findings) = (Grammar::load(), Findings::default());
    for seed in seeds {
        let (client, rng) = (cluster.connect((seed % 3) as u16), StdRng::seed_from_u64(seed));
        Session { client, grammar: &grammar, seed, rng, findings: &mut findings }.run();
    }
    let Findings { statements, succeeded, bugs } = findings;
    println!("{statements} statements, of which {succeeded} succeeded");
    bugs.iter().for_each(|(cause, (seed, sql))| println!("{cause}\n  seed {seed}: {sql}"));
    assert!(bugs.is_empty(), "{} internal errors", bugs.len());
    assert!(succeeded > statements / 4, "too few statements get past the binder");
}
