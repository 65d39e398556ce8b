//! TCP's keepalives, which end the session of a client whose machine has gone, and so free its locks.

use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use shardline_sql::Settings;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::sleep;

/// What a setting of 0 stands for. The kernel's own defaults take over two hours.
const IDLE: Duration = Duration::from_secs(30);
const INTERVAL: Duration = Duration::from_secs(10);
const PROBES: u32 = 3;

/// Linux sends no keepalive while data is unacknowledged, and resends that for a quarter of an hour.
/// This gives it the same limit. `TCP_USER_TIMEOUT` would also end a client that only reads slowly.
///
/// It must be dropped with its socket, on the same thread and with no wait between.
pub struct Sentry(JoinHandle<()>);

impl Drop for Sentry {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub fn apply(socket: &TcpStream, settings: &Settings) -> Sentry {
    let second = Duration::from_secs(1);
    // These are the kernel's bounds.
    let span = |name, usual| {
        settings.span(name, second).map_or(usual, |it| it.clamp(second, 32767 * second))
    };
    let probes = settings.get("tcp_keepalives_count").parse().ok().filter(|&it: &u32| it > 0);
    let probes = probes.unwrap_or(PROBES).min(127);
    let idle = span("tcp_keepalives_idle", IDLE);
    let interval = span("tcp_keepalives_interval", INTERVAL);
    let keepalive =
        TcpKeepalive::new().with_time(idle).with_interval(interval).with_retries(probes);
    // They fail only on a socket that is closed, which its next read will show.
    let socket = SockRef::from(socket);
    _ = socket.set_tcp_keepalive(&keepalive);
    _ = socket.set_tcp_user_timeout(settings.span("tcp_user_timeout", second / 1000));
    let socket = socket.as_raw_fd();
    Sentry(spawn_local(async move {
        loop {
            sleep(interval).await;
            shut_if_silent(socket, idle + interval * probes);
        }
    }))
}

#[expect(unsafe_code, reason = "socket2 does not offer TCP_INFO")]
fn shut_if_silent(socket: RawFd, limit: Duration) {
    // SAFETY: the kernel writes at most `length` bytes, and any bytes make a valid `tcp_info`.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let mut length = size_of_val(&info) as libc::socklen_t;
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        );
        info
    };
    // The probes of a full window come to be minutes apart, and the latest may be on its way.
    let is_unanswered = info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
    if is_unanswered && Duration::from_millis(info.tcpi_last_ack_recv.into()) >= limit {
        // SAFETY: the socket is open for as long as its `Sentry` runs.
        unsafe { libc::shutdown(socket, libc::SHUT_RDWR) };
    }
}
