//! Checks the checker. PostgreSQL at SERIALIZABLE must pass; a PostgreSQL that is made to break a
//! promise must fail, and so must a good history after one lie is put into it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;
use std::thread::sleep;
use std::time::Duration;

use shardline_checker::check::{Promise, check};
use shardline_checker::history::{History, Outcome, Transaction};
use shardline_checker::ports::Ports;
use shardline_checker::record::{Load, Recorder};
use shardline_checker::reread::reread;
use shardline_checker::statements::{CHECK_FAILED, DUPLICATE_KEY, Step, UNIT, Verb};
use shardline_checker::wire::Connection;
use tempfile::TempDir;

struct Postgres {
    home: TempDir,
    ports: Ports,
}

impl Postgres {
    fn start(isolation: &str) -> Postgres {
        let postgres = Postgres::unborn();
        postgres.run("initdb", &["--no-sync", "-U", "shardline", "-A", "trust", "-D", "data"]);
        postgres.serve(&format!("default_transaction_isolation = '{isolation}'"));
        let port = postgres.ports.base.to_string();
        postgres.run("createdb", &["-h", "127.0.0.1", "-p", &port, "-U", "shardline", "shardline"]);
        postgres
    }

    fn lagging_replica(&self) -> Postgres {
        let (replica, port) = (Postgres::unborn(), self.ports.base.to_string());
        let source = ["-h", "127.0.0.1", "-p", &port, "-U", "shardline"];
        replica.run("pg_basebackup", &[&source[..], &["-NR", "-c", "fast", "-D", "data"]].concat());
        replica.serve(
            "default_transaction_isolation = 'repeatable read'\nrecovery_min_apply_delay = 300",
        );
        replica
    }

    fn unborn() -> Postgres {
        let home = TempDir::new().unwrap();
        fs::set_permissions(&home, Permissions::from_mode(0o777)).unwrap();
        Postgres { home, ports: Ports::claim(1).unwrap() }
    }

    fn serve(&self, settings: &str) {
        let common = "fsync = off\ndeadlock_timeout = 10\nunix_socket_directories = ''";
        let configuration = format!("port = {}\n{common}\n{settings}\n", self.ports.base);
        fs::write(self.home.path().join("data/postgresql.conf"), configuration).unwrap();
        self.run("pg_ctl", &["start", "-D", "data", "-l", "log"]);
    }

    fn run(&self, program: &str, arguments: &[&str]) {
        let versions = fs::read_dir("/usr/lib/postgresql").expect("PostgreSQL is installed");
        let programs = versions.map(|version| version.unwrap().path().join("bin").join(program));
        let program: PathBuf = programs.filter(|path| path.exists()).max().unwrap();
        let mut command = Command::new("env");
        if rustix::process::geteuid().is_root() {
            command.args(["runuser", "-u", "postgres", "--"]);
        }
        let output = command.arg(program).args(arguments).current_dir(&self.home).output().unwrap();
        assert!(output.status.success() || std::thread::panicking(), "{output:?}");
    }

    fn address(&self) -> String {
        format!("127.0.0.1:{}", self.ports.base)
    }

    fn execute(&self, sql: &str) {
        Connection::open(&self.address(), Duration::from_secs(60)).unwrap().query(sql).unwrap();
    }

    /// Records a few thousand transactions, however long they take, and then calls `finally`.
    fn record(&self, others: &[&Postgres], finally: impl FnOnce()) -> History {
        let path = self.home.path().join("history");
        let nodes = [&[self], others].concat().into_iter().map(Postgres::address).collect();
        let load = Load {
            seconds: 5,
            clients_a_node: 8,
            rate: 3000,
            seed: 1,
            counter_type: "bigint".into(),
            plain: false,
            hot: false,
            read_only: false,
            ticketless: false,
            beside: Vec::new(),
        };
        let recorder = Recorder::set_up(nodes, load, &path).unwrap();
        let grow_to = |bytes| {
            while fs::metadata(&path).unwrap().len() < bytes {
                sleep(Duration::from_millis(50));
            }
        };
        recorder
            .run(|| {
                grow_to(2_000_000);
                finally();
            })
            .unwrap();
        recorder.close().unwrap();
        History::read(&path).unwrap()
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.run("pg_ctl", &["stop", "-D", "data", "-m", "immediate"]);
    }
}

static GOOD: LazyLock<History> =
    LazyLock::new(|| Postgres::start("serializable").record(&[], || ()));

#[track_caller]
fn assert_breaks(history: &History, promise: Promise) {
    let verdict = check(history);
    assert!(verdict.breaks(promise), "{verdict}");
}

/// The good history, after `lie` has had its way with the first transaction that it returns true for.
fn doctored(lie: impl FnMut(&mut Transaction) -> bool) -> History {
    let mut history = GOOD.clone();
    assert!(history.transactions.iter_mut().any(lie), "nothing to lie about");
    history
}

/// The good history, with a transaction of one step added when all others have ended.
fn with_epilogue(step: Step, answer: &[&str], outcome: Outcome) -> History {
    let mut history = GOOD.clone();
    let start = history.transactions.iter().map(|t| t.end).max().unwrap() + 1;
    let answer = answer.iter().map(|row| row.to_string()).collect();
    let answers = if outcome == Outcome::Acknowledged { vec![answer] } else { Vec::new() };
    let (steps, like) = (vec![step], history.transactions[0].clone());
    history.transactions.push(Transaction {
        id: 0,
        start,
        end: start + 1,
        steps,
        answers,
        outcome,
        ..like
    });
    history
}

fn refusal(code: &str) -> Outcome {
    Outcome::Refused { code: code.into(), message: String::new() }
}

/// The row and token of every acknowledged append to a row that never dies.
fn appends(transaction: &Transaction) -> Vec<[i64; 3]> {
    let done = transaction.steps.iter().zip(&transaction.answers);
    done.filter(|(step, rows)| step.0 == Verb::Append && step.1[1] % 2 == 0 && !rows.is_empty())
        .map(|(step, _)| [step.1[0], step.1[1], step.1[2]])
        .collect()
}

fn rewrite_closing(history: &mut History, [shelf, slot, token]: [i64; 3], times: usize) {
    let list =
        history.closing.lists.iter_mut().find(|list| (list.0, list.1) == (shelf, slot)).unwrap();
    let copies = |item| if item == token.to_string() { times } else { 1 };
    list.2 =
        list.2.split_whitespace().map(|item| format!(" {item}").repeat(copies(item))).collect();
}

#[test]
fn serializable_postgres_passes() {
    let verdict = check(&GOOD);
    assert!(verdict.passed(), "{verdict}");
    for what in
        ["errors about lists verified", "errors about floors verified", "payments sent again"]
    {
        assert!(verdict.coverage.contains_key(what), "{verdict}");
    }
}

#[test]
fn lost_replies_are_no_violation() {
    let mut history = GOOD.clone();
    for transaction in history.transactions.iter_mut().step_by(7) {
        transaction.outcome = Outcome::Unknown { reason: "timed out".into() };
        transaction.answers.clear();
    }
    let verdict = check(&history);
    assert!(verdict.passed(), "{verdict}");
}

#[test]
fn weak_isolation_is_caught() {
    for isolation in ["read committed", "repeatable read"] {
        assert_breaks(
            &Postgres::start(isolation).record(&[], || ()),
            Promise::StrictlySerializable,
        );
    }
}

#[test]
fn a_lagging_replica_is_caught() {
    let primary = Postgres::start("serializable");
    let replica = primary.lagging_replica();
    assert_breaks(&primary.record(&[&replica], || ()), Promise::StrictlySerializable);
}

#[test]
fn rows_that_vanish_are_caught() {
    let postgres = Postgres::start("serializable");
    let history = postgres.record(&[], || postgres.execute("TRUNCATE payments"));
    assert_breaks(&history, Promise::NothingLost);

    let again = || reread(&[postgres.address()], &history.closing, Duration::from_secs(2));
    assert!(again().is_ok());
    postgres.execute("TRUNCATE lists");
    assert!(again().is_err());
}

#[test]
fn a_write_that_is_lost_or_doubled_is_caught() {
    let append = GOOD.transactions.iter().flat_map(appends).next().unwrap();
    for (times, promise) in [(0, Promise::NothingLost), (2, Promise::ExactlyOnce)] {
        let mut history = GOOD.clone();
        rewrite_closing(&mut history, append, times);
        assert_breaks(&history, promise);
    }
}

#[test]
fn half_a_transaction_is_caught() {
    let mut history = GOOD.clone();
    let both = GOOD.transactions.iter().map(appends).find(|appends| appends.len() > 1).unwrap();
    rewrite_closing(&mut history, both[0], 0);
    assert_breaks(&history, Promise::AllOrNothing);

    let mut history = GOOD.clone();
    *history.closing.accounts.get_mut(&0).unwrap() += 1;
    assert_breaks(&history, Promise::AllOrNothing);
}

#[test]
fn a_saved_refusal_is_caught() {
    for verb in [Verb::Insert, Verb::Credit] {
        let history = doctored(|transaction| {
            let chosen = transaction.acknowledged() && transaction.steps[0].0 == verb;
            if chosen {
                (transaction.outcome, transaction.answers) = (refusal("40001"), Vec::new());
            }
            chosen
        });
        assert_breaks(&history, Promise::RefusedNeverSaved);
    }
}

#[test]
fn one_stale_read_is_caught() {
    let [shelf, slot, _] = GOOD.transactions.iter().flat_map(appends).next().unwrap();
    for step in
        [Step(Verb::Read, vec![shelf, slot]), Step(Verb::ReadShelf, vec![shelf, slot, slot])]
    {
        assert_breaks(
            &with_epilogue(step, &[], Outcome::Acknowledged),
            Promise::StrictlySerializable,
        );
    }
}

#[test]
fn a_guard_or_floor_that_misjudges_is_caught() {
    let untouched = 2 * GOOD.stock.pairs - 1;
    let affordable = |verb| Step(verb, vec![untouched, UNIT - 1]);
    let declined = with_epilogue(affordable(Verb::Take), &[], Outcome::Acknowledged);
    assert_breaks(&declined, Promise::StrictlySerializable);
    let bounced = with_epilogue(affordable(Verb::Debit), &[], refusal(CHECK_FAILED));
    assert_breaks(&bounced, Promise::ErrorsAreTrue);
}

#[test]
fn a_false_duplicate_is_caught() {
    let unborn = Step(Verb::Insert, vec![GOOD.stock.shelves - 1, 0, 0]);
    for step in [unborn, Step(Verb::Pay, vec![0, 1, 2, 3])] {
        assert_breaks(&with_epilogue(step, &[], refusal(DUPLICATE_KEY)), Promise::ErrorsAreTrue);
    }
}

#[test]
fn a_duplicate_of_its_own_row_is_true_only_after_an_upsert() {
    let unborn = |verb, token| Step(verb, vec![GOOD.stock.shelves - 1, 0, token]);
    for (first, is_true) in [(Verb::Upsert, true), (Verb::Append, false)] {
        let mut history = with_epilogue(unborn(first, 0), &[], refusal(DUPLICATE_KEY));
        history.transactions.last_mut().unwrap().steps.push(unborn(Verb::Insert, 1));
        assert_eq!(check(&history).passed(), is_true);
    }
}
