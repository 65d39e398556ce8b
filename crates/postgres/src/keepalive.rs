//! TCP's keepalives, which end the session of a client whose machine has gone, and so free its locks.

use std::time::Duration;

use shardline_sql::Settings;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

/// What a setting of 0 stands for. The kernel's own defaults take over two hours.
const IDLE: Duration = Duration::from_secs(30);
const INTERVAL: Duration = Duration::from_secs(10);
const PROBES: u32 = 3;

pub fn apply(socket: &TcpStream, settings: &Settings) {
    let second = Duration::from_secs(1);
    // These are the kernel's bounds.
    let span = |name, usual| {
        settings.span(name, second).map_or(usual, |it| it.clamp(second, 32767 * second))
    };
    let probes = settings.get("tcp_keepalives_count").parse().ok().filter(|&it: &u32| it > 0);
    let keepalive = TcpKeepalive::new()
        .with_time(span("tcp_keepalives_idle", IDLE))
        .with_interval(span("tcp_keepalives_interval", INTERVAL))
        .with_retries(probes.unwrap_or(PROBES).min(127));
    // They fail only on a socket that is closed, which its next read will show.
    let socket = SockRef::from(socket);
    _ = socket.set_tcp_keepalive(&keepalive);
    _ = socket.set_tcp_user_timeout(settings.span("tcp_user_timeout", second / 1000));
}
