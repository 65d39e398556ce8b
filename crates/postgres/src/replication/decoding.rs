//! Merging, decoding and encoding a slot's changes, on a thread of its own.
//!
//! One slot takes the whole cluster's commits. On a shard that work would slow the partitions there,
//! and so every payment that touches one. The shard only fetches the pages and writes the socket.

use std::collections::BTreeSet;
use std::future::poll_fn;

use futures_util::{Stream, stream};
use shardline_fiber::guard;
use shardline_sql::{
    FeedFetcher, FeedMessage, FeedPages, FeedRound, FeedStart, FeedStream, Timeline,
};
use shardline_transaction::Client;
use shardline_value::{Context, Lsn, Result, SqlError};
use tokio::sync::{mpsc, oneshot};

use super::pgoutput::Encoder;
use crate::wire::Output;

/// A shard sends one chunk in a turn, so this bounds both its pause and the feed's rate.
const CHUNK_BYTES: usize = 384 << 10;
/// The sender takes a round trip for all that are ready, so this bounds the rate too.
pub const CHUNKS_AHEAD: usize = 16;

pub struct Decoding {
    pub start: FeedStart,
    pub context: Context,
    pub timeline: Timeline,
    pub is_binary: bool,
    pub has_messages: bool,
}

pub struct Chunk {
    pub messages: Output,
    /// The tables whose rows those had, partitioned ones too, each with whether it had row security.
    pub tables: BTreeSet<(u32, bool)>,
    /// That of a consumer who has dealt with them.
    pub position: Lsn,
    /// That of the stream's last message so far.
    pub last_message: Lsn,
}

enum Request {
    Send(Result<Chunk>),
    Fetch(FeedRound, oneshot::Sender<FeedPages>),
    FetchAhead(FeedRound),
}

impl Decoding {
    /// The work ends when the stream is dropped. If it gets no thread, it is done on the caller's.
    pub fn begin(self, client: &Client, wants_thread: bool) -> impl Stream<Item = Result<Chunk>> {
        let (shard, requests) = mpsc::channel(CHUNKS_AHEAD);
        match wants_thread.then(|| spawn_thread(shard.clone())).and_then(|it| it.ok()) {
            Some(thread) => _ = thread.send(self),
            None => _ = tokio::task::spawn_local(self.run(shard)),
        }
        stream::unfold((requests, FeedFetcher::new(client)), async |(mut requests, mut fetcher)| {
            loop {
                let request = poll_fn(|cx| {
                    fetcher.advance(cx);
                    requests.poll_recv(cx)
                });
                match request.await? {
                    Request::FetchAhead(round) => _ = fetcher.ask(round),
                    Request::Send(chunk) => return Some((chunk, (requests, fetcher))),
                    Request::Fetch(round, answer) => match fetcher.fetch(round).await {
                        Ok(pages) => _ = answer.send(pages),
                        Err(error) => return Some((Err(error), (requests, fetcher))),
                    },
                }
            }
        })
    }

    async fn run(self, shard: mpsc::Sender<Request>) {
        let Err(error) = self.decode(&shard).await;
        shardline_fiber::end_reservations();
        _ = shard.send(Request::Send(Err(error))).await;
    }

    async fn decode(self, shard: &mpsc::Sender<Request>) -> Result<std::convert::Infallible> {
        let gone = || SqlError::internal("the stream has ended");
        let (mut feed, mut encoder) = (
            FeedStream::new(self.start)?,
            Encoder::new(self.context, self.timeline, self.is_binary),
        );
        feed.takes_messages = self.has_messages;
        let (mut output, mut last_message) = (Output::default(), Lsn::default());
        let mut tables = BTreeSet::new();
        loop {
            let batch = feed.next_batch()?;
            for (_, message) in &batch.messages {
                if let FeedMessage::Row { relation, .. } = message {
                    tables.insert((relation.id, false));
                    tables.extend(relation.secured.iter().map(|&id| (id, true)));
                }
            }
            guard(|| {
                batch.messages.iter().for_each(|(lsn, it)| encoder.write(&mut output, *lsn, it))
            })?;
            shardline_fiber::end_reservations();
            last_message = batch.messages.last().map_or(last_message, |it| it.0);
            // Where a filter passes nothing, the consumer must still hear how far the feed is.
            if batch.is_last
                || batch.messages.is_empty() && shard.capacity() == CHUNKS_AHEAD
                || output.bytes().len() >= CHUNK_BYTES
            {
                let chunk = Chunk {
                    messages: std::mem::take(&mut output),
                    tables: std::mem::take(&mut tables),
                    position: batch.position,
                    last_message,
                };
                shard.send(Request::Send(Ok(chunk))).await.map_err(|_| gone())?;
            } else if shard.is_closed() {
                return Err(gone());
            }
            if batch.is_last {
                let (answer, pages) = oneshot::channel();
                shard.send(Request::Fetch(feed.round(), answer)).await.map_err(|_| gone())?;
                let ahead = feed.take(pages.await.map_err(|_| gone())?)?;
                shard.send(Request::FetchAhead(ahead)).await.map_err(|_| gone())?;
            }
        }
    }
}

fn spawn_thread(shard: mpsc::Sender<Request>) -> std::io::Result<oneshot::Sender<Decoding>> {
    let (give, given) = oneshot::channel::<Decoding>();
    shardline_fiber::spawn_thread("feed", move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .build()
            .expect("one without drivers needs no resources");
        if let Ok(decoding) = given.blocking_recv() {
            runtime.block_on(decoding.run(shard));
        }
    })?;
    Ok(give)
}
