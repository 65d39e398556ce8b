//! The change feed has every committed change once, in a serial order, whatever fails meanwhile.

mod permission;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustix::process::Signal;
use shardline_client::feed::{Change, Consumer, Event, ServerError, Transaction, Tuple};
use tokio::runtime::{Builder, Runtime};

use crate::harness::{Clock, Cluster, Payments, ask, eventually};

const PATIENCE: Duration = Duration::from_secs(120);

/// A replication connection. Its errors are SQLSTATEs, or `lost`.
struct Reader(Runtime, Consumer);

fn code(error: anyhow::Error) -> String {
    error.downcast_ref::<ServerError>().map_or("lost".into(), |it| it.code.clone())
}

impl Reader {
    fn connect(cluster: &Cluster, node: u16) -> Reader {
        Reader::connect_to(cluster, node, "shardline")
    }

    fn connect_to(cluster: &Cluster, node: u16, database: &str) -> Reader {
        let (runtime, address) = (
            Builder::new_current_thread().enable_all().build().unwrap(),
            cluster.sql_address(node),
        );
        let consumer = runtime.block_on(Consumer::connect(&address, "shardline", database));
        Reader(runtime, consumer.unwrap())
    }

    /// Waits until the slot is free. It reads the publication of its own name.
    fn of(cluster: &Cluster, node: u16, slot: &str, position: u64) -> Reader {
        let mut reader = Reader::connect(cluster, node);
        eventually("the slot is free", || match reader.start(slot, position) {
            Err(code) if code == "55006" || code == "40001" => false,
            started => started.map(|()| true).unwrap(),
        });
        reader
    }

    fn query(&mut self, text: &str) -> Result<Vec<Tuple>, String> {
        self.0.block_on(self.1.query(text)).map_err(code)
    }

    fn start(&mut self, slot: &str, position: u64) -> Result<(), String> {
        self.0.block_on(self.1.start(slot, slot, position)).map_err(code)
    }

    fn event(&mut self) -> Result<Event, String> {
        self.0.block_on(self.1.next()).map_err(code)
    }

    fn next(&mut self) -> Result<Transaction, String> {
        let began = std::time::Instant::now();
        loop {
            assert!(began.elapsed() < PATIENCE, "no transaction has come");
            self.acknowledge(0);
            if let Event::Transaction(transaction) = self.event()? {
                return Ok(transaction);
            }
        }
    }

    fn acknowledge(&mut self, position: u64) {
        _ = self.0.block_on(self.1.acknowledge(position));
    }

    /// The next transaction in words: `t(id=1)`, `t(id=1)>(id=2)`, `-t(id=2)` or `t truncated`.
    fn next_text(&mut self) -> String {
        let text = |Change { relation, old, new, .. }: &Change| {
            let row = |row: &Tuple| {
                let pairs = relation.columns.iter().zip(row);
                let pairs = pairs.filter_map(|(name, it)| Some(format!("{name}={}", it.as_ref()?)));
                format!("({})", Vec::from_iter(pairs).join(","))
            };
            match (&relation.name, old.as_ref().map(row), new.as_ref().map(row)) {
                (table, None, None) => format!("{table} truncated"),
                (table, None, Some(new)) => format!("{table}{new}"),
                (table, Some(old), None) => format!("-{table}{old}"),
                (table, Some(old), Some(new)) => format!("{table}{old}>{new}"),
            }
        };
        Vec::from_iter(self.next().unwrap().changes.iter().map(text)).join(" ")
    }
}

fn create_slot(client: &mut postgres::Client, name: &str) {
    let create =
        format!("SELECT slot_name FROM pg_create_logical_replication_slot('{name}', 'pgoutput')");
    assert_eq!(ask(client, &create), name);
}

#[test]
fn a_stream_ends_once_its_role_may_not_replicate() {
    let cluster = Cluster::start_with(2, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    let setup = "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t;
        CREATE USER reader REPLICATION";
    client.batch_execute(setup).unwrap();
    create_slot(client, "p");
    let mut reader = Reader::connect(&cluster, 1);
    reader.query("SET SESSION AUTHORIZATION reader").unwrap();
    reader.start("p", 0).unwrap();
    client.batch_execute("INSERT INTO t VALUES (1)").unwrap();
    assert_eq!(reader.next_text(), "t(id=1)");
    client.batch_execute("DROP ROLE reader").unwrap();
    client.batch_execute("INSERT INTO t VALUES (2)").unwrap();
    assert_eq!(reader.next().err().as_deref(), Some("42501"));
}

#[test]
fn a_stream_gives_no_row_that_policies_could_hide_from_its_role() {
    let cluster = Cluster::start_with(2, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    let setup = "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t;
        CREATE USER reader REPLICATION";
    client.batch_execute(setup).unwrap();
    create_slot(client, "p");
    let changes = "INSERT INTO t VALUES (1); ALTER TABLE t ENABLE ROW LEVEL SECURITY";
    client.batch_execute(changes).unwrap();
    let first = || {
        let mut reader = Reader::connect(&cluster, 1);
        reader.query("SET SESSION AUTHORIZATION reader").unwrap();
        eventually("the slot is free", || reader.start("p", 0).is_ok());
        reader.next().map(|it| it.changes.len())
    };
    assert_eq!(first(), Err("42501".into()));
    client.batch_execute("ALTER ROLE reader BYPASSRLS").unwrap();
    assert_eq!(first(), Ok(1));
}

#[test]
fn a_stream_gives_no_row_that_was_written_under_the_policies_of_a_former_parent() {
    let cluster = Cluster::start_with(2, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    let setup = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF t DEFAULT; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE PUBLICATION p FOR TABLE part; CREATE USER reader REPLICATION";
    client.batch_execute(setup).unwrap();
    create_slot(client, "p");
    client.batch_execute("INSERT INTO t VALUES (1)").unwrap();
    client.batch_execute("ALTER TABLE t DETACH PARTITION part").unwrap();
    let mut reader = Reader::connect(&cluster, 1);
    reader.query("SET SESSION AUTHORIZATION reader").unwrap();
    reader.start("p", 0).unwrap();
    assert_eq!(reader.next().err().as_deref(), Some("42501"));
}

#[test]
fn each_kind_of_write_arrives_as_it_was_made() {
    let cluster = Cluster::start_with(3, &["--partitions", "5"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * id) STORED);
        CREATE TABLE child (id int PRIMARY KEY, t int REFERENCES t ON DELETE CASCADE);
        CREATE TABLE fares (id int PRIMARY KEY, n int); SELECT create_reference_table('fares');
        CREATE TABLE heap (n int); CREATE TABLE private (id int);
        CREATE TABLE some_of (id int PRIMARY KEY, n int, secret int);
        CREATE TABLE days (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (10);
        CREATE TABLE late PARTITION OF days DEFAULT;
        CREATE PUBLICATION p FOR TABLE t, child, fares, heap, days, some_of (id, n) WHERE (n > 0)";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    let steps = [
        ("INSERT INTO t VALUES (3, 0), (1, 0), (2, 0)", "t(id=3,n=0) t(id=1,n=0) t(id=2,n=0)"),
        ("INSERT INTO private VALUES (1); BEGIN; INSERT INTO t VALUES (9, 9); ROLLBACK", ""),
        (
            "UPDATE t SET n = n + 5 WHERE id = 2; UPDATE t SET n = 7 WHERE id = 1; UPDATE t SET n = n + 1 WHERE id = 2",
            "t(id=2,n=5) t(id=1,n=7) t(id=2,n=6)",
        ),
        (
            "BEGIN; INSERT INTO child VALUES (4, 3); SAVEPOINT s; DELETE FROM t; ROLLBACK TO s;
             INSERT INTO t VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1; COMMIT",
            "child(id=4,t=3) t(id=3,n=1)",
        ),
        ("DELETE FROM t WHERE id = 3", "-t(id=3) -child(id=4)"),
        ("UPDATE t SET id = 5 WHERE id = 2", "t(id=2)>(id=5,n=6)"),
        (
            "INSERT INTO fares VALUES (1, 1); UPDATE fares SET n = 2",
            "fares(id=1,n=1) fares(id=1,n=2)",
        ),
        ("INSERT INTO heap VALUES (1)", "heap(n=1)"),
        ("ALTER TABLE heap REPLICA IDENTITY FULL; UPDATE heap SET n = 2", "heap(n=1)>(n=2)"),
        (
            "INSERT INTO heap VALUES (3); TRUNCATE heap, private; ALTER TABLE heap RENAME n TO m; INSERT INTO heap VALUES (4)",
            "heap(n=3) heap truncated heap(m=4)",
        ),
        (
            "ALTER TABLE heap ALTER m TYPE text USING m || '!', ADD extra int DEFAULT 1; DELETE FROM heap",
            "-heap(m=4!,extra=1)",
        ),
        ("INSERT INTO some_of VALUES (1, 0, 0); UPDATE some_of SET n = 1", "some_of(id=1,n=1)"),
        ("UPDATE some_of SET n = 0", "-some_of(id=1)"),
        (
            "INSERT INTO days VALUES (1); UPDATE days SET id = 11",
            "early(id=1) -early(id=1) late(id=11)",
        ),
        (
            "TRUNCATE days; INSERT INTO days VALUES (11)",
            "early truncated late truncated late(id=11)",
        ),
        ("ALTER PUBLICATION p SET (publish_via_partition_root); DELETE FROM days", "-days(id=11)"),
        ("TRUNCATE days", "days truncated"),
        ("ALTER PUBLICATION p ADD TABLE private; INSERT INTO private VALUES (2)", "private(id=2)"),
        ("ALTER PUBLICATION p SET (publish = 'insert'); DELETE FROM private; DROP TABLE heap", ""),
        ("INSERT INTO private VALUES (3)", "private(id=3)"),
    ];
    // One reads as the writes are made, and the other once the schema is no longer what it was.
    let mut early = Reader::of(&cluster, 1, "p", 0);
    for (sql, expected) in steps {
        client.batch_execute(sql).unwrap();
        if !expected.is_empty() {
            assert_eq!(early.next_text(), expected, "{sql}");
        }
    }
    drop(early);
    let mut late = Reader::of(&cluster, 2, "p", 0);
    for (sql, expected) in steps.into_iter().filter(|(_, expected)| !expected.is_empty()) {
        assert_eq!(late.next_text(), expected, "{sql}");
    }
}

#[test]
fn a_subscriber_is_sent_only_what_it_can_use() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, about regclass, types regtype[]);
        CREATE TABLE derived (n int, id int GENERATED ALWAYS AS (2 * n) STORED PRIMARY KEY);
        CREATE TABLE stays (id int PRIMARY KEY, days int4range, EXCLUDE USING gist (days WITH &&));
        INSERT INTO t VALUES (1), (2); INSERT INTO stays VALUES (1, '[1,2)'), (2, '[2,4)');
        CREATE PUBLICATION whole FOR ALL TABLES;
        CREATE PUBLICATION kept FOR TABLE t (id) WITH (publish = 'insert, update')";
    client.batch_execute(schema).unwrap();
    let [mut whole, mut kept] = ["whole", "kept"].map(|name| {
        create_slot(client, name);
        Reader::of(&cluster, 0, name, 0)
    });
    let sorted = |text: String| BTreeSet::from_iter(text.split(' ').map(String::from));

    client.batch_execute("UPDATE t SET id = id + 1").unwrap();
    assert_eq!(sorted(whole.next_text()), sorted("-t(id=1) -t(id=2) t(id=2) t(id=3)".into()));
    assert_eq!(sorted(kept.next_text()), sorted("t(id=1)>(id=2) t(id=2)>(id=3)".into()));
    client.batch_execute("INSERT INTO t VALUES (9, 't', '{int4,NULL}'::regtype[])").unwrap();
    assert_eq!(whole.next_text(), "t(id=9,about=public.t,types={integer,NULL})");
    client.batch_execute("UPDATE stays SET days = int4range(2 * id, 2 * id + 1)").unwrap();
    assert_eq!(whole.next_text().matches("-stays").count(), 2);
    client.batch_execute("CREATE TABLE made AS SELECT 1 AS n").unwrap();
    assert_eq!(whole.next_text(), "made(n=1)");
    assert_eq!(ask(client, "DELETE FROM derived"), "42P10");
    client.batch_execute("CREATE TABLE bare (); INSERT INTO bare DEFAULT VALUES").unwrap();
    let copied = std::io::read_to_string(client.copy_out("COPY bare TO STDOUT").unwrap());
    assert_eq!(copied.unwrap(), "\n");
    // This is how PostgreSQL asks for a column list.
    let list = "SELECT CASE WHEN relid = 0 THEN NULL ELSE attrs END
        FROM pg_get_publication_tables('kept')";
    assert_eq!(ask(client, list), "1");
}

/// A copy of the tables of [`Payments`], which checks each transaction against what it has.
#[derive(Default)]
struct Books {
    balances: BTreeMap<i64, i64>,
    ledger: BTreeSet<i64>,
    position: u64,
}

fn number(row: &Tuple, column: usize) -> i64 {
    row[column].as_ref().unwrap().parse().unwrap()
}

impl Books {
    fn apply(&mut self, transaction: Transaction) {
        assert!(transaction.end > self.position, "a transaction has come twice");
        self.position = transaction.end;
        let [entry, debit, credit] = &transaction.changes[..] else { panic!("{transaction:?}") };
        assert!(self.ledger.insert(number(entry.new.as_ref().unwrap(), 0)));
        for (change, amount) in [(debit, -1), (credit, 1)] {
            let (old, new) = (change.old.as_ref().unwrap(), change.new.as_ref().unwrap());
            assert_eq!(self.balances.insert(number(new, 0), number(new, 1)), Some(number(old, 1)));
            assert_eq!(number(new, 1), number(old, 1) + amount);
        }
    }

    fn follow(&mut self, reader: &mut Reader, count: usize) {
        (0..count).for_each(|_| self.apply(reader.next().unwrap()));
    }
}

#[test]
fn nothing_is_lost_or_repeated_through_failovers_moves_and_restarts() {
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    Payments::create_tables(&cluster);
    let schema = "ALTER TABLE accounts REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR ALL TABLES";
    cluster.connect(0).batch_execute(schema).unwrap();
    let payments = Payments::start(&cluster, &[0, 1]);

    let (mut reader, mut books) = (Reader::connect(&cluster, 3), Books::default());
    let slot = reader.query("CREATE_REPLICATION_SLOT p LOGICAL pgoutput").unwrap().remove(0);
    payments.await_more();
    let mut copier = Reader::connect(&cluster, 2);
    copier
        .query(&format!("BEGIN; SET TRANSACTION SNAPSHOT '{}'", slot[2].as_ref().unwrap()))
        .unwrap();
    books.ledger.extend(copier.query("TABLE ledger").unwrap().iter().map(|it| number(it, 0)));
    reader.start("p", 0).unwrap();
    let accounts = copier.query("TABLE accounts").unwrap();
    books.balances.extend(accounts.iter().map(|it| (number(it, 0), number(it, 1))));
    drop(copier);

    books.follow(&mut reader, 500);
    cluster.kill(2);
    payments.await_more();
    cluster.restart(2);
    books.follow(&mut reader, 500);
    cluster.wait();
    // The consumer's own node dies, and it says where it was.
    reader.acknowledge(books.position);
    cluster.kill(3);
    let mut reader = Reader::of(&cluster, 2, "p", books.position);
    cluster.restart(3);
    books.follow(&mut reader, 500);
    // The consumer dies, and relies on the slot.
    reader.acknowledge(books.position);
    let saved = format!(
        "SELECT confirmed_flush_lsn - '0/0' = {} FROM pg_replication_slots",
        books.position
    );
    eventually("the position is saved", || ask(&mut cluster.connect(0), &saved) == "t");
    drop(reader);
    payments.finish().check(&cluster, 0);
    cluster.wait();
    (0..4).for_each(|node| cluster.kill(node));
    cluster.run(&["start"]);

    let client = &mut cluster.connect(1);
    let count: usize = ask(client, "SELECT count(*) FROM ledger").parse().unwrap();
    books.follow(&mut Reader::of(&cluster, 0, "p", 0), count - books.ledger.len());
    let balances = client.query("TABLE accounts", &[]).unwrap();
    assert_eq!(books.balances, balances.iter().map(|it| (it.get(0), it.get(1))).collect());
}

#[test]
fn nothing_is_lost_or_repeated_through_splits() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    Payments::create_tables(&cluster);
    let client = &mut cluster.connect(0);
    let schema = "ALTER TABLE accounts REPLICA IDENTITY FULL;
                  CREATE PUBLICATION early FOR ALL TABLES; CREATE PUBLICATION late FOR ALL TABLES";
    client.batch_execute(schema).unwrap();
    ["early", "late"].into_iter().for_each(|slot| create_slot(client, slot));
    let accounts = client.query("TABLE accounts", &[]).unwrap();
    let early = Reader::of(&cluster, 0, "early", 0);

    let payments = Payments::start(&cluster, &[0]);
    cluster.run(&["add", "--count", "2"]);
    cluster.wait();
    payments.await_more();
    let record = payments.finish();
    record.check_none_failed(&cluster, 1);
    assert_eq!(ask(client, "SELECT count(*) FROM shardline_partitions"), "16");
    for mut reader in [early, Reader::of(&cluster, 2, "late", 0)] {
        let mut books = Books::default();
        books.balances.extend(accounts.iter().map(|it| (it.get::<_, i64>(0), it.get::<_, i64>(1))));
        books.follow(&mut reader, record.acknowledged.len());
    }
}

#[test]
fn a_slot_has_one_user_who_has_the_right() {
    let cluster = Cluster::start_with(3, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (n int); CREATE ROLE plain CREATEROLE").unwrap();
    let (mut one, mut other) = (Reader::connect(&cluster, 1), Reader::connect(&cluster, 2));
    one.query("CREATE_REPLICATION_SLOT p LOGICAL pgoutput (SNAPSHOT 'nothing')").unwrap();
    assert_eq!(one.start("p", 0).unwrap_err(), "42704");
    client.batch_execute("CREATE PUBLICATION p FOR TABLE t; INSERT INTO t VALUES (1)").unwrap();
    assert_eq!(one.start("p", u64::MAX).unwrap_err(), "22023");
    one.start("p", 0).unwrap();
    assert_eq!(one.next_text(), "t(n=1)");
    assert_eq!(other.start("p", 0).unwrap_err(), "55006");
    other.query("CREATE_REPLICATION_SLOT brief TEMPORARY LOGICAL pgoutput").unwrap();
    let slots = "SELECT string_agg(concat(slot_name, active, temporary), ' ' ORDER BY slot_name)
        FROM pg_replication_slots";
    let steps = [
        (slots, "brieftt ptf"),
        ("SELECT count(flush_lag) FROM pg_stat_replication", "2"),
        ("DELETE FROM t", "55000"),
        (
            "CREATE PUBLICATION q FOR TABLE t WHERE (n > 0); ALTER TABLE t ALTER n TYPE text",
            "0A000",
        ),
        ("CREATE PUBLICATION q FOR TABLE t (n); ALTER TABLE t DROP n", "2BP01"),
        ("CREATE PUBLICATION q FOR TABLE t WHERE (n > random())", "0A000"),
        ("CREATE PUBLICATION q; ALTER PUBLICATION q OWNER TO plain; DROP ROLE plain", "2BP01"),
        ("SELECT pg_drop_replication_slot('p')", "55006"),
        ("SELECT pg_drop_replication_slot('none')", "42704"),
        ("SELECT pg_create_logical_replication_slot('Q', 'pgoutput')", "42602"),
        ("SELECT pg_create_logical_replication_slot('q', 'wal2json')", "0A000"),
        ("SET ROLE plain; SELECT pg_create_logical_replication_slot('q', 'pgoutput')", "42501"),
        ("SET ROLE plain; CREATE ROLE reader REPLICATION", "42501"),
        ("SET ROLE plain; CREATE PUBLICATION q", "42501"),
        ("SET ROLE plain; DROP PUBLICATION p", "42501"),
        (
            "SELECT pg_terminate_backend(active_pid, 9000) FROM pg_replication_slots WHERE temporary",
            "t",
        ),
        (slots, "ptf"),
    ];
    for (sql, expected) in steps {
        assert_eq!(ask(client, sql), expected, "{sql}");
    }
    create_slot(client, "brief");
    assert_eq!(
        ask(client, "SELECT pg_create_logical_replication_slot('brief', 'pgoutput')"),
        "42710"
    );
    drop(one);
    Reader::connect(&cluster, 2).query("DROP_REPLICATION_SLOT p WAIT").unwrap();
    assert_eq!(ask(client, slots), "briefff");
}

#[test]
fn an_open_transaction_that_makes_a_slot_holds_up_no_other() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let (client, other) = (&mut cluster.connect(0), &mut cluster.connect(0));
    client.batch_execute("CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t").unwrap();
    create_slot(client, "p");
    let brief = "SELECT pg_create_logical_replication_slot('brief', 'pgoutput', true);
        SELECT pg_advisory_unlock_all()";
    for sql in [brief, "DISCARD ALL", "BEGIN"] {
        client.batch_execute(sql).unwrap();
    }
    create_slot(client, "open");
    let slots = "SELECT string_agg(slot_name, ' ' ORDER BY slot_name) FROM pg_replication_slots";
    assert_eq!(ask(client, slots), "brief open p");
    assert_eq!(ask(other, slots), "brief p");
    // Long enough for the trimming to come by.
    other.batch_execute("SELECT pg_sleep(7); INSERT INTO t VALUES (1)").unwrap();
    assert_eq!(Reader::of(&cluster, 0, "p", 0).next_text(), "t(n=1)");
}

#[test]
fn slots_share_a_table() {
    let cluster = Cluster::start_with(2, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    for share in 0..3 {
        let filter = format!("shardline_share(id, 3) = {share}");
        client
            .batch_execute(&format!("CREATE PUBLICATION p{share} FOR TABLE t WHERE ({filter})"))
            .unwrap();
        create_slot(client, &format!("p{share}"));
    }
    client.batch_execute("INSERT INTO t SELECT generate_series(1, 9000)").unwrap();
    let all = (0..3).map(|share| Reader::of(&cluster, 1, &format!("p{share}"), 0).next().unwrap());
    let mut ids =
        Vec::from_iter(all.flat_map(|it| it.changes).map(|it| number(&it.new.unwrap(), 0)));
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(1..=9000));
}

#[test]
fn a_table_is_not_truncated_while_a_share_of_it_would_be_sent_that() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema =
        "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE t (id int REFERENCES parent);
        CREATE PUBLICATION p FOR TABLE t WHERE (id > 0 AND shardline_share(id, 2) = 0)";
    client.batch_execute(schema).unwrap();
    for truncate in ["TRUNCATE t", "TRUNCATE parent CASCADE"] {
        assert_eq!(ask(client, truncate), "55000");
    }
    client.batch_execute("ALTER PUBLICATION p SET (publish = 'insert'); TRUNCATE t").unwrap();
}

#[test]
fn different_column_lists_stop_a_slot_only_at_a_row_and_until_they_agree() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema =
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int); CREATE TABLE u (id int);
        CREATE PUBLICATION p FOR TABLE t (id); CREATE PUBLICATION q FOR TABLE t (id), u";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    let read = || {
        let mut reader = Reader::connect(&cluster, 0);
        eventually("the slot is free", || reader.0.block_on(reader.1.start("p", "p,q", 0)).is_ok());
        reader
    };
    let mut reader = read();
    client.batch_execute("ALTER PUBLICATION p SET TABLE t (id, a, b)").unwrap();
    client.batch_execute("INSERT INTO u VALUES (1)").unwrap();
    assert_eq!(reader.next_text(), "u(id=1)");
    client.batch_execute("INSERT INTO t VALUES (2, 2, 2, 2)").unwrap();
    assert_eq!(reader.next().err().as_deref(), Some("0A000"));
    drop(reader);
    let agree =
        "ALTER PUBLICATION p SET TABLE t (id, a, c); ALTER PUBLICATION q SET TABLE t (id, a, c)";
    client.batch_execute(&format!("{agree}; INSERT INTO t VALUES (3, 3, 3, 3)")).unwrap();
    let mut reader = read();
    let sent = [(); 3].map(|()| reader.next_text());
    assert_eq!(sent, ["u(id=1)", "t(id=2,a=2)", "t(id=3,a=3,c=3)"]);
}

#[test]
fn a_stalled_consumer_loses_its_slot_and_holds_up_nobody() {
    let cluster =
        Cluster::start_with(2, &["--partitions", "2", "--", "--max-feed-bytes", "200KiB"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (note text); CREATE PUBLICATION p FOR TABLE t").unwrap();
    create_slot(client, "p");
    let mut stalled = Reader::of(&cluster, 1, "p", 0);
    eventually("the slot is lost", || {
        client.batch_execute("INSERT INTO t VALUES (random() || repeat('x', 10000))").unwrap();
        ask(client, "SELECT wal_status FROM pg_replication_slots") == "lost"
    });
    assert_eq!(std::iter::repeat_with(|| stalled.next()).find_map(Result::err).unwrap(), "55000");
    drop(stalled);
    let mut again = Reader::connect(&cluster, 0);
    eventually("the slot is refused", || again.start("p", 0).unwrap_err() == "55000");
    again.query("DROP_REPLICATION_SLOT p").unwrap();
}

#[test]
fn rows_expire_only_once_they_are_delivered() {
    let cluster = Cluster::start_with(2, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, at date); CREATE TABLE private (LIKE t);
        CREATE PUBLICATION archive FOR TABLE t WITH (publish_expiry = false);
        CREATE PUBLICATION mirror FOR TABLE t";
    client.batch_execute(schema).unwrap();
    ["archive", "mirror"].into_iter().for_each(|name| create_slot(client, name));
    resume(client, "t");
    client.batch_execute("INSERT INTO t VALUES (1, '2020-01-01'), (2, NULL)").unwrap();
    // Setting the expression starts a sweep at once, and an unpublished row shows that it has run.
    let sweep = |client: &mut postgres::Client| {
        let restart = "INSERT INTO private VALUES (1, '2020-01-01');
            ALTER TABLE private SET (ttl_expiration_expression = 'at')";
        client.batch_execute(restart).unwrap();
        eventually("a sweep has run", || ask(client, "SELECT count(*) FROM private") == "0");
        ask(client, "SELECT count(*) FROM t")
    };
    client.batch_execute("ALTER TABLE t SET (ttl_expiration_expression = 'at')").unwrap();
    let advance = |slot| {
        format!(
            "SELECT pg_replication_slot_advance('{slot}', pg_current_wal_lsn()), shardline_resume_expiry('t')"
        )
    };
    for _ in 0..2 {
        assert_eq!(sweep(client), "2");
        client.batch_execute(&advance("mirror")).unwrap();
    }
    assert_eq!(sweep(client), "2");
    let mut archive = Reader::of(&cluster, 1, "archive", 0);
    assert_eq!(archive.next_text(), "t(id=1,at=2020-01-01) t(id=2)");
    eventually("the row has expired", || {
        if let Event::Keepalive(position) = archive.event().unwrap() {
            archive.acknowledge(position);
        }
        ask(client, "SELECT count(*) FROM t") == "1"
    });
    client.batch_execute("DELETE FROM t").unwrap();
    assert_eq!(archive.next_text(), "-t(id=2)");
    assert_eq!(Reader::of(&cluster, 1, "mirror", 0).next_text(), "-t(id=1)");
}

#[test]
fn a_stream_follows_its_publication_through_a_rename() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (LIKE t);
        CREATE PUBLICATION old FOR TABLE t; CREATE PUBLICATION other FOR TABLE u";
    client.batch_execute(schema).unwrap();
    ["old", "new"].into_iter().for_each(|name| create_slot(client, name));
    let mut running = Reader::of(&cluster, 0, "old", 0);
    for sql in [
        "INSERT INTO t VALUES (1)",
        "ALTER PUBLICATION old RENAME TO new",
        "INSERT INTO t VALUES (2); INSERT INTO u VALUES (2)",
        // A publication that takes the name takes the stream too.
        "ALTER PUBLICATION other RENAME TO old",
        "INSERT INTO t VALUES (3); INSERT INTO u VALUES (3)",
    ] {
        client.batch_execute(sql).unwrap();
    }
    for expected in ["t(id=1)", "t(id=2)", "u(id=3)"] {
        assert_eq!(running.next_text(), expected);
    }
    let mut later = Reader::of(&cluster, 0, "new", 0);
    for expected in ["t(id=1)", "t(id=2)", "t(id=3)"] {
        assert_eq!(later.next_text(), expected);
    }
}

#[test]
fn a_stream_resumes_after_its_publication_is_renamed_or_dropped() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    for (name, change, later) in [
        ("renamed", "ALTER PUBLICATION renamed RENAME TO other", ""),
        ("dropped", "DROP PUBLICATION dropped", "CREATE PUBLICATION dropped FOR TABLE t"),
    ] {
        client.batch_execute(&format!("CREATE PUBLICATION {name} FOR TABLE t")).unwrap();
        create_slot(client, name);
        let first = Reader::of(&cluster, 0, name, 0);
        client.batch_execute(change).unwrap();
        let beyond = ask(client, "SELECT pg_current_wal_lsn() - '0/0'").parse().unwrap();
        drop(first);
        let mut second = Reader::of(&cluster, 0, name, beyond);
        client.batch_execute(later).unwrap();
        client.batch_execute("INSERT INTO t VALUES (1)").unwrap();
        assert_eq!(second.next_text(), "t(id=1)");
        client.batch_execute("DELETE FROM t").unwrap();
    }

    // A new slot never had that name, however often its consumer tries.
    client.batch_execute("ALTER PUBLICATION other RENAME TO old; DROP PUBLICATION old").unwrap();
    create_slot(client, "other");
    let mut reader = Reader::connect(&cluster, 0);
    for _ in 0..2 {
        assert_eq!(reader.start("other", 0).unwrap_err(), "42704");
    }
}

#[test]
fn expiry_waits_for_a_slot_whose_publication_is_renamed_or_misspelt() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (at timestamptz PRIMARY KEY) WITH (ttl_expiration_expression = 'at');
        CREATE TABLE private (at timestamptz); CREATE PUBLICATION p FOR TABLE t";
    client.batch_execute(schema).unwrap();
    for (slot, started) in [("p", Ok(())), ("misspelt", Err("42704".into()))] {
        create_slot(client, slot);
        assert_eq!(Reader::connect(&cluster, 0).start(slot, 0), started);
        if started.is_ok() {
            client.batch_execute("ALTER PUBLICATION p RENAME TO q").unwrap();
        }
        resume(client, "t");
        client.batch_execute("INSERT INTO t VALUES (now())").unwrap();
        await_sweeps(client);
        assert_eq!(ask(client, "SELECT count(*) FROM t"), "1", "{slot}");
        assert!(!why_paused(client, "t").contains("is paused"), "only the slot holds it");
        let drop = format!("SELECT pg_drop_replication_slot('{slot}')");
        eventually("the slot is free", || client.batch_execute(&drop).is_ok());
        client.batch_execute("SELECT shardline_resume_expiry('t')").unwrap();
        eventually("the row has expired", || ask(client, "SELECT count(*) FROM t") == "0");
    }
}

/// An expired row of `t`, or its child in `c`, is in the publication `p` until `change`.
fn expiry_waits_after(published: &str, change: &str) {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = format!(
        "CREATE TABLE private (at timestamptz); CREATE SCHEMA s; CREATE TABLE s.other (n int);
        CREATE TABLE whole (at timestamptz PRIMARY KEY) PARTITION BY RANGE (at);
        CREATE TABLE t PARTITION OF whole DEFAULT; CREATE PUBLICATION q FOR TABLE s.other;
        CREATE TABLE s.c (at timestamptz PRIMARY KEY REFERENCES t ON DELETE CASCADE);
        CREATE PUBLICATION p FOR {published}"
    );
    client.batch_execute(&schema).unwrap();
    create_slot(client, "p");
    drop(Reader::of(&cluster, 0, "p", 0));
    client.batch_execute("INSERT INTO t VALUES (now()); INSERT INTO s.c TABLE t").unwrap();
    client.batch_execute(change).unwrap();
    let resume = "SELECT shardline_resume_expiry(oid) FROM pg_class WHERE relname IN ('t', 'c')";
    client.batch_execute(resume).unwrap();
    client.batch_execute("ALTER TABLE t SET (ttl_expiration_expression = 'at')").unwrap();
    await_sweeps(client);
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "1", "{change}");
    assert!(!why_paused(client, "t").contains("is paused"), "only the slot holds it: {change}");
    let advance = "SELECT pg_replication_slot_advance('p', pg_current_wal_lsn())";
    eventually("the slot is free", || client.batch_execute(advance).is_ok());
    client.batch_execute(resume).unwrap();
    await_sweeps(client);
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "0", "{change}");
}

#[test]
fn expiry_waits_for_a_table_that_has_left_its_publication() {
    expiry_waits_after("TABLE t", "ALTER PUBLICATION p DROP TABLE t");
    expiry_waits_after("TABLE t", "DROP PUBLICATION p; CREATE PUBLICATION p");
    expiry_waits_after("TABLE t", "ALTER PUBLICATION p RENAME TO old; CREATE PUBLICATION p");
}

#[test]
fn expiry_waits_for_a_table_that_has_moved_out_of_its_publication() {
    expiry_waits_after("TABLE whole", "ALTER TABLE whole DETACH PARTITION t");
    expiry_waits_after("TABLES IN SCHEMA s", "ALTER TABLE s.c SET SCHEMA public");
}

/// Expiry would not wait for the rows that were published after the hour.
#[test]
fn a_block_that_unpublishes_a_table_must_commit_within_an_hour() {
    const UNPUBLISH: &str = "ALTER PUBLICATION p DROP TABLE t";
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let clock = Clock::of(&cluster, 0, 0);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t").unwrap();
    let mut now = 0;
    let mut commit_after = |seconds, steps: &[&str]| {
        ["BEGIN"].iter().chain(steps).for_each(|step| client.batch_execute(step).unwrap());
        now += seconds;
        clock.set(now);
        client.batch_execute("SELECT pg_sleep(1)").unwrap();
        let error = client.batch_execute("COMMIT").err();
        let code = error.map(|it| it.code().unwrap().code().to_owned()).unwrap_or_default();
        [code, ask(client, "SELECT count(*) FROM pg_publication_tables")]
    };
    assert_eq!(commit_after(3700, &[UNPUBLISH]), ["40001", "1"]);
    assert_eq!(commit_after(3700, &["DROP PUBLICATION p"]), ["40001", "1"]);
    let undone = ["CREATE TABLE u ()", "SAVEPOINT s", UNPUBLISH, "ROLLBACK TO s"];
    assert_eq!(commit_after(3700, &undone), ["", "1"]);
    assert_eq!(commit_after(3000, &[UNPUBLISH]), ["", "0"]);
}

/// It would be published until the block commits, and then leave unnoticed by expiry.
#[test]
fn no_table_joins_a_publication_that_a_block_is_dropping() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let (block, other) = (&mut cluster.connect(0), &mut cluster.connect(0));
    other.batch_execute("CREATE TABLE old (n int); SET lock_timeout = '200ms'").unwrap();
    for (published, change, expected) in [
        ("ALL TABLES", "DROP PUBLICATION p", Some("55P03")),
        ("TABLES IN SCHEMA public", "DROP PUBLICATION p", Some("55P03")),
        (
            "TABLES IN SCHEMA public",
            "ALTER PUBLICATION p DROP TABLES IN SCHEMA public",
            Some("55P03"),
        ),
        ("TABLE old", "DROP TABLE old; DROP PUBLICATION p", None),
    ] {
        block.batch_execute(&format!("CREATE PUBLICATION p FOR {published}")).unwrap();
        block.batch_execute(&format!("BEGIN; {change}")).unwrap();
        if expected.is_none() {
            other.batch_execute("SET lock_timeout = '1min'").unwrap();
        }
        let error = other.batch_execute("CREATE TABLE t (n int)").err();
        assert_eq!(error.as_ref().map(|it| it.code().unwrap().code()), expected, "{change}");
        block.batch_execute("ROLLBACK; DROP PUBLICATION p").unwrap();
    }
}

#[test]
fn a_change_of_a_publication_waits_only_for_the_changes_in_its_database() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let other = &mut cluster.connect(0);
    other.batch_execute("CREATE DATABASE lyon").unwrap();
    let in_lyon = || {
        let config = format!("host=127.0.0.1 port={} user=shardline", cluster.sql_port(0));
        postgres::Client::connect(&format!("{config} dbname=lyon"), postgres::NoTls).unwrap()
    };
    let (block, neighbor) = (&mut in_lyon(), &mut in_lyon());
    other.batch_execute("SET lock_timeout = '5s'; BEGIN; CREATE TEMP TABLE s (n int)").unwrap();
    block.batch_execute("SET lock_timeout = '5s'; BEGIN; CREATE PUBLICATION p").unwrap();
    other.batch_execute("COMMIT").unwrap();
    // The feed would not capture this one, were it to begin before the first publication.
    let waits = "SET LOCAL lock_timeout = '100ms'; CREATE TABLE late (n int)";
    assert_eq!(ask(other, waits), "55P03");

    block.batch_execute("COMMIT; BEGIN; CREATE PUBLICATION q FOR ALL TABLES").unwrap();
    for change in [
        "CREATE TEMP TABLE scratch (n int)",
        "CREATE TABLE own (n int); CREATE PUBLICATION own FOR TABLE own",
        "CREATE ROLE clerk",
        "ALTER DATABASE lyon SET shardline.max_size = '1GB'",
    ] {
        other.batch_execute(change).unwrap();
    }
    assert_eq!(ask(neighbor, waits), "55P03");
    block.batch_execute("COMMIT").unwrap();
}

#[test]
fn dropping_a_publication_and_making_temporary_tables_do_not_wait_for_each_other() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let (block, other) = (&mut cluster.connect(0), &mut cluster.connect(0));
    other.batch_execute("CREATE TABLE old (n int); SET lock_timeout = '5s'").unwrap();
    let (drop, scratch) = ("DROP PUBLICATION p", "CREATE TEMP TABLE t (n int) ON COMMIT DROP");
    for (first, second) in [(drop, scratch), (scratch, drop), (drop, "CREATE ROLE clerk")] {
        block.batch_execute("CREATE PUBLICATION p FOR ALL TABLES").unwrap();
        block.batch_execute(&format!("BEGIN; {first}")).unwrap();
        other.batch_execute(second).unwrap();
        block.batch_execute("COMMIT").unwrap();
    }
}

#[test]
fn a_trigger_of_expiry_waits_for_a_table_that_has_left_its_publication() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE private (at timestamptz); CREATE TABLE t (LIKE private);
        CREATE TABLE log (n int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE log;
        CREATE FUNCTION purge() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM log; RETURN NULL; END';
        CREATE TRIGGER purge AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION purge()";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    client.batch_execute("INSERT INTO t VALUES (now()); INSERT INTO log VALUES (1)").unwrap();
    let leave = "DROP PUBLICATION p; SELECT shardline_resume_expiry('log');
        ALTER TABLE t SET (ttl_expiration_expression = 'at')";
    client.batch_execute(leave).unwrap();
    for expected in ["1", "0"] {
        await_sweeps(client);
        assert_eq!(ask(client, "SELECT count(*) FROM log"), expected);
        assert!(!why_paused(client, "t").contains("is paused"), "only the slot holds it");
        client
            .batch_execute("SELECT pg_replication_slot_advance('p', pg_current_wal_lsn()), shardline_resume_expiry('log')")
            .unwrap();
    }
}

#[test]
fn expiry_waits_for_a_slots_earlier_publication_until_it_has_caught_up() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE private (at timestamptz); CREATE TABLE u (n int);
        CREATE TABLE t (at timestamptz PRIMARY KEY) WITH (ttl_expiration_expression = 'at');
        CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q FOR TABLE u";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    drop(Reader::of(&cluster, 0, "p", 0));
    client.batch_execute("INSERT INTO t VALUES (now())").unwrap();
    let mut reader = Reader::connect(&cluster, 0);
    eventually("the slot is free", || reader.0.block_on(reader.1.start("p", "q", 0)).is_ok());
    resume(client, "t");
    await_sweeps(client);
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "1");
    let now = ask(client, "SELECT pg_current_wal_lsn()");
    let has_caught_up = format!("SELECT confirmed_flush_lsn >= '{now}' FROM pg_replication_slots");
    eventually("the slot has caught up", || {
        if let Event::Keepalive(position) = reader.event().unwrap() {
            reader.acknowledge(position);
        }
        ask(client, &has_caught_up) == "t"
    });
    drop(reader);
    client.batch_execute("INSERT INTO t VALUES (now())").unwrap();
    await_sweeps(client);
    eventually("both rows have expired", || ask(client, "SELECT count(*) FROM t") == "0");
}

#[test]
fn a_quiet_stream_lets_no_row_of_its_slots_earlier_publication_expire() {
    let (cluster, mut client) = expiring_cluster(1);
    let client = &mut client;
    client.batch_execute("CREATE PUBLICATION q").unwrap();
    create_slot(client, "p");
    drop(Reader::of(&cluster, 0, "p", 0));
    client.batch_execute("INSERT INTO t VALUES (now())").unwrap();
    let mut reader = Reader::connect(&cluster, 0);
    eventually("the slot is free", || reader.0.block_on(reader.1.start("p", "q", 0)).is_ok());
    resume(client, "t");
    // A stream with nothing to send is noted as quiet after 2 s.
    std::thread::sleep(Duration::from_secs(5));
    await_sweeps(client);
    drop(reader);
    let sent = Reader::of(&cluster, 0, "p", 0).next().unwrap();
    assert!(sent.changes[0].new.is_some(), "the insert was never acknowledged");
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "1");
}

#[test]
fn a_slot_whose_publication_is_dropped_holds_up_only_that_ones_tables() {
    let cluster =
        Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "200KiB"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE private (at timestamptz); CREATE TABLE big (note text);
        CREATE TABLE t (at timestamptz PRIMARY KEY) WITH (ttl_expiration_expression = 'at');
        CREATE TABLE u (at timestamptz PRIMARY KEY) WITH (ttl_expiration_expression = 'at');
        CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q FOR TABLE u, big";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    drop(Reader::of(&cluster, 0, "p", 0));
    client.batch_execute("INSERT INTO t VALUES (now()); INSERT INTO u TABLE t").unwrap();
    client.batch_execute("DROP PUBLICATION p; SELECT shardline_resume_expiry('t')").unwrap();
    resume(client, "u");
    client.batch_execute("INSERT INTO u VALUES (now())").unwrap();
    await_sweeps(client);
    assert_eq!(ask(client, "SELECT count(*) FROM u"), "0");
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "1");
    assert!(!why_paused(client, "t").contains("is paused"), "only the slot holds it");
    let big = "INSERT INTO big SELECT random() || repeat('x', 10000) FROM generate_series(1, 30)";
    client.batch_execute(big).unwrap();
}

#[test]
fn a_key_that_changes_to_an_equal_one_is_sent() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE EXTENSION citext; CREATE TABLE t (name citext PRIMARY KEY, n int);
        INSERT INTO t VALUES ('ann', 0); CREATE PUBLICATION p FOR TABLE t";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    client.batch_execute("UPDATE t SET name = 'Ann'; UPDATE t SET n = 1").unwrap();
    let sent = Reader::of(&cluster, 0, "p", 0).next_text();
    assert_eq!(sent, "t(name=ann)>(name=Ann,n=0) t(name=Ann,n=1)");
}

#[test]
fn a_truncate_is_sent_with_its_options() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t").unwrap();
    create_slot(client, "p");
    let all = "TRUNCATE t; TRUNCATE t CASCADE; TRUNCATE t RESTART IDENTITY CASCADE";
    client.batch_execute(all).unwrap();
    assert_eq!(Reader::of(&cluster, 0, "p", 0).next().unwrap().truncate_options, [0, 1, 3]);
}

#[test]
fn an_option_means_what_it_says() {
    let cluster = Cluster::start(1);
    let twice = "START_REPLICATION SLOT s LOGICAL 0/0
        (proto_version '1', publication_names 'p', publication_names 'q')";
    assert_eq!(Reader::connect(&cluster, 0).query(twice).unwrap_err(), "42601");
    let client = &mut cluster.connect(0);
    let comment = "SELECT description FROM pg_description JOIN pg_publication p ON objoid = p.oid";
    let steps = [
        ("CREATE PUBLICATION p WITH (publish_expiry = off)", ""),
        (comment, "[shardline: publish_expiry = false]"),
        ("ALTER PUBLICATION p SET (publish_expiry = never)", "42601"),
        ("CREATE TABLE t (at date) WITH (toast.ttl_expiration_expression = 'at')", "0A000"),
    ];
    for (sql, expected) in steps {
        assert_eq!(ask(client, sql), expected, "{sql}");
    }
    let start = "START_REPLICATION SLOT p LOGICAL 0/0
        (proto_version '1', publication_names 'p', streaming 'perhaps')";
    assert_eq!(Reader::connect(&cluster, 0).query(start).unwrap_err(), "22023");
}

#[test]
fn other_writers_cost_no_slot_its_place() {
    let cluster = Cluster::start_with(1, &["--partitions", "4", "--", "--max-feed-bytes", "1MiB"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (id int, pad text); CREATE PUBLICATION p FOR TABLE t;
        CREATE TABLE other (id int PRIMARY KEY, n int, pad text);
        INSERT INTO other SELECT generate_series(1, 1000), 0, repeat('x', 1000);
        CREATE PUBLICATION unread FOR TABLE other";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    let following = std::thread::spawn(move || {
        loop {
            match reader.event()? {
                Event::Keepalive(position) => reader.acknowledge(position),
                Event::Transaction(transaction) => return Ok(transaction.changes.len()),
            }
            reader.acknowledge(0);
        }
    });
    let part = |first| format!("UPDATE other SET n = id WHERE id BETWEEN {first} AND {first} + 99");
    let comments = "DO $$ BEGIN FOR n IN 1..20 LOOP
        EXECUTE format('COMMENT ON TABLE other IS %L', repeat('x', 100000) || n); END LOOP; END $$";
    assert_eq!(ask(client, "UPDATE other SET n = id"), "");
    assert_eq!(ask(client, comments), "");
    assert_eq!(ask(client, &Vec::from_iter((0..10).map(|it| part(100 * it))).join(";")), "");
    // The same is refused in the table that the slot reads, however it is made or disguised.
    let copy = |rows| format!("INSERT INTO t SELECT id, pad FROM other WHERE id <= {rows};");
    for ending in ["", "DROP TABLE t", "ALTER PUBLICATION p DROP TABLE t"] {
        assert_eq!(ask(client, &(copy(1000) + ending)), "54000");
    }
    assert_eq!(ask(client, &copy(100).repeat(10)), "54000");
    // Each of these fits, and together they are several times the limit.
    for round in 0..15 {
        assert_eq!(ask(client, &part(100 * (round % 10))), "");
    }
    client.batch_execute("UPDATE other SET n = 0; INSERT INTO t VALUES (1)").unwrap();
    assert_eq!(following.join().unwrap(), Ok::<_, String>(1));
    assert_ne!(ask(client, "SELECT wal_status FROM pg_replication_slots"), "lost");
}

#[test]
fn no_transaction_is_too_big_for_a_feed_that_has_no_slot() {
    let cluster = Cluster::start_with(1, &["--partitions", "4", "--", "--max-feed-bytes", "1MiB"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (pad text); CREATE PUBLICATION p FOR TABLE t").unwrap();
    let load = "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 700)";
    assert_eq!(ask(client, load), "");
    create_slot(client, "p");
    assert_eq!(ask(client, load), "54000");
}

/// The first node's line of metrics, if any writer has waited.
fn outbox_waits(cluster: &Cluster) -> Option<String> {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = format!("http://127.0.0.1:{}/metrics", cluster.http_port(0));
    let metrics = agent.get(url).call().unwrap().body_mut().read_to_string().unwrap();
    metrics.lines().find(|line| line.contains("waited_for_outbox")).map(String::from)
}

#[test]
fn changes_of_schema_wait_for_room_in_a_feed_that_has_no_slot() {
    let cluster =
        Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "200KiB"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE PUBLICATION p").unwrap();
    let pad = "x".repeat(100_000);
    let change = format!("CREATE TABLE big (a text DEFAULT '{pad}'); DROP TABLE big");
    assert!((0..50).any(|_| {
        client.batch_execute(&change).unwrap();
        outbox_waits(&cluster).is_some()
    }));
}

#[test]
fn payments_do_not_wait_for_big_transactions_that_commit_together() {
    let cluster = Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "1MiB"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (pad text); CREATE PUBLICATION p FOR TABLE t").unwrap();
    create_slot(client, "p");
    let mut loaders = Vec::from_iter((0..8).map(|_| cluster.connect(0)));
    let load = "BEGIN; SET idle_in_transaction_session_timeout = 0;
        INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 400)";
    loaders.iter_mut().for_each(|it| it.batch_execute(load).unwrap());
    loaders.iter_mut().for_each(|it| it.batch_execute("COMMIT").unwrap());
    let waits = || outbox_waits(&cluster);
    let before = waits();
    (0..20).for_each(|_| client.batch_execute("INSERT INTO t VALUES ('paid')").unwrap());
    assert_eq!(waits(), before);
}

#[test]
fn a_slot_that_has_missed_rows_of_a_dropped_table_is_lost() {
    let cluster =
        Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "200KiB"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (pad text); CREATE PUBLICATION p FOR TABLE t").unwrap();
    create_slot(client, "p");
    // These are small enough not to wait, so none is dropped until after their table has gone.
    (0..130).for_each(|_| assert_eq!(ask(client, "INSERT INTO t VALUES (repeat('x', 2000))"), ""));
    client.batch_execute("DROP TABLE t").unwrap();
    eventually("the slot is lost", || {
        ask(client, "SELECT wal_status FROM pg_replication_slots") == "lost"
    });
}

#[test]
fn changes_of_schema_cost_no_slot_its_place() {
    let cluster =
        Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "200KiB"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t;
        CREATE TABLE other (pad text); CREATE PUBLICATION busy FOR TABLE other";
    client.batch_execute(schema).unwrap();
    for name in ["p", "busy"] {
        create_slot(client, name);
        drop(Reader::of(&cluster, 0, name, 0));
    }
    client.batch_execute("INSERT INTO t VALUES (1)").unwrap();
    let pad = "x".repeat(10_000);
    let table = |kind| format!("CREATE {kind} TABLE big (a text DEFAULT '{pad}'); DROP TABLE big");
    (0..30).for_each(|_| assert_eq!(ask(client, &table("TEMPORARY")), ""));
    let answers = BTreeSet::from_iter((0..30).map(|_| ask(client, &table(""))));
    assert_eq!(Vec::from_iter(answers), ["", "54000"]);
    // That other slot's loss shows that the node has dropped what it could.
    let lost =
        "SELECT string_agg(slot_name, ' ') FROM pg_replication_slots WHERE wal_status = 'lost'";
    eventually("a slot is lost", || {
        client.batch_execute(&format!("INSERT INTO other VALUES ('{pad}')")).unwrap();
        !ask(client, lost).is_empty()
    });
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    assert_eq!((reader.next_text(), ask(client, lost)), ("t(id=1)".into(), "busy".into()));
    eventually("there is room again", || {
        if let Event::Keepalive(position) = reader.event().unwrap() {
            reader.acknowledge(position);
        }
        ask(client, &table("")).is_empty()
    });
}

#[test]
fn an_unavailable_partition_costs_no_slot_its_place() {
    let cluster =
        Cluster::start_with(5, &["--partitions", "20", "--", "--max-feed-bytes", "200KiB"]);
    let replicas = "SELECT string_agg(node, ' ') FROM (
        SELECT ARRAY[it.primary_node, it.backup_node] FROM shardline_partitions it, shardline_partitions system
        WHERE system.partition = 0
          AND NOT ARRAY[it.primary_node, it.backup_node] && ARRAY[system.primary_node, system.backup_node]
        LIMIT 1) found (nodes), unnest(nodes) node";
    let replicas = ask(&mut cluster.connect(0), replicas);
    let is_away = |node: &u16| replicas.contains(&format!("node-{node}"));
    let (away, up): (Vec<u16>, Vec<u16>) = (0..5).partition(is_away);
    assert_eq!(away.len(), 2, "{replicas}");
    let client = &mut cluster.connect(up[0]);
    let schema = "CREATE TABLE t (key int, id int, pad text, PRIMARY KEY (key, id));
        SELECT create_distributed_table('t', 'key'); CREATE PUBLICATION p FOR TABLE t (key, id)";
    client.batch_execute(schema).unwrap();

    create_slot(client, "p");
    let mut reader = Reader::of(&cluster, up[0], "p", 0);
    away.iter().for_each(|&node| cluster.signal(node, Signal::STOP));
    client.batch_execute("SET statement_timeout = '1s'").unwrap();
    let is_available =
        |key: &u32| ask(client, &format!("SELECT id FROM t WHERE key = {key}")).is_empty();
    let key = (0..100).find(is_available).expect("most partitions are available");
    client.batch_execute("RESET statement_timeout").unwrap();
    let insert = |id: usize| format!("INSERT INTO t VALUES ({key}, {id}, repeat('x', 2000))");
    let mut answers = (0..2000).map(|id| ask(client, &insert(id))).enumerate();
    let (count, code) = answers.find(|(_, code)| !code.is_empty()).expect("a write is refused");
    assert_eq!((count > 100, &*code), (true, "53200"));
    away.iter().for_each(|&node| cluster.signal(node, Signal::CONT));
    (0..count).for_each(|id| assert_eq!(reader.next_text(), format!("t(key={key},id={id})")));
}

#[test]
fn a_trigger_of_expiry_deletes_nothing_that_is_undelivered() {
    // Splits take most rows away from their events.
    expire_by_trigger_after(1, |cluster| {
        cluster.run(&["add", "--count", "2"]);
        cluster.wait();
    });
}

#[test]
fn a_trigger_of_expiry_deletes_nothing_that_is_undelivered_under_an_older_key() {
    expire_by_trigger_after(0, |cluster| {
        cluster.connect(0).batch_execute("ALTER TABLE t ALTER id TYPE numeric").unwrap();
    });
}

#[test]
fn a_trigger_of_expiry_deletes_nothing_that_has_got_a_new_key_unpublished() {
    const OUT: &str = "ALTER PUBLICATION p DROP TABLE t";
    const MOVE: &str = "UPDATE t SET id = id + 1";
    const UPSERT: &str = "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2";
    for change in [MOVE, UPSERT, &format!("{OUT}; {MOVE}; ALTER PUBLICATION p ADD TABLE t")] {
        let (cluster, mut client) = expiring_cluster(1);
        let schema = "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, n int);
            CREATE TABLE owners (at date) WITH (ttl_expiration_expression = 'at');
            CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM t; RETURN OLD; END';
            CREATE TRIGGER tidy AFTER DELETE ON owners FOR EACH ROW EXECUTE FUNCTION tidy();
            ALTER PUBLICATION p SET (publish = 'insert'); ALTER PUBLICATION p ADD TABLE t";
        client.batch_execute(schema).unwrap();
        create_slot(&mut client, "p");
        for step in ["INSERT INTO t VALUES (1)", change, "UPDATE t SET n = 1"] {
            client.batch_execute(step).unwrap();
        }
        resume(&mut client, "t");
        client.batch_execute("INSERT INTO owners VALUES ('2020-01-01')").unwrap();
        await_sweeps(&mut client);
        assert_eq!(ask(&mut client, "SELECT id FROM t"), "2", "{change}");
        client.batch_execute("INSERT INTO t VALUES (3)").unwrap();
        let mut reader = Reader::of(&cluster, 0, "p", 0);
        assert_eq!([(); 2].map(|()| reader.next_text()), ["t(id=1)", "t(id=3)"]);
    }
}

fn expire_by_trigger_after(reader_node: u16, move_rows: impl FnOnce(&Cluster)) {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE private (at timestamptz);
        CREATE TABLE owners (id int PRIMARY KEY, at timestamptz);
        CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN DELETE FROM t WHERE id = OLD.id + 100; RETURN OLD; END';
        CREATE TRIGGER tidy AFTER DELETE ON owners FOR EACH ROW EXECUTE FUNCTION tidy();
        CREATE PUBLICATION p FOR TABLE t WITH (publish_expiry = off)";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    let rows = "INSERT INTO t SELECT generate_series(101, 110);
        INSERT INTO owners SELECT generate_series(1, 20), now()";
    client.batch_execute(rows).unwrap();
    move_rows(&cluster);
    resume(client, "t");
    client.batch_execute("ALTER TABLE owners SET (ttl_expiration_expression = 'at')").unwrap();
    let comes_to = |client: &mut postgres::Client, owners: u32| {
        eventually("rows have expired", || {
            let restart = "INSERT INTO private VALUES (now());
                ALTER TABLE private SET (ttl_expiration_expression = 'at')";
            client.batch_execute(restart).unwrap();
            eventually("a sweep has run", || ask(client, "SELECT count(*) FROM private") == "0");
            ask(client, &format!("SELECT count(*) FROM owners WHERE id > {owners}")) == "0"
        });
        ask(client, "SELECT count(*) FROM t")
    };
    assert_eq!(comes_to(client, 10), "10");
    let mut reader = Reader::of(&cluster, reader_node, "p", 0);
    assert_eq!(reader.next().unwrap().changes.len(), 10);
    eventually("the rest have expired", || {
        if let Event::Keepalive(position) = reader.event().unwrap() {
            reader.acknowledge(position);
        }
        ask(client, "SELECT count(*) FROM t") == "0"
    });
    client.batch_execute("INSERT INTO t VALUES (0)").unwrap();
    assert_eq!(reader.next_text(), "t(id=0)");
}

#[test]
fn expiry_spares_an_undelivered_row_that_a_rewrite_has_given_a_found_rows_key() {
    let cluster = Cluster::start_with(1, &["--partitions", "1"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE private (at timestamptz); CREATE TABLE t (id int PRIMARY KEY, at date);
        INSERT INTO t VALUES (1, '2000-01-01'); CREATE PUBLICATION p FOR TABLE t";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    resume(client, "t");
    client.batch_execute("ALTER TABLE t SET (ttl_expiration_expression = 'at')").unwrap();
    await_sweeps(client);
    client.batch_execute("INSERT INTO t VALUES (10, 'infinity')").unwrap();
    client.batch_execute("INSERT INTO t VALUES (0, '2000-01-01')").unwrap();
    client.batch_execute("ALTER TABLE t ALTER id TYPE int USING id + 1").unwrap();
    client.batch_execute("SELECT shardline_resume_expiry('t')").unwrap();
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    let [first, _] = [(); 2].map(|()| reader.next().unwrap().end);
    reader.acknowledge(first);
    let is_acknowledged =
        format!("SELECT confirmed_flush_lsn - '0/0' >= {first} FROM pg_replication_slots");
    eventually("the slot has moved", || ask(client, &is_acknowledged) == "t");
    await_sweeps(client);
    assert_eq!(ask(client, "SELECT count(*) FROM t WHERE id = 1"), "1");
    eventually("the rows have expired", || {
        if let Event::Keepalive(position) = reader.event().unwrap() {
            reader.acknowledge(position);
        }
        ask(client, "SELECT count(*) FROM t") == "1"
    });
}

#[test]
fn expiry_spares_a_found_row_that_has_been_changed_back() {
    let cluster = Cluster::start_with(1, &["--partitions", "1"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE private (at timestamptz); CREATE TABLE t (id int PRIMARY KEY, at date, n int);
        INSERT INTO t SELECT generate_series(1, 1000), '2000-01-01', 0; CREATE PUBLICATION p FOR TABLE t";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    resume(client, "t");
    client.batch_execute("ALTER TABLE t SET (ttl_expiration_expression = 'at')").unwrap();
    await_sweeps(client);
    // Of each kind, one is in the first batch and one in a later.
    let there = "UPDATE t SET n = 1 WHERE id IN (1, 900); DELETE FROM t WHERE id IN (2, 600)";
    let back = "UPDATE t SET n = 0 WHERE n = 1; INSERT INTO t SELECT unnest('{2,600}'::int[]), '2000-01-01', 0";
    [there, back].into_iter().for_each(|sql| client.batch_execute(sql).unwrap());
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    let [first, _] = [(); 2].map(|()| reader.next().unwrap().end);
    reader.acknowledge(first);
    let count = "SELECT count(*) FROM t";
    eventually("the delivered rows have expired", || {
        await_sweeps(client);
        ask(client, count).len() == 1
    });
    assert_eq!(ask(client, count), "4");
    eventually("the rest have expired", || {
        if let Event::Keepalive(position) = reader.event().unwrap() {
            reader.acknowledge(position);
        }
        ask(client, count) == "0"
    });
}

#[test]
fn a_row_that_expiry_moves_to_another_partition_leaves_the_old_one() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE cards (id int PRIMARY KEY, at date); INSERT INTO cards VALUES (1, '2000-01-01');
        CREATE TABLE t (id int, card int) PARTITION BY LIST (card);
        CREATE TABLE orphans PARTITION OF t FOR VALUES IN (NULL); CREATE TABLE rest PARTITION OF t DEFAULT;
        ALTER TABLE orphans REPLICA IDENTITY FULL; ALTER TABLE rest REPLICA IDENTITY FULL;
        CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN UPDATE t SET card = NULL WHERE card = OLD.id; RETURN OLD; END';
        CREATE TRIGGER tidy BEFORE DELETE ON cards FOR EACH ROW EXECUTE FUNCTION tidy();
        INSERT INTO t VALUES (7, 1); CREATE PUBLICATION p FOR TABLE t WITH (publish_expiry = off)";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    resume(client, "t");
    client.batch_execute("ALTER TABLE cards SET (ttl_expiration_expression = 'at')").unwrap();
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    assert_eq!(reader.next().unwrap().changes.len(), 2);
}

/// Each sweep begins only when the one before has ended. Each core sweeps by itself, so each gets rows.
fn await_sweeps(client: &mut postgres::Client) {
    // One that has already read the slots may yet take these rows, and does not count.
    for _ in 0..3 {
        let restart = "INSERT INTO private SELECT now() FROM generate_series(1, 100);
            ALTER TABLE private SET (ttl_expiration_expression = 'at')";
        client.batch_execute(restart).unwrap();
        eventually("a sweep has run", || ask(client, "SELECT count(*) FROM private") == "0");
    }
}

#[test]
fn a_cascade_of_expiry_spares_a_row_that_has_changed_since_its_parent_was_found() {
    let cluster = Cluster::start_with(1, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE private (at timestamptz); CREATE TABLE parent (id int PRIMARY KEY, at timestamptz);
        CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE, n int);
        INSERT INTO parent SELECT generate_series(1, 8), now(); INSERT INTO child SELECT id + 10, id FROM parent;
        CREATE PUBLICATION p FOR TABLE child";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    resume(client, "child");
    client.batch_execute("ALTER TABLE parent SET (ttl_expiration_expression = 'at')").unwrap();
    // Only three rounds are sure to hold one whole sweep that began after the call.
    let sweep = |client: &mut postgres::Client| {
        for _ in 0..3 {
            let restart = "INSERT INTO private VALUES (now());
                ALTER TABLE private SET (ttl_expiration_expression = 'at')";
            client.batch_execute(restart).unwrap();
            eventually("a sweep has run", || ask(client, "SELECT count(*) FROM private") == "0");
        }
        ask(client, "SELECT string_agg(id::text, ' ') FROM child")
    };
    sweep(client);
    client.batch_execute("UPDATE child SET n = 1 WHERE id = 11").unwrap();
    client.batch_execute("UPDATE child SET n = 2 WHERE id = 12").unwrap();
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    let [first, second] = [(); 2].map(|()| reader.next().unwrap().end);
    reader.acknowledge(first);
    eventually("the delivered rows have expired", || sweep(client).len() <= 2);
    assert_eq!(sweep(client), "12");
    reader.acknowledge(second);
    eventually("the last row has expired", || {
        if let Event::Keepalive(position) = reader.event().unwrap() {
            reader.acknowledge(position);
        }
        ask(client, "SELECT count(*) FROM child") == "0"
    });
}

#[test]
fn only_the_slots_of_the_tables_that_fill_a_node_are_lost() {
    let cluster = Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "4MiB"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, n int); CREATE PUBLICATION quiet FOR TABLE t;
        CREATE TABLE other (id int, pad text); CREATE PUBLICATION busy FOR TABLE other;
        INSERT INTO t VALUES (1, 0)";
    client.batch_execute(schema).unwrap();
    ["quiet", "busy", "unread"].into_iter().for_each(|name| create_slot(client, name));
    // A slot that has never been read may be meant for either publication.
    drop(Reader::of(&cluster, 0, "busy", 0));
    // Neither slot is read meanwhile. The bigger of these are committed in slices.
    for round in 0..16 {
        let (rows, bytes) = [(8000, 100), (100, 5000)][round % 2];
        let writes = format!(
            "UPDATE t SET n = n + 1 WHERE id = 1;
             INSERT INTO other SELECT generate_series(1, {rows}), repeat('x', {bytes})"
        );
        client.batch_execute(&writes).unwrap();
    }
    let lost =
        "SELECT string_agg(slot_name, ' ') FROM pg_replication_slots WHERE wal_status = 'lost'";
    eventually("a slot is lost", || !ask(client, lost).is_empty());
    // It has missed nothing of this table from before it was published there.
    client.batch_execute("ALTER PUBLICATION quiet ADD TABLE other").unwrap();
    let mut reader = Reader::of(&cluster, 0, "quiet", 0);
    (1..=16).for_each(|n| assert_eq!(reader.next_text(), format!("t(id=1,n={n})")));
    assert_eq!(ask(client, lost), "busy");
    // The other's reader is told, once it names the publication that has missed something.
    let mut late = Reader::connect(&cluster, 0);
    let started = late.0.block_on(late.1.start("unread", "busy", 0)).map_err(code);
    assert_eq!(started.and_then(|()| late.next()).err().unwrap(), "55000");
}

#[test]
fn what_a_lost_slot_has_missed_does_not_expire_until_expiry_is_resumed() {
    let cluster =
        Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "200KiB"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (at timestamptz, note text); CREATE TABLE private (at timestamptz);
        CREATE TABLE parent (id int PRIMARY KEY, at timestamptz);
        CREATE TABLE child (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE);
        ALTER TABLE t REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR TABLE t, child";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    resume(client, "child");
    resume(client, "t");
    eventually("the slot is lost", || {
        client.batch_execute("INSERT INTO t VALUES (NULL, repeat('x', 10000))").unwrap();
        ask(client, "SELECT wal_status FROM pg_replication_slots") == "lost"
    });
    let missed = "
        INSERT INTO t VALUES (now()); INSERT INTO parent VALUES (1, now()); INSERT INTO child VALUES (1);
        ALTER TABLE t SET (ttl_expiration_expression = 'at');
        ALTER TABLE parent SET (ttl_expiration_expression = 'at')";
    client.batch_execute(missed).unwrap();
    let left = "SELECT count(at) + (SELECT count(*) FROM child) FROM t";
    let restart = "INSERT INTO private VALUES (now());
        ALTER TABLE private SET (ttl_expiration_expression = 'at')";
    for _ in 0..3 {
        client.batch_execute(restart).unwrap();
        eventually("a sweep has run", || ask(client, "SELECT count(*) FROM private") == "0");
    }
    assert_eq!(ask(client, left), "2");
    assert!(why_paused(client, "t").contains("slot \"p\" was lost"));
    client.batch_execute("SELECT pg_drop_replication_slot('p')").unwrap();
    await_sweeps(client);
    assert_eq!(ask(client, left), "2");
    assert!(
        why_paused(client, "parent")
            .contains("\"child\" is paused: the table, its publications or")
    );
    ["t", "child"].into_iter().for_each(|table| resume(client, table));
    client.batch_execute(restart).unwrap();
    eventually("the rows have expired", || ask(client, left) == "0");
}

fn resume(client: &mut postgres::Client, table: &str) {
    client.batch_execute(&format!("SELECT shardline_resume_expiry('{table}')")).unwrap();
}

fn why_paused(client: &mut postgres::Client, table: &str) -> String {
    ask(client, &format!("SELECT max(error) FROM shardline_expiry WHERE table_name = '{table}'"))
}

/// Its table `t` is in the publication `p`, and its rows are due at once.
fn expiring_cluster(nodes: u16) -> (Cluster, postgres::Client) {
    let cluster = Cluster::start_with(nodes, &["--partitions", "3"]);
    let mut client = cluster.connect(nodes - 1);
    let schema = "
        CREATE TABLE t (at timestamptz PRIMARY KEY) WITH (ttl_expiration_expression = 'at');
        CREATE TABLE private (at timestamptz); CREATE PUBLICATION p FOR TABLE t";
    client.batch_execute(schema).unwrap();
    (cluster, client)
}

fn acknowledge_after_a_sweep(client: &mut postgres::Client) {
    await_sweeps(client);
    let advance = "SELECT pg_replication_slot_advance('p', pg_current_wal_lsn())";
    eventually("the slot is free", || client.batch_execute(advance).is_ok());
}

#[test]
fn a_consumer_that_switches_publications_is_sent_its_backlog() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE given_up (id int);
        CREATE PUBLICATION p FOR TABLE t, given_up";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    drop(Reader::of(&cluster, 0, "p", 0));
    for step in [
        "INSERT INTO t VALUES (1); INSERT INTO given_up VALUES (1); DELETE FROM t",
        "CREATE PUBLICATION q FOR TABLE t WHERE (id < 0) WITH (publish = 'insert, update')",
        "INSERT INTO t VALUES (2)",
        "ALTER PUBLICATION q SET TABLE t",
        "INSERT INTO t VALUES (3)",
    ] {
        client.batch_execute(step).unwrap();
    }
    for step in ["SELECT", "DROP PUBLICATION p"] {
        client.batch_execute(step).unwrap();
        let mut reader = Reader::connect(&cluster, 0);
        eventually("the slot is free", || reader.0.block_on(reader.1.start("p", "q", 0)).is_ok());
        (1..=3).for_each(|id| assert_eq!(reader.next_text(), format!("t(id={id})")));
    }
}

#[test]
fn an_earlier_publication_sends_nothing_that_the_named_one_withholds() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (id int PRIMARY KEY, secret int); CREATE TABLE u (id int);
        CREATE PUBLICATION p FOR TABLE t, u";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    drop(Reader::of(&cluster, 0, "p", 0));
    client.batch_execute("INSERT INTO t VALUES (1, 1); INSERT INTO u VALUES (1)").unwrap();
    client
        .batch_execute(
            "CREATE PUBLICATION q FOR TABLE t (id), u WHERE (id > 1); DROP PUBLICATION p",
        )
        .unwrap();
    let switch_to = |name| {
        let mut reader = Reader::connect(&cluster, 0);
        eventually("the slot is free", || reader.0.block_on(reader.1.start("p", name, 0)).is_ok());
        assert_eq!(reader.next_text(), "t(id=1)");
        reader
    };
    drop(switch_to("q"));
    client.batch_execute("CREATE PUBLICATION r FOR TABLE t (id), u WHERE (id > 1)").unwrap();
    let mut reader = switch_to("r");
    for step in [
        "ALTER PUBLICATION r SET (publish = 'insert'); ALTER PUBLICATION r DROP TABLE u",
        "DELETE FROM t; INSERT INTO u VALUES (2); INSERT INTO t VALUES (2, 2)",
    ] {
        client.batch_execute(step).unwrap();
    }
    assert_eq!(reader.next_text(), "t(id=2)");
}

#[test]
fn a_backlog_is_sent_by_the_filter_and_the_name_of_the_new_publication() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE whole (id int PRIMARY KEY, n int, secret int) PARTITION BY RANGE (id);
        CREATE TABLE t (secret int, n int, id int PRIMARY KEY); ALTER TABLE whole ATTACH PARTITION t DEFAULT;
        CREATE PUBLICATION p FOR TABLE t WHERE (id <> 2)";
    client.batch_execute(schema).unwrap();
    let read = |slot, name| {
        let mut reader = Reader::connect(&cluster, 0);
        eventually("the slot is free", || reader.0.block_on(reader.1.start(slot, name, 0)).is_ok());
        reader
    };
    let switches = [
        ("narrow", "t (id) WHERE (id > 1)", "t(id=3) t(id=4)"),
        ("wide", "t (id)", "t(id=1) t(id=3) t(id=4)"),
        (
            "root",
            "whole (id, m) WHERE (m < 40) WITH (publish_via_partition_root)",
            "whole(id=1,n=10) whole(id=3,n=30)",
        ),
    ];
    for (slot, ..) in switches {
        create_slot(client, slot);
        drop(read(slot, "p"));
    }
    client
        .batch_execute("INSERT INTO whole VALUES (1, 10, 0), (2, 20, 0), (3, 30, 0), (4, 40, 0)")
        .unwrap();
    client.batch_execute("ALTER TABLE whole RENAME n TO m").unwrap();
    for (name, tables, backlog) in switches {
        client.batch_execute(&format!("CREATE PUBLICATION {name} FOR TABLE {tables}")).unwrap();
        client.batch_execute("INSERT INTO whole SELECT max(id) + 1, 0 FROM whole").unwrap();
        assert_eq!(read(name, name).next_text(), backlog);
    }
    let detach = "ALTER TABLE whole DETACH PARTITION t; CREATE TABLE u PARTITION OF whole DEFAULT;
        INSERT INTO whole VALUES (9, 9)";
    client.batch_execute(detach).unwrap();
    assert_eq!(read("root", "root").next_text(), switches[2].2);
}

#[test]
fn a_new_filter_reads_the_backlog_as_a_select_would_now_or_fails() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let attach = "CREATE TABLE whole (m int, id int) PARTITION BY RANGE (id);
        ALTER TABLE $t RENAME n TO m; ALTER TABLE whole ATTACH PARTITION $t DEFAULT";
    let by_root = "whole WHERE (m = 20) WITH (publish_via_partition_root)";
    let cases = [
        ("ALTER TABLE $t ADD m int DEFAULT 1", "$t WHERE (m = 1 AND n = 10)", "$t(id=1,n=10)"),
        ("ALTER TABLE $t ADD m int", "$t WHERE (m IS NULL AND n = 20)", "$t(id=2,n=20)"),
        ("TRUNCATE $t", "$t WHERE (n = 10)", "$t(id=1,n=10)"),
        (attach, by_root, "whole(id=2,n=20)"),
        ("ALTER TABLE $t ADD m serial", "$t WHERE (m = 1)", "55000"),
        ("ALTER TABLE $t ALTER n TYPE text", "$t WHERE (n = '10')", "55000"),
        ("ALTER TABLE $t ALTER n TYPE int USING n + 1", "$t WHERE (n = 11)", "55000"),
    ];
    for (number, (change, tables, expected)) in cases.into_iter().enumerate() {
        let name = format!("t{number}");
        let run = |client: &mut postgres::Client, sql: &str| {
            client.batch_execute(&sql.replace("$t", &name)).unwrap()
        };
        let read = |publication: &str, position| {
            let mut reader = Reader::connect(&cluster, 0);
            let mut start = || reader.0.block_on(reader.1.start(&name, publication, position));
            eventually("the slot is free", || start().is_ok());
            reader
        };
        run(
            client,
            "CREATE TABLE $t (id int PRIMARY KEY, n int); CREATE PUBLICATION $t FOR TABLE $t",
        );
        create_slot(client, &name);
        drop(read(&name, 0));
        run(client, "INSERT INTO $t VALUES (1, 10), (2, 20)");
        run(client, change);
        run(client, &format!("CREATE PUBLICATION new_$t FOR TABLE {tables}"));
        let new = format!("new_{name}");
        if expected != "55000" {
            assert_eq!(read(&new, 0).next_text(), expected.replace("$t", &name), "{change}");
            continue;
        }
        assert_eq!(read(&new, 0).next().err().as_deref(), Some("55000"), "{change}");
        // As the hint says. The rewrite is still ahead of the consumer, but no row from before it is.
        let backlog = read(&name, 0).next().unwrap();
        assert_eq!(backlog.changes.len(), 2);
        run(client, "TRUNCATE $t");
        assert_eq!(read(&new, backlog.end).next_text(), format!("{name} truncated"));
    }
}

#[test]
fn a_backlog_goes_by_the_highest_table_that_the_new_publications_have_now() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let run = |client: &mut postgres::Client, sql: &str| client.batch_execute(sql).unwrap();
    run(
        client,
        "CREATE TABLE old (id int) PARTITION BY RANGE (id); CREATE TABLE t PARTITION OF old DEFAULT;
        CREATE PUBLICATION first FOR TABLE t",
    );
    let cases =
        [("old, middle", "old(id=1)"), ("middle, top", "top(id=3)"), ("top, old", "top(id=3)")];
    let read = |slot: &str, publications: &str| {
        let mut reader = Reader::connect(&cluster, 0);
        let mut start = || reader.0.block_on(reader.1.start(slot, publications, 0));
        eventually("the slot is free", || start().is_ok());
        reader
    };
    for number in 0..cases.len() {
        create_slot(client, &format!("s{number}"));
        drop(read(&format!("s{number}"), "first"));
    }
    run(client, "INSERT INTO t VALUES (1), (2), (3)");
    run(
        client,
        "CREATE TABLE top (id int) PARTITION BY RANGE (id); ALTER TABLE top ATTACH PARTITION old DEFAULT;
        ALTER TABLE old DETACH PARTITION t;
        CREATE TABLE middle PARTITION OF old DEFAULT PARTITION BY RANGE (id);
        ALTER TABLE middle ATTACH PARTITION t DEFAULT",
    );
    for (id, name) in (1..).zip(["old", "middle", "top"]) {
        let table = format!("{name} WHERE (id = {id}) WITH (publish_via_partition_root)");
        run(client, &format!("CREATE PUBLICATION {name} FOR TABLE {table}"));
    }
    for (number, (publications, expected)) in cases.into_iter().enumerate() {
        let sent = read(&format!("s{number}"), publications).next_text();
        assert_eq!(sent, expected, "{publications}");
    }
}

#[test]
fn a_roots_publication_hides_no_operation_that_a_partitions_has() {
    let (cluster, mut client) = expiring_cluster(1);
    let client = &mut client;
    let schema = "CREATE TABLE whole (at timestamptz PRIMARY KEY, n int) PARTITION BY RANGE (at);
        ALTER TABLE t ADD n int; ALTER TABLE whole ATTACH PARTITION t DEFAULT;
        CREATE PUBLICATION root FOR TABLE whole WHERE (n > 1)
            WITH (publish_via_partition_root, publish = 'update')";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    let writes = "INSERT INTO t VALUES ('infinity', 0); UPDATE t SET n = 1; DELETE FROM t";
    for step in [writes, "INSERT INTO t VALUES ('infinity', 2); UPDATE t SET n = 3"] {
        client.batch_execute(step).unwrap();
    }
    let mut reader = Reader::connect(&cluster, 0);
    eventually("the slot is free", || reader.0.block_on(reader.1.start("p", "p,root", 0)).is_ok());
    assert_eq!(reader.next_text(), "whole(at=infinity,n=0) -whole(at=infinity)");
    assert_eq!(reader.next_text(), "whole(at=infinity,n=2) whole(at=infinity,n=3)");
}

#[test]
fn a_slot_that_has_missed_rows_of_a_renamed_publication_is_lost() {
    let cluster =
        Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "200KiB"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (pad text); CREATE PUBLICATION p FOR TABLE t").unwrap();
    create_slot(client, "p");
    drop(Reader::of(&cluster, 0, "p", 0));
    client.batch_execute("ALTER PUBLICATION p RENAME TO q").unwrap();
    let advance = "SELECT pg_replication_slot_advance('p', pg_current_wal_lsn())";
    eventually("the slot is free", || client.batch_execute(advance).is_ok());
    (0..130).for_each(|_| assert_eq!(ask(client, "INSERT INTO t VALUES (repeat('x', 2000))"), ""));
    eventually("the slot is lost", || {
        ask(client, "SELECT wal_status FROM pg_replication_slots") == "lost"
    });
}

#[test]
fn a_row_expires_though_its_consumer_acknowledges_nothing_after_it() {
    let (cluster, mut client) = expiring_cluster(1);
    let client = &mut client;
    client
        .batch_execute("ALTER PUBLICATION p SET (publish = 'insert'); CREATE PUBLICATION q")
        .unwrap();
    create_slot(client, "p");
    // A switch of publications holds nothing up once a later change is acknowledged.
    let mut earlier = Reader::connect(&cluster, 0);
    earlier.0.block_on(earlier.1.start("p", "q", 0)).unwrap();
    drop(earlier);
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    client.batch_execute("INSERT INTO t VALUES ('2020-01-01')").unwrap();
    resume(client, "t");
    let end = reader.next().unwrap().end;
    eventually("the first has expired", || {
        reader.acknowledge(end);
        await_sweeps(client);
        ask(client, "SELECT count(*) FROM t") == "0"
    });
    let saved = "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots";
    assert_eq!(ask(client, saved), end.to_string());
    let later = "INSERT INTO t SELECT now() - n * interval '1 s' FROM generate_series(1, 30) n";
    client.batch_execute(later).unwrap();
    client.batch_execute("UPDATE t SET at = at - interval '1 day'").unwrap();
    let last_row = reader.next().unwrap().changes[29].lsn;
    for _ in 0..3 {
        reader.acknowledge(last_row);
        await_sweeps(client);
    }
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "30");
    eventually("the rest wait", || {
        why_paused(client, "t").contains("waiting for replication slot")
    });
}

#[test]
fn a_slot_whose_publication_was_renamed_holds_up_other_tables_only_until_that_is_dropped() {
    let (cluster, mut client) = expiring_cluster(1);
    let client = &mut client;
    client.batch_execute("CREATE PUBLICATION q").unwrap();
    create_slot(client, "q");
    drop(Reader::of(&cluster, 0, "q", 0));
    resume(client, "t");
    for step in [
        "ALTER PUBLICATION q RENAME TO old",
        "ALTER PUBLICATION old RENAME TO older",
        "CREATE PUBLICATION q; ALTER PUBLICATION q RENAME TO twin; DROP PUBLICATION twin",
        "INSERT INTO t VALUES (now())",
    ] {
        client.batch_execute(step).unwrap();
    }
    eventually("the view names the slot", || {
        await_sweeps(client);
        why_paused(client, "t").contains("waiting for replication slot \"q\"")
    });
    client.batch_execute("DROP PUBLICATION older").unwrap();
    eventually("the row has expired", || {
        await_sweeps(client);
        ask(client, "SELECT count(*) FROM t") == "0"
    });
}

#[test]
fn a_renamed_publications_backlog_is_sent_after_another_has_taken_its_name() {
    let (cluster, mut client) = expiring_cluster(1);
    create_slot(&mut client, "p");
    drop(Reader::of(&cluster, 0, "p", 0));
    client.batch_execute("ALTER PUBLICATION p RENAME TO old").unwrap();
    acknowledge_after_a_sweep(&mut client);
    for step in [
        "INSERT INTO t VALUES ('-infinity')",
        "CREATE PUBLICATION p FOR TABLE t",
        "INSERT INTO t VALUES ('infinity')",
    ] {
        client.batch_execute(step).unwrap();
    }
    assert_eq!(Reader::of(&cluster, 0, "p", 0).next_text(), "t(at=-infinity)");
}

#[test]
fn commits_are_fed_in_the_order_of_their_answers_whatever_the_clocks_say() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let clock = Clock::of(&cluster, 2, 0);
    let mut clients = [0, 1, 2].map(|node| cluster.connect(node));
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE private (id int PRIMARY KEY);
        CREATE PUBLICATION p FOR TABLE t";
    clients[0].batch_execute(schema).unwrap();
    create_slot(&mut clients[0], "p");
    clock.set(3600);
    for id in 0..300 {
        let insert = format!("INSERT INTO t VALUES ({id})");
        let elsewhere = format!("INSERT INTO private VALUES (-{id}) RETURNING id");
        let forms = [&*insert, &format!("{elsewhere}; {insert}"), "BEGIN"];
        let client = &mut clients[id / 3 % 3];
        client.batch_execute(forms[id % 3]).unwrap();
        if id % 3 == 2 {
            client.batch_execute(&format!("{elsewhere}; {insert}; COMMIT")).unwrap();
        }
    }
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    (0..300).for_each(|id| assert_eq!(reader.next_text(), format!("t(id={id})")));
}

#[test]
fn each_change_has_a_higher_lsn_than_the_last_and_keeps_it() {
    const BATCHES: [(&str, usize); 5] = [
        ("INSERT INTO t SELECT generate_series(1, 5000), 0", 5000),
        ("UPDATE t SET n = n - 10; UPDATE t SET n = n * 2", 10_000),
        ("BEGIN; UPDATE t SET n = 1; UPDATE t SET n = 2; UPDATE t SET n = 3; COMMIT", 15_000),
        (
            "DO 'BEGIN FOR i IN 1..4095 LOOP UPDATE t SET n = n + 1 WHERE id = 1; END LOOP; END'",
            4095,
        ),
        ("DELETE FROM t RETURNING repeat('x', 4000)", 5000),
    ];
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let client = &mut cluster.connect(0);
    Payments::create_tables(&cluster);
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE PUBLICATION p FOR ALL TABLES";
    client.batch_execute(schema).unwrap();
    // Timestamps then stay ahead of real time, and so follow each other as closely as they can.
    let clock = Clock::of(&cluster, 2, 0);
    clock.set(3600);
    let client = &mut cluster.connect(2);
    create_slot(client, "p");
    drop(Reader::of(&cluster, 2, "p", 0));
    clock.set(0);
    let payments = Payments::start(&cluster, &[0, 1]);
    for (batch, _) in BATCHES {
        match batch.starts_with("BEGIN") {
            true => batch.split(';').for_each(|step| client.batch_execute(step).unwrap()),
            false => client.batch_execute(batch).unwrap(),
        }
    }
    payments.finish().check(&cluster, 0);

    let (mut reader, mut last, mut big) = (Reader::of(&cluster, 1, "p", 0), 0, Vec::new());
    let lsns = |it: &Transaction| Vec::from_iter(it.changes.iter().map(|change| change.lsn));
    while big.len() < BATCHES.len() {
        let transaction = reader.next().unwrap();
        for lsn in lsns(&transaction).into_iter().chain([transaction.end]) {
            assert!(std::mem::replace(&mut last, lsn) < lsn, "in or before batch {}", big.len());
        }
        big.extend((transaction.changes[0].relation.name == "t").then(|| lsns(&transaction)));
    }
    drop(reader);
    for (sent, (batch, rows)) in big.into_iter().zip(BATCHES) {
        assert_eq!(sent.len(), rows, "{batch}");
        let again = Reader::of(&cluster, 0, "p", sent[rows / 2]).next().unwrap();
        assert!(lsns(&again) == sent, "{batch}");
    }
}

#[test]
fn waiters_for_an_idle_transaction_do_not_stop_the_feed() {
    let cluster = Cluster::start_with(3, &["--partitions", "8"]);
    let (client, idle) = (&mut cluster.connect(0), &mut cluster.connect(1));
    let schema = "
        CREATE TABLE wallets (id int PRIMARY KEY, n int); INSERT INTO wallets SELECT generate_series(1, 100), 0;
        CREATE TABLE ledger (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE ledger;
        CREATE FUNCTION pay(payer int, payee int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM wallets WHERE id = payer FOR UPDATE; UPDATE wallets SET n = n - 1 WHERE id = payer;
            INSERT INTO ledger VALUES (-1000 * payer); UPDATE wallets SET n = n + 1 WHERE id = payee; END $$";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    let hold = "SET idle_in_transaction_session_timeout = 0; BEGIN;
        SELECT FROM wallets WHERE id = 100 FOR UPDATE";
    idle.batch_execute(hold).unwrap();
    let payments = [1, 2, 3].map(|payer| {
        let mut client = cluster.connect(2);
        std::thread::spawn(move || ask(&mut client, &format!("SELECT pay({payer}, 100)")))
    });
    eventually("a payment has prepared", || {
        ask(client, "SELECT count(*) > 0 FROM shardline_in_doubt") == "t"
    });
    client.batch_execute("INSERT INTO ledger VALUES (0)").unwrap();
    assert_eq!(reader.next_text(), "ledger(id=0)");
    idle.batch_execute("COMMIT").unwrap();
    for payment in payments {
        assert_eq!(payment.join().unwrap(), "");
        assert!(reader.next_text().starts_with("ledger(id=-"));
    }
}

#[test]
fn a_subscriber_never_has_a_unique_value_twice() {
    let cluster = Cluster::start_with(1, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, u int, UNIQUE NULLS NOT DISTINCT (u));
        CREATE PUBLICATION whole FOR TABLE t;
        CREATE PUBLICATION kept FOR TABLE t WITH (publish = 'insert, update')";
    client.batch_execute(schema).unwrap();
    ["whole", "kept"].into_iter().for_each(|name| create_slot(client, name));
    let pass_null_on = |id| {
        format!("UPDATE t SET u = CASE WHEN id = {id} THEN -id END WHERE id IN ({id}, {id} + 1)")
    };
    let mut writes =
        vec!["INSERT INTO t SELECT n, nullif(n, 0) FROM generate_series(0, 19) n".into()];
    writes.extend((0..19).map(pass_null_on));
    let changes =
        ["id + 100", "u - 1", "u + 1", "219 - u", "CASE WHEN u = 119 THEN 100 ELSE u + 1 END"];
    writes.extend(changes.map(|value| format!("UPDATE t SET u = {value}")));
    writes.iter().for_each(|sql| client.batch_execute(sql).unwrap());
    let rows = client.query("SELECT id::bigint, u::text FROM t", &[]).unwrap();
    let rows: BTreeMap<i64, Option<String>> =
        rows.iter().map(|it| (it.get(0), it.get(1))).collect();
    for slot in ["whole", "kept"] {
        let (mut reader, mut copy) = (Reader::of(&cluster, 0, slot, 0), BTreeMap::new());
        for sql in &writes {
            for Change { old, new, .. } in reader.next().unwrap().changes {
                copy.remove(&number(old.as_ref().or(new.as_ref()).unwrap(), 0));
                let Some(new) = new else { continue };
                assert!(copy.values().all(|it| *it != new[1]), "{slot}: {sql}");
                copy.insert(number(&new, 0), new[1].clone());
            }
        }
        assert_eq!(copy, rows);
    }
}

/// An LSN must not depend on where a consumer starts, or on which tables it reads.
#[test]
fn a_consumer_resumes_between_commits_of_one_generation() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY);
        CREATE PUBLICATION p FOR TABLE t, u; CREATE PUBLICATION q FOR TABLE t";
    client.batch_execute(schema).unwrap();
    ["p", "q"].into_iter().for_each(|slot| create_slot(client, slot));
    let mut whole = Reader::of(&cluster, 1, "p", 0);
    for (round, has_tickets) in [true, false].into_iter().enumerate() {
        for name in ["p", "q"] {
            let alter = format!("ALTER PUBLICATION {name} SET (real_time_order = {has_tickets})");
            client.batch_execute(&alter).unwrap();
        }
        std::thread::scope(|scope| {
            for writer in 0..24 {
                let (mut client, table) =
                    (cluster.connect(writer as u16 % 3), ["t", "u"][writer % 2]);
                let ids = (0..50).map(move |it| (round * 24 + writer) * 50 + it);
                let inserts = ids.map(move |id| format!("INSERT INTO {table} VALUES ({id})"));
                scope.spawn(move || inserts.for_each(|it| client.batch_execute(&it).unwrap()));
            }
        });
        let all = Vec::from_iter((0..24 * 50).map(|_| whole.next().unwrap()));
        assert!(all.iter().all(|it| it.changes.len() == 1));
        assert!(all.windows(2).all(|pair| pair[0].end < pair[1].changes[0].lsn));
        let shared = (1..all.len())
            .filter(|&at| all[at - 1].changes[0].lsn >> 20 == all[at].changes[0].lsn >> 20);
        let shared = Vec::from_iter(shared.filter(|&at| all[at].changes[0].relation.name == "t"));
        assert!(!shared.is_empty(), "no two commits have shared a generation");
        for &at in shared.iter().take(6) {
            let next = Reader::of(&cluster, 2, "q", all[at - 1].end).next().unwrap();
            assert_eq!(next.end, all[at].end);
            let [resumed, first] = [&next, &all[at]].map(|it| &it.changes[0]);
            assert_eq!((resumed.lsn, &resumed.new), (first.lsn, &first.new));
        }
    }
}

/// Runs a statement for each of 1,200 ids, from so many clients that commits share generations.
fn commit_in_a_crowd(cluster: &Cluster, statement: impl Fn(usize) -> String + Sync) {
    std::thread::scope(|scope| {
        for writer in 0..24 {
            let (mut client, all) =
                (cluster.connect(0), (writer..1200).step_by(24).map(&statement));
            scope.spawn(move || all.for_each(|it| client.batch_execute(&it).unwrap()));
        }
    });
}

/// The id and the LSN of the first row of each of the next transactions.
fn ids_and_lsns(mut reader: Reader, count: usize) -> Vec<(i64, u64)> {
    let firsts = (0..count).map(|_| reader.next().unwrap().changes.remove(0));
    firsts.map(|it| (number(&it.new.unwrap(), 0), it.lsn)).collect()
}

#[test]
fn a_position_means_the_same_in_every_share() {
    let cluster = Cluster::start_with(1, &["--partitions", "7"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION whole FOR TABLE t;
        CREATE PUBLICATION half FOR TABLE t WHERE (shardline_share(id, 2) = 0)";
    client.batch_execute(schema).unwrap();
    ["whole", "half"].into_iter().for_each(|slot| create_slot(client, slot));
    commit_in_a_crowd(&cluster, |id| format!("INSERT INTO t VALUES ({id})"));
    let count = ask(client, "SELECT count(*) FROM t WHERE shardline_share(id, 2) = 0");
    let whole = ids_and_lsns(Reader::of(&cluster, 0, "whole", 0), 1200);
    let half = ids_and_lsns(Reader::of(&cluster, 0, "half", 0), count.parse().unwrap());
    assert_eq!(half.iter().find(|it| !whole.contains(it)), None);
    for &row in half.iter().step_by(100) {
        assert_eq!(ids_and_lsns(Reader::of(&cluster, 0, "whole", row.1), 1), [row]);
    }
}

#[test]
fn a_position_means_the_same_once_other_tables_changes_are_dropped() {
    let cluster = Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "4MiB"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION quiet FOR TABLE t;
        CREATE TABLE other (id int PRIMARY KEY, pad text); CREATE PUBLICATION busy FOR TABLE other";
    client.batch_execute(schema).unwrap();
    ["quiet", "busy"].into_iter().for_each(|slot| create_slot(client, slot));
    drop(Reader::of(&cluster, 0, "busy", 0));
    commit_in_a_crowd(&cluster, |id| {
        format!("INSERT INTO {} VALUES ({id})", ["t", "other"][id % 2])
    });
    let before = ids_and_lsns(Reader::of(&cluster, 0, "quiet", 0), 600);
    commit_in_a_crowd(&cluster, |id| {
        format!("INSERT INTO other VALUES (-{id}, repeat('x', 5000))")
    });
    let lost =
        "SELECT string_agg(slot_name, ' ') FROM pg_replication_slots WHERE wal_status = 'lost'";
    eventually("a slot is lost", || !ask(client, lost).is_empty());
    for at in (0..600).step_by(100) {
        let after = ids_and_lsns(Reader::of(&cluster, 0, "quiet", before[at].1), 600 - at);
        assert!(after == before[at..], "from commit {at}");
    }
    assert_eq!(ask(client, lost), "busy");
}

#[test]
fn without_tickets_commits_follow_clocks_that_agree() {
    let cluster = Cluster::start_with(1, &["--partitions", "6"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (id int PRIMARY KEY);
        CREATE PUBLICATION p FOR TABLE t WITH (real_time_order = false)";
    client.batch_execute(schema).unwrap();
    create_slot(client, "p");
    // The oracle stamps this one.
    client.batch_execute("INSERT INTO t SELECT generate_series(1, 2000)").unwrap();
    let began = ask(client, "SELECT clock_timestamp() FROM pg_sleep(0.05)");
    client.batch_execute("INSERT INTO t VALUES (0)").unwrap();
    let lsn = ids_and_lsns(Reader::of(&cluster, 0, "p", 0), 2)[1].1;
    let lsn = postgres::types::PgLsn::from(lsn);
    let is_timely = format!("SELECT shardline_lsn_time('{lsn}') + interval '5 ms' > '{began}'");
    assert_eq!(ask(client, &is_timely), "t");
    // Its rows would take LSNs that other commits may have.
    assert_eq!(ask(client, "INSERT INTO t SELECT generate_series(-1050000, -1)"), "54000");
}

#[test]
fn an_emitted_message_reaches_only_the_consumers_that_ask_for_messages() {
    use std::io::Read;

    use crate::wire::{self, Wire};

    let cluster = Cluster::start_with(2, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (word text); CREATE PUBLICATION p FOR TABLE t").unwrap();
    ["true", "false"].into_iter().for_each(|slot| create_slot(client, slot));
    let emit = "SELECT pg_logical_emit_message(false, 'beat', 'one')";
    client
        .batch_execute(&format!("BEGIN; {emit}; ROLLBACK; {emit}; INSERT INTO t VALUES ('last')"))
        .unwrap();
    for (asks, wanted) in [("true", 1), ("false", 0)] {
        let (mut wire, mut bytes) = (Wire::open(cluster.sql_port(1)), Vec::new());
        wire.send(&wire::with_length(b"\0\x03\0\0user\0shardline\0replication\0database\0\0"));
        while wire.receive().unwrap() != "Ready I" {}
        let options = format!("proto_version '1', publication_names 'p', messages '{asks}'");
        wire.send(&wire::encode(&format!(
            "Query START_REPLICATION SLOT {asks} LOGICAL 0/0 ({options})"
        )));
        while !bytes.ends_with(b"last") {
            assert_eq!((&mut wire.stream).take(1).read_to_end(&mut bytes).unwrap(), 1);
        }
        let message = b"beat\0\0\0\0\x03one";
        assert_eq!(bytes.windows(message.len()).filter(|it| it == message).count(), wanted);
    }
}
