//! Every instant of a run with faults can be restored, and has the payments that it should.

use std::thread::sleep;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;

use super::{archive, await_success, check, gauge, lull, place, restore, run, start};
use crate::harness::{Clock, Cluster, Payments, Record, ask, eventually, fail, succeed};

/// With a wrong clock in the cluster, a restore may end up to a segment early.
const EARLY: Duration = Duration::from_secs(2);
const LATE: Duration = Duration::from_millis(500);

/// What clients have seen of a cluster that is being archived.
struct History<'a> {
    source: &'a Cluster,
    began: SystemTime,
    /// The ledger's size, between the two times.
    counts: Vec<(SystemTime, u64, SystemTime)>,
    refused: Vec<i64>,
    /// One drawn from each phase.
    instants: Vec<SystemTime>,
}

fn ledger(client: &mut postgres::Client) -> Option<u64> {
    ask(client, "SELECT count(*) FROM ledger").parse().ok()
}

impl History<'_> {
    fn begin(source: &Cluster) -> History<'_> {
        Payments::create_tables(source);
        succeed(&mut archive(source));
        let (counts, refused, instants) = Default::default();
        History { source, began: SystemTime::now(), counts, refused, instants }
    }

    /// Pays through the first node meanwhile.
    fn phase(&mut self, act: impl FnOnce() + Send) {
        let (payments, mut client) = (Payments::start(self.source, &[0]), self.source.connect(0));
        let began = SystemTime::now();
        std::thread::scope(|scope| {
            let actor = scope.spawn(act);
            while !actor.is_finished() {
                let asked = SystemTime::now();
                self.counts.extend(ledger(&mut client).map(|it| (asked, it, SystemTime::now())));
                sleep(Duration::from_millis(100));
            }
        });
        self.instants.push(began + began.elapsed().unwrap().mul_f64(rand::random()));
        self.refused.extend(payments.finish().refused);
    }

    fn verify(self) {
        let (source, ended) = (self.source, SystemTime::now());
        await_success(&mut check(source, ended));
        let times = (0..).map(|step| self.began + step * Duration::from_millis(300));
        times.take_while(|&it| it < ended).for_each(|it| _ = succeed(&mut check(source, it)));

        let record = Record { refused: self.refused, ..Record::default() };
        for (&time, nodes) in self.instants.iter().zip([1, 3, 2].into_iter().cycle()) {
            let target = start(nodes);
            succeed(&mut restore(source, &target, time));
            record.check(&target, 0);
            let least = self.counts.iter().rfind(|it| it.2 < time - EARLY).map_or(0, |it| it.1);
            let most = self.counts.iter().find(|it| it.0 > time + LATE).map_or(u64::MAX, |it| it.1);
            let (count, offset) =
                (ledger(&mut target.connect(0)).unwrap(), time.duration_since(self.began));
            assert!(
                (least..=most).contains(&count),
                "{count} at {offset:?}, not {least} to {most}"
            );

            succeed(restore(source, &target, time).args(["--table", "ledger", "--into", "alone"]));
            let differences = "SELECT count(*) FROM ledger l FULL JOIN alone a ON l.id = a.id
                WHERE l.id IS NULL OR a.id IS NULL";
            assert_eq!(ask(&mut target.connect(0), differences), "0");
        }
    }
}

#[test]
fn failovers_moves_and_power_cuts_leave_no_gap() {
    let source =
        Cluster::start_with(4, &["--partitions", "20", "--", "--checkpoint-bytes", "64KiB"]);
    let mut history = History::begin(&source);
    history.phase(|| {
        source.kill(3);
        sleep(Duration::from_secs(1));
        source.restart(3);
        source.wait();
    });
    history.phase(|| {
        source.signal(2, Signal::STOP);
        sleep(Duration::from_secs(2));
        source.signal(2, Signal::CONT);
        source.wait();
    });
    history.phase(|| _ = source.run(&["add"]));
    history.phase(|| _ = source.run(&["remove", "--node", "1"]));
    for _ in 0..2 {
        history.phase(|| {
            sleep(Duration::from_millis(1500));
            source.run(&["stop"]);
            succeed(&mut source.start_command());
        });
    }
    history.verify();
}

#[test]
fn splits_leave_no_gap() {
    let source = Cluster::start_with(3, &["--partitions", "2", "--", "--split-size", "1MB"]);
    run(&source, "CREATE TABLE filler (n int PRIMARY KEY, padding text)");
    let mut history = History::begin(&source);
    run(&source, "CREATE PUBLICATION entries FOR TABLE ledger");
    let mut filled = 0..;
    for partitions in [4, 8] {
        history.phase(|| {
            let client = &mut source.connect(0);
            eventually("the partitions have split", || {
                let batch = filled.next().unwrap();
                let rows =
                    format!("{batch} * 100 + n, repeat('x', 500) FROM generate_series(0, 99) n");
                ask(client, &format!("INSERT INTO filler SELECT {rows}"));
                ask(client, &format!("SELECT count(*) >= {partitions} FROM shardline_partitions"))
                    == "t"
            });
            source.wait();
        });
    }
    history.verify();
}

#[test]
fn one_wrong_clock_does_not_move_the_instants() {
    const YEAR: Duration = Duration::from_hours(365 * 24);
    let source = start(3);
    let mut history = History::begin(&source);
    let clock = Clock::of(&source, 2, 0);
    for ahead in [YEAR.as_secs() as i64, 0, -3600] {
        history.phase(|| {
            clock.set(ahead);
            sleep(Duration::from_secs(4));
        });
    }
    let seen_by_one = history.instants[2] - Duration::from_hours(1);
    assert!(fail(&mut check(&source, seen_by_one)).contains("cannot be restored"));
    history.verify();
}

#[test]
fn payments_go_on_while_the_archive_is_away_and_it_catches_up() {
    let source = start(3);
    let (mut history, away) = (History::begin(&source), source.dir().join("away"));
    std::fs::rename(place(&source), &away).unwrap();
    history.phase(|| eventually("the lag shows", || gauge(&source, 1, "lag_seconds") > Some(4)));
    assert_eq!(gauge(&source, 1, "failing"), Some(1));
    assert!(source.run(&["status"]).contains("label is missing"));
    put_back(&away, &source);
    history.verify();
}

/// While a fast clock is mended, the hybrid clocks stand still. `afterwards` is how fast it is again.
fn mend_a_fast_clock_in_an_outage(afterwards: i64) {
    let source = start(3);
    let (mut history, away) = (History::begin(&source), source.dir().join("away"));
    let clock = Clock::of(&source, 2, 3600);
    await_success(&mut check(&source, lull()));
    std::fs::rename(place(&source), &away).unwrap();
    eventually("the lag shows", || gauge(&source, 1, "lag_seconds") > Some(2));
    clock.set(0);
    let midway = SystemTime::now() + Duration::from_secs(4);
    history.phase(|| sleep(Duration::from_secs(7)));
    history.instants = vec![midway];
    clock.set(afterwards);
    sleep(Duration::from_secs(1));
    put_back(&away, &source);
    history.verify();
}

#[test]
fn an_instant_in_an_outage_is_not_early_after_a_fast_clock() {
    mend_a_fast_clock_in_an_outage(0);
}

#[test]
fn an_instant_in_an_outage_is_not_late_between_two_fast_clocks() {
    mend_a_fast_clock_in_an_outage(3600);
}

/// By the end, the time of day has caught up with the clocks.
#[test]
fn a_clock_that_was_fast_only_within_an_outage_is_not_forgotten_in_a_restart() {
    let source = start(3);
    let clock = Clock::of(&source, 2, 0);
    let (mut history, away) = (History::begin(&source), source.dir().join("away"));
    std::fs::rename(place(&source), &away).unwrap();
    eventually("the lag shows", || gauge(&source, 1, "lag_seconds") > Some(2));
    clock.set(8);
    sleep(Duration::from_secs(1));
    clock.set(0);
    let midway = SystemTime::now() + Duration::from_secs(5);
    history.phase(|| sleep(Duration::from_secs(7)));
    history.instants = vec![midway];
    sleep(Duration::from_secs(5));
    source.run(&["stop"]);
    put_back(&away, &source);
    succeed(&mut source.start_command());
    history.verify();
}

/// Returns a time in the middle of it.
fn cut_power_after_a_fast_clock(source: &Cluster) -> SystemTime {
    let clock = Clock::of(source, 2, 0);
    succeed(&mut archive(source));
    clock.set(3600);
    await_success(&mut check(source, SystemTime::now() + Duration::from_secs(3)));
    // So the last commits, if there are any, have no samples.
    let away = source.dir().join("away");
    std::fs::rename(place(source), &away).unwrap();
    sleep(Duration::from_millis(500));
    for node in 0..3 {
        source.kill(node);
        _ = std::fs::remove_dir_all(source.node_dir(node).join("archive-spool"));
    }
    put_back(&away, source);
    let midway = SystemTime::now() + Duration::from_secs(2);
    sleep(Duration::from_secs(4));
    succeed(&mut source.start_command());
    await_success(&mut check(source, SystemTime::now() + Duration::from_secs(2)));
    midway
}

#[test]
fn a_time_in_doubt_is_restored_if_nothing_was_committed_around_it() {
    let (source, target) = (start(3), start(1));
    run(&source, "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1)");
    let midway = cut_power_after_a_fast_clock(&source);
    run(&source, "INSERT INTO t VALUES (2)");
    await_success(&mut check(&source, lull()));
    succeed(&mut restore(&source, &target, midway));
    assert_eq!(ask(&mut target.connect(0), "SELECT sum(n) FROM t"), "1");
}

#[test]
fn a_time_whose_samples_went_with_the_disks_is_refused() {
    let source = start(3);
    let clock = Clock::of(&source, 2, 0);
    run(&source, "CREATE TABLE t (n int PRIMARY KEY)");
    succeed(&mut archive(&source));
    let away = source.dir().join("away");
    std::fs::rename(place(&source), &away).unwrap();
    eventually("the lag shows", || gauge(&source, 1, "lag_seconds") > Some(2));
    clock.set(8);
    sleep(Duration::from_secs(1));
    clock.set(0);
    run(&source, "INSERT INTO t SELECT generate_series(1, 100)");
    let midway = SystemTime::now() + Duration::from_secs(3);
    sleep(Duration::from_secs(8));
    for node in 0..3 {
        source.kill(node);
        for folder in ["log", "archive-spool"] {
            std::fs::remove_dir_all(source.node_dir(node).join(folder)).unwrap();
        }
        source.restart(node);
        source.wait();
    }
    put_back(&away, &source);
    await_success(&mut check(&source, lull()));
    assert!(fail(&mut check(&source, midway)).contains("cannot tell which commits"));
}

#[test]
fn a_power_cut_that_a_clock_has_jumped_over_is_refused_with_its_nearest_instants() {
    let source = start(3);
    Payments::create_tables(&source);
    let payments = Payments::start(&source, &[0, 1]);
    let midway = cut_power_after_a_fast_clock(&source);
    payments.finish();

    let error = fail(&mut check(&source, midway));
    let (_, named) = error.split_once("no node's time from ").expect(&error);
    for nearest in named.split(". ").next().unwrap().split(" to ") {
        let nearest = humantime::parse_rfc3339_weak(nearest.trim_end_matches("+00")).unwrap();
        succeed(&mut check(&source, nearest));
    }
}

pub fn put_back(away: &std::path::Path, source: &Cluster) {
    // A write that was under way may have made the directory again.
    _ = std::fs::remove_dir_all(place(source));
    std::fs::rename(away, place(source)).unwrap();
}

#[test]
fn an_outage_that_outlasts_the_memory_and_the_disk_leaves_a_gap_that_is_reported() {
    let flags = ["--memory-limit", "400MB", "--max-archive-backlog", "10kB"];
    let source = Cluster::start_with(1, &[&["--partitions", "4", "--"], &flags[..]].concat());
    run(&source, "CREATE TABLE t (n int PRIMARY KEY, round int, padding text)");
    run(&source, "INSERT INTO t SELECT n, 0, '' FROM generate_series(1, 1000) n");
    succeed(&mut archive(&source));
    let (before, away) = (lull(), source.dir().join("away"));
    await_success(&mut check(&source, before));
    std::fs::rename(place(&source), &away).unwrap();
    eventually("it fails", || gauge(&source, 0, "lag_seconds") > Some(2));
    for round in 1..=50 {
        run(
            &source,
            &format!("UPDATE t SET round = {round}, padding = repeat('{round:02}', 2500)"),
        );
    }
    let during = lull();
    put_back(&away, &source);
    eventually("the gap shows", || gauge(&source, 0, "gaps") == Some(1));
    assert!(source.run(&["status"]).contains("it has a gap from "));
    assert!(fail(&mut check(&source, during)).contains(", and from "));
    let after = lull();
    await_success(&mut check(&source, after));
    for (time, sum) in [(before, "0"), (after, "50000")] {
        let target = start(1);
        succeed(&mut restore(&source, &target, time));
        assert_eq!(ask(&mut target.connect(0), "SELECT sum(round) FROM t"), sum);
    }
}
