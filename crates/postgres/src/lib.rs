//! One client's connection, from startup to close.
//!
//! A connection is a task on the node's thread. Once `startup` has logged the client in, each of
//! these layers uses only those after it:
//!
//! - `connection` reads messages, and recovers from errors.
//! - `command` carries out each message. What a query means is the SQL crate's business.
//! - `pipeline` queues statements in a `batch`, runs them by `dispatch`, and writes their `answers`.
//! - `session` is the state that lasts between messages.
//!
//! ReadyForQuery outside a block, with no error before it, means that the transaction committed.
//! 08007 means that nobody here knows. Every other error means that it did not, and never will.
//!
//! The futures of the rarer paths are boxed. That keeps a connection's own small, and a node with
//! thousands of them touches fewer cache lines for each payment.

mod alarm;
mod answers;
mod authentication;
mod batch;
mod clock;
mod command;
mod connection;
mod dispatch;
mod follow_up;
mod frontend;
mod handshakes;
mod hba;
mod keepalive;
mod late_writers;
mod link;
mod metrics;
mod overload_log;
mod pipeline;
mod refusal;
mod replication;
mod results;
mod retained;
mod scram;
mod session;
mod slow_log;
mod startup;
mod stop;
mod timing;
mod tls;
mod watch;
mod wire;
mod working_set;

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::rc::Rc;

use alarm::Alarm;
use connection::Connection;
pub use frontend::{Frontend, LoginRules, Options, Standing};
pub use handshakes::{CLIENT_HANDSHAKES, HandshakeThread};
pub use hba::{Abilities, BadRules, Network, Rules};
pub use late_writers::LateWriters;
use link::Link;
pub use metrics::{Histogram, Metrics, Outcomes};
pub use retained::{retained_excess, set_room_for_connections};
pub use startup::is_only_a_greeting;
pub use timing::PhaseTotals;
pub use tls::Tls;
use tokio::net::TcpStream;
use wire::Closed;
use working_set::{Part, WorkingSet};

/// Serves one client until it leaves. Spawn it on the node's thread. If `too_late` ends before the
/// client has logged in, the connection is closed. `peer` is the client's address, as a proxy may have
/// given it.
pub async fn serve(
    stream: TcpStream,
    peer: SocketAddr,
    frontend: Rc<Frontend>,
    too_late: impl Future<Output = ()> + 'static,
) {
    let (client, alarm) = (frontend.client.clone(), Rc::new(Alarm::default()));
    let pause = async |rest| {
        client.rest(rest).await;
        alarm.check()
    };
    let working_set = Rc::<WorkingSet>::default();
    let shared = (alarm.clone(), working_set.clone());
    let conversation = Box::pin(converse(stream, peer, frontend, shared, Box::pin(too_late)));
    let parts = [Part::of(&*working_set), Part::of(&*conversation), Part::of(&*alarm)];
    // A panic outside a guard may have left the conversation half-way, so it closes the connection.
    let mut run = pin!(shardline_fiber::run(conversation, pause));
    _ = poll_fn(|cx| {
        parts.into_iter().for_each(Part::prefetch);
        working_set.prefetch();
        clock::expire();
        run.as_mut().poll(cx)
    })
    .await;
}

async fn converse(
    stream: TcpStream,
    peer: SocketAddr,
    frontend: Rc<Frontend>,
    (alarm, working_set): (Rc<Alarm>, Rc<WorkingSet>),
    too_late: Pin<Box<dyn Future<Output = ()>>>,
) {
    frontend.metrics.borrow_mut().connections_accepted += 1;
    let Ok(own) = stream.set_nodelay(true).and_then(|()| stream.local_addr()) else { return };
    let mut link = Link::new(stream);
    let login = tokio::select! {
        biased;
        login = Box::pin(startup::log_in(&frontend, &mut link, peer)) => login,
        () = too_late => return,
    };
    let closed = match login {
        Ok(login) => {
            Connection::new(&frontend, &mut link, &alarm, login, [peer, own])
                .serve(&working_set)
                .await
        }
        Err(closed) => closed,
    };
    if let Closed::Fatal(error) = closed {
        tracing::debug!(%peer, code = error.code.as_str(), "closing a client's connection");
        link.say_goodbye(&error).await;
    }
}
