//! The ranking of machines by how long they take to answer, and how it reaches every node.
//!
//! Work that many transactions wait for belongs on quick machines: the timestamp oracle, its relays, and
//! last agents. Loans deadlock unless all go by one order, so only the placement driver
//! [ranks](super::ranker), and every node adopts the latest version that it hears of. The ranking is soft
//! state. It affects speed only, and a node that has none takes all machines to be alike.
//!
//! Figures go up the [tree of reports](super::reports), with the version that the reporter has. A new
//! ranking is pushed down that tree at once, and the next report makes up for one that is lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::message::Message;
use crate::net::answer_delay::RoundTrips;
use crate::shard::notices::Notice;
use crate::{ClusterVersion, EpochNumber, NodeId, PartitionId, Placement, Replication};

/// In a smaller cluster, most transactions meet every machine wherever the roles are.
pub(super) const FEWEST_NODES: usize = 9;

/// How a node's delay compares with the median node's. Since cluster version 7.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub enum MachineClass {
    Quiet,
    #[default]
    Usual,
    Slow,
    Slowest,
}

/// The epoch of the system partition in which it was published, and a count. Since cluster version 7.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct RankingVersion(EpochNumber, u64);

impl RankingVersion {
    pub(super) fn next(self, epoch: EpochNumber) -> RankingVersion {
        RankingVersion(self.0.max(epoch), self.1.saturating_add(1))
    }
}

/// Since cluster version 7.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Ranking {
    pub version: RankingVersion,
    pub classes: Classes,
    /// Where the system partition is to be, unless that is left to the balancer. See [`super::oracle_seat`].
    pub oracle_seat: Option<Placement>,
}

/// What a node's metrics say of its place in the ranking.
#[derive(Clone, Copy, Debug)]
pub struct Rank {
    pub class: MachineClass,
    /// How many have been published, up to the one that it has.
    pub rankings: u64,
    /// Whether it is one of the oracle's two replicas.
    pub has_oracle: bool,
}

/// Of the nodes that are not usual. Since cluster version 7.
pub(crate) type Classes = BTreeMap<NodeId, MachineClass>;
/// By the node that has measured them. Since cluster version 7.
pub(crate) type Delays = BTreeMap<NodeId, RoundTrips>;

impl Ranking {
    pub fn class_of(&self, node: NodeId) -> MachineClass {
        self.classes.get(&node).copied().unwrap_or_default()
    }
}

impl Replication {
    pub fn class_of(&self, node: NodeId) -> MachineClass {
        self.local.ranking.class_of(node)
    }

    /// How slow a partition's machines are, from 0 to 9. The primary counts twice, since a transaction
    /// waits for it more often than for the backup. Routes differ between nodes after a move, so where all
    /// must agree, only the primary should ask.
    pub fn slowness(&self, partition: PartitionId) -> u8 {
        let Placement { primary, backup, .. } = self.local.route(partition).placement();
        2 * self.class_of(primary) as u8 + self.class_of(backup.unwrap_or(primary)) as u8
    }

    pub fn ranking_version(&self) -> RankingVersion {
        self.local.ranking.version
    }

    pub fn rank(&self) -> Rank {
        let (me, system) = (self.local.me.node, self.local.routes.get(PartitionId::SYSTEM.index()));
        Rank {
            class: self.class_of(me),
            rankings: self.ranking_version().1,
            has_oracle: system.is_some_and(|it| it.has_copy_on(me)),
        }
    }

    /// Adopts a ranking as if it had been published. Tests use it to force an order.
    pub fn set_ranking(&mut self, classes: impl IntoIterator<Item = (NodeId, MachineClass)>) {
        let version = self.ranking_version().next(EpochNumber::default());
        let ranking =
            Ranking { version, classes: classes.into_iter().collect(), oracle_seat: None };
        self.control(|node| node.notify(Notice::Ranked(Arc::new(ranking))));
    }
}

impl Control<'_> {
    fn is_ranking(&self) -> bool {
        self.cx.version() >= ClusterVersion::RELEASE_0_7
            && (self.cx.cache.present >= FEWEST_NODES
                || self.cx.ranking.version > RankingVersion::default())
    }

    pub(super) fn report_delays(&mut self, to: NodeId) {
        let mut delays = std::mem::take(&mut self.reports.delays_to_pass_on);
        let own = self.reports.answer_delays.means(self.cx.now);
        // Very many nodes on one machine take the CPUs from each other, and no move would help.
        delays.extend(self.cx.config.cpu_queue.is_zero().then_some((self.cx.me.node, own)));
        if self.is_ranking() {
            self.cx.send(to, &Message::Delays(self.cx.ranking.version, delays));
        }
    }

    pub fn on_delays(&mut self, from: NodeId, version: RankingVersion, mut delays: Delays) {
        match &mut self.driver {
            Some(driver) => driver.ranker.hear(delays, self.cx.now),
            None => self.reports.delays_to_pass_on.extend(delays.remove_entry(&from)),
        }
        if version != self.cx.ranking.version {
            self.send_ranking(from);
        }
    }

    /// An older one is answered, which is how a new placement driver learns its predecessor's last.
    pub fn on_ranking(&mut self, from: NodeId, ranking: Ranking) {
        if ranking.version > self.cx.ranking.version {
            self.adopt_ranking(ranking);
        } else if ranking.version < self.cx.ranking.version {
            self.send_ranking(from);
        }
    }

    /// On the placement driver, publishes a ranking if there is a new one.
    pub(super) fn review_ranking(&mut self) {
        if self.is_ranking()
            && let Some(ranking) = self.driver.as_mut().and_then(|it| it.rank(&mut self.cx))
        {
            self.cx.count("ranking_published");
            self.adopt_ranking(ranking);
        }
    }

    fn adopt_ranking(&mut self, ranking: Ranking) {
        self.notify(Notice::Ranked(Arc::new(ranking)));
        Vec::from_iter(self.reports.reporters()).into_iter().for_each(|it| self.send_ranking(it));
    }

    fn send_ranking(&mut self, to: NodeId) {
        self.cx.send(to, &Message::Ranking(Box::new(Ranking::clone(&self.cx.ranking))));
    }
}
