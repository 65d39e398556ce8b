//! Accepts SQL connections, and gives each to the shard that has the fewest.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shardline_postgres::CLIENT_HANDSHAKES;
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep_until, timeout};

use super::Server;
use crate::node::shard::Remote;
use crate::ports;

/// A pool that opens all its connections at once is slow to log them in.
const LOGIN_GRACE: Duration = Duration::from_secs(3);
/// A shard starts logins no closer together than this. They then take up to half of its thread.
const LOGIN_GAP: Duration = Duration::from_micros(400);
/// All shards' handshakes are on one thread, which keeps up with two shards at this rate.
const TLS_LOGIN_GAP: Duration = Duration::from_millis(1);
/// A timer is late by about this much, so that much of the schedule may be caught up at once.
const BURST: Duration = Duration::from_millis(3);
/// More clients than this in the lobby are a storm.
const STORM: usize = 256;
/// A shard's gap during a storm, while the node has commits that logins would delay.
const STORM_GAP: Duration = Duration::from_millis(3);
const COMMITTING_WITHIN: Duration = Duration::from_millis(50);
/// Then the usual pace returns, or clients that keep coming faster than the storm's would queue for ever.
const LONGEST_STORM: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Storm {
    since: Option<Instant>,
    syncs: u64,
    synced_at: Option<Instant>,
}

impl Storm {
    /// Whether logins give way to commits, with so many clients waiting and so many syncs of the log so far.
    fn gives_way(&mut self, now: Instant, waiting: usize, syncs: u64) -> bool {
        self.since = (waiting > STORM).then(|| self.since.unwrap_or(now));
        if std::mem::replace(&mut self.syncs, syncs) != syncs {
            self.synced_at = Some(now);
        }
        self.since.is_some_and(|since| now - since < LONGEST_STORM)
            && self.synced_at.is_some_and(|at| now - at < COMMITTING_WITHIN)
    }
}

/// When the next login may start.
struct Pace(Instant);

impl Pace {
    async fn turn(&mut self, gap: Duration) {
        if self.0 > Instant::now() + BURST {
            sleep_until(self.0 - BURST).await;
        }
        self.0 = self.0.max(Instant::now()) + gap;
    }
}

pub async fn accept(listener: TcpListener, server: Rc<Server>, shards: Vec<Remote>) {
    let (first, mut storm) = (&server.shard, Storm::default());
    let mut strangers = ports::Strangers::new(ports::BACKLOG, LOGIN_GRACE);
    let (mut lobby, mut last) = (ports::Lobby::default(), 0);
    // Each connection holds a clone of its shard's.
    let counts = Vec::from_iter(shards.iter().map(|_| Arc::new(())));
    let (mut pace, has_tls) = (Pace(Instant::now()), first.frontend.options.tls.is_some());
    loop {
        let serving = shards.len() as u32;
        let mut gap = if has_tls { TLS_LOGIN_GAP / serving.min(2) } else { LOGIN_GAP / serving };
        let (waiting, syncs) = (lobby.waiting(), server.common.disk.progress().syncs.load(Relaxed));
        if storm.gives_way(Instant::now(), waiting, syncs) {
            gap = gap.max(STORM_GAP / serving);
        }
        let turn = async {
            pace.turn(gap).await;
            // On a slow CPU the storm would otherwise move to that thread's queue, where logins time out.
            if has_tls && waiting > STORM {
                _ = timeout(STORM_GAP, CLIENT_HANDSHAKES.catch_up()).await;
            }
        };
        let (stream, from) = lobby.next(&listener, &mut strangers, turn).await;
        let closed = strangers.admit(from).await;
        let Ok(stream) = stream.into_std() else { continue };

        let in_turn = (1..=shards.len()).map(|step| (last + step) % shards.len());
        last = in_turn.min_by_key(|&it| Arc::strong_count(&counts[it])).unwrap_or(0);
        let count = counts[last].clone();
        shards[last].tell(move |shard| shard.serve_client(stream, closed, count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_storm_gives_way_and_only_to_commits_and_not_for_ever() {
        let (mut storm, start) = (Storm::default(), Instant::now());
        let mut at = |seconds, waiting, syncs| {
            storm.gives_way(start + Duration::from_secs(seconds), waiting, syncs)
        };
        assert!(!at(0, STORM, 1), "a pool is no storm");
        assert!(at(1, 5000, 2));
        assert!(!at(2, 5000, 2), "nothing commits");
        assert!(at(3, 5000, 3));
        assert!(!at(12, 5000, 4), "it has lasted too long");
        assert!(!at(13, 0, 5));
        assert!(at(14, 5000, 6), "this is another");
    }
}
