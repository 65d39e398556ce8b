//! Aims one fault or move at a time at each step of a cut.
//!
//! Most of its rules matter only when one node is a little out of step with the others. So besides
//! outages there are delays that are too short for a failover, but long enough for a pause to time out.

use std::time::Duration;

use strum::VariantArray;

use super::Scenario;
use super::commit_steps::Blow;
use super::plan::Theme;
use crate::Violation;
use crate::rng::millis;
use crate::world::{Effect, HostId};

/// The events that nodes count, in the order of the protocol.
const STEPS: &[&str] = &[
    "abort_for_snapshot",
    "cut_begun",
    "paused_for_cut",
    "commit_paused",
    "commit_ticketed_for_cut",
    "pins_kept",
    "cut",
    "snapshot",
    "writer_undecided_at_cut",
];

const ROUNDS: u32 = 8;

#[derive(Clone, Copy, Debug, VariantArray)]
enum Trouble {
    Outage,
    /// It does not run for a while.
    Nap,
    /// What it sends to one host is held up for a while, or what it hears from one.
    SendsLate,
    HearsLate,
    /// What it sends to one host is held up until it has had a nap, so that it cannot time out.
    SendsLateAndNaps,
    /// A node is added or drained.
    Move,
}

impl Scenario {
    pub(super) async fn interrupt_cuts(&self) -> Result<(), Violation> {
        for _ in 0..ROUNDS {
            self.copy_disks();
            self.world().rush(60);
            self.sleep_between(self.moment(), 6 * self.moment()).await;
            let (step, trouble) = (self.rng.pick(STEPS), self.rng.pick(Trouble::VARIANTS));
            if let Some(host) = self.await_step(step).await {
                let victim = if self.rng.chance(0.75) { host } else { self.any_host() };
                tracing::info!("fault: {trouble:?} of {victim}, after {step} on {host}");
                self.count("step interrupted");
                self.world().rush(60);
                self.trouble(victim, trouble).await?;
            }
            self.recover().await?;
        }
        Ok(())
    }

    async fn trouble(&self, victim: HostId, trouble: Trouble) -> Result<(), Violation> {
        let one = [self.rng.pick(&self.hosts_but(&[victim]))];
        let span = self.rng.span(millis(5), millis(200));
        let hold = |from: &[HostId], to: &[HostId], span: Duration| {
            self.obstruct(from, to, Effect::Holds, self.now() + span);
        };
        match trouble {
            Trouble::Outage => self.strike(victim, self.rng.pick(Blow::VARIANTS)).await,
            Trouble::Nap => self.world().pause(victim, span),
            Trouble::SendsLate => hold(&[victim], &one, span),
            Trouble::HearsLate => hold(&one, &[victim], span),
            Trouble::SendsLateAndNaps => {
                hold(&[victim], &one, span.saturating_sub(self.moment()));
                self.world().pause(victim, span);
            }
            Trouble::Move if self.hosts_but(&[]).len() > 3 => {
                self.change_member(Theme::Calm).await?
            }
            Trouble::Move => self.add_node(),
        }
        self.sleep(span).await;
        Ok(())
    }
}
