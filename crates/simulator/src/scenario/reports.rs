//! Long reads, with locks or without, and moves must not starve each other, however many partitions are moving.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use shardline_transaction::PartitionId;
use shardline_transaction::replication::MemberState;

use super::faults::Fault;
use super::{PATIENCE, Scenario};
use crate::Violation::{self, Stuck};
use crate::rng::{millis, seconds};
use crate::workload::program::{Step, Table};
use crate::world::HostId;

/// How long a report takes between fixing its instant and reading.
const SCAN: Duration = millis(400);
/// It may be begun again once, because its home has moved.
const LIMIT: Duration = seconds(1);

/// Runs overlapping reports while a node returns, and while a cluster of this size is doubled.
pub fn reports_during_moves(nodes: usize, seed: u64) -> Result<(), Violation> {
    let scenario = Scenario::of_large_cluster(nodes, seed);
    scenario.world().parameters.sync = millis(8);
    scenario.play(async {
        scenario.bootstrap(&(0..nodes).collect::<Vec<_>>()).await?;
        scenario.inflict(Fault::Kill, &[HostId(nodes - 1)], seconds(2)).await;
        scenario.report_until_whole("a return").await?;
        (0..nodes).for_each(|_| scenario.add_node());
        scenario.report_until_whole("a doubling").await?;
        scenario.heal().await
    })
}

/// A report's runner is lost for good, and a node that it has left views on is then drained.
pub fn report_orphaned(nodes: usize, seed: u64) -> Result<(), Violation> {
    // The more partitions a report spans, the less often its views ask after it.
    let scenario = Scenario::of_large_cluster(8 * nodes, seed);
    scenario.play(async {
        scenario.bootstrap(&(0..nodes).collect::<Vec<_>>()).await?;
        let home = PartitionId(1);
        let primary = scenario.world().nodes().next().map(|node| node.placements()[home.index()]);
        let runner = scenario.world().host_of(primary.expect("there is a node").primary);
        scenario.transact(runner, home, vec![Step::Freeze, Step::Sleep(PATIENCE)], SCAN).await;
        scenario.lose(&[runner]);
        scenario.declare(runner, MemberState::Lost).await?;
        let stranger = HostId((runner.0 + nodes / 2) % nodes);
        scenario.reach_state(stranger, MemberState::Draining, PATIENCE).await
    })
}

impl Scenario {
    async fn report_until_whole(&self, trouble: &str) -> Result<(), Violation> {
        let (since, is_over) = (self.now(), Cell::new(false));
        let moves = async {
            let whole = self.until_whole(PATIENCE).await;
            is_over.set(true);
            whole
        };
        let partitions = self.workload.repertoire.partitions;
        let report = self.workload.repertoire.everywhere(&[Step::Read(Table::Accounts, 0)]);
        let reporter = async |(gateway, first): (HostId, Step)| {
            while !is_over.get() {
                self.sleep_between(millis(10), SCAN).await;
                let home = PartitionId(self.rng.within(0..=partitions - 1));
                let steps = vec![first.clone(), Step::Sleep(SCAN), report.clone()];
                self.transact(gateway, home, steps, PATIENCE).await?;
            }
            Some(())
        };
        let kinds =
            [(HostId(0), Step::Freeze), (HostId(1), Step::Freeze), (HostId(2), report.clone())];
        let (whole, reports) = join(moves, join_all(kinds.map(reporter))).await;
        tracing::info!("{trouble} took {:?}", self.now() - since);
        whole?;
        reports.into_iter().collect::<Option<()>>().ok_or(Stuck("a report never ended".into()))?;
        self.check_service(trouble, since, &[], LIMIT)
    }
}
