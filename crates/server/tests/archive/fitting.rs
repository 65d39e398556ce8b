//! A restore is refused for lack of memory only if the rows really do not fit.

use super::standby::{follow, reload};
use super::{CARDS, COUNT, archive, await_success, check, lull, place, restore, run, tool};
use crate::harness::{Cluster, ask, eventually, fail, succeed};

#[test]
fn an_instant_that_fits_is_restored_even_if_its_bases_do_not() {
    let source = Cluster::start_with(1, &["--partitions", "16"]);
    let flags = ["--partitions", "2", "--", "--memory-limit", "96MiB", "--cores", "1"];
    let target = Cluster::start_with(1, &flags);
    run(&source, CARDS);
    run(&source, "CREATE TABLE big (n int PRIMARY KEY, padding text)");
    run(&source, "INSERT INTO big SELECT n, repeat('x', 4000) FROM generate_series(1, 32000) n");
    succeed(&mut archive(&source));
    let full = lull();
    run(&source, "DROP TABLE big");
    let time = lull();
    await_success(&mut check(&source, time));
    assert!(fail(&mut restore(&source, &target, full)).contains("would not fit"));
    succeed(&mut restore(&source, &target, time));
    assert_eq!(ask(&mut target.connect(0), COUNT), "500");
}

#[test]
fn a_standby_alerts_before_its_original_outgrows_it() {
    let source = Cluster::start_with(1, &["--partitions", "2"]);
    let flags = ["--partitions", "2", "--", "--memory-limit", "128MiB", "--cores", "1"];
    let standby = Cluster::start_with(1, &flags);
    run(&source, "CREATE TABLE big (padding text)");
    succeed(&mut archive(&source));
    succeed(&mut follow(&source, &standby));
    for _ in 0..25 {
        run(&source, "INSERT INTO big SELECT repeat('x', 4000) FROM generate_series(1, 1100)");
    }
    eventually("it alerts", || standby.run(&["status"]).contains("memory is nearly full"));
    assert!(standby.metrics(0).contains("shardline_standby_failing 1"));
}

#[test]
fn a_node_with_less_memory_is_given_fewer_partitions() {
    let source = Cluster::start_with(1, &["--partitions", "12"]);
    run(&source, "CREATE TABLE big (n int PRIMARY KEY, padding text)");
    run(&source, "INSERT INTO big SELECT n, repeat('x', 4000) FROM generate_series(1, 50000) n");
    succeed(&mut archive(&source));
    for verb in ["restore", "standby"] {
        let flags = ["--partitions", "2", "--", "--memory-limit", "1GiB"];
        let target = Cluster::start_with(3, &flags);
        target.kill(2);
        target.run(&["start", "--", "--memory-limit", "120MiB"]);
        succeed(&mut tool(verb, &target, "--from", &place(&source)));
        if verb == "standby" {
            succeed(&mut reload(&source, &target));
            target.run(&["promote"]);
        }
        assert_eq!(ask(&mut target.connect(0), "SELECT count(*) FROM big"), "50000");
    }
}
