//! Rolls a loaded cluster from the previous release to this one, back, and forward again, and then
//! finalizes it. `make test-upgrade` builds that release and runs this.

mod archives;
mod expiry;
mod guards;
#[path = "../harness/mod.rs"]
mod harness;
mod subscribing;
mod unfinalized;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::path::{Path, PathBuf};

use harness::{Cluster, Payments, Record, ask, eventually, fail, succeed};
use postgres::SimpleQueryMessage;
use postgres::error::SqlState;
use rustix::process::Signal;
use shardline_replication::Release;

const NODES: [u16; 4] = [0, 1, 2, 3];

struct Upgrade {
    cluster: Cluster,
    /// The schemas that have been made, and what using each of them must give.
    schemas: Vec<&'static str>,
    answers: Vec<Vec<Option<String>>>,
    /// Of every payment so far.
    record: Record,
}

impl Upgrade {
    fn start(old: &Path) -> Upgrade {
        let flags = ["--partitions", "32", "--", "--checkpoint-bytes", "256KiB"];
        let cluster = Cluster::start_by(old, NODES.len() as u16, &flags);
        Payments::create_tables(&cluster);
        let tables = "CREATE TABLE stops (line int, id int, visits int, PRIMARY KEY (line, id));
            INSERT INTO stops SELECT id % 2, id, 0 FROM generate_series(1, 5000) id;
            CREATE PUBLICATION of_stops FOR TABLE stops; CREATE TABLE draws (id serial PRIMARY KEY)";
        cluster.connect(0).batch_execute(tables).unwrap();
        let (schemas, answers, record) = Default::default();
        let mut test = Upgrade { cluster, schemas, answers, record };
        test.make_objects("by_old", 0);
        test
    }

    fn make_objects(&mut self, schema: &'static str, node: u16) {
        let mut client = self.cluster.connect(node);
        client
            .batch_execute(&format!("CREATE SCHEMA {schema}; SET search_path = {schema}"))
            .unwrap();
        client.batch_execute(include_str!("objects.sql")).unwrap();
        self.schemas.push(schema);
        if self.answers.is_empty() {
            self.answers = self.use_objects(schema, node);
        }
    }

    fn use_objects(&self, schema: &str, node: u16) -> Vec<Vec<Option<String>>> {
        self.run(node, &format!("SET search_path = {schema}; {}", include_str!("use.sql")))
    }

    /// The formats of cluster version 4 that `use.sql` cannot reach, since it rolls back.
    fn commit_what_is_gated(&self, node: u16) {
        for sql in [
            "UPDATE stops SET visits = visits + 1",
            "BEGIN; ALTER PUBLICATION of_stops DROP TABLE stops; COMMIT",
            "ALTER PUBLICATION of_stops ADD TABLE stops",
            "INSERT INTO draws SELECT FROM generate_series(1, 50)",
        ] {
            self.run(node, sql);
        }
        let counts = self.run(node, "SELECT count(*) FROM stops GROUP BY visits");
        assert_eq!(counts, [[Some("5000".into())]]);
        let error = self
            .cluster
            .connect(node)
            .batch_execute("INSERT INTO stops VALUES (1, 1)")
            .unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::UNIQUE_VIOLATION));
    }

    fn run(&self, node: u16, sql: &str) -> Vec<Vec<Option<String>>> {
        let mut messages = Vec::new();
        // A block loses its locks if a busy machine makes a partition fail over.
        eventually("the block ends", || match self.cluster.connect(node).simple_query(sql) {
            Err(error) if error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => false,
            result => {
                messages = result.unwrap();
                true
            }
        });
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        });
        rows.map(|row| (0..row.len()).map(|at| row.get(at).map(String::from)).collect()).collect()
    }

    /// Asks each node, whichever release it runs, for what either release has written.
    fn check(&self) {
        let mut holders = NODES.map(|node| self.cluster.connect(node));
        for (key, holder) in holders.iter_mut().enumerate() {
            holder.batch_execute(&format!("SELECT pg_advisory_lock({key})")).unwrap();
        }
        for node in NODES {
            self.record.check_none_failed(&self.cluster, node);
            for schema in &self.schemas {
                assert_eq!(self.use_objects(schema, node), self.answers, "{schema} on {node}");
            }
            self.commit_what_is_gated(node);
            eventually("a node sees the sessions of all", || {
                let sql = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND granted";
                self.cluster.connect(node).query(sql, &[]).unwrap().len() == NODES.len()
            });
        }
    }

    /// Through a node of this release, whichever the coordinator runs.
    fn check_columns_are_not_mistaken(&self, node: u16) {
        let (mut client, mut admin) = (self.cluster.connect(node), self.cluster.connect(node));
        let create = "CREATE TABLE entries (id int PRIMARY KEY, debit int, credit int)";
        admin.batch_execute(create).unwrap();
        let select = client.prepare("SELECT * FROM entries WHERE id = 1").unwrap();
        let mut copy = client.copy_in("COPY entries FROM STDIN").unwrap();
        copy.write_all(b"1\t500\t0\n").unwrap();
        admin.batch_execute("ALTER TABLE entries DROP debit, ADD fee int").unwrap();
        assert_eq!(copy.finish().unwrap_err().code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
        let error = client.query(&select, &[]).unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
    }

    /// Does something while payments go through all nodes but one.
    fn under_load(&mut self, spared: u16, act: impl FnOnce(&Cluster)) {
        let others = Vec::from_iter(NODES.into_iter().filter(|&node| node != spared));
        let payments = Payments::start(&self.cluster, &others);
        act(&self.cluster);
        self.cluster.wait();
        payments.await_more();
        let Record { acknowledged, refused, errors } = payments.finish();
        self.record.acknowledged.extend(acknowledged);
        self.record.refused.extend(refused);
        self.record.errors.extend(errors);
    }

    /// As the operator is told to.
    fn roll(&mut self, nodes: &[u16], program: &Path) {
        for &node in nodes {
            self.under_load(node, |cluster| {
                cluster.run(&["drain", "--node", &node.to_string()]);
                restart(cluster, node, program);
            });
        }
        self.check();
    }

    /// With no drain, so that the node replays a full log and its partitions fail over.
    fn crash_into(&mut self, nodes: &[u16], program: &Path) {
        for &node in nodes {
            self.under_load(node, |cluster| {
                cluster.kill(node);
                restart(cluster, node, program);
            });
        }
        self.check();
    }

    /// What each node takes the cluster version to be.
    fn versions(&self) -> Vec<u64> {
        let report: serde_json::Value =
            serde_json::from_str(&self.cluster.run(&["status", "--json"])).unwrap();
        let answers = report["answers"].as_array().unwrap();
        answers.iter().map(|status| status["version"].as_u64().unwrap()).collect()
    }
}

fn previous_release() -> PathBuf {
    std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary").into()
}

/// The one before that, which cannot run beside this release.
fn older_release() -> PathBuf {
    std::env::var_os("OLDER_RELEASE").expect("the path of its binary").into()
}

/// And the one before that again.
fn oldest_release() -> PathBuf {
    std::env::var_os("OLDEST_RELEASE").expect("the path of its binary").into()
}

fn restart(cluster: &Cluster, node: u16, program: &Path) {
    succeed(&mut cluster.command_by(program, &["restart", "--node", &node.to_string()]));
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_loaded_cluster_rolls_forward_and_back_and_is_finalized() {
    let (old, new) = (&previous_release(), Path::new(harness::PROGRAM));
    let mut test = Upgrade::start(old);
    let (before, latest) =
        (test.versions(), shardline_replication::ClusterVersion::LATEST.0.into());
    // Just after a release has been named, there is nothing to finalize.
    let is_newer = before[0] < latest;

    test.roll(&[0, 1], new);
    test.make_objects("by_new", 0);
    test.check_columns_are_not_mistaken(0);
    if is_newer {
        let refusal = fail(&mut test.cluster.command(&["finalize"]));
        assert!(refusal.contains("needs a newer release on node-2, node-3"), "{refusal}");
    }
    test.crash_into(&[2, 3], new);
    assert_eq!(test.cluster.run(&["status"]).contains("cluster finalize"), is_newer);

    test.crash_into(&[0, 1], old);
    test.roll(&[2, 3], old);
    assert_eq!(test.versions(), before);

    test.roll(&NODES, new);
    assert_eq!(test.versions(), before);
    test.under_load(0, |cluster| drop(cluster.run(&["finalize"])));
    assert_eq!(test.versions(), [latest; 4]);
    test.check();

    test.cluster.run(&["stop"]);
    if is_newer {
        let refusal = fail(&mut test.cluster.command_by(old, &["restart", "--node", "3"]));
        assert!(refusal.contains("cannot use the log") && refusal.contains("too old"), "{refusal}");
    }
    test.cluster.run(&["start"]);
    test.cluster.wait();
    if is_newer {
        test.cluster.kill(3);
        std::fs::remove_dir_all(test.cluster.node_dir(3)).unwrap();
        let heard = test.cluster.messages(3).len();
        restart(&test.cluster, 3, old);
        eventually("it is refused", || test.cluster.messages(3)[heard..].contains("too old"));
        let config = format!("host=127.0.0.1 port={} user=shardline", test.cluster.sql_port(3));
        assert!(postgres::Client::connect(&config, postgres::NoTls).is_err());
        test.crash_into(&[3], new);
    }
    assert_eq!(test.versions(), [latest; 4]);
    test.check();
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_lost_slot_that_is_dropped_before_finalizing_leaves_a_pause() {
    let flags = ["--partitions", "2", "--", "--max-feed-bytes", "200KiB"];
    let cluster = Cluster::start_by(&previous_release(), 1, &flags);
    cluster.run(&["stop"]);
    cluster.run(&["start"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (at timestamptz PRIMARY KEY, memo text)
        WITH (ttl_expiration_expression = 'at'); CREATE PUBLICATION p FOR TABLE t";
    client.batch_execute(schema).unwrap();
    client.batch_execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')").unwrap();
    eventually("the slot is lost", || {
        client.batch_execute("INSERT INTO t VALUES (now(), repeat('x', 5000))").unwrap();
        ask(client, "SELECT wal_status FROM pg_replication_slots") == "lost"
    });
    client.batch_execute("SELECT pg_drop_replication_slot('s')").unwrap();
    let rows = ask(client, "SELECT count(*) FROM t");
    cluster.run(&["finalize"]);
    client.batch_execute("ALTER TABLE t SET (ttl_expiration_expression = 'at')").unwrap();
    eventually("it is paused", || {
        ask(client, "SELECT max(error) FROM shardline_expiry").contains("shardline_resume_expiry")
    });
    assert_eq!(ask(client, "SELECT count(*) FROM t"), rows);
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_cluster_that_was_killed_under_load_is_opened_by_this_release_alone() {
    open_after_a_kill(&previous_release());
}

/// `OLDER_RELEASE` may name any earlier release for this.
#[test]
#[ignore = "run by make test-upgrade"]
fn an_older_cluster_is_not_joined_but_is_opened_after_a_kill() {
    open_after_a_kill(&older_release());
}

#[test]
#[ignore = "run by make test-upgrade"]
fn an_old_nodes_greeting_stops_a_new_one_only_while_it_runs() {
    let cluster = Cluster::start_by(&older_release(), 3, &[]);
    let exchange = |node: u16, sent: &[u8]| {
        let peer_port = cluster.sql_port(node).midpoint(cluster.http_port(node));
        let mut socket = TcpStream::connect(("127.0.0.1", peer_port)).unwrap();
        socket.write_all(sent).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        let mut greeting = Vec::new();
        socket.read_to_end(&mut greeting).unwrap();
        greeting
    };
    let last_greeting = exchange(0, &[]);

    // The new node finds nobody as it starts.
    cluster.signal(0, Signal::STOP);
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    cluster.restart(1);
    cluster.signal(0, Signal::CONT);
    eventually("it stops", || cluster.messages(1).contains("cannot run beside it"));

    cluster.kill(0);
    cluster.restart(2);
    exchange(2, &last_greeting);
    eventually("it goes on", || cluster.messages(2).contains("no longer answers"));
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    cluster.wait();
    assert!(!cluster.messages(2).contains("cannot run beside it"));
}

fn open_after_a_kill(old: &Path) {
    let own = Release::default();
    let mut test = Upgrade::start(old);
    if test.versions()[0] < own.oldest.0.into() {
        test.under_load(1, |cluster| {
            cluster.kill(1);
            let refusal = fail(&mut cluster.command(&["restart", "--node", "1"]));
            assert!(refusal.contains("cannot run beside it"), "{refusal}");
            restart(cluster, 1, old);
        });
        test.record.check_none_failed(&test.cluster, 1);
    }

    let payments = Payments::start(&test.cluster, &NODES);
    NODES.into_iter().for_each(|node| test.cluster.signal(node, Signal::STOP));
    NODES.into_iter().for_each(|node| test.cluster.kill(node));
    let interrupted = payments.finish();
    // Too few for a recovery, so the logs list incarnations that no epoch names.
    for program in [old, Path::new(harness::PROGRAM)] {
        [3, 1].into_iter().for_each(|node| restart(&test.cluster, node, program));
        [3, 1].into_iter().for_each(|node| test.cluster.kill(node));
    }

    test.cluster.run(&["start"]);
    test.cluster.wait();
    assert_eq!(test.versions(), [u64::from(own.oldest.0); 4]);
    interrupted.check(&test.cluster, 0);
    test.check();
    test.under_load(0, |cluster| drop(cluster.run(&["finalize"])));
    assert_eq!(test.versions(), [u64::from(own.latest.0); 4]);
    interrupted.check(&test.cluster, 0);
    test.check();
}
