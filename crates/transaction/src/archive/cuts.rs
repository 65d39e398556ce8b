//! Finds *cuts* for the archive: readings of the clock that were one instant in every partition.
//!
//! The records up to any reading are whole transactions, with all that those read. But a client can order two
//! commits on nodes that have not heard from each other, and a reading can then have only the later one.
//!
//! So the system partition's shard asks every primary twice. The lowest clock of the first answers is a cut, if
//! by the second no primary had synced a record above it. For at any instant between the two, all records within
//! it had been logged, and none beyond it could have been acknowledged. It counts once each of those primaries
//! has closed its clock in the same term, which shows that no other was at work, and that none will go below it.
//!
//! No commit waits for any of this. One that is too quick spoils the try instead.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_replication::{Address, ClusterVersion, EpochNumber, PartitionId, ShardId};

use crate::Client;
use crate::message::{Bytes, Message, ToPrimary, encode};
use crate::participant::primary::Then;
use crate::state::{State, tell};
use crate::timeouts::FAILOVER;

const PERIOD: Duration = Duration::from_millis(100);
/// The rest after each question, so that they take little of a thread which also gives the tickets.
const REST_A_QUESTION: Duration = Duration::from_micros(250);
/// With more, the rests would be longer than a cut is of use.
const MOST_PARTITIONS: u32 = 1024;
/// Each round's questions also bring the slower clocks up to the fastest.
const MOST_ROUNDS: u32 = 5;
/// The shipper has them confirmed sooner, unless its store is away.
const MOST_UNCONFIRMED: usize = 20;
/// About seven hours' worth.
const MOST_UNSHIPPED: usize = 1 << 18;

/// Who leads a partition, and so whose clock its records get. Since cluster version 7.
#[derive(Clone, Copy, PartialEq, Deserialize, Serialize)]
struct Keeper {
    term: EpochNumber,
    shard: ShardId,
}

/// A primary's answer. Since cluster version 7.
#[derive(Deserialize, Serialize)]
struct Sounding {
    keeper: Keeper,
    /// Its records so far are within this, and its later ones are above.
    clock: u64,
    /// It has synced no record above this.
    synced: u64,
}

#[derive(Default)]
pub(crate) struct Cuts {
    /// Those of each partition, when the unconfirmed cuts were found.
    keepers: Vec<Keeper>,
    unconfirmed: Vec<u64>,
    pub unshipped: Vec<u64>,
}

impl State {
    pub fn on_sounding(&mut self, from: Address, partition: PartitionId, rpc: u64, closes: bool) {
        let synced = self.replication.synced_clock(partition);
        self.advance_clock();
        let State { primaries, replication, .. } = self;
        let Some(primary) = primaries.get_mut(&partition) else { return };
        let keeper = Keeper { term: primary.term, shard: replication.shard() };
        let sounding = Sounding { keeper, clock: replication.clock().tick() - 1, synced };
        let answer = Message::RpcResponse(from.peer.incarnation, rpc, Bytes(encode(&sounding)));
        if !closes {
            replication.send_unaggregated(from, &answer);
        } else if !primary.is_backed_up() {
            primary.after(replication.close_clock(partition).1, Then::Send(from, Box::new(answer)));
        }
    }

    fn seeks_cuts(&self) -> bool {
        self.primaries.contains_key(&PartitionId::SYSTEM)
            && self.replication.version() >= ClusterVersion::RELEASE_0_7
            && self.partitions_logged() <= MOST_PARTITIONS
    }
}

impl Client {
    /// For the shipper to call again and again on every shard. Returns how long to rest first.
    pub async fn seek_cut(&self) -> Duration {
        let (mut rounds, mut last) = (0, None::<(Vec<Keeper>, u64)>);
        while rounds < MOST_ROUNDS && self.0.state().seeks_cuts() {
            rounds += 1;
            let Some(all) = self.sound(false, PERIOD).await else { break };
            let keepers = Vec::from_iter(all.iter().map(|it| it.keeper));
            if let Some((_, cut)) = last.take().filter(|it| it.0 == keepers)
                && all.iter().all(|it| it.synced <= cut)
            {
                let state = &mut *self.0.state();
                state.replication.count("archive_cut_found");
                if std::mem::replace(&mut state.archive_cuts.keepers, keepers.clone()) != keepers {
                    state.archive_cuts.unconfirmed.clear();
                }
                state.archive_cuts.unconfirmed.push(cut);
                break;
            }
            last = all.iter().map(|it| it.clock).min().map(|clock| (keepers, clock));
        }
        if rounds > 0 {
            self.0.state().replication.count("archive_cut_sought");
        }
        if self.0.state().archive_cuts.unconfirmed.len() >= MOST_UNCONFIRMED {
            self.confirm_cuts().await;
        }
        PERIOD.max(REST_A_QUESTION * rounds * self.0.state().replication.partition_count())
    }

    pub(super) async fn confirm_cuts(&self) {
        let (keepers, cuts) = {
            let found = &mut self.0.state().archive_cuts;
            (found.keepers.clone(), std::mem::take(&mut found.unconfirmed))
        };
        if !cuts.is_empty()
            && let Some(all) = self.sound(true, FAILOVER / 2).await
            && all.iter().map(|it| it.keeper).eq(keepers)
        {
            let unshipped = &mut self.0.state().archive_cuts.unshipped;
            unshipped.extend(cuts.into_iter().take(MOST_UNSHIPPED - unshipped.len()));
        }
    }

    /// The answer of every partition that the cluster has by the last of them.
    async fn sound(&self, closes: bool, limit: Duration) -> Option<Vec<Sounding>> {
        let (count, deadline) = {
            let state = self.0.state();
            (state.replication.partition_count(), state.now() + limit)
        };
        let ask = |partition| {
            let (rpc, state) = (self.0.expect_response(), &mut *self.0.state());
            let question = ToPrimary::Sound { rpc: rpc.number, closes };
            tell(&mut state.replication, PartitionId(partition), question);
            rpc
        };
        let (asked, mut all) = (Vec::from_iter((0..count).map(ask)), Vec::new());
        self.0.state().nudge();
        for rpc in asked {
            let now = self.0.state().now();
            all.push(postcard::from_bytes(&rpc.response(deadline.max(now) - now).await?).ok()?);
        }
        let state = self.0.state();
        (state.seeks_cuts() && state.partitions_logged() == count).then_some(all)
    }
}
