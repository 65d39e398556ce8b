//! Commits whose timestamps must keep within bounds, and which reach the oracle late and together.

use shardline_transaction::PartitionId;
use shardline_transaction::feed::Width;

use super::{LOOK, Scenario, TOUCH, WAIT, at};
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

    /// A slow writer has its ticket. Another is then acknowledged by nodes whose clocks it cannot hear,
    /// and a reader of its row comes between the two: `ticket-marks` and `ticket-votes`.
    pub(super) async fn read_between_tickets(&self) -> Option<()> {
        let oracle = self.cast(PartitionId::SYSTEM, self.any_host())?;
        let apart = [oracle.primary, oracle.backup];
        let [home, other] =
            std::iter::repeat_with(|| self.casts_apart::<2>()).take(20).flatten().find(|all| {
                all.iter().all(|it| !apart.contains(&it.primary) && !apart.contains(&it.backup))
            })?;
        let row = self.rng.pick(&[home, other]);
        let (delay, sign) = (Step::Sleep(48 * self.moment()), Step::Sign(home.partition));
        let steps = vec![delay, Step::Defer(row.partition, vec![TOUCH]), sign.clone()];
        let slow = self.submit(home.primary, home.partition, steps);
        self.sleep(self.moment()).await;
        self.transact(home.primary, home.partition, vec![sign], WAIT).await?;
        let rest = self.hosts_but(&apart);
        self.block(&apart, &rest, Effect::Parks);
        let sign = Step::Sign(oracle.partition);
        self.transact(oracle.primary, oracle.partition, vec![sign], WAIT).await?;
        self.transact(row.primary, row.partition, vec![at(row.partition, LOOK)], WAIT).await?;
        self.sleep(56 * self.moment()).await;
        self.unblock(&apart, &rest);
        self.within(WAIT, slow).await.map(drop)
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
