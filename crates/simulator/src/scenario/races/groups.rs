//! Something comes between the steps of a last agent's group.

use futures::future::join_all;

use super::deposed::COUNTER_PARTITION;
use super::{OWN_SLOT, Scenario, WAIT, at};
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
}
