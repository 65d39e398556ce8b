//! Accepts SQL connections, and gives each to the shard that has the fewest.

use std::net::IpAddr;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shardline_postgres::CLIENT_HANDSHAKES;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until, timeout};

use super::Server;
use crate::node::shard::Remote;
use crate::ports::{self, Callers, Strangers};

/// A pool that opens all its connections at once is slow to log them in.
const LOGIN_GRACE: Duration = Duration::from_secs(3);
const ACCEPTS_IN_A_ROW: usize = 16;

type Logins = shardline_admission::Logins<IpAddr, TcpStream>;

pub async fn accept(listener: TcpListener, server: Rc<Server>, shards: Vec<Remote>) {
    let mut strangers = Strangers::new(ports::BACKLOG, LOGIN_GRACE);
    let has_tls = server.shard.frontend.options.tls.is_some();
    let (mut logins, mut last) = (Logins::new(shards.len() as u32, has_tls, now()), 0);
    // Each connection holds a clone of its shard's.
    let counts = Vec::from_iter(shards.iter().map(|_| Arc::new(())));
    loop {
        wait_for_turn(&listener, &mut logins, &mut strangers).await;
        let syncs = server.common.disk.progress().syncs.load(Relaxed);
        let (stream, from) = logins.pop(now(), syncs).expect("somebody waits");
        let closed = strangers.admit(from).await;
        let Ok(stream) = stream.into_std() else { continue };

        let in_turn = (1..=shards.len()).map(|step| (last + step) % shards.len());
        last = in_turn.min_by_key(|&it| Arc::strong_count(&counts[it])).unwrap_or(0);
        let count = counts[last].clone();
        shards[last].tell(move |shard| shard.serve_client(stream, closed, count));
    }
}

/// Until a client waits, its turn has come, and there is room for it among the strangers.
async fn wait_for_turn(listener: &TcpListener, logins: &mut Logins, strangers: &mut Strangers) {
    let for_handshakes = logins.wait_for_handshakes();
    if logins.waiting() == 0 {
        let (stream, from) = ports::accept(listener, Callers::Clients).await;
        logins.arrive(stream, from.ip());
    }
    while let Err(at) = logins.take_turn(now()) {
        accept_during(sleep_until(at.into()), listener, logins).await;
    }
    let room = async {
        if let Some(limit) = for_handshakes {
            _ = timeout(limit, CLIENT_HANDSHAKES.catch_up()).await;
        }
        strangers.make_room().await;
    };
    accept_during(room, listener, logins).await;
}

async fn accept_during(
    wait: impl Future<Output = ()>,
    listener: &TcpListener,
    logins: &mut Logins,
) {
    let mut wait = pin!(wait);
    loop {
        tokio::select! {
            biased;
            () = &mut wait => return,
            (stream, from) = ports::accept(listener, Callers::Clients) => {
                // Dropping a client that there is no room for closes its connection.
                drop(logins.arrive(stream, from.ip()));
            }
        }
        if logins.waiting().is_multiple_of(ACCEPTS_IN_A_ROW) {
            tokio::task::yield_now().await;
        }
    }
}

fn now() -> std::time::Instant {
    Instant::now().into_std()
}
