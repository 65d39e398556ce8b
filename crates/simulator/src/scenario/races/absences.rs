//! A node that is known to be coming back: by a planned restart, or because it is replaying its log.

use std::time::Duration;

use shardline_transaction::replication::CopyState;
use shardline_transaction::replication::timeouts::{ABSENCE, RETURN};

use super::{Cast, PATIENCE, Scenario, WAIT, touch_many_rows};
use crate::Violation;
use crate::rng::{millis, seconds};
use crate::scenario::faults::Fault;
use crate::workload::program::Step;
use crate::world::{Death, HostId, World};

const PLANNED_GRACE: Duration = Duration::from_secs(40);

impl Scenario {
    /// No rows may be copied while the node is expected: `planned-grace` and `replay-grace`. They must be
    /// after the deadline: `replay-deadline`. What is committed meanwhile must outlive one more disk.
    pub(super) async fn await_absentee(&self) -> Result<Option<()>, Violation> {
        let Some([Cast { partition, primary: away, backup, arbiter }]) = self.casts_apart() else {
            return Ok(None);
        };
        let steps = vec![touch_many_rows(partition), Step::Sign(partition)];
        self.transact(backup, partition, steps, WAIT).await;
        let has_rows = |world: &World, host| world.copy_state(host, partition).is_some();
        // One that still has a retired replica needs no copy.
        if self.hosts_but(&[away, backup]).into_iter().any(|it| has_rows(&self.world(), it)) {
            return Ok(None);
        }
        let is_planned = self.rng.chance(0.5);
        if is_planned {
            let plan = self.world().command(away, |node| node.plan_restart(PLANNED_GRACE));
            let Some(Ok(())) = plan else { return Ok(None) };
            let has_role = |world: &World| {
                let at = *world.node(away)?.placements().get(partition.index())?;
                let has_role = at.replicas().any(|it| world.host_of(it) == away);
                has_role.then(|| format!("{away} has not handed over {partition}"))
            };
            self.rush();
            self.wait_out(PLANNED_GRACE / 4, has_role).await?;
        }
        self.world().stop(away, Death::Kill);
        self.rush();
        self.stay_away(away, !is_planned, ABSENCE + seconds(3)).await;

        let others = self.hosts_but(&[away, backup]);
        let is_rebuilt = |world: &World| {
            let states = others.iter().filter_map(|&it| world.copy_state(it, partition));
            states.into_iter().any(|it| matches!(it, CopyState::Backup | CopyState::Primary))
        };
        if is_rebuilt(&self.world()) {
            return Err(Violation::Wrong(format!("rows were copied while {away} was expected")));
        }
        self.rush();
        match self.rng.below(4) {
            0 => {
                self.stay_away(away, !is_planned, if is_planned { PLANNED_GRACE } else { RETURN })
                    .await;
                let began = self.now();
                while !is_rebuilt(&self.world()) {
                    if self.now() - began > PATIENCE {
                        return Err(Violation::Wrong(format!("the grace of {away} never ends")));
                    }
                    self.stay_away(away, !is_planned, seconds(1)).await;
                }
            }
            // It comes back, and catches up from the log.
            1 => {}
            _ => {
                self.sleep_between(millis(0), millis(500)).await;
                let fault = self.rng.pick(&[Fault::EmptyDisk, Fault::Kill]);
                self.inflict(fault, &[self.rng.pick(&[away, backup, arbiter])], millis(100)).await;
            }
        }
        Ok(Some(()))
    }

    /// Replay takes no time here, so this stands in for a replaying node's answers to echo requests.
    async fn stay_away(&self, away: HostId, is_replaying: bool, span: Duration) {
        let (id, until) = (self.world().hosts[away.0].id, self.now() + span);
        while self.now() < until {
            for host in self.hosts_but(&[away]).into_iter().filter(|_| is_replaying) {
                self.world().command(host, |node| node.on_replaying(id));
            }
            self.sleep(millis(500)).await;
        }
    }
}
