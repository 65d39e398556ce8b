//! A standby erases what its original's `CHECKPOINT` has.

use std::fs;

use super::standby::{catch_up, follow};
use super::{archive, files, run, start};
use crate::harness::{Cluster, ask, eventually, succeed};

fn has(standby: &Cluster, name: &str) -> bool {
    let is_in = |bytes: Vec<u8>| bytes.windows(name.len()).any(|it| it == name.as_bytes());
    (0..2).flat_map(|it| files(&standby.node_dir(it))).any(|it| fs::read(it).is_ok_and(is_in))
}

fn erasures(standby: &Cluster, node: u16) -> usize {
    standby.messages(node).matches("erased what the original's CHECKPOINT has").count()
}

/// One name comes with a base and the other in a record. One node is down at the `CHECKPOINT`.
#[test]
fn a_standby_takes_erased_rows_off_its_disks_and_keeps_the_others() {
    let ((source, standby), names) = ((start(1), start(2)), ["loaded rider", "followed rider"]);
    let insert = |first: u32, name| {
        run(
            &source,
            &format!("INSERT INTO riders SELECT generate_series({first}, {first} + 19), '{name}'"),
        )
    };
    run(&source, "CREATE TABLE riders (id int PRIMARY KEY, name text)");
    insert(0, names[0]);
    succeed(&mut archive(&source));
    succeed(&mut follow(&source, &standby));
    insert(100, names[1]);
    insert(200, "kept rider");
    run(&source, "DELETE FROM riders WHERE id < 200");
    catch_up(&standby);
    assert!(names.iter().all(|it| has(&standby, it)));

    standby.kill(1);
    run(&source, "CHECKPOINT");
    standby.restart(1);
    eventually("both say so", || (0..2).all(|it| erasures(&standby, it) > 0));
    eventually("the names are gone", || !names.iter().any(|it| has(&standby, it)));

    (0..2).for_each(|node| standby.kill(node));
    succeed(&mut standby.start_command());
    standby.run(&["promote", "--rehearsal"]);
    let left = "SELECT count(*) || min(name) FROM riders";
    assert_eq!(ask(&mut standby.connect(0), left), "20kept rider");
}
