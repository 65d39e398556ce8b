//! The lockout after wrong passwords.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use postgres::{Client, NoTls};

use crate::harness::{Cluster, ask, eventually, shardline, succeed};

const SETUP: &str = "CREATE USER ann PASSWORD 'secret'; CREATE USER gate PASSWORD 'secret';
    ALTER ROLE ann SET shardline.failed_login_attempts = 3";

fn log_in(cluster: &Cluster, node: u16, user: &str, password: &str) -> Result<Client, String> {
    let port = cluster.sql_port(node);
    let config =
        format!("host=127.0.0.1 port={port} dbname=shardline user={user} password={password}");
    Client::connect(&config, NoTls)
        .map_err(|error| format!("{:?}", error.as_db_error()).replace(user, "NAME"))
}

fn is_let_in(cluster: &Cluster, node: u16) -> bool {
    log_in(cluster, node, "ann", "secret").is_ok()
}

fn guess(cluster: &Cluster, nodes: &[u16]) {
    nodes.iter().for_each(|&node| assert!(log_in(cluster, node, "ann", "guess").is_err()));
}

#[test]
fn guesses_on_all_nodes_count_together_until_an_administrator_lifts_the_lock() {
    let cluster = Cluster::start_with(3, &["--", "--audit-log"]);
    let mut admin = cluster.connect(1);
    admin.batch_execute(SETUP).unwrap();
    guess(&cluster, &[0, 1]);
    let mut open = log_in(&cluster, 2, "ann", "secret").unwrap();
    guess(&cluster, &[2]);
    let strangers = log_in(&cluster, 0, "nobody", "secret").err();
    for node in 0..3 {
        assert_eq!(log_in(&cluster, node, "ann", "secret").err(), strangers);
        (0..2).for_each(|_| assert_eq!(log_in(&cluster, node, "gate", "guess").err(), strangers));
    }
    assert!(log_in(&cluster, 0, "gate", "secret").is_ok());
    assert!(cluster.messages(2).contains("locked a role out"));

    for (sql, answer) in [
        ("SELECT 1", "1"),
        ("SELECT shardline_unlock_role('ann')", "42501"),
        ("ALTER ROLE ann RESET shardline.failed_login_attempts", "42501"),
        ("ALTER ROLE ann SET \"Shardline\".\"Password_Lock_Time\" = '1s'", "42501"),
        ("ALTER ROLE ann RESET ALL", ""),
    ] {
        assert_eq!(ask(&mut open, sql), answer, "{sql}");
    }
    assert!((0..3).all(|node| !is_let_in(&cluster, node)));
    assert_eq!(ask(&mut admin, "SELECT shardline_unlock_role('nobody')"), "42704");
    assert_eq!(ask(&mut admin, "SELECT shardline_unlock_role('ann')"), "t");
    guess(&cluster, &[0, 1]);
    assert!((0..3).all(|node| is_let_in(&cluster, node)));
    assert!(super::audit_log(&cluster, 2).contains("role_locked"));
    assert!(super::audit_log(&cluster, 1).contains("role_unlocked"));
}

/// The tags of the messages that a client with this password is sent, up to its refusal.
fn tags_until_refused(cluster: &Cluster, user: &str, password: &str) -> String {
    let relay = TcpListener::bind(cluster.sql_address(9)).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(log_in(cluster, 9, user, password).is_err()));
        let mut near = relay.accept().unwrap().0;
        let mut far = TcpStream::connect(cluster.sql_address(0)).unwrap();
        let (mut from, mut to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
        scope.spawn(move || io::copy(&mut from, &mut to));
        let mut tags = String::new();
        while !tags.ends_with('E') {
            let mut message = vec![0; 5];
            far.read_exact(&mut message).unwrap();
            message.resize(1 + u32::from_be_bytes(message[1..].try_into().unwrap()) as usize, 0);
            far.read_exact(&mut message[5..]).unwrap();
            near.write_all(&message).unwrap();
            tags.push(message[0].into());
        }
        tags
    })
}

#[test]
fn a_right_password_that_is_refused_gets_no_proof_from_the_server() {
    let cluster = Cluster::start(1);
    let expire = "ALTER ROLE gate VALID UNTIL '2020-01-01'";
    cluster.connect(0).batch_execute(&format!("{SETUP}; {expire}")).unwrap();
    guess(&cluster, &[0; 3]);
    for user in ["ann", "gate", "nobody"] {
        assert_eq!(tags_until_refused(&cluster, user, "secret"), "RRE", "{user}");
    }
}

#[test]
fn guesses_that_are_sent_at_once_get_no_more_tries() {
    let cluster = Cluster::start(3);
    cluster.connect(0).batch_execute(SETUP).unwrap();
    std::thread::scope(|scope| {
        for (cluster, node) in (0..60).map(|it| (&cluster, it % 3)) {
            scope.spawn(move || guess(cluster, &[node]));
        }
    });
    let said = String::from_iter((0..3).map(|node| cluster.messages(node)));
    assert_eq!(["wrong password", "is locked out"].map(|it| said.matches(it).count()), [3, 57]);
}

#[test]
fn a_lock_ends_by_itself_and_holds_again_after_each_node_has_failed() {
    let cluster = Cluster::start(3);
    cluster.connect(0).batch_execute(SETUP).unwrap();
    for dead in 0..3 {
        let (first, second) = ((dead + 1) % 3, (dead + 2) % 3);
        cluster.kill(dead);
        let mut admin = cluster.connect(first);
        eventually("the role gets in", || {
            is_let_in(&cluster, first) && is_let_in(&cluster, second)
        });
        guess(&cluster, &[first, second, first]);
        assert!(!is_let_in(&cluster, second));
        cluster.restart(dead);
        cluster.wait();
        admin.batch_execute("ALTER ROLE ann SET shardline.password_lock_time = '1s'").unwrap();
        eventually("the lock has ended", || is_let_in(&cluster, second));
        admin.batch_execute("SELECT shardline_unlock_role('ann')").unwrap();
        admin.batch_execute("ALTER ROLE ann RESET shardline.password_lock_time").unwrap();
    }
}

#[test]
fn a_lock_and_the_failures_before_it_outlast_a_restart_of_each_node_in_turn() {
    let cluster = Cluster::start(3);
    cluster.connect(0).batch_execute(SETUP).unwrap();
    let restart_in_turn = |check: &dyn Fn(u16)| {
        for dead in 0..3 {
            let other = (dead + 1) % 3;
            cluster.kill(dead);
            eventually("the cluster serves", || log_in(&cluster, other, "gate", "secret").is_ok());
            check(other);
            cluster.restart(dead);
            cluster.wait();
            check(dead);
        }
    };
    guess(&cluster, &[0, 1]);
    restart_in_turn(&|node| eventually("the role gets in", || is_let_in(&cluster, node)));
    guess(&cluster, &[2]);
    assert!(!is_let_in(&cluster, 0));
    restart_in_turn(&|node| assert!(!is_let_in(&cluster, node), "on node {node}"));
    assert_eq!(ask(&mut cluster.connect(0), "SELECT shardline_unlock_role('ann')"), "t");
    restart_in_turn(&|node| eventually("the role gets in", || is_let_in(&cluster, node)));
}

#[test]
fn failures_a_lock_and_its_lifting_each_outlast_an_outage_of_all_nodes() {
    let cluster = Cluster::start(3);
    cluster.connect(0).batch_execute(SETUP).unwrap();
    let cut_the_power = || {
        (0..3).for_each(|node| cluster.kill(node));
        succeed(&mut cluster.start_command());
        cluster.wait();
    };
    guess(&cluster, &[0, 1]);
    cut_the_power();
    assert!(is_let_in(&cluster, 0));
    guess(&cluster, &[2]);
    cut_the_power();
    assert!((0..3).all(|node| !is_let_in(&cluster, node)));
    assert_eq!(ask(&mut cluster.connect(0), "SELECT shardline_unlock_role('ann')"), "t");
    cut_the_power();
    assert!(is_let_in(&cluster, 1));
}

#[test]
fn the_settings_are_checked_and_survive_a_dump_and_a_backup() {
    let [source, dumped, restored] = [(); 3].map(|()| Cluster::start(1));
    let mut admin = source.connect(0);
    admin.batch_execute(SETUP).unwrap();
    for (sql, answer) in [
        ("ALTER ROLE ann SET shardline.failed_login_attempts = many", "22023"),
        ("ALTER ROLE ann SET shardline.failed_login_attempts = -1", "22023"),
        ("ALTER ROLE ann SET shardline.password_lock_time = 30000", "22023"),
        ("ALTER ROLE ann SET shardline.password_lock_time = '0s'", "22023"),
        ("ALTER ROLE ann SET shardline.password_lock_time = '2h'", ""),
        ("ALTER DATABASE shardline SET shardline.failed_login_attempts = 3", "0A000"),
    ] {
        assert_eq!(ask(&mut admin, sql), answer, "{sql}");
    }
    let port = source.sql_port(0).to_string();
    let flags = ["--roles-only", "-h", "127.0.0.1", "-U", "shardline", "-p", &port];
    let dump = succeed(Command::new("pg_dumpall").args(flags));
    for line in dump.lines().filter(|it| it.contains("ROLE ann")) {
        dumped.connect(0).batch_execute(line).unwrap();
    }
    for (verb, cluster, flag) in [("backup", &source, "--to"), ("restore", &restored, "--from")] {
        succeed(
            shardline().args([verb, &cluster.sql_address(0), flag]).arg(source.dir().join("b")),
        );
    }
    for cluster in [dumped, restored] {
        let mut open = log_in(&cluster, 0, "ann", "secret").unwrap();
        assert_eq!(ask(&mut open, "SHOW shardline.password_lock_time"), "2h");
        guess(&cluster, &[0; 3]);
        assert!(!is_let_in(&cluster, 0));
    }
}
