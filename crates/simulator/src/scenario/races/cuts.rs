//! A writer of two partitions commits while a cut is being made of them.

use shardline_transaction::PartitionId;

use super::{LOOK, OWN_SLOT, Scenario, TOUCH, at};
use crate::rng::millis;
use crate::workload::program::{Step, Table, Write};
use crate::world::Effect;

/// Each partition prepares as soon as its work arrives.
fn write_both([first, second]: [PartitionId; 2], home: PartitionId) -> Vec<Step> {
    vec![Step::Defer(first, vec![TOUCH]), Step::Defer(second, vec![TOUCH]), Step::Sign(home)]
}

impl Scenario {
    /// One partition is pinned before the writer has its votes, and the other after. The cut is of
    /// those two alone, and the writer's coordinator is in neither: `pause-participants`.
    pub(super) async fn commit_between_pauses(&self) -> Option<()> {
        let casts @ [early, late, outside] = self.casts_apart()?;
        let [first, second, home] = casts.map(|cast| cast.partition);
        // A reader that meets a lock is run again on a cut of the partitions that it has visited.
        let lock = at(second, Step::Write(OWN_SLOT, Write::Append));
        _ = self.submit(
            late.primary,
            second,
            vec![lock, Step::Sleep(millis(200)), Step::Sign(second)],
        );
        self.sleep(self.moment()).await;
        let locked = Step::Read(Table::Lists, OWN_SLOT);
        let read = Step::Visit(vec![(first, vec![LOOK]), (second, vec![LOOK, locked])]);
        _ = self.submit(early.primary, first, vec![read]);

        let leader = self.await_step("cut_begun").await?;
        self.block(&[leader], &[late.primary], Effect::Parks);
        _ = self.submit(outside.primary, home, write_both([first, second], home));
        self.sleep_between(2 * self.moment(), 5 * self.moment()).await;
        Some(())
    }

    /// The coordinator sleeps through the cut, for which one participant has prepared and the other
    /// has not. It then decides, with a stamp that the cut knows nothing of: `last-stamp`.
    pub(super) async fn decide_after_missing_cut(&self) -> Option<()> {
        let casts @ [early, late, decider] = self.casts_apart()?;
        let [first, second, home] = casts.map(|cast| cast.partition);
        self.block(&[decider.primary], &[late.primary], Effect::Parks);
        _ = self.submit(decider.primary, home, write_both([first, second], home));
        self.sleep(2 * self.moment()).await;
        self.freeze(decider.primary);

        let report =
            vec![Step::Freeze, Step::Sleep(millis(200)), at(first, LOOK), at(second, LOOK)];
        _ = self.submit(early.primary, first, report);
        self.await_step_on(early.primary, "snapshot").await?;
        self.unblock(&[decider.primary], &[late.primary]);
        self.sleep(2 * self.moment()).await;
        Some(())
    }
}
