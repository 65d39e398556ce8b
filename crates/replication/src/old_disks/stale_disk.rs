//! Guards against a stale disk which says that the whole cluster is on this machine.
//!
//! Any other stale disk names a node on another machine, and recovery hears from that node. A disk
//! from the cluster's single-machine days names no peer that could correct it. But the command line
//! is never stale: if `--join` lists an address that the disk does not know, the node waits for it.
//! So it does for the cluster's first peer, which the node records off its disk.
//! The same applies if all members on other machines are declared lost before any has confirmed the
//! directory. A new member is no witness, since it may have joined through this very disk.

use crate::cluster::directory::Directory;
use crate::old_disks::unwitnessed::Unwitnessed;
use crate::timeouts::FAILURE;
use crate::{Config, NodeId, Time};

pub(crate) struct StaleDiskGuard {
    machine: String,
    /// The members that the disk named.
    remembered: Vec<NodeId>,
    /// Whether a member on another machine can vouch for it. An operator may give up the last of them.
    pub has_witness: bool,
    /// See [`crate::old_disks::copies`].
    pub is_copy: bool,
    /// Whether the next start would take the log for a copy.
    pub is_unmarked: bool,
    /// See [`Config::is_put_back`].
    pub is_put_back: bool,
    pub unwitnessed: Unwitnessed,
    until: Time,
    /// The addresses to join that are not known to be members'.
    unknown_seeds: Vec<String>,
}

impl StaleDiskGuard {
    pub fn new(config: &Config, directory: &Directory, now: Time) -> StaleDiskGuard {
        let (machine, mut unknown_seeds) = (config.profile.machine.clone(), config.seeds.clone());
        if let Some((cluster, peer)) = &config.first_peer
            && directory.cluster() == Some(*cluster)
            && directory.members().get(&peer.profile.id()) < Some(peer)
        {
            unknown_seeds.push(peer.profile.peer_address.clone());
        }
        // Members that are running keep dialling this node, and get through by then.
        let until = now + FAILURE;
        let remembered = directory.members().keys().copied().collect();
        let (has_witness, is_copy) = (false, config.is_copy && directory.cluster().is_some());
        let mut stale_disk = StaleDiskGuard {
            machine,
            remembered,
            has_witness,
            is_copy,
            is_unmarked: config.is_copy,
            is_put_back: config.is_put_back,
            unwitnessed: Unwitnessed::default(),
            until,
            unknown_seeds,
        };
        stale_disk.review(directory);
        stale_disk
    }

    pub fn review(&mut self, directory: &Directory) {
        let members = || directory.members().values();
        let has_witness = directory.members().keys().any(|&node| self.is_witness(directory, node));
        // One that the disk lists as having left may since have come back.
        let known = || members().filter(|member| member.is_present());
        self.unknown_seeds.retain(|address| known().all(|it| it.profile.peer_address != *address));
        if std::mem::replace(&mut self.has_witness, has_witness)
            && !has_witness
            && !self.unknown_seeds.is_empty()
        {
            tracing::warn!(
                awaited = ?self.unknown_seeds,
                "this machine is now the whole cluster, but --join names others; a partition that \
                 has stalled waits for them. If they are gone for good, leave them out"
            );
        }
    }

    /// Records that a node has the same directory, or serves beside this one. If it is a witness, this disk is not stale.
    pub fn on_agreement(&mut self, directory: &Directory, node: NodeId) {
        if !self.unknown_seeds.is_empty() && !self.is_copy && self.is_witness(directory, node) {
            self.unknown_seeds.clear();
        }
    }

    fn is_witness(&self, directory: &Directory, node: NodeId) -> bool {
        let member = directory.members().get(&node);
        member.is_some_and(|member| member.is_present() && member.profile.machine != self.machine)
            && (self.remembered.contains(&node)
                || directory.replicated().iter().any(|epoch| epoch.has_copy_on(node)))
    }

    /// One node can have several addresses.
    pub fn rename(&mut self, address: &str, advertised: &str) {
        for seed in self.unknown_seeds.iter_mut().filter(|seed| *seed == address) {
            advertised.clone_into(seed);
        }
    }

    pub fn unknown_seeds(&self) -> &[String] {
        if self.has_witness && !self.is_copy { &[] } else { &self.unknown_seeds }
    }

    pub fn is_in_doubt(&self, now: Time) -> bool {
        !self.has_witness && !self.knows_all_members(now)
    }

    /// Whether there is no sign of a member that the directory lacks.
    pub fn knows_all_members(&self, now: Time) -> bool {
        now >= self.until && self.unknown_seeds.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::directory::{Delta, Founding};
    use crate::*;

    #[test]
    fn doubt_returns_when_the_last_witness_is_lost_and_outlasts_a_newcomer() {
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
        let (number, inherits) = (EpochNumber(1), RecordId::default());
        let epoch = Epoch { number, primary, backup: None, arbiter: None, inherits };
        let mut directory = Directory::default();
        directory.merge(Delta {
            cluster: Some(ClusterId(1)),
            founding: Founding { partitions: 1, nodes: 2 },
            members: ["me", "old"].map(|name| member(name, 1, MemberState::Active)).into(),
            replicated: vec![(PartitionId(0), epoch)],
        });
        let seeds = vec!["old".into(), "new".into()];
        let config = Config { seeds, ..Config::new(profile("me"), Incarnation(2)) };
        let mut stale_disk = StaleDiskGuard::new(&config, &directory, Time(0));
        let mut vouched_for = StaleDiskGuard::new(&config, &directory, Time(0));
        vouched_for.on_agreement(&directory, profile("old").id());
        let mut doubts_after = |member| {
            directory.merge(Delta { members: vec![member], ..Delta::default() });
            stale_disk.review(&directory);
            stale_disk.on_agreement(&directory, profile("newcomer").id());
            vouched_for.review(&directory);
            assert!(!vouched_for.is_in_doubt(Time(0) + FAILURE));
            stale_disk.is_in_doubt(Time(0) + FAILURE)
        };
        assert!(!doubts_after(member("old", 2, MemberState::Active)));
        assert!(doubts_after(member("old", 3, MemberState::Lost)));
        assert!(doubts_after(member("newcomer", 1, MemberState::Active)));
        assert!(!doubts_after(member("new", 1, MemberState::Active)));
    }
}
