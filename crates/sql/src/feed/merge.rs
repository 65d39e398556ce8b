//! One stream of events out of every partition's, in the order of their timestamps.
//!
//! The next event is the least of those that have been fetched, provided that every partition with
//! none fetched is known to have nothing before it. So a transaction need not fit in memory.
//!
//! A reader that has caught up asks every partition in one round, which takes as long as the slowest
//! machine. One that is behind waits only for the partitions that hold it up, and asks ahead for the
//! others. Otherwise the busiest partition would yield one page for each of those slow rounds.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

use shardline_transaction::PartitionId;
use shardline_transaction::feed::{Position, Timestamp};
use shardline_value::{Result, SqlError};

use super::fetch::{Cursor, FeedPages, FeedRound};
use super::page::{Entry, Key, Pages, Selection};
use crate::error;

/// The pages of all partitions together if they are equally busy, and the limits for each. Busier
/// partitions share as much again, in proportion to what they have lately yielded.
const ROUND_BYTES: usize = 16 << 20;
const PAGE_BYTES: (usize, usize) = (16 << 10, 256 << 10);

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
    has_asked: bool,
}

struct Source {
    /// The next entry of each page.
    entries: VecDeque<Entry>,
    through: Position,
    /// Whether its last page ended for lack of room.
    has_more: bool,
    is_asked: bool,
    /// Those of all sources are kept within `ROUND_BYTES`.
    recent_bytes: usize,
    /// The one that last answered for it. If none did, it is asked by itself.
    shard: Option<u16>,
}

impl Source {
    fn after(timestamp: Timestamp) -> Source {
        Source {
            entries: VecDeque::new(),
            through: Position::after(timestamp),
            has_more: true,
            is_asked: false,
            recent_bytes: 0,
            shard: None,
        }
    }

    /// There are few sizes, since a request has one for all its partitions.
    fn page_bytes(&self, least: usize) -> usize {
        (least << (self.recent_bytes / least).max(1).ilog2()).min(PAGE_BYTES.1)
    }

    /// One that has more is asked for its next page while it still has a whole one.
    fn is_short(&self, page_bytes: usize) -> bool {
        let left: usize = self.entries.iter().map(Entry::bytes_left).sum();
        left <= if self.has_more { page_bytes } else { page_bytes / 2 }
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
            has_asked: false,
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

    /// For when it has no next event. Its pages must be taken before it is asked for one again.
    pub fn round(&mut self) -> FeedRound {
        let resolved = self.resolved;
        let holds_up = |it: &Source| it.entries.is_empty() && it.resolved() <= resolved;
        let is_behind = self.sources.iter().any(|it| it.has_more && holds_up(it));
        let asked = self.ask(is_behind);
        let is_needed = |it: &Source| if is_behind { holds_up(it) } else { !it.has_more };
        let sources = self.sources.iter().zip((0..).map(PartitionId));
        let awaited = sources.filter(|(it, _)| it.is_asked && is_needed(it)).map(|it| it.1);
        FeedRound { awaited: awaited.collect(), ..asked }
    }

    /// Asks for the partitions that are running short, or only for those of them that have more.
    pub fn ask(&mut self, is_behind: bool) -> FeedRound {
        let least = (ROUND_BYTES / self.sources.len().max(1)).clamp(PAGE_BYTES.0, PAGE_BYTES.1);
        let (mut cursors, awaited) = (Vec::new(), BTreeSet::new());
        for (source, partition) in self.sources.iter_mut().zip((0..).map(PartitionId)) {
            let most_bytes = source.page_bytes(least);
            if !source.is_asked && (source.has_more || !is_behind) && source.is_short(most_bytes) {
                source.is_asked = true;
                let (after, shard) = (source.through, source.shard);
                cursors.push(Cursor { partition, after, shard, most_bytes });
            }
        }
        let is_first = !std::mem::replace(&mut self.has_asked, true);
        FeedRound { cursors, awaited, is_first, is_behind, selection: self.selection.clone() }
    }

    pub fn take(&mut self, answers: FeedPages) -> Result<()> {
        let given = self.given_through();
        for (asked, pages) in answers.0 {
            for Cursor { partition, .. } in asked {
                let source = &mut self.sources[partition.index()];
                // One that fails even by itself is not asked again without a rest.
                source.has_more &= source.shard.take().is_some();
                source.is_asked = false;
            }
            let Some(Pages(shard, pages)) = pages else { continue };
            for (partition, page) in pages {
                let (mut page, source) =
                    (page.ok_or_else(invalidated)?, &mut self.sources[partition.index()]);
                source.recent_bytes += page.bytes();
                source.entries.extend(page.take_first()?);
                source.has_more = page.through < Position::after(page.through.timestamp);
                (source.through, source.shard) = (page.through.max(source.through), shard);
                while self.sources.len() < page.partition_count as usize {
                    self.sources.push(Source::after(given));
                }
            }
        }
        while self.sources.iter().map(|it| it.recent_bytes).sum::<usize>() > ROUND_BYTES {
            self.sources.iter_mut().for_each(|it| it.recent_bytes /= 2);
        }
        let sources = self.sources.iter().zip(0..);
        self.heads =
            sources.filter_map(|(it, at)| Some(Reverse((it.entries.front()?.key, at)))).collect();
        let empty = self.sources.iter().filter(|it| it.entries.is_empty());
        self.resolved = empty.map(Source::resolved).min().unwrap_or(Timestamp(u64::MAX));
        Ok(())
    }
}
