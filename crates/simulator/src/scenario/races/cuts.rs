//! A writer of two partitions commits while a cut is being made of them.

use shardline_transaction::PartitionId;
use shardline_transaction::feed::Span;

use super::{LOOK, OWN_SLOT, Scenario, TOUCH, at};
use crate::rng::millis;
use crate::workload::feed::Published;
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

    /// The oracle has stamped a writer before the cut, and its answer comes between the two reads:
    /// `oracle-undecided`.
    pub(super) async fn cut_behind_stamp(&self) -> Option<()> {
        let oracle = [self.cast(PartitionId::SYSTEM, self.any_host())?.primary];
        let casts @ [early, _, decider] = self.casts_away_from(&oracle)?;
        let [first, second, home] = casts.map(|cast| cast.partition);
        self.block(&oracle, &[decider.primary], Effect::Parks);
        let mut steps = write_both([first, second], home);
        steps.insert(0, at(home, Step::Publish(Published::Filler, Span::MOST_EVENTS)));
        _ = self.submit(decider.primary, home, steps);
        self.await_step_on(decider.primary, "stamps_fetched").await?;
        self.sleep(self.moment()).await;

        let report =
            vec![Step::Freeze, at(first, LOOK), Step::Sleep(millis(200)), at(second, LOOK)];
        _ = self.submit(early.primary, first, report);
        self.await_step_on(early.primary, "snapshot").await?;
        self.sleep_between(2 * self.moment(), 2 * self.moment() + millis(100)).await;
        self.unblock(&oracle, &[decider.primary]);
        self.sleep(millis(300)).await;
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
