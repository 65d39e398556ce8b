//! After 08007, any node gives a final answer.

use std::thread::scope;

use rustix::process::Signal;

use crate::harness::{Cluster, eventually};
use crate::sessions::ask;

#[test]
fn the_outcome_that_is_told_after_08007_is_what_the_table_shows() {
    let cluster = Cluster::start(3);
    ask(&mut cluster.connect(0), "CREATE TABLE payments (id int PRIMARY KEY)");
    let payers = Vec::from_iter((0..24).map(|_| cluster.connect(0)));
    let signal_others = |signal| (1..3).for_each(|node| cluster.signal(node, signal));
    signal_others(Signal::STOP);
    let ids = scope(|scope| {
        let pay = |(mut payer, key): (postgres::Client, i32)| {
            scope.spawn(move || {
                let error = payer
                    .batch_execute(&format!("INSERT INTO payments VALUES ({key})"))
                    .unwrap_err();
                let error = error.as_db_error().filter(|it| it.code().code() == "08007")?;
                Some((key, error.hint().unwrap().split('\'').nth(1).unwrap().to_owned()))
            })
        };
        let threads = Vec::from_iter(payers.into_iter().zip(0..).map(pay));
        Vec::from_iter(threads.into_iter().filter_map(|it| it.join().unwrap()))
    });
    signal_others(Signal::CONT);
    assert!(!ids.is_empty());

    let mut client = cluster.connect(2);
    let mut insist = |sql: String| {
        let mut answer = String::new();
        eventually("it is answered", || {
            answer = ask(&mut client, &sql);
            answer != "40001"
        });
        answer
    };
    let told = Vec::from_iter(
        ids.iter().map(|(_, id)| insist(format!("SELECT shardline_outcome('{id}')"))),
    );
    cluster.wait();
    for ((key, _), told) in ids.iter().zip(told) {
        let count = insist(format!("SELECT count(*) FROM payments WHERE id = {key}"));
        assert_eq!(told, if count == "1" { "committed" } else { "aborted" });
    }
    assert_eq!(insist(format!("SELECT shardline_outcome('{}')", &ids[0].1[2..])), "22023");
}

/// Only the first of the statement's transactions is in doubt, and that builds nothing.
#[test]
fn an_index_whose_build_never_began_has_failed_for_certain() {
    let cluster = Cluster::start_with(3, &["--", "--cores", "1"]);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE users (id int PRIMARY KEY, email text, notes text);
        INSERT INTO users SELECT i, i, repeat('x', 1000) FROM generate_series(1, 2000) i";
    client.batch_execute(setup).unwrap();
    let signal_others = |signal| (1..3).for_each(|node| cluster.signal(node, signal));
    let create = "CREATE UNIQUE INDEX one_email ON users (email)";
    signal_others(Signal::STOP);
    let answer = ask(&mut client, create);
    signal_others(Signal::CONT);
    assert_eq!(answer, "40001");
    eventually("it can be run again", || client.batch_execute(create).is_ok());
    cluster.wait();
    assert_eq!(ask(&mut client, "INSERT INTO users VALUES (0, '1')"), "23505");
}
