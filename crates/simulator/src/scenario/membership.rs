//! An operator who adds, drains, removes and gives up on nodes, as the `cluster` commands do.

use shardline_transaction::replication::{MemberState, Refusal, Status};

use super::plan::Theme;
use super::{PATIENCE, Plan, Scenario};
use crate::Violation::{self, Stuck};
use crate::rng::{millis, seconds};
use crate::world::{Death, HostId, World};

const MAX_HOSTS: usize = 9;

impl Scenario {
    /// Changes members while faults go on, so a change may not get done.
    pub(super) async fn change_members(&self, plan: &Plan) {
        for _ in 0..plan.membership_changes {
            self.sleep_between(millis(10), plan.fault_span).await;
            let _ = self.change_member(plan.theme).await;
        }
    }

    pub(super) async fn change_member(&self, theme: Theme) -> Result<(), Violation> {
        let host = self.any_host();
        let (present, machines_left) = {
            let world = self.world();
            (world.present().len(), world.machines_without(&[host]))
        };
        if present == 1 || present < MAX_HOSTS && self.rng.chance(0.4) {
            self.add_node();
            return Ok(());
        }
        if theme != Theme::Calm && machines_left > 1 && self.rng.chance(0.3) {
            if self.redundant.replace(false) {
                self.lose(&[host]);
                self.declare(host, MemberState::Lost).await?;
            }
            return Ok(());
        }
        self.drain(host, theme).await
    }

    pub(super) fn add_node(&self) {
        let shared = self.any_host();
        let mut world = self.world();
        let shared = world.hosts[shared.0].machine;
        let fresh = world.hosts.iter().map(|host| host.machine + 1).max().unwrap_or(0);
        let host = world.add_host(if self.rng.chance(0.2) { shared } else { fresh });
        tracing::info!("operator: adds {host}");
        world.counts.add("node added");
        world.start(host);
    }

    async fn drain(&self, host: HostId, theme: Theme) -> Result<(), Violation> {
        let patience = if theme == Theme::Calm { PATIENCE } else { seconds(8) };
        let mut state = MemberState::Draining;
        if self.machines_known_without(host) < 2 {
            state = MemberState::Removing;
            // The cluster may be about to have one copy, so no disk may be lost or grow old.
            self.until_whole(patience).await?;
            self.draining_to_one.set(true);
            self.redundant.set(false);
            self.old_disks.borrow_mut().clear();
        }
        let mut result = self.reach_state(host, state, patience).await;
        if result.is_ok() && self.rng.chance(0.6) {
            result = self.reach_state(host, MemberState::Removed, patience).await;
            self.world().hosts[host.0].gone = result.is_ok();
            self.count(if result.is_ok() { "node removed" } else { "removal given up" });
        }
        // Unless it is gone, this makes it active again: a rolling restart, or a change of mind.
        self.world().stop(host, Death::Kill);
        self.sleep_between(millis(1), seconds(1)).await;
        self.world().start(host);
        self.draining_to_one.set(false);
        result
    }

    /// The other machines whose nodes every node knows to be active.
    fn machines_known_without(&self, host: HostId) -> usize {
        let world = self.world();
        let statuses = world.statuses();
        let is_known = |other| {
            statuses
                .iter()
                .all(|status| state_in(status, &world, other) == Some(MemberState::Active))
        };
        let mut uncounted = world.present();
        uncounted.retain(|&other| other == host || !is_known(other));
        world.machines_without(&uncounted)
    }

    /// Sets a member's state, and waits until all agree on it and the cluster is whole without it.
    pub(super) async fn reach_state(
        &self,
        host: HostId,
        state: MemberState,
        patience: std::time::Duration,
    ) -> Result<(), Violation> {
        let through = self.any_host();
        let id = self.world().hosts[host.0].id;
        tracing::info!("operator: tells {through} that {host} is {state:?}");
        let answer = self.world().command(through, |node| node.set_member_state(id, state));
        answer
            .ok_or_else(|| Stuck(format!("{through} is down")))?
            .map_err(|refusal| Stuck(refusal.to_string()))?;
        self.rush();
        let unfinished = |world: &World| {
            let statuses = world.statuses();
            let mut complaints = Status::problems(&statuses);
            if statuses.len() < world.present().len() {
                complaints.push("a node is down".into());
            }
            if !statuses.iter().all(|status| state_in(status, world, host) == Some(state)) {
                complaints.push("not all nodes know it".into());
            }
            (!complaints.is_empty()).then(|| format!("{host} is not {state:?}: {complaints:?}"))
        };
        self.wait_out(patience, unfinished).await
    }

    pub(super) fn lose(&self, hosts: &[HostId]) {
        tracing::info!("fault: {hosts:?} lost for good");
        let mut world = self.world();
        for &host in hosts {
            world.stop(host, Death::PowerLoss);
            world.hosts[host.0].gone = true;
            world.counts.add("node lost for good");
        }
    }

    /// Tells every node that a host is gone, until each has heard it. A node that is down is told
    /// when it returns.
    pub(super) async fn declare(&self, host: HostId, state: MemberState) -> Result<(), Violation> {
        self.sleep_between(millis(10), seconds(2)).await;
        let (id, began) = (self.world().hosts[host.0].id, self.now());
        tracing::info!("operator: tells everyone that {host} is {state:?}");
        self.declared.borrow_mut().insert(host, state);
        while self.now() < began + PATIENCE {
            let present = self.world().present();
            let tell = |other| self.world().command(other, |node| node.set_member_state(id, state));
            let answers: Vec<_> = present.into_iter().map(tell).collect();
            // A node that was lost just after it joined may never have been a member.
            if answers.iter().all(|answer| matches!(answer, Some(Ok(()))))
                || answers.iter().all(|answer| matches!(answer, Some(Err(Refusal::NoSuchNode))))
            {
                return Ok(());
            }
            self.sleep(millis(500)).await;
        }
        Err(Stuck(format!("not every node could be told that {host} is {state:?}")))
    }
}

fn state_in(status: &Status, world: &World, host: HostId) -> Option<MemberState> {
    let member = status.members.iter().find(|it| it.profile.id() == world.hosts[host.0].id)?;
    Some(member.state)
}
