//! Accepts SQL connections, and gives each to the shard that has the fewest.

use std::future::pending;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use shardline_admission::Slot;
use shardline_postgres::{CLIENT_HANDSHAKES, Network, is_only_a_greeting};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until, timeout};

use super::Server;
use super::proxies::Proxies;
use crate::node::shard::Remote;
use crate::ports::{self, Callers, Strangers};

/// A pool that opens all its connections at once is slow to log them in.
const LOGIN_GRACE: Duration = Duration::from_secs(3);
const ACCEPTS_IN_A_ROW: usize = 16;
/// The longest that a login waits for the thread of TLS handshakes to catch up.
const HANDSHAKES_WAIT: Duration = Duration::from_millis(10);

type Logins = shardline_admission::Logins<IpAddr, (TcpStream, SocketAddr)>;

pub async fn accept(
    listener: TcpListener,
    proxies: Vec<Network>,
    server: Rc<Server>,
    shards: Vec<Remote>,
) {
    let mut strangers = Strangers::new(ports::BACKLOG, LOGIN_GRACE);
    let (logins, (finisher, finished)) = (Logins::new(shards.len(), now()), unbounded_channel());
    let proxies = Proxies::new(proxies);
    let (mut door, mut last) =
        (Door { listener, proxies, proxied: 0, server, logins, finished }, 0);
    // Each connection holds a clone of its shard's.
    let counts = Vec::from_iter(shards.iter().map(|_| Arc::new(())));
    loop {
        door.wait_for_turn(&mut strangers).await;
        let Some(((stream, peer), from, slot)) = door.logins.start(now(), |it| has_hung_up(&it.0))
        else {
            continue;
        };
        let login = Login { slot: Some(slot), finisher: finisher.clone() };
        let closed = strangers.admit(from).await;
        // The shard drops this when the login ends.
        let closed = async move {
            let _login = login;
            closed.await;
        };
        let Ok(stream) = stream.into_std() else { continue };

        let in_turn = (1..=shards.len()).map(|step| (last + step) % shards.len());
        last = in_turn.min_by_key(|&it| Arc::strong_count(&counts[it])).unwrap_or(0);
        let count = counts[last].clone();
        shards[last].tell(move |shard| shard.serve_client(stream, peer, closed, count));
    }
}

/// Gives a login's slot back when it is dropped, on whichever shard.
struct Login {
    slot: Option<Slot>,
    finisher: UnboundedSender<Slot>,
}

impl Drop for Login {
    fn drop(&mut self) {
        self.slot.take().into_iter().for_each(|slot| _ = self.finisher.send(slot));
    }
}

struct Door {
    listener: TcpListener,
    proxies: Proxies,
    /// How many connections proxies have made.
    proxied: usize,
    server: Rc<Server>,
    logins: Logins,
    finished: UnboundedReceiver<Slot>,
}

impl Door {
    /// Until a client waits, a slot is free, and there is room for it among the strangers.
    async fn wait_for_turn(&mut self, strangers: &mut Strangers) {
        while !self.logins.can_start() {
            self.next_event().await;
        }
        // That thread's queue shows in no other's delay, and a storm would otherwise move there.
        let waits_for_tls =
            self.server.shard.frontend.options.tls.is_some() && self.logins.waiting() > 1;
        let mut room = pin!(async {
            if waits_for_tls {
                _ = timeout(HANDSHAKES_WAIT, CLIENT_HANDSHAKES.catch_up()).await;
            }
            strangers.make_room().await;
        });
        loop {
            tokio::select! {
                biased;
                () = &mut room => return,
                () = self.next_event() => {}
            }
        }
    }

    /// Takes a new connection, the end of a login, or a tick.
    async fn next_event(&mut self) {
        let tick = self.logins.next_tick();
        let tick = async {
            match tick {
                Some(due) => sleep_until(due.into()).await,
                None => pending().await,
            }
        };
        let mut should_yield = false;
        tokio::select! {
            (stream, from) = ports::accept(&self.listener, Callers::Clients) => {
                let count = if self.proxies.includes(from.ip()) {
                    self.proxies.await_header(stream, from);
                    self.proxied += 1;
                    self.proxied
                } else {
                    self.arrive(stream, from);
                    self.logins.waiting()
                };
                should_yield = count.is_multiple_of(ACCEPTS_IN_A_ROW);
            }
            Some((stream, from)) = self.proxies.next_client() => self.arrive(stream, from),
            Some(slot) = self.finished.recv() => self.logins.finish(slot),
            () = tick => {}
        }
        self.logins.tick(now(), self.server.shard.frontend.client.queueing_delay());
        if should_yield {
            tokio::task::yield_now().await;
        }
    }

    fn arrive(&mut self, stream: TcpStream, from: SocketAddr) {
        // Dropping a client that there is no room for closes its connection.
        drop(self.logins.arrive((stream, from), from.ip()));
    }
}

/// Whether the client has gone, and has left nothing that should still be carried out.
fn has_hung_up(socket: &impl AsFd) -> bool {
    let mut sockets = [PollFd::new(socket, PollFlags::RDHUP)];
    if poll(&mut sockets, Some(&Timespec::default())) != Ok(1) {
        return false;
    }
    let mut sent = [0; 1024];
    match recv(socket, &mut sent, RecvFlags::PEEK | RecvFlags::DONTWAIT) {
        Ok((count, _)) => count < sent.len() && is_only_a_greeting(&sent[..count]),
        Err(_) => true,
    }
}

fn now() -> std::time::Instant {
    Instant::now().into_std()
}
