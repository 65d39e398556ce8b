//! A ledger whose clients saturate three hot rows, in any order. A few of its postings have to lock
//! those rows, and must not drive the others to do the same.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;

use super::cluster::{Cluster, Job, NODES, PARTITIONS, SPACE, millis, put};
use crate::{Client, Failure, Mode, PartitionId};

const CLIENTS: usize = 36;
const HOT: u32 = 3;
const ACCOUNTS: u32 = 300;

#[derive(Clone)]
struct Posting {
    coordinator: PartitionId,
    job: Job,
    is_block: bool,
}

fn home(key: u32) -> PartitionId {
    PartitionId((key + 1) % PARTITIONS)
}

fn inserter(cluster: &Cluster, key: u32) -> (PartitionId, Job) {
    let job =
        cluster.job(async move |txn| put(txn, &key.to_be_bytes(), b"").await.map(|()| Vec::new()));
    (home(key), job)
}

/// Counts up an account's version, and replies with it.
fn updater(cluster: &Cluster, account: u32) -> (PartitionId, Job) {
    let job = cluster.job(async move |txn| {
        let old = txn.get(SPACE, &account.to_be_bytes(), Mode::Exclusive).await?;
        let new = [old.map_or(0, |row| row[0].wrapping_add(1))];
        txn.put(SPACE, &account.to_be_bytes(), &new);
        Ok(new.into())
    });
    (home(account), job)
}

impl Posting {
    /// One in a hundred is a block, and one payment in fifty has its entries keyed by version.
    fn draw(cluster: &Cluster, rng: &mut Rng, by_version: Rc<[(PartitionId, Job)]>) -> Posting {
        let mut legs = Vec::new();
        for _ in 0..if rng.u32(..4) == 0 { rng.u32(2..=3) } else { 1 } {
            let (hot, cold) = (rng.u32(..HOT), rng.u32(HOT..ACCOUNTS));
            let accounts = match rng.u32(..100) {
                0..25 => [hot, (hot + rng.u32(1..HOT)) % HOT],
                25..60 => [hot, cold],
                _ => [cold, hot],
            };
            let has_own_keys = rng.u32(..50) > 0;
            legs.extend(accounts.map(|account| {
                let entry = has_own_keys.then(|| inserter(cluster, rng.u32(1000..1 << 30)));
                (updater(cluster, account), entry)
            }));
        }
        let ((coordinator, _), _) = legs[0];
        let job = cluster.job(async move |txn| {
            for ((partition, update), entry) in &legs {
                let version = txn.call(*partition, update.clone()).await?[0];
                let (partition, insert) =
                    entry.as_ref().unwrap_or(&by_version[usize::from(version)]);
                match txn.may_defer() {
                    true => txn.defer(*partition, insert.clone()),
                    false => _ = txn.call(*partition, insert.clone()).await?,
                }
            }
            Ok(Vec::new())
        });
        Posting { coordinator, job, is_block: rng.u32(..100) == 0 }
    }

    async fn send(self, client: &Client) -> Result<(), Failure> {
        if !self.is_block {
            return client.submit(self.coordinator, self.job).await.map(drop);
        }
        let mut block = client.begin(None);
        block.step(self.job).await?;
        block.commit().await
    }
}

/// Starts the clients. Returns where they note how long each posting took.
fn start_ledger(cluster: &mut Cluster, seed: u64) -> Rc<RefCell<Vec<Duration>>> {
    let (mut rng, waits) = (Rng::with_seed(seed), Rc::<RefCell<Vec<_>>>::default());
    let by_version = Rc::from_iter((0..256).map(|version| inserter(cluster, ACCOUNTS + version)));
    for rank in 0..CLIENTS {
        let postings =
            Vec::from_iter((0..300).map(|_| Posting::draw(cluster, &mut rng, by_version.clone())));
        let (client, waits) = (cluster.client(rank % (NODES - 1)), waits.clone());
        cluster.spawn(async move {
            for posting in postings.into_iter().cycle() {
                client.rest(millis(5)).await;
                let began = client.0.state().now();
                let is_block = posting.is_block;
                assert!(posting.send(&client).await.is_ok() || is_block);
                waits.borrow_mut().push(client.0.state().now() - began);
            }
        });
    }
    waits
}

#[test]
fn a_backlog_at_hot_rows_does_not_turn_into_a_convoy() {
    let mut waits = Vec::new();
    for seed in 0..8 {
        let cluster = &mut Cluster::start();
        cluster.slow = Vec::from_iter((0..NODES).map(|it| (it, (it + 1) % NODES)));
        let noted = start_ledger(cluster, seed);
        cluster.run(millis(13_000));
        waits.extend(noted.take());
        let (deadlocks, lockers) =
            (cluster.count("abort_by_deadlock"), cluster.count("victim_given_priority"));
        assert!(deadlocks > 50 && lockers <= deadlocks / 50, "{lockers} of {deadlocks} victims");
    }
    waits.sort();
    assert!(waits[waits.len() * 999 / 1000] < millis(2500), "{:?}", &waits[waits.len() - 20..]);
}
