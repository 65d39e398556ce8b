//! Sends a function's opening reads all at once, so that together they cost one round trip.
//!
//! A read can go early if it depends only on the arguments and nothing before it can write. Its
//! answer, or its error, is looked at only when its turn comes. If that never comes, all that has
//! happened is that a lock was taken for nothing. That lock, and the time that the read took, can be
//! observed, so the client's own role must have the right to it, even in a `SECURITY DEFINER` function.

use std::cell::RefCell;

use shardline_transaction::Call;
use shardline_value::Result;

use super::compile::Function;
use super::program::FragmentId;
use crate::execute::{Flow, Frame, Run, Stop};

/// The reads of one call that have been sent and not yet looked at.
#[derive(Default)]
pub struct Ahead(RefCell<Vec<(usize, Call)>>);

impl Ahead {
    pub fn send(&self, run: &Run, frame: &Frame, function: &Function) -> Result<()> {
        let reads = function.opening_reads.iter().filter_map(|read| {
            let unit = function.units[read.0].as_ref().ok()?;
            run.require(&unit.needs).and(run.require_of(run.session_role(), &unit.needs)).ok()?;
            let plan = unit.plan.as_ref()?;
            Some((read.0, plan, run.only_remote_partition(frame, plan)?))
        });
        // A lone read gains no round trip, and would take its lock out of the order that was written.
        if reads.clone().count() > 1 {
            for (fragment, plan, partition) in reads {
                self.0.borrow_mut().push((fragment, run.send_ahead(frame, plan, partition)?));
            }
        }
        Ok(())
    }

    pub fn take(&self, fragment: FragmentId) -> Option<Call> {
        let mut calls = self.0.borrow_mut();
        let position = calls.iter().position(|(sent, _)| *sent == fragment.0)?;
        Some(calls.remove(position).1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    /// Waits for the reads whose turn never came, and ignores what they found.
    pub async fn abandon(&self, run: &Run) -> Flow<()> {
        for (_, call) in self.0.take() {
            if let Err(abort @ Stop::Abort(_)) = run.receive(call, 0, &mut |_| Ok(false)).await {
                return Err(abort);
            }
        }
        Ok(())
    }
}
