//! Clients that outlast a change of the cluster.

use std::cell::Cell;

use futures::future::{join, join_all};
use shardline_transaction::PartitionId;
use shardline_transaction::replication::MemberState;

use super::{DROPS, LOOK, OWN_SLOT, PATIENCE, Scenario, TOUCH, at};
use crate::Violation;
use crate::rng::{millis, seconds};
use crate::workload::program::{Step, Table, Write};

impl Scenario {
    /// Interactive transactions overlap without a gap while a new node is given partitions. So a move
    /// that has outwaited the older ones always finds younger ones: `move-spares-blocks`.
    pub(super) async fn move_under_blocks(&self) -> Result<(), Violation> {
        let is_over = Cell::new(false);
        let read = vec![self.workload.repertoire.everywhere(&[LOOK])];
        let client = async |gateway| {
            while !is_over.get() {
                let think = vec![Step::Sleep(self.rng.span(millis(80), millis(200)))];
                let block = self.submit_block(gateway, vec![read.clone(), think, read.clone()]);
                self.within(PATIENCE, block).await;
            }
        };
        let moves = async {
            self.add_node();
            let whole = self.until_whole(PATIENCE).await;
            is_over.set(true);
            whole
        };
        join(join_all(self.hosts_but(&[]).into_iter().map(client)), moves).await.1?;
        self.check_no_block_cut_off()
    }

    /// Blocks that have read and written are open while their partitions move, and others want their rows.
    /// A node may be restarted just as it has taken them up: `carried-locks`, `carried-writes`.
    pub(super) async fn move_with_blocks(&self) -> Result<(), Violation> {
        let is_over = Cell::new(false);
        let repertoire = &self.workload.repertoire;
        let client = async |(gateway, slot)| {
            while !is_over.get() {
                let write = repertoire.everywhere(&[LOOK, Step::Write(slot, Write::Add(0))]);
                let think = Step::Sleep(self.rng.span(millis(150), millis(300)));
                let read = repertoire.everywhere(&[LOOK, Step::Read(Table::Accounts, slot)]);
                let parts =
                    vec![vec![write], vec![think], vec![read, Step::Sign(PartitionId::SYSTEM)]];
                if self.within(PATIENCE, self.submit_block(gateway, parts)).await.is_none() {
                    // A gateway that is down drops the block at once, so no time would ever pass.
                    self.count("block sent to a gateway that is down");
                    self.sleep(millis(10)).await;
                }
            }
        };
        let moves = async {
            self.add_node();
            for _ in 0..3 {
                let Some(host) = self.await_step("carried_branches_put_down").await else { break };
                if self.rng.chance(0.2) {
                    self.bounce(host).await;
                    break;
                }
                let is_there =
                    |it: &PartitionId| self.cast(*it, host).is_some_and(|it| it.primary == host);
                for moved in (0..repertoire.partitions).map(PartitionId).filter(is_there).take(3) {
                    _ = self.submit(host, moved, vec![at(moved, TOUCH), Step::Sign(moved)]);
                }
            }
            let whole = self.until_whole(PATIENCE).await;
            is_over.set(true);
            whole
        };
        let clients = self.hosts_but(&[]).into_iter().zip([OWN_SLOT + 1, OWN_SLOT + 2]);
        join(join_all(clients.map(client)), moves).await.1
    }

    /// A gateway misses a reply, is paused, and is declared lost. It sends its request again only when
    /// so many others have restarted that no record names it any more: `merged-tombstones`.
    pub(super) async fn wake_forgotten_gateway(&self) -> Result<(), Violation> {
        let (gateway, sign) = (self.any_host(), vec![Step::Sign(PartitionId::SYSTEM)]);
        let others = self.hosts_but(&[gateway]);
        self.block(&others, &[gateway], DROPS);
        self.transact(gateway, PartitionId::SYSTEM, sign.clone(), 3 * self.moment()).await;
        self.freeze(gateway);
        self.world().hosts[gateway.0].gone = true;
        self.declare(gateway, MemberState::Lost).await?;
        // Each restart leaves a tombstone for every gateway, after two sweeps. A third merges them.
        for restarts in [1, 6] {
            for _ in 0..restarts {
                for &other in &others {
                    self.transact(other, PartitionId::SYSTEM, sign.clone(), PATIENCE).await;
                }
                self.blackout(millis(100)).await;
            }
            self.sleep(seconds(35)).await;
        }
        self.unblock(&others, &[gateway]);
        self.world().resume(gateway);
        self.sleep(seconds(2)).await;
        self.lose(&[gateway]);
        Ok(())
    }
}
