//! The steps of a block show only current rows, and never new ones beside old.

use shardline_store::{Batch, Space};

use super::cluster::{Cluster, Job, NODES, PARTITIONS, Pending, Reply, SPACE, millis};
use crate::{Abort, Failure, Halt, Interactive, Mode, PartitionId, Shows};

static REFERENCE: Space = Space(SPACE.0 + 1);

impl Cluster {
    /// As SQL runs a query by key.
    fn query(
        &mut self,
        mut block: Interactive,
        partition: PartitionId,
        job: Job,
    ) -> Pending<(Interactive, Reply)> {
        let job = self.job(async move |txn| {
            txn.set_shows(Shows::OwnReads);
            txn.call(partition, job.clone()).await
        });
        self.spawn(async move {
            let reply = block.step(job).await;
            (block, reply)
        })
    }

    /// Ends a partition's only branch, as a failover would, and tells nobody.
    pub(super) fn lose_locks(&self, partition: PartitionId) {
        let client = self.client(self.primary_of(partition));
        let state = &mut *client.0.state();
        let primary = state.primaries.get_mut(&partition).unwrap();
        let attempt = *primary.branches.keys().next().unwrap();
        primary.abort(&mut state.replication, attempt);
    }

    /// Opens a block that has read the row `early` in each of these partitions.
    pub(super) fn block_after(
        &mut self,
        gateway: usize,
        partitions: &[PartitionId],
    ) -> Interactive {
        partitions.iter().fold(self.client(gateway).begin(None), |block, &partition| {
            let reading = self.query(block, partition, self.getter(b"early", Mode::Shared));
            let (block, reply) = self.wait(millis(100), reading);
            reply.map(|_| block).unwrap()
        })
    }
}

/// A read waits for an acknowledged payment's outcome, and the backup attests meanwhile. It then takes
/// over and acknowledges the commit, so the old primary is told "abort".
#[test]
fn an_attested_read_at_a_deposed_primary_does_not_miss_a_forgotten_commit() {
    let cluster = &mut Cluster::start();
    let (participant, coordinator) = cluster.participant_and_coordinator_at_its_arbiter();
    let ([old, new, decider], gateway) = (cluster.roles_in(participant), NODES);
    let rows = [(coordinator, b"debit" as &[u8]), (participant, b"credit")];
    let write = |cluster: &Cluster, row| {
        cluster.calls(&rows.map(|(partition, key)| (partition, cluster.putter(key, row))))
    };
    cluster.transact(coordinator, write(cluster, b"old"));
    cluster.run(millis(500));
    cluster.add_node();
    cluster.until(millis(500), |it| it.client(gateway).partition_count() > 0);
    let block = cluster.block_after(gateway, &[participant]);

    let paying = cluster.spawn(cluster.client(gateway).submit(coordinator, write(cluster, b"new")));
    cluster.until(millis(100), |it| it.has_decision(coordinator));
    cluster.held = Vec::from_iter((0..NODES).flat_map(|it| [(it, old), (old, it)]));
    cluster.wait(millis(100), paying).unwrap();
    let reading = cluster.query(block, participant, cluster.getter(b"credit", Mode::Shared));
    cluster.run(millis(3));
    assert_eq!(cluster.count("step_attested"), 1);

    // So that it does not hear of the failover.
    cluster.paused = Some(gateway);
    (0..2).for_each(|_| cluster.nodes[new].link_broken(cluster.client(old).node()));
    cluster.until(millis(500), |it| !it.has_decision(coordinator));
    cluster.lose_packets_to(old);
    cluster.lose_packets_to(gateway);
    cluster.held.retain(|&(from, to)| from != decider && to != decider);
    cluster.until(millis(500), |it| it.count("doubt_ended_in_abort") > 0);
    cluster.run(millis(6));
    cluster.paused = None;
    cluster.run(millis(2));
    cluster.held.clear();
    assert_ne!(cluster.wait(millis(5000), reading).1, Ok(b"old".to_vec()));
}

/// A reference row is not in the partition that it is locked in, so no record there has written its key.
#[test]
fn a_new_reference_row_is_not_shown_beside_a_row_whose_lock_was_lost() {
    let cluster = &mut Cluster::start();
    let [lost, kept] = [1, 2].map(|rank| cluster.partition_on(rank));
    let block = cluster.block_after(0, &[kept, lost]);
    let read = cluster.job(async |txn| {
        txn.sleep(millis(100)).await?;
        let catalog = txn.lock_reference_rows(REFERENCE, &[b"fare"], Mode::Shared).await?;
        Ok(catalog.rows.get(REFERENCE, b"fare").unwrap_or_default().to_vec())
    });
    let reading = cluster.query(block, kept, read);
    cluster.run(millis(3));
    cluster.lose_locks(lost);
    let overwrite = cluster.putter(b"early", b"new");
    let write_both = cluster.job(async move |txn| {
        txn.lock_reference_rows(REFERENCE, &[b"fare"], Mode::Exclusive).await?;
        let mut changes = Batch::new();
        changes.put(REFERENCE, b"fare", b"new");
        txn.change_reference_rows(changes)?;
        txn.call(lost, overwrite.clone()).await
    });
    cluster.transact(lost, write_both);
    assert_eq!(cluster.wait(millis(1000), reading).1, Err(Failure::Aborted(Abort::Lost(lost))));
}

/// Its machine may have been put back to a snapshot, which only its backup can tell.
#[test]
fn a_primary_that_has_connected_again_must_hear_from_its_backup() {
    // When it connects: never, before the step is sent, or while that is under way.
    for connects_after in [None, Some(0), Some(1)] {
        let cluster = &mut Cluster::start();
        let partition = cluster.partition_on(1);
        let [primary, backup, gateway] = cluster.roles_in(partition);
        let block = cluster.block_after(gateway, &[partition]);
        cluster.held.push((backup, primary));
        let reading = cluster.query(block, partition, cluster.getter(b"row", Mode::Shared));
        if let Some(delay) = connects_after {
            cluster.run(millis(delay));
            cluster.nodes[gateway].on_hello(cluster.nodes[primary].hello()).unwrap();
        }
        cluster.run(millis(15));
        assert_eq!(reading.is_done(), connects_after.is_none(), "{connects_after:?}");
        cluster.held.clear();
        cluster.wait(millis(100), reading).1.unwrap();
    }
}

/// A participant logs a commit lazily, and an attested read has to wait until that is durable.
#[test]
fn an_attested_read_does_not_wait_for_a_timer_to_log_the_row() {
    let waits = Vec::from_iter((0..10).map(|phase| {
        let cluster = &mut Cluster::start();
        let [coordinator, participant] = [1, 2].map(|rank| cluster.partition_on(rank));
        let block = cluster.block_after(0, &[participant]);
        cluster.run(millis(phase));
        let writes = [coordinator, participant].map(|it| (it, cluster.putter(b"row", b"new")));
        cluster.submit(coordinator, cluster.calls(&writes));
        cluster.until(millis(100), |it| it.has_decision(coordinator));
        let began = cluster.now;
        let reading = cluster.query(block, participant, cluster.getter(b"row", Mode::Shared));
        assert_eq!(cluster.wait(millis(1000), reading).1.unwrap(), b"new");
        cluster.now - began
    }));
    // The decision's two hops, the outcome, the record's two, the answer and the client's turn.
    assert!(waits.iter().all(|&it| it <= millis(7)), "{waits:?}");
}

/// The coordinator misses the cut, and its writer prepares only afterwards. So only the vote can tell.
#[test]
fn a_block_does_not_commit_once_a_snapshot_has_seen_its_read_overwritten() {
    let cluster = &mut Cluster::start();
    let decider = (1..NODES).rfind(|&it| it != cluster.primary_of(PartitionId::SYSTEM)).unwrap();
    let is_apart = |it: &PartitionId| !cluster.roles_in(*it)[..2].contains(&decider);
    let apart = Vec::from_iter((1..PARTITIONS).map(PartitionId).filter(is_apart));
    let read = apart[0];
    let is_elsewhere = |it: &PartitionId| cluster.primary_of(*it) != cluster.primary_of(read);
    let written = apart.into_iter().find(is_elsewhere).unwrap();
    let mut block = cluster.block_after(decider, &[read]);
    for partition in [written, cluster.partition_on(decider)] {
        let writing = cluster.query(block, partition, cluster.putter(b"row", b"block"));
        block = cluster.wait(millis(100), writing).0;
    }
    cluster.held.push((decider, cluster.primary_of(written)));
    let committing = cluster.spawn(block.commit());
    cluster.run(millis(10));
    assert_eq!(cluster.count("readers_asked_to_confirm"), 1);

    cluster.paused = Some(decider);
    cluster.lose_locks(read);
    cluster.transact(read, cluster.putter(b"early", b"later"));
    let [early, row] = [b"early" as &[u8], b"row"].map(|key| cluster.getter(key, Mode::Shared));
    let report = cluster.job(async move |txn| {
        txn.require_snapshot()?;
        Ok([txn.call(read, early.clone()).await?, txn.call(written, row.clone()).await?].concat())
    });
    assert_eq!(cluster.transact(read, report), b"later");
    cluster.lose_packets_to(decider);
    (cluster.paused, cluster.held) = (None, Vec::new());
    assert_eq!(cluster.wait(millis(1000), committing), Err(Failure::Aborted(Abort::Lost(read))));
}

/// As an order reads its district, then prices all over the cluster, and then its warehouse's stock.
#[test]
fn a_busy_partitions_old_rows_do_not_have_the_others_confirm_again() {
    for (key, is_new) in [(b"old" as &[u8], false), (b"early", false), (b"busy", true)] {
        let cluster = &mut Cluster::start();
        let [busy, quiet] = [1, 2].map(|rank| cluster.partition_on(rank));
        drop(cluster.block_after(0, &[busy, quiet]));
        for key in [b"early" as &[u8], b"old"] {
            cluster.transact(busy, cluster.putter(key, b"row"));
        }
        let block = cluster.block_after(0, &[busy, quiet]);
        // Other clients' blocks displace all that the gateway had heard by then.
        for _ in 0..10 {
            cluster.transact(busy, cluster.putter(b"busy", b"row"));
            drop(cluster.block_after(0, &[busy]));
            cluster.run(millis(250));
        }
        let before = cluster.count("step_reconfirmed");
        let reading = cluster.query(block, busy, cluster.getter(key, Mode::Shared));
        assert_eq!(cluster.wait(millis(100), reading).1.unwrap(), b"row");
        assert_eq!(cluster.count("step_reconfirmed") - before, u64::from(is_new), "{key:?}");
    }
}

#[test]
fn a_range_is_new_only_if_one_of_its_own_keys_is() {
    for (key, is_new) in [(b"k" as &[u8], false), (b"l", true), (b"m", true), (b"n", false)] {
        let cluster = &mut Cluster::start();
        let [busy, quiet] = [1, 2].map(|rank| cluster.partition_on(rank));
        let scan = |cluster: &mut Cluster, block| {
            let job = cluster.job(async |txn| {
                txn.scan(SPACE, b"l", Some(b"n"), Mode::Shared).await?;
                Ok(Vec::new())
            });
            let reading = cluster.query(block, busy, job);
            cluster.wait(millis(100), reading).1.unwrap();
        };
        let block = cluster.block_after(0, &[busy, quiet]);
        scan(cluster, block);
        let block = cluster.block_after(0, &[busy, quiet]);
        let writes = [(quiet, b"row" as &[u8]), (busy, key)];
        let writes = writes.map(|(partition, key)| (partition, cluster.putter(key, b"row")));
        cluster.transact(quiet, cluster.calls(&writes));
        let before = cluster.count("step_reconfirmed");
        scan(cluster, block);
        assert_eq!(cluster.count("step_reconfirmed") - before, u64::from(is_new), "{key:?}");
    }
}

#[test]
fn an_old_row_does_not_seem_new_in_a_partition_that_the_gateway_seldom_uses() {
    let cluster = &mut Cluster::start();
    let [seldom, first] = [1, 2].map(|rank| cluster.partition_on(rank));
    cluster.transact(seldom, cluster.putter(b"early", b"row"));
    drop(cluster.block_after(0, &[first, seldom]));
    cluster.transact(seldom, cluster.putter(b"other", b"row"));
    cluster.run(millis(3000));
    let before = cluster.count("step_reconfirmed");
    drop(cluster.block_after(0, &[first, seldom]));
    assert_eq!(cluster.count("step_reconfirmed"), before);
}

#[test]
fn a_pipelined_step_shows_no_error_once_an_earlier_lock_is_lost() {
    let cluster = &mut Cluster::start();
    let [first, second] = [1, 2].map(|rank| cluster.partition_on(rank));
    let mut block = cluster.begin(first, cluster.putter(b"a", b""));
    cluster.lose_locks(first);
    let read = cluster.getter(b"b", Mode::Shared);
    let failing = cluster.job(async move |txn| {
        txn.set_shows(Shows::Acknowledgement);
        Err(Halt::Error(txn.call(second, read.clone()).await?))
    });
    let step = cluster.spawn(async move { block.step(failing).await });
    assert_eq!(cluster.wait(millis(100), step), Err(Failure::Aborted(Abort::Lost(first))));
}

#[test]
fn a_change_of_schema_commits_while_a_slow_link_is_bypassed() {
    for (from, to, delay) in (60..160).step_by(10).flat_map(|it| [(0, 2, it), (2, 0, it)]) {
        let cluster = &mut Cluster::start();
        let change = cluster.job(async |txn| {
            let mut changes = shardline_store::Batch::new();
            changes.put(crate::FIRST_ENGINE_SPACE, b"table", b"changed");
            txn.change_schema(changes, &[])?;
            txn.alter_spaces([SPACE])?;
            Ok(Vec::new())
        });
        let client = cluster.client(0);
        let changes = cluster.spawn(async move {
            for _ in 0..10 {
                let mut block = client.begin(None);
                block.step(change.clone()).await?;
                block.commit().await?;
            }
            Ok::<_, crate::Failure>(())
        });
        cluster.delayed = Some((from, to, millis(delay)));
        assert_eq!(cluster.wait(millis(30_000), changes), Ok(()), "{delay} ms from {from}");
        assert!(cluster.count("slow_path_bypassed") > 0, "{delay} ms");
    }
}
