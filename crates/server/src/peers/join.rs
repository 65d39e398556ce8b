//! Finding the cluster through the addresses that a node was given.
//!
//! A hello is all that joining takes: a member admits any node that is in no cluster. A member sends
//! hellos too, in case its address has changed or the peers that it remembers are gone.

use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::task::spawn_local;
use tokio::time::sleep;
use tracing::warn;

use super::frame::{self, Kind};
use super::{Peers, handshake};

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const HELLO_INTERVAL: Duration = Duration::from_millis(500);
/// How long a member goes on trying an address, which may be that of a node long gone.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(60);

impl Peers {
    pub fn join(self: &Rc<Self>, address: String) {
        let (peers, began) = (self.clone(), Instant::now());
        spawn_local(async move {
            let (mut pause, mut reported) = (FIRST_PAUSE, None);
            while let Err(error) = peers.call_until_member(&address).await {
                // Only a call can show that an address which it waits for is a member's other name.
                let is_needed = !peers.is_member() || peers.endpoint.awaits_seeds();
                if !is_needed && began.elapsed() > MEMBER_TIMEOUT {
                    return;
                }
                if reported.replace(error.kind()) != Some(error.kind()) {
                    warn!(address, %error, "could not reach a --join address; trying again");
                }
                sleep(pause).await;
                pause = HELLO_INTERVAL.min(2 * pause);
            }
        });
    }

    fn is_member(&self) -> bool {
        self.endpoint.hello().cluster.is_some()
    }

    async fn call_until_member(self: &Rc<Self>, address: &str) -> io::Result<()> {
        let opened = handshake::dial(address, &self.tls).await?;
        let peer = opened.hello.peer();
        self.endpoint.identify_seed(address, &opened.hello.profile);
        // All nodes may be given the same list.
        if peer == self.endpoint.hello().peer() {
            return Ok(());
        }
        if self.working_link(peer.node).is_none_or(|link| link.peer != peer) {
            self.admit(opened).await?;
        }
        loop {
            sleep(HELLO_INTERVAL).await;
            if self.is_member() {
                return Ok(());
            }
            let link = self.working_link(peer.node).ok_or(io::ErrorKind::ConnectionAborted)?;
            let hello = frame::encode_hello(&self.endpoint.hello());
            link.send(Instant::now(), Kind::Hello, &hello);
        }
    }
}
