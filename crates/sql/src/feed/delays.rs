//! Keeps the slots from being lost while it is the feed that is late.
//!
//! No reader gets past a partition that is unavailable, or past a branch in doubt. The primary of the
//! system partition looks out for those, and meanwhile tells every node to drop no event.

use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::{Either, join_all, select};
use serde::de::DeserializeOwned;
use shardline_fiber::guard;
use shardline_transaction::{Client, PartitionId};

use super::Operation;
use crate::SqlEngine;
use crate::access::DATABASE_ID;
use crate::session::Slots;

/// Also the longest delay that is normal. A round and this are well within the age of any event that is dropped.
const PERIOD: Duration = Duration::from_secs(1);
/// Readers get as long to catch up as they were held up, but no more than this.
const LONGEST_CATCHING_UP: Duration = Duration::from_secs(20);

/// Run it on a fiber.
pub async fn watch_delays_for_ever(engine: SqlEngine, client: Client) {
    let (mut owed, mut looked_at) = (Duration::ZERO, Instant::now());
    loop {
        client.rest(PERIOD).await;
        let is_watching = client.led_partitions().contains(&PartitionId::SYSTEM)
            && has_slots(&engine, &client).await;
        let is_late = |delay: &Option<Duration>| delay.is_none_or(|it| it > PERIOD);
        let is_held_up =
            is_watching && ask_all(&client, Operation::Delay).await.iter().any(is_late);
        let passed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
        owed = match is_held_up {
            true => LONGEST_CATCHING_UP.min(owed + passed),
            false => owed.saturating_sub(passed),
        };
        if is_watching && !owed.is_zero() {
            ask_all::<()>(&client, Operation::Keep).await;
        }
    }
}

async fn has_slots(engine: &SqlEngine, client: &Client) -> bool {
    let first = guard(|| engine.database(&client.catalog(), DATABASE_ID));
    let has_events = matches!(first, Ok(Ok(first)) if !first.schema.feed.history.is_empty());
    let Some(sessions) = engine.sessions().filter(|_| has_events) else { return false };
    Slots::new(&sessions, None).list().await.is_ok_and(|all| all.iter().any(|it| !it.is_lost))
}

/// Each partition's answer, if it comes in time.
async fn ask_all<T: DeserializeOwned>(client: &Client, operation: Operation) -> Vec<Option<T>> {
    let ask = async |partition| match select(
        pin!(operation.submit(client, partition)),
        pin!(client.rest(PERIOD)),
    )
    .await
    {
        Either::Left((answer, _)) => answer.ok().flatten(),
        Either::Right(_) => None,
    };
    join_all((0..client.partition_count()).map(PartitionId).map(ask)).await
}
