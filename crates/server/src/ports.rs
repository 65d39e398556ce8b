//! Where a node listens, and how.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shardline_admission::LOBBY_SIZE;
use shardline_client::wire::send_without_pacing;
use tokio::net::TcpStream;
use tokio::sync::oneshot;

pub const DEFAULT_SQL: u16 = 5433;
/// A node's other two ports lie this far above its SQL port, unless it is told otherwise.
pub const PEER_OFFSET: u16 = 2000;
pub const HTTP_OFFSET: u16 = 4000;
pub const HIGHEST_SQL: u16 = u16::MAX - HTTP_OFFSET;

/// A whole cluster may dial one node at once. The kernel lowers this to its own limit.
pub const BACKLOG: usize = 8192;

/// Listens without blocking. A process that was just killed keeps its ports for a moment, so a
/// port in use is tried again before it counts as taken.
pub fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let give_up = Instant::now() + Duration::from_secs(5);
    let listener = loop {
        match TcpListener::bind(address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < give_up => {
                std::thread::sleep(Duration::from_millis(20));
            }
            bound => break bound.with_context(|| format!("could not listen on {address}"))?,
        }
    };
    // Connections that it accepts inherit this.
    send_without_pacing(&listener);
    rustix::net::listen(&listener, BACKLOG as i32)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// How many segments of data a connection has sent, and how many of those replaced a lost one.
///
/// A peer that is only late draws retransmissions too, but then reports them as duplicates.
#[expect(unsafe_code, reason = "rustix does not offer TCP_INFO")]
pub fn segments(socket: RawFd) -> Option<(u32, u32)> {
    // Where the kernel's `tcp_info` has `tcpi_data_segs_out`, `tcpi_total_retrans` and `tcpi_dsack_dups`.
    const SENT: usize = 39;
    const RESENT: usize = 25;
    const DUPLICATES: usize = 54;
    let mut info = [0u32; DUPLICATES + 1];
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (level, name, into) = (libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `length` bytes, and any bytes make valid numbers.
    let status = unsafe { libc::getsockopt(socket, level, name, into, &mut length) };
    let lost = info[RESENT].saturating_sub(info[DUPLICATES]);
    (status == 0 && length as usize == size_of_val(&info)).then_some((info[SENT], lost))
}

/// TCP waits 200 ms to send a lost packet again, and doubles that, while commits hold their locks.
/// This makes it just longer than a peer may delay its acknowledgement, where the kernel allows.
#[expect(unsafe_code, reason = "rustix does not offer these options")]
pub fn resend_early(socket: RawFd) {
    /// Since Linux 6.15.
    const TCP_RTO_MIN_US: libc::c_int = 45;
    for (name, value) in [(TCP_RTO_MIN_US, 50_000), (libc::TCP_THIN_LINEAR_TIMEOUTS, 1)] {
        let value: &libc::c_int = &value;
        let (from, length) = (std::ptr::from_ref(value).cast(), size_of_val(value) as _);
        // SAFETY: the kernel only reads `length` bytes.
        unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, name, from, length) };
    }
}

/// Who calls on a port. Anybody can open connections, and a node that could not open its next log file
/// would stop. So callers may have only most of its file descriptors, and peers a few more than clients.
#[derive(Clone, Copy)]
pub enum Callers {
    Clients,
    Peers,
}

impl Callers {
    /// A new descriptor is the lowest that is free, so its number tells how many are taken.
    fn may_have(self, socket: &TcpStream) -> bool {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let spare = match self {
            Callers::Clients => limit / 8,
            Callers::Peers => limit / 16,
        };
        (socket.as_raw_fd() as u64) < limit - spare
    }
}

/// The next connection that there is room for.
pub async fn accept(
    listener: &tokio::net::TcpListener,
    callers: Callers,
) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((socket, _)) if !callers.may_have(&socket) => {
                drop(socket);
                tracing::warn!("turned a connection away, for want of file descriptors");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            Ok(accepted) => return accepted,
            Err(error) => {
                tracing::warn!(%error, "could not accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// The callers on a port who have not shown who they are. Each takes memory, so there may be only so
/// many. A new one is always taken, or callers who stall could keep all others out. To make room, the
/// oldest of whoever has the most are closed.
pub struct Strangers {
    most: usize,
    /// None is closed before it has had this long. Until then, new callers wait.
    grace: Duration,
    /// The oldest first.
    callers: Vec<(IpAddr, Instant, oneshot::Sender<()>)>,
}

impl Strangers {
    /// A caller can take about an eighth of this, mostly by an unfinished TLS handshake.
    const LIMIT_BYTES_EACH: usize = 512 << 10;

    /// Call it on the node's thread, which knows the memory limit.
    pub fn new(most: usize, grace: Duration) -> Strangers {
        let most = most.min(shardline_fiber::memory_limit() / Self::LIMIT_BYTES_EACH).max(1);
        Strangers { most, grace, callers: Vec::new() }
    }

    /// Gives a future that ends when the caller is to be closed. Drop it once the caller is known.
    pub async fn admit(&mut self, from: IpAddr) -> impl Future<Output = ()> + use<> {
        self.make_room().await;
        let (closer, closed) = oneshot::channel();
        self.callers.push((from, Instant::now(), closer));
        async { _ = closed.await }
    }

    pub async fn make_room(&mut self) {
        while self.callers.len() >= self.most {
            // Those who have just come get a turn, or a flood would close them unheard.
            tokio::task::yield_now().await;
            self.callers.retain(|(_, _, closer)| !closer.is_closed());
            if self.callers.len() >= self.most && !self.close_some() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    }

    /// Several at a time, since it looks at them all.
    fn close_some(&mut self) -> bool {
        let mut counts = BTreeMap::<IpAddr, usize>::new();
        self.callers.iter().for_each(|(from, ..)| *counts.entry(*from).or_default() += 1);
        let (most, now) = (counts.values().max(), Instant::now());
        let due = self.callers.extract_if(.., |(from, since, _)| {
            counts.get(from) == most && now - *since >= self.grace
        });
        due.take(1 + self.most / 64).count() > 0
    }
}

/// The usual soft limit of 1,024 descriptors is less than one socket for each node of a big cluster.
pub fn raise_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // If the system refuses, `accept` reports the shortage when it comes.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Grows the table of descriptors to hold so many connections, and a full lobby. Call it before starting
/// threads: once there are any, each doubling blocks an `accept` for an RCU grace period, of tens of milliseconds.
pub fn reserve_descriptors(connections: usize) {
    const MOST: u64 = 1 << 18;
    let limit = getrlimit(Resource::Nofile).current.map_or(MOST, |limit| limit.min(MOST));
    let count = (connections.saturating_add(LOBBY_SIZE) as u64).min(limit);
    // The table never shrinks. It is only for speed, so a refusal is ignored.
    _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), count as RawFd - 1);
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn a_connection_tells_how_many_segments_it_has_sent() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut callee, _) = listener.accept().unwrap();
        for _ in 0..3 {
            caller.write_all(&[0]).unwrap();
            callee.read_exact(&mut [0]).unwrap();
        }
        let (sent, resent) = segments(caller.as_raw_fd()).unwrap();
        assert_eq!(sent - resent, 3);
    }

    #[test]
    fn segments_that_are_only_acknowledged_late_are_not_lost() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut callee, _) = listener.accept().unwrap();
        caller.set_nodelay(true).unwrap();
        for _ in 0..10 {
            // TCP probes for a lost tail long before a delayed acknowledgement is due.
            rustix::net::sockopt::set_tcp_quickack(&callee, false).unwrap();
            (0..2).for_each(|_| caller.write_all(&[0]).unwrap());
            std::thread::sleep(Duration::from_millis(50));
            callee.read_exact(&mut [0; 2]).unwrap();
            callee.write_all(&[0]).unwrap();
            caller.read_exact(&mut [0]).unwrap();
        }
        // The last duplicate may not have been reported yet.
        assert!(segments(caller.as_raw_fd()).unwrap().1 <= 1);
    }
}
