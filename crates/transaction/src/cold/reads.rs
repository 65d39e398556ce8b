//! Waiting for work on files, which runs off the shard's thread.

use std::task::Waker;

use rustc_hash::FxHashMap;
use shardline_replication::runs::{Done, FileError, Work};
use shardline_replication::{PartitionId, WorkId};
use shardline_store::Run;

use crate::ids::{Key, Row};
use crate::state::{Shared, State};
use crate::timeouts::POLL;
use crate::{Abort, Txn};

pub(crate) type FileWaiters = FxHashMap<WorkId, Waker>;

/// Work that is under way. It is abandoned when this is dropped.
pub(super) struct FileWork {
    shared: Shared,
    id: WorkId,
}

impl FileWork {
    pub fn start(shared: &Shared, partition: PartitionId, work: Work) -> FileWork {
        let id = shared.state().replication.start_file_work(partition, work);
        FileWork { shared: shared.clone(), id }
    }

    /// Waits briefly, so that the caller can check that the work is still wanted. Returns whether it is done.
    pub async fn wait(&self) -> bool {
        let done = self.shared.within(POLL, |state, waker| {
            let is_done = state.replication.is_file_work_done(self.id);
            // Asking has taken up other shards' news, which may have ended a term.
            state.take_events();
            if !is_done {
                state.file_waiters.insert(self.id, waker.clone());
            }
            is_done.then_some(())
        });
        done.await.is_some()
    }

    pub fn take(&self, state: &mut State) -> Option<Result<Done, FileError>> {
        let result = state.replication.take_file_work(self.id);
        state.take_events();
        result
    }
}

impl Drop for FileWork {
    fn drop(&mut self) {
        let state = &mut *self.shared.state();
        state.file_waiters.remove(&self.id);
        state.replication.abandon_file_work(self.id);
    }
}

impl State {
    pub fn on_file_work_done(&mut self, id: WorkId) {
        self.file_waiters.remove(&id).into_iter().for_each(Waker::wake);
    }
}

impl Txn {
    /// A file that cannot be read ends the attempt. It is never taken for one without the row.
    pub(crate) async fn read_files(&self, work: Work) -> Result<Done, Abort> {
        let work = FileWork::start(&self.shared, self.partition(), work);
        loop {
            work.wait().await;
            self.with_branch(|_| ())?;
            if let Some(result) = work.take(&mut self.shared.state()) {
                return result.map_err(|error| {
                    tracing::error!(partition = self.partition().0, %error, "could not read cold rows");
                    Abort::Unreadable(self.partition())
                });
            }
        }
    }

    /// What some runs have for a key.
    pub(crate) async fn read_runs(&self, runs: &[Run], key: &Key) -> Result<Option<Row>, Abort> {
        if !self.shared.state().replication.may_be_in_files(runs, key.bytes()) {
            return Ok(None);
        }
        let work = Work::Get { runs: runs.to_vec(), keys: vec![key.bytes().to_vec()] };
        let Done::Values(mut rows) = self.read_files(work).await? else {
            unreachable!("each work has its own result")
        };
        Ok(rows.pop().expect("one for each key").map(Row::from_vec))
    }
}
