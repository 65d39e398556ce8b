//! The cluster's long waits for locks, gathered by what they wait for.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join;
use serde::Serialize;
use shardline_transaction::Catalog;
use shardline_transaction::replication::NodeId;

use super::backend::now;
use super::registry::Request;
use super::{Activity, KeyKind, LockKey, Sessions, Waits};
use crate::catalog::Oid;

const MOST_WAITS_FOR_ROWS: usize = 2000;

/// Since cluster version 6.
#[derive(Clone, Serialize)]
pub struct LockQueue {
    /// A table with its database and schema, or else what kind of lock it is.
    pub table: String,
    pub key: String,
    pub waiters: usize,
    pub longest_ms: u64,
    /// The one that has waited longest. None for work that no session runs.
    waiter: Option<Party>,
    holder: Option<Party>,
}

/// Since cluster version 6.
#[derive(Clone, Serialize)]
struct Party {
    pid: u32,
    state: &'static str,
    /// Without constants.
    statement: String,
}

impl Party {
    fn of(session: &Activity) -> Party {
        let statement = crate::parse::redacted(&session.query);
        Party { pid: session.pid, state: session.state.name(), statement }
    }
}

impl Sessions {
    /// Those in which some wait has lasted so long. The one with the most waiters comes first.
    pub async fn lock_queues(&self, nodes: &[NodeId], least: Duration) -> Vec<LockQueue> {
        let lockers = self.gather::<Activity>(nodes.into(), &Request::ListLockers);
        let (rows, (lockers, _)) =
            join(self.survey_waits_on(nodes, MOST_WAITS_FOR_ROWS), lockers).await;
        let lockers = Vec::from_iter(lockers.into_iter().map(|(_, session)| session));
        let catalog = self.client.catalog();
        let mut all = self.queues_for_rows(&catalog, &rows, least);
        all.extend(self.queues_for_other_locks(&catalog, &lockers, least));
        all.sort_by_key(|it| Reverse((it.waiters, it.longest_ms)));
        all
    }

    fn queues_for_rows(&self, catalog: &Catalog, waits: &Waits, least: Duration) -> Vec<LockQueue> {
        let mut by_row = BTreeMap::new();
        for blocked in &waits.all {
            by_row.entry((blocked.wait.space, &blocked.wait.key)).or_insert((blocked, 0)).1 += 1;
        }
        by_row.retain(|_, (first, _)| Duration::from_micros(first.wait.waited_micros) >= least);
        let queues = by_row.into_iter().map(|((space, key), (first, waiters))| {
            let row = self.engine.describe_key_in_full(catalog, space, key);
            let (table, key) = row.unwrap_or_else(|| ("the catalog".into(), String::new()));
            let holder = first.blockers.first().and_then(|it| waits.session_of(&it.attempt));
            LockQueue {
                table,
                key,
                waiters,
                longest_ms: first.wait.waited_micros / 1000,
                waiter: waits.session_of(&first.wait.attempt).map(Party::of),
                holder: holder.map(Party::of),
            }
        });
        queues.collect()
    }

    /// A wait is counted from the start of its statement.
    fn queues_for_other_locks(
        &self,
        catalog: &Catalog,
        lockers: &[Activity],
        least: Duration,
    ) -> Vec<LockQueue> {
        let (now, mut holders, mut waiters) =
            (now(), BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for session in lockers {
            for (lock, is_granted) in &session.locks {
                match is_granted {
                    true => _ = holders.insert(lock.key, session),
                    false => waiters.entry(lock.key).or_default().push(session),
                }
            }
        }
        let queues = waiters.into_iter().filter_map(|(lock, waiters)| {
            let first = waiters.iter().min_by_key(|it| it.state_change)?;
            let waited = Some(first.time_in_state(now)).filter(|it| *it >= least)?;
            let (table, key) = self.describe_lock(catalog, lock)?;
            Some(LockQueue {
                table,
                key,
                waiters: waiters.len(),
                longest_ms: waited.as_millis() as u64,
                waiter: Some(Party::of(first)),
                holder: holders.get(&lock).copied().map(Party::of),
            })
        });
        queues.collect()
    }

    fn describe_lock(&self, catalog: &Catalog, lock: LockKey) -> Option<(String, String)> {
        let (database, number) = (self.engine.database(catalog, lock.database).ok()?, lock.number);
        let advisory = format!("an advisory lock of {}", database.schema.database_name());
        Some(match lock.kind {
            KeyKind::Number => (advisory, number.to_string()),
            KeyKind::Pair => (advisory, format!("{}, {}", number >> 32, number as i32)),
            KeyKind::Slot => ("a replication slot".into(), String::new()),
            KeyKind::Relation => {
                let space = database.schema.table(Oid(number as u32)).ok()?.space;
                let (table, _) = self.engine.describe_key_in_full(catalog, space, &[])?;
                (table, "by LOCK TABLE".into())
            }
        })
    }
}
