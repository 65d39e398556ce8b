//! Two processes with one name. The one that the cluster lists keeps it for as long as it answers.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use shardline_replication::Hello;
use shardline_replication::timeouts::FAILOVER;
use tokio::task::spawn_local;
use tokio::time::timeout;

use super::frame::{self, Kind};
use super::handshake::{self, Opened};
use super::link::Link;
use super::{Peers, retire};

impl Peers {
    /// Who answers at an address now.
    pub async fn greeting_at(&self, address: &str) -> Option<Hello> {
        Some(timeout(FAILOVER, handshake::dial(address, &self.tls)).await.ok()?.ok()?.hello)
    }

    /// Whether the process at an address has the name of this one, and is of the same cluster.
    pub async fn has_rival_at(&self, process: &Hello, address: &str) -> bool {
        let Some(hello) = self.greeting_at(address).await else { return false };
        let clusters = [process.cluster, self.endpoint.hello().cluster];
        hello.profile.name == process.profile.name
            && hello.incarnation != process.incarnation
            && hello.cluster.is_some()
            && clusters.iter().flatten().all(|&cluster| hello.cluster == Some(cluster))
    }

    /// Adopts a connection, unless it comes from a new address while the listed one still answers.
    pub(super) async fn admit(self: &Rc<Self>, opened: Opened) -> io::Result<()> {
        let Hello { profile, .. } = &opened.hello;
        let listed = self.endpoint.address_of(profile.id());
        match listed.filter(|listed| *listed != profile.peer_address) {
            Some(listed) if self.has_rival_at(&opened.hello, &listed).await => {
                let why = format!("{} is already running at {listed}", profile.name);
                self.turn_away(opened);
                Err(frame::invalid(why))
            }
            _ => self.adopt(opened),
        }
    }

    /// Tells it whom to look for, so that it stops.
    fn turn_away(self: &Rc<Self>, Opened { wire, hello, dialled }: Opened) {
        let outbox = if dialled { handshake::opening(&self.endpoint.hello()) } else { Vec::new() };
        let link = Arc::new(Link::new(wire, &hello, dialled, outbox, self.network.pacing.clone()));
        link.ignore();
        if let Some(listing) = self.endpoint.listing_for(link.peer.node) {
            link.send(Instant::now(), Kind::Packet, &listing.bytes);
        }
        retire(&link);
        spawn_local(self.clone().carry(link));
    }
}
