//! Accepts SQL connections, and gives each to the shard that has the fewest.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use shardline_replication::ClusterVersion;
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep_until};

use crate::node::shard::{Remote, Shard};
use crate::ports;

/// A pool that opens all its connections at once is slow to log them in.
const LOGIN_GRACE: Duration = Duration::from_secs(3);
/// A shard starts logins no closer together than this, so that a storm takes a small part of its thread.
const LOGIN_GAP: Duration = Duration::from_micros(400);
/// All shards' handshakes are on one thread, which keeps up with two shards at this rate.
const TLS_LOGIN_GAP: Duration = Duration::from_millis(1);
/// A timer is late by about this much, so that much of the schedule may be caught up at once.
const BURST: Duration = Duration::from_millis(3);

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

pub async fn accept(listener: TcpListener, first: Rc<Shard>, shards: Vec<Remote>) {
    let mut strangers = ports::Strangers::new(ports::BACKLOG, LOGIN_GRACE);
    let (mut lobby, mut last) = (ports::Lobby::default(), 0);
    // Each connection holds a clone of its shard's.
    let counts = Vec::from_iter(shards.iter().map(|_| Arc::new(())));
    let (mut pace, has_tls) = (Pace(Instant::now()), first.frontend.options.tls.is_some());
    loop {
        // Until then, an answer from another node can find only the first shard.
        let uses_all = first.node().client().cluster_version() >= ClusterVersion::RELEASE_0_4;
        let serving = if uses_all { shards.len() as u32 } else { 1 };
        let gap = if has_tls { TLS_LOGIN_GAP / serving.min(2) } else { LOGIN_GAP / serving };
        let (stream, from) = lobby.next(&listener, &mut strangers, pace.turn(gap)).await;
        let closed = strangers.admit(from).await;
        let Ok(stream) = stream.into_std() else { continue };
        if uses_all {
            let in_turn = (1..=shards.len()).map(|step| (last + step) % shards.len());
            last = in_turn.min_by_key(|&it| Arc::strong_count(&counts[it])).unwrap_or(0);
        }
        let count = counts[last].clone();
        shards[last].tell(move |shard| shard.serve_client(stream, closed, count));
    }
}
