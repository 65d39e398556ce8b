//! The PROXY protocol, by which a load balancer says who its client is.
//!
//! A named proxy must begin each connection with a header, and nobody else's is read. The header is
//! read before the client queues for its login, so a slow one holds no slot, and the clients of one
//! proxy take turns by their own addresses.

use std::collections::VecDeque;
use std::io::{Error, ErrorKind, Result};
use std::net::{IpAddr, SocketAddr};
use std::sync::OnceLock;
use std::time::Duration;

use proxy_header::{ParseConfig, Protocol, ProxyHeader};
use shardline_postgres::Network;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

const HEADER_TIME_MAX: Duration = Duration::from_secs(5);
/// How one of version 2 begins if the proxy speaks for itself.
const LOCAL_HEADER: &[u8] = b"\r\n\r\n\0\r\nQUIT\n\x20";
const HEADER_BYTES_MAX: usize = 4096;
/// A header that has not come is given up once so many later connections have.
const AWAITED_MAX: usize = 1024;

/// The process opens its HTTP port in several of its phases.
static NAMED: OnceLock<Vec<Network>> = OnceLock::new();

pub fn name_proxies(named: Vec<Network>) {
    _ = NAMED.set(named);
}

/// For the HTTP port, where some proxies send a header with their health checks, and others do not.
pub async fn skip_any_header(stream: &mut TcpStream, from: IpAddr) -> Result<()> {
    if !NAMED.get().into_iter().flatten().any(|it| it.contains(from)) {
        return Ok(());
    }
    let skip = async {
        let mut start = [0; 2];
        while stream.peek(&mut start).await? == 1 {
            sleep(Duration::from_millis(10)).await;
        }
        // No request that this port serves begins so, and no handshake.
        if matches!(&start, b"PR" | b"\r\n") { read_header(stream).await.map(drop) } else { Ok(()) }
    };
    timeout(HEADER_TIME_MAX, skip).await?
}

pub struct Proxies {
    named: Vec<Network>,
    readers: JoinSet<Option<(TcpStream, SocketAddr)>>,
    latest: VecDeque<AbortHandle>,
}

impl Proxies {
    pub fn new(named: Vec<Network>) -> Proxies {
        Proxies { named, readers: JoinSet::new(), latest: VecDeque::new() }
    }

    pub fn includes(&self, address: IpAddr) -> bool {
        self.named.iter().any(|it| it.contains(address))
    }

    /// Takes a proxy's connection, which [`Proxies::next_client`] gives back after its header.
    pub fn await_header(&mut self, mut stream: TcpStream, proxy: SocketAddr) {
        self.latest.push_back(self.readers.spawn_local(async move {
            let source = timeout(HEADER_TIME_MAX, read_header(&mut stream)).await;
            match source.unwrap_or_else(|_| Err(ErrorKind::TimedOut.into())) {
                Ok(source) => return Some((stream, client_address(source, proxy))),
                // Health checks do that.
                Err(error) if is_hang_up(&error) => {}
                Err(error) => tracing::warn!(%proxy, %error, "a proxy sent no valid PROXY header"),
            }
            None
        }));
        if self.latest.len() > AWAITED_MAX {
            self.latest.pop_front().inspect(|oldest| oldest.abort());
        }
    }

    /// `None` if no header is awaited. Dropping the future loses no client.
    pub async fn next_client(&mut self) -> Option<(TcpStream, SocketAddr)> {
        loop {
            if let Ok(Some(client)) = self.readers.join_next().await? {
                return Some(client);
            }
        }
    }
}

fn is_hang_up(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset)
}

/// Takes nothing beyond the header from the socket. Gives `None` if the proxy speaks for itself.
async fn read_header(stream: &mut TcpStream) -> Result<Option<SocketAddr>> {
    let (mut seen, mut part) = (Vec::new(), [0; 128]);
    while seen.len() < HEADER_BYTES_MAX {
        let (taken, count) = (seen.len(), stream.peek(&mut part).await?);
        if count == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        seen.extend(&part[..count]);
        // The format says to ignore its family, but the parser would ask for addresses.
        if seen.starts_with(LOCAL_HEADER) {
            seen.get_mut(LOCAL_HEADER.len()).into_iter().for_each(|family| *family = 0);
        }
        match ProxyHeader::parse(&seen, ParseConfig::default()) {
            Ok((header, length)) => {
                stream.read_exact(&mut part[..length.saturating_sub(taken)]).await?;
                return match header.proxied_address() {
                    Some(it) if it.protocol != Protocol::Stream => Err(Error::other("not for TCP")),
                    addresses => Ok(addresses.map(|it| it.source)),
                };
            }
            Err(proxy_header::Error::BufferTooShort) => {
                stream.read_exact(&mut part[..count]).await?
            }
            Err(error) => return Err(Error::other(error)),
        };
    }
    Err(Error::other("it is too long"))
}

/// A client on the proxy's loopback is on the proxy's machine, and must not pass for one on this node's.
fn client_address(source: Option<SocketAddr>, proxy: SocketAddr) -> SocketAddr {
    let is_loopback = |address: SocketAddr| address.ip().to_canonical().is_loopback();
    source.filter(|&source| !is_loopback(source) || is_loopback(proxy)).unwrap_or(proxy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_machines_loopback_is_not_ours() {
        let [far, near, client] = ["192.0.2.1:1", "127.0.0.2:2", "198.51.100.7:3"]
            .map(|it| it.parse::<SocketAddr>().unwrap());
        assert_eq!(client_address(Some(client), far), client);
        for loopback in ["127.0.0.1:4", "[::1]:4", "[::ffff:127.0.0.1]:4"] {
            let loopback = loopback.parse().unwrap();
            assert_eq!(client_address(Some(loopback), far), far);
            assert_eq!(client_address(Some(loopback), near), loopback);
        }
    }
}
