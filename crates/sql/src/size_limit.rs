//! Keeps a database within its `shardline.max_size`.
//!
//! One shard, the *leader*, adds up the sizes of the limited databases about once a second, and tells all
//! the others. A shard refuses a write if that size, and all that it has itself let in since, leave no room.
//! Each also gets a small *share* of the room, which it uses without a message. A job that writes more asks
//! the leader before it ends. So the limit can be passed only by the shares, however many shards there are.
//! The size has the growth of open transactions too, or one of them could fill the nodes unseen.
//!
//! Nothing here is saved. A shard that has not been told a size lets in only a share, and then waits for
//! a round. One whose leader does not answer goes by the last size alone.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shardline_fiber::guard;
use shardline_store::Space;
use shardline_transaction::replication::{ClusterVersion, NodeId, ShardId};
use shardline_transaction::{AttemptId, Client, PartitionId};
use shardline_value::{Result, SqlError};

use crate::access::DATABASE_ID;
use crate::catalog::Oid;
use crate::execute::{Flow, Run};
use crate::session::Request;
use crate::settings::MAX_SIZE;
use crate::{Sessions, SqlEngine, error};

const PERIOD: Duration = Duration::from_secs(1);
/// A round sends two requests to each shard, so a cluster with more has longer periods.
const SHARDS_A_PERIOD: usize = 1000;
/// A full database may grow by this part of its limit, or by this much, in [`Growth::Slight`].
const SLACK_PART: u64 = 16;
const LEAST_SLACK: u64 = 1 << 20;
/// All the shares together are at most this part of the limit.
const SHARES_PART: u64 = 16;
const LONGEST_ASKING: Duration = Duration::from_millis(500);
/// How long a job waits for its shard's first round, and how often it looks.
const LONGEST_WAIT_FOR_ROUND: Duration = Duration::from_secs(3);
const LOOK_PERIOD: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Growth {
    NewData,
    /// A number that takes one more byte, or an index entry that moves. Payments and deletes need these.
    Slight,
}

/// One shard's part. Since cluster version 6.
#[derive(Deserialize, Serialize)]
pub(crate) struct Measurement {
    partitions: u32,
    sizes: BTreeMap<Oid, u64>,
}

/// What a round has found. Since cluster version 7.
#[derive(Deserialize, Serialize)]
pub(crate) struct Round {
    sizes_and_limits: BTreeMap<Oid, (u64, u64)>,
    leader: (NodeId, ShardId),
    shards: u64,
}

/// Bytes that the known size lacks. Since cluster version 7.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub(crate) struct Uncounted {
    /// The round that is under way will have these.
    measured: u64,
    later: u64,
}

impl Uncounted {
    fn begin_round(&mut self) {
        self.measured += std::mem::take(&mut self.later);
    }
}

/// What a shard knows of each limited database.
#[derive(Default)]
pub(crate) struct SizeLimits {
    usages: RefCell<FxHashMap<Oid, Usage>>,
    /// The last round's, and how many shards that had.
    leader: Cell<Option<((NodeId, ShardId), u64)>>,
    /// Only on the leader.
    ledger: RefCell<Ledger>,
}

#[derive(Default)]
struct Ledger {
    sizes_and_limits: BTreeMap<Oid, (u64, u64)>,
    granted: BTreeMap<Oid, Uncounted>,
    is_measuring: bool,
}

#[derive(Default)]
struct Usage {
    /// The limit under which it was last told a size, or has given up waiting for one.
    told_under: Option<u64>,
    /// As of this shard's last measurement.
    size: u64,
    /// What this shard has let in since then. It may have been rolled back.
    added: u64,
    /// The same by transaction, and also from earlier for those that were still open.
    open: FxHashMap<AttemptId, u64>,
    /// The least size since it was last within its limit. The slack counts from there.
    least_while_full: Option<u64>,
    /// What is left of its share.
    share: u64,
    /// What open transactions have written beyond the share, and have yet to ask for.
    overdrafts: FxHashMap<AttemptId, Uncounted>,
}

fn share_of(size: u64, limit: u64, shards: u64) -> u64 {
    limit.saturating_sub(size).min(limit / SHARES_PART) / shards.max(1)
}

impl Usage {
    fn admit(&mut self, bytes: u64, growth: Growth, limit: u64) -> bool {
        let most = match growth {
            Growth::NewData => limit,
            Growth::Slight => {
                let full = self.least_while_full.unwrap_or_default().max(limit);
                full.saturating_add(LEAST_SLACK.max(limit / SLACK_PART))
            }
        };
        let fits = self.size + self.added + bytes <= most;
        self.added += if fits { bytes } else { 0 };
        fits
    }

    fn learn(&mut self, size: u64, limit: u64) {
        (self.size, self.told_under) = (size, Some(limit));
        self.overdrafts.values_mut().for_each(|it| it.measured = 0);
        let least = self.least_while_full.map_or(size, |it| it.min(size));
        self.least_while_full = (size > limit).then_some(least);
    }
}

/// A limited database, as the shard that adds up sizes sees it.
struct Limited {
    limit: u64,
    /// The size of its reference tables, which are in the catalog.
    reference_bytes: usize,
    other_spaces: Vec<Space>,
}

fn limited_databases(engine: &SqlEngine, client: &Client) -> Result<BTreeMap<Oid, Limited>> {
    let (catalog, mut all) = (client.catalog(), BTreeMap::new());
    let access = &engine.database(&catalog, DATABASE_ID)?.schema.access;
    for (id, limit) in access.databases.values().filter_map(|&id| Some((id, access.max_size(id)?)))
    {
        let overview = engine.overview(&catalog)?;
        let references = overview.get(&id).into_iter().flat_map(|it| &it.reference_spaces);
        let reference_bytes = references.map(|&it| catalog.rows.tree(it).bytes()).sum();
        let other_spaces = overview.get(&id).map(|it| it.other_spaces.clone()).unwrap_or_default();
        all.insert(id, Limited { limit, reference_bytes, other_spaces });
    }
    Ok(all)
}

impl SizeLimits {
    pub fn measure(&self, client: &Client, databases: &BTreeMap<Oid, Vec<Space>>) -> Measurement {
        self.forget_ended(client);
        let (partitions, mut all) = (client.led_partitions(), self.usages.borrow_mut());
        all.retain(|id, _| databases.contains_key(id));
        let sizes = databases.iter().map(|(&id, spaces)| {
            let in_all =
                |&space| partitions.iter().map(move |&it| client.size_of(it, space).1 as u64);
            let usage = all.entry(id).or_default();
            usage.size += std::mem::take(&mut usage.added);
            usage.overdrafts.values_mut().for_each(Uncounted::begin_round);
            (id, spaces.iter().flat_map(in_all).chain(usage.open.values().copied()).sum())
        });
        Measurement { sizes: sizes.collect(), partitions: partitions.len() as u32 }
    }

    /// Also called apart from the rounds, so that a shard which they miss keeps no entry for ever.
    fn forget_ended(&self, client: &Client) {
        let mut all = self.usages.borrow_mut();
        if all.values().any(|it| !it.open.is_empty()) {
            let running = client.open_attempts();
            for Usage { open, overdrafts, .. } in all.values_mut() {
                open.retain(|attempt, _| running.contains(attempt));
                overdrafts.retain(|attempt, _| running.contains(attempt));
            }
        }
    }

    pub fn learn(&self, sizes_and_limits: BTreeMap<Oid, (u64, u64)>) {
        for (id, (size, limit)) in sizes_and_limits {
            self.usages.borrow_mut().entry(id).or_default().learn(size, limit);
        }
    }

    pub fn learn_round(&self, Round { sizes_and_limits, leader, shards }: Round) {
        self.leader.set(Some((leader, shards)));
        for (&id, &(size, limit)) in &sizes_and_limits {
            self.usages.borrow_mut().entry(id).or_default().share = share_of(size, limit, shards);
        }
        self.learn(sizes_and_limits);
    }

    /// On the leader. Gives the asker's next share, or else the size that leaves no room. `None` if it knows no size.
    pub fn grant(&self, id: Oid, limit: u64, wanted: Uncounted) -> Option<Result<u64, u64>> {
        let ledger = &mut *self.ledger.borrow_mut();
        let (&(size, _), (_, shards)) = ledger.sizes_and_limits.get(&id).zip(self.leader.get())?;
        let granted = ledger.granted.entry(id).or_default();
        let measured = if ledger.is_measuring { wanted.measured } else { 0 };
        let before = size + granted.measured + granted.later;
        let after = before + measured + wanted.later;
        if after > limit {
            return Some(Err(before));
        }
        let share = share_of(after, limit, shards) / 2;
        granted.measured += measured;
        granted.later += wanted.later + share;
        Some(Ok(share))
    }
}

/// Run it on a fiber, on every shard.
pub async fn measure_databases_for_ever(engine: SqlEngine, client: Client) {
    loop {
        client.rest(PERIOD).await;
        engine.size_limits().forget_ended(&client);
        let is_leader = client.led_partitions().contains(&PartitionId::SYSTEM);
        let limited = is_leader.then(|| guard(|| limited_databases(&engine, &client)));
        match (engine.sessions(), limited) {
            (Some(sessions), Some(Ok(Ok(limited)))) if !limited.is_empty() => {
                let shards =
                    add_up(&sessions, &client, &limited, &engine.size_limits().ledger).await;
                client.rest(PERIOD * (shards / SHARDS_A_PERIOD) as u32).await;
            }
            _ => drop(engine.size_limits().ledger.take()),
        }
    }
}

/// One round, which updates the ledger. Returns how many shards have answered.
async fn add_up(
    sessions: &Sessions,
    client: &Client,
    limited: &BTreeMap<Oid, Limited>,
    ledger: &RefCell<Ledger>,
) -> usize {
    ledger.borrow_mut().is_measuring = true;
    ledger.borrow_mut().granted.values_mut().for_each(Uncounted::begin_round);
    let spaces = limited.iter().map(|(&id, it)| (id, it.other_spaces.clone())).collect();
    let (parts, _) = sessions.gather_all::<Measurement>(&Request::MeasureDatabases(spaces)).await;
    // A partition that is changing hands is counted twice or not at all.
    let counted: u32 = parts.iter().map(|(_, it)| it.partitions).sum();
    if counted <= client.partition_count() {
        let Ledger { sizes_and_limits: known, mut granted, .. } = ledger.take();
        let sizes = limited.iter().map(|(id, database)| {
            let sum: u64 = parts.iter().filter_map(|(_, it)| it.sizes.get(id)).sum();
            let earlier = known.get(id).filter(|_| counted < client.partition_count());
            let size = (sum + database.reference_bytes as u64).max(earlier.map_or(0, |it| it.0));
            (*id, (size, database.limit))
        });
        let sizes_and_limits = BTreeMap::from_iter(sizes);
        granted.retain(|id, _| limited.contains_key(id));
        granted.values_mut().for_each(|it| it.measured = 0);
        let known = sizes_and_limits.clone();
        ledger.replace(Ledger { sizes_and_limits: known, granted, is_measuring: false });
        let request = if client.cluster_version() >= ClusterVersion::RELEASE_0_7 {
            let (leader, shards) = ((client.node(), client.shard()), parts.len() as u64);
            Request::DatabaseRound(Round { sizes_and_limits, leader, shards })
        } else {
            Request::DatabaseSizes(sizes_and_limits)
        };
        sessions.gather_all::<()>(&request).await;
    }
    parts.len()
}

impl Run {
    /// Counts bytes that are about to be written, unless the database has no room for them.
    #[inline]
    pub(crate) fn grow_database(&self, bytes: usize, growth: Growth) -> Result<()> {
        match self.max_size() {
            Some(limit) if bytes > 0 => self.grow_within(limit, bytes as u64, growth),
            _ => Ok(()),
        }
    }

    #[inline(never)]
    fn grow_within(&self, (id, limit): (Oid, u64), bytes: u64, growth: Growth) -> Result<()> {
        let mut all = self.engine.size_limits().usages.borrow_mut();
        let usage = all.entry(id).or_default();
        if usage.admit(bytes, growth, limit) {
            *usage.open.entry(self.txn.attempt_id()).or_default() += bytes;
            if self.awaits_round(usage, limit) {
                // No shard has less than a partition.
                let share = share_of(0, limit, self.map.partitions().count() as u64);
                self.writes
                    .is_overdrawn
                    .update(|it| it || growth == Growth::NewData && usage.added > share);
            } else if growth == Growth::NewData && self.engine.size_limits().leader.get().is_some()
            {
                let lacking = bytes.saturating_sub(usage.share);
                usage.share -= bytes - lacking;
                if lacking > 0 {
                    usage.overdrafts.entry(self.txn.attempt_id()).or_default().later += lacking;
                    self.writes.is_overdrawn.set(true);
                }
            }
            return Ok(());
        }
        let size = usage.size + usage.added;
        drop(all);
        // A backup may have been taken of a database that was over its limit.
        if self.is_restoring() { Ok(()) } else { Err(self.full_database(size, limit)) }
    }

    fn awaits_round(&self, usage: &Usage, limit: u64) -> bool {
        usage.told_under != Some(limit) && self.txn.cluster_version() >= ClusterVersion::RELEASE_0_7
    }

    /// The size that a round finds has this job's writes.
    async fn wait_for_round(&self, id: Oid, limit: u64) -> Flow<()> {
        let usages = &self.engine.size_limits().usages;
        let mut left = LONGEST_WAIT_FOR_ROUND;
        while !left.is_zero()
            && self.awaits_round(usages.borrow_mut().entry(id).or_default(), limit)
        {
            self.txn.rest(LOOK_PERIOD).await?;
            left = left.saturating_sub(LOOK_PERIOD);
        }
        let mut usages = usages.borrow_mut();
        let usage = usages.entry(id).or_default();
        usage.told_under = Some(limit);
        let size = usage.size + usage.added;
        if size > limit { Err(self.full_database(size, limit).into()) } else { Ok(()) }
    }

    /// Ends a job that has written more than its shard's share.
    pub(crate) async fn ask_for_size(&self) -> Flow<()> {
        let limits = self.engine.size_limits();
        let Some((id, limit)) = self.max_size().filter(|_| !self.is_restoring()) else {
            return Ok(());
        };
        if self.awaits_round(limits.usages.borrow_mut().entry(id).or_default(), limit) {
            return self.wait_for_round(id, limit).await;
        }
        let Some((leader, shards)) = limits.leader.get() else { return Ok(()) };
        // Some jobs may not wait, and are run again in a way that may.
        self.txn.rest(Duration::ZERO).await?;
        let attempt = self.txn.attempt_id();
        let wanted = limits.usages.borrow_mut().entry(id).or_default().overdrafts.remove(&attempt);
        let request =
            Request::AskForSize { database: id, limit, wanted: wanted.unwrap_or_default() };
        let answer = self.sessions()?.ask(leader, &request, LONGEST_ASKING).await.flatten();
        let mut usages = limits.usages.borrow_mut();
        let usage = usages.entry(id).or_default();
        usage.share += match answer {
            Some(Ok(share)) => share,
            Some(Err(size)) => return Err(self.full_database(size, limit).into()),
            // Payments must not wait for it one after another.
            None => limit.saturating_sub(usage.size + usage.added) / shards.max(1),
        };
        Ok(())
    }

    #[cold]
    fn full_database(&self, size: u64, limit: u64) -> SqlError {
        let database = self.database();
        let name = database.schema.database_name();
        error!(
            CONFIGURATION_LIMIT_EXCEEDED,
            "database \"{name}\" has no room within its size limit"
        )
        .with_detail(format!(
            "It has {size} bytes with those being written, and {MAX_SIZE} is {limit}."
        ))
        .with_hint("Delete rows, or ask a superuser to raise the limit.")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slight_growth_has_one_slack_however_far_the_limit_was_passed() {
        let (mut usage, limit) = (Usage::default(), 1000);
        usage.learn(900, limit);
        assert!(
            usage.admit(100, Growth::NewData, limit) && !usage.admit(1, Growth::NewData, limit)
        );
        for (size, room) in
            [(9 << 20, 1 << 20), (10 << 20, 0), (5 << 20, 1 << 20), (0, (1 << 20) + limit)]
        {
            usage.added = 0;
            usage.learn(size, limit);
            assert!(
                usage.admit(room, Growth::Slight, limit) && !usage.admit(1, Growth::Slight, limit)
            );
        }
    }
}
