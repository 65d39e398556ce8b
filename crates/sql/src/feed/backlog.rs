//! Whether a slot that is being advanced, or read from a later position, leaves rows undelivered.

use std::collections::BTreeSet;
use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::{StreamExt, stream};
use shardline_transaction::feed::Position;
use shardline_transaction::{Client, PartitionId};
use shardline_value::{Lsn, Result};

use super::page::{Entry, Selection};
use super::{FeedFetcher, FeedMessage, FeedStart, FeedStream, Operation, timestamp_before};
use crate::catalog::Oid;

/// Together they are little enough for a node at its memory limit.
const PAGE_BYTES: usize = 128 << 10;
const PARTITIONS_AT_ONCE: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The length of pgoutput's message.
const COMMIT_BYTES: u64 = 26;
const PATIENCE: Duration = Duration::from_secs(5);

/// Whether no row of these tables has been written between a position and `end`.
/// In doubt it says no.
pub async fn is_caught_up(
    client: &Client,
    position: Lsn,
    end: Lsn,
    tables: &BTreeSet<Oid>,
) -> bool {
    let selection = &Selection(tables.iter().map(|&table| (table, None)).collect());
    let search = async {
        let last = timestamp_before(end);
        let is_missed = |it: &Entry| it.writes_row() && it.key.0 <= last;
        let end = Position::after(last);
        let has_none = async |partition| {
            let mut after = Position::after(timestamp_before(position));
            while after < end {
                let read =
                    Operation::read(client, (partition, after), PAGE_BYTES, selection.clone());
                let mut page = read.await.ok()???;
                if page.take_all().ok()?.iter().any(is_missed) {
                    return None;
                }
                after = page.through;
                if after < end && !page.is_full {
                    client.rest(RETRY_INTERVAL).await;
                }
            }
            Some(())
        };
        let partitions = stream::iter(0..client.partition_count()).map(PartitionId);
        let answers = partitions.map(has_none).buffer_unordered(PARTITIONS_AT_ONCE);
        Some(answers.all(|it| ready(it.is_some())).await)
    };
    matches!(select(pin!(search), pin!(client.rest(PATIENCE))).await, Either::Left((Some(true), _)))
}

/// Whether a stream would send any transaction before `end`, which must have come. If `end`
/// `may_be_own`, the answer is no if it is the position of one of the stream's messages.
pub async fn sends_before(
    client: &Client,
    start: FeedStart,
    end: Lsn,
    may_be_own: bool,
) -> Result<bool> {
    let mut has_sent = false;
    let (mut stream, mut fetcher) = (FeedStream::new(start)?, FeedFetcher::new(client));
    stream.takes_messages = true;
    loop {
        let batch = stream.next_batch()?;
        for (lsn, message) in &batch.messages {
            let is_own = match *message {
                FeedMessage::Begin(commit) if !may_be_own || *lsn > end => {
                    return Ok(has_sent || commit < end);
                }
                FeedMessage::Commit(commit) => {
                    has_sent |= commit < end;
                    // Some consumers add one to a message's position, or its length.
                    [commit.0, lsn.0, lsn.0 + 1, lsn.0 + COMMIT_BYTES].contains(&end.0)
                }
                _ => *lsn == end,
            };
            if is_own {
                return Ok(false);
            }
        }
        if batch.position >= end {
            return Ok(has_sent);
        }
        if batch.is_last {
            let pages = fetcher.fetch(stream.round()).await?;
            fetcher.ask(stream.take(pages)?);
        } else {
            client.rest(Duration::ZERO).await;
        }
    }
}
