//! Nothing is deleted from an archive on a guess.

use std::time::{Duration, SystemTime};

use super::{CARDS, archive, await_success, check, lull, run, start, stop_archiving};
use crate::harness::{Clock, succeed};

#[test]
fn an_archive_that_is_begun_again_keeps_everything_until_it_is_told_otherwise() {
    let source = start(1);
    assert!(succeed(&mut archive(&source)).contains("keeps 7days"));
    succeed(archive(&source).args(["--keep", "20days"]));
    assert!(succeed(&mut archive(&source)).contains("keeps 20days"));
    stop_archiving(&source, 1);
    let report = succeed(&mut archive(&source));
    assert!(report.contains("keeps everything until it is given --keep"), "{report}");
    assert!(succeed(archive(&source).args(["--keep", "9days"])).contains("keeps 9days"));
}

#[test]
fn a_clock_that_jumps_past_the_time_to_keep_deletes_nothing() {
    const MONTH: Duration = Duration::from_hours(30 * 24);
    let source = start(1);
    let clock = Clock::of(&source, 0, 0);
    run(&source, CARDS);
    succeed(&mut archive(&source));
    let before = lull();
    await_success(&mut check(&source, lull()));
    clock.set(MONTH.as_secs() as i64);
    // Each new setting prunes at once.
    for keep in ["8days", "9days"] {
        await_success(&mut check(&source, SystemTime::now() + MONTH + Duration::from_secs(2)));
        succeed(archive(&source).args(["--keep", keep]));
    }
    clock.set(2 * MONTH.as_secs() as i64);
    for keep in ["8days", "9days"] {
        await_success(&mut check(&source, SystemTime::now() + 2 * MONTH + Duration::from_secs(2)));
        succeed(archive(&source).args(["--keep", keep]));
    }
    succeed(&mut check(&source, before));
}
