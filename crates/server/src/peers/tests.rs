//! Peers over real sockets, with a recorder in place of each node.

use std::cell::RefCell;

use shardline_replication::ClusterVersion;
use shardline_replication::{Incarnation, Profile};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::LocalRuntime;

use super::*;
use crate::certs::{self, NodeCredentials};

#[derive(Default)]
struct Recorder {
    name: &'static str,
    other_address: RefCell<String>,
    received: RefCell<Vec<Vec<u8>>>,
    delivered: Cell<usize>,
    broken: Cell<u32>,
}

impl Receiver for Recorder {
    fn receive(&self, _: Instant, _: Peer, packet: &[u8]) -> Result<(), Malformed> {
        self.received.borrow_mut().push(packet.to_vec());
        Ok(())
    }
    fn deliver(&self) {
        self.delivered.set(self.received.borrow().len());
    }
}

impl Endpoint for Recorder {
    fn hello(&self) -> Hello {
        let profile = Profile { name: self.name.into(), ..Profile::default() };
        Hello {
            profile,
            incarnation: Incarnation(1),
            cluster: None,
            version: ClusterVersion::LATEST,
        }
    }
    fn on_hello(&self, _: Hello) -> Result<(), Refusal> {
        Ok(())
    }
    fn identify_seed(&self, _: &str, _: &Profile) {}
    fn awaits_seeds(&self) -> bool {
        false
    }
    fn address_of(&self, _: NodeId) -> Option<String> {
        Some(self.other_address.borrow().clone())
    }
    fn listing_for(&self, _: NodeId) -> Option<Packet> {
        None
    }
    fn name_of(&self, node: NodeId) -> String {
        node.to_string()
    }
    fn link_broken(&self, _: NodeId) {
        self.broken.update(|count| count + 1);
    }
}

struct End {
    node: Rc<Recorder>,
    peers: Rc<Peers>,
    address: String,
}

async fn listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

impl End {
    async fn new(name: &'static str, tls: Tls) -> End {
        let (listener, address) = listener().await;
        let node = Rc::new(Recorder { name, ..Recorder::default() });
        End { peers: Peers::start(node.clone(), listener, tls).unwrap(), node, address }
    }

    async fn pair(tls_a: Tls, tls_b: Tls) -> (End, End) {
        let (a, b) = (End::new("a", tls_a).await, End::new("b", tls_b).await);
        a.node.other_address.replace(b.address.clone());
        b.node.other_address.replace(a.address.clone());
        (a, b)
    }

    fn send(&self, to: &str, bytes: &[u8]) {
        let mut port = self.peers.network.port();
        port.queue(Instant::now(), &Packet { to: NodeId::named(to), bytes: bytes.to_vec() });
        port.flush(Duration::ZERO);
    }

    fn has(&self, packet: &[u8]) -> bool {
        self.node.received.borrow().iter().any(|received| received == packet)
    }
}

fn run(test: impl Future<Output = ()>) {
    let test = async { tokio::time::timeout(Duration::from_secs(60), test).await };
    LocalRuntime::new().unwrap().block_on(test).expect("the test never finished");
}

async fn until(mut condition: impl FnMut() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(5)).await;
    }
}

fn credentials() -> Tls {
    let dir = tempfile::tempdir().unwrap();
    certs::make(dir.path(), Vec::new(), certs::DAY).unwrap();
    Some(NodeCredentials::load(dir.path()).unwrap().into())
}

#[test]
fn nodes_that_dial_each_other_at_once_lose_nothing_and_share_one_link() {
    for tls in [None, credentials()] {
        run(async {
            let (a, b) = End::pair(tls.clone(), tls).await;
            let long = vec![7; 20 << 20];
            for packet in [&b"first"[..], &long, b"last"] {
                a.send("b", packet);
                b.send("a", packet);
            }
            until(|| [&a, &b].iter().all(|end| end.node.received.borrow().len() == 3)).await;
            assert!(a.has(&long) && b.has(&long));
            let dialled =
                |end: &End, to| end.peers.working_link(NodeId::named(to)).map(|l| l.dialled);
            until(|| {
                a.send("b", b"again");
                b.send("a", b"again");
                matches!((dialled(&a, "b"), dialled(&b, "a")), (Some(a), Some(b)) if a != b)
            })
            .await;
            assert_eq!((a.node.broken.get(), b.node.broken.get()), (0, 0));
        });
    }
}

/// Another packet comes, and another reader has its chance, while the first reader is slow to deliver.
#[test]
fn packets_do_not_overtake_those_that_another_thread_has_read() {
    struct Slow<'a>(Recorder, &'a End, &'a End);
    impl Receiver for Slow<'_> {
        fn receive(&self, now: Instant, from: Peer, packet: &[u8]) -> Result<(), Malformed> {
            self.0.receive(now, from, packet)
        }
        fn deliver(&self) {
            let Slow(own, a, b) = self;
            if *own.received.borrow() == [b"first"] {
                a.send("b", b"second");
                std::thread::sleep(Duration::from_millis(20));
                b.peers.network.port().poll(&*b.node);
            }
            b.node.received.borrow_mut().append(&mut own.received.borrow_mut());
        }
    }
    run(async {
        let (a, b) = End::pair(None, None).await;
        a.send("b", b"open");
        until(|| b.has(b"open")).await;
        a.send("b", b"first");
        let (mut port, slow) = (b.peers.network.port(), Slow(Recorder::default(), &a, &b));
        while !b.has(b"first") && slow.0.received.borrow().is_empty() {
            port.poll(&slow);
        }
        slow.deliver();
        until(|| b.has(b"second")).await;
        assert_eq!(*b.node.received.borrow(), [&b"open"[..], b"first", b"second"]);
    });
}

/// The link's task hands these over, and then lets any thread hand over later ones.
#[test]
fn packets_that_are_held_behind_a_hello_are_delivered_at_once() {
    run(async {
        let (a, b) = End::pair(None, None).await;
        a.send("b", b"open");
        until(|| b.has(b"open")).await;
        let link = a.peers.working_link(NodeId::named("b")).unwrap();
        link.queue(Instant::now(), Kind::Hello, &frame::encode_hello(&a.node.hello()));
        a.send("b", b"held");
        until(|| b.has(b"held")).await;
        assert_eq!(b.node.delivered.get(), 2);
    });
}

#[test]
fn threads_that_share_a_link_lose_nothing_and_keep_their_order() {
    const THREADS: u8 = 4;
    const PACKETS: u32 = 3000;
    for tls in [None, credentials()] {
        run(async {
            let (a, b) = End::pair(tls.clone(), tls).await;
            b.send("a", b"open");
            until(|| a.has(b"open")).await;
            let senders = Vec::from_iter((0..THREADS).map(|thread| {
                let mut port = a.peers.network.port();
                std::thread::spawn(move || {
                    for number in 0..PACKETS {
                        let mut bytes = number.to_le_bytes().to_vec();
                        // Some overfill the socket. All together may wait for a peer that is silent.
                        bytes.resize(if number % 1000 == 7 { 5 << 20 } else { 100 }, thread);
                        port.queue(Instant::now(), &Packet { to: NodeId::named("b"), bytes });
                        port.flush(Duration::from_micros(50));
                        port.poll(&Recorder::default());
                    }
                    port.flush(Duration::ZERO);
                })
            }));
            until(|| {
                assert_eq!(a.node.broken.get(), 0);
                b.node.received.borrow().len() == THREADS as usize * PACKETS as usize
            })
            .await;
            senders.into_iter().for_each(|sender| sender.join().unwrap());
            for thread in 0..THREADS {
                let received = b.node.received.borrow();
                let own = received.iter().filter(|it| it[4..].iter().all(|&byte| byte == thread));
                let numbers = own.map(|it| u32::from_le_bytes(*it.first_chunk().unwrap()));
                assert!(numbers.eq(0..PACKETS));
            }
        });
    }
}

/// Opens a link to `to` by hand, as a node "c" of a release with that latest version.
async fn call(to: &End, latest: ClusterVersion) -> TcpStream {
    let mut hello = Recorder { name: "c", ..Recorder::default() }.hello();
    hello.profile.release.latest = latest;
    let mut stream = TcpStream::connect(&to.address).await.unwrap();
    stream.write_all(&handshake::opening(&hello)).await.unwrap();
    stream.read_exact(&mut handshake::opening(&to.node.hello())).await.unwrap();
    until(|| to.peers.traffic().links > 0).await;
    stream
}

async fn next_kind(stream: &mut TcpStream) -> Kind {
    let mut header = [0; frame::HEADER_BYTES];
    stream.read_exact(&mut header).await.unwrap();
    let (kind, length) = frame::parse_header(header).unwrap();
    stream.read_exact(&mut vec![0; length]).await.unwrap();
    kind
}

#[test]
fn a_write_ends_with_a_stamp_unless_the_peer_is_too_old_to_read_one() {
    for (latest, second) in
        [(ClusterVersion::LATEST, Kind::Stamp), (ClusterVersion::RELEASE_0_5, Kind::Packet)]
    {
        run(async {
            let a = End::new("a", None).await;
            let mut stream = call(&a, latest).await;
            a.send("c", b"first");
            a.send("c", b"second");
            assert_eq!(
                [next_kind(&mut stream).await, next_kind(&mut stream).await],
                [Kind::Packet, second]
            );
        });
    }
}

#[test]
fn packets_share_one_write_in_each_gap_that_the_peer_asks_for() {
    const PACKETS: usize = 200;
    run(async {
        let a = End::new("a", None).await;
        let mut stream = call(&a, ClusterVersion::LATEST).await;
        let (mut port, mut request) = (a.peers.network.port(), Vec::new());
        frame::append(&mut request, Kind::Stamp, &[0xff; shardline_pacing::Stamp::BYTES]);
        let (began, mut due) = (Instant::now(), None);
        for _ in 0..PACKETS {
            stream.write_all(&request).await.unwrap();
            sleep(Duration::from_millis(1)).await;
            port.queue(Instant::now(), &Packet { to: NodeId::named("c"), bytes: vec![1] });
            due = port.flush(Duration::ZERO);
        }
        while let Some(at) = due {
            tokio::time::sleep_until(at.into()).await;
            due = port.flush(Duration::ZERO);
        }
        let (most, mut kinds) = (3 + began.elapsed().as_millis() / 50, Vec::new());
        while kinds.iter().filter(|&&it| it == Kind::Packet).count() < PACKETS {
            kinds.push(next_kind(&mut stream).await);
        }
        assert!((kinds.len() - PACKETS) as u128 <= most, "{kinds:?}");
    });
}

#[test]
fn a_refused_connection_is_reported() {
    run(async {
        let a = End::new("a", None).await;
        a.node.other_address.replace("127.0.0.1:1".into());
        a.send("b", b"anyone?");
        until(|| a.node.broken.get() > 0).await;
    });
}

#[test]
fn a_node_certified_by_another_authority_is_kept_out() {
    run(async {
        let (a, b) = End::pair(credentials(), credentials()).await;
        a.send("b", b"let me in");
        until(|| a.node.broken.get() > 0).await;
        assert!(b.node.received.borrow().is_empty());
    });
}

#[test]
fn a_silenced_link_is_replaced_without_being_reported() {
    run(async {
        let (a, b) = End::pair(None, None).await;
        let (proxy, proxy_address) = listener().await;
        a.node.other_address.replace(proxy_address);
        a.send("b", b"before");
        let (mut near, _) = proxy.accept().await.unwrap();
        let mut far = TcpStream::connect(&b.address).await.unwrap();
        tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the link ended"),
            () = until(|| b.has(b"before")) => {}
        }
        // The old connection stays open, and never again carries a byte.
        a.node.other_address.replace(b.address.clone());
        until(|| {
            a.send("b", b"after");
            a.peers.maintain(Instant::now());
            b.has(b"after")
        })
        .await;
        assert_eq!((a.node.broken.get(), b.node.broken.get()), (0, 0));
    });
}

#[test]
fn a_link_to_a_paused_peer_is_kept_however_long_that_is_silent() {
    run(async {
        let (a, b) = End::pair(None, None).await;
        a.send("b", b"before");
        until(|| b.has(b"before")).await;
        a.send("b", b"unanswered");
        a.peers.maintain(Instant::now() + Duration::from_secs(200));
        a.send("b", b"after");
        until(|| b.has(b"after") || a.node.broken.get() > 0).await;
        assert_eq!((a.node.broken.get(), b.node.broken.get()), (0, 0));
    });
}

#[test]
fn no_link_opens_on_a_path_that_carries_only_small_packets() {
    run(async {
        let (a, b) = End::pair(None, None).await;
        let (proxy, proxy_address) = listener().await;
        a.node.other_address.replace(proxy_address);
        a.send("b", b"ping");
        let (mut near, _) = proxy.accept().await.unwrap();
        let far = TcpStream::connect(&b.address).await.unwrap();
        let mut small = far.take(1200);
        tokio::select! {
            _ = tokio::io::copy(&mut small, &mut near) => {}
            () = until(|| a.peers.traffic().links > 0) => panic!("a link opened"),
        }
    });
}

#[test]
fn bad_bytes_close_only_their_own_connection() {
    run(async {
        let (a, b) = End::pair(None, None).await;
        let hello = handshake::opening(&Recorder { name: "c", ..Recorder::default() }.hello());
        for valid in 0..=hello.len() {
            let mut stream = TcpStream::connect(&b.address).await.unwrap();
            stream.write_all(&[&hello[..valid], &[0xff; 5000]].concat()).await.unwrap();
            // It ends with a close or a reset.
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
        a.send("b", b"still there?");
        until(|| b.has(b"still there?")).await;
    });
}
