//! Nothing is deleted from an archive on a guess.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;

use super::{CARDS, archive, await_success, check, lull, place, run, start, stop_archiving};
use crate::harness::{Clock, ask, eventually, fail, shardline, succeed};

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

/// It wakes alone, so it takes itself for the leader still, and has the old setting.
#[test]
fn a_node_that_is_cut_off_deletes_nothing() {
    let source = start(3);
    run(&source, CARDS);
    succeed(archive(&source).args(["--keep", "10s"]));
    let leader = "SELECT right(primary_node, 1) FROM shardline_partitions WHERE partition = 0";
    let leader: u16 = ask(&mut source.connect(0), leader).parse().unwrap();
    let others = [1, 2].map(|it| (leader + it) % 3);
    source.signal(leader, Signal::STOP);
    let mut longer = shardline();
    longer.args(["backup", &source.sql_address(others[0]), "--continuous", "--keep", "7days"]);
    await_success(longer.args(["--timeout", "30", "--to"]).arg(place(&source)));
    let instant = lull();
    await_success(&mut check(&source, instant + Duration::from_secs(13)));
    others.into_iter().for_each(|node| source.kill(node));
    source.signal(leader, Signal::CONT);
    // It would prune every second or two.
    sleep(Duration::from_secs(6));
    succeed(&mut check(&source, instant));
}

#[test]
fn what_a_crash_has_left_half_written_in_a_directory_is_deleted_too() {
    let source = start(1);
    succeed(archive(&source).args(["--keep", "10s"]));
    let left = ["bases/2/0-0-0#1", "segments/00000000000000ab/0#1", "manifests/00000000000000ab#2"]
        .map(|name| place(&source).join(name));
    for path in &left {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "rows").unwrap();
    }
    eventually("they are deleted", || left.iter().all(|it| !it.exists()));
    eventually("so is the empty folder", || !left[1].parent().unwrap().exists());
}

#[test]
fn an_archive_does_not_stay_under_an_old_key_unnoticed() {
    let source = start(1);
    let (file, [old, new]) =
        (source.dir().join("keys"), ["a1", "b2"].map(|it| it.repeat(32) + "\n"));
    let begin = |keys: &str| {
        fs::write(&file, keys).unwrap();
        let mut command = archive(&source);
        command.arg("--key-file").arg(&file);
        command
    };
    succeed(&mut begin(&old));
    succeed(begin(&(new.clone() + &old)).args(["--keep", "9days"]));
    fs::write(&file, &new).unwrap();
    eventually("it shows", || source.run(&["status"]).contains("no longer lists the key"));
    stop_archiving(&source, 1);
    let refusal = fail(&mut begin(&(new.clone() + &old)));
    assert!(refusal.contains("give a new place"), "{refusal}");
    succeed(&mut begin(&(old + &new)));
}
