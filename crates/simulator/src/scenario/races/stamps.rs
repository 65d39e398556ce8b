//! Commits whose timestamps must keep within bounds, and which reach the oracle late and together.

use shardline_transaction::PartitionId;
use shardline_transaction::feed::Width;

use super::{Scenario, WAIT, at};
use crate::workload::feed::Published;
use crate::workload::program::Step;
use crate::world::Effect;

impl Scenario {
    pub(super) async fn delay_stamps(&self) -> Option<()> {
        self.stamp_wide_commits_together().await?;
        self.stamp_after_deadline().await
    }

    /// Each has one event too many for a microsecond, if all its branches are counted:
    /// `events-reported`, `few-events-counted` and `wide-stamps-apart`.
    async fn stamp_wide_commits_together(&self) -> Option<()> {
        let [home, other] = self.casts_apart()?;
        let oracle = self.cast(PartitionId::SYSTEM, home.primary)?.primary;
        let steps = || {
            let (all, remote) = (Width::default().most_events() as u32, self.rng.pick(&[1, 2000]));
            let fill = |partition, count| at(partition, Step::Publish(Published::Filler, count));
            let sign = Step::Sign(home.partition);
            vec![fill(home.partition, all - remote), fill(other.partition, remote), sign]
        };
        // A node has one request for stamps under way at a time, so the others queue behind this one's.
        _ = self.submit(home.primary, home.partition, vec![Step::Sign(home.partition)]);
        self.block(&[oracle], &[home.primary], Effect::Parks);
        let wholes = [(); 2].map(|()| self.submit(home.primary, home.partition, steps()));
        let block =
            self.submit_block(home.primary, steps().into_iter().map(|it| vec![it]).collect());
        self.sleep(16 * self.moment()).await;
        self.unblock(&[oracle], &[home.primary]);
        for whole in wholes {
            self.within(WAIT, whole).await?;
        }
        self.within(WAIT, block).await
    }

    /// `commit-deadline` and `deadline-handed-over`.
    async fn stamp_after_deadline(&self) -> Option<()> {
        let [home, gateway] = self.casts_apart()?;
        let steps = || {
            let span = self.rng.span(self.moment() / 8, 8 * self.moment());
            let (alter, sign) = (Step::Alter { truncate: false }, Step::Sign(home.partition));
            let delay = Step::Sleep(4 * self.moment());
            vec![Step::ReadCatalog, alter, Step::CommitWithin(span, home.partition), delay, sign]
        };
        self.transact(gateway.primary, home.partition, steps(), WAIT).await?;
        let parts = steps().into_iter().map(|it| vec![it]).collect();
        self.within(WAIT, self.submit_block(gateway.primary, parts)).await
    }
}
