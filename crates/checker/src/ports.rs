//! Ports for a test's cluster, which no other test on the machine takes, even while its nodes are down.

use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::{Context, Result};

use crate::cluster::{PEER_OFFSET, PORT_OFFSETS};

/// Where the ranges of SQL ports begin. With their peer and HTTP ports, they end below the ephemeral range.
const RANGES: [u16; 2] = [20_000, 26_000];
/// SQL ports are claimed in blocks of this many.
const BLOCK: usize = 10;

pub struct Ports {
    /// The first node's SQL port.
    pub base: u16,
    /// Abstract sockets: like ports, they belong to a network namespace and are freed when a process dies.
    _claims: Vec<UnixDatagram>,
}

impl Ports {
    /// Claims the three ports of each of this many nodes, until dropped.
    pub fn claim(nodes: u16) -> Result<Ports> {
        let bases = RANGES.map(|first| (first..=first + PEER_OFFSET - nodes).step_by(BLOCK));
        let claimed = bases.into_iter().flatten().find_map(|base| Ports::claim_at(base, nodes));
        claimed.context("no ports are free")
    }

    fn claim_at(base: u16, nodes: u16) -> Option<Ports> {
        let claim = |block| {
            let name = SocketAddr::from_abstract_name(format!("shardline-ports-{block}")).ok()?;
            UnixDatagram::bind_addr(&name).ok()
        };
        let _claims = (base..base + nodes).step_by(BLOCK).map(claim).collect::<Option<_>>()?;
        let mut ports = (base..base + nodes).flat_map(|port| PORT_OFFSETS.map(|it| port + it));
        let are_free = ports.all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok());
        are_free.then_some(Ports { base, _claims })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn claims_of_any_size_share_no_port_though_nothing_listens() {
        let claims = [9, 24, 20, 1, 103].map(|nodes| (Ports::claim(nodes).unwrap(), nodes));
        let mut taken = BTreeSet::new();
        for port in claims.iter().flat_map(|(ports, nodes)| ports.base..ports.base + nodes) {
            assert!(PORT_OFFSETS.iter().all(|offset| taken.insert(port + offset)), "{port}");
        }
    }
}
