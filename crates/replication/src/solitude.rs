//! Whether to believe a disk which says that the whole cluster is on this machine.
//!
//! Any other old disk names a node on another machine, and a reunion hears from that one. A disk from
//! before the cluster grew names nobody who could correct it. But the command line is never an old
//! copy: if it says to join an address that the disk does not know, the node waits for that one.
//! The same goes for a disk whose members on other machines are all given up before any has agreed
//! with it. Nor is a newcomer any help, since it may have joined through this very disk.

use std::time::Duration;

use crate::directory::Directory;
use crate::{Config, NodeId, Time};

/// Members that are running keep dialling this node, and get through within this long.
const TIME_TO_BE_FOUND: Duration = Duration::from_millis(600);

pub(crate) struct Solitude {
    machine: String,
    /// The members that the disk named.
    remembered: Vec<NodeId>,
    /// Whether a member on another machine can vouch for it. An operator may give up the last of them.
    pub has_company: bool,
    until: Time,
    /// The addresses to join that are not known to be members'.
    strangers: Vec<String>,
}

impl Solitude {
    pub fn new(config: &Config, directory: &Directory, now: Time) -> Solitude {
        let (machine, strangers) = (config.profile.machine.clone(), config.seeds.clone());
        let until = now + TIME_TO_BE_FOUND;
        let remembered = directory.members().keys().copied().collect();
        let mut solitude = Solitude { machine, remembered, has_company: false, until, strangers };
        solitude.review(directory);
        solitude
    }

    pub fn review(&mut self, directory: &Directory) {
        let members = || directory.members().values();
        let has_company = directory.members().keys().any(|&node| self.is_witness(directory, node));
        // Company vouches for the disk's word that a member has left.
        let known = || members().filter(|member| member.is_present() || has_company);
        self.strangers.retain(|address| known().all(|it| it.profile.peer_address != *address));
        if std::mem::replace(&mut self.has_company, has_company) && !self.strangers().is_empty() {
            tracing::warn!(
                awaited = ?self.strangers,
                "this machine is now the whole cluster, but --join names others; a partition that \
                 has stalled waits for them. If they are gone for good, leave them out"
            );
        }
    }

    /// Takes note that a node has the same directory. If it is a witness, this one is no old copy.
    pub fn on_agreement(&mut self, directory: &Directory, node: NodeId) {
        if !self.strangers.is_empty() && self.is_witness(directory, node) {
            self.strangers.clear();
        }
    }

    fn is_witness(&self, directory: &Directory, node: NodeId) -> bool {
        let member = directory.members().get(&node);
        member.is_some_and(|member| member.is_present() && member.profile.machine != self.machine)
            && (self.remembered.contains(&node)
                || directory.settled().iter().any(|epoch| epoch.has_copy_on(node)))
    }

    /// One node can have several addresses.
    pub fn rename(&mut self, address: &str, advertised: &str) {
        for stranger in self.strangers.iter_mut().filter(|stranger| *stranger == address) {
            advertised.clone_into(stranger);
        }
    }

    pub fn strangers(&self) -> &[String] {
        if self.has_company { &[] } else { &self.strangers }
    }

    pub fn is_in_doubt(&self, now: Time) -> bool {
        !self.has_company && (now < self.until || !self.strangers.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::News;
    use crate::*;

    #[test]
    fn doubt_returns_when_the_last_company_is_given_up_and_outlasts_a_newcomer() {
        let profile = |name: &str| Profile {
            name: name.into(),
            machine: name.into(),
            peer_address: name.into(),
            ..Profile::default()
        };
        let member = |name, version, state| Member {
            version,
            state,
            incarnation: Incarnation(1),
            profile: profile(name),
        };
        let primary = Peer { node: profile("me").id(), incarnation: Incarnation(1) };
        let (number, inherits) = (EpochNumber(1), Stamp::default());
        let epoch = Epoch { number, primary, backup: None, arbiter: None, inherits };
        let mut directory = Directory::default();
        directory.merge(News {
            cluster: Some(ClusterId(1)),
            members: ["me", "old"].map(|name| member(name, 1, MemberState::Active)).into(),
            settled: vec![(PartitionId(0), epoch)],
        });
        let seeds = vec!["old".into(), "new".into()];
        let config = Config { seeds, ..Config::new(profile("me"), Incarnation(2)) };
        let mut solitude = Solitude::new(&config, &directory, Time(0));
        let mut vouched_for = Solitude::new(&config, &directory, Time(0));
        vouched_for.on_agreement(&directory, profile("old").id());
        let mut doubts_after = |member| {
            directory.merge(News { members: vec![member], ..News::default() });
            solitude.review(&directory);
            solitude.on_agreement(&directory, profile("newcomer").id());
            vouched_for.review(&directory);
            assert!(!vouched_for.is_in_doubt(Time(0) + TIME_TO_BE_FOUND));
            solitude.is_in_doubt(Time(0) + TIME_TO_BE_FOUND)
        };
        assert!(!doubts_after(member("old", 2, MemberState::Active)));
        assert!(doubts_after(member("old", 3, MemberState::Lost)));
        assert!(doubts_after(member("newcomer", 1, MemberState::Active)));
        assert!(!doubts_after(member("new", 1, MemberState::Active)));
    }
}
