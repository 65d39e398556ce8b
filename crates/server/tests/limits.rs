//! A node that runs out of memory or of disk, or is given more than it can do in a turn.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use postgres::error::SqlState;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use shardline_client::feed::{Consumer, Event};

use crate::harness::{Cluster, Payments, ask, eventually, shardline, succeed};

/// Adds about a megabyte a transaction until that fails. Returns how many rows there are, and why.
fn fill(client: &mut postgres::Client, mut rows: i64) -> (i64, postgres::Error) {
    let insert = "INSERT INTO t SELECT n, repeat('x', 1000)
                  FROM generate_series($1::bigint, $1::bigint + 999) n";
    loop {
        assert!(rows < 1_000_000, "nothing stops the table from growing");
        match client.execute(insert, &[&rows]) {
            Ok(added) => rows += added as i64,
            Err(error) => return (rows, error),
        }
    }
}

fn create_table(cluster: &Cluster) -> postgres::Client {
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, filler text)").unwrap();
    client
}

#[test]
fn at_its_memory_limit_a_node_refuses_to_grow_until_rows_are_deleted() {
    let cluster = Cluster::start_with(1, &["--", "--memory-limit", "100MiB"]);
    let mut client = create_table(&cluster);
    let (rows, error) = fill(&mut client, 0);
    assert_eq!(error.code(), Some(&SqlState::OUT_OF_MEMORY), "{error:?}");

    let count: i64 = client.query_one("SELECT count(*) FROM t", &[]).unwrap().get(0);
    assert_eq!(count, rows);
    client.execute("UPDATE t SET filler = 'shorter' WHERE id = 0", &[]).unwrap();
    client.execute("DELETE FROM t WHERE id % 2 = 0", &[]).unwrap();
    eventually("there is room", || client.batch_execute("INSERT INTO t VALUES (0, 'x')").is_ok());
}

/// Restarts a lone node with a limit that it is over, whatever small tables are dropped.
fn full_node(schema: &str) -> (Cluster, postgres::Client) {
    let cluster = Cluster::start_with(1, &["--partitions", "4"]);
    let mut client = create_table(&cluster);
    let ballast = "INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 70000) n";
    ballast.lines().chain(schema.split(";\n")).for_each(|it| client.batch_execute(it).unwrap());
    cluster.run(&["stop"]);
    cluster.run(&["start", "--", "--memory-limit", "64MiB"]);
    let mut client = cluster.connect(0);
    eventually("the node is full", || is_full(&mut client));
    (cluster, client)
}

fn is_full(client: &mut postgres::Client) -> bool {
    // A new key, since a duplicate is reported first. The error keeps the row from staying.
    ask(client, "INSERT INTO t VALUES (-1); SELECT 1 / 0") == "53200"
}

#[test]
fn a_full_node_lets_its_slots_be_read_advanced_and_dropped() {
    let (cluster, mut client) = full_node(
        "CREATE PUBLICATION p FOR TABLE t;
        SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
    );
    client.batch_execute("DELETE FROM t WHERE id = 2").unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (address, user) = (cluster.sql_address(0), "shardline");
    let mut consumer = runtime.block_on(Consumer::connect(&address, user, user)).unwrap();
    let end = runtime.block_on(async {
        consumer.query("BEGIN").await.unwrap();
        consumer.query("CREATE_REPLICATION_SLOT c LOGICAL pgoutput USE_SNAPSHOT").await.unwrap();
        // A first copy can take longer than any timeout of transactions.
        tokio::time::sleep(Duration::from_secs(12)).await;
        for step in ["SELECT count(*) FROM t", "COMMIT", "DROP_REPLICATION_SLOT c"] {
            consumer.query(step).await.expect(step);
        }
        consumer.start("s", "p", 0).await.unwrap();
        loop {
            if let Event::Transaction(sent) = consumer.next().await.unwrap() {
                consumer.acknowledge(sent.end).await.unwrap();
                return postgres::types::PgLsn::from(sent.end);
            }
        }
    });
    let saved =
        format!("SELECT count(*) FROM pg_replication_slots WHERE confirmed_flush_lsn = '{end}'");
    eventually("the position is saved", || ask(&mut client, &saved) == "1");
    drop(consumer);
    let advance = "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())";
    eventually("the slot is free", || client.batch_execute(advance).is_ok());
    client.batch_execute("SELECT pg_drop_replication_slot('s')").unwrap();
}

#[test]
fn a_full_node_takes_locks_and_notifications_but_not_without_end() {
    let (cluster, mut client) = full_node("CREATE TABLE small (n int)");
    let mut listener = cluster.connect(0);
    listener.batch_execute("LISTEN gone").unwrap();
    for cleanup in [
        "SELECT pg_advisory_xact_lock(2); DELETE FROM t WHERE id = 2",
        "DELETE FROM t WHERE id = 3; NOTIFY gone",
        "BEGIN; LOCK small; TRUNCATE small; COMMIT",
    ] {
        client.batch_execute(cleanup).expect(cleanup);
    }
    assert!(
        (0..5000)
            .any(|key| ask(&mut client, &format!("SELECT pg_advisory_lock({key})")) == "53200")
    );
}

#[test]
fn a_full_node_says_how_to_resume_a_paused_expiry() {
    let (_cluster, mut client) = full_node(
        "CREATE TABLE a (at date) WITH (ttl_expiration_expression = 'at');
        SELECT shardline_pause_expiry('a'); INSERT INTO a VALUES ('2020-01-01')",
    );
    eventually("the hint names the function", || {
        let error = client.batch_execute("INSERT INTO t VALUES (-1); SELECT 1 / 0").unwrap_err();
        error.as_db_error().unwrap().hint().is_some_and(|it| it.contains("shardline_resume_expiry"))
    });
    client.batch_execute("SELECT shardline_resume_expiry('a')").unwrap();
    eventually("the row has expired", || ask(&mut client, "SELECT count(*) FROM a") == "0");
}

#[test]
fn a_full_node_does_whatever_frees_memory() {
    let (_cluster, mut client) = full_node(
        "CREATE TABLE a (id int PRIMARY KEY, at timestamptz UNIQUE); CREATE INDEX by_time ON a (at);
        CREATE TABLE b (id int PRIMARY KEY, a int UNIQUE REFERENCES a ON DELETE SET NULL);
        CREATE TABLE c (id serial); CREATE TABLE gone (digit int PRIMARY KEY, n int);
        INSERT INTO a SELECT generate_series(1, 100); INSERT INTO b SELECT id, id FROM a;
        CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO gone
            VALUES (OLD.id % 10, 1) ON CONFLICT (digit) DO UPDATE SET n = gone.n + 1; RETURN NULL; END';
        CREATE PUBLICATION p FOR TABLE a, b, c;
        CREATE DATABASE other",
    );
    let client = &mut client;
    for step in [
        "DELETE FROM a WHERE id > 50",
        "UPDATE a SET at = now() - id * interval '1 day'",
        "CREATE TRIGGER tally AFTER DELETE ON a FOR EACH ROW EXECUTE FUNCTION tally()",
        "SELECT shardline_resume_expiry('a'), shardline_resume_expiry('b')",
        "ALTER TABLE a SET (ttl_expiration_expression = 'at')",
    ] {
        client.batch_execute(step).expect(step);
    }
    eventually("the rows have expired", || ask(client, "SELECT count(*) FROM a") == "0");
    assert_eq!(ask(client, "SELECT sum(n) FROM gone"), "50");
    for step in [
        "DELETE FROM b",
        "TRUNCATE c RESTART IDENTITY",
        "DROP INDEX by_time",
        "DROP TABLE c",
        "DROP PUBLICATION p",
        "DROP DATABASE other",
    ] {
        client.batch_execute(step).expect(step);
    }
    assert!(is_full(client));
    let grow = |id| format!("UPDATE t SET id = -id, filler = repeat('x', 1000000) WHERE id = {id}");
    assert!((10..20).any(|id| ask(client, &grow(id)) == "53200"), "rows grow without end");
}

#[test]
fn a_node_that_cannot_extend_its_log_stops_and_says_why() {
    let cluster = Cluster::start(1);
    let mut client = create_table(&cluster);
    let (log, elsewhere) = (cluster.node_dir(0).join("log"), cluster.dir().join("elsewhere"));
    fs::rename(&log, &elsewhere).unwrap();
    let (rows, _) = fill(&mut client, 0);
    assert!(cluster.messages(0).contains("the log cannot be written"));

    fs::rename(&elsewhere, &log).unwrap();
    cluster.run(&["start"]);
    let count = cluster.connect(0).query_one("SELECT count(*) FROM t", &[]).unwrap();
    assert!([rows, rows + 1000].contains(&count.get(0)));
}

#[test]
fn strangers_cannot_take_the_descriptors_that_the_log_needs() {
    let cluster = Cluster::start(1);
    let mut client = create_table(&cluster);
    let pid = fs::read_to_string(cluster.node_dir(0).join("pid")).unwrap();
    let limit = Rlimit { current: Some(128), maximum: Some(128) };
    prlimit(Pid::from_raw(pid.trim().parse().unwrap()), Resource::Nofile, limit).unwrap();
    let open = |_| TcpStream::connect(("127.0.0.1", cluster.sql_port(0))).unwrap();
    let _strangers: Vec<_> = (0..200).map(open).collect();
    eventually("they fill the node", || cluster.messages(0).contains("a connection"));

    let insert = "INSERT INTO t SELECT n + $1, repeat('x', 1000) FROM generate_series(0, 999) n";
    for first in (0..20_000).step_by(1000) {
        client.execute(insert, &[&first]).unwrap();
    }
}

#[test]
fn no_client_makes_a_shard_wait_for_the_table_of_descriptors_to_grow() {
    let cluster = Cluster::start(1);
    let pid = fs::read_to_string(cluster.node_dir(0).join("pid")).unwrap();
    let table_size = || {
        let status = fs::read_to_string(format!("/proc/{}/status", pid.trim())).unwrap();
        status.lines().find(|line| line.starts_with("FDSize")).unwrap().to_owned()
    };
    let before = table_size();
    let open = |_| TcpStream::connect(("127.0.0.1", cluster.sql_port(0))).unwrap();
    let _earlier: Vec<_> = (0..300).map(open).collect();
    create_table(&cluster);
    assert_eq!(table_size(), before);
}

#[test]
fn a_reference_table_is_not_written_in_one_huge_transaction() {
    let cluster = Cluster::start(1);
    let mut client = create_table(&cluster);
    client.batch_execute("SELECT create_reference_table('t')").unwrap();
    let refused = client.batch_execute("INSERT INTO t SELECT generate_series(1, 400001)");
    assert_eq!(refused.unwrap_err().code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED));
}

#[test]
fn a_row_that_would_silence_its_node_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = create_table(&cluster);
    client.batch_execute("INSERT INTO t VALUES (1, repeat('x', 16000000))").unwrap();
    for sql in [
        "INSERT INTO t VALUES (2, repeat('x', 17000000))",
        "INSERT INTO t SELECT id + 1, filler || filler FROM t",
        "UPDATE t SET filler = filler || filler WHERE id = 1",
        "UPDATE t SET filler = filler || filler",
    ] {
        let refused = client.batch_execute(sql).unwrap_err();
        assert_eq!(refused.code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED), "{sql}");
    }
}

#[test]
fn very_many_rows_commit_in_one_partition_and_outlive_a_restart() {
    let cluster = Cluster::start(3);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE p (a int, b int, PRIMARY KEY (a, b))").unwrap();
    let insert = "INSERT INTO p SELECT 1, generate_series(1, 200000)";
    client.batch_execute(insert).unwrap();
    (0..3).for_each(|node| cluster.kill(node));
    cluster.run(&["start"]);
    let deleted = cluster.connect(1).execute("DELETE FROM p WHERE a = 1", &[]);
    assert_eq!(deleted.unwrap(), 200_000);
}

/// Returns what makes a command's nodes run with `limits/bad_disk.c`.
pub fn bad_disks(cluster: &Cluster) -> impl Fn(Command) -> Command {
    let library = compile(cluster, "bad_disk");
    move |mut command: Command| {
        command.env("LD_PRELOAD", &library).env("BAD_DISK_MARKERS", cluster.dir());
        command
    }
}

/// They are empty, so the placement driver takes them to fit, and orders their moves again and again.
#[test]
fn partitions_whose_move_finds_no_room_are_seen_to_serve() {
    let cluster = Cluster::start_with(3, &["--partitions", "12"]);
    cluster.kill(2);
    fs::remove_dir_all(cluster.node_dir(2).join("log")).unwrap();
    fs::write(cluster.dir().join("size"), "1000000").unwrap();
    eventually("the others hold every replica", || {
        let status = cluster.command(&["status"]).output().unwrap().stdout;
        let status = String::from_utf8_lossy(&status);
        status.contains("wait to move until node-2") && !status.contains("lack a copy")
    });
    succeed(&mut bad_disks(&cluster)(cluster.command(&["start"])));
    eventually("a move finds no room", || cluster.metrics(2).contains("copy_waits_for_room"));
    // It ends once it has seen every partition serve.
    cluster.run(&["start"]);
}

#[test]
fn disks_that_are_nearly_full_refuse_new_rows_and_hold_all_else() {
    const SIZE: u64 = 110 << 20;
    let cluster = Cluster::start_with(3, &["--partitions", "24"]);
    let on_small_disks = bad_disks(&cluster);
    let resize = |bytes: u64| fs::write(cluster.dir().join("size"), bytes.to_string()).unwrap();
    let restart = || {
        (0..3).for_each(|node| cluster.kill(node));
        succeed(&mut on_small_disks(cluster.command(&["start"])));
        cluster.connect(0)
    };
    create_table(&cluster);
    resize(SIZE);
    let mut client = restart();
    let too_big = "INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 250000) n";
    assert_eq!(ask(&mut client, too_big), "53100");
    let (rows, error) = fill(&mut client, 0);
    assert_eq!(error.code(), Some(&SqlState::DISK_FULL), "{error:?}");

    // Each node logs more than its disk holds.
    for first in (0..rows).step_by(1000).cycle().take(200) {
        let update = "UPDATE t SET filler = repeat(left(md5(random()::text), 10), 100)
                      WHERE id BETWEEN $1::bigint AND $1::bigint + 999";
        assert_eq!(client.execute(update, &[&first]).unwrap(), 1000);
        for node in 0..3 {
            let used = log_bytes(&cluster, node);
            assert!(used <= SIZE, "node {node} has taken {used} bytes");
        }
    }
    let mut client = restart();
    assert_eq!(ask(&mut client, "SELECT count(*) FROM t"), rows.to_string());
    resize(2 * SIZE);
    let more = "INSERT INTO t SELECT -n, 'x' FROM generate_series(1, 1000) n";
    eventually("there is room", || client.batch_execute(more).is_ok());
}

#[test]
fn one_core_may_use_all_the_disks_room_for_transactions_that_the_others_leave() {
    let cluster = Cluster::start_with(1, &["--partitions", "16", "--", "--cores", "8"]);
    let table = "CREATE TABLE p (a int, b int, filler text, PRIMARY KEY (a, b))";
    cluster.connect(0).batch_execute(table).unwrap();
    // That leaves about 70 MB for transactions.
    fs::write(cluster.dir().join("size"), (600 << 20).to_string()).unwrap();
    cluster.kill(0);
    succeed(&mut bad_disks(&cluster)(cluster.command(&["start"])));
    let mut client = cluster.connect(0);
    let add_25_mb = |client: &mut postgres::Client, tenant: i32| {
        let insert = "INSERT INTO p SELECT $1::int, $2::int * 1000 + n, repeat('x', 1000)
                      FROM generate_series(1, 1000) n";
        (0..25).try_for_each(|part: i32| client.execute(insert, &[&tenant, &part]).map(drop))
    };

    client.batch_execute("BEGIN").unwrap();
    let error = (0..5).try_for_each(|tenant| add_25_mb(&mut client, tenant)).unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::DISK_FULL), "{error:?}");
    eventually("one tenant's rows fit", || {
        client.batch_execute("ROLLBACK; BEGIN").unwrap();
        add_25_mb(&mut client, 0).is_ok()
    });
    client.batch_execute("COMMIT").unwrap();
    assert_eq!(ask(&mut client, "SELECT count(*) FROM p"), "25000");
}

fn compile(cluster: &Cluster, name: &str) -> std::path::PathBuf {
    let library = cluster.dir().join(name).with_extension("so");
    let source = format!("{}/tests/limits/{name}.c", env!("CARGO_MANIFEST_DIR"));
    succeed(Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&library));
    library
}

#[test]
fn a_node_joins_by_a_name_that_takes_longer_to_find_than_a_dial_may() {
    let (cluster, ports) = (Cluster::start(1), crate::harness::free_ports());
    let seed = format!("localhost:{}", cluster.sql_port(0) + 2000);
    let mut node = shardline();
    node.env("LD_PRELOAD", compile(&cluster, "slow_names"));
    node.args(["node", "--name", "joiner", "--join", &seed, "--port", &ports.base.to_string()]);
    let mut node = node.arg("--dir").arg(cluster.dir().join("joiner")).spawn().unwrap();
    let joined = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        eventually("it has joined", || {
            let status = cluster.command(&["status"]).output().unwrap();
            String::from_utf8_lossy(&status.stdout).contains("joiner")
        })
    }));
    node.kill().unwrap();
    node.wait().unwrap();
    assert!(joined.is_ok());
}

#[test]
fn a_damaged_log_that_takes_the_disks_room_is_deleted_once_its_partitions_are_rebuilt() {
    let cluster = Cluster::start(3);
    let insert = "INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 60000) n";
    let mut client = create_table(&cluster);
    [insert, "DELETE FROM t"].iter().for_each(|it| client.batch_execute(it).unwrap());
    cluster.kill(2);
    let log = cluster.node_dir(2).join("log");
    fs::write(log.join("manifest"), "damaged").unwrap();
    fs::write(cluster.dir().join("size"), (160 << 20).to_string()).unwrap();
    succeed(&mut bad_disks(&cluster)(cluster.command(&["restart", "--node", "2"])));
    assert!(cluster.messages(2).contains("set-aside-1"));
    eventually("it is deleted", || !log.join("set-aside-1").exists());
    cluster.wait();
}

/// Node 2 has started again beside its damaged log, on a disk of this size.
fn with_a_damaged_log(disk_mib: u64) -> Cluster {
    let cluster = Cluster::unstarted();
    let on_small_disks = bad_disks(&cluster);
    succeed(on_small_disks(cluster.start_command()).args(["--nodes", "3", "--partitions", "24"]));
    let insert = "INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 54000) n";
    let mut client = create_table(&cluster);
    [insert, "UPDATE t SET filler = upper(filler)"]
        .iter()
        .for_each(|it| client.batch_execute(it).unwrap());
    // The other two have no room for the rows of the third, whose own disk is the smallest.
    fs::write(cluster.dir().join("size"), (200 << 20).to_string()).unwrap();
    let node = cluster.node_dir(2);
    fs::write(node.join("size"), (disk_mib << 20).to_string()).unwrap();
    cluster.kill(2);
    fs::write(node.join("log/manifest"), "damaged").unwrap();
    let restart = cluster.command(&["restart", "--node", "2"]);
    succeed(on_small_disks(restart).env("BAD_DISK_MARKERS", &node));
    assert!(cluster.messages(2).contains("set-aside-1"));
    drop(on_small_disks);
    cluster
}

#[test]
fn a_rebuild_does_not_wait_for_the_room_that_its_damaged_log_takes() {
    let cluster = with_a_damaged_log(128);
    eventually("it is deleted", || !cluster.node_dir(2).join("log/set-aside-1").exists());
    cluster.wait();
}

#[test]
fn the_status_names_a_damaged_log_that_a_rebuild_waits_for() {
    let cluster = with_a_damaged_log(112);
    let status = || cluster.run(&["status"]);
    eventually("the rebuild waits", || status().contains("no room to rebuild"));
    let is_named = || status().lines().any(|it| it.contains("set-aside") && it.contains("node-2"));
    eventually("the log is named", is_named);
    fs::rename(cluster.node_dir(2).join("log/set-aside-1"), cluster.dir().join("kept")).unwrap();
    eventually("it is no longer named", || !is_named());
}

/// Under load, one node's writes or syncs begin to fail. `meanwhile` ends with a disk that works again.
fn a_disk_goes_bad(fault: &str, message: &str, meanwhile: impl Fn(&Cluster, &Path)) {
    let cluster = Cluster::start(4);
    let marker = cluster.dir().join(fault);
    cluster.kill(3);
    succeed(&mut bad_disks(&cluster)(cluster.command(&["restart", "--node", "3"])));
    cluster.wait();
    Payments::create_tables(&cluster);
    let payments = Payments::start(&cluster, &[0, 1, 2]);

    fs::write(&marker, "").unwrap();
    eventually("the node says why", || cluster.messages(3).contains(message));
    payments.await_more();
    meanwhile(&cluster, &marker);
    cluster.wait();
    payments.await_more();
    payments.finish().check_none_failed(&cluster, 3);
}

/// A supervisor is told not to try again.
fn starts_only_once_repaired(cluster: &Cluster, marker: &Path) {
    let mut again = bad_disks(cluster)(shardline());
    again.args(["node", "--port", &cluster.sql_port(3).to_string(), "--dir"]);
    assert_eq!(again.arg(cluster.node_dir(3)).output().unwrap().status.code(), Some(74));
    fs::remove_file(marker).unwrap();
    cluster.restart(3);
}

#[test]
fn a_full_disk_takes_its_node_out_of_service_and_costs_no_payment() {
    a_disk_goes_bad("full", "the disk is full", |cluster, marker| {
        cluster.kill(3);
        starts_only_once_repaired(cluster, marker);
    });
}

#[test]
fn a_node_outlasts_a_full_disk() {
    a_disk_goes_bad("full", "the disk is full", |cluster, marker| {
        fs::remove_file(marker).unwrap();
        assert_eq!(ask(&mut cluster.connect(3), "SELECT 1"), "1");
    });
}

#[test]
fn a_failed_sync_takes_its_node_out_of_service_and_costs_no_payment() {
    a_disk_goes_bad("failing", "could not sync", |cluster, marker| {
        let port = ("127.0.0.1", cluster.sql_port(3));
        eventually("the node stops", || TcpStream::connect(port).is_err());
        starts_only_once_repaired(cluster, marker);
    });
}

fn log_bytes(cluster: &Cluster, node: u16) -> u64 {
    let files = fs::read_dir(cluster.node_dir(node).join("log")).unwrap();
    files.filter_map(|it| Some(it.ok()?.metadata().ok()?.len())).sum()
}

#[test]
fn a_node_whose_log_has_filled_its_disk_makes_room_as_it_starts() {
    let cluster =
        Cluster::start_with(1, &["--partitions", "8", "--", "--checkpoint-bytes", "80MiB"]);
    let mut client = create_table(&cluster);
    client.batch_execute("INSERT INTO t SELECT generate_series(1, 4000)").unwrap();
    let update = "UPDATE t SET filler = repeat(md5(random()::text), 30)";
    (0..20).for_each(|_| client.batch_execute(update).unwrap());
    let digest = "SELECT md5(string_agg(md5(filler), '' ORDER BY id)) FROM t";
    let before = ask(&mut client, digest);
    cluster.kill(0);
    let size = log_bytes(&cluster, 0);
    fs::write(cluster.dir().join("size"), size.to_string()).unwrap();
    succeed(&mut bad_disks(&cluster)(cluster.command(&["start"])));
    assert!(cluster.messages(0).contains("compacted the log"));
    let mut client = cluster.connect(0);
    assert_eq!(ask(&mut client, digest), before);
    client.batch_execute("DELETE FROM t").unwrap();
}

fn feed_on_a_small_disk() -> (Cluster, postgres::Client) {
    let cluster = Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "1GiB"]);
    let setup = "CREATE PUBLICATION p FOR TABLE t; INSERT INTO t SELECT generate_series(1, 1000)";
    create_table(&cluster).batch_execute(setup).unwrap();
    fs::write(cluster.dir().join("size"), (160 << 20).to_string()).unwrap();
    cluster.kill(0);
    succeed(&mut bad_disks(&cluster)(cluster.command(&["start"])));
    let mut client = cluster.connect(0);
    client.batch_execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')").unwrap();
    (cluster, client)
}

/// The same limit makes writers wait while the feed is held up.
#[test]
fn writers_of_events_go_by_the_disks_room_too() {
    let (_cluster, mut client) = feed_on_a_small_disk();
    assert_eq!(ask(&mut client, "UPDATE t SET filler = repeat('x', 7500)"), "54000");
}

#[test]
fn a_stalled_consumer_loses_its_slot_before_its_events_fill_the_disk() {
    let (_cluster, client) = &mut feed_on_a_small_disk();
    for _ in 0..25 {
        client.batch_execute("UPDATE t SET filler = repeat(md5(random()::text), 30)").unwrap();
    }
    eventually("the slot is lost", || {
        ask(client, "SELECT wal_status FROM pg_replication_slots") == "lost"
    });
}

#[test]
fn a_statement_just_under_its_limit_is_answered() {
    let cluster = Cluster::start_with(1, &["--", "--cores", "1", "--memory-limit", "8GiB"]);
    let length = (16 << 20) - 100;
    let statement = format!("SELECT length('{}')", "x".repeat(length));
    assert_eq!(ask(&mut cluster.connect(0), &statement), length.to_string());
}
