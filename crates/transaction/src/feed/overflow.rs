//! Dropping events when a node holds too many, so that only the readers at fault lose any.
//!
//! The engine sorts events into *topics*. The older half of the heaviest topics is dropped, and each
//! partition notes how far. A reader of other topics goes on, however far behind it is. Only if no
//! event has a topic is an outbox trimmed whole.
//!
//! No reader is at fault while some partition holds the feed up. Then nothing is dropped, and writers wait.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use shardline_replication::PartitionId;
use shardline_store::{Batch, Rows};

use super::Timestamp;
use super::filing::{Published, commit_key, commits_from, oldest_in, sliced_events};
use crate::ids::{COMMITS, EVENTS, FEED};
use crate::message::{Body, encode};
use crate::participant::primary::Primary;
use crate::state::{Shared, State};
use crate::timeouts::{FAILOVER, FEED_GRACE};
use crate::{Abort, Engine, Txn};

/// Followed by a topic. Since cluster version 3.
const DROPPED: &[u8] = b"dropped";
const DROPPED_END: &[u8] = b"droppee";
/// How many bytes of events it goes through in a turn, counting each as at least a few.
const BYTES_A_TURN: usize = 256 << 10;
const OVERHEAD: usize = 64;

/// A topic's bytes, and when its oldest event was filed.
type Weights = BTreeMap<u32, (usize, Timestamp)>;

fn topic_of(event: &[u8], engine: &dyn Engine) -> Option<u32> {
    engine.topic(Published::decode(event).bytes)
}

/// The topics that have lost events, and up to which timestamp.
pub(super) fn dropped_in(rows: &Rows) -> impl Iterator<Item = (u32, Timestamp)> {
    rows.tree(FEED).range(DROPPED, Some(DROPPED_END)).filter_map(|(key, _)| {
        Some((u32::from_be_bytes(*key.last_chunk()?), Timestamp::stored_in(rows, key)?))
    })
}

fn dropped_key(topic: u32) -> Vec<u8> {
    [DROPPED, &topic.to_be_bytes()].concat()
}

/// For a record that trims the whole outbox this far.
pub(super) fn forget_dropped(rows: &Rows, through: Timestamp, batch: &mut Batch) {
    let covered = dropped_in(rows).filter(|&(_, dropped)| dropped <= through);
    covered.for_each(|(topic, _)| batch.delete(FEED, &dropped_key(topic)));
}

impl Txn {
    /// A reader of one of these topics that is not past its timestamp has missed events here.
    pub fn dropped_topics(&self) -> Result<Vec<(u32, Timestamp)>, Abort> {
        self.with_primary(|primary, replication| dropped_in(primary.rows(replication)).collect())
    }

    /// For how long branches in doubt have kept readers from this partition's later events.
    pub fn feed_delay(&self) -> Result<Duration, Abort> {
        self.shared.state().advance_clock();
        let resolved = self.with_primary(|primary, _| {
            // As for a reader, branches that merely wait for a lock must have their floors raised.
            primary.outbox.is_read = true;
            primary.resolve()
        })?;
        Ok(Duration::from_micros(self.clock().micros().saturating_sub(resolved.micros())))
    }

    /// Has this node drop no event for a while, since the feed is held up.
    pub fn keep_events(&self) {
        self.shared.state().keep_events();
    }
}

impl State {
    fn keep_events(&mut self) {
        self.feed.keeps_events_until = self.now() + FEED_GRACE;
    }

    /// Gives up on all the readers that are furthest behind in the fullest outbox.
    fn trim_fullest_outbox(&mut self) {
        let replication = &mut self.replication;
        let overdue = self.primaries.values_mut().filter_map(|primary| {
            let oldest = oldest_in(primary.rows(replication))?;
            (oldest <= primary.outbox.overdue).then_some((primary, oldest))
        });
        if let Some((primary, oldest)) =
            overdue.max_by_key(|(it, _)| (it.outbox_bytes(replication), it.partition))
        {
            // Even past the resolved timestamp, which one branch in doubt can hold back for long.
            let through = Timestamp(oldest.0.midpoint(primary.outbox.overdue.0));
            primary.trim(replication, through);
        }
    }
}

impl Shared {
    /// A task, of which a node has one at a time.
    pub async fn drop_events(self) {
        // Without the system partition no slot can move, and nobody says that the feed is held up.
        let ready = self.timeout(FAILOVER, self.request(PartitionId::SYSTEM, Body::Ready)).await;
        match ready {
            Some(Ok(_)) => self.drop_heaviest().await,
            Some(Err(_)) | None => self.state().keep_events(),
        }
        self.state().feed.is_dropping_events = false;
    }

    async fn drop_heaviest(&self) {
        let outboxes = {
            let state = self.state();
            let rows = |it: &Primary| (it.partition, it.rows(&state.replication).without_slots());
            Vec::from_iter(state.primaries.values().map(rows))
        };
        let mut weights = Weights::new();
        for (_, rows) in &outboxes {
            self.weigh(rows, &mut weights).await;
        }
        self.state().replication.count("events_dropped");
        let topics = heaviest(weights);
        if topics.is_empty() {
            self.state().trim_fullest_outbox();
        }
        for (partition, rows) in outboxes.into_iter().filter(|_| !topics.is_empty()) {
            self.drop_topics(partition, &rows, &topics).await;
        }
        // What is left may be too new to drop, and each look goes through all of it.
        self.sleep(FAILOVER / 2).await;
    }

    async fn weigh(&self, rows: &Rows, weights: &mut Weights) {
        let (engine, mut work) = (self.state().engine.clone(), 0);
        for (_, transaction, commit) in commits_from(rows, &[]) {
            let inline = commit.events.iter().map(|(_, event)| &event[..]);
            for event in sliced_events(rows, transaction, 0).map(|(_, event)| event).chain(inline) {
                if let Some(topic) = topic_of(event, &*engine) {
                    let (bytes, oldest) = weights.entry(topic).or_insert((0, commit.applied_at));
                    (*bytes, *oldest) =
                        (*bytes + event.len() + OVERHEAD, commit.applied_at.min(*oldest));
                }
                work += event.len() + OVERHEAD;
                if work > BYTES_A_TURN {
                    work = 0;
                    self.next_free_turn().await;
                }
            }
        }
    }

    /// `rows` may be old, but a commit that they have can only have been swept since. It goes by when
    /// commits were applied, so that the value of no later addition depends on one that it drops.
    async fn drop_topics(
        &self,
        partition: PartitionId,
        rows: &Rows,
        topics: &BTreeMap<u32, Timestamp>,
    ) -> Option<()> {
        let (engine, (term, overdue)) = {
            let state = self.state();
            let primary = state.primaries.get(&partition)?;
            (state.engine.clone(), (primary.term, primary.outbox.overdue))
        };
        let append = async |edit: &dyn Fn(&Rows) -> Batch| {
            let barrier = {
                let State { primaries, replication, .. } = &mut *self.state();
                let primary = primaries.get_mut(&partition).filter(|it| it.term == term)?;
                let batch = Some(edit(primary.rows(replication))).filter(|it| !it.is_empty());
                batch.map(|batch| primary.append(replication, batch, true))
            };
            if let Some(barrier) = barrier {
                self.passed(partition, barrier).await.ok()?;
            }
            self.next_free_turn().await;
            Some(())
        };
        let (mut doomed, mut work) = (Doomed::default(), 0);
        for (timestamp, transaction, mut commit) in commits_from(rows, &[]) {
            if timestamp > overdue {
                break;
            }
            let (applied_at, count) = (commit.applied_at, commit.events.len());
            let is_doomed = |doomed: &mut Doomed, event: &[u8]| {
                let topic = topic_of(event, &*engine);
                let Some((&topic, oldest)) = topic.and_then(|it| topics.get_key_value(&it)) else {
                    return false;
                };
                let is_doomed = applied_at.0 <= oldest.0.midpoint(overdue.0).min(overdue.0);
                if is_doomed {
                    let through = doomed.topics.entry(topic).or_default();
                    *through = applied_at.max(*through);
                }
                is_doomed
            };
            let (mut sliced, mut kept) = (0, 0);
            for (key, event) in sliced_events(rows, transaction, 0) {
                match is_doomed(&mut doomed, event) {
                    true => doomed.events.push(key.to_vec()),
                    false => kept += 1,
                }
                sliced += 1;
                work += event.len() + OVERHEAD;
                if work > BYTES_A_TURN {
                    append(&|rows| doomed.to_batch(rows)).await?;
                    (doomed, work) = Default::default();
                }
            }
            work += commit.events.iter().map(|(_, it)| it.len() + OVERHEAD).sum::<usize>();
            commit.events.retain(|(_, event)| !is_doomed(&mut doomed, event));
            let is_needed = kept > 0 || !commit.events.is_empty();
            if commit.events.len() < count || !is_needed && sliced > 0 {
                doomed
                    .commits
                    .push((commit_key(timestamp, transaction), is_needed.then(|| encode(&commit))));
            }
            if work > BYTES_A_TURN {
                append(&|rows| doomed.to_batch(rows)).await?;
                (doomed, work) = Default::default();
            }
        }
        append(&|rows| doomed.to_batch(rows)).await
    }
}

/// The topics that make up half of all, each with its oldest time.
fn heaviest(weights: Weights) -> BTreeMap<u32, Timestamp> {
    let mut weights = Vec::from_iter(weights);
    weights.sort_by_key(|&(_, (bytes, _))| Reverse(bytes));
    let mut left = weights.iter().map(|(_, (bytes, _))| bytes).sum::<usize>().div_ceil(2);
    let mut topics = BTreeMap::new();
    for (topic, (bytes, oldest)) in weights {
        if left == 0 {
            break;
        }
        topics.insert(topic, oldest);
        left = left.saturating_sub(bytes);
    }
    topics
}

/// What one record drops.
#[derive(Default)]
struct Doomed {
    topics: BTreeMap<u32, Timestamp>,
    events: Vec<Vec<u8>>,
    /// Each with what is left of it.
    commits: Vec<([u8; 24], Option<Vec<u8>>)>,
}

impl Doomed {
    fn to_batch(&self, rows: &Rows) -> Batch {
        let mut batch = Batch::new();
        for (&topic, &through) in &self.topics {
            if Timestamp::stored_in(rows, &dropped_key(topic)) < Some(through) {
                through.store(&mut batch, &dropped_key(topic));
            }
        }
        self.events.iter().for_each(|key| batch.delete(EVENTS, key));
        for (key, left) in self.commits.iter().filter(|it| rows.get(COMMITS, &it.0).is_some()) {
            match left {
                Some(commit) => batch.put(COMMITS, key, commit),
                None => batch.delete(COMMITS, key),
            }
        }
        batch
    }
}
