//! An operator subscribes, refreshes, skips, looks at slots, restores, dumps and upgrades in a random
//! order, while rows are written that are due at once. Each must stay here until a real PostgreSQL has it.
//!
//! `SEEDS=10..20` tries others.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use postgres::{Client, NoTls};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardline_client::feed::{Consumer, Event};
use shardline_oracle::Reference;

use crate::harness::{Cluster, ask, eventually, shardline, succeed};
use crate::{older_release, previous_release};

const STEPS: usize = 24;
const STEPS_BETWEEN_REPAIRS: usize = 8;
const DETOURS: usize = 3;
const COLUMNS: &str = "(id int, part int, due date DEFAULT '2020-01-01')";
const EXPIRY: &str = "(ttl_expiration_expression = 'due')";

struct History {
    cluster: Cluster,
    database: String,
    ours: Client,
    /// Its tables have no keys, so that a second copy adds to them.
    theirs: Client,
    partitions: usize,
    written: i32,
    /// The ids that the subscriber had at its last backup.
    saved: BTreeSet<i32>,
    /// Whether the owner has said that acknowledgments count, and has not taken that back.
    is_vouched: bool,
    steps: Vec<String>,
}

impl History {
    fn start(postgres: &Reference, old: &Path) -> History {
        let cluster = Cluster::start_by(old, 1, &["--partitions", "2"]);
        let (mut ours, mut theirs) = (cluster.connect(0), postgres.connect().unwrap());
        let tables = format!(
            "CREATE TABLE fares {COLUMNS}; CREATE TABLE ledger {COLUMNS} PARTITION BY LIST (part)"
        );
        let own = format!(
            "{tables}; {}; CREATE TABLE canary {COLUMNS}; CREATE PUBLICATION nothing;
            CREATE PUBLICATION archive FOR TABLE fares, ledger WITH (publish = 'insert')",
            create_partition(0)
        );
        ours.batch_execute(&own).unwrap();
        let tuning = ["wal_retrieve_retry_interval = 100", "wal_receiver_status_interval = 1"];
        let tuning = tuning.map(|it| format!("ALTER SYSTEM SET {it}"));
        let setup = tuning.into_iter().chain([
            "SELECT pg_reload_conf()".into(),
            tables,
            format!("CREATE TABLE fees {COLUMNS}"),
        ]);
        for sql in setup.chain((0..=STEPS).map(create_partition)) {
            theirs.batch_execute(&sql).unwrap();
        }
        let (database, steps) = ("shardline".into(), Vec::new());
        History {
            cluster,
            database,
            ours,
            theirs,
            partitions: 1,
            written: 0,
            saved: BTreeSet::new(),
            is_vouched: false,
            steps,
        }
    }

    fn address(&self) -> String {
        let port = self.cluster.sql_port(0);
        format!("host=127.0.0.1 port={port} user=shardline dbname={}", self.database)
    }

    /// The statement may be refused.
    fn try_here(&mut self, sql: &str) {
        self.steps.push(format!("here: {sql} {}", ask(&mut self.ours, sql)));
    }

    fn try_there(&mut self, sql: &str) {
        self.steps.push(format!("there: {sql} {}", ask(&mut self.theirs, sql)));
    }

    /// The previous release would let rows expire regardless, so it is given no expiry.
    fn upgrade(&mut self) {
        self.cluster.run(&["stop"]);
        self.cluster.run(&["start"]);
        self.ours = self.cluster.connect(0);
        let expire = format!("ALTER TABLE fares SET {EXPIRY}; ALTER TABLE ledger_0 SET {EXPIRY}");
        self.ours.batch_execute(&expire).unwrap();
    }

    fn finalize(&mut self) {
        self.steps.push(self.cluster.run(&["finalize"]));
    }

    fn subscribe(&mut self, options: &str) {
        let source = format!("CONNECTION '{}' PUBLICATION archive", self.address());
        self.try_there(&format!("CREATE SUBSCRIPTION s {source} WITH ({options})"));
    }

    fn set_workers(&mut self, count: u8) {
        self.try_there(&format!("ALTER SYSTEM SET max_sync_workers_per_subscription = {count}"));
        self.theirs.batch_execute("SELECT pg_reload_conf()").unwrap();
    }

    fn unsubscribe(&mut self) {
        self.finalize();
        let drop = "DROP SUBSCRIPTION IF EXISTS s";
        eventually("the subscription is dropped", || self.theirs.batch_execute(drop).is_ok());
    }

    fn act(&mut self, dice: &mut StdRng) {
        let (is_on, number) = (dice.random::<bool>(), self.partitions);
        let either = |on, off| if is_on { on } else { off };
        match dice.random_range(0..19) {
            0 => self.finalize(),
            1 => self.try_there("DROP SUBSCRIPTION s"),
            2 | 3 => {
                self.try_there("DROP SUBSCRIPTION IF EXISTS s");
                self.subscribe(&format!("copy_data = {is_on}, enabled = {}", dice.random_bool(0.8)))
            }
            4 => self.try_there(&format!("ALTER SUBSCRIPTION s {}", either("ENABLE", "DISABLE"))),
            5 | 6 => self.try_there(&format!(
                "ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_data = {is_on})"
            )),
            7 => self.try_there(&format!(
                "ALTER SUBSCRIPTION s SET PUBLICATION {}",
                either("archive", "nothing")
            )),
            8 => self.set_workers(u8::from(is_on)),
            9 => self.try_here(&format!(
                "ALTER PUBLICATION archive {} TABLE fares",
                either("ADD", "DROP")
            )),
            10 => self.try_here(&format!(
                "ALTER PUBLICATION archive SET (publish_via_partition_root = {is_on})"
            )),
            11 => self.move_by_dump(),
            12 => self.move_by_backup(),
            13 => self.pass_over_rows(is_on),
            14 => self.restore_subscriber(),
            _ => {
                let made = format!("{} WITH {EXPIRY}", create_partition(number));
                let attached = format!(
                    "CREATE TABLE ledger_{number} {COLUMNS} WITH {EXPIRY};
                    INSERT INTO ledger_{number} VALUES ({}, {number});
                    ALTER TABLE ledger ATTACH PARTITION ledger_{number} FOR VALUES IN ({number})",
                    self.written + 1
                );
                self.try_here(if is_on { &attached } else { &made });
                (self.written, self.partitions) = (self.written + i32::from(is_on), number + 1);
            }
        }
    }

    /// Leaves things as they were, but for rows that the subscriber may have missed.
    fn make_detour(&mut self, dice: &mut StdRng) {
        const OUT: &str = "ALTER PUBLICATION archive SET TABLE ledger";
        const BACK: &str = "ALTER PUBLICATION archive SET TABLE fares, ledger";
        const RENAME: &str = "ALTER TABLE fares RENAME TO fees";
        const RENAME_BACK: &str = "ALTER TABLE fees RENAME TO fares";
        let [fare, fee] = ["fares", "fees"]
            .map(|it| format!("INSERT INTO {it} VALUES ({}, 0)", self.written + 1));
        let steps = match dice.random_range(0..9) {
            0 => vec![OUT, &fare, BACK],
            1 => vec![
                "ALTER PUBLICATION archive SET TABLE fares WHERE (id < 0), ledger",
                &fare,
                BACK,
            ],
            2 => vec![RENAME, &fee, RENAME_BACK],
            3 => vec![OUT, RENAME, "ALTER PUBLICATION archive ADD TABLE fees", &fee, RENAME_BACK],
            4 => vec![
                OUT,
                "ALTER PUBLICATION archive RENAME TO other",
                &fare,
                "ALTER PUBLICATION other ADD TABLE fares",
                "ALTER PUBLICATION other RENAME TO archive",
            ],
            5 => return self.switch_unseen(),
            6 => return self.advance_slot(),
            7 => return self.subscribe_without_copy(),
            _ => return self.move_by_backup(),
        };
        match dice.random_bool(0.7) {
            true => self.try_here(&steps.join("; ")),
            false => steps.iter().for_each(|sql| self.try_here(sql)),
        }
        self.written += 1;
    }

    fn stop_subscriber(&mut self) {
        self.try_there("ALTER SUBSCRIPTION s DISABLE");
        let busy = "SELECT count(*) FROM pg_replication_slots WHERE active AND slot_name = 's'";
        eventually("the slot is free", || ask(&mut self.ours, busy) == "0");
    }

    fn advance_slot(&mut self) {
        self.stop_subscriber();
        self.write();
        self.try_here("SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())");
        self.try_there("ALTER SUBSCRIPTION s ENABLE");
    }

    fn subscribe_without_copy(&mut self) {
        self.unsubscribe();
        self.write();
        self.subscribe("copy_data = false");
    }

    /// No publisher can see what follows. So an owner who has allowed expiry must first take that back.
    fn withdraw(&mut self) {
        if std::mem::take(&mut self.is_vouched) {
            self.try_here(
                "SELECT shardline_pause_expiry('fares'), shardline_pause_expiry('ledger')",
            );
        }
    }

    /// A second reader of the slot is sent new rows. It acknowledges them, or the subscriber skips them.
    fn pass_over_rows(&mut self, is_skip: bool) {
        self.withdraw();
        self.stop_subscriber();
        self.write();
        let (address, mut end) = (self.cluster.sql_address(0), 0);
        let look = async {
            let mut reader = Consumer::connect(&address, "shardline", &self.database).await?;
            reader.start("s", "archive", 0).await?;
            loop {
                if let Event::Transaction(transaction) = reader.next().await? {
                    end = transaction.end;
                    reader.acknowledge(if is_skip { 0 } else { end }).await?;
                }
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let looked: Result<anyhow::Result<()>, _> =
            runtime.block_on(async { tokio::time::timeout(Duration::from_secs(1), look).await });
        self.steps.push(format!("another reader came to {end}: {looked:?}"));
        if is_skip && end > 0 {
            let end = format!("{:X}/{:X}", end >> 32, end as u32);
            self.try_there(&format!(
                "SELECT pg_replication_origin_advance('pg_' || oid, '{end}') FROM pg_subscription"
            ));
        }
        self.try_there("ALTER SUBSCRIPTION s ENABLE");
    }

    /// It loses the rows that it has got since its backup, as far as they are still here.
    fn restore_subscriber(&mut self) {
        self.withdraw();
        let lost = Vec::from_iter(&ids(&mut self.ours) - &self.saved);
        for table in ["fares", "fees", "ledger"] {
            self.try_there(&format!("DELETE FROM {table} WHERE id = ANY (ARRAY{lost:?}::int[])"));
        }
    }

    /// Goes on in a new cluster.
    fn move_by_backup(&mut self) {
        self.unsubscribe();
        let (next, files) =
            (Cluster::start_with(1, &["--partitions", "2"]), self.cluster.dir().join("backup"));
        succeed(shardline().args(["backup", &self.cluster.sql_address(0), "--to"]).arg(&files));
        succeed(shardline().args(["restore", &next.sql_address(0), "--from"]).arg(&files));
        self.cluster = next;
        self.ours = Client::connect(&self.address(), NoTls).unwrap();
        self.try_here("SELECT shardline_resume_expiry('canary')");
    }

    /// With no worker to be had, the publisher never sees the other publication read.
    fn switch_unseen(&mut self) {
        let alter = |change| format!("ALTER SUBSCRIPTION s {change}");
        let stop = "SELECT pg_terminate_backend(pid) FROM pg_stat_subscription";
        let retry = |millis| format!("ALTER SYSTEM SET wal_retrieve_retry_interval = {millis}");
        for sql in [
            &retry(600_000),
            "SELECT pg_reload_conf(), pg_sleep(0.2)",
            stop,
            &alter("SET PUBLICATION nothing"),
            &alter("DISABLE"),
            &alter("SET PUBLICATION archive WITH (refresh = false)"),
            &alter("ENABLE"),
            &retry(100),
            "SELECT pg_reload_conf()",
        ] {
            self.try_there(sql);
        }
    }

    /// Goes on in a new database. Sweeps run between the dump's rows and its publications.
    fn move_by_dump(&mut self) {
        self.unsubscribe();
        let file = self.cluster.dir().join("dump");
        succeed(Command::new("pg_dump").args([&self.address(), "-Fc", "--file"]).arg(&file));
        self.database = format!("copy_{}", self.steps.len());
        self.try_here(&format!("CREATE DATABASE {}", self.database));
        self.ours = Client::connect(&self.address(), NoTls).unwrap();
        for section in ["pre-data", "data", "post-data"] {
            let flags = ["--exit-on-error", "--section", section, "--dbname", &self.address()];
            succeed(Command::new("pg_restore").args(flags).arg(&file));
            self.ours.batch_execute("SELECT shardline_resume_expiry('canary')").unwrap();
            self.sweep();
        }
    }

    fn write(&mut self) {
        let partitions = (0..self.partitions).map(|part| ("ledger", part));
        for (table, part) in partitions.chain([("fares", 0)]) {
            self.written += 1;
            let insert = format!("INSERT INTO {table} VALUES ({}, {part})", self.written);
            self.ours.batch_execute(&insert).unwrap();
        }
    }

    /// Setting an expiry starts a sweep of every table.
    fn sweep(&mut self) {
        let start = format!("INSERT INTO canary VALUES (0); ALTER TABLE canary SET {EXPIRY}");
        self.ours.batch_execute(&start).unwrap();
        eventually("a sweep has run", || ask(&mut self.ours, "SELECT count(*) FROM canary") == "0");
    }

    fn check(&mut self) {
        let (here, there) = (ids(&mut self.ours), ids(&mut self.theirs));
        let lost = &BTreeSet::from_iter(1..=self.written) - &(&here | &there);
        assert!(lost.is_empty(), "{lost:?} are in neither database after {:#?}", self.steps);
    }

    /// As the manual says. It is the only place where these tables are resumed.
    fn repair(&mut self) {
        self.unsubscribe();
        // PostgreSQL may leave the slot of a copy that it has cut short.
        let drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
            WHERE database = current_database()";
        eventually("no slot is left", || self.ours.batch_execute(drop).is_ok());
        self.try_here("ALTER PUBLICATION archive SET TABLE fares, ledger");
        self.set_workers(2);
        self.subscribe("copy_data");
        let copying = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel";
        eventually("all is copied", || ask(&mut self.theirs, copying) == "t");
        self.try_here("SELECT shardline_resume_expiry('fares'), shardline_resume_expiry('ledger')");
        (self.saved, self.is_vouched) = (ids(&mut self.theirs), true);
        self.await_expiry();
    }

    fn await_expiry(&mut self) {
        eventually("all has expired", || {
            self.sweep();
            ids(&mut self.ours).is_empty()
        });
        self.check();
    }
}

fn create_partition(number: usize) -> String {
    format!("CREATE TABLE ledger_{number} PARTITION OF ledger FOR VALUES IN ({number})")
}

fn ids(client: &mut Client) -> BTreeSet<i32> {
    let rows = client.query("SELECT id FROM ledger UNION SELECT id FROM fares", &[]).unwrap();
    rows.iter().map(|row| row.get(0)).collect()
}

fn run(seed: u64) {
    let postgres = Reference::start().unwrap().expect("PostgreSQL is not installed");
    let old = if seed.is_multiple_of(2) { older_release() } else { previous_release() };
    let (mut history, dice) = (History::start(&postgres, &old), &mut StdRng::seed_from_u64(seed));
    if dice.random_bool(0.7) {
        history.subscribe("copy_data");
    }
    history.upgrade();
    for step in 1..=STEPS {
        history.act(dice);
        history.write();
        // One finds the rows, and a later one deletes those that have been acknowledged.
        (0..3).for_each(|_| history.sweep());
        history.check();
        if step % STEPS_BETWEEN_REPAIRS == 0 {
            history.repair();
        }
    }
    // Each begins with no table paused.
    for _ in 0..DETOURS {
        history.write();
        history.await_expiry();
        history.make_detour(dice);
        history.write();
        (0..5).for_each(|_| history.sweep());
        history.check();
        history.repair();
    }
}

#[test]
#[ignore = "run by make test-upgrade"]
fn no_row_is_ever_in_neither_database() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    std::thread::scope(|scope| {
        for seed in first.parse().unwrap()..end.parse::<u64>().unwrap() {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || run(seed)).unwrap();
        }
    });
}
