//! A job that locks a whole table, beside blocks that queue for one of its rows.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;

use super::cluster::{Cluster, INDEX, Job, NODES, PARTITIONS, SPACE, millis};
use crate::{Mode, PartitionId};

const CLIENTS: usize = 48;

/// Writes a row of the table, or of another.
fn payer(cluster: &Cluster, key: u32, is_in_table: bool) -> Job {
    let space = if is_in_table { SPACE } else { INDEX };
    let write = cluster.job(async move |txn| {
        txn.get(space, &key.to_be_bytes(), Mode::Exclusive).await?;
        txn.put(space, &key.to_be_bytes(), b"");
        Ok(Vec::new())
    });
    cluster.calls(&[(PartitionId(key % PARTITIONS), write)])
}

/// Most of those in the hot row's queue hold nothing that the job wants, so its barriers hold them up.
/// Behind them are some that it waits for.
#[test]
fn a_waiter_at_a_barrier_holds_up_nobody_that_the_barriers_owner_waits_for() {
    for mode in [Mode::Shared, Mode::Exclusive] {
        let (cluster, mut rng) = (&mut Cluster::start(), Rng::with_seed(0));
        let (credit, longest) = (payer(cluster, 1, true), Rc::new(Cell::new(Duration::ZERO)));
        for rank in 0..CLIENTS {
            let key = 2 + rank as u32;
            let debits = [false, true].map(|is_in_table| payer(cluster, key, is_in_table));
            let (client, mut rng) = (cluster.client(rank % NODES), rng.fork());
            let (credit, longest) = (credit.clone(), longest.clone());
            cluster.spawn(async move {
                loop {
                    let began = client.0.state().now();
                    let mut block = client.begin(None);
                    block.step(debits[usize::from(rng.u8(..5) == 0)].clone()).await.unwrap();
                    block.step(credit.clone()).await.unwrap();
                    block.commit().await.unwrap();
                    longest.set(longest.get().max(client.0.state().now() - began));
                }
            });
        }
        cluster.run(millis(2000));
        let usual = longest.get();
        for _ in 0..3 {
            let sum = cluster.job(async move |txn| {
                txn.lock_before_scans(&[(SPACE, Vec::new(), None)], mode).await?;
                Ok(Vec::new())
            });
            let sum = cluster.submit(PartitionId(2), sum);
            cluster.wait(20 * usual, sum).unwrap();
            cluster.run(2 * usual);
        }
        assert!(cluster.count("locks_everywhere_drained") > 0);
        assert!(longest.get() < 3 * usual, "{:?}, and {usual:?} before", longest.get());
    }
}
