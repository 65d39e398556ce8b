//! The requests for a merge's pages. Only these are made on a shard, so that the rest can be done on
//! any thread.
//!
//! Each shard is asked once for all its partitions, and answers when they have something new. A request
//! may outlast the round that made it, and its answer then goes with a later one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::mem::take;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use shardline_transaction::feed::Position;
use shardline_transaction::{Client, PartitionId};
use shardline_value::Result;

use super::Operation;
use super::page::{Pages, Selection};

/// A reader that has caught up rests this long for each request of a round.
const REST_A_REQUEST: Duration = Duration::from_micros(100);
const REQUESTS_AT_ONCE: usize = 256;

/// What a merge needs next.
pub struct FeedRound {
    pub(super) cursors: Vec<Cursor>,
    /// The round ends when these have been answered for. Earlier rounds may have asked for them.
    pub(super) awaited: BTreeSet<PartitionId>,
    /// Whether the merge has begun anew, and has no use for earlier rounds' answers.
    pub(super) is_first: bool,
    pub(super) is_behind: bool,
    pub(super) selection: Selection,
}

pub(super) struct Cursor {
    pub partition: PartitionId,
    pub after: Position,
    /// The one that last answered for it. If none did, it is asked by itself.
    pub shard: Option<u16>,
    pub most_bytes: usize,
}

/// A partition that has moved, is unavailable or has nothing new gets no page.
type Answer = (Vec<Cursor>, Option<Pages>);

pub struct FeedPages(pub(super) Vec<Answer>);

/// It serves the rounds of one stream.
pub struct FeedFetcher<'a> {
    client: &'a Client,
    unsent: VecDeque<(Vec<Cursor>, Selection)>,
    sent: FuturesUnordered<LocalBoxFuture<'a, Result<Answer>>>,
    answers: Vec<Result<Answer>>,
}

impl<'a> FeedFetcher<'a> {
    pub fn new(client: &'a Client) -> FeedFetcher<'a> {
        let (unsent, sent, answers) = Default::default();
        FeedFetcher { client, unsent, sent, answers }
    }

    /// A partition that is unavailable holds the feed up, and no more.
    pub async fn fetch(&mut self, mut round: FeedRound) -> Result<FeedPages> {
        let (mut awaited, is_behind) = (take(&mut round.awaited), round.is_behind);
        let requests = self.ask(round);
        if !is_behind {
            self.client.sleep(REST_A_REQUEST * requests as u32).await;
        }
        let mut answers = Vec::new();
        poll_fn(|cx| {
            self.advance(cx);
            for answer in self.answers.drain(..) {
                let answer = answer?;
                answer.0.iter().for_each(|it| _ = awaited.remove(&it.partition));
                answers.push(answer);
            }
            match awaited.is_empty() {
                true => Poll::Ready(Ok(FeedPages(take(&mut answers)))),
                false => Poll::Pending,
            }
        })
        .await
    }

    /// Queues a round's requests, and returns how many they are.
    pub fn ask(&mut self, round: FeedRound) -> usize {
        if round.is_first {
            *self = FeedFetcher::new(self.client);
        }
        let groups = self.groups(round.cursors);
        let count = groups.len();
        self.unsent.extend(groups.into_iter().map(|it| (it, round.selection.clone())));
        count
    }

    /// Sends what it has room for, and keeps the answers for the next fetch.
    pub fn advance(&mut self, cx: &mut Context<'_>) {
        loop {
            while self.sent.len() < REQUESTS_AT_ONCE
                && let Some((group, selection)) = self.unsent.pop_front()
            {
                self.sent.push(pull(self.client, group, selection).boxed_local());
            }
            let Poll::Ready(Some(answer)) = self.sent.poll_next_unpin(cx) else { return };
            self.answers.push(answer);
        }
    }

    /// One request can serve each.
    fn groups(&self, cursors: Vec<Cursor>) -> Vec<Vec<Cursor>> {
        let (mut alone, mut by_shard) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for cursor in cursors {
            let Some(shard) = cursor.shard else {
                alone.push(vec![cursor]);
                continue;
            };
            let key = (self.client.primary_of(cursor.partition), shard, cursor.most_bytes);
            by_shard.entry(key).or_default().push(cursor);
        }
        alone.into_iter().chain(by_shard.into_values()).collect()
    }
}

async fn pull(client: &Client, group: Vec<Cursor>, selection: Selection) -> Result<Answer> {
    let Cursor { partition, most_bytes, .. } = group[0];
    let cursors = group.iter().map(|it| (it.partition, it.after)).collect();
    let pages =
        Operation::Pull { cursors, most_bytes, selection }.submit(client, partition).await?;
    Ok((group, pages))
}
