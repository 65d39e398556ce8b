//! Waiting for work on files, which runs off the shard's thread.

use std::task::Waker;

use rustc_hash::FxHashMap;
use shardline_replication::runs::{Done, FileError, Layers, Memory, Piece, Work};
use shardline_replication::{PartitionId, WorkId};
use shardline_store::{FileId, Run, View};

use crate::ids::{Key, Row};
use crate::state::{Shared, State};
use crate::timeouts::POLL;
use crate::{Abort, Client, Txn};

pub(crate) type FileWaiters = FxHashMap<WorkId, Waker>;

pub(crate) fn layers_of(view: &View) -> Layers {
    let frozen = view.frozen().map(|it| (&it.rows, &it.tombstones));
    let memory = frozen.into_iter().chain([(view.newest(), view.tombstones())]);
    let memory = memory.map(|(rows, dead)| Memory { rows: rows.clone(), tombstones: dead.clone() });
    Layers { runs: view.runs().to_vec(), memory: memory.collect() }
}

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

    /// For a caller that is not one of the shard's own tasks.
    pub async fn result(self) -> Result<Done, FileError> {
        self.shared.state().nudge();
        loop {
            self.wait().await;
            if let Some(result) = self.take(&mut self.shared.state()) {
                return result;
            }
        }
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

impl Client {
    /// One of a run's files, from any node that has a sound copy. Any shard can do this.
    pub async fn read_file(
        &self,
        partition: PartitionId,
        run: Run,
        file: FileId,
    ) -> Result<Vec<u8>, FileError> {
        match FileWork::start(&self.0, partition, Work::Copy { run, file }).result().await? {
            Done::Bytes(bytes) => Ok(bytes),
            _ => unreachable!("each work has its own result"),
        }
    }
}

impl Txn {
    /// A file that cannot be read ends the attempt. It is never taken for one without the row.
    async fn read_files(&self, work: Work) -> Result<Done, Abort> {
        let work = FileWork::start(&self.shared, self.partition(), work);
        loop {
            work.wait().await;
            self.with_branch(|_| ())?;
            if let Some(result) = work.take(&mut self.shared.state()) {
                return result.map_err(|error| {
                    if let FileError::Away(_) = error {
                        return Abort::FileAway(self.partition());
                    }
                    tracing::error!(partition = self.partition().0, %error, "could not read cold rows");
                    Abort::Unreadable(self.partition())
                });
            }
        }
    }

    pub(crate) async fn scan_files(&self, scan: Work) -> Result<Piece, Abort> {
        match self.read_files(scan).await? {
            Done::Piece(piece) => Ok(piece),
            _ => unreachable!("each work has its own result"),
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
