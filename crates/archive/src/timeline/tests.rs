use std::ops::Range;

use shardline_replication::{ClusterId, EpochNumber, Incarnation, Lsn, PartitionId, RecordId};
use shardline_store::{Batch, FIRST_ENGINE_SPACE, clock_header};

use super::*;
use crate::format::manifest::Writer;
use crate::format::segment::Part;
use crate::{Place, Source};

fn at(seconds: i64) -> Moment {
    Moment(seconds * 1_000_000)
}

/// From 100 s to 700 s, with the clock so many seconds ahead at each end.
fn power_cut(leads: [i64; 2]) -> Interval {
    let sample = |wall, lead| Sample {
        wall: at(wall),
        clock: ticks(at(wall + lead)) as u64,
        stepped_millis: 0,
    };
    Interval([sample(100, leads[0]), sample(700, leads[1])])
}

#[test]
fn a_clock_that_stood_still_vouches_only_for_the_start_of_its_interval() {
    let interval = power_cut([3600, 3001]);
    assert_eq!(interval.time_before(interval.0[0].clock + 10), at(100));
}

#[test]
fn a_long_interval_places_a_time_only_if_no_clock_was_ahead() {
    assert!(power_cut([0, 0]).is_precise_at(at(400)));
    assert_eq!(i128::from(power_cut([0, 0]).clock_at(at(400))), ticks(at(400)));
    for interval in [[3600, 3001], [3600, 3600]].map(power_cut) {
        assert_eq!(interval.clock_at(at(400)), interval.0[0].clock);
        assert!(interval.is_precise_at(at(101)) && !interval.is_precise_at(at(400)));
    }
}

/// What a process has read at each second.
struct Process {
    incarnation: u64,
    knows: Range<u64>,
    samples: Vec<Sample>,
    /// The clock of its last record.
    closed: u64,
    /// Those of its records that write a row.
    commits: Vec<u64>,
    /// The epochs and clocks of commits that others have logged.
    backlog: Vec<(u32, u64)>,
    /// The first epoch that it has led, and from when.
    term: Option<(u64, Moment)>,
}

/// `read` gives the time of day and the clock, both in milliseconds, at each true second.
fn process(
    incarnation: u64,
    knows: Range<u64>,
    seconds: Range<i64>,
    read: impl Fn(i64) -> (i64, i64),
) -> Process {
    let sample = |second| {
        let (wall, clock) = read(second);
        let stepped_millis = wall - read(seconds.start).0 - (second - seconds.start) * 1000;
        Sample { wall: Moment(wall * 1000), clock: reading(clock), stepped_millis }
    };
    let samples = Vec::from_iter(seconds.clone().map(sample));
    let commits = samples.iter().map(|it| it.clock).collect();
    Process {
        incarnation,
        knows,
        commits,
        backlog: Vec::new(),
        term: None,
        closed: samples[samples.len() - 1].clock,
        samples,
    }
}

fn reading(millis: i64) -> u64 {
    ticks(Moment(millis * 1000)) as u64
}

fn with_timeline(processes: impl IntoIterator<Item = Process>, check: impl AsyncFn(&Timeline)) {
    let directory = tempfile::tempdir().unwrap();
    let source = Source { place: Place::Directory(directory.path().into()), key_file: None };
    let run = async {
        let (archive, mut index) =
            (Archive::create(&source, ClusterId(1), 1).await?, Index::default());
        for Process { incarnation, knows, samples, closed, commits, mut backlog, term } in processes
        {
            let mut manifest = Manifest::new(samples[0]);
            let term = term.map(|(epoch, began)| (PartitionId::SYSTEM, EpochNumber(epoch), began));
            manifest.annex.terms.extend(term);
            let peers = knows.map(Incarnation).collect();
            manifest.writer = Writer { incarnation: Incarnation(incarnation), peers };
            let mut after = RecordId { epoch: EpochNumber(incarnation), lsn: Lsn(0) };
            for pair in samples.windows(2) {
                let mut part = Part::new(PartitionId::SYSTEM, after);
                let mut push = |epoch: u32, clock, is_commit| {
                    let mut batch = Batch::new();
                    if is_commit {
                        batch.put(FIRST_ENGINE_SPACE, b"key", b"row");
                    }
                    let id = RecordId {
                        epoch: EpochNumber(epoch.into()),
                        lsn: Lsn(part.through.lsn.0 + 1),
                    };
                    part.push(id, &[&clock_header(clock), batch.as_bytes()].concat());
                };
                backlog
                    .extract_if(.., |it| it.1 <= pair[1].clock)
                    .for_each(|(epoch, clock)| push(epoch, clock, true));
                push(
                    incarnation as u32,
                    pair[1].clock.min(closed),
                    commits.contains(&pair[1].clock),
                );
                after = part.through;
                let (name, parts) = (segment::name(manifest.volume, manifest.segments), [part]);
                let path = directory.path().join(&name);
                // Not through the archive, which would sync each.
                std::fs::create_dir_all(path.parent().unwrap())?;
                std::fs::write(path, segment::assemble(&archive.seal(&name), pair, &parts))?;
                manifest.add_segment(pair[1], &parts, 1);
            }
            index.manifests.push(manifest);
        }
        check(&Timeline::of(&archive, &index)).await;
        Ok(())
    };
    crate::block_on(run).unwrap();
}

const HOUR: i64 = 3_600_000;

/// The clock runs an hour ahead. The last record is from 9 s, and the cluster restarts from that at 100 s.
#[test]
fn readings_that_a_power_cut_has_lost_do_not_date_the_commits_after_it() {
    let before = (0..3).map(|node| Process {
        closed: reading(HOUR + 9000),
        ..process(node, 0..3, 0..12, |second| (second * 1000, HOUR + second * 1000))
    });
    let after = (3..6).map(|node| {
        process(node, 0..6, 100..130, |second| (second * 1000, HOUR + 9000 + (second - 100) * 50))
    });
    with_timeline(before.chain(after), async |timeline| {
        assert_eq!(timeline.time_at(reading(HOUR + 9500)).await, at(111));
        assert!(timeline.clock_at(at(10)).await.unwrap().is_none());
        for (second, clock) in [(8, HOUR + 8000), (110, HOUR + 9500)] {
            assert_eq!(timeline.clock_at(at(second)).await.unwrap().unwrap().clock, reading(clock));
        }
    });
}

/// There are no samples from 11 s to 100 s, and the epochs go from 0 to 3.
#[test]
fn only_commits_that_no_power_cut_explains_are_undated() {
    for (commits, is_undated) in [
        ([(0, 11_900), (1, 99_700)], false),
        ([(0, 11_900), (1, 60_000)], true),
        ([(0, 11_900), (0, 99_700)], true),
    ] {
        let right = |second| (second * 1000, second * 1000);
        let backlog = commits.map(|(epoch, millis)| (epoch, reading(millis))).into();
        let after =
            Process { backlog, term: Some((1, at(99))), ..process(3, 0..4, 100..110, right) };
        with_timeline([process(0, 0..1, 0..12, right), after], async |timeline| {
            for millis in [11_500, 50_000] {
                let found = timeline.has_undated_commit(reading(millis)).await.unwrap();
                assert_eq!(found, is_undated, "{commits:?} at {millis} ms");
            }
        });
    }
}

const SPLIT: Range<i64> = 40..70;

/// After a fast clock.
fn standing(second: i64) -> i64 {
    HOUR + second * 100
}

/// The same, on a side that counts at so many hundredths of the other's pace.
fn standing_apart(pace: i64) -> impl Fn(i64) -> (i64, i64) + Copy {
    move |second| {
        let lag = if SPLIT.contains(&second) { (second - SPLIT.start) * (100 - pace) } else { 0 };
        (second * 1000, standing(second) - lag)
    }
}

/// Adds three nodes with the right time of day, and expects their clock unless it is refused.
fn expect_beside_three(clock: fn(i64) -> i64, others: [Process; 2], is_refused: bool) {
    let three = (0..3).map(|node| process(node, 0..5, 0..100, |it| (it * 1000, clock(it))));
    with_timeline(three.chain(others), async |timeline| {
        for second in [20, 39, 50, 55, 60, 71, 90] {
            let found = timeline.clock_at(at(second)).await.unwrap().unwrap().clock;
            let was_split = timeline.was_split(at(second), found).await.unwrap();
            assert_eq!(was_split, is_refused && SPLIT.contains(&second), "at {second} s");
            assert!(was_split || found == reading(clock(second)), "at {second} s");
        }
    });
}

#[test]
fn a_split_is_found_while_the_clocks_stand_still() {
    for (pace, end) in [(10, 100), (70, 100), (10, 65)] {
        let side = [3, 4].map(|node| process(node, 0..5, 0..end, standing_apart(pace)));
        expect_beside_three(standing, side, true);
    }
}

#[test]
fn a_split_is_found_though_only_one_node_of_a_side_ships_records() {
    for pace in [10, 70] {
        let in_step = process(3, 0..5, 0..100, standing_apart(100));
        let leader = process(4, 0..5, 0..100, standing_apart(pace));
        expect_beside_three(standing, [in_step, leader], true);
    }
}

#[test]
fn a_split_is_found_though_a_side_has_spent_its_life_in_it() {
    for life in [38..72, 42..68] {
        let side = [3, 4].map(|node| process(node, 0..5, life.clone(), standing_apart(10)));
        expect_beside_three(standing, side, true);
    }
}

#[test]
fn a_power_cut_is_placed_though_one_clock_is_slow_but_not_if_one_is_fast() {
    for (error, expected) in [(-3000, true), (-HOUR, true), (3000, false)] {
        let lives = [(0..3, 0..12), (3..6, 100..130)].into_iter().flat_map(|(nodes, life)| {
            nodes.map(move |node| {
                // The wrong one has the last sample before the cut, and the first after it.
                let more = i64::from(node % 3 == 0);
                let read =
                    |it| (2 * HOUR + it * 1000 + more * error, 2 * HOUR + it * 1000 + error.max(0));
                process(node, 0..6, life.start - more..life.end + more, read)
            })
        });
        with_timeline(lives, async |timeline| {
            let found = timeline.precise_clock_at(at(7250)).await.unwrap();
            assert!(!expected || found == Some(reading(7_250_000)), "{error}");
            assert_eq!(timeline.clock_in_power_cut(at(7250)).is_some(), expected);
        });
    }
}

/// In a gap from 10 s to 100 s, a commit with a clock of 99 s may have been made before 50 s.
#[test]
fn a_commit_at_the_end_of_a_gap_is_undated_if_its_epoch_began_by_a_fast_clock() {
    let right = |second| (second * 1000, second * 1000);
    for (term, is_undated) in
        [(None, true), (Some((2, 99)), true), (Some((1, 40)), true), (Some((1, 98)), false)]
    {
        // A node that was frozen throughout the gap has seen nothing.
        for was_frozen in [false, true] {
            let (backlog, term) = (vec![(1, reading(99_000))], term.map(|it| (it.0, at(it.1))));
            let after = Process { backlog, term, ..process(2, 0..3, 100..110, right) };
            let mut before = process(0, 0..1, 0..if was_frozen { 110 } else { 11 }, right);
            before.samples.retain(|it| !(at(11)..at(100)).contains(&it.wall));
            with_timeline([before, after], async |timeline| {
                let found = timeline.has_undated_commit(reading(50_000)).await.unwrap();
                assert_eq!(found, is_undated, "{term:?}, {was_frozen}");
            });
        }
    }
}

/// Its clock may have jumped just after the last sample, at 11 s.
#[test]
fn a_commit_at_the_start_of_a_gap_is_undated_from_a_second_on() {
    let right = |second| (second * 1000, second * 1000);
    let (backlog, term) = (vec![(0, reading(12_900))], Some((3, at(99))));
    let after = Process { backlog, term, ..process(3, 0..4, 100..110, right) };
    with_timeline([process(0, 0..1, 0..12, right), after], async |timeline| {
        for (millis, is_undated) in [(11_900, false), (12_800, true), (13_000, false)] {
            assert_eq!(timeline.has_undated_commit(reading(millis)).await.unwrap(), is_undated);
        }
    });
}

#[test]
fn a_node_that_was_paused_just_after_a_commit_is_no_split() {
    let mut paused = process(4, 0..5, 0..100, standing_apart(1));
    paused.samples.drain(41..68);
    paused.commits.drain(41..70);
    // Its record has the clock of the sample that it takes as it wakes.
    paused.commits.push(paused.samples[41].clock);
    expect_beside_three(standing, [process(3, 0..5, 0..100, standing_apart(100)), paused], false);
}

#[test]
fn a_node_that_was_cut_off_and_ships_anothers_commit_again_is_no_split() {
    let mut alone = process(4, 0..5, 42..100, standing_apart(1));
    (alone.commits, alone.backlog) = (Vec::new(), vec![(0, reading(standing(45)))]);
    expect_beside_three(standing, [process(3, 0..5, 0..100, standing_apart(100)), alone], false);
}

#[test]
fn a_split_is_found_if_a_clock_jumps_on_its_smaller_side() {
    let fast_from = |start, second| second * 1000 + if second >= start { HOUR } else { 0 };
    let side = [(3, 45), (4, 100)].map(|(node, start)| {
        process(node, 0..5, 0..100, |second| (fast_from(start, second), fast_from(45, second)))
    });
    expect_beside_three(|it| it * 1000 + if it >= SPLIT.end { HOUR } else { 0 }, side, true);
}

#[test]
fn wrong_times_of_day_and_one_node_that_is_cut_off_are_no_split() {
    for (error, during) in [(3000, SPLIT), (-20_000, SPLIT), (3000, 0..100)] {
        let wrong = |node| {
            process(node, 0..5, 0..100, |second| {
                (second * 1000 + if during.contains(&second) { error } else { 0 }, standing(second))
            })
        };
        expect_beside_three(standing, [wrong(3), wrong(4)], false);
        let mut alone = process(4, 0..5, 0..100, standing_apart(10));
        alone.commits.drain(SPLIT.start as usize..SPLIT.end as usize);
        expect_beside_three(standing, [wrong(3), alone], false);
    }
}

#[test]
fn of_two_nodes_the_one_whose_time_has_been_set_is_not_believed() {
    let fast = |second| second * 1000 + if second >= 10 { 20_000 } else { 0 };
    let nodes = [
        process(0, 0..2, 0..60, |second| (second * 1000, fast(second))),
        process(1, 0..2, 0..60, |second| (fast(second), fast(second))),
    ];
    with_timeline(nodes, async |timeline| {
        for second in [20, 50] {
            let found = timeline.clock_at(at(second)).await.unwrap().unwrap();
            assert_eq!(found.clock, reading(fast(second)), "at {second} s");
        }
    });
}
