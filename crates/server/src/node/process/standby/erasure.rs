//! A standby's part in its original's `CHECKPOINT`, which leaves its clock in every archived partition.
//!
//! Once the rows have such a mark, they lack all that it has erased. The log then goes on in new files, all that
//! it has is checkpointed there, and the old files are deleted.

use anyhow::Result;
use shardline_transaction::erased_at;
use shardline_wal::Renewal;

use super::store::Store;

/// For the latest mark that the rows had when it began.
#[derive(Clone, Copy)]
pub(super) struct Erasure {
    mark: u64,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    /// Records that were fetched together are kept together. All up to this clock must have been applied.
    Applying(u64),
    AwaitsNewFile,
    /// The log's writes after so many are in the new files.
    Rewriting(u64),
}

impl Store {
    /// Returns how many of the log's writes must be made needless.
    pub(super) fn advance_erasure(&mut self, free: u64) -> Result<u64> {
        let Some(Erasure { mark, stage }) = self.erasure else {
            let mark = self.draft.rows().map(|(_, rows)| erased_at(rows)).max();
            let stage = Stage::Applying(self.state.fetched.point.clock);
            self.erasure = mark.filter(|&it| it > self.erased).map(|mark| Erasure { mark, stage });
            return Ok(0);
        };
        let stage = match (stage, self.log.files.renewal()) {
            (Stage::Applying(clock), _) if self.state.applied.clock < clock => stage,
            (Stage::Applying(_), _) if !self.has_disk_for(0, free) => stage,
            (Stage::Applying(_), _) | (_, None) => {
                self.log.files.begin_renewal();
                Stage::AwaitsNewFile
            }
            (_, Some(Renewal::AwaitsNewFile)) => self.commit().map(|()| stage)?,
            (Stage::AwaitsNewFile, _) => Stage::Rewriting(self.draft.writes()),
            (Stage::Rewriting(_), Some(Renewal::HasOldFiles)) => stage,
            (Stage::Rewriting(_), Some(Renewal::Done)) => {
                (self.erased, self.erasure) = (mark, None);
                self.commit()?;
                tracing::info!("erased what the original's CHECKPOINT has");
                return Ok(0);
            }
        };
        self.erasure = Some(Erasure { mark, stage });
        Ok(if let Stage::Rewriting(old) = stage { old } else { 0 })
    }
}
