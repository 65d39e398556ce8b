//! A network that can be cut, made of relays on loopback. It needs no privileges.
//!
//! The nodes listen on [`HIDDEN_HOST`] but advertise [`PUBLIC_HOST`], where a relay stands in for
//! each of their ports. A cut holds bytes back without an error, as TCP does when packets are lost.

use std::collections::HashSet;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, OnceLock, Weak};
use std::thread::{sleep, spawn};
use std::time::Duration;

use crate::cluster::{PEER_OFFSET, PORT_OFFSETS, pid_of};

pub const PUBLIC_HOST: &str = "127.0.0.1";
pub const HIDDEN_HOST: &str = "127.0.0.2";

pub struct Network {
    /// The cluster's directory, for its pid files.
    directory: PathBuf,
    nodes: Range<usize>,
    /// How long, at least, bytes take from one peer to another.
    delay: Duration,
    /// The senders and receivers between which nothing passes.
    cuts: Mutex<HashSet<(usize, usize)>>,
    cuts_changed: Condvar,
    peer_links: Mutex<Vec<Weak<Link>>>,
}

struct Link {
    caller: TcpStream,
    callee: TcpStream,
    /// The node called, if this is a link between peers.
    callee_node: Option<usize>,
    caller_node: OnceLock<Option<usize>>,
}

impl Network {
    /// The relays run until the process ends.
    pub fn start(
        directory: PathBuf,
        base_port: u16,
        nodes: u16,
        delay: Duration,
    ) -> io::Result<Arc<Network>> {
        let network = Arc::new(Network {
            directory,
            nodes: 0..nodes.into(),
            delay,
            cuts: Mutex::default(),
            cuts_changed: Condvar::new(),
            peer_links: Mutex::default(),
        });
        for (node, offset) in (0..nodes).flat_map(|node| PORT_OFFSETS.map(|offset| (node, offset)))
        {
            let port = base_port + offset + node;
            let callee_node = (offset == PEER_OFFSET).then_some(node.into());
            let (listener, network) = (TcpListener::bind((PUBLIC_HOST, port))?, network.clone());
            spawn(move || {
                for caller in listener.incoming().flatten() {
                    // If the node is down, hanging up is the right answer.
                    let _ = network.relay(caller, port, callee_node);
                }
            });
        }
        Ok(network)
    }

    /// Stops all traffic from each sender to its receiver, and lets all other traffic pass.
    pub fn cut(&self, cuts: impl IntoIterator<Item = (usize, usize)>) {
        *self.cuts.lock().unwrap() = cuts.into_iter().collect();
        self.cuts_changed.notify_all();
    }

    pub fn heal(&self) {
        self.cut([]);
    }

    /// Breaks about half of the links between peers, losing whatever is on its way.
    pub fn reset_links(&self) {
        let mut links = self.peer_links.lock().unwrap();
        links.retain(|link| link.strong_count() > 0);
        links
            .iter()
            .filter(|_| fastrand::bool())
            .filter_map(Weak::upgrade)
            .for_each(|link| link.close());
    }

    fn relay(
        self: &Arc<Self>,
        caller: TcpStream,
        port: u16,
        callee_node: Option<usize>,
    ) -> io::Result<()> {
        let callee = TcpStream::connect((HIDDEN_HOST, port))?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        let link = Arc::new(Link { caller, callee, callee_node, caller_node: OnceLock::new() });
        if callee_node.is_some() {
            self.peer_links.lock().unwrap().push(Arc::downgrade(&link));
        }
        for outward in [true, false] {
            let (network, link) = (self.clone(), link.clone());
            spawn(move || network.pump(&link, outward).inspect_err(|_| link.close()));
        }
        Ok(())
    }

    fn pump(&self, link: &Link, outward: bool) -> io::Result<()> {
        let (mut from, mut to) =
            if outward { (&link.caller, &link.callee) } else { (&link.callee, &link.caller) };
        let mut buffer = vec![0; 64 << 10];
        loop {
            let length = from.read(&mut buffer);
            if link.callee_node.is_some() {
                sleep(self.delay);
            }
            if !self.cuts.lock().unwrap().is_empty()
                && let Some(callee) = link.callee_node
                && let Some(caller) =
                    *link.caller_node.get_or_init(|| self.node_behind(&link.caller))
            {
                let way = if outward { (caller, callee) } else { (callee, caller) };
                drop(
                    self.cuts_changed
                        .wait_while(self.cuts.lock().unwrap(), |cuts| cuts.contains(&way)),
                );
            }
            match length? {
                0 => return to.shutdown(Shutdown::Write),
                length => to.write_all(&buffer[..length])?,
            }
        }
    }

    /// Asks the kernel which node's process holds the other end of a connection.
    fn node_behind(&self, stream: &TcpStream) -> Option<usize> {
        let ports = [stream.peer_addr().ok()?, stream.local_addr().ok()?]
            .map(|end| format!(":{:04X}", end.port()));
        let sockets = fs::read_to_string("/proc/net/tcp").ok()?;
        let socket = sockets.lines().find_map(|line| {
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                [_, local, remote, _, _, _, _, _, _, inode, ..]
                    if local.ends_with(&ports[0]) && remote.ends_with(&ports[1]) =>
                {
                    Some(PathBuf::from(format!("socket:[{inode}]")))
                }
                _ => None,
            }
        })?;
        self.nodes.clone().find(|&node| {
            let files = pid_of(&self.directory, node)
                .and_then(|pid| fs::read_dir(format!("/proc/{pid}/fd")).ok());
            files
                .into_iter()
                .flatten()
                .flatten()
                .any(|file| fs::read_link(file.path()).is_ok_and(|to| to == socket))
        })
    }
}

impl Link {
    fn close(&self) {
        // Either may be closed already.
        let _ = (self.caller.shutdown(Shutdown::Both), self.callee.shutdown(Shutdown::Both));
    }
}
