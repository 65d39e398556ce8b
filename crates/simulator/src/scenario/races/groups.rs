//! Something comes between the steps of those who share a hot row.

use futures::future::join_all;

use super::deposed::COUNTER_PARTITION;
use super::{Cast, LOOK, OWN_SLOT, Scenario, TOUCH, WAIT, at};
use crate::workload::program::{Step, Write};
use crate::world::Effect;

impl Scenario {
    /// While a group's numbers are on their way, another transaction enters a later one in a ledger
    /// that the members have yet to lock: `group-numbers-spoilt`.
    pub(super) async fn post_behind_group(&self) -> Option<()> {
        let counter = self.cast(COUNTER_PARTITION, self.any_host())?.primary;
        let [agent, other] = self.casts_apart()?;
        [agent.primary, agent.backup].iter().all(|&it| it != counter).then_some(())?;
        let post = Step::Post { ledger: agent.partition, defers: false, drawn_before: 0 };
        let append = at(agent.partition, Step::Write(OWN_SLOT, Write::Append));
        let steps = vec![append, Step::Reserve(1), post.clone(), Step::Sign(other.partition)];
        let members =
            join_all((0..8).map(|_| self.submit(agent.primary, agent.partition, steps.clone())));
        self.await_step_on(agent.primary, "drawn_for_group").await?;
        self.block(&[counter], &[agent.primary], Effect::Parks);
        self.sleep(self.moment()).await;
        let late = vec![post, Step::Sign(other.partition)];
        self.transact(other.primary, other.partition, late, 8 * self.moment()).await;
        self.unblock(&[counter], &[agent.primary]);
        futures::future::select(members, Box::pin(self.sleep(WAIT))).await;
        Some(())
    }

    /// A block has stamped a row in a partition that did not coordinate it, and that has yet to hear of its
    /// commit. Another block then stamps the row, and commits there.
    pub(super) async fn overtake_assignment(&self) -> Option<()> {
        let [home, hot] = self.casts_apart()?;
        let crowd =
            vec![at(hot.partition, TOUCH), at(home.partition, LOOK), Step::Sign(home.partition)];
        let crowd =
            join_all((0..8).map(|_| self.submit(hot.primary, hot.partition, crowd.clone())));
        futures::future::select(crowd, Box::pin(self.sleep(WAIT))).await;
        let stamp = |cast: Cast| Step::stamp((cast.partition, OWN_SLOT), 0);
        let first = vec![vec![stamp(home), stamp(hot)], vec![Step::Sign(home.partition)]];
        let first = self.submit_block(home.primary, first);
        self.await_step_on(home.primary, "commit_across_partitions").await?;
        self.block(&[home.primary], &[hot.primary], Effect::Parks);
        self.within(8 * self.moment(), first).await?;
        let second =
            self.submit_block(hot.primary, vec![vec![stamp(hot)], vec![Step::Sign(hot.partition)]]);
        self.sleep(8 * self.moment()).await;
        self.unblock(&[home.primary], &[hot.primary]);
        self.within(WAIT, second).await?;
        self.transact(hot.primary, hot.partition, vec![at(hot.partition, LOOK)], WAIT)
            .await
            .map(drop)
    }
}
