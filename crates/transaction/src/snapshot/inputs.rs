//! A block that writes can read some spaces as *inputs*: at a cut, and without locks.
//!
//! Those reads are a read-only transaction of their own, whose rows the block uses as it would its client's.
//! They are no part of its place in the serial order, so it may not write those spaces. Only
//! [`Mode::Exists`] still locks the current row, as a foreign key needs.
//!
//! The gateway sends the cut and the spaces ahead of each job. A pin stays with its node, so the job is
//! lost if its partition has moved since the cut.

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_replication::PartitionId;
use shardline_store::Space;

use super::cut::Cut;
use super::pin::SharedPin;
use super::reader::SnapshotUse;
use super::{CutId, Scope};
use crate::coordinator::attempt::Attempt;
use crate::gateway::interactive::Guard;
use crate::ids::Key;
use crate::message::Op;
use crate::participant::branch::Branch;
use crate::{Abort, Catalog, Mode, Txn};

/// What an attempt or a branch reads as inputs just now.
#[derive(Default)]
pub(crate) struct Selection {
    spaces: Rc<[Space]>,
    /// How many [`CurrentRows`] are alive.
    suspensions: u32,
}

impl Selection {
    /// A suspension lets no write through: a trigger could store what was read from the snapshot.
    fn covers(&self, space: Space, mode: Mode) -> bool {
        mode != Mode::Exists
            && (self.suspensions == 0 || !mode.is_read())
            && self.spaces.contains(&space)
    }
}

/// An attempt's part.
pub(crate) struct Inputs {
    snapshot: SnapshotUse,
    catalog: Rc<Catalog>,
    /// What the engine calls the selection.
    label: Rc<str>,
    selection: Selection,
}

/// A branch's part.
pub(crate) struct PinnedInputs(SharedPin, Selection);

/// With the number of suspensions. Since cluster version 6.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct InputSpaces(CutId, Vec<Space>, u32);

/// While it lives, nothing is read as an input.
pub struct CurrentRows<'a>(Option<&'a Txn>);

impl Drop for CurrentRows<'_> {
    fn drop(&mut self) {
        self.0.and_then(|txn| txn.with_selection(|it| it.suspensions -= 1));
    }
}

impl Attempt {
    pub fn cut_of_inputs(&self) -> Option<&Cut> {
        self.rare()?.inputs.as_ref()?.snapshot.cut()
    }
}

impl Branch {
    /// The pin that serves an access, if that is to an input.
    #[inline(always)]
    pub fn input_pin(&self, space: Space, mode: Mode) -> Option<&SharedPin> {
        let PinnedInputs(pin, selection) = self.rare()?.inputs.as_ref()?;
        selection.covers(space, mode).then_some(pin)
    }
}

impl Txn {
    /// For an interactive transaction: gets the cut of its inputs, unless it has that, and returns the
    /// catalog as of then. It keeps its other locks from now on.
    pub async fn catalog_of_inputs(&self) -> Result<Rc<Catalog>, Abort> {
        if let Some(catalog) = self.with_inputs(|it| it.catalog.clone()) {
            return Ok(catalog);
        }
        self.keep_locks()?;
        let mut helper = self.open_helper()?;
        let _guard = Guard(&self.shared, helper.attempt);
        helper.begin_snapshot(&Scope::All).await?;
        let snapshot = helper.with_attempt(|it, _| std::mem::take(&mut it.snapshot))?;
        let (catalog, (label, selection)) = (helper.catalog.clone(), Default::default());
        self.with_attempt(|attempt, node| {
            node.count("inputs_pinned");
            attempt.make_rare().inputs = Some(Inputs { snapshot, catalog, label, selection });
            helper.catalog.clone()
        })
    }

    /// Their layout must be the same in that catalog as in its own.
    pub fn select_inputs(&self, label: Rc<str>, spaces: Rc<[Space]>) -> Result<(), Abort> {
        let map = |version| crate::PartitionMap::of(&self.shared.state().replication, version);
        let version = self.with_inputs(|it| it.catalog.version).ok_or(Abort::Canceled)?;
        if map(version).count() != self.partition_count() {
            return Err(Abort::StaleCatalog);
        }
        self.with_inputs(|it| (it.label, it.selection.spaces) = (label, spaces));
        Ok(())
    }

    /// The last that were selected, if any have been.
    #[inline]
    pub fn inputs(&self) -> Option<(Rc<str>, Rc<[Space]>)> {
        self.here().is_none().then_some(())?;
        self.with_inputs(|it| (it.label.clone(), it.selection.spaces.clone()))
    }

    /// For work that must see the current rows, as a check of a constraint must.
    pub fn suspend_inputs(&self) -> CurrentRows<'_> {
        CurrentRows(self.with_selection(|it| it.suspensions += 1).map(|()| self))
    }

    /// Lifts the innermost suspension, for as long as the result lives.
    pub fn resume_inputs(&self) -> impl Sized + use<'_> {
        let lifted = self.with_selection(|it| {
            let lifted = it.suspensions.min(1);
            it.suspensions -= lifted;
            lifted
        });
        scopeguard::guard(lifted.unwrap_or(0), |it| {
            _ = self.with_selection(|own| own.suspensions += it)
        })
    }

    pub fn is_input(&self, space: Space) -> bool {
        self.with_selection(|it| it.covers(space, Mode::Shared)) == Some(true)
    }

    fn with_inputs<T>(&self, act: impl FnOnce(&mut Inputs) -> T) -> Option<T> {
        self.with_attempt(|it, _| it.rare_mut()?.inputs.as_mut().map(act)).ok()?
    }

    fn with_selection<T>(&self, act: impl FnOnce(&mut Selection) -> T) -> Option<T> {
        match self.here() {
            None => self.with_inputs(|it| act(&mut it.selection)),
            Some(_) => self
                .with_branch(|it| it.rare_mut()?.inputs.as_mut().map(|it| act(&mut it.1)))
                .ok()?,
        }
    }

    /// For an interactive transaction that is about to send a job.
    pub(crate) fn send_inputs_to(&self, partition: PartitionId) {
        _ = self.with_attempt(|attempt, _| {
            let Inputs { snapshot, selection, .. } = attempt.rare()?.inputs.as_ref()?;
            let spaces =
                InputSpaces(snapshot.cut()?.id, selection.spaces.to_vec(), selection.suspensions);
            attempt.queue(partition, Op::ReadInputs(Box::new(spaces)));
            Some(())
        });
    }

    /// In each partition: see `Op::ReadInputs`.
    pub(crate) fn read_inputs(&self, inputs: InputSpaces) -> Result<(), Abort> {
        let InputSpaces(cut, spaces, suspensions) = inputs;
        let (here, is_wanted) = (self.partition(), !spaces.is_empty());
        let pin = self.shared.state().cuts.member.pin(cut, here).cloned();
        self.with_branch(|branch| {
            let is_written = |&space: &Space| {
                let (from, to) = (Key::new(space, &[]), Key::end(space, None));
                branch.writes.keys_in(&from, &to).next().is_some()
            };
            if spaces.iter().any(is_written) {
                return Err(Abort::WroteInput);
            } else if is_wanted && pin.is_none() {
                return Err(Abort::Lost(here));
            }
            let selection = Selection { spaces: spaces.into(), suspensions };
            branch.make_rare().inputs = pin.map(|pin| PinnedInputs(pin, selection));
            Ok(())
        })?
    }
}
