//! Sends a function's opening reads all at once, so that together they cost one round trip.
//!
//! A read can go early if it depends only on the arguments and nothing before it can write. Its
//! answer, or its error, is looked at only when its turn comes. If that never comes, all that has
//! happened is that a lock was taken for nothing. That lock, and the time that the read took, can be
//! observed, so the client's own role must have the right to it, even in a `SECURITY DEFINER` function.

use shardline_transaction::Call;
use shardline_value::Result;

use crate::execute::{Flow, Frame, Run, Stop};
use crate::plpgsql::Function;

/// The reads of one call that have been sent and not yet looked at.
#[derive(Default)]
pub struct Ahead(Vec<(usize, Call)>);

impl Ahead {
    pub fn send(&mut self, run: &Run, frame: &Frame, function: &Function) -> Result<()> {
        let reads = function.opening_reads.iter().filter_map(|read| {
            let unit = function.units[read.0].as_ref().ok()?;
            run.require(&unit.needs).and(run.require_of(run.session_role(), &unit.needs)).ok()?;
            let plan = unit.plan.as_ref()?;
            Some((read.0, plan, run.only_remote_partition(frame, plan)?))
        });
        // A lone read gains no round trip, and would take its lock out of the order that was written.
        if reads.clone().count() > 1 {
            for (fragment, plan, partition) in reads {
                self.0.push((fragment, run.send_ahead(frame, plan, partition)?));
            }
        }
        Ok(())
    }

    pub fn take(&mut self, fragment: u32) -> Option<Call> {
        let position = self.0.iter().position(|(sent, _)| *sent == fragment as usize)?;
        Some(self.0.remove(position).1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Waits for the reads whose turn never came, and ignores what they found.
    pub async fn abandon(&mut self, run: &Run) -> Flow<()> {
        for (_, call) in std::mem::take(&mut self.0) {
            if let Err(abort @ Stop::Abort(_)) = run.receive(call, 0, &mut |_| Ok(false)).await {
                return Err(abort);
            }
        }
        Ok(())
    }
}
