//! Sends statements from a grammar to a cluster. Any error is fine but XX000, which is a bug.
//!
//! `make fuzz` runs many seeds. `SEEDS=7..8 cargo test -p shardline --test fuzz` repeats one.

mod grammar;
#[path = "../harness/mod.rs"]
mod harness;

use std::collections::BTreeMap;
use std::ops::Range;

use grammar::Grammar;
use harness::Cluster;
use postgres::Client;
use postgres::error::SqlState;
use rand::prelude::*;

const SHORT_RUN: Range<u64> = 0..12;
const STATEMENTS_A_SEED: usize = 400;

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
        for _ in 0..STATEMENTS_A_SEED * 3 / 4 {
            self.try_rule("statement");
        }
        // Changes of schema are undone, or the grammar's names would soon mean nothing.
        for _ in 0..STATEMENTS_A_SEED / 4 / 20 {
            self.client.batch_execute("BEGIN").unwrap();
            for rule in ["ddl", "ddl", "ddl", "use_of_ddl", "statement"].repeat(4) {
                let is_alive = self.client.batch_execute("SAVEPOINT s").is_ok()
                    && (self.try_rule(rule) || self.client.batch_execute("ROLLBACK TO s").is_ok());
                if !is_alive {
                    break;
                }
            }
            self.client.batch_execute("ROLLBACK").unwrap();
        }
        // Whatever has been stored can be read and deleted.
        let tables =
            ["child", "t", "keyed"].map(|t| format!("SELECT * FROM {t}; DELETE FROM {t};"));
        let cleanup = "DROP VIEW v; DROP FUNCTION f, rows_of; DROP TABLE child, t, keyed";
        let cleaned = self.client.batch_execute(&(tables.concat() + cleanup));
        cleaned.unwrap_or_else(|error| panic!("seed {}: {error:?}", self.seed));
    }

    fn try_rule(&mut self, rule: &str) -> bool {
        let mut fuel = 4 << self.rng.random_range(0..5);
        let sql = self.grammar.derive(rule, &mut self.rng, &mut fuel);
        // Prepared statements keep their literals, and give results in binary.
        let result = match self.rng.random() {
            true => self.client.batch_execute(&sql),
            false => self.client.query_typed(&sql, &[]).map(drop),
        };
        self.findings.statements += 1;
        self.findings.succeeded += usize::from(result.is_ok());
        let Err(error) = result else { return true };
        assert!(!error.is_closed(), "seed {} lost its connection at: {sql}", self.seed);
        if let Some(error) = error.as_db_error().filter(|it| *it.code() == SqlState::INTERNAL_ERROR)
        {
            let cause = format!("{}: {:.100}", error.message(), error.detail().unwrap_or_default());
            let known = self.findings.bugs.entry(cause).or_insert((self.seed, sql.clone()));
            if sql.len() < known.1.len() {
                *known = (self.seed, sql);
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
    assert!(succeeded > statements / 10, "too few statements get past the binder");
}
