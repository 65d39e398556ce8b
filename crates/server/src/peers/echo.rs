//! Carries the failure detector's echoes, as UDP datagrams to the peer port.
//!
//! They need no credentials: an answer is no longer than its request and tells nothing. It counts only
//! if it has the asker's random token, and whoever can read that off the wire can change only when a
//! failover or a rebuild happens.
//!
//! A node that is replaying its log has no connections, so it says that here, by another kind of
//! answer. Releases before 0.6 ignore it.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::Duration;

use shardline_replication::timeouts::TICK;
use shardline_replication::{Echo, NodeId, Time};
use tokio::net::UdpSocket;
use tokio::task::spawn_local;

use super::names;
use crate::node::Shard;

/// Its kind, the asker's token, the node that is asked, and the asker's time.
type Datagram = [[u8; 8]; 4];
type Token = [u8; 8];

const REQUEST: [u8; 8] = *b"SL echo?";
const ANSWER: [u8; 8] = *b"SL echo!";
const REPLAYING: [u8; 8] = *b"SL soon!";
const RESOLVE_EVERY: Duration = Duration::from_secs(4);

/// Call it before the thread is pinned, since the responder must run while this one is busy.
pub fn start(shard: Rc<Shard>, address: SocketAddr) -> io::Result<()> {
    let (me, socket) = (shard.node().hello().peer().node, std::net::UdpSocket::bind(address)?);
    let thread = std::thread::Builder::new().name("echo".into()).stack_size(64 << 10);
    thread.spawn(move || {
        loop {
            respond(&socket, me, ANSWER)
        }
    })?;

    let socket = std::net::UdpSocket::bind((address.ip(), 0))?;
    socket.set_nonblocking(true)?;
    spawn_local(ask(shard, UdpSocket::from_std(socket)?, getrandom::u64()?.to_le_bytes()));
    Ok(())
}

/// Says that this node is replaying its log. The port is free again once this has been dropped.
pub struct ReplayResponder(Option<(Arc<()>, JoinHandle<()>)>);

impl ReplayResponder {
    pub fn start(me: NodeId, address: SocketAddr) -> io::Result<ReplayResponder> {
        let (socket, held) = (std::net::UdpSocket::bind(address)?, Arc::new(()));
        socket.set_read_timeout(Some(TICK))?;
        let holders = Arc::downgrade(&held);
        let thread = std::thread::Builder::new().name("echo".into()).spawn(move || {
            while holders.strong_count() > 0 {
                respond(&socket, me, REPLAYING);
            }
        })?;
        Ok(ReplayResponder(Some((held, thread))))
    }
}

impl Drop for ReplayResponder {
    fn drop(&mut self) {
        if let Some((held, thread)) = self.0.take() {
            drop(held);
            thread.join().expect("a panic aborts");
        }
    }
}

fn encode(kind: [u8; 8], token: Token, Echo { node, sent }: Echo) -> Datagram {
    [kind, token, node.0.to_le_bytes(), sent.0.to_le_bytes()]
}

fn decode(kind: [u8; 8], bytes: &[u8]) -> Option<(Token, Echo)> {
    let (&[found, token, node, sent], []) = bytes.as_chunks() else { return None };
    let (node, sent) = (NodeId(u64::from_le_bytes(node)), Time(u64::from_le_bytes(sent)));
    (found == kind).then_some((token, Echo { node, sent }))
}

fn answer_in(kind: [u8; 8], bytes: &[u8], token: Token) -> Option<Echo> {
    decode(kind, bytes).and_then(|(found, echo)| (found == token).then_some(echo))
}

/// Takes one datagram.
fn respond(socket: &std::net::UdpSocket, me: NodeId, kind: [u8; 8]) {
    let mut buffer = [0; size_of::<Datagram>() + 1];
    if let Ok((length, from)) = socket.recv_from(&mut buffer)
        && let Some((token, echo)) = decode(REQUEST, &buffer[..length])
        && echo.node == me
    {
        _ = socket.send_to(encode(kind, token, echo).as_flattened(), from);
    }
}

async fn ask(shard: Rc<Shard>, socket: UdpSocket, token: Token) {
    let node = shard.node();
    let mut buffer = [0; size_of::<Datagram>() + 1];
    loop {
        let requests = poll_fn(|context| match node.poll_echoes(context.waker()) {
            none if none.is_empty() => Poll::Pending,
            requests => Poll::Ready(requests),
        });
        tokio::select! {
            received = socket.recv(&mut buffer) => {
                let datagram = &buffer[..received.unwrap_or(0)];
                if let Some(echo) = answer_in(ANSWER, datagram, token) {
                    node.on_echo(echo);
                } else if let Some(echo) = answer_in(REPLAYING, datagram, token) {
                    node.on_replaying(echo.node);
                }
            }
            requests = requests => for echo in requests {
                for to in node.address_of(echo.node).into_iter().flat_map(|it| names::last_known(&it, RESOLVE_EVERY)) {
                    _ = socket.try_send_to(encode(REQUEST, token, echo).as_flattened(), to);
                }
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_well_formed_request_for_this_node_is_answered() {
        let [responder, asker] =
            [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        asker.connect(responder.local_addr().unwrap()).unwrap();
        std::thread::spawn(move || {
            loop {
                respond(&responder, NodeId(1), ANSWER)
            }
        });
        let echo = |node, sent| Echo { node: NodeId(node), sent: Time(sent) };
        let token = [7; 8];
        let encode = |kind, echo| encode(kind, token, echo);
        let too_long = [encode(REQUEST, echo(1, 1)); 2].concat();
        let ignored =
            [&encode(REQUEST, echo(2, 2))[..], &encode(ANSWER, echo(1, 3)), &too_long, &[]];
        for datagram in ignored.into_iter().chain([&encode(REQUEST, echo(1, 4))[..]]) {
            asker.send(datagram.as_flattened()).unwrap();
        }
        let mut buffer = [0; 100];
        let length = asker.recv(&mut buffer).unwrap();
        assert_eq!(answer_in(ANSWER, &buffer[..length], token), Some(echo(1, 4)));
        assert_eq!(answer_in(ANSWER, &buffer[..length], [8; 8]), None);
    }
}
