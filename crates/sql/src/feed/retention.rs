//! Trimming the outboxes. The primary of the system partition does it for the whole cluster, and it
//! is harmless if two nodes both think that they are that.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::slice::from_ref;
use std::time::Duration;

use futures_util::future::select;
use futures_util::{StreamExt, stream};
use shardline_fiber::guard;
use shardline_transaction::feed::Timestamp;
use shardline_transaction::{Client, PartitionId};
use shardline_value::{Context, Lsn, Result, SqlError};

use super::history::History;
use super::outbox::Losses;
use super::{Operation, lsn};
use crate::access::DATABASE_ID;
use crate::catalog::{Oid, Published, Schema};
use crate::erasure::{POLL, Patience};
use crate::expiry::tidy_permissions;
use crate::session::{Slot, Slots};
use crate::{Sessions, Severity, SqlEngine, error};

const PERIOD: Duration = Duration::from_secs(2);
/// While there is no slot. Such a round takes a snapshot, which holds up commits for an instant.
const IDLE_PERIOD: Duration = Duration::from_secs(6);
/// A partition spares what an unacknowledged addition may have overtaken, until its slots move on.
const MOST_ROUNDS_FOR_ERASURE: u32 = 20;
const PARTITIONS_AT_ONCE: usize = 64;

/// Of the whole cluster, on the node that trims. Elsewhere they are zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeedMetrics {
    pub slots: usize,
    pub lost_slots: usize,
    /// The age of the oldest position that a valid slot has acknowledged.
    pub lag: Duration,
}

/// Run it on a fiber.
pub async fn retain_for_ever(engine: SqlEngine, client: Client) {
    loop {
        let has_slots = engine.feed_metrics().get().slots > 0;
        client.rest(if has_slots { PERIOD } else { IDLE_PERIOD }).await;
        let leads = client.led_partitions().contains(&PartitionId::SYSTEM);
        match engine.sessions().filter(|_| leads) {
            // What fails is tried again in the next round.
            Some(sessions) => {
                _ = retain(&engine, &client, &sessions).await;
                // An open transaction may have locked one, and trimming must not wait for that.
                let tidying = tidy_permissions(&engine, &client, &sessions);
                select(pin!(tidying), pin!(client.rest(PERIOD))).await;
            }
            None => engine.feed_metrics().set(FeedMetrics::default()),
        }
    }
}

async fn retain(engine: &SqlEngine, client: &Client, sessions: &Rc<Sessions>) -> Result<()> {
    let first = guard(|| engine.database(&client.catalog(), DATABASE_ID))??;
    let has_events = !first.schema.feed.history.is_empty();
    let slots = Slots::new(sessions, None);
    let (all, needless) = survey(client, &slots, has_events).await?;
    for slot in &all {
        let has_database = |schema: &Schema| {
            schema.is_newer(slot.database)
                || schema.access.databases.values().any(|&it| it == slot.database)
        };
        if !has_database(&first.schema) || slots.is_abandoned(slot).await? {
            slots.swap(&slot.name, Some(slot), None).await?;
        }
    }
    let valid = Vec::from_iter(all.iter().filter(|it| !it.is_lost));
    let oldest = valid.iter().filter_map(|it| it.position).min().map(lsn::time_of);
    let lag = oldest.map_or(0, |it| (Context::default().clock() - it).max(0) as u64);
    let (lost_slots, lag) = (all.len() - valid.len(), Duration::from_micros(lag));
    engine.feed_metrics().set(FeedMetrics { slots: all.len(), lost_slots, lag });

    let Some(through) = needless else { return Ok(()) };
    let Trimmed { furthest, dropped, .. } = trim(client, through).await;
    for &slot in &valid {
        let Some(start) = needs(slot) else { continue };
        let is_lost = Some(start) < furthest
            || has_missed(client, slot, start, &dropped).await.is_ok_and(|it| it);
        if !is_lost {
            continue;
        }
        if slots.swap(&slot.name, Some(slot), Some(slot.invalidated())).await? {
            tracing::warn!(slot = slot.name, "a replication slot has been invalidated");
        }
    }
    Ok(())
}

/// A slot that is being made has no position yet, and may need anything.
fn needs(slot: &Slot) -> Option<Timestamp> {
    slot.position.map(lsn::timestamp_before)
}

fn slowest(slots: &[Slot]) -> Option<&Slot> {
    slots.iter().filter(|it| !it.is_lost).min_by_key(|it| it.position)
}

/// All the slots, and how far none of them needs the events.
async fn survey(
    client: &Client,
    slots: &Slots<'_>,
    has_events: bool,
) -> Result<(Vec<Slot>, Option<Timestamp>)> {
    let (mut all, mut spare) = (slots.list_settled().await?, None);
    if has_events && slowest(&all).is_none() {
        // A slot that is made after the list is read again begins after this.
        spare = Some(Operation::now(client).await?);
        all = slots.list_settled().await?;
    }
    let needless = slowest(&all).map_or(spare, needs);
    Ok((all, needless))
}

/// Trims all that the slots have acknowledged by now. Returns what to say of the changes that are left.
pub(crate) async fn trim_for_erasure(
    client: &Client,
    sessions: &Rc<Sessions>,
) -> Result<Option<(Severity, SqlError)>> {
    let (slots, patience) = (Slots::new(sessions, None), Patience::new());
    let (mut goal, mut rounds) = (None, 0);
    loop {
        let Ok((all, Some(through))) = survey(client, &slots, true).await else {
            patience.wait(client, "the positions of the replication slots are not known").await?;
            continue;
        };
        let Some(least) = trim(client, through).await.least else {
            patience.wait(client, "a partition cannot trim its change feed").await?;
            continue;
        };
        rounds += 1;
        if least < *goal.get_or_insert(through) && rounds < MOST_ROUNDS_FOR_ERASURE {
            client.rest(POLL).await;
            continue;
        }
        let since = lsn::time_of(lsn::position_after(least));
        let seconds = (Context::default().clock() - since).max(0) / 1_000_000 + 1;
        let message = format!("the change feed keeps the changes of the last {seconds} s");
        return Ok(match slowest(&all) {
            _ if Some(least) < goal => {
                let message = format!("{message}, since later additions may depend on them");
                Some((Severity::Warning, error!(WARNING, "{message}")))
            }
            Some(Slot { name, .. }) => {
                let message = format!("{message}, for the replication slot \"{name}\"");
                Some((Severity::Notice, error!(SUCCESSFUL_COMPLETION, "{message}")))
            }
            None => None,
        });
    }
}

/// Whether a table that has lost events was in one of a slot's publications at the time. A slot that
/// has never been read is lost only if that is so of all; else its reader finds out.
async fn has_missed(
    client: &Client,
    slot: &Slot,
    start: Timestamp,
    dropped: &BTreeMap<Oid, Timestamp>,
) -> Result<bool> {
    let Some(&end) = dropped.values().max().filter(|&&end| end > start) else { return Ok(false) };
    let catalog = client.fresh_catalog().await.map_err(|_| error!(QUERY_CANCELED, "no catalog"))?;
    let (mut history, later) = History::with_future(client, &catalog, slot.database, start).await?;
    let mut spoilt = BTreeSet::new();
    let mut note = |history: &History, time: Timestamp| {
        let schema = &history.database()?.schema;
        let missed = dropped.iter().filter(|&(_, &through)| through > time);
        for table in missed.filter_map(|(id, _)| schema.tables.get(id)) {
            for Published { publication, .. } in schema.publications_of(table) {
                let names = slot.last_read().unwrap_or(from_ref(&publication.name)).iter();
                spoilt.extend(
                    names.filter(|it| schema.is_followed_as(publication, from_ref(it))).cloned(),
                );
            }
        }
        Ok::<_, SqlError>(())
    };
    guard(|| note(&history, start))??;
    for (time, changes) in later.into_iter().take_while(|it| it.0 < end) {
        let matters = changes.iter().any(|it| it.may_republish(|id| dropped.contains_key(&id)));
        history.redo(changes);
        if matters {
            guard(|| note(&history, time))??;
            client.rest(Duration::ZERO).await;
        }
    }
    let Some(read) = slot.last_read() else {
        let all = guard(|| Schema::load(&catalog.rows, slot.database))??.feed.publications;
        return Ok(!spoilt.is_empty() && all.values().all(|it| spoilt.contains(&it.name)));
    };
    Ok(read.iter().any(|name| spoilt.contains(name)))
}

/// What a round does once its slots have all reached a position.
pub async fn trim_feed(client: &Client, position: Lsn) {
    trim(client, lsn::timestamp_before(position)).await;
}

struct Trimmed {
    /// How far every partition has trimmed, if all have answered.
    least: Option<Timestamp>,
    /// The furthest that any partition has trimmed all its events, and those of each table.
    furthest: Option<Timestamp>,
    dropped: BTreeMap<Oid, Timestamp>,
}

async fn trim(client: &Client, through: Timestamp) -> Trimmed {
    let trim = async |partition| -> Option<Losses> {
        Operation::TrimAndList(through).submit(client, partition).await.ok()?
    };
    let partitions = stream::iter(0..client.partition_count()).map(PartitionId);
    let answers: Vec<_> = partitions.map(trim).buffer_unordered(PARTITIONS_AT_ONCE).collect().await;
    let least = answers.iter().map(|it| Some(it.as_ref()?.0)).min().flatten();
    let (mut trimmed, mut dropped) = (None, BTreeMap::new());
    for (whole, tables) in answers.into_iter().flatten() {
        trimmed = trimmed.max(Some(whole));
        for (table, through) in tables {
            let furthest = dropped.entry(Oid(table)).or_insert(through);
            *furthest = through.max(*furthest);
        }
    }
    Trimmed { least, furthest: trimmed, dropped }
}
