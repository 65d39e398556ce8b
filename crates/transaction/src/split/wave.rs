//! The transaction that splits a *wave* of partitions.
//!
//! Its commit goes to every partition, so one for each split would make a doubling's cost grow with
//! the square of their number. The first parent coordinates, and each other copies in a task of its own.

use std::rc::Rc;

use futures_channel::oneshot;
use futures_util::future::try_join;
use shardline_replication::PartitionId;

use super::copy::{Split, all_rows};
use crate::message::Op;
use crate::txn::everywhere::LockSet;
use crate::{Abort, Halt, Txn};

/// A branch's part.
#[derive(Default)]
pub(crate) struct SplitRole {
    /// As a child: how many `Import`s it has taken.
    pub(super) imports: u64,
    /// As a parent.
    pub has_shadows: bool,
    task: Option<Copier>,
}

struct Copier {
    locked: oneshot::Sender<()>,
    finished: oneshot::Receiver<Result<(), Abort>>,
}

/// Each parent, with its child.
type Wave = [(PartitionId, PartitionId)];

impl Txn {
    /// At the first parent. It does nothing unless these are the next splits.
    pub(crate) async fn split(&self, first: PartitionId, count: u32) -> Result<Vec<u8>, Halt> {
        // An earlier try may not know yet that it has lost the child, and shares these shadows.
        self.lock_shadows().await?;
        let before = self.with_primary(|primary, replication| primary.map(replication))?;
        let wave = Vec::from_iter(before.next_splits().take(count as usize));
        if wave.first() != Some(&(self.partition(), first)) {
            return Ok(Vec::new());
        }
        self.sort_wave(&wave).await?;
        self.publish_splits(before, &wave).await?;
        Ok(Vec::new())
    }

    async fn sort_wave(&self, wave: &Wave) -> Result<(), Abort> {
        let (first_child, others) = (wave[0].1, &wave[1..]);
        if !others.is_empty() {
            self.with_attempt(|attempt, replication| {
                replication.count("splits_made_together");
                attempt.policy.is_cheap_to_retry = false;
            })?;
        }
        // A child's node may have no catalog yet, and so know of no archive.
        if self.with_primary(|primary, replication| replication.is_archived(primary.partition))? {
            self.do_all(wave.iter().map(|&(_, child)| (child, Op::KeepForArchive))).await?;
        }
        self.do_all(wave.iter().map(|&(_, child)| (child, Op::Import(None)))).await?;
        let mut own = Split::begin(self, first_child)?;
        let copied =
            self.do_all(others.iter().map(|&(parent, child)| (parent, Op::BeginSplit(child))));
        own.copy().await?;
        let (locked, until_locked) = oneshot::channel();
        let lock = async {
            copied.await?;
            self.lock_parents(wave).await?;
            _ = locked.send(());
            self.do_all(others.iter().map(|&(parent, _)| (parent, Op::FinishSplit))).await
        };
        try_join(lock, own.finish_once(unless_dropped(until_locked))).await.map(drop)
    }

    /// They are sent at once.
    fn do_all(
        &self,
        ops: impl Iterator<Item = (PartitionId, Op)>,
    ) -> impl Future<Output = Result<(), Abort>> {
        let calls = Vec::from_iter(ops.map(|(partition, op)| self.do_op(partition, op)));
        async {
            for call in calls {
                call.done().await?;
            }
            Ok(())
        }
    }

    async fn lock_parents(&self, wave: &Wave) -> Result<(), Abort> {
        let set = LockSet { targets: Rc::new([all_rows()]), mode: None };
        let sets = Vec::from_iter(wave.iter().map(|&(parent, _)| (parent, set.clone())));
        self.lock_together(&sets, &[]).await.map(drop)
    }

    /// At another parent. Returns when it has nearly caught up, and goes on doing so.
    pub(crate) async fn begin_split(&self, child: PartitionId) -> Result<(), Abort> {
        self.lock_shadows().await?;
        let mut split = Split::begin(&self.beside_steps(), child)?;
        split.copy().await?;
        let ((locked, until_locked), (finish, finished)) = (oneshot::channel(), oneshot::channel());
        self.with_branch(|it| it.make_rare().split.task = Some(Copier { locked, finished }))?;
        let task = async { _ = finish.send(split.finish_once(unless_dropped(until_locked)).await) };
        self.shared.state().scheduler.spawn(Box::pin(task));
        Ok(())
    }

    /// The same, once its rows are locked.
    pub(crate) async fn finish_split(&self) -> Result<(), Abort> {
        let task = self.with_branch(|branch| branch.make_rare().split.task.take())?;
        let Copier { locked, finished } = task.ok_or(Abort::Canceled)?;
        _ = locked.send(());
        unless_dropped(finished).await?
    }
}

async fn unless_dropped<T>(receiver: oneshot::Receiver<T>) -> Result<T, Abort> {
    receiver.await.map_err(|_| Abort::Canceled)
}
