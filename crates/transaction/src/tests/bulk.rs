//! However large a transaction is, each of its records is small.

use std::cell::Cell;

use shardline_store::Batch;

use super::cluster::{Cluster, Job, PARTITIONS, SPACE, add, millis, put};
use crate::catalog::Catalog;
use crate::ids::Key;
use crate::locks::Target;
use crate::message::{Bytes, CatalogChange, Op};
use crate::{Claim, Mode, PartitionId};

const ROWS: u16 = 500;
/// A few slices, which is a small part of what these transactions write.
const SMALL: usize = 100_000;

fn filler(cluster: &Cluster, width: usize) -> Job {
    cluster.job(async move |txn| {
        for row in 0..ROWS {
            put(txn, &row.to_be_bytes(), &vec![0; width]).await?;
        }
        Ok(Vec::new())
    })
}

/// Returns the largest write to a log, and the sum of the rows' counters and of their sizes.
fn run(cluster: &mut Cluster, at: PartitionId, job: Job, rows: PartitionId) -> (usize, Vec<u8>) {
    cluster.largest_write = 0;
    cluster.transact(at, job);
    let sum = cluster.job(async |txn| {
        let rows = txn.scan(SPACE, &[], None, Mode::Shared).await?.collect(usize::MAX).await?;
        let sum = |of: fn(&[u8]) -> usize| rows.iter().map(|it| of(&it.1)).sum::<usize>();
        Ok(format!("{} {}", sum(|row| row[0].into()), sum(<[u8]>::len)).into())
    });
    let sums = cluster.transact(rows, sum);
    (cluster.largest_write, sums)
}

#[test]
fn additions_to_wide_rows_are_not_applied_in_one_record() {
    let cluster = &mut Cluster::start();
    let here = cluster.partition_on(1);
    cluster.transact(here, filler(cluster, 1000));
    let job = cluster.job(async |txn| {
        for row in 0..ROWS {
            add(txn, &row.to_be_bytes()).await?;
        }
        Ok(Vec::new())
    });
    let (largest, sums) = run(cluster, here, job, here);
    assert_eq!(sums, b"500 500000");
    assert!(largest < SMALL, "{largest}");
}

#[test]
fn rows_that_replace_published_additions_go_into_slices() {
    let cluster = &mut Cluster::start();
    let here = cluster.partition_on(1);
    cluster.transact(here, filler(cluster, 1));
    let job = cluster.job(async |txn| {
        let claims = [Claim { column: 0, delta: 1, min: 0, max: 255 }];
        for key in (0..100).map(u16::to_be_bytes) {
            txn.get(SPACE, &key, Mode::Escrow).await?;
            assert!(txn.claim(SPACE, &key, &claims));
            txn.publish_addition(SPACE, &key, &claims, b"added");
            put(txn, &key, &[0; 4001]).await?;
        }
        Ok(Vec::new())
    });
    let (largest, sums) = run(cluster, here, job, here);
    assert_eq!(sums, b"0 400500");
    assert!(largest < SMALL, "{largest}");
    let read = cluster.job(async |txn| {
        let events = txn.events(Default::default(), usize::MAX)?.unwrap().events;
        let rows = events.into_iter().flat_map(|it| it.rows);
        Ok(rows.flat_map(|both| [both.0, both.1].concat()).collect())
    });
    cluster.run(millis(500));
    assert_eq!(cluster.transact(here, read), [0, 1].repeat(100));
}

#[test]
fn a_bulky_job_that_rides_with_its_prepare_is_sliced() {
    for is_deferred in [true, false] {
        let cluster = &mut Cluster::start();
        let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
        let fill = filler(cluster, 1000);
        let job = cluster.job(async move |txn| {
            put(txn, b"job", b"done").await?;
            match is_deferred {
                true => txn.defer(there, fill.clone()),
                false => _ = txn.call_last(there, fill.clone()).await?,
            }
            Ok(Vec::new())
        });
        let (largest, sums) = run(cluster, here, job, there);
        assert_eq!(sums, b"0 500000");
        assert!(largest < SMALL, "{largest}");
    }
}

#[test]
fn a_bulky_branch_commits_when_a_hot_row_appears_after_it() {
    for hot_rank in [1, 0] {
        let cluster = &mut Cluster::start();
        let [here, there, hot] = [1, 2, hot_rank].map(|rank| cluster.partition_on(rank));
        cluster.transact(hot, cluster.putter(b"hot", &[0]));
        // Few rows, so that it has a read set.
        let fill = cluster.job(async |txn| {
            for row in 0..5 {
                put(txn, &[row], &[0; 20_000]).await?;
            }
            Ok(Vec::new())
        });
        let write = cluster.putter(b"hot", &[1]);
        let job = cluster.job(async move |txn| {
            txn.call_last(there, fill.clone()).await?;
            txn.sleep(millis(20)).await?;
            match hot == here {
                true => put(txn, b"hot", &[1]).await?,
                false => _ = txn.call(hot, write.clone()).await?,
            }
            Ok(Vec::new())
        });
        let pending = cluster.submit(here, job);
        cluster.until(millis(100), |it| it.count("prepare_with_last_call") == 1);
        cluster.hot.push((hot, b"hot"));
        cluster.wait(millis(1000), pending).unwrap();
        let row = cluster.transact(there, cluster.getter(&[4], Mode::Shared));
        assert_eq!(row.len(), 20_000, "with the hot row at {hot_rank}");
        assert_eq!(cluster.transact(hot, cluster.getter(b"hot", Mode::Shared)), [1]);
        assert!(cluster.count("speculation") > 0);
    }
}

#[test]
fn a_branch_that_owes_its_vote_and_cannot_be_the_agent_ends_the_attempt() {
    let cluster = &mut Cluster::start();
    let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
    let (read, write) = (cluster.getter(b"other", Mode::Shared), cluster.putter(b"row", b"new"));
    let _crowd = Vec::from_iter((0..2048).map(|_| cluster.begin(there, read.clone())));
    let tries = Cell::new(0);
    let job = cluster.job(async move |txn| {
        txn.call(there, write.clone()).await?;
        if tries.replace(tries.get() + 1) == 0 {
            // As a coordinator of 0.3 may.
            txn.do_op(there, Op::Register).await?;
        }
        Ok(vec![tries.get()])
    });
    assert_eq!(cluster.transact(here, job), [2]);
    assert_eq!(cluster.transact(there, cluster.getter(b"row", Mode::Shared)), b"new");
}

#[test]
fn many_locks_and_long_keys_are_not_prepared_in_one_record() {
    let modes = [Mode::KeyShare, Mode::Shared, Mode::Escrow, Mode::Exclusive];
    for (mode, (count, length)) in
        modes.into_iter().flat_map(|it| [(it, (40_000, 1)), (it, (500, 500))])
    {
        let cluster = &mut Cluster::start();
        let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
        let lock = cluster.job(async move |txn| {
            for key in (0..count).map(|it: u32| it.to_be_bytes().repeat(length)) {
                txn.get(SPACE, &key, mode).await?;
                if mode == Mode::Exclusive {
                    txn.delete(SPACE, &key);
                }
            }
            Ok(Vec::new())
        });
        let job = cluster.calls(&[(here, cluster.putter(b"job", b"done")), (there, lock)]);
        let (largest, _) = run(cluster, here, job, there);
        assert!(largest < 2 * SMALL, "{mode:?}, {count}: {largest}");
    }
}

#[test]
fn a_big_reply_travels_in_parts_and_is_whole_even_if_one_is_lost() {
    for loses_from in [None, Some(10_000)] {
        let cluster = &mut Cluster::start();
        let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
        let big = || Vec::from_iter((0..1_000_000).map(|at| (at % 251) as u8));
        let send = cluster.job(async move |_| Ok(big()));
        let job = cluster
            .job(async move |txn| Ok(vec![(txn.call(there, send.clone()).await? == big()).into()]));
        cluster.loses_from = loses_from;
        assert_eq!(cluster.transact(here, job), [1]);
        assert!(cluster.largest_packet < SMALL, "{}", cluster.largest_packet);
    }
}

#[test]
fn a_big_reply_within_one_node_takes_many_turns() {
    let cluster = &mut Cluster::start();
    let here = cluster.partition_on(1);
    let mut others = (0..PARTITIONS).map(PartitionId).filter(|&it| it != here);
    let there = others.find(|&it| cluster.primary_of(it) == 1).unwrap();
    let send = cluster.job(async |_| Ok(vec![0; 1_000_000]));
    let job = cluster.job(async move |txn| {
        let began = txn.shared.state().now();
        assert_eq!(txn.call(there, send.clone()).await?.len(), 1_000_000);
        Ok(vec![(txn.shared.state().now() - began > millis(20)).into()])
    });
    assert_eq!(cluster.transact(here, job), [1]);
}

#[test]
fn a_scan_of_many_of_its_own_writes_takes_many_turns_and_shows_them_all() {
    let cluster = &mut Cluster::start();
    let here = cluster.partition_on(1);
    let fill = filler(cluster, 1000);
    let job = cluster.job(async move |txn| {
        txn.call(here, fill.clone()).await?;
        let began = txn.shared.state().now();
        let rows = txn.scan(SPACE, &[], None, Mode::Shared).await?.collect(usize::MAX).await?.len();
        Ok(vec![
            (rows == usize::from(ROWS)).into(),
            (txn.shared.state().now() - began > millis(10)).into(),
        ])
    });
    assert_eq!(cluster.transact(here, job), [1, 1]);
}

/// Gives one partition an older catalog, repairs it, and returns the size of the largest write.
fn repair_after_loss_in(damaged: PartitionId) -> usize {
    let cluster = &mut Cluster::start();
    let fill = cluster.job(async |txn| {
        let keys = Vec::from_iter((0..ROWS).map(u16::to_be_bytes));
        let keys = Vec::from_iter(keys.iter().map(|key| &key[..]));
        txn.lock_reference_rows(SPACE, &keys, Mode::Exclusive).await?;
        let mut changes = Batch::new();
        keys.iter().for_each(|key| changes.put(SPACE, key, &[0; 1000]));
        txn.change_reference_rows(changes)?;
        Ok(Vec::new())
    });
    cluster.transact(PartitionId::SYSTEM, fill);
    cluster.run(millis(500));
    let lose = cluster.job(async |txn| {
        let mut changes = Batch::new();
        changes.clear_space(SPACE);
        changes.put(SPACE, b"stale", b"row");
        let delta = Some(Bytes(changes.into_bytes()));
        let (base, version, altered, dropped, retired) = Default::default();
        txn.set_catalog(CatalogChange { base, version, delta, altered, dropped, retired }).await?;
        Ok(Vec::new())
    });
    cluster.transact(damaged, lose);
    cluster.largest_write = 0;
    cluster.transact(PartitionId::SYSTEM, cluster.job(async |txn| txn.repair_catalog().await));
    let count = cluster.job(async |txn| {
        let stored = txn.with_primary(|it, node| Catalog::stored_in(it.rows(node)))?;
        Ok(stored.rows.tree(SPACE).len().to_string().into())
    });
    assert_eq!(cluster.transact(PartitionId::SYSTEM, count), b"500");
    assert_eq!(cluster.count("catalog_repaired"), 1);
    cluster.largest_write
}

#[test]
fn a_repair_of_the_catalog_writes_only_what_the_system_partition_lacks() {
    assert!(repair_after_loss_in(PartitionId(1)) < SMALL);
}

#[test]
fn a_repair_of_the_system_partitions_own_catalog_is_written_in_small_records() {
    assert!(repair_after_loss_in(PartitionId::SYSTEM) < SMALL);
}

#[test]
fn a_range_with_long_ends_is_locked_by_short_ones_that_cover_it() {
    let longest = Target::LONGEST_END;
    for start in [vec![7; longest], [vec![7], vec![255; longest - 1]].concat(), vec![255; longest]]
    {
        let key = |last| Key::new(SPACE, &[&start[..], &[255; 1000], &[last]].concat());
        let target = Target::range(key(1), key(3));
        assert!(target.contains(&key(1)) && target.contains(&key(2)));
        assert!(!target.contains(&Key::new(SPACE, &[6])));
        assert!(!target.contains(&Key::new(SPACE, &[8])));
        let Target::Range(ends) = target else { unreachable!() };
        assert!(ends.0.bytes().len().max(ends.1.bytes().len()) <= longest);
    }
}

#[test]
fn a_discarded_space_keeps_no_row_of_a_prepared_writer_whose_primary_fails() {
    let cluster = &mut Cluster::start();
    let [here, there] = [1, 2].map(|rank| cluster.partition_on(rank));
    let write = cluster.putter(b"entry", b"row");
    let job = cluster.job(async move |txn| {
        txn.call_last(there, write.clone()).await?;
        txn.sleep(millis(100)).await?;
        Ok(Vec::new())
    });
    let writer = cluster.submit(here, job);
    let prepared = move |cluster: &Cluster| {
        let client = cluster.client(cluster.primary_of(there));
        let state = client.0.state();
        state.primaries[&there].branches.values().filter(|it| it.is_prepared()).count()
    };
    cluster.until(millis(50), |it| prepared(it) == 1);
    cluster.transact(
        PartitionId::SYSTEM,
        cluster.job(async |txn| {
            txn.discard_space(SPACE)?;
            Ok(Vec::new())
        }),
    );
    cluster.run(millis(10));
    // This gets the drop to the backup, or the next primary would carry it out again.
    cluster.transact(there, cluster.putter(b"later", b"row"));
    assert!(prepared(cluster) == 1 && !writer.is_done());
    cluster.paused = Some(cluster.primary_of(there));
    cluster.wait(millis(20_000), writer).unwrap();
    let rows = cluster.job(async |txn| {
        Ok(vec![
            txn.scan(SPACE, &[], None, Mode::Shared).await?.collect(usize::MAX).await?.len() as u8
        ])
    });
    cluster.run(millis(5000));
    assert_eq!(cluster.transact(there, rows), [0]);
}

#[test]
fn a_bulky_change_of_schema_keeps_its_rows_locked_when_it_frees_what_it_has_altered() {
    let cluster = &mut Cluster::start();
    let here = cluster.partition_on(1);
    let fill = filler(cluster, 1000);
    let job = cluster.job(async move |txn| {
        txn.call(here, fill.clone()).await?;
        txn.change_schema(Batch::new(), &[])?;
        txn.alter_spaces([SPACE])?;
        Ok(Vec::new())
    });
    let _writer = cluster.submit(here, job);
    cluster.until(millis(5000), |it| it.count("catalog_applied_before_slices") == 1);
    let client = cluster.client(cluster.primary_of(here));
    let locks = &client.0.state().primaries[&here].locks;
    let is_locked = |row: u16| {
        locks.writers_of(&Target::Key(Key::new(SPACE, &row.to_be_bytes()))).next().is_some()
    };
    assert!(is_locked(ROWS - 1) && !is_locked(ROWS));
}

#[test]
fn a_change_of_thousands_of_spaces_takes_and_frees_its_locks_over_many_turns() {
    const SPACES: u32 = 4000;
    let cluster = &mut Cluster::start();
    let (here, there) = (cluster.partition_on(1), cluster.partition_on(2));
    // In the way of its first try, so that it also gives its locks back.
    let mut block = Some(cluster.begin(there, cluster.putter(b"row", b"idle")));
    let change = cluster.job(async |txn| {
        let mut changes = Batch::new();
        changes.put(crate::FIRST_ENGINE_SPACE, b"table", b"changed");
        txn.change_schema(changes, &[])?;
        txn.alter_spaces((0..SPACES).map(|it| shardline_store::Space(SPACE.0 + 2 * it)))?;
        Ok(Vec::new())
    });
    let ranges_on = |cluster: &Cluster| {
        Vec::from_iter(cluster.nodes.iter().map(|node| {
            let client = node.client();
            let state = client.0.state();
            let counts = state.primaries.values().flat_map(|primary| {
                primary.branches.keys().map(|&it| primary.locks.range_count(it))
            });
            counts.sum::<usize>()
        }))
    };
    let (pending, mut before) = (cluster.submit(here, change), ranges_on(cluster));
    for step in 0..3000 {
        if let Some(block) = block.take_if(|_| step == 1000) {
            assert!(!pending.is_done());
            cluster.spawn(block.commit());
        }
        cluster.step();
        let after = ranges_on(cluster);
        for (&before, &after) in before.iter().zip(&after) {
            assert!(after < before + 1000, "{before} became {after}");
            assert!(before <= after + SPACES as usize, "{before} became {after}");
        }
        before = after;
    }
    cluster.wait(millis(1), pending).unwrap();
    assert_eq!(before.iter().sum::<usize>(), 0);
    assert!(cluster.count("locks_everywhere_given_back") > 0);
}

#[test]
fn a_change_of_consecutive_spaces_takes_few_locks_and_waits_for_a_user_of_any() {
    let cluster = &mut Cluster::start();
    let (here, there) = (cluster.partition_on(1), cluster.partition_on(2));
    let space = |number| shardline_store::Space(SPACE.0 + number);
    let read = cluster.job(async move |txn| {
        txn.get(space(12_345), b"row", crate::Mode::Shared).await?;
        Ok(Vec::new())
    });
    let block = cluster.begin(there, read);
    let change = cluster.job(async move |txn| {
        let mut changes = Batch::new();
        changes.put(crate::FIRST_ENGINE_SPACE, b"table", b"changed");
        txn.change_schema(changes, &[])?;
        txn.alter_spaces((0..24_000).map(space))?;
        Ok(Vec::new())
    });
    let pending = cluster.submit(here, change);
    for _ in 0..1000 {
        cluster.step();
        let client = cluster.client(1);
        for primary in client.0.state().primaries.values() {
            assert!(primary.branches.keys().all(|&it| primary.locks.range_count(it) < 200));
        }
    }
    assert!(!pending.is_done());
    cluster.spawn(block.commit());
    cluster.wait(millis(5000), pending).unwrap();
}

#[test]
fn a_drop_of_consecutive_spaces_sends_few_bytes_and_empties_them_all() {
    let cluster = &mut Cluster::start();
    let there = cluster.partition_on(2);
    let space = |number| shardline_store::Space(SPACE.0 + number);
    let filled = [0, 1, 2000, 4000, 4001].map(space);
    let fill = cluster.job(async move |txn| {
        for space in filled {
            txn.get(space, b"row", crate::Mode::Exclusive).await?;
            txn.put(space, b"row", b"");
        }
        Ok(Vec::new())
    });
    cluster.transact(there, fill);
    let change = cluster.job(async move |txn| {
        let mut changes = Batch::new();
        changes.put(crate::FIRST_ENGINE_SPACE, b"table", b"dropped");
        txn.change_schema(changes, &Vec::from_iter((1..=4000).map(space)))?;
        Ok(Vec::new())
    });
    let mut block = cluster.client(0).begin(None);
    let published = cluster.spawn(async move {
        block.step(change).await.unwrap();
        block.publish_changes().await.unwrap();
        block
    });
    let block = cluster.wait(millis(1000), published);
    let bytes_for = |attempt: &crate::coordinator::attempt::Attempt| {
        let ops = attempt.participants[&there].unsent.iter();
        ops.map(|op| postcard::to_stdvec(op).unwrap().len()).sum::<usize>()
    };
    let bytes: usize = cluster.client(0).0.state().attempts.values().map(|it| bytes_for(it)).sum();
    assert!((1..200).contains(&bytes), "{bytes}");
    cluster.commit(block).unwrap();
    cluster.run(millis(100));
    let client = cluster.client(2);
    let state = client.0.state();
    let rows = state.primaries[&there].rows(&state.replication);
    assert_eq!(filled.map(|it| rows.tree(it).is_empty()), [false, true, true, true, false]);
}

#[test]
fn a_drop_of_thousands_of_spaces_sends_its_ranges_to_one_partition_in_a_turn() {
    let cluster = &mut Cluster::start();
    let here = cluster.partition_on(1);
    let spaces = Vec::from_iter((0..4000).map(|it| shardline_store::Space(SPACE.0 + 2 * it)));
    let ranges = Vec::from_iter(spaces.iter().map(|&it| Target::space(it)));
    let bytes = postcard::to_stdvec(&ranges).unwrap().len();
    let change = cluster.job(async move |txn| {
        let mut changes = Batch::new();
        changes.put(crate::FIRST_ENGINE_SPACE, b"table", b"dropped");
        txn.change_schema(changes, &spaces)?;
        Ok(Vec::new())
    });
    let (pending, mut most) = (cluster.submit(here, change), 0);
    // From then on it sends other things.
    while cluster.count("catalog_pointer_written") == 0 {
        assert!(!pending.is_done());
        most = most.max(cluster.bytes_in_flight(1));
        cluster.step();
    }
    cluster.wait(millis(5000), pending).unwrap();
    assert!((bytes..2 * bytes).contains(&most), "{most} at once, of {bytes} for each");
}

#[test]
fn a_shards_partitions_do_not_all_have_slices_on_their_way_at_once() {
    let cluster = &mut Cluster::start();
    let fill = cluster.job(async |txn| {
        for key in 0..200_u8 {
            put(txn, &[key], &[0; 100]).await?;
        }
        Ok(Vec::new())
    });
    let all = (0..PARTITIONS).map(|it| (PartitionId(it), fill.clone()));
    let (mut block, job) = (cluster.client(0).begin(None), cluster.calls(&Vec::from_iter(all)));
    let load = cluster.spawn(async move {
        block.step(job).await?;
        block.commit().await
    });
    let sliced = |cluster: &Cluster| {
        let client = cluster.client(1);
        let state = client.0.state();
        let rows = state.primaries.values().map(|it| it.rows(&state.replication));
        rows.filter(|it| !it.tree(crate::ids::SLICES).is_empty()).count()
    };
    cluster.until(millis(1000), |it| sliced(it) > 0);
    cluster.held = vec![(0, 1), (2, 1), (3, 1)];
    cluster.run(millis(20));
    assert_eq!(sliced(cluster), 1);
    cluster.until(millis(40), |it| sliced(it) == 2);
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(1000), load), Ok(()));
}
