//! Accepts SQL connections, and gives each to the shard that has the fewest.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use shardline_replication::ClusterVersion;
use tokio::net::TcpListener;

use crate::node::shard::{Remote, Shard};
use crate::ports;

/// A pool that opens all its connections at once is slow to log them in.
const LOGIN_GRACE: Duration = Duration::from_secs(3);

pub async fn accept(listener: TcpListener, first: Rc<Shard>, shards: Vec<Remote>) {
    let mut strangers = ports::Strangers::new(ports::BACKLOG, LOGIN_GRACE);
    let (mut lobby, mut last) = (ports::Lobby::default(), 0);
    // Each connection holds a clone of its shard's.
    let counts = Vec::from_iter(shards.iter().map(|_| Arc::new(())));
    loop {
        let (stream, from) = lobby.next(&listener, &mut strangers).await;
        let closed = strangers.admit(from).await;
        let Ok(stream) = stream.into_std() else { continue };
        // Until then, an answer from another node can find only the first shard.
        if first.node().client().cluster_version() >= ClusterVersion::RELEASE_0_4 {
            let in_turn = (1..=shards.len()).map(|step| (last + step) % shards.len());
            last = in_turn.min_by_key(|&it| Arc::strong_count(&counts[it])).unwrap_or(0);
        }
        let count = counts[last].clone();
        shards[last].tell(move |shard| shard.serve_client(stream, closed, count));
    }
}
