//! Work that fits alone does not take a node past its memory limit together.

use shardline_value::Value;
use shardline_value::key::distribution_hash;

use super::{MEMORY_LIMIT_MIB, code_of, memory, number, small_cluster};
use crate::harness::{Cluster, eventually};

const REPORT: &str =
    "SELECT max(place) FROM (SELECT rank() OVER (ORDER BY note, id) AS place FROM trips) r";

fn with_trips(megabytes: u32) -> Cluster {
    let cluster = small_cluster(3, MEMORY_LIMIT_MIB);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE trips (id bigint PRIMARY KEY, note text)").unwrap();
    (0..megabytes).for_each(|batch| client.batch_execute(&insert(batch, 1000)).unwrap());
    cluster
}

fn insert(batch: u32, rows: u32) -> String {
    format!(
        "INSERT INTO trips SELECT {batch} * {rows} + n, repeat('x', 1000) FROM generate_series(1, {rows}) n"
    )
}

fn at_once(clients: Vec<postgres::Client>, sql: &str) -> Vec<String> {
    std::thread::scope(|scope| {
        let threads = clients.into_iter().map(|mut it| scope.spawn(move || code_of(&mut it, sql)));
        Vec::from_iter(threads).into_iter().map(|it| it.join().unwrap()).collect()
    })
}

fn clients(cluster: &Cluster, count: u16) -> Vec<postgres::Client> {
    (0..count).map(|number| cluster.connect(number % 3)).collect()
}

fn check_peaks(cluster: &Cluster) {
    let peaks = [0, 1, 2].map(|node| memory(cluster, node, "VmHWM"));
    assert!(peaks.iter().all(|&it| it <= MEMORY_LIMIT_MIB), "{peaks:?} MiB");
}

#[test]
fn reports_on_snapshots() {
    let cluster = with_trips(16);
    let codes = at_once(clients(&cluster, 90), REPORT);
    assert!(codes.iter().all(|it| it == "ok" || it == "53200"), "{codes:?}");
    check_peaks(&cluster);
    eventually("one report fits", || code_of(&mut cluster.connect(0), REPORT) == "ok");
}

#[test]
fn a_window_holds_no_column_that_nobody_reads() {
    let cluster = with_trips(90);
    let report = "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY -id) AS n FROM trips) r";
    eventually("it fits", || code_of(&mut cluster.connect(0), report) == "ok");
}

#[test]
fn reports_under_locks() {
    let cluster = with_trips(16);
    let sql = format!("BEGIN; INSERT INTO payments DEFAULT VALUES; {REPORT}; ROLLBACK");
    let codes = at_once(clients(&cluster, 60), &sql);
    assert!(codes.iter().all(|it| ["ok", "53200", "40001"].contains(&&**it)), "{codes:?}");
    check_peaks(&cluster);
}

#[test]
fn replies_that_come_while_a_report_waits_for_a_lock() {
    let cluster = with_trips(16);
    let mut holder = cluster.connect(1);
    holder
        .batch_execute(
            "BEGIN; DELETE FROM trips WHERE id = ANY (ARRAY(SELECT generate_series(1, 30)))",
        )
        .unwrap();
    let sql = format!("BEGIN; INSERT INTO payments DEFAULT VALUES; {REPORT}; ROLLBACK");
    std::thread::scope(|scope| {
        for mut client in (0..20).map(|_| cluster.connect(0)) {
            let sql = &sql;
            scope.spawn(move || code_of(&mut client, sql));
            // One after another, so that no partition is short of room to answer.
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
        holder.batch_execute("ROLLBACK").unwrap();
    });
    check_peaks(&cluster);
}

/// Each loader fills a block, and then all commit at once.
fn commit_together(loaders: u16, batches: u32, rows: u32) {
    let cluster = with_trips(0);
    let (mut loaders, mut batch) = (clients(&cluster, loaders), 0..);
    loaders.retain_mut(|loader| {
        loader.batch_execute("BEGIN").unwrap();
        let mut codes =
            batch.by_ref().take(batches as usize).map(|it| code_of(loader, &insert(it, rows)));
        codes.find(|it| it != "ok").inspect(|it| assert_eq!(it, "53200")).is_none()
    });
    let codes = at_once(loaders, "COMMIT");
    assert!(!codes.is_empty() && codes.iter().all(|it| it == "ok"), "{codes:?}");
    let stored = number(&mut cluster.connect(0), "SELECT count(*) FROM trips");
    assert_eq!(stored, codes.len() as i64 * i64::from(batches * rows));
    check_peaks(&cluster);
}

#[test]
fn commits_of_a_few_big_loads() {
    commit_together(8, 5, 4000);
}

#[test]
fn commits_of_many_small_loads() {
    commit_together(250, 1, 500);
}

/// Each block runs the statement on twenty ranges of so many rows, which are spread over all partitions.
fn blocks_that_are_spread_thinly(statement: &str, rows: u32) {
    let limit = format!("{MEMORY_LIMIT_MIB}MiB");
    let flags = ["--partitions", "256", "--", "--cores", "1", "--memory-limit", &limit];
    let cluster = Cluster::start_with(3, &flags);
    let mut client = cluster.connect(0);
    client
        .batch_execute("CREATE TABLE trips (id bigint PRIMARY KEY, note text, n int DEFAULT 0)")
        .unwrap();
    (0..40).for_each(|batch| client.batch_execute(&insert(batch, 1000)).unwrap());
    let mut blocks = clients(&cluster, 48);
    blocks.retain_mut(|block| {
        let ids = |it| format!("id = ANY (ARRAY(SELECT generate_series({it} * {rows} + 1, {it} * {rows} + {rows})))");
        block.batch_execute("BEGIN").unwrap();
        let mut codes = (0..20).map(|it| code_of(block, &statement.replace("IDS", &ids(it))));
        codes.find(|it| it != "ok").inspect(|it| assert_eq!(it, "53200")).is_none()
    });
    assert!(at_once(blocks, "COMMIT").contains(&"ok".into()));
    check_peaks(&cluster);
}

#[test]
fn batches_of_additions() {
    blocks_that_are_spread_thinly("UPDATE trips SET n = n + 1 WHERE IDS", 250);
}

#[test]
fn a_load_that_has_taken_the_room_leaves_some_for_smaller_writes() {
    let cluster = with_trips(0);
    let (mut loader, mut other) = (cluster.connect(0), cluster.connect(1));
    loader.batch_execute("BEGIN; SAVEPOINT s").unwrap();
    assert!((1..100).any(|batch| code_of(&mut loader, &insert(batch, 5000)) == "53200"));
    loader.batch_execute("ROLLBACK TO s").unwrap();
    for id in 0..40 {
        let receipt = format!("INSERT INTO trips VALUES (-{id}, repeat('r', 100000))");
        assert_eq!(code_of(&mut other, &receipt), "ok");
    }
}

#[test]
fn a_big_commit_beside_a_backup_with_little_room() {
    let cluster = Cluster::start_with(2, &["--partitions", "4", "--", "--memory-limit", "8GiB"]);
    cluster.kill(1);
    cluster.run(&["start", "--", "--memory-limit", &format!("{MEMORY_LIMIT_MIB}MiB")]);
    cluster.wait();
    let mut client = cluster.connect(0);
    let table = "CREATE TABLE items (tenant int, id int, body text, PRIMARY KEY (tenant, id))";
    client.batch_execute(table).unwrap();
    // Some of them are led by the big node.
    for tenant in 0..6 {
        let mut load = |batches: u32| {
            client.batch_execute("BEGIN").unwrap();
            let rows =
                |it| format!("{tenant}, {it} * 200 + generate_series(1, 200), repeat('x', 10000)");
            let insert = |it| format!("INSERT INTO items SELECT {}", rows(it));
            let refused = (0..batches).find(|&it| code_of(&mut client, &insert(it)) != "ok");
            client.batch_execute("COMMIT").unwrap();
            client.batch_execute("TRUNCATE items").unwrap();
            refused
        };
        // The most that is taken.
        let mut batches = 150;
        while let Some(refused) = load(batches) {
            batches = refused;
        }
        let peak = memory(&cluster, 1, "VmHWM");
        assert!(peak <= MEMORY_LIMIT_MIB, "{peak} MiB after {batches} batches");
        eventually("a small load fits", || load(1).is_none());
    }
}

/// Its last node is small. Gives a tenant for each other node that leads a partition which passes a test.
fn beside_a_small_node(nodes: u16, test: &str) -> (Cluster, Vec<i64>) {
    let flags = ["--partitions", "60", "--", "--cores", "1", "--memory-limit", "8GiB"];
    let (cluster, small) = (Cluster::start_with(nodes, &flags), nodes - 1);
    cluster.kill(small);
    cluster.run(&["start", "--", "--cores", "1", "--memory-limit", "128MiB"]);
    cluster.wait();
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE items (tenant int, body text)").unwrap();
    let led = format!(
        "SELECT DISTINCT ON (primary_node) partition::int8, modulus::int8 FROM shardline_partitions
        WHERE primary_node <> 'node-{small}' AND {test}"
    );
    eventually("the roles are back", || {
        client.query(&led, &[]).unwrap().len() >= usize::from(nodes / 2)
    });
    let tenants = client.query(&led, &[]).unwrap().into_iter().map(|row| {
        let [partition, modulus] = [0, 1].map(|column| row.get::<_, i64>(column) as u64);
        (0..).find(|&it| distribution_hash(&Value::Int(it)) % modulus == partition).unwrap()
    });
    (cluster, tenants.collect())
}

fn add_megabyte(client: &mut postgres::Client, tenant: i64) -> String {
    let rows = format!("SELECT {tenant}, repeat('x', 10000) FROM generate_series(1, 100)");
    code_of(client, &format!("INSERT INTO items {rows}"))
}

#[test]
fn big_commits_of_many_primaries_beside_a_backup_with_little_room() {
    let (cluster, tenants) = beside_a_small_node(6, "backup_node = 'node-5'");
    let load = |&tenant| {
        let mut loader = cluster.connect(0);
        loader.batch_execute("BEGIN").unwrap();
        let refusal = (0..7).map(|_| add_megabyte(&mut loader, tenant)).find(|it| it != "ok");
        refusal.inspect(|it| assert_eq!(it, "53200")).is_none().then_some(loader)
    };
    let codes = at_once(tenants.iter().filter_map(load).collect(), "COMMIT");
    assert!(!codes.is_empty() && codes.iter().all(|it| it == "ok"), "{codes:?}");
    let peak = memory(&cluster, 5, "VmHWM");
    // A tenth of its free memory holds one of them.
    assert!(peak <= 128 && codes.len() == 1, "{peak} MiB after {} loads", codes.len());
    cluster.connect(0).batch_execute("TRUNCATE items").unwrap();
    eventually("another has the room", || load(&tenants[1]).is_some());
}

#[test]
fn small_commits_of_many_primaries_beside_a_backup_whose_room_is_taken() {
    let (cluster, tenants) = beside_a_small_node(6, "backup_node = 'node-5'");
    let mut open = Vec::new();
    let mut begin_until_refused = |tenant: i64, rows: u32| {
        let insert = format!(
            "BEGIN; INSERT INTO items SELECT {tenant}, repeat('x', 10000) FROM generate_series(1, {rows})"
        );
        let begin = |_| {
            let mut client = cluster.connect(0);
            (code_of(&mut client, &insert) == "ok").then(|| open.push(client))
        };
        (0..100).map_while(begin).count() as u32 * rows
    };
    begin_until_refused(tenants[0], 50);
    let rows: u32 = tenants[1..].iter().map(|&it| begin_until_refused(it, 10)).sum();
    // What the first has left, and what each primary may send unasked.
    assert!(rows <= 100 + 15 * tenants.len() as u32, "{rows} rows of {} primaries", tenants.len());
}

#[test]
fn a_load_elsewhere_takes_none_of_a_small_backups_room() {
    let (cluster, tenants) = beside_a_small_node(3, "backup_node <> 'node-2'");
    let (mut loader, mut other) = (cluster.connect(0), cluster.connect(0));
    loader.batch_execute("BEGIN").unwrap();
    for tenant in tenants {
        (0..40).for_each(|_| assert_eq!(add_megabyte(&mut loader, tenant), "ok"));
    }
    for tenant in 0..12 {
        other.batch_execute("BEGIN").unwrap();
        (0..3).for_each(|_| assert_eq!(add_megabyte(&mut other, tenant), "ok"));
        other.batch_execute("ROLLBACK").unwrap();
    }
}

#[test]
fn a_tenth_of_the_limit_can_be_updated_in_one_partition() {
    let cluster = small_cluster(3, 1400);
    let mut client = cluster.connect(0);
    client
        .batch_execute(
            "CREATE TABLE items (tenant int, id int, body text, n int, PRIMARY KEY (tenant, id))",
        )
        .unwrap();
    for batch in 0..75 {
        let rows = format!(
            "SELECT 5, {batch} * 200 + n, repeat('x', 10000) FROM generate_series(1, 200) n"
        );
        client.batch_execute(&format!("INSERT INTO items {rows}")).unwrap();
    }
    // In small statements, since what one may hold has a limit of its own.
    client.batch_execute("BEGIN").unwrap();
    for batch in 0..75 {
        let ids = format!("id BETWEEN {batch} * 200 + 1 AND {batch} * 200 + 200");
        client
            .batch_execute(&format!("UPDATE items SET n = 1 WHERE tenant = 5 AND {ids}"))
            .unwrap();
    }
    client.batch_execute("COMMIT").unwrap();
    assert_eq!(number(&mut client, "SELECT sum(n) FROM items"), 15_000);
    assert!((0..3).all(|node| memory(&cluster, node, "VmHWM") <= 1400));
}

/// Each copies a row that is a thirtieth of the limit.
#[test]
fn readers_of_one_column_of_a_large_row() {
    let cluster = small_cluster(1, MEMORY_LIMIT_MIB);
    let setup = "CREATE TABLE docs (id int PRIMARY KEY, n int, body text);
                 INSERT INTO docs VALUES (1, 0, repeat('x', 8000000))";
    cluster.connect(0).batch_execute(setup).unwrap();
    let read = "SELECT n FROM docs WHERE id = 1";
    for _ in 0..3 {
        let codes = at_once((0..150).map(|_| cluster.connect(0)).collect(), read);
        assert!(codes.iter().all(|it| it == "ok" || it == "53200"), "{codes:?}");
    }
    let peak = memory(&cluster, 0, "VmHWM");
    assert!(peak <= MEMORY_LIMIT_MIB, "{peak} MiB");
    eventually("one fits", || code_of(&mut cluster.connect(0), read) == "ok");
}

#[test]
fn additions_to_large_rows() {
    add_to_large_rows(30, 1_000_000, 300, 60);
}

#[test]
fn additions_to_large_rows_by_many_clients() {
    add_to_large_rows(40, 500_000, 600, 10);
}

/// An addition holds next to nothing, until its whole row is logged.
fn add_to_large_rows(rows: usize, row_bytes: usize, client_count: u16, additions: usize) {
    let cluster = small_cluster(3, MEMORY_LIMIT_MIB);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE docs (id int PRIMARY KEY, n int, body text)").unwrap();
    for id in 0..rows {
        client
            .batch_execute(&format!("INSERT INTO docs VALUES ({id}, 0, repeat('x', {row_bytes}))"))
            .unwrap();
    }
    let added: usize = std::thread::scope(|scope| {
        let threads =
            clients(&cluster, client_count).into_iter().zip(0..).map(|(mut client, number)| {
                let sql = format!("UPDATE docs SET n = n + 1 WHERE id = {}", number % rows);
                scope.spawn(move || {
                    (0..additions).filter(|_| code_of(&mut client, &sql) == "ok").count()
                })
            });
        Vec::from_iter(threads).into_iter().map(|it| it.join().unwrap()).sum()
    });
    check_peaks(&cluster);
    let total = || crate::harness::ask(&mut cluster.connect(0), "SELECT sum(n) FROM docs");
    eventually("the additions are there", || added > 0 && total() == added.to_string());
}

/// Each event is a few bytes, but is filed with the whole row.
#[test]
fn additions_to_a_large_row_beside_a_slot_that_nobody_reads() {
    let cluster = Cluster::start_with(1, &["--partitions", "2", "--", "--max-feed-bytes", "8MiB"]);
    let client = &mut cluster.connect(0);
    for sql in [
        "CREATE TABLE docs (id int PRIMARY KEY, n int, body text)",
        "INSERT INTO docs VALUES (1, 0, repeat('x', 200000))",
        "CREATE PUBLICATION p FOR TABLE docs",
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
    ] {
        client.batch_execute(sql).unwrap();
    }
    let row_bytes = || {
        let metrics = cluster.metrics(0);
        let line = metrics.lines().find_map(|it| it.strip_prefix("shardline_row_bytes "));
        line.unwrap().parse::<u64>().unwrap()
    };
    let additions = "UPDATE docs SET n = n + 1 WHERE id = 1";
    for _ in 0..8 {
        (0..25).for_each(|_| client.batch_execute(additions).unwrap());
        assert!(row_bytes() <= 24 << 20, "{} bytes", row_bytes());
    }
}
