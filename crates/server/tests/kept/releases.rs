//! A backup from each release, and a cluster of three that it was running when it was killed under load.
//! Since cluster version 4, also a continuous archive and its standby.
//! Since 6, a backup and some logs are encrypted, and most rows are in cold files.

use std::collections::BTreeSet;
use std::fs;

use postgres::error::SqlState;
use shardline_client::feed::{Consumer, Event};
use shardline_replication::ClusterVersion;

use super::{FIRST_WITH_FILES, answer, kept, last_version, restore, tar, unpack, write_key};
use crate::harness::{Cluster, ask, eventually, fail, shardline, succeed};

/// The first cluster version that has continuous archives.
const FIRST_WITH_ARCHIVE: u16 = 4;

/// A cluster that holds what a release has stored.
struct Kept {
    cluster: Cluster,
    /// That release's cluster version, or 0 from before there was one.
    version: u16,
    /// The requests that have been acknowledged, by that release or this one.
    paid: BTreeSet<i32>,
    is_restored: bool,
}

fn numbers(text: &str) -> BTreeSet<i32> {
    text.split_whitespace().map(|it| it.parse().unwrap()).collect()
}

/// Has the cluster remember the key that its logs may need.
fn start(cluster: &Cluster, version: u16, (kind, key): (&str, &str)) {
    let mut start = cluster.start_command();
    if version >= FIRST_WITH_FILES {
        let file = write_key(cluster, &format!("{kind}-{version}"), key);
        start.args(["--", "--checkpoint-bytes", "64KiB", "--key-file"]).arg(file);
    }
    succeed(&mut start);
}

impl Kept {
    fn new(cluster: Cluster, version: u16, kind: &str, record: &str) -> Kept {
        let paid = succeed(tar(&format!("{kind}-{version}")).args(["--to-stdout", record]));
        assert!(!paid.is_empty());
        Kept { cluster, version, paid: numbers(&paid), is_restored: false }
    }

    fn open(version: u16) -> Kept {
        let cluster = Cluster::unstarted();
        unpack(&format!("version-{version}"), "cluster", cluster.dir());
        start(&cluster, version, ("version", "key"));
        Kept::new(cluster, version, "version", "cluster.paid")
    }

    fn restore(version: u16) -> Kept {
        let cluster = Cluster::start_with(3, &["--partitions", "5"]);
        let backup = cluster.dir().join("backup");
        unpack(&format!("version-{version}"), "backup", &backup);
        restore(&cluster, &backup);
        Kept { is_restored: true, ..Kept::new(cluster, version, "version", "backup.paid") }
    }

    fn restore_encrypted(version: u16) -> Kept {
        let cluster = Cluster::start_with(3, &["--partitions", "5"]);
        let (name, backup) = (format!("version-{version}"), cluster.dir().join("backup"));
        unpack(&name, "encrypted-backup", &backup);
        let mut restore = shardline();
        restore.args(["restore", &cluster.sql_address(0), "--from"]).arg(backup);
        assert!(fail(&mut restore).contains("--key-file"));
        succeed(restore.arg("--key-file").arg(write_key(&cluster, &name, "key")));
        Kept { is_restored: true, ..Kept::new(cluster, version, "version", "backup.paid") }
    }

    fn restore_archive(version: u16) -> Kept {
        let cluster = Cluster::start_with(3, &["--partitions", "5"]);
        let files = cluster.dir().join("continuous");
        unpack(&format!("continuous-{version}"), "continuous", &files);
        let mut restore = shardline();
        restore.args(["restore", &cluster.sql_address(0), "--from"]).arg(files.join("archive"));
        succeed(restore.arg("--key-file").arg(files.join("key")));
        Kept { is_restored: true, ..Kept::new(cluster, version, "continuous", "paid") }
    }

    fn promote(version: u16) -> Kept {
        let cluster = Cluster::unstarted();
        unpack(&format!("continuous-{version}"), "standby", cluster.dir());
        start(&cluster, version, ("continuous", "continuous/key"));
        for command in ["promote", "add", "add"] {
            cluster.run(&[command]);
        }
        Kept::new(cluster, version, "continuous", "paid")
    }

    fn log_in(&self, login: &str) -> Result<postgres::Client, postgres::Error> {
        let config = format!("host=127.0.0.1 port={} {login}", self.cluster.sql_port(1));
        postgres::Client::connect(&config, postgres::NoTls)
    }

    fn has_counted(&self, event: &str) -> bool {
        (0..3).any(|node| {
            let url = format!("http://127.0.0.1:{}/admin/counts", self.cluster.http_port(node));
            let mut counts = ureq::get(url).config().proxy(None).build().call().unwrap();
            counts.body_mut().read_to_string().unwrap().contains(event)
        })
    }

    fn ledger(&self) -> BTreeSet<i32> {
        numbers(&answer(&self.cluster, "SELECT request FROM ledger"))
    }

    fn check(&self) {
        let files = (0..=self.version).map(|it| kept(&format!("sql/since-{it}.sql")));
        let files = files.filter(|it| it.exists()).map(|it| fs::read_to_string(it).unwrap());
        let text = String::from_iter(files);
        assert!(text.contains("\n?"));
        for check in text.lines().filter_map(|line| line.strip_prefix('?')) {
            let (query, expected) = check.rsplit_once(" -- ").unwrap();
            assert_eq!(
                answer(&self.cluster, &format!("BEGIN; {query}; ROLLBACK")),
                expected,
                "{query}"
            );
        }
        let as_gate =
            |password| self.log_in(&format!("user=gate dbname=shardline password='{password}'"));
        as_gate("an old secret").unwrap();
        assert_eq!(as_gate("a guess").err().unwrap().code(), Some(&SqlState::INVALID_PASSWORD));
        if self.version >= 1 {
            let mut shop = self.log_in("user=shardline dbname=shop").unwrap();
            assert_eq!(ask(&mut shop, "TABLE goods"), "tea");
        }
        if self.version >= 5 {
            let mut depot = self.log_in("user=shardline dbname=depot").unwrap();
            assert_eq!(ask(&mut depot, "SELECT id FROM notices"), "1");
            assert_eq!(ask(&mut depot, "SELECT tablename FROM pg_publication_tables"), "notices");
        }
        self.check_books();
    }

    /// A restore pauses every table. A promotion or a copy of the files makes a new cluster, which pauses the
    /// published ones. `outages` has a permission that lasts.
    fn check_permissions_to_expire(&self) {
        let yard = &mut self.log_in("user=shardline dbname=yard").unwrap();
        for (table, expires) in [
            ("allowed", false),
            ("never_allowed", false),
            ("no_longer_allowed", false),
            ("resumed_beneath", !self.is_restored),
            ("paused_beneath", false),
        ] {
            let year = if table == "paused_beneath" { 2002 } else { 2000 };
            assert_eq!(ask(yard, &format!("INSERT INTO {table} VALUES ('{year}-01-01')")), "");
            let why =
                format!("SELECT max(error) FROM shardline_expiry WHERE table_name = '{table}'");
            let count = format!("SELECT count(*) FROM {table}");
            eventually(&format!("{table} is swept, or not"), || match expires {
                true => ask(yard, &count) == "0",
                false => ask(yard, &why).contains("is paused") && ask(yard, &count) == "1",
            });
        }
    }

    fn check_limits(&self) {
        let yard = &mut self.log_in("user=shardline dbname=yard").unwrap();
        let fill = "INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 500)";
        eventually("the database is full", || ask(yard, fill) == "53400");

        let log_in = |password| {
            let client = self.log_in(&format!("user=reporter dbname=yard password='{password}'"));
            client.map_err(|error| error.code().cloned())
        };
        let mut only = log_in("a new secret").unwrap();
        assert_eq!(ask(&mut only, "SHOW shardline.priority"), "low");
        assert_eq!(log_in("a new secret").err(), Some(Some(SqlState::TOO_MANY_CONNECTIONS)));
        // The count starts again if the system partition moves.
        eventually("the role is locked out", || {
            let refusals = ["a guess", "another", "a new secret"].map(|it| log_in(it).err());
            refusals.iter().all(|it| *it == Some(Some(SqlState::INVALID_PASSWORD)))
        });
    }

    /// A payment that was in doubt may have gone either way, but whole.
    fn check_books(&self) {
        assert_eq!(&self.paid - &self.ledger(), BTreeSet::new(), "payments are lost");
        let wrong = "SELECT id FROM wallets LEFT JOIN ledger ON id IN (payer, payee) GROUP BY id, balance
            HAVING balance <> 1000000 + count(*) FILTER (WHERE id = payee) - count(*) FILTER (WHERE id = payer)";
        assert_eq!(answer(&self.cluster, wrong), "");
        assert_eq!(answer(&self.cluster, "SELECT sum(balance) FROM wallets"), "200000000");
    }

    /// Through each node, since each may have been handed numbers of the sequence.
    fn pay(&mut self) {
        let highest = answer(&self.cluster, "SELECT max(receipt) FROM ledger");
        let first = self.ledger().last().unwrap() + 1;
        for (request, node) in (first..first + 10).zip((0..3).cycle()) {
            self.cluster.connect(node).execute("SELECT pay($1)", &[&request]).unwrap();
            self.paid.insert(request);
        }
        let again =
            format!("SELECT receipt FROM ledger WHERE request >= {first} AND receipt <= {highest}");
        assert_eq!(answer(&self.cluster, &again), "");
    }

    fn check_through_an_upgrade(&mut self) {
        self.check();
        self.pay();
        let report = self.cluster.run(&["finalize"]);
        assert!(report.contains(&format!("at version {}", ClusterVersion::LATEST)), "{report}");
        self.pay();
        self.cluster.run(&["stop"]);
        self.cluster.run(&["start"]);
        self.pay();
        self.check();
        if self.version >= 1 {
            if self.is_restored {
                let why = "SELECT max(error) FROM shardline_expiry WHERE table_name = 'tickets'";
                eventually("it is paused", || answer(&self.cluster, why).contains("restored"));
                let resume = "SELECT shardline_resume_expiry('tickets');
                    ALTER TABLE tickets SET (ttl_expiration_expression = 'until')";
                assert_eq!(answer(&self.cluster, resume), "");
            }
            assert_eq!(answer(&self.cluster, "INSERT INTO tickets VALUES (2, '2000-01-01')"), "");
            eventually("the row expires", || answer(&self.cluster, "TABLE expired") == "2");
            assert_eq!(answer(&self.cluster, "TABLE tickets"), "1");
        }
        if self.version >= 4 {
            let why = "SELECT max(error) FROM shardline_expiry WHERE table_name = 'held'";
            eventually("the pause is kept", || answer(&self.cluster, why).contains("is paused"));
        }
        if self.version >= 6 {
            self.check_permissions_to_expire();
            self.check_limits();
        }
    }

    /// The slot is older than any payment and has never been read, so it must give each one once.
    fn check_slot(&self) {
        let mut awaited = self.ledger();
        let read = async {
            let address = self.cluster.sql_address(2);
            let mut consumer = Consumer::connect(&address, "shardline", "shardline").await?;
            consumer.start("archive", "archive", 0).await?;
            while !awaited.is_empty() {
                consumer.acknowledge(0).await?;
                let Event::Transaction(transaction) = consumer.next().await? else { continue };
                for change in transaction.changes {
                    let request = change.new.unwrap()[0].as_ref().unwrap().parse()?;
                    assert!(awaited.remove(&request), "{request} was sent twice, or never paid");
                }
            }
            anyhow::Ok(())
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let patience = std::time::Duration::from_secs(120);
        let ended = runtime.block_on(async { tokio::time::timeout(patience, read).await });
        ended.unwrap_or_else(|_| panic!("the slot lacks {awaited:?}")).unwrap();
    }
}

fn for_each_release(oldest: u16, test: fn(u16)) {
    std::thread::scope(|scope| {
        for version in oldest..=last_version() {
            let thread = std::thread::Builder::new().name(format!("version {version}"));
            thread.spawn_scoped(scope, move || test(version)).unwrap();
        }
    });
}

#[test]
fn each_releases_backup_is_restored() {
    for_each_release(0, |version| Kept::restore(version).check_through_an_upgrade());
}

#[test]
fn each_releases_encrypted_backup_is_restored() {
    for_each_release(FIRST_WITH_FILES, |it| Kept::restore_encrypted(it).check_through_an_upgrade());
}

#[test]
fn each_releases_cluster_has_cold_files_and_needs_its_key() {
    for_each_release(FIRST_WITH_FILES, |version| {
        let cluster = Cluster::unstarted();
        unpack(&format!("version-{version}"), "cluster", cluster.dir());
        assert!(cluster.node_dir(0).join("log/cold").read_dir().unwrap().next().is_some());
        let refusal = fail(&mut cluster.start_command());
        assert!(refusal.contains("--key-file"), "{refusal}");
    });
}

#[test]
fn the_first_releases_default_of_now_is_still_read_at_each_insert() {
    let insert = "INSERT INTO stamps DEFAULT VALUES RETURNING bare = now() AND typed = now()";
    assert_eq!(answer(&Kept::restore(0).cluster, insert), "t");
}

#[test]
fn each_releases_cluster_opens() {
    for_each_release(1, |version| {
        let mut kept = Kept::open(version);
        assert!(kept.has_counted("prepared_locks_restored"), "no transaction was in doubt");
        kept.check_through_an_upgrade();
        kept.check_slot();
    });
}

fn check_each_continuous(open: fn(u16) -> Kept) {
    for version in FIRST_WITH_ARCHIVE..=last_version() {
        let mut kept = open(version);
        kept.check_through_an_upgrade();
        kept.check_slot();
    }
}

#[test]
fn each_releases_continuous_archive_is_restored() {
    check_each_continuous(Kept::restore_archive);
}

#[test]
fn each_releases_standby_is_promoted() {
    check_each_continuous(Kept::promote);
}

/// `cluster stop` finds a node by that lock.
#[test]
fn a_node_holds_its_directory_while_a_restore_restarts_it() {
    use rustix::process::{Flock, FlockType, fcntl_getlk};

    let cluster = Cluster::start(1);
    let files = cluster.dir().join("continuous");
    unpack("continuous-5", "continuous", &files);
    let pid = fs::File::open(cluster.node_dir(0).join("pid")).unwrap();
    let mut restore = shardline();
    restore.args(["restore", &cluster.sql_address(0), "--from"]).arg(files.join("archive"));
    restore.arg("--key-file").arg(files.join("key"));
    let mut times_free = 0;
    std::thread::scope(|scope| {
        let restoring = scope.spawn(|| succeed(&mut restore));
        while !restoring.is_finished() {
            let holder = fcntl_getlk(&pid, &Flock::from(FlockType::WriteLock)).unwrap();
            times_free += u32::from(holder.is_none());
            std::thread::sleep(std::time::Duration::from_micros(200));
        }
    });
    assert!(cluster.messages(0).contains("starting again"));
    assert_eq!(times_free, 0);
}

/// Its original gives the same LSNs otherwise.
#[test]
fn the_heir_of_a_cluster_below_version_6_has_a_gap_in_its_lsns() {
    let unbroken = Cluster::start(1);
    for heir in [Kept::restore_archive, Kept::promote] {
        let lsn = answer(&heir(5).cluster, "SELECT pg_current_wal_lsn()");
        let sql = format!("SELECT shardline_lsn_time('{lsn}') > now() + '7 days'");
        assert_eq!(answer(&unbroken, &sql), "t");
    }
}
