//! Locks on a key's existence, beside the writers of its row.

use super::cluster::{Cluster, Job, SPACE, millis};
use crate::ids::Key;
use crate::locks::LockMode;
use crate::{Mode, PartitionId};

const PARENT: &[u8] = b"parent";

/// Adds 1 to a row, or with `deletes` removes it.
fn writer(cluster: &Cluster, deletes: bool) -> Job {
    cluster.job(async move |txn| {
        match txn.get(SPACE, PARENT, if deletes { Mode::Exclusive } else { Mode::Update }).await? {
            Some(_) if deletes => txn.delete(SPACE, PARENT),
            Some(row) => txn.put(SPACE, PARENT, &[row[0] + 1]),
            None => {}
        }
        Ok(Vec::new())
    })
}

fn prepared_modes(cluster: &Cluster, partition: PartitionId) -> Vec<LockMode> {
    let client = cluster.client(cluster.primary_of(partition));
    let primary = &client.0.state().primaries[&partition];
    let prepared = primary.branches.iter().filter(|(_, it)| it.is_prepared());
    prepared.filter_map(|(&id, _)| primary.locks.mode_of(id, &Key::new(SPACE, PARENT))).collect()
}

#[test]
fn a_check_and_an_update_that_have_both_prepared_survive_a_failover() {
    let cluster = &mut Cluster::start();
    let [home, there, gate] = [0, 1, 2].map(|rank| cluster.partition_on(rank));
    cluster.transact(there, cluster.putter(PARENT, &[0]));
    let keeper = cluster.begin(gate, cluster.putter(b"gate", b""));
    let jobs = [writer(cluster, false), cluster.getter(PARENT, Mode::Exists)];
    let pending = jobs.map(|job| {
        let pass = cluster.putter(b"gate", b"");
        let whole = cluster.job(async move |txn| {
            for (partition, job) in [(there, job.clone()), (gate, pass.clone())] {
                match txn.may_defer() {
                    true => txn.defer(partition, job),
                    false => _ = txn.call(partition, job).await?,
                }
            }
            Ok(Vec::new())
        });
        cluster.submit(home, whole)
    });
    cluster.until(millis(100), |it| prepared_modes(it, there).len() == 2);
    cluster.run(millis(5));
    cluster.paused = Some(1);
    cluster.until(millis(10_000), |it| it.primary_of(there) != 1);
    let modes = prepared_modes(cluster, there);
    assert!(modes.contains(&LockMode::Update) && modes.contains(&LockMode::Exists), "{modes:?}");
    drop(keeper);
    pending.into_iter().for_each(|it| _ = cluster.wait(millis(20_000), it).unwrap());
    assert_eq!(cluster.transact(there, cluster.getter(PARENT, Mode::Shared)), [1]);
}

/// One of the two rows is at the last agent, and the other is lent to it.
fn two_hot_rows(cluster: &mut Cluster) -> [PartitionId; 2] {
    [1, 2].map(|rank| {
        let partition = cluster.partition_on(rank);
        cluster.transact(partition, cluster.putter(PARENT, &[0]));
        cluster.hot.push((partition, PARENT));
        partition
    })
}

#[test]
fn a_last_agent_updates_a_checked_row_and_waits_to_delete_it() {
    for checked in [0, 1] {
        let cluster = &mut Cluster::start();
        let (home, hot) = (cluster.partition_on(0), two_hot_rows(cluster));
        let check = cluster.job(async |txn| {
            txn.get(SPACE, PARENT, Mode::Exists).await?;
            txn.declare_row_lock(SPACE, PARENT, Mode::Exists);
            Ok(Vec::new())
        });
        let child = cluster.begin(hot[checked], check);
        let [update, delete] = [false, true]
            .map(|deletes| cluster.calls(&hot.map(|it| (it, writer(cluster, deletes)))));
        let updating = cluster.submit(home, update);
        cluster.wait(millis(100), updating).unwrap();
        assert_eq!(["commit_by_last_agent", "loan_begun"].map(|it| cluster.count(it)), [1, 1]);

        let deleting = cluster.submit(home, delete);
        cluster.run(millis(500));
        assert!(!deleting.is_done());
        cluster.commit(child).unwrap();
        cluster.wait(millis(5000), deleting).unwrap();
    }
}

#[test]
fn those_that_check_hot_rows_and_then_update_them_share_a_loan() {
    let cluster = &mut Cluster::start();
    let (home, hot) = (cluster.partition_on(0), two_hot_rows(cluster));
    let jobs = [cluster.getter(PARENT, Mode::Exists), writer(cluster, false)];
    let whole = cluster.calls(&jobs.map(|job| hot.map(|it| (it, job.clone()))).concat());
    for pending in [(); 5].map(|()| cluster.submit(home, whole.clone())) {
        cluster.wait(millis(1000), pending).unwrap();
    }
    assert!(cluster.count("loan_shared") > 0);
    for partition in hot {
        assert_eq!(cluster.transact(partition, cluster.getter(PARENT, Mode::Shared)), [5]);
    }
}

#[test]
fn a_check_of_a_row_that_is_hot_with_updates_needs_no_last_agent() {
    let cluster = &mut Cluster::start();
    let (home, [hot, _]) = (cluster.partition_on(0), two_hot_rows(cluster));
    let calls =
        [(home, cluster.putter(b"child", b"")), (hot, cluster.getter(PARENT, Mode::Exists))];
    cluster.transact(home, cluster.calls(&calls));
    assert_eq!(cluster.count("speculation"), 0);
}
