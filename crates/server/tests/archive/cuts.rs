//! A restore has no commit without those that were acknowledged before it began.

use std::thread::sleep;
use std::time::{Duration, SystemTime};

use super::{archive, await_success, check, lull, restore, run, start};
use crate::harness::{Clock, ask, eventually, succeed};

/// Whether the archive goes back from this time to a cut. A crowded machine may have left it none.
fn goes_back(report: &str, time: SystemTime) -> bool {
    let shown = report.split_once("+00").map(|it| &it.0[it.0.len() - 23..]).expect(report);
    humantime::parse_rfc3339_weak(shown).unwrap() + Duration::from_millis(2) < time
}

/// Only the client has ordered the rows, since it inserts each through another node.
#[test]
fn a_fast_clock_leaves_no_hole_among_commits_that_share_no_row() {
    let source = start(4);
    let _clock = Clock::of(&source, 3, 1);
    run(&source, "CREATE TABLE t (id int PRIMARY KEY)");
    succeed(&mut archive(&source));
    let (mut clients, mut row, mut cuts) = ([0, 1, 2, 3].map(|it| source.connect(it)), 0, 0);
    eventually("four cuts have been restored", || {
        let times = Vec::from_iter((0..150).map(|_| {
            row += 1;
            clients[row % 4].batch_execute(&format!("INSERT INTO t VALUES ({row})")).unwrap();
            sleep(Duration::from_millis(4));
            SystemTime::now()
        }));
        await_success(&mut check(&source, lull()));
        for &time in times.iter().skip(30).step_by(20) {
            let report = check(&source, time).output().unwrap();
            if report.status.success() && goes_back(str::from_utf8(&report.stdout).unwrap(), time) {
                cuts += 1;
                let copy = format!("copy{cuts}");
                succeed(restore(&source, &source, time).args(["--table", "t", "--into", &copy]));
                let holes = format!("SELECT coalesce(max(id), 0) - count(*) FROM {copy}");
                assert_eq!(ask(&mut clients[0], &holes), "0", "in {copy}");
            }
        }
        cuts >= 4
    });
}
