//! What all the nodes of a cluster say at about one moment, and what follows from it.
//!
//! Each test of a goal returns what still stands in its way, in words for the operator who waits.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use bytesize::ByteSize;
use serde::Serialize;
use shardline_replication::{
    CopyState, CopyStatus, Member, MemberState, NodeId, PartitionId, Status, Wait,
};

use crate::http::client::{Api, for_all};

/// While the directory changes fast, every node may have another. A few tell enough.
const MAX_VIEWS: usize = 8;

#[derive(Default, Serialize)]
pub struct Survey {
    /// The latest account of each member that any node has, by name.
    pub members: BTreeMap<String, Member>,
    pub answers: Vec<Status>,
    /// Why each of these HTTP addresses gave no answer.
    pub silent: BTreeMap<String, String>,
    /// The address at which each answer was got. It need not be the one that its node advertises.
    #[serde(skip)]
    reached_at: BTreeMap<String, String>,
    /// For which directories the members are known: whether there is one, and its digest.
    #[serde(skip)]
    views: BTreeSet<(bool, Option<u64>)>,
}

impl Survey {
    /// Asks the nodes at these addresses, and then the other members that they name.
    pub fn take(api: &Api, addresses: &[String]) -> Survey {
        let mut survey = Survey::default();
        survey.ask(api, addresses);
        let others: Vec<String> = survey
            .members
            .values()
            .filter(|member| {
                member.is_present() && survey.address_of(&member.profile.name).is_none()
            })
            .map(|member| member.profile.http_address.clone())
            .filter(|address| !addresses.contains(address))
            .collect();
        survey.ask(api, &others);
        survey
    }

    fn ask(&mut self, api: &Api, addresses: &[String]) {
        for (address, answer) in addresses.iter().zip(for_all(addresses, |at| api.status(at))) {
            // Nodes with the same directory have the same members, so one of them is asked for those.
            let answer = answer.and_then(|brief| {
                let view = (brief.cluster.is_some(), brief.directory_digest);
                if self.views.len() >= MAX_VIEWS || self.views.contains(&view) {
                    return Ok(brief);
                }
                let full = api.status_with_members(address)?;
                self.views.insert((full.cluster.is_some(), full.directory_digest));
                Ok(full)
            });
            match answer {
                Err(error) => drop(self.silent.insert(address.clone(), format!("{error:#}"))),
                Ok(status) if self.reached_at.contains_key(&status.profile.name) => {}
                Ok(status) => {
                    self.learn_members(&status);
                    self.reached_at.insert(status.profile.name.clone(), address.clone());
                    self.answers.push(status);
                }
            }
        }
    }

    fn learn_members(&mut self, status: &Status) {
        for member in &status.members {
            if self.members.get(&member.profile.name).is_none_or(|known| known < member) {
                self.members.insert(member.profile.name.clone(), member.clone());
            }
        }
    }

    pub fn require_answer(self) -> Result<Survey> {
        match self.silent.first_key_value() {
            _ if !self.answers.is_empty() => Ok(self),
            Some((address, why)) => bail!("no node answers; {address}: {why}"),
            None => bail!("no node is running"),
        }
    }

    pub fn leave_out(&mut self, name: &str) {
        self.members.remove(name);
        self.reached_at.remove(name);
        self.answers.retain(|status| status.profile.name != name);
    }

    pub fn answer_of(&self, name: &str) -> Option<&Status> {
        self.answers.iter().find(|status| status.profile.name == name)
    }

    pub fn address_of(&self, name: &str) -> Option<&String> {
        self.reached_at.get(name)
    }

    /// Where the nodes that answered are.
    pub fn addresses(&self) -> Vec<String> {
        self.reached_at.values().cloned().collect()
    }

    pub fn state_of(&self, name: &str) -> Option<MemberState> {
        self.members.get(name).map(|member| member.state)
    }

    pub fn has_left(&self, name: &str) -> bool {
        self.members.get(name).is_some_and(|member| !member.is_present())
    }

    /// How many machines may hold partitions if these nodes may not.
    pub fn machines_without(&self, names: &[String]) -> usize {
        let others =
            self.members.values().filter(|m| m.is_active() && !names.contains(&m.profile.name));
        others.map(|member| &member.profile.machine).collect::<BTreeSet<_>>().len()
    }

    fn copies(&self) -> impl Iterator<Item = &CopyStatus> {
        self.answers.iter().flat_map(|status| &status.copies)
    }

    fn silences(&self) -> Vec<String> {
        if self.answers.is_empty() && self.silent.is_empty() {
            return vec!["no node is running".into()];
        }
        let expected = self.silent.iter().filter_map(|(address, why)| {
            match self.members.values().find(|member| member.profile.http_address == *address) {
                Some(member) => member.is_present().then_some((&member.profile.name, why)),
                None => Some((address, why)),
            }
        });
        expected.map(|(node, why)| format!("{node} does not answer: {why}")).collect()
    }

    /// The goal: these many nodes have sent a hello to the one that was asked first.
    pub fn until_gathered(&self, nodes: usize) -> Vec<String> {
        match self.answers.first().map(|first| first.members.len()) {
            None => self.silences(),
            Some(count) if count < nodes => vec![format!("{count} of {nodes} nodes have gathered")],
            Some(_) => Vec::new(),
        }
    }

    /// The goal: any node that answers can run any transaction. `serving` gathers the partitions
    /// seen to serve, since at any one moment a few may be in the middle of a switchover.
    pub fn until_serving(&self, serving: &mut BTreeSet<PartitionId>) -> Vec<String> {
        if self.answers.is_empty() {
            return self.silences();
        }
        let mut obstacles = self.outsiders();
        let serves = |copy: &&CopyStatus| {
            matches!(copy.state, CopyState::Primary | CopyState::Copying { .. })
        };
        serving.extend(self.copies().filter(serves).map(|copy| copy.partition));
        let all = self.answers.iter().map(|status| status.partition_count).max().unwrap_or(0);
        if serving.len() < all as usize {
            obstacles.push(format!("{} of {all} partitions serve", serving.len()));
            obstacles.extend(self.awaited());
        }
        obstacles
    }

    fn outsiders(&self) -> Vec<String> {
        let outside = self.answers.iter().filter(|status| status.partition_count == 0);
        outside.map(|status| format!("{} is in no cluster", status.profile.name)).collect()
    }

    /// What stalled partitions need that may take an operator.
    fn awaited(&self) -> Vec<String> {
        let running = BTreeSet::from_iter(self.answers.iter().map(|it| it.profile.id()));
        let Stalls { missing, without_copy, recovering } =
            Stalls::of(self.copies().map(|it| (it.partition, &it.state)), &running);
        let down = self.members.keys().filter(|name| !self.reached_at.contains_key(*name));
        let mut needs: Vec<_> = down
            .filter(|name| missing.contains(&NodeId::named(name)))
            .map(|name| format!("partitions wait for {name}: start it, or `cluster forget` it"))
            .collect();
        for Status { profile, copies, .. } in &self.answers {
            let doubts = |copy: &CopyStatus| match &copy.state {
                CopyState::Stalled { missing } => missing.contains(&profile.id()),
                _ => false,
            };
            if copies.iter().any(doubts) {
                let name = &profile.name;
                needs.push(format!("{name} may have an old or copied directory: see its messages"));
            }
        }
        if without_copy > 0 {
            needs.push(format!(
                "{without_copy} partitions have found no good replica: see their nodes' messages"
            ));
        }
        if recovering > 0 {
            needs.push(format!("{recovering} partitions are recovering, among nodes that all run"));
        }
        needs
    }

    /// The goal: every partition is where the balancer wants it.
    pub fn until_balanced(&self) -> Vec<String> {
        match self.answers.iter().filter_map(|status| status.moves_wanted).max() {
            None => [vec!["the balancer has no plan yet".into()], self.silences()].concat(),
            Some(0) => self.until_calm(),
            Some(moves) => {
                let moves = format!("{moves} partitions have yet to move");
                [vec![moves], self.reasons()].concat()
            }
        }
    }

    /// Why partitions are not whole, or have yet to move.
    fn reasons(&self) -> Vec<String> {
        [Status::delays(&self.answers), Vec::from_iter(self.copying()), self.awaited()].concat()
    }

    /// The goal: every partition is safe, no rows are being copied, and all nodes know the same.
    fn until_calm(&self) -> Vec<String> {
        if self.answers.is_empty() {
            return self.silences();
        }
        let mut obstacles = self.outsiders();
        obstacles.extend(Status::exposure(&self.answers));
        if !obstacles.is_empty() || self.copying().is_some() {
            obstacles.extend(self.reasons());
        }
        let digests: BTreeSet<_> = self.answers.iter().map(|s| s.directory_digest).collect();
        if obstacles.is_empty() && (digests.len() > 1 || digests.contains(&None)) {
            obstacles.push("some nodes have yet to learn where the partitions are".into());
        }
        obstacles
    }

    fn copying(&self) -> Option<String> {
        let (mut copying, mut sent) = (0, 0);
        let waiting = self.copies().filter(|it| matches!(it.state, CopyState::WaitsForRoom { .. }));
        let waits = self.answers.iter().flat_map(|status| &status.waits);
        let withheld = waits.filter(|it| matches!(it.1, Wait::Return(_))).map(|it| it.0);
        let waiting = BTreeSet::from_iter(waiting.map(|it| it.partition).chain(withheld));
        for copy in self.copies().filter(|it| !waiting.contains(&it.partition)) {
            if let CopyState::Copying { sent_bytes, .. } = copy.state {
                (copying, sent) = (copying + 1, sent + sent_bytes);
            }
        }
        (copying > 0).then(|| format!("{copying} are being copied ({} sent)", ByteSize(sent)))
    }

    /// The goal: the cluster can lose any one disk, and nothing is moving.
    pub fn until_whole(&self) -> Vec<String> {
        let mut obstacles = self.silences();
        if !self.answers.is_empty() {
            let said = obstacles.clone();
            let is_news = |line: &String| !said.iter().any(|said| said.starts_with(line));
            obstacles.extend(Status::problems(&self.answers).into_iter().filter(is_news));
            obstacles.extend(self.copying().into_iter().chain(self.awaited()));
            obstacles.extend(self.drained_arbiters());
        }
        obstacles
    }

    /// A drained node has no role. If it is on the third machine, no partition can fail over.
    fn drained_arbiters(&self) -> Vec<String> {
        let with_state = |state| self.members.values().filter(move |it| it.state == state);
        let active = with_state(MemberState::Active).map(|it| &it.profile.machine);
        let active = BTreeSet::from_iter(active);
        let needed = with_state(MemberState::Draining)
            .filter(|it| active.len() < 3 && !active.contains(&it.profile.machine));
        let obstacle = |Member { profile, .. }: &Member| {
            format!("{} is drained, so no partition has an arbiter; restart it", profile.name)
        };
        needed.map(obstacle).collect()
    }

    /// The goal: all that was durable at an earlier survey has been witnessed.
    pub fn until_witnessed(&self, earlier: &[Status]) -> Vec<String> {
        let is_behind = !Status::is_witnessed(earlier, &self.answers);
        Vec::from_iter(
            is_behind.then(|| "some arbiters have not heard of the latest writes".into()),
        )
    }

    /// The goal: the other nodes say the same of this one as the latest account does.
    pub fn until_agreed(&self, name: &str) -> Vec<String> {
        let others = || self.answers.iter().filter(|status| status.profile.name != name);
        let digests: BTreeSet<_> = others().map(|status| status.directory_digest).collect();
        let mut accounts = others().flat_map(|status| &status.members);
        let differs = |said: &Member| said.profile.name == name && *said != self.members[name];
        if digests.len() != 1 || digests.contains(&None) || accounts.any(differs) {
            return vec!["some nodes have yet to hear of it".into()];
        }
        Vec::new()
    }

    /// The goal: every partition is safe without this node.
    pub fn until_unused(&self, name: &str) -> Vec<String> {
        let id = Some(NodeId::named(name));
        let in_use = self
            .copies()
            .filter(|copy| copy.state != CopyState::Retired)
            .filter(|CopyStatus { placement: at, .. }| {
                [Some(at.primary), at.backup, at.arbiter].contains(&id)
            })
            .map(|copy| copy.partition)
            .collect::<BTreeSet<_>>();
        let own = self.answers.iter().find(|status| status.profile.name == name);
        match in_use.len() {
            0 if own.is_some_and(|status| status.moves_wanted > Some(0)) => {
                vec![format!("reports are still reading from {name}")]
            }
            0 => self.until_calm(),
            count => {
                [vec![format!("{count} partitions still use {name}")], self.reasons()].concat()
            }
        }
    }
}

/// The partitions that do not serve, by what all their copies say together.
#[derive(Debug, Default, PartialEq)]
struct Stalls {
    /// The nodes that they wait for.
    missing: BTreeSet<NodeId>,
    without_copy: usize,
    /// Those that wait only for nodes that run.
    recovering: usize,
}

impl Stalls {
    /// A copy may be behind its partition's primary, or not know whom the recovery's leader waits for.
    fn of<'a>(
        copies: impl Iterator<Item = (PartitionId, &'a CopyState)>,
        running: &BTreeSet<NodeId>,
    ) -> Stalls {
        let (mut stalled, mut serving) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (partition, state) in copies {
            match state {
                CopyState::Stalled { missing } => {
                    stalled.entry(partition).or_default().push(missing)
                }
                CopyState::Primary | CopyState::Copying { .. } => _ = serving.insert(partition),
                _ => {}
            }
        }
        let mut stalls = Stalls::default();
        for (partition, reports) in stalled {
            let missing = || reports.iter().copied().flatten();
            stalls.missing.extend(missing());
            if !serving.contains(&partition) && missing().all(|node| running.contains(node)) {
                match reports.iter().any(|missing| missing.is_empty()) {
                    true => stalls.without_copy += 1,
                    false => stalls.recovering += 1,
                }
            }
        }
        stalls
    }
}

#[cfg(test)]
mod tests {
    use shardline_replication::{ClusterId, ClusterVersion, EpochNumber, Placement, Profile};

    use super::*;

    /// One partition is on a, b and c. Node d has been drained.
    fn survey_of(primary: CopyState, backup: CopyState) -> Survey {
        let members = ["a", "b", "c", "d"].map(|name| Member {
            version: 1,
            state: if name == "d" { MemberState::Draining } else { MemberState::Active },
            incarnation: Default::default(),
            profile: Profile { name: name.into(), machine: name.into(), ..Profile::default() },
        });
        let [a, b, c, _] = members.each_ref().map(|it| it.profile.id());
        let copy = |state| CopyStatus {
            partition: PartitionId(0),
            epoch: EpochNumber(2),
            placement: Placement { primary: a, backup: Some(b), arbiter: Some(c) },
            state,
            bytes: 0,
            load: 0,
            durable: None,
            witnessed: None,
        };
        let states = [Some(primary), Some(backup), None, Some(CopyState::Retired)];
        let answers = members.iter().zip(states).map(|(member, state)| Status {
            profile: member.profile.clone(),
            cluster: Some(ClusterId(1)),
            version: ClusterVersion::LATEST,
            partition_count: 1,
            members: members.to_vec(),
            directory_digest: Some(1),
            copies: Vec::from_iter(state.map(copy)),
            moves_wanted: Some(0),
            waits: Vec::new(),
        });
        Survey { answers: answers.collect(), ..Survey::default() }
    }

    #[test]
    fn no_command_succeeds_while_a_rebuild_waits_and_each_says_why() {
        let obstacles = |it: &Survey| [it.until_unused("d"), it.until_balanced(), it.until_whole()];
        let whole = survey_of(CopyState::Primary, CopyState::Backup);
        assert_eq!(obstacles(&whole).concat(), Vec::<String>::new());

        let copying = CopyState::Copying { to: NodeId::named("b"), sent_bytes: 0 };
        let full = survey_of(copying.clone(), CopyState::WaitsForRoom { bytes: 1 });
        let mut in_grace = survey_of(copying, CopyState::Learning);
        in_grace.answers[0].waits.push((PartitionId(0), Wait::Return(NodeId::named("d"))));
        for (survey, reason) in [(full, "b has no room"), (in_grace, "d is expected back")] {
            for said in obstacles(&survey).map(|lines| lines.join("; ")) {
                assert!(said.contains(reason) && !said.contains("0 B sent"), "{said}");
            }
        }
    }

    #[test]
    fn a_partition_that_serves_or_waits_for_a_node_is_not_reported_as_lost() {
        let [away, up] = ["away", "up"].map(NodeId::named);
        let [waits, follows, idle] =
            [vec![away], vec![up], vec![]].map(|missing| CopyState::Stalled { missing });
        let others = [&waits, &idle, &follows, &CopyState::Primary];
        let found = others.map(|other| {
            let copies = [&idle, other].map(|state| (PartitionId(0), state));
            let Stalls { missing, without_copy, .. } = Stalls::of(copies.into_iter(), &[up].into());
            (missing.contains(&away), without_copy)
        });
        assert_eq!(found, [(true, 0), (false, 1), (false, 1), (false, 0)]);

        let primary = &CopyState::Primary;
        let copies = [(0, &idle), (0, &waits), (1, &idle), (1, &idle), (2, primary), (3, &follows)];
        let found =
            Stalls::of(copies.map(|(id, it)| (PartitionId(id), it)).into_iter(), &[up].into());
        assert_eq!(found, Stalls { missing: [away, up].into(), without_copy: 1, recovering: 1 });
    }
}
