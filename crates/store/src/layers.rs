//! One space's rows, as the layers of a log-structured merge tree.
//!
//! From the newest layer to the oldest:
//!
//! 1. the *tree*, which takes every put;
//! 2. the *tombstones* of deleted keys that an older layer may have;
//! 3. the *frozen* tree and tombstones, which a flush is writing to files;
//! 4. the *runs* of files.
//!
//! The newest layer that has a key decides it. Most spaces have only the first. Every change of layers is
//! a [`LayerChange`] in the log, so replicas have the same layers, and applying one reads no file.

use std::ops::Range;
use std::sync::Arc;

use crate::{JobId, Run, Tree, varint};

/// A clone is a pinned view, as with a [`Tree`].
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct View {
    pub(crate) tree: Tree,
    /// None unless it has a frozen layer or a run.
    cold: Option<Arc<Cold>>,
}

#[derive(Clone, Debug, Default, Eq, PartialEq)]
struct Cold {
    /// A key that is put again stays here, hidden by the tree. That keeps a put as cheap as ever.
    tombstones: Tree,
    frozen: Option<Frozen>,
    /// Oldest first. None is empty.
    runs: Vec<Run>,
    /// The open merges in the order begun, each with the runs that it will replace. Those do not overlap.
    merges: Vec<(JobId, Range<usize>)>,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Frozen {
    pub rows: Tree,
    pub tombstones: Tree,
    /// None if its flush was canceled. The next flush then takes it as it is.
    pub job: Option<JobId>,
}

/// What memory alone can tell of a key.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Probe<'a> {
    Row(&'a [u8]),
    Absent,
    /// These runs decide it, and the key is within the range of at least one of their files.
    InFiles(&'a [Run]),
}

/// Since cluster version 6. One that does not fit the layers as they are changes nothing, since a `Clear`
/// may have taken a job's inputs away.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum LayerChange<'a> {
    /// Freezes the tree and the tombstones in constant time, unless an earlier flush has left a frozen layer.
    BeginFlush(JobId),
    /// Of the runs in these places.
    BeginMerge(JobId, Range<usize>),
    /// Puts a run, which may be empty, in the place of a job's inputs.
    Finish(JobId, Run),
    Cancel(JobId),
    /// Adds a newest run. A table's space gets these only from an [`Image`](crate::Image).
    AddRun(Run),
    /// Adds a tombstone, and leaves the tree alone. Only an image has these.
    AddTombstone(&'a [u8]),
    /// Only an [`Undo`](crate::Undo) has these.
    RemoveTombstone(&'a [u8]),
}

const BEGIN_FLUSH: u8 = 1;
const BEGIN_MERGE: u8 = 2;
const FINISH: u8 = 3;
const CANCEL: u8 = 4;
const ADD_RUN: u8 = 5;
const ADD_TOMBSTONE: u8 = 6;
const REMOVE_TOMBSTONE: u8 = 7;

impl<'a> LayerChange<'a> {
    pub(crate) fn encode(&self) -> Vec<u8> {
        use LayerChange::*;
        let (tag, job) = match *self {
            BeginFlush(job) => (BEGIN_FLUSH, Some(job)),
            BeginMerge(job, _) => (BEGIN_MERGE, Some(job)),
            Finish(job, _) => (FINISH, Some(job)),
            Cancel(job) => (CANCEL, Some(job)),
            AddRun(_) => (ADD_RUN, None),
            AddTombstone(_) => (ADD_TOMBSTONE, None),
            RemoveTombstone(_) => (REMOVE_TOMBSTONE, None),
        };
        let mut bytes = vec![tag];
        job.iter().for_each(|job| job.encode(&mut bytes));
        match self {
            BeginFlush(_) | Cancel(_) => {}
            BeginMerge(_, runs) => {
                [runs.start, runs.end].into_iter().for_each(|it| varint::push(&mut bytes, it))
            }
            Finish(_, run) | AddRun(run) => run.encode(&mut bytes),
            AddTombstone(key) | RemoveTombstone(key) => bytes.extend_from_slice(key),
        }
        bytes
    }

    /// From the bytes of a [`Change::Layers`](crate::Change::Layers).
    pub fn decode(bytes: &'a [u8]) -> Option<LayerChange<'a>> {
        let (&tag, mut rest) = bytes.split_first()?;
        let place = |rest: &mut &[u8]| usize::try_from(varint::take(rest)?).ok();
        let change = match tag {
            BEGIN_FLUSH => LayerChange::BeginFlush(JobId::take(&mut rest)?),
            BEGIN_MERGE => LayerChange::BeginMerge(
                JobId::take(&mut rest)?,
                place(&mut rest)?..place(&mut rest)?,
            ),
            CANCEL => LayerChange::Cancel(JobId::take(&mut rest)?),
            FINISH => {
                return Some(LayerChange::Finish(JobId::take(&mut rest)?, Run::decode(rest)?));
            }
            ADD_RUN => return Run::decode(rest).map(LayerChange::AddRun),
            ADD_TOMBSTONE => return Some(LayerChange::AddTombstone(rest)),
            REMOVE_TOMBSTONE => return Some(LayerChange::RemoveTombstone(rest)),
            _ => return None,
        };
        rest.is_empty().then_some(change)
    }
}

static NO_TREE: Tree = Tree::new();

impl From<Tree> for View {
    fn from(tree: Tree) -> View {
        View { tree, cold: None }
    }
}

impl View {
    pub const fn new() -> View {
        View { tree: Tree::new(), cold: None }
    }

    /// Whether there is more to it than its tree.
    #[inline]
    pub fn has_cold_layers(&self) -> bool {
        self.cold.is_some()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.tree.is_empty() && self.cold.is_none()
    }

    /// Only the newest layer, which may lack any of the rows.
    #[inline]
    pub fn newest(&self) -> &Tree {
        &self.tree
    }

    pub fn tombstones(&self) -> &Tree {
        self.cold.as_ref().map_or(&NO_TREE, |cold| &cold.tombstones)
    }

    pub fn frozen(&self) -> Option<&Frozen> {
        self.cold.as_ref()?.frozen.as_ref()
    }

    /// Oldest first.
    pub fn runs(&self) -> &[Run] {
        self.cold.as_ref().map_or(&[], |cold| &cold.runs)
    }

    pub fn merges(&self) -> &[(JobId, Range<usize>)] {
        self.cold.as_ref().map_or(&[], |cold| &cold.merges)
    }

    /// Those that have begun, and have neither finished nor been canceled.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        let flush = self.frozen().and_then(|frozen| frozen.job);
        flush.into_iter().chain(self.merges().iter().map(|(job, _)| *job))
    }

    /// A row that is in memory. None means "absent" only where `probe` is known not to need the files.
    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.tree.get(key).or_else(|| self.cold.as_ref()?.entry(key)?)
    }

    pub fn probe(&self, key: &[u8]) -> Probe<'_> {
        match self.tree.get(key).map(Some).or_else(|| self.cold.as_ref()?.entry(key)) {
            Some(Some(row)) => Probe::Row(row),
            None if are_around(self.runs(), key) => Probe::InFiles(self.runs()),
            Some(None) | None => Probe::Absent,
        }
    }

    /// Its tree, if no other layer has anything from `from` up to, but without, `to`.
    #[inline]
    pub fn tree_for(&self, from: &[u8], to: Option<&[u8]>) -> Option<&Tree> {
        let is_clear = |cold: &Cold| {
            cold.frozen.as_ref().is_none_or(|it| it.rows.range(from, to).next().is_none())
                && cold.runs.iter().all(|run| run.files_in(from, to).is_empty())
        };
        self.cold.as_deref().is_none_or(is_clear).then_some(&self.tree)
    }

    /// Roughly how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.trees().map(Tree::bytes).sum()
    }

    pub fn file_bytes(&self) -> u64 {
        self.runs().iter().map(Run::bytes).sum()
    }

    /// Exact only without cold layers, since a row that several layers have counts once for each.
    pub fn estimated_len(&self) -> usize {
        let frozen = self.frozen().map_or((0, 0), |it| (it.rows.len(), it.tombstones.len()));
        let (rows, tombstones) = self.runs().iter().fold(frozen, |(rows, tombstones), run| {
            (rows + run.rows() as usize, tombstones + run.tombstones() as usize)
        });
        self.tree.len() + rows.saturating_sub(tombstones + self.tombstones().len())
    }

    /// Its runs and open jobs, without any row or tombstone that is in memory.
    pub(crate) fn files_only(&self) -> View {
        let strip = |cold: &Arc<Cold>| {
            let (rows, tombstones) = Default::default();
            let frozen = cold.frozen.as_ref().map(|it| Frozen { rows, tombstones, job: it.job });
            Arc::new(Cold { tombstones: Tree::new(), frozen, ..Cold::clone(cold) })
        };
        View { tree: Tree::new(), cold: self.cold.as_ref().map(strip) }
    }

    /// Roughly how much of its memory is not shared with a later view.
    pub(crate) fn bytes_apart_from(&self, later: &View) -> usize {
        let apart = |own: &Tree| later.trees().map(|its| own.bytes_apart_from(its)).min();
        self.trees().filter_map(apart).sum()
    }

    fn trees(&self) -> impl Iterator<Item = &Tree> {
        let frozen = self.frozen().into_iter().flat_map(|it| [&it.rows, &it.tombstones]);
        let tombstones = self.cold.as_ref().map(|cold| &cold.tombstones);
        [&self.tree].into_iter().chain(tombstones).chain(frozen)
    }

    /// The part of a delete that concerns the older layers. Returns whether it has added a tombstone.
    #[inline]
    pub(crate) fn hide(&mut self, key: &[u8]) -> bool {
        self.cold.as_mut().is_some_and(|cold| Cold::hide(cold, key))
    }

    #[cold]
    pub(crate) fn change(&mut self, change: LayerChange) {
        let cold = Arc::make_mut(self.cold.get_or_insert_default());
        match change {
            LayerChange::BeginFlush(job) => {
                let frozen = cold.frozen.get_or_insert_with(|| {
                    let [rows, tombstones] =
                        [&mut self.tree, &mut cold.tombstones].map(std::mem::take);
                    Frozen { rows, tombstones, job: None }
                });
                frozen.job = Some(job);
            }
            LayerChange::BeginMerge(job, runs) => {
                let is_apart =
                    |(_, it): &(_, Range<usize>)| it.end <= runs.start || runs.end <= it.start;
                if !runs.is_empty()
                    && runs.end <= cold.runs.len()
                    && cold.merges.iter().all(is_apart)
                {
                    cold.merges.push((job, runs));
                }
            }
            LayerChange::Finish(job, run) => cold.finish(job, run),
            LayerChange::Cancel(job) => {
                cold.frozen.iter_mut().for_each(|it| _ = it.job.take_if(|it| *it == job));
                cold.merges.retain(|(it, _)| *it != job);
            }
            LayerChange::AddRun(run) => cold.runs.extend((!run.is_empty()).then_some(run)),
            LayerChange::AddTombstone(key) => cold.tombstones.put(key, &[]),
            LayerChange::RemoveTombstone(key) => cold.tombstones.remove(key),
        }
        // An image may bring tombstones before the layer that they are frozen into.
        if cold.frozen.is_none() && cold.runs.is_empty() && cold.tombstones.is_empty() {
            self.cold = None;
        }
    }
}

fn are_around(runs: &[Run], key: &[u8]) -> bool {
    runs.iter().rev().any(|run| run.file_for(key).is_some())
}

impl Cold {
    /// What the layers in memory below the tree have for a key: a row, a tombstone, or nothing.
    #[inline(never)]
    fn entry(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        if self.tombstones.get(key).is_some() {
            return Some(None);
        }
        let frozen = self.frozen.as_ref()?;
        frozen.rows.get(key).map(Some).or_else(|| frozen.tombstones.get(key).map(|_| None))
    }

    /// It goes by the files' ranges and not by their filters, which one replica may lack.
    #[inline(never)]
    fn hide(this: &mut Arc<Cold>, key: &[u8]) -> bool {
        let is_needed =
            this.entry(key).map_or_else(|| are_around(&this.runs, key), |it| it.is_some());
        if is_needed {
            Arc::make_mut(this).tombstones.put(key, &[]);
        }
        is_needed
    }

    fn finish(&mut self, job: JobId, run: Run) {
        let output = (!run.is_empty()).then_some(run);
        if self.frozen.take_if(|frozen| frozen.job == Some(job)).is_some() {
            self.runs.extend(output);
        } else if let Some(at) = self.merges.iter().position(|(it, _)| *it == job) {
            let (_, inputs) = self.merges.remove(at);
            let fewer = inputs.len() - usize::from(output.is_some());
            for (_, newer) in self.merges.iter_mut().filter(|(_, it)| it.start >= inputs.end) {
                *newer = newer.start - fewer..newer.end - fewer;
            }
            self.runs.splice(inputs, output);
        }
    }
}
