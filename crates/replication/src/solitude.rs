//! Whether to believe a disk which says that the whole cluster is on this machine.
//!
//! Any other old disk names a node on another machine, and a reunion hears from that one. A disk from
//! before the cluster grew names nobody who could correct it. But the command line is never an old
//! copy: if it says to join an address that the disk does not know, the node waits for that one.

use std::time::Duration;

use crate::directory::Directory;
use crate::{Config, Time};

/// Members that are running keep dialling this node, and get through within this long.
const TIME_TO_BE_FOUND: Duration = Duration::from_millis(600);

pub(crate) struct Solitude {
    machine: String,
    until: Time,
    /// The addresses to join that are not known to be members'.
    strangers: Vec<String>,
}

impl Solitude {
    pub fn new(config: &Config, directory: &Directory, now: Time) -> Solitude {
        let (machine, strangers) = (config.profile.machine.clone(), config.seeds.clone());
        let mut solitude = Solitude { machine, until: now + TIME_TO_BE_FOUND, strangers };
        solitude.review(directory);
        solitude
    }

    pub fn review(&mut self, directory: &Directory) {
        for member in directory.members().values().filter(|member| member.is_present()) {
            self.strangers.retain(|address| *address != member.profile.peer_address);
            if member.profile.machine != self.machine {
                return (self.until, self.strangers) = Default::default();
            }
        }
    }

    /// One node can have several addresses.
    pub fn rename(&mut self, address: &str, advertised: &str) {
        for stranger in self.strangers.iter_mut().filter(|stranger| *stranger == address) {
            advertised.clone_into(stranger);
        }
    }

    pub fn strangers(&self) -> &[String] {
        &self.strangers
    }

    pub fn is_in_doubt(&self, now: Time) -> bool {
        now < self.until || !self.strangers.is_empty()
    }
}
