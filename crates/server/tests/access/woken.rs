//! A node that wakes from a pause does not go by the catalog that it had.

use std::thread::{scope, sleep};
use std::time::Duration;

use postgres::Client;
use rustix::process::Signal;
use shardline_checker::network::{HIDDEN_HOST, Network, PUBLIC_HOST};

use super::{PASSWORD, log_in};
use crate::harness::{Cluster, ask, eventually, succeed};
use crate::wire::{Wire, encode};

/// Leaves node 1 paused, after a change that it has missed.
fn change_behind_its_back(cluster: &Cluster, admin: &mut Client, sql: &str) {
    cluster.signal(1, Signal::STOP);
    // By then it has been failed over, and is sent nothing of the change.
    sleep(Duration::from_secs(1));
    eventually("the change commits", || admin.batch_execute(sql).is_ok());
}

#[test]
fn an_open_snapshot_loses_a_right_that_was_revoked_meanwhile() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "2"]);
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE TABLE keys (id int PRIMARY KEY, key text);  SELECT create_reference_table('keys');
         INSERT INTO keys VALUES (1, 'secret');  CREATE TABLE stops (id int PRIMARY KEY);
         CREATE USER clerk PASSWORD '{PASSWORD}';  GRANT SELECT ON keys, stops TO clerk"
    );
    admin.batch_execute(&setup).unwrap();
    let mut clerks = Vec::from_iter((0..8).map(|_| log_in(&cluster, "clerk", PASSWORD).unwrap()));
    for clerk in &mut clerks {
        clerk.batch_execute("BEGIN READ ONLY;  SELECT count(*) FROM stops").unwrap();
    }
    change_behind_its_back(&cluster, &mut admin, "REVOKE SELECT ON keys FROM clerk");
    scope(|scope| {
        for clerk in &mut clerks {
            scope.spawn(|| {
                let answer = ask(clerk, "SELECT key FROM keys WHERE id = 1");
                assert!(["42501", "40001"].contains(&&*answer), "{answer}");
            });
        }
        sleep(Duration::from_millis(100));
        cluster.signal(1, Signal::CONT);
    });
}

#[test]
fn a_statement_is_prepared_with_the_types_of_a_migration_that_ran_meanwhile() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "2"]);
    let mut admin = cluster.connect(0);
    admin.batch_execute("CREATE TABLE passes (id int PRIMARY KEY, ends date)").unwrap();
    assert_eq!(ask(&mut cluster.connect(1), "SELECT count(*) FROM passes"), "0");
    let mut pool = Vec::from_iter((0..8).map(|_| Wire::log_in(cluster.sql_port(1))));
    change_behind_its_back(&cluster, &mut admin, "ALTER TABLE passes ALTER ends TYPE timestamp");
    for wire in &mut pool {
        wire.send(&["Parse add : INSERT INTO passes VALUES ($1, $2)", "Sync"].map(encode).concat());
    }
    cluster.signal(1, Signal::CONT);
    cluster.wait();
    for (id, wire) in pool.iter_mut().enumerate() {
        while wire.receive().unwrap() != "Ready I" {}
        let bind = format!("Bind _ add {id} 2025-03-05T18:30");
        wire.send(&[&bind, "Execute _", "Sync"].map(encode).concat());
        while wire.receive().unwrap() != "Ready I" {}
    }
    assert_eq!(ask(&mut admin, "SELECT min(ends) FROM passes"), "2025-03-05 18:30:00");
}

#[test]
fn an_unnamed_statement_takes_no_type_from_before_a_migration() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "2"]);
    let mut admin = cluster.connect(0);
    admin.batch_execute("CREATE TABLE passes (ends date, rides int)").unwrap();
    assert_eq!(ask(&mut cluster.connect(1), "SELECT count(*) FROM passes"), "0");
    let parse = "Parse _ : INSERT INTO passes VALUES ($1, $2)";
    let (plain, named) = ("Bind _ _ 2025-03-05T18:30 1", "Bind p _ 2025-03-05T18:30 1");
    let uses = [
        &[parse, plain, "Execute _", "Sync", named, "Execute p", "Sync"][..],
        &[parse, plain, "Execute _", "Sync", plain, "Execute _", "Sync"],
        &[parse, named, "Execute p", "Sync", "Sync"],
        &[parse, "Bind _ _ 2025-03-05T18:30 5000000000", "Execute _", "Sync", "Sync"],
        &[parse, plain, "Execute _", "Sync", "Describe S _", "Sync"],
        &["Parse _ : TABLE passes", "Bind _ _", "Describe P _", "Sync", "Sync"],
        &["Parse _ : TABLE passes", "Bind p _", "Describe P p", "Sync", "Sync"],
    ];
    let mut pool = Vec::from_iter((0..28).map(|_| Wire::log_in(cluster.sql_port(1))));
    let migration = "ALTER TABLE passes ALTER ends TYPE timestamp, ALTER rides TYPE bigint";
    change_behind_its_back(&cluster, &mut admin, migration);
    for (wire, lines) in pool.iter_mut().zip(uses.iter().cycle()) {
        wire.send(&Vec::from_iter(lines.iter().flat_map(|it| encode(it))));
    }
    cluster.signal(1, Signal::CONT);
    for (wire, lines) in pool.iter_mut().zip(uses.iter().cycle()) {
        for answer in [wire.receive_until_ready(), wire.receive_until_ready()].concat() {
            let may_retry = (lines[0] != parse || lines[4] == named) && answer == "ERROR 40001";
            assert!(may_retry || !answer.starts_with("ERROR"), "{answer}");
            assert!(!answer.starts_with("Columns") || answer.ends_with(":20"), "{answer}");
            assert!(!answer.starts_with("Parameters") || answer.ends_with("1114 20"), "{answer}");
        }
    }
    assert_eq!(ask(&mut admin, "SELECT min(ends) FROM passes"), "2025-03-05 18:30:00");
}

#[test]
fn a_right_that_was_revoked_meanwhile_has_no_effect_outside_its_transaction() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "1"]);
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE EXTENSION pg_stat_statements;
         CREATE USER clerk SUPERUSER PASSWORD '{PASSWORD}';  CREATE USER other PASSWORD '{PASSWORD}'"
    );
    admin.batch_execute(&setup).unwrap();
    let mut config = postgres::Config::new();
    config.host("127.0.0.1").port(cluster.sql_port(1)).user("other").password(PASSWORD);
    let mut others =
        ["shardline", "postgres"].map(|it| config.dbname(it).connect(postgres::NoTls).unwrap());
    let pid = ask(&mut others[0], "SELECT pg_backend_pid()");
    let acts = [
        &format!("SELECT pg_terminate_backend({pid})"),
        "SELECT pg_stat_statements_reset()",
        "DROP DATABASE postgres WITH (FORCE)",
    ];
    let mut clerks = acts.map(|_| log_in(&cluster, "clerk", PASSWORD).unwrap());
    clerks.iter_mut().for_each(|it| it.batch_execute("BEGIN").unwrap());
    change_behind_its_back(&cluster, &mut admin, "ALTER ROLE clerk NOSUPERUSER");
    scope(|scope| {
        for (clerk, act) in clerks.iter_mut().zip(acts) {
            scope.spawn(move || {
                let answer = ask(clerk, act);
                assert!(["42501", "40001"].contains(&&*answer), "{act}: {answer}");
            });
        }
        sleep(Duration::from_millis(100));
        cluster.signal(1, Signal::CONT);
    });
    cluster.wait();
    let counted = "SELECT count(*) FROM pg_stat_statements WHERE query = 'SELECT pg_backend_pid()'";
    assert_eq!(others.each_mut().map(|it| ask(it, counted)), ["1", "1"]);
}

#[test]
fn a_block_draws_no_number_by_a_right_that_was_revoked_meanwhile() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "1"]);
    let mut admin = cluster.connect(0);
    admin.batch_execute(&format!("CREATE USER clerk SUPERUSER PASSWORD '{PASSWORD}'")).unwrap();
    // Their counters are on different nodes.
    (0..8).for_each(|at| admin.batch_execute(&format!("CREATE SEQUENCE s{at}")).unwrap());
    let mut clerks = [(); 8].map(|()| log_in(&cluster, "clerk", PASSWORD).unwrap());
    clerks.iter_mut().for_each(|it| it.batch_execute("BEGIN").unwrap());
    change_behind_its_back(&cluster, &mut admin, "ALTER ROLE clerk NOSUPERUSER");
    scope(|scope| {
        for (at, clerk) in clerks.iter_mut().enumerate() {
            scope.spawn(move || {
                let answer = ask(clerk, &format!("SELECT nextval('s{at}')"));
                assert!(["42501", "40001"].contains(&&*answer), "{answer}");
            });
        }
        sleep(Duration::from_millis(100));
        cluster.signal(1, Signal::CONT);
    });
    cluster.wait();
    assert_eq!(ask(&mut admin, "SELECT count(last_value) FROM pg_sequences"), "0");
}

/// Unlike one that wakes, such a node cannot tell by its clock that it has missed anything.
#[test]
fn a_node_that_was_cut_off_draws_no_number_by_a_right_that_was_revoked_meanwhile() {
    let cluster = Cluster::unstarted();
    let network = Network::start(cluster.dir().into(), cluster.sql_port(0), 3, Duration::ZERO);
    let network = network.unwrap();
    let flags = ["--cores", "1", "--listen", HIDDEN_HOST, "--advertise", PUBLIC_HOST];
    succeed(cluster.start_command().args(["--nodes", "3", "--"]).args(flags));
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE USER clerk SUPERUSER PASSWORD '{PASSWORD}';  CREATE TABLE t (id int, n bigint)"
    );
    admin.batch_execute(&setup).unwrap();
    // Their counters and their coordinators are on different nodes.
    let sequences = (0..24).map(|at| format!("CREATE SEQUENCE s{at} CACHE {};", 1 + at % 2));
    admin.batch_execute(&String::from_iter(sequences)).unwrap();
    let mut clerks = [(); 24].map(|()| log_in(&cluster, "clerk", PASSWORD).unwrap());
    clerks[16..].iter_mut().for_each(|it| it.batch_execute("BEGIN").unwrap());
    network.cut([(0, 1), (1, 0), (1, 2), (2, 1)]);
    sleep(Duration::from_secs(1));
    eventually("the change commits", || {
        admin.batch_execute("ALTER ROLE clerk NOSUPERUSER").is_ok()
    });
    scope(|scope| {
        for (at, clerk) in clerks.iter_mut().enumerate() {
            scope.spawn(move || {
                let answer = ask(clerk, &format!("INSERT INTO t VALUES ({at}, nextval('s{at}'))"));
                assert!(["42501", "40001", "08007"].contains(&&*answer), "{answer}");
            });
        }
        sleep(Duration::from_millis(100));
        network.heal();
    });
    cluster.wait();
    assert_eq!(ask(&mut admin, "SELECT count(last_value) FROM pg_sequences"), "0");
}

/// So one that has lost its right on a node that has yet to hear of it can waste only its own.
#[test]
fn a_role_draws_no_number_that_was_cached_for_another() {
    let cluster = Cluster::start_with(1, &["--", "--cores", "1"]);
    let (mut admin, mut clerk) = (cluster.connect(0), cluster.connect(0));
    let setup = "CREATE ROLE clerk;  CREATE SEQUENCE s CACHE 100;  GRANT USAGE ON s TO clerk";
    admin.batch_execute(setup).unwrap();
    clerk.batch_execute("SET ROLE clerk").unwrap();
    for expected in [["1", "101"], ["2", "102"]] {
        assert_eq!([&mut admin, &mut clerk].map(|it| ask(it, "SELECT nextval('s')")), expected);
    }
}

#[test]
fn a_statement_that_is_run_again_tells_of_the_sessions_that_it_has_ended() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "1"]);
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE USER clerk PASSWORD '{PASSWORD}';  CREATE USER other;  GRANT other TO clerk"
    );
    admin.batch_execute(&setup).unwrap();
    let [mut first, mut second, mut named, mut found] =
        [(); 4].map(|()| log_in(&cluster, "clerk", PASSWORD).unwrap());
    found.batch_execute("SET application_name = doomed").unwrap();
    let by_pid = format!(
        "SELECT pg_terminate_backend({}, 5000)",
        ask(&mut named, "SELECT pg_backend_pid()")
    );
    let by_name = "SELECT bool_and(pg_terminate_backend(pid, 5000)) FROM pg_stat_activity
        WHERE application_name = 'doomed'";
    change_behind_its_back(&cluster, &mut admin, "REVOKE other FROM clerk");
    scope(|scope| {
        scope.spawn(|| assert_eq!(ask(&mut first, &by_pid), "t"));
        scope.spawn(|| assert_eq!(ask(&mut second, by_name), "t"));
        sleep(Duration::from_millis(100));
        cluster.signal(1, Signal::CONT);
    });
    assert!(named.batch_execute("").is_err() && found.batch_execute("").is_err());
}

#[test]
fn a_role_ends_its_own_session_in_an_outage() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "1"]);
    cluster.connect(0).batch_execute(&format!("CREATE USER clerk PASSWORD '{PASSWORD}'")).unwrap();
    let [mut clerk, mut other] = [(); 2].map(|()| log_in(&cluster, "clerk", PASSWORD).unwrap());
    let pid = ask(&mut other, "SELECT pg_backend_pid()");
    [0, 2].into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    std::thread::spawn(move || clerk.batch_execute(&format!("SELECT pg_terminate_backend({pid})")));
    eventually("the session ends", || other.batch_execute("").is_err());
}
