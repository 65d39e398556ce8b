//! Sorting one parent's rows into its two halves.
//!
//! Cold rows go the same way as the others, through the logs, and each half flushes them to files of its own.
//! That can take long, so they are read a piece at a time from the rows as they then are, with the tail between.
//! A node that flushes no rows must have room for them all in memory.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_replication::runs::{Piece, Work};
use shardline_replication::{Barrier, Claim, PartitionId, Replication};
use shardline_store::{Batch, Change, Image, Rows, Run, Space, View, changes, is_valid};

use super::map::PartitionMap;
use super::window::{MOST_CHUNKS, Window};
use crate::cold::reads::layers_of;
use crate::ids::{AttemptId, CATALOG_NAME, Key};
use crate::locks::Target;
use crate::message::Bytes;
use crate::participant::primary::Primary;
use crate::state::Shared;
use crate::timeouts::{POLL, TICK};
use crate::{Abort, Distribution, FIRST_ENGINE_SPACE, Mode, Txn};

/// The engine's spaces are below this, and each has its shadow so far above it.
pub(crate) const SHADOWS: u32 = 1 << 31;
/// Of catching up, before it asks for the parent's lock.
const MOST_ROUNDS: u32 = 8;
/// Of cold rows, in one read. The halves get about half each.
const CHUNKS_A_PIECE: usize = 8;
const CHUNKS_A_STEP: usize = CHUNKS_A_PIECE / 2;

/// The records that a parent has logged, while a split wants them.
pub(crate) type Tail = RefCell<Vec<u8>>;

pub(crate) fn shadow_of(space: Space) -> Space {
    Space(space.0 | SHADOWS)
}

/// The space itself, unless it is a shadow.
pub(crate) fn original_of(space: Space) -> Space {
    Space(space.0 & !SHADOWS)
}

pub(crate) fn is_engines(space: Space) -> bool {
    (FIRST_ENGINE_SPACE.0..SHADOWS).contains(&space.0)
}

pub(super) fn all_rows() -> Target {
    Target::range(Key::new(FIRST_ENGINE_SPACE, &[]), Key::new(Space(SHADOWS), &[]))
}

fn shadows_key() -> Key {
    Key::new(CATALOG_NAME, b"split")
}

fn clearing(rows: &Rows, from: Space) -> Batch {
    let mut batch = Batch::new();
    rows.spaces().filter(|&space| space >= from).for_each(|space| batch.clear_space(space));
    batch
}

/// Rows for a child, from its parent. Since cluster version 4.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Import {
    pub attempt: AttemptId,
    /// How many have gone before it. A request may come again, even after the next.
    pub number: u64,
    pub batch: Bytes,
}

pub(super) struct Split {
    txn: Txn,
    child: PartitionId,
    after: PartitionMap,
    chunk_bytes: usize,
    tail: Rc<Tail>,
    /// The spaces that have been copied, up to the start of the tail, but for their `unread` keys.
    copied: BTreeMap<Space, Distribution>,
    /// Each cold space whose copy is unfinished.
    unread: BTreeMap<Space, Unread>,
    /// Whether it is sorting a piece of one.
    is_in_piece: bool,
    window: Window,
}

struct Unread {
    /// The first key that is yet to be read.
    from: Vec<u8>,
    /// At most so many are left.
    rows: u64,
    /// What they would take in memory, if they are like the last piece's. Files do not say, since they are compressed.
    bytes: u64,
}

impl Unread {
    fn all_of(view: &View) -> Unread {
        let in_memory = view.newest().len() + view.frozen().map_or(0, |it| it.rows.len());
        let rows = in_memory as u64 + view.runs().iter().map(Run::rows).sum::<u64>();
        Unread { from: Vec::new(), rows, bytes: view.bytes() as u64 + view.file_bytes() }
    }

    fn after(self, piece: Piece) -> Option<Unread> {
        let sizes = piece.rows().map(|(key, row)| (key.len() + row.len()) as u64);
        let (count, bytes) = sizes.fold((0, 0), |sum, size| (sum.0 + 1, sum.1 + size));
        let rows = self.rows.saturating_sub(count);
        let bytes = bytes.checked_div(count).map_or(self.bytes, |each| each.saturating_mul(rows));
        Some(Unread { from: piece.rest?, rows, bytes })
    }
}

impl Primary {
    pub fn splitter(&self) -> Option<AttemptId> {
        self.locks.writer_of(&shadows_key())
    }

    /// A pin that is still paused gets them too, since the commit that swaps them in may be before its cut.
    pub fn write_shadows(
        &mut self,
        replication: &mut Replication,
        batch: Batch,
        is_urgent: bool,
    ) -> Barrier {
        self.write_to_paused_pins(&batch);
        let tail = std::mem::take(&mut self.tail);
        let barrier = self.append(replication, batch, is_urgent);
        self.tail = tail;
        barrier
    }

    fn clear_shadows(&mut self, replication: &mut Replication) {
        let mut batch = Batch::new();
        self.clear_shadows_into(replication, &mut batch);
        self.write_shadows(replication, batch, false);
    }

    /// For the record that aborts a split.
    pub fn clear_shadows_into(&self, replication: &Replication, batch: &mut Batch) {
        let shadows = self.rows(replication).spaces().filter(|space| space.0 >= SHADOWS);
        shadows.for_each(|space| batch.clear_space(space));
    }

    /// At a child. Nobody can read it yet, so rows go straight into it. No batch empties it.
    fn import(
        &mut self,
        replication: &mut Replication,
        batch: Option<Bytes>,
    ) -> Result<Barrier, Abort> {
        let batch = match batch {
            _ if self.is_mapped(replication) => return Err(Abort::StaleCatalog),
            Some(Bytes(bytes)) if !is_valid(&bytes) => return Err(Abort::Canceled),
            Some(Bytes(bytes)) => Batch::from(bytes),
            None => clearing(self.rows(replication), FIRST_ENGINE_SPACE),
        };
        // They lack these rows, and the split may yet be before their cuts.
        self.break_pins();
        Ok(self.append(replication, batch, true))
    }

    /// Only while the split has the branch that emptied this child.
    pub fn on_import(
        &mut self,
        replication: &mut Replication,
        Import { attempt, number, batch }: Import,
    ) -> Result<Barrier, Abort> {
        // A repeated message can bring an aborted branch back, to wait for another try's lock.
        let has_lock = self.locks.held_by(attempt).any(|(target, _)| *target == all_rows());
        let branch = self.branches.get_mut(&attempt).filter(|_| has_lock);
        let branch = branch.ok_or(Abort::Lost(self.partition))?;
        let imports = &mut branch.make_rare().split.imports;
        if number < *imports {
            return Ok(replication.read_index(self.partition, self.tip));
        } else if number > *imports {
            return Err(Abort::Lost(self.partition));
        }
        *imports += 1;
        self.import(replication, Some(batch))
    }
}

impl Shared {
    /// Waits for the flushes of a half that has outrun them. It never waits long, since the parent may be locked.
    async fn pace_half(
        &self,
        partition: PartitionId,
        is_of_half: fn(Space) -> bool,
        most: Duration,
    ) {
        let deadline = self.state().now() + most;
        let must_wait = || {
            let state = self.state();
            let views = state.replication.rows(partition).into_iter().flat_map(Rows::views);
            let bytes = views.filter(|it| is_of_half(it.0)).map(|it| it.1.bytes()).sum();
            state.has_outrun_flushes(bytes) && state.now() < deadline
        };
        while must_wait() {
            self.sleep(TICK).await;
        }
    }

    /// Before a child takes rows, which may be far more than its memory holds.
    pub(crate) fn check_room_to_import(&self, child: PartitionId) -> Result<(), Abort> {
        let state = self.state();
        let is_full = state.is_memory_short_for(child)
            || state.replication.has_cold_rows() && state.memory_room_for(child) == 0;
        if is_full { Err(Abort::Canceled) } else { Ok(()) }
    }

    /// After a child has taken a step. A wait before that would let later steps overtake it, and be refused.
    /// A window's steps all wait at once, so each of a piece waits as long as the parent would for them all.
    pub(crate) async fn pace_child(&self, child: PartitionId, step_bytes: usize) {
        let is_of_piece = step_bytes > self.state().replication.config().chunk_bytes;
        let steps = if is_of_piece { MOST_CHUNKS / CHUNKS_A_STEP } else { 1 };
        self.pace_half(child, is_engines, POLL * steps as u32).await;
    }
}

impl Txn {
    pub(crate) async fn lock_shadows(&self) -> Result<(), Abort> {
        self.lock(Target::Key(shadows_key()), Mode::Exclusive, None).await
    }

    pub(crate) fn clear_shadows(&self) -> Result<(), Abort> {
        self.with_primary(Primary::clear_shadows)
    }

    pub(crate) async fn import_here(&self, batch: Option<Bytes>) -> Result<(), Abort> {
        if batch.is_some() {
            self.shared.check_room_to_import(self.partition())?;
        }
        self.lock(all_rows(), Mode::Exclusive, None).await?;
        let barrier = self.with_primary(|primary, node| primary.import(node, batch))??;
        self.shared.passed(self.partition(), barrier).await
    }
}

impl Split {
    /// At the parent, with its shadows locked and the child emptied.
    pub fn begin(txn: &Txn, child: PartitionId) -> Result<Split, Abort> {
        let (tail, copied) = (Rc::<Tail>::default(), BTreeMap::new());
        txn.clear_shadows()?;
        let (after, chunk_bytes) = txn.with_primary(|primary, replication| {
            replication.count("split_begun");
            let branch = primary.branch(txn.attempt);
            (branch.policy.is_cheap_to_retry, branch.make_rare().split.has_shadows) = (false, true);
            primary.tail = Rc::downgrade(&tail);
            (primary.map(replication).up_to(child), replication.config().chunk_bytes)
        })?;
        Ok(Split {
            txn: txn.clone(),
            child,
            after,
            chunk_bytes,
            tail,
            copied,
            unread: BTreeMap::new(),
            is_in_piece: false,
            window: Window::new(txn, child, chunk_bytes),
        })
    }

    pub async fn copy(&mut self) -> Result<(), Abort> {
        for _ in 0..MOST_ROUNDS {
            self.catch_up().await?;
            if self.tail.borrow().len() <= self.chunk_bytes {
                break;
            }
        }
        Ok(())
    }

    /// Keeps catching up until all the parent's rows are locked, so that little is left to do then.
    pub async fn finish_once(
        mut self,
        locked: impl Future<Output = Result<(), Abort>>,
    ) -> Result<(), Abort> {
        let mut locked = std::pin::pin!(locked);
        while self.txn.shared.timeout(POLL, &mut locked).await.transpose()?.is_none() {
            self.catch_up().await?;
        }
        self.catch_up().await?;
        let spaces = Vec::from_iter(self.copied.into_keys());
        self.txn.with_primary(|primary, replication| {
            replication.count("split_finished");
            primary.branch(self.txn.attempt).writes.shadowed = spaces;
        })
    }

    /// Larger the more has been logged meanwhile, or it might never catch up.
    fn step_bytes(&self) -> usize {
        let least = if self.is_in_piece { CHUNKS_A_STEP } else { 1 };
        (self.tail.borrow().len() / 4).clamp(least * self.chunk_bytes, 32 * self.chunk_bytes)
    }

    /// Brings the copies up to the moment at which it has the parent's catalog.
    async fn catch_up(&mut self) -> Result<(), Abort> {
        self.take_step().await?;
        while !self.unread.is_empty() {
            self.take_step().await?;
        }
        self.window.drain().await
    }

    /// Sorts the tail, the spaces that are new and have no cold rows, and a piece of one that has.
    async fn take_step(&mut self) -> Result<(), Abort> {
        let catalog = self.txn.partitions_catalog().await?;
        let engine = self.txn.shared.state().engine.clone();
        let rows = self.txn.with_primary(|primary, node| primary.rows(node).clone())?;

        let tail = self.tail.take();
        let (mut fresh, mut distributions) = (Rows::default(), Vec::new());
        let spaces = rows.spaces().filter(|&it| is_engines(it));
        for space in spaces.filter(|space| !self.copied.contains_key(space)) {
            if let Some(distribution) = engine.distribution(&catalog, space) {
                match rows.view(space) {
                    view if view.has_cold_layers() => {
                        _ = self.unread.insert(space, Unread::all_of(view))
                    }
                    view => fresh.set_tree(space, view.clone()),
                }
                distributions.push((space, distribution));
            }
        }
        let piece = self.unread.keys().next().map(|&space| (space, rows.view(space).clone()));
        drop(rows);

        self.sort(&tail).await?;
        self.copied.extend(distributions);
        let (mut left, mut image) = (fresh.bytes(), Image::new(fresh));
        while !image.is_finished() {
            self.reserve(left)?;
            let chunk = image.next_chunk(self.step_bytes());
            left = left.saturating_sub(chunk.len());
            self.sort(&chunk).await?;
        }
        self.reserve(0)?;
        match piece {
            Some((space, view)) => self.sort_piece(space, view).await,
            None => Ok(()),
        }
    }

    /// For the rows that it has yet to write. So one that cannot end does not fill the node first.
    fn reserve(&self, bytes: usize) -> Result<(), Abort> {
        let partition = self.txn.partition();
        let fits = self.txn.with_primary(|_, replication| {
            let unflushed = self.unread.values().filter(|_| !replication.has_cold_rows());
            let cold_bytes = unflushed.map(|it| it.bytes).fold(0, u64::saturating_add);
            let all = cold_bytes.saturating_add(bytes as u64);
            let fits = replication.reserve(Claim::Split(partition), all);
            if !fits && cold_bytes > 0 {
                replication.count("split_lacked_room_for_cold_rows");
                tracing::warn!(
                    %partition,
                    "a split has no room for the cold rows: start every node with --cold-rows"
                );
            }
            fits
        })?;
        if fits { Ok(()) } else { Err(Abort::Canceled) }
    }

    /// The view is as of the start of the tail. Earlier changes to these keys have been sorted, and give the same rows.
    async fn sort_piece(&mut self, space: Space, view: View) -> Result<(), Abort> {
        let unread = self.unread.remove(&space).expect("its piece is the next");
        let from = unread.from.clone();
        let (layers, max_bytes) = (layers_of(&view), CHUNKS_A_PIECE * self.chunk_bytes);
        drop(view);
        let scan = Work::Scan { layers, from, to: None, is_backward: false, max_bytes };
        let (piece, mut batch) = (self.txn.scan_files(scan).await?, Batch::new());
        self.txn.shared.state().replication.count("split_read_cold_rows");
        piece.rows().for_each(|(key, row)| batch.put(space, key, row));
        self.unread.extend(unread.after(piece).map(|rest| (space, rest)));
        self.is_in_piece = true;
        let sorted = self.sort(batch.as_bytes()).await;
        self.is_in_piece = false;
        sorted
    }

    /// Applies changes to whichever half they belong to.
    async fn sort(&mut self, batch: &[u8]) -> Result<(), Abort> {
        let (mut kept, mut moved) = (Batch::new(), Batch::new());
        for change in changes(batch) {
            match change {
                Change::Put(space, key, _) | Change::Delete(space, key) => {
                    let Some(hash) = self.copied.get(&space) else { continue };
                    let (half, space) = match self.after.partition_of(hash(key)) == self.child {
                        true => (&mut moved, space),
                        false => (&mut kept, shadow_of(space)),
                    };
                    match change {
                        Change::Put(.., row) => half.put(space, key, row),
                        _ => half.delete(space, key),
                    }
                }
                Change::Clear(space) if self.copied.contains_key(&space) => {
                    kept.clear_space(shadow_of(space));
                    moved.clear_space(space);
                }
                Change::Clear(_) | Change::Swap(..) | Change::Slot(..) | Change::Layers(..) => {}
                // Only outboxes have these, and they stay where they are.
                Change::DeleteBelow(..) => {}
            }
            if kept.as_bytes().len() + moved.as_bytes().len() > self.step_bytes() {
                self.write(std::mem::take(&mut kept), std::mem::take(&mut moved)).await?;
            }
        }
        if kept.is_empty() && moved.is_empty() { Ok(()) } else { self.write(kept, moved).await }
    }

    async fn write(&mut self, kept: Batch, moved: Batch) -> Result<(), Abort> {
        let txn = &self.txn;
        txn.shared.pace_half(txn.partition(), |space| space.0 >= SHADOWS, POLL).await;
        if txn.memory_is_short() {
            return Err(Abort::Canceled);
        }
        let bytes = kept.as_bytes().len() + moved.as_bytes().len();
        let barrier = txn.with_primary(|primary, replication| {
            // A repeated message can bring an aborted branch back, while another try has the shadows.
            let is_latest = primary.tail.as_ptr() == Rc::as_ptr(&self.tail);
            is_latest.then(|| primary.write_shadows(replication, kept, true)).ok_or(Abort::Canceled)
        })??;
        self.window.send(bytes, barrier, Bytes(moved.into_bytes())).await?;
        txn.pause().await
    }
}
