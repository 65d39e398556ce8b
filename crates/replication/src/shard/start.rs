//! Makes a node's shards from what its log held.

use std::num::NonZero;
use std::sync::Arc;

use crate::context::Common;
use crate::control::NodeState;
use crate::files::stock::Stocks;
use crate::log::Log;
use crate::log::history::History;
use crate::log::replay::Recovered;
use crate::old_disks::quarantine::Quarantine;
use crate::old_disks::unwitnessed::Unwitnessed;
use crate::replica::{Replica, Replicas};
use crate::shard::Local;
use crate::shard::lock::Shared;
use crate::{
    ClusterVersion, Config, Dealer, EpochState, LogQueue, Peer, Replay, Replication, ShardId, Time,
};

impl Replay {
    /// Starts a node with one shard.
    pub fn finish(self, config: Config, now: Time) -> Replication {
        self.finish_sharded(config, NonZero::<u16>::MIN, now).remove(0)
    }

    /// Starts a node with several shards, each of which can have a thread of its own.
    pub fn finish_sharded(
        self,
        mut config: Config,
        shards: NonZero<u16>,
        now: Time,
    ) -> Vec<Replication> {
        let (has_just_forked, unlinked) = (self.has_just_forked, self.unlinked);
        let (first_members, releases, mut starts, listings) =
            (self.first_members, self.releases, self.starts, self.listings);
        let Replay { version, directory, directory_redo, mut votes, partitions, end, .. } = self;
        let version = directory.cluster().and(version).unwrap_or(config.profile.release.oldest);
        // Earlier releases did not record where a log was used.
        config.is_copy &= version >= ClusterVersion::RELEASE_0_3;
        config.is_put_back &= config.is_copy && directory.cluster().is_some() && !has_just_forked;
        let marks = std::mem::take(&mut config.marks);
        let stocks = Stocks::new(std::mem::take(&mut config.files));
        votes.insert(directory.fork_id());

        let count = usize::from(shards.get());
        let (queue, dealer) =
            (Arc::new(LogQueue::continuing(end, count)), Dealer::new(config.profile.id(), count));
        let mut parts = Vec::from_iter((0..shards.get()).map(ShardId).map(|shard| {
            let log = Log::new(queue.clone(), shard, version);
            (
                Local::new(config.clone(), (shard, shards.get()), &directory, log, now),
                Replicas::default(),
            )
        }));
        let mut node = NodeState::new(Common::new(&config, directory, now), count, now);
        node.common.membership.forks.own = votes;
        node.common.unlinked = unlinked;
        node.stocks = stocks;
        for (partition, recovered) in partitions {
            let mut recovered = recovered.expect("every share has been joined");
            let directory = &mut node.common.directory;
            let Some(&replicated) = directory.replicated().get(partition.index()) else { continue };
            recovered.note_chosen(replicated);
            let (redo_point, Recovered { epoch_state, history, replaced, receiver, .. }) =
                (recovered.redo_point(), recovered);
            replaced.into_iter().for_each(|it| directory.remember(partition, it));
            let mut epoch_state = epoch_state.unwrap_or(EpochState::new(replicated));
            epoch_state.advance_to(replicated);
            for (local, _) in &mut parts {
                local.routes[partition.index()] = epoch_state.established;
            }
            let shard = dealer.assign(&parts[0].0, partition);
            let (local, replicas) = &mut parts[shard.index()];
            let mut replica = Replica::new(partition, epoch_state, local);
            (replica.history, replica.redo_point) = (history, redo_point);
            replica.history.iter_mut().for_each(History::apply_all);
            if receiver.is_under_way() && !local.awaits_raise() {
                replica.give_up_rows(local);
            }
            node.summaries.replicas.insert(partition, replica.summary());
            replicas.insert(partition, replica);
        }
        // After a step back, a release that knows of no marks leaves them when their partitions recover.
        let first_to_mark = ClusterVersion::RELEASE_0_5.min(config.profile.release.latest);
        let is_unaware = |it: Peer| {
            it.node == config.profile.id()
                && releases.get(&it.incarnation).is_some_and(|&it| it < first_to_mark)
        };
        node.common.stale_disk.unwitnessed = Unwitnessed::new(marks, |partition| {
            let replica = node.summaries.replicas.get(partition);
            replica.is_some_and(|it| !it.epoch_state.established.peers().any(is_unaware))
        });

        let local = &parts[0].0;
        node.common.quarantine = Quarantine::new(local, &node.common.directory, listings);
        if starts.is_empty() {
            // Before cluster version 6, only the directory's entries tell of them.
            starts.extend(releases.keys().filter(|it| it.shares_log_with(local.me.incarnation)));
        }
        node.common.membership.starts = starts;

        let shared = Arc::new(Shared::new(node, dealer));
        let mut shards = Vec::from_iter(parts.into_iter().map(|(local, replicas)| {
            let directory_redo = (local.shard == ShardId::FIRST).then_some(directory_redo);
            Replication::new(local, replicas, directory_redo, shared.clone())
        }));
        shards.iter_mut().for_each(|shard| shard.control(|node| node.take_up_roles()));
        shards[0].control(|node| node.cx.recall_joining(&first_members));
        shards[0].control(|node| node.register());
        shards
    }
}
