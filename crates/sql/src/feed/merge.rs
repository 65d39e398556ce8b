//! One stream of events out of every partition's, in the order of their timestamps.
//!
//! The next event is the least of those that have been fetched, provided that every partition with
//! none fetched is known to have nothing before it. So a transaction need not fit in memory.
//!
//! Each shard is asked once for all its partitions, and answers when they have something new.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use shardline_transaction::feed::{Position, Timestamp};
use shardline_transaction::{Client, PartitionId};
use shardline_value::{Result, SqlError};

use super::Operation;
use super::page::{Entry, Key, Pages, Selection};
use crate::error;

/// A reader that has caught up rests this long for each request of a round.
const REST_A_REQUEST: Duration = Duration::from_micros(100);
const REQUESTS_AT_ONCE: usize = 256;
/// The pages of all partitions together, and the limits for each.
const ROUND_BYTES: usize = 16 << 20;
const PAGE_BYTES: (usize, usize) = (16 << 10, 256 << 10);

/// What a merge needs next. Only this is done on a shard, so that the rest can be done on any thread.
pub struct FeedRound {
    /// Each with the shard that last answered for it.
    cursors: Vec<((PartitionId, Position), Option<u16>)>,
    most_bytes: usize,
    is_behind: bool,
    selection: Selection,
}

pub struct FeedPages(Vec<Pages>);

pub struct Merge {
    selection: Selection,
    /// By partition.
    sources: Vec<Source>,
    /// The first event of each source that has any.
    heads: BinaryHeap<Reverse<(Key, usize)>>,
    /// The sources without events have nothing more up to here.
    resolved: Timestamp,
    /// The last event that it has given.
    last: Option<Key>,
    /// After a change of selection, the events up to this one are fetched again and left out.
    skipped: Option<Key>,
}

struct Source {
    /// The next entry of each page.
    entries: VecDeque<Entry>,
    through: Position,
    has_more: bool,
    /// The one that last answered for it. If none did, it is asked by itself.
    shard: Option<u16>,
}

impl Source {
    fn after(timestamp: Timestamp) -> Source {
        Source {
            entries: VecDeque::new(),
            through: Position::after(timestamp),
            has_more: true,
            shard: None,
        }
    }

    fn is_short(&self, page_bytes: usize) -> bool {
        self.entries.iter().map(Entry::bytes_left).sum::<usize>() < page_bytes / 2
    }

    /// The last timestamp of which it has fetched every event.
    fn resolved(&self) -> Timestamp {
        let timestamp = self.through.timestamp;
        Timestamp(timestamp.0 - u64::from(self.through < Position::after(timestamp)))
    }
}

pub fn invalidated() -> SqlError {
    error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "can no longer get changes from this replication slot")
        .with_detail("It has been invalidated, because a node had to drop changes that it had not acknowledged.")
        .with_hint("Drop the slot, and copy the tables again. See the node option --max-feed-bytes.")
}

impl Merge {
    pub fn new(partition_count: usize, start: Timestamp, selection: Selection) -> Merge {
        Merge {
            selection,
            sources: (0..partition_count).map(|_| Source::after(start)).collect(),
            heads: BinaryHeap::new(),
            resolved: start,
            last: None,
            skipped: None,
        }
    }

    /// Takes effect from the next event on.
    pub fn select(&mut self, selection: Selection) {
        if selection != self.selection {
            let start = self.last.map_or(self.resolved, |(last, ..)| Timestamp(last.0 - 1));
            *self = Merge {
                last: self.last,
                skipped: self.last,
                ..Merge::new(self.sources.len(), start, selection)
            };
        }
    }

    /// Every event up to this timestamp has been given.
    pub fn given_through(&self) -> Timestamp {
        let before_next = self.heads.peek().map(|Reverse(((next, ..), _))| Timestamp(next.0 - 1));
        before_next.map_or(self.resolved, |it| it.min(self.resolved))
    }

    /// `None` if it needs a round first.
    #[inline]
    pub fn next(&mut self) -> Result<Option<Entry>> {
        while let Some(mut head) = self.heads.peek_mut().filter(|it| it.0.0.0 <= self.resolved) {
            let source = &mut self.sources[head.0.1];
            let entry = match source.entries[0].next()? {
                Some(next) => std::mem::replace(&mut source.entries[0], next),
                None => source.entries.pop_front().expect("it was just seen"),
            };
            match source.entries.front() {
                Some(next) => head.0.0 = next.key,
                None => {
                    PeekMut::pop(head);
                    self.resolved = self.resolved.min(source.resolved());
                }
            }
            if self.skipped.is_none_or(|skipped| entry.key > skipped) {
                self.last = Some(entry.key);
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Asks for the partitions that are running short. Its pages must be taken before the next event.
    pub fn round(&mut self) -> FeedRound {
        let most_bytes =
            (ROUND_BYTES / self.sources.len().max(1)).clamp(PAGE_BYTES.0, PAGE_BYTES.1);
        let is_behind = self.sources.iter().any(|it| it.has_more && it.entries.is_empty());
        let mut cursors = Vec::new();
        for (source, partition) in self.sources.iter_mut().zip((0..).map(PartitionId)) {
            // Those that have nothing more would keep the others waiting.
            let can_wait = is_behind && !source.has_more && !source.entries.is_empty();
            if !can_wait && source.is_short(most_bytes) {
                source.has_more = false;
                cursors.push(((partition, source.through), source.shard.take()));
            }
        }
        FeedRound { cursors, most_bytes, is_behind, selection: self.selection.clone() }
    }

    pub fn take(&mut self, answers: FeedPages) -> Result<()> {
        let given = self.given_through();
        for Pages(shard, pages) in answers.0 {
            for (partition, page) in pages {
                let (mut page, source) =
                    (page.ok_or_else(invalidated)?, &mut self.sources[partition.index()]);
                source.entries.extend(page.take_first()?);
                (source.has_more, source.shard) = (page.is_full, shard);
                source.through = page.through.max(source.through);
                while self.sources.len() < page.partition_count as usize {
                    self.sources.push(Source::after(given));
                }
            }
        }
        let sources = self.sources.iter().zip(0..);
        self.heads =
            sources.filter_map(|(it, at)| Some(Reverse((it.entries.front()?.key, at)))).collect();
        let empty = self.sources.iter().filter(|it| it.entries.is_empty());
        self.resolved = empty.map(Source::resolved).min().unwrap_or(Timestamp(u64::MAX));
        Ok(())
    }
}

impl FeedRound {
    /// Its partitions, in groups that one request can serve.
    fn groups(&self, client: &Client) -> Vec<Vec<(PartitionId, Position)>> {
        let (mut alone, mut by_shard) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for &(cursor, shard) in &self.cursors {
            match shard {
                Some(shard) => {
                    by_shard.entry((client.primary_of(cursor.0), shard)).or_default().push(cursor)
                }
                None => alone.push(vec![cursor]),
            }
        }
        alone.into_iter().chain(by_shard.into_values()).collect()
    }

    /// Asks the shards once. A partition that is unavailable holds the feed up, and no more.
    pub async fn fetch(self, client: &Client) -> Result<FeedPages> {
        let (groups, most_bytes) = (self.groups(client), self.most_bytes);
        if !self.is_behind {
            client.sleep(REST_A_REQUEST * groups.len() as u32).await;
        }
        let answers = stream::iter(groups).map(async |cursors| {
            let (first, selection) = (cursors[0].0, self.selection.clone());
            Operation::Pull { cursors, most_bytes, selection }.submit(client, first).await
        });
        let (mut answers, mut all) = (answers.buffer_unordered(REQUESTS_AT_ONCE), Vec::new());
        while let Some(answer) = answers.next().await {
            all.extend(answer?);
        }
        Ok(FeedPages(all))
    }
}
