//! An engine to which any bytes are a job, and clients that send it random ones.

use fastrand::Rng;
use shardline_store::{Batch, Space};
use shardline_transaction::{
    Claim, Client, Engine, FIRST_ENGINE_SPACE, Halt, Mode, PartitionId, SchemaLocks, Task, Txn,
};

const SPACE: Space = FIRST_ENGINE_SPACE;
/// What marks a job that was sent on, and so may touch only its own partition.
const PIECE: u8 = u8::MAX;

pub struct AnyBytes;

impl Engine for AnyBytes {
    fn run(&self, txn: Txn, job: Vec<u8>) -> Task<Result<Vec<u8>, Halt>> {
        Box::pin(async move {
            match job[..] {
                [PIECE, verb, key] if txn.here().is_some() => touch(&txn, verb, key).await?,
                _ => lead(&txn, &job).await?,
            }
            Ok(job)
        })
    }

    fn counter(&self, row: &[u8], _: u16) -> Option<i128> {
        row.first().map(|&value| value.into())
    }

    fn add_to_counter(&self, row: &[u8], _: u16, delta: i128) -> Vec<u8> {
        vec![row[0].wrapping_add(delta as u8)]
    }
}

async fn lead(txn: &Txn, job: &[u8]) -> Result<(), Halt> {
    for &[how, partition, verb, key] in job.as_chunks().0 {
        let partition = PartitionId(u32::from(partition) % txn.partition_count());
        let piece = vec![PIECE, verb, key];
        match how % 64 {
            // Writing after this breaks the engine's side of the contract, as a damaged job might.
            0..3 => txn.require_snapshot()?,
            3 => {
                let mut changes = Batch::new();
                changes.put(SPACE, &[key], &[verb]);
                let parts = vec![(vec![key], Mode::Exclusive)];
                txn.lock_schema(SchemaLocks { parts, ..SchemaLocks::default() }).await?;
                txn.change_schema(changes, &[])?;
            }
            4..7 => _ = txn.reserve(u64::from(key), 1).await?,
            7..10 => txn.roll_back(&Default::default()),
            10..30 if txn.may_defer() => txn.defer(partition, piece),
            _ => _ = txn.call(partition, piece).await?,
        }
    }
    Ok(())
}

async fn touch(txn: &Txn, verb: u8, key: u8) -> Result<(), Halt> {
    let key = &[key % 16];
    match verb % 16 {
        0 => return Err(Halt::Error(key.to_vec())),
        1..3 => _ = txn.scan(SPACE, key, None, Mode::Shared).await?,
        3..7 => _ = txn.get(SPACE, key, Mode::Shared).await?,
        7..11 => {
            txn.get(SPACE, key, Mode::Escrow).await?;
            txn.claim(SPACE, key, &[Claim { column: 0, delta: 1, min: 0, max: 255 }]);
        }
        _ => {
            txn.get(SPACE, key, Mode::Exclusive).await?;
            txn.put(SPACE, key, &[verb]);
        }
    }
    Ok(())
}

pub async fn client(client: Client, mut rng: Rng) {
    loop {
        let mut job = || (0..4 * rng.u8(1..4)).map(|_| rng.u8(..PIECE)).collect::<Vec<_>>();
        let (first, second) = (job(), job());
        if rng.bool() {
            _ = client.submit(client.nearby(), first).await;
        } else {
            let mut block = client.begin(None);
            _ = (block.step(first).await, block.step(second).await, block.commit().await);
        }
        // A node outside any cluster refuses at once, and must still get its turn.
        let mut rested = false;
        let rest = std::future::poll_fn(|_| match std::mem::replace(&mut rested, true) {
            true => std::task::Poll::Ready(()),
            false => std::task::Poll::Pending,
        });
        rest.await;
    }
}
