//! `shardline backup --continuous` and `shardline restore --as-of`, between real clusters.

mod backlogs;
mod bad_stores;
mod bucket;
mod clones;
mod cold;
mod copies;
mod crossings;
mod cuts;
mod deposed;
mod erasure;
mod faults;
mod fitting;
mod inheritance;
mod promotions;
mod rescues;
mod retention;
mod s3;
mod slow_stores;
mod standby;
mod stragglers;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::harness::{Cluster, ask, eventually, fail, shardline, succeed};

fn start(nodes: u16) -> Cluster {
    Cluster::start_with(nodes, &["--partitions", "6"])
}

fn place(source: &Cluster) -> PathBuf {
    source.dir().join("archive")
}

fn tool(verb: &str, cluster: &Cluster, flag: &str, place: &Path) -> Command {
    let mut command = shardline();
    command.args([verb, &cluster.sql_address(0), "--timeout", "120", flag]).arg(place);
    command
}

fn archive(source: &Cluster) -> Command {
    let mut command = tool("backup", source, "--to", &place(source));
    command.arg("--continuous");
    command
}

fn restore(source: &Cluster, target: &Cluster, time: SystemTime) -> Command {
    let mut command = tool("restore", target, "--from", &place(source));
    command.args(["--as-of", &humantime::format_rfc3339_micros(time).to_string()]);
    command
}

fn check(source: &Cluster, time: SystemTime) -> Command {
    let mut command = restore(source, source, time);
    command.arg("--check");
    command
}

fn await_success(command: &mut Command) {
    eventually("the archive has that instant", || command.output().unwrap().status.success());
}

/// An instant that is clear of the commits before and after it.
fn lull() -> SystemTime {
    sleep(Duration::from_millis(500));
    SystemTime::now() - Duration::from_millis(200)
}

fn run(cluster: &Cluster, sql: &str) {
    cluster.connect(0).batch_execute(sql).unwrap();
}

fn files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut all =
        Vec::from_iter(paths.flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] }));
    // An object that is being written has this in its name.
    all.retain(|it| !it.to_str().unwrap().contains('#'));
    all.sort();
    all
}

fn gauge(cluster: &Cluster, node: u16, name: &str) -> Option<u64> {
    let (metrics, name) = (cluster.metrics(node), format!("shardline_archive_{name} "));
    metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok())
}

fn stop_archiving(source: &Cluster, nodes: u16) {
    succeed(tool("backup", source, "--to", &place(source)).arg("--stop"));
    eventually("no node ships", || (0..nodes).all(|it| gauge(source, it, "failing").is_none()));
}

const CARDS: &str = "
    CREATE TABLE cards (id serial PRIMARY KEY, holder text UNIQUE);
    INSERT INTO cards (holder) SELECT md5(n::text) FROM generate_series(1, 500) n";
const COUNT: &str = "SELECT count(*) FROM cards";

#[test]
fn a_restore_does_not_expire_the_rows_that_it_was_made_for() {
    const SWEEP: &str = "ALTER TABLE fares SET (ttl_expiration_expression = 'at')";
    let (source, target) = (start(1), start(2));
    succeed(&mut archive(&source));
    run(&source, "CREATE TABLE fares AS SELECT now() + '3 s' AS at FROM generate_series(1, 100)");
    run(&source, SWEEP);
    let (before, count) = (lull(), "SELECT count(*) FROM fares");
    let have_expired = |cluster: &Cluster| {
        run(cluster, &format!("{SWEEP}; COMMIT; SELECT pg_sleep(1)"));
        ask(&mut cluster.connect(0), count) == "0"
    };
    eventually("the rows have expired", || have_expired(&source));
    await_success(&mut check(&source, lull()));
    succeed(&mut restore(&source, &target, before));
    let paused = "SELECT bool_and(error LIKE '%restored%') FROM shardline_expiry";
    eventually("it is paused", || ask(&mut target.connect(0), paused) == "t");
    assert_eq!(ask(&mut target.connect(0), count), "100");
    run(&target, "SELECT shardline_resume_expiry('fares')");
    eventually("they expire once resumed", || have_expired(&target));
}

#[test]
fn a_restored_cluster_repeats_no_number_that_was_drawn_after_its_instant() {
    const DRAW: &str = "SELECT max(nextval('cards_id_seq')) FROM generate_series(1, 5000)";
    let (source, target) = (start(1), start(2));
    run(&source, CARDS);
    succeed(&mut archive(&source));
    let before = lull();
    let given = ask(&mut source.connect(0), DRAW);
    await_success(&mut check(&source, lull()));
    succeed(&mut restore(&source, &target, before));
    assert_eq!(
        ask(&mut target.connect(0), &format!("SELECT nextval('cards_id_seq') > {given}")),
        "t"
    );
}

/// Each sequence skips only 100 by its range, and the second has given nothing at the instant.
#[test]
fn a_restored_sequence_goes_on_from_the_archives_end_however_many_it_gave_since() {
    let (source, target) = (start(3), start(2));
    run(&source, "CREATE SEQUENCE used MAXVALUE 12801; CREATE SEQUENCE unused MAXVALUE 12801");
    run(&source, "CREATE SEQUENCE idle MAXVALUE 12801; SELECT nextval('used'), nextval('idle')");
    succeed(&mut archive(&source));
    let before = lull();
    let draw = "SELECT nextval('used'), nextval('unused') FROM generate_series(1, 1000)";
    run(&source, draw);
    source.restart(0);
    run(&source, draw);
    await_success(&mut check(&source, lull()));
    succeed(&mut restore(&source, &target, before));
    let next = "SELECT concat(nextval('used') > 2001, nextval('unused') > 2000, nextval('idle'))";
    assert_eq!(ask(&mut target.connect(0), next), "tt102");
}

#[test]
fn a_restored_sequence_skips_no_further_than_the_columns_that_get_its_numbers_can_hold() {
    const TABLES: &str = "
        CREATE TABLE payments (id bigserial PRIMARY KEY);
        CREATE TABLE receipts (payment bigint PRIMARY KEY REFERENCES payments);
        CREATE TABLE refunds (receipt integer REFERENCES receipts);
        CREATE SEQUENCE s; CREATE TABLE stations (id smallint DEFAULT nextval('s'));
        CREATE TABLE taps (id bigserial); CREATE TABLE gates (n smallint DEFAULT currval('taps_id_seq') % 16)";
    let (source, target) = (start(1), start(1));
    run(&source, TABLES);
    succeed(&mut archive(&source));
    let before = lull();
    await_success(&mut check(&source, lull()));
    succeed(&mut restore(&source, &target, before));
    let next =
        "SELECT concat_ws(' ', nextval('payments_id_seq'), nextval('s'), nextval('taps_id_seq'))";
    assert_eq!(ask(&mut target.connect(0), next), "1048577 256 1073741825");
}

#[test]
fn a_restore_does_not_use_up_a_sequence_that_starts_near_its_end() {
    let (source, target) = (start(1), start(1));
    run(&source, "CREATE SEQUENCE up START 6011000000000000 MAXVALUE 6011000000012800");
    run(&source, "CREATE SEQUENCE down INCREMENT -1 START -6000000000 MINVALUE -6000012800");
    succeed(&mut archive(&source));
    let before = lull();
    await_success(&mut check(&source, lull()));
    succeed(&mut restore(&source, &target, before));
    let next = ask(&mut target.connect(0), "SELECT nextval('up') || ' ' || nextval('down')");
    assert_eq!(next, "6011000000000100 -6000000100");
}

#[test]
fn a_promotion_pauses_the_expiry_of_published_tables_only() {
    let (source, standby) = standby::with_cards(1);
    let tables = "CREATE TABLE private (at date) WITH (ttl_expiration_expression = 'at');
        CREATE TABLE sent (at date PRIMARY KEY) WITH (ttl_expiration_expression = 'at');
        CREATE PUBLICATION p FOR TABLE sent; SELECT shardline_resume_expiry('sent')";
    run(&source, tables);
    standby::catch_up(&standby);
    standby.run(&["promote"]);
    run(&standby, "INSERT INTO private VALUES ('2020-01-01'); INSERT INTO sent TABLE private");
    let client = &mut standby.connect(0);
    eventually("the other table's row has expired", || ask(client, "TABLE private").is_empty());
    let why = "SELECT max(error) FROM shardline_expiry WHERE table_name = 'sent'";
    eventually("it is paused", || ask(client, why).contains("is paused"));
    assert_eq!(ask(client, "TABLE sent"), "2020-01-01");
}

#[test]
fn a_wrong_delete_is_undone_with_the_schema_roles_and_sequences() {
    let (source, target) = (start(3), Cluster::start_with(2, &["--partitions", "5"]));
    run(&source, CARDS);
    succeed(&mut archive(&source));
    run(&source, "CREATE ROLE clerk; GRANT SELECT ON cards TO clerk");
    run(&source, "INSERT INTO cards (holder) VALUES ('last')");
    let before = lull();
    run(&source, "DELETE FROM cards; CREATE TABLE later (n int)");
    await_success(&mut check(&source, lull()));
    assert!(source.run(&["status"]).contains("It archives to "));
    stop_archiving(&source, 3);
    let archived = files(&place(&source));

    succeed(&mut restore(&source, &target, before));
    let client = &mut target.connect(1);
    assert_eq!(ask(client, COUNT), "501");
    assert_eq!(ask(client, "SELECT id FROM cards WHERE holder = 'last'"), "501");
    assert_eq!(ask(client, "SELECT has_table_privilege('clerk', 'cards', 'SELECT')"), "t");
    assert_eq!(ask(client, "INSERT INTO cards (holder) VALUES ('new') RETURNING id > 501"), "t");
    assert_eq!(ask(client, "TABLE later"), "42P01");

    // It has inherited the catalog, but not the archive.
    sleep(Duration::from_secs(2));
    let intruder = fail(tool("backup", &target, "--to", &place(&source)).arg("--continuous"));
    assert!(intruder.contains("the archive of another cluster"), "{intruder}");
    assert_eq!(files(&place(&source)), archived);
    assert!(fail(&mut restore(&source, &target, before)).contains("already has tables"));
    target.run(&["stop"]);
    succeed(&mut target.start_command());
    assert_eq!(ask(&mut target.connect(0), COUNT), "502");
}

#[test]
fn a_bad_piece_or_time_is_refused_by_name_and_nothing_is_changed() {
    let (source, target) = (start(1), start(2));
    run(&source, CARDS);
    let early = lull();
    succeed(&mut archive(&source));
    let time = lull();
    await_success(&mut check(&source, time));
    stop_archiving(&source, 1);
    let status = || serde_json::from_str::<Value>(&target.run(&["status", "--json"])).unwrap();
    let members = status()["members"].take();

    for outside in [early, time + Duration::from_hours(1)] {
        let error = fail(&mut restore(&source, &target, outside));
        assert!(error.contains("it has the instants from "), "{error}");
    }
    let nth = |folder, n: usize| files(&place(&source).join(folder)).remove(n);
    for path in
        [place(&source).join("label"), nth("manifests", 0), nth("bases", 3), nth("segments", 1)]
    {
        let whole = fs::read(&path).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() - 10] ^= 1;
        for bytes in [Some(&flipped[..]), Some(&whole[..whole.len() - 1]), Some(&[]), None] {
            bytes.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
            let error = fail(&mut restore(&source, &target, time));
            assert!(error.contains(path.to_str().unwrap()), "{}: {error}", path.display());
        }
        fs::write(&path, whole).unwrap();
    }
    assert_eq!(status()["members"], members);
    assert!(files(target.dir()).iter().all(|it| !it.to_str().unwrap().contains("/log-")));
    succeed(&mut restore(&source, &target, time));
    assert_eq!(ask(&mut target.connect(0), COUNT), "500");
}

#[test]
fn a_lost_volume_shows_and_is_mended_by_beginning_again() {
    let source = start(3);
    run(&source, CARDS);
    succeed(&mut archive(&source));
    // Until the marks tell of the bases, a new volume would take them again, and nothing would be lost.
    await_success(&mut check(&source, SystemTime::now() + Duration::from_secs(2)));
    let manifest = files(&place(&source).join("manifests")).remove(0);
    assert!(succeed(archive(&source).args(["--keep", "1day"])).contains("keeps 1day"));
    eventually("every node has a new volume", || {
        files(&place(&source).join("manifests")).len() >= 6
    });
    fs::remove_dir_all(place(&source).join("segments").join(manifest.file_name().unwrap()))
        .unwrap();
    fs::remove_file(manifest).unwrap();
    eventually("it shows", || {
        source.run(&["status"]).contains("no recent instant can be restored")
    });
    assert!((0..3).any(|node| gauge(&source, node, "restorable_age_seconds") > Some(120)));

    succeed(tool("backup", &source, "--to", &place(&source)).arg("--stop"));
    succeed(&mut archive(&source));
    succeed(tool("restore", &source, "--from", &place(&source)).arg("--check"));
}

#[test]
fn an_encrypted_archive_opens_only_with_its_key() {
    let (source, target) = (start(1), start(1));
    let [key, other, short] =
        [("key", "a1", 32), ("other", "b2", 32), ("short", "a1", 8)].map(|(name, byte, count)| {
            fs::write(source.dir().join(name), byte.repeat(count) + "\n").unwrap();
            format!("--key-file={}", source.dir().join(name).display())
        });
    run(&source, CARDS);
    assert!(fail(archive(&source).arg(short)).contains("64 hexadecimal digits"));
    succeed(archive(&source).arg(&key));
    assert!(fail(&mut archive(&source)).contains("it is encrypted"));
    let latest = || tool("restore", &target, "--from", &place(&source));
    assert!(fail(&mut latest()).contains("it is encrypted"));
    assert!(fail(latest().arg(other)).contains("another key"));
    succeed(latest().arg(key));
    assert_eq!(ask(&mut target.connect(0), COUNT), "500");
}

#[test]
fn what_is_older_than_the_time_to_keep_is_deleted() {
    let (source, target) = (start(3), start(1));
    run(&source, CARDS);
    succeed(archive(&source).args(["--keep", "10s"]));
    let (old, first) = (SystemTime::now(), files(&place(&source)));
    eventually("only the label is left", || first.iter().filter(|it| it.exists()).count() == 1);
    let latest = SystemTime::now();
    await_success(&mut check(&source, latest));
    stop_archiving(&source, 3);
    let kept = latest.min(SystemTime::now() - Duration::from_secs(10));
    assert!(fail(&mut check(&source, old - Duration::from_secs(1))).contains("cannot be restored"));
    succeed(&mut restore(&source, &target, kept));
    assert_eq!(ask(&mut target.connect(0), COUNT), "500");
}

#[test]
fn a_restore_that_only_one_node_has_started_on_can_be_finished() {
    let (source, target) = (start(1), start(3));
    run(&source, CARDS);
    succeed(&mut archive(&source));
    let finish = || {
        let mut command = tool("restore", &target, "--from", &place(&source));
        command.args(["--finish", &format!("127.0.0.1:{}", target.http_port(1))]);
        command
    };
    let from = shardline_archive::Place::Directory(place(&source));
    let from = shardline_archive::Source { place: from, key_file: None };
    let point = shardline_backup::Instant::find(from.clone(), None).unwrap().point;
    let status: Value = serde_json::from_str(&target.run(&["status", "--json"])).unwrap();
    let members = Vec::from_iter(status["members"].as_object().unwrap().values());

    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = |node, path| format!("http://127.0.0.1:{}/admin/{path}", target.http_port(node));
    let says = |node, path, what| {
        let answer =
            agent.get(url(node, path)).call().and_then(|it| it.into_body().read_to_string());
        answer.is_ok_and(|it| it.contains(what))
    };
    let order = |node, order: Value| {
        let request = agent.post(url(node, "restore")).content_type("application/json");
        request.send(order.to_string()).unwrap();
    };
    for node in 0..3 {
        order(
            node,
            json!({"load": {"source": from, "point": point, "cluster": 7, "members": members,
                "founded_with": 6, "purpose": "restore"}}),
        );
        eventually("it has loaded", || says(node, "restore", "ready"));
    }
    assert!(fail(&mut finish()).contains("no restore is half finished"));
    order(0, json!({"install": 7}));
    eventually("it has restarted", || says(0, "status", r#""cluster":7,"#));
    target.kill(2);
    target.restart(2);
    succeed(&mut finish());
    assert_eq!(ask(&mut target.connect(2), COUNT), "500");
}

#[test]
fn one_table_is_rescued_beside_the_live_one() {
    let source = start(3);
    succeed(&mut archive(&source));
    run(
        &source,
        r#"CREATE SCHEMA "Back office"; CREATE TYPE mood AS ENUM ('calm');
        CREATE TABLE "Back office".notes (n int, body text, tags int[], how mood, at timestamptz, raw bytea)
            PARTITION BY RANGE (n);
        CREATE TABLE low PARTITION OF "Back office".notes FOR VALUES FROM (0) TO (100);
        CREATE TABLE high PARTITION OF "Back office".notes DEFAULT;
        INSERT INTO "Back office".notes SELECT n, nullif(n % 3, 0) || E'\t\\N\n', ARRAY[n, NULL], 'calm', now(), '\x00ff'
            FROM generate_series(1, 300) n;
        CREATE TABLE fares (zone int PRIMARY KEY, price numeric(6, 2));
        SELECT create_reference_table('fares');
        INSERT INTO fares VALUES (1, 2.5), (2, 3)"#,
    );
    let digest = |table: &str| {
        let sql = format!("SELECT md5(string_agg(t::text, '' ORDER BY t::text)) FROM {table} t");
        source.connect(1).query_one(&sql, &[]).unwrap().get::<_, String>(0)
    };
    let (digests, before) = ([r#""Back office".notes"#, "fares"].map(digest), lull());
    run(
        &source,
        r#"DROP TABLE "Back office".notes; UPDATE fares SET price = 0; CREATE TABLE later ()"#,
    );
    await_success(&mut check(&source, lull()));

    let rescue = |table, into| {
        let mut command = restore(&source, &source, before);
        command.args(["--table", table, "--into", into]);
        command
    };
    succeed(&mut rescue(r#""Back office".notes"#, "old; notes"));
    succeed(&mut rescue("fares", "rescue"));
    assert_eq!([r#""Back office"."old; notes""#, "rescue"].map(digest), digests);
    assert!(fail(&mut rescue("fares", "fares")).contains("exists already"));
    assert!(fail(&mut rescue("later", "other")).contains("had no table later"));
    let client = &mut source.connect(0);
    assert_eq!(ask(client, "SELECT sum(price) FROM fares"), "0.00");
    assert_eq!(ask(client, "SELECT count(*) FROM pg_namespace WHERE nspname ~ 'restore'"), "0");
}
