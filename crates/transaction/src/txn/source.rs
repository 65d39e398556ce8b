//! Where a job finds the rows of its partition.

use shardline_store::{Rows, Space};

use crate::participant::writes::Writes;
use crate::snapshot::pin::SharedPin;
use crate::{Abort, Engine, Mode, Txn};

pub(crate) enum RowSource {
    /// The partition's current rows, which are read under locks.
    Primary,
    /// Its rows as of a cut. They need no locks, and cannot be written.
    Snapshot(SharedPin),
    /// A last agent's copy of the rows that the first run has locked; see `last_agent::rerun`.
    Copy,
}

impl Txn {
    /// The source for an access in this mode.
    pub(crate) fn source(&self, space: Space, mode: Mode) -> Result<RowSource, Abort> {
        if self.is_shadow() {
            return Ok(RowSource::Copy);
        }
        let pin = self.with_branch(|branch| match branch.input_pin(space, mode) {
            Some(pin) => Some((pin.clone(), Abort::WroteInput)),
            None => Some((branch.pin()?, Abort::Mispredicted)),
        })?;
        match pin {
            None => Ok(RowSource::Primary),
            Some((pin, _)) if mode.is_read() => Ok(RowSource::Snapshot(pin)),
            Some((_, refusal)) => Err(refusal),
        }
    }

    /// Runs `act` on this job's writes, be they a branch's or a shadow's.
    pub(crate) fn with_writes<T>(&self, act: impl FnOnce(&mut Writes) -> T) -> Result<T, Abort> {
        match self.is_shadow() {
            true => self.with_shadow(|shadow| act(&mut shadow.writes)),
            false => self.with_branch(|branch| act(&mut branch.writes)),
        }
    }

    /// The same, with the committed rows beneath them.
    #[inline]
    pub(crate) fn with_rows<T>(
        &self,
        act: impl FnOnce(&Writes, &Rows, &dyn Engine) -> T,
    ) -> Result<T, Abort> {
        self.note_observation();
        match self.is_shadow() {
            true => self.with_shadow(|it| act(&it.writes, &it.rows, &*self.shared.state().engine)),
            false => self.with_engine(|primary, replication, engine| {
                act(&primary.branches[&self.attempt].writes, primary.rows(replication), engine)
            }),
        }
    }
}
