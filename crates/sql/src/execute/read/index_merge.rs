//! Reading an index in its order, for a `LIMIT`: a merge of its partitions' entries, each read and
//! locked a batch at a time. A report reads them in batches too, but in no order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use shardline_store::Space;
use shardline_transaction::Mode;

use super::scan::{MOST_ROWS_LOCKED_APART, after_key};
use crate::execute::operators::page::share_of;
use crate::execute::remote::access::{Access, Answer, Place, ROWS_AN_ACCESS, Verb};
use crate::execute::{Flow, Run, breathe};

/// Each batch is this many times the last, if that has run out.
const GROWTH: usize = 4;
/// How many entries, and so rows, a report fetches at once.
const UNORDERED_BATCH: usize = 16 << 10;
/// It asks each range for at least so many, so that most take one round trip.
const LEAST_A_RANGE: usize = 16;
/// An answer ends with the entry that passes this.
const MOST_ANSWER_BYTES: usize = 512 << 10;

/// The first entries of a range.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct FirstEntries {
    /// Each with the key of its row.
    pub entries: Vec<(ByteBuf, ByteBuf)>,
    /// The last key that was looked at, if the range may have more.
    pub last: Option<ByteBuf>,
}

/// One partition's part of one range.
struct Source {
    place: Place,
    /// What has yet to be read, if anything.
    unread: Option<(Vec<u8>, Vec<u8>)>,
    batch: usize,
    buffered: usize,
}

pub(crate) struct IndexMerge {
    space: Space,
    is_backward: bool,
    sources: Vec<Source>,
    /// By their own keys, each with its source and the key of its row.
    entries: BTreeMap<ByteBuf, (usize, ByteBuf)>,
    /// How many rows to yield next.
    wanted: usize,
    pub locks: bool,
}

impl IndexMerge {
    pub fn new(
        space: Space,
        ranges: Vec<(Place, Vec<u8>, Vec<u8>)>,
        is_backward: bool,
        wanted: usize,
    ) -> IndexMerge {
        let wanted = wanted.clamp(1, MOST_ROWS_LOCKED_APART);
        let batch = share_of(wanted, ranges.len()).min(wanted);
        let source =
            |(place, from, to)| Source { place, unread: Some((from, to)), batch, buffered: 0 };
        let sources = ranges.into_iter().map(source).collect();
        IndexMerge { space, is_backward, sources, entries: BTreeMap::new(), wanted, locks: true }
    }

    /// The keys of the next rows. There are none only at the end.
    pub async fn next(&mut self, run: &Run) -> Flow<Vec<Vec<u8>>> {
        loop {
            let keys = self.take_settled();
            if !keys.is_empty() || self.sources.iter().all(|source| source.unread.is_none()) {
                return Ok(keys);
            }
            self.refill(run).await?;
        }
    }

    /// The same in no order, and no more than a batch of them, however many the ranges have.
    pub async fn next_unordered(&mut self, run: &Run) -> Flow<Vec<Vec<u8>>> {
        while self.entries.is_empty() && !self.sources.is_empty() {
            let waiting =
                self.sources.split_off(self.sources.len().min(UNORDERED_BATCH / LEAST_A_RANGE));
            let batch = UNORDERED_BATCH / self.sources.len();
            for source in &mut self.sources {
                (source.batch, source.buffered) = (batch.min(MOST_ROWS_LOCKED_APART), 0);
            }
            self.refill(run).await?;
            self.sources.retain(|source| source.unread.is_some());
            self.sources.extend(waiting);
        }
        let mut found = Vec::from_iter(std::mem::take(&mut self.entries).into_values());
        found.sort_by_key(|(source, _)| *source);
        Ok(found.into_iter().map(|(_, key)| key.into_vec()).collect())
    }

    /// Takes entries that no unread one can come before.
    fn take_settled(&mut self) -> Vec<Vec<u8>> {
        shardline_fiber::step(self.sources.len());
        let unread = self.sources.iter().filter_map(|source| source.unread.as_ref());
        let frontier = match self.is_backward {
            true => unread.map(|(_, to)| to).max().cloned(),
            false => unread.map(|(from, _)| from).min().cloned(),
        };
        let mut keys = Vec::new();
        while keys.len() < self.wanted
            && let Some(next) = if self.is_backward {
                self.entries.last_entry()
            } else {
                self.entries.first_entry()
            }
            && frontier.as_ref().is_none_or(|it| (next.key()[..] < it[..]) != self.is_backward)
        {
            let (source, key) = next.remove();
            self.sources[source].buffered -= 1;
            keys.push(key.into_vec());
        }
        if keys.len() == self.wanted {
            self.wanted = (self.wanted * GROWTH).min(MOST_ROWS_LOCKED_APART);
        }
        keys
    }

    /// Reads on from every source that is running low, so that they do not take a round trip each.
    async fn refill(&mut self, run: &Run) -> Flow<()> {
        let (mut asked, mut accesses) = (Vec::new(), Vec::new());
        for (position, source) in self.sources.iter_mut().enumerate() {
            let Some((key, to)) =
                source.unread.clone().filter(|_| 8 * source.buffered < source.batch)
            else {
                continue;
            };
            let (count, is_backward) = (source.batch, self.is_backward);
            let verb = match self.locks {
                true => Verb::First { to, count, is_backward },
                false => Verb::PeekFirst { to, count, is_backward },
            };
            accesses.push((source.place, Access { space: self.space, key, verb }));
            asked.push(position);
            source.batch = (source.batch * GROWTH).min(MOST_ROWS_LOCKED_APART);
        }
        for (position, answer) in asked.into_iter().zip(run.exchange(accesses).await?) {
            let Answer::First(first) = answer else { unreachable!("each verb has its own answer") };
            let (FirstEntries { entries, last }, source) = (*first, &mut self.sources[position]);
            source.unread =
                source.unread.take().zip(last).map(|((from, to), last)| match self.is_backward {
                    true => (from, last.into_vec()),
                    false => (after_key(&last), to),
                });
            source.buffered += entries.len();
            for (entry, key) in entries {
                self.entries.insert(entry, (position, key));
                breathe!(run, ROWS_AN_ACCESS);
            }
        }
        Ok(())
    }
}

impl Run {
    /// Reads up to `count` entries from one end of a range, and if it `locks`, about as far.
    pub(crate) async fn first_entries(
        &self,
        space: Space,
        (from, to): (&[u8], &[u8]),
        count: usize,
        is_backward: bool,
        locks: bool,
    ) -> Flow<FirstEntries> {
        let guess = self.txn.nth_key(space, (from, to), count - 1, is_backward)?;
        let (from, to) = match &guess {
            Some(last) if is_backward => (last.clone(), to.to_vec()),
            Some(last) => (from.to_vec(), after_key(last)),
            None => (from.to_vec(), to.to_vec()),
        };
        let cursor = match locks {
            true => self.lock_range(space, &from, &to, Mode::Shared).await?,
            false => self.peek_range(space, &from, &to).await?,
        };
        let (mut cursor, mut entries) = (cursor.backward_if(is_backward), Vec::new());
        let mut bytes = 0;
        while entries.len() < count
            && let Some(batch) = cursor.next_batch().await?
        {
            for (entry, key) in batch.rows().take(count - entries.len()) {
                shardline_fiber::step(entry.len() + key.len());
                entries.push((ByteBuf::from(entry), ByteBuf::from(key)));
                bytes += entry.len() + key.len();
                if bytes > MOST_ANSWER_BYTES {
                    return Ok(FirstEntries { entries, last: Some(ByteBuf::from(entry)) });
                }
                breathe!(self);
            }
        }
        let last =
            entries.get(count - 1).map(|(entry, _)| entry.clone()).or(guess.map(ByteBuf::from));
        Ok(FirstEntries { entries, last })
    }
}
