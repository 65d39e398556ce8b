//! Streaming changes to a consumer. Three things go on at once, so that none holds up another:
//! reading the feed and sending it, hearing the consumer, and saving what it has acknowledged.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, BufMut};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use shardline_sql::{AuditedAction, FeedStart, HeldSlot, Sessions, Timeline, cut_off};
use shardline_value::{Lsn, Result, SqlError, SqlState};
use tokio::task::yield_now;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::acknowledged::Acknowledged;
use super::decoding::{CHUNKS_AHEAD, Chunk, Decoding};
use super::snapshot::{take_snapshot, wait, watch};
use crate::link::{Link, unless_terminated};
use crate::pipeline::Pipeline;
use crate::refusal;
use crate::stop::{Handled, Stop};
use crate::watch::Interruption;
use crate::wire::{Closed, Direction, Format, Mark, Message, Signal, violation};

/// How often an acknowledged position is saved, and an idle consumer told how far the feed is.
const TICK: Duration = Duration::from_millis(250);
/// How often a slot is looked at though nothing is acknowledged, in case it has been invalidated.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A consumer is asked for its position after this long, so that the outboxes stay short.
const REPLY_INTERVAL: Duration = Duration::from_secs(1);
const MOST_UNSENT_BYTES: usize = 1 << 20;

struct Sender<'a> {
    link: &'a mut Link,
    timeline: &'a Timeline,
    /// How much of the output the socket has taken.
    written: usize,
    /// All before this position is in the output or has gone.
    position: Lsn,
    acknowledged: &'a Acknowledged,
    /// There has been nothing to send between these two positions.
    quiet: &'a Cell<[Lsn; 2]>,
    heard_at: Instant,
    /// `wal_sender_timeout`.
    timeout: Option<Duration>,
}

async fn unless_cut_off<T>(
    sessions: &Sessions,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        () = sessions.until_cut_off() => Err(cut_off(SqlState::ADMIN_SHUTDOWN)),
        done = work => done,
    }
}

pub async fn stream_changes(
    pipeline: &mut Pipeline<'_>,
    slot: &str,
    wanted: Lsn,
    publications: Vec<String>,
    is_binary: bool,
    has_messages: bool,
) -> Handled {
    let (client, settings) =
        (&pipeline.session.frontend.client, &pipeline.session.settings.current);
    let (backend, sessions) = (&*pipeline.session.backend, &pipeline.session.frontend.sessions);
    let action =
        AuditedAction::begin(("stream", slot), Some(&publications), settings, backend.pid)?;
    let start = async {
        let timeline = backend.timeline().await?;
        let (asked, wanted) = (wanted, timeline.inward(wanted));
        let mut slot = backend.hold_slot(slot, false, settings).await?;
        Box::pin(slot.check_start(wanted, Some(&publications), settings))
            .await
            .map_err(SqlError::from)?;
        let claimed = slot.claim(Some(&publications)).await;
        let claimed = claimed.map_err(SqlError::from)?;
        let position = claimed.position.unwrap_or_default().max(wanted);
        let now = take_snapshot(&mut client.begin(None)).await?;
        slot.read_since = Some(now);
        // It could only be another cluster's, and reading from there would set the clocks forward.
        if wanted > now {
            let message = format!("requested starting point {asked} is ahead of this cluster");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        let catalog = client.fresh_catalog().await.map_err(refusal::failed)?;
        let switch = claimed.switch_to(&publications, now);
        let feed =
            FeedStart::new(client, &catalog, settings, (publications, switch), position).await?;
        Box::pin(slot.note_reader(&claimed, wanted, settings)).await.map_err(SqlError::from)?;
        let acknowledged = Acknowledged::new(claimed.position.unwrap_or_default(), wanted);
        Ok((slot, acknowledged, position, feed, timeline))
    };
    let start = unless_cut_off(sessions, start);
    let started = wait(&mut watch(pipeline.link, backend, settings), start).await;
    action.end(started.as_ref().err());
    let (slot, acknowledged, position, start, timeline) = started?;
    let engine = &pipeline.session.frontend.engine;
    let context = pipeline.session.display_context();
    let decoding = Decoding { start, context, timeline: timeline.clone(), is_binary, has_messages };
    let batches = decoding.begin(client, pipeline.session.frontend.options.has_feed_threads);
    // The role may have lost its right before these changes were made.
    let fresh_catalog = async || client.fresh_catalog().await.map_err(refusal::failed);
    let batches = with_later(batches, &fresh_catalog).and_then(async |(mut chunk, catalog)| {
        if let Some(catalog) = catalog {
            engine.require_replication(&catalog, settings)?;
            engine.require_all_rows(&catalog, settings, chunk.tables.iter().copied())?;
            Box::pin(slot.note_use()).await?;
        }
        if let Some(signature) = slot.signature().filter(|_| chunk.last_message > position) {
            let sent = chunk.last_message.min(chunk.position);
            chunk.position = signature.round_down(chunk.position).max(sent);
        }
        Ok(chunk)
    });

    pipeline.link.output.copy_response(Direction::Both, Format::Text, 0);
    let quiet = Cell::new([position; 2]);
    let mut sender = Sender {
        link: pipeline.link,
        timeline,
        written: 0,
        position,
        acknowledged: &acknowledged,
        quiet: &quiet,
        heard_at: Instant::now(),
        timeout: settings.wal_sender_timeout,
    };
    // A cancel wakes whatever waits for a termination.
    let canceled = poll_fn(|_| if backend.take_cancel() { Poll::Ready(()) } else { Poll::Pending });
    let ended = {
        let both = async {
            tokio::select! {
                ended = sender.run(one_a_turn(batches)) => ended,
                error = save_positions(&slot, &acknowledged, &quiet) => Err(error.into()),
                () = sessions.until_cut_off() => Err(cut_off(SqlState::ADMIN_SHUTDOWN).into()),
                () = canceled => Err(refusal::interrupted(Interruption::Canceled).into()),
            }
        };
        let ended = unless_terminated(&pipeline.session.backend, pin!(both)).await;
        ended.unwrap_or_else(|why| Err(Closed::Fatal(why).into()))
    };
    sender.link.output.forget(sender.written);
    // A consumer that starts again at once must not be sent what it has acknowledged.
    let save = async {
        let saved = acknowledged.save(&slot).await;
        if let Err(Stop::Error(error)) = &ended {
            slot.note_failure(error).await;
        }
        saved
    };
    let saved = unless_cut_off(sessions, save).await;
    ended.and(saved.map(drop).map_err(Stop::from))
}

/// Gives each chunk that has messages something that was fetched after the chunk was made. One fetch
/// serves all that are ready, or the stream could carry only one chunk in each round trip.
fn with_later<T: Clone>(
    chunks: impl Stream<Item = Result<Chunk>>,
    fetch: &impl AsyncFn() -> Result<T>,
) -> impl Stream<Item = Result<(Chunk, Option<T>)>> {
    let has_messages = |chunk: &Chunk| !chunk.messages.bytes().is_empty();
    let groups = chunks.ready_chunks(CHUNKS_AHEAD).then(move |chunks| async move {
        let is_needed = chunks.iter().flatten().any(has_messages);
        let fetched = if is_needed { Some(fetch().await?) } else { None };
        let pair = move |chunk| {
            let own = fetched.clone().filter(|_| has_messages(&chunk));
            (chunk, own)
        };
        Ok::<_, SqlError>(stream::iter(chunks).map_ok(pair))
    });
    groups.try_flatten()
}

/// Lets the shard take a turn before each item. A task that only woke itself would be run again first.
fn one_a_turn<T>(items: impl Stream<Item = T>) -> impl Stream<Item = T> {
    items.then(async |item| {
        yield_now().await;
        item
    })
}

/// Returns why the slot can no longer be used.
async fn save_positions(
    slot: &HeldSlot<'_>,
    acknowledged: &Acknowledged,
    quiet: &Cell<[Lsn; 2]>,
) -> SqlError {
    let (mut saved, mut saved_at) = (Lsn::default(), Instant::now());
    loop {
        sleep(TICK).await;
        if acknowledged.position() > saved || saved_at.elapsed() > CHECK_INTERVAL {
            let [start, end] = quiet.get();
            let save = async {
                let position = acknowledged.save(slot).await?;
                // Some consumers acknowledge only changes, and never a keepalive.
                if position == saved && (start..end).contains(&position) {
                    slot.note_quiet(end).await?;
                }
                Ok::<_, SqlError>(position)
            };
            match save.await {
                Ok(position) => (saved, saved_at) = (position, Instant::now()),
                Err(error) if error.code == SqlState::SERIALIZATION_FAILURE => {}
                Err(error) if error.code == SqlState::TRANSACTION_RESOLUTION_UNKNOWN => {}
                Err(error) => return error,
            }
        }
    }
}

impl Sender<'_> {
    /// Until the consumer ends the stream.
    async fn run(&mut self, batches: impl Stream<Item = Result<Chunk>>) -> Handled {
        let (mut batches, mut ticks) = (pin!(batches), interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        poll_fn(|cx| {
            let is_gone = self.link.socket.poll_ended(cx).is_ready();
            if self.hear()? {
                self.link.output.signal(Signal::CopyDone);
                return Poll::Ready(Ok(()));
            } else if is_gone {
                return Poll::Ready(Err(Closed::Gone.into()));
            }
            while ticks.poll_tick(cx).is_ready() {
                self.tick()?;
            }
            if self.poll_send(cx)?.is_ready()
                && let Poll::Ready(Some(batch)) = batches.poll_next_unpin(cx)
            {
                let Chunk { messages, position, last_message, .. } = batch?;
                if !messages.bytes().is_empty() {
                    self.acknowledged.note_sent(self.position, last_message);
                }
                self.link.output.append(messages);
                self.position = position;
                self.quiet.update(|[start, _]| [start.max(last_message), position]);
                cx.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<Handled> {
        let Link { socket, output, .. } = self.link;
        std::task::ready!(socket.poll_send(cx, output.bytes(), &mut self.written))
            .map_err(Closed::from)?;
        // The next chunk brings its own buffer. To shrink this one would interrupt all the node's threads.
        output.truncate(Mark::default());
        self.written = 0;
        Poll::Ready(Ok(()))
    }

    /// Returns whether the consumer has ended the stream.
    fn hear(&mut self) -> Handled<bool> {
        while let Some(frame) = self.link.socket.take_frame()? {
            self.heard_at = Instant::now();
            match frame.decode()? {
                Message::CopyData([b'r', status @ .., wants_reply]) if status.len() == 32 => {
                    let flushed = self.timeline.inward(Lsn((&status[8..]).get_u64()));
                    self.acknowledged.raise(flushed.min(self.position));
                    if *wants_reply != 0 {
                        self.keep_alive(false);
                    }
                }
                // It is about vacuuming.
                Message::CopyData([b'h', ..]) => {}
                Message::CopyDone => return Ok(true),
                Message::Terminate => Err(Closed::Gone)?,
                _ => Err(Closed::Fatal(violation("invalid standby message")))?,
            }
        }
        Ok(false)
    }

    fn tick(&mut self) -> Handled {
        let silence = self.heard_at.elapsed();
        if self.timeout.is_some_and(|timeout| silence > timeout) {
            tracing::warn!("closing a replication connection whose consumer is silent");
            return Err(Closed::Gone.into());
        }
        self.keep_alive(silence > REPLY_INTERVAL.min(self.timeout.unwrap_or(Duration::MAX) / 2));
        Ok(())
    }

    /// They do not pile up for a consumer that is not reading.
    fn keep_alive(&mut self, wants_reply: bool) {
        if self.link.output.bytes().len() < MOST_UNSENT_BYTES {
            self.link.output.copy_data(|body| {
                body.put_u8(b'k');
                body.put_u64(self.timeline.outward(self.position).0);
                body.put_i64(shardline_value::Context::default().clock());
                body.put_u8(wants_reply.into());
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures_util::FutureExt;

    use super::*;

    fn chunk(has_messages: bool) -> Result<Chunk> {
        let (messages, tables, position, last_message) = Default::default();
        let mut chunk = Chunk { messages, tables, position, last_message };
        if has_messages {
            chunk.messages.copy_data(|body| body.put_u8(b'w'));
        }
        Ok(chunk)
    }

    #[tokio::test]
    async fn the_shard_takes_a_turn_between_chunks_that_are_all_ready() {
        let (sent, mut seen) = (Arc::new(AtomicUsize::new(0)), BTreeSet::new());
        let count = sent.clone();
        let sender = tokio::spawn(one_a_turn(stream::iter(0..8)).for_each(move |_| {
            count.fetch_add(1, Relaxed);
            std::future::ready(())
        }));
        while !sender.is_finished() {
            seen.insert(sent.load(Relaxed));
            yield_now().await;
        }
        assert!(seen.is_superset(&(0..8).collect()), "{seen:?}");
    }

    #[test]
    fn chunks_that_are_ready_share_a_fetch_and_later_ones_do_not() {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let fetches = Cell::new(0);
        let fetch = async || Ok(fetches.replace(fetches.get() + 1));
        let mut pairs = pin!(with_later(stream::poll_fn(|cx| receiver.poll_recv(cx)), &fetch));
        let mut next = || pairs.next().now_or_never().flatten().unwrap().unwrap().1;
        [true, false, true, true].into_iter().for_each(|it| _ = sender.send(chunk(it)));
        assert_eq!([next(), next(), next()], [Some(0), None, Some(0)]);
        _ = sender.send(chunk(true));
        assert_eq!([next(), next()], [Some(0), Some(1)]);
        _ = sender.send(chunk(false));
        assert_eq!((next(), fetches.get()), (None, 2));
    }
}
