//! The transaction that splits one partition.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use futures_util::future::try_join;
use shardline_replication::PartitionId;
use shardline_store::{Batch, Change, Image, Rows, Space, changes, is_valid};

use super::map::PartitionMap;
use crate::ids::{CATALOG_NAME, Key};
use crate::locks::Target;
use crate::message::{Bytes, Op};
use crate::timeouts::{GIVE_UP, POLL};
use crate::{Abort, Distribution, FIRST_ENGINE_SPACE, Halt, Mode, Txn};

/// The engine's spaces are below this, and each has its shadow so far above it.
pub(crate) const SHADOWS: u32 = 1 << 31;
/// Of catching up, before it asks for the parent's lock.
const MOST_ROUNDS: u32 = 8;

/// The records that a parent has logged, while a split wants them.
pub(crate) type Tail = RefCell<Vec<u8>>;

pub(crate) fn shadow_of(space: Space) -> Space {
    Space(space.0 | SHADOWS)
}

pub(crate) fn is_engines(space: Space) -> bool {
    (FIRST_ENGINE_SPACE.0..SHADOWS).contains(&space.0)
}

fn all_rows() -> Target {
    Target::range(Key::new(FIRST_ENGINE_SPACE, &[]), Key::new(Space(SHADOWS), &[]))
}

fn clearing(rows: &Rows, from: Space) -> Batch {
    let mut batch = Batch::new();
    rows.spaces().filter(|&space| space >= from).for_each(|space| batch.clear_space(space));
    batch
}

struct Split<'a> {
    txn: &'a Txn,
    child: PartitionId,
    after: PartitionMap,
    chunk_bytes: usize,
    tail: Rc<Tail>,
    /// The spaces that have been copied, up to the start of the tail.
    copied: BTreeMap<Space, Distribution>,
}

impl Txn {
    /// At the parent. It does nothing unless this is the next split.
    pub(crate) async fn split(&self, child: PartitionId) -> Result<Vec<u8>, Halt> {
        // An earlier try may not know yet that it has lost the child, and shares these shadows.
        self.lock_shadows().await?;
        let (next, chunk_bytes) = self.with_primary(|primary, replication| {
            (primary.map(replication).next_split(), replication.config().chunk_bytes)
        })?;
        let after = next.2;
        if next != (self.partition(), child, after) {
            return Ok(Vec::new());
        }
        self.import(child, None).await?;
        let (tail, copied) = (Rc::<Tail>::default(), BTreeMap::new());
        self.clear_shadows()?;
        self.with_primary(|primary, replication| {
            replication.count("split_begun");
            primary.branch(self.attempt).policy.is_cheap_to_retry = false;
            primary.tail = Rc::downgrade(&tail);
        })?;
        let result = Split { txn: self, child, after, chunk_bytes, tail, copied }.run().await;
        if result.is_err() {
            _ = self.clear_shadows();
        }
        result.map(|()| Vec::new()).map_err(Halt::from)
    }

    pub(crate) async fn lock_shadows(&self) -> Result<(), Abort> {
        self.lock(Target::Key(Key::new(CATALOG_NAME, b"split")), Mode::Exclusive, None).await
    }

    pub(crate) fn clear_shadows(&self) -> Result<(), Abort> {
        self.with_primary(|primary, replication| {
            let batch = clearing(primary.rows(replication), Space(SHADOWS));
            primary.append(replication, batch, false);
        })
    }

    async fn import(&self, child: PartitionId, batch: Option<Batch>) -> Result<(), Abort> {
        self.do_op(child, Op::Import(batch.map(|it| Bytes(it.into_bytes())))).done().await
    }

    /// At the child. Nobody can read it yet, so rows go straight into it, and no batch empties it.
    pub(crate) async fn import_here(&self, batch: Option<Bytes>) -> Result<(), Abort> {
        self.lock(all_rows(), Mode::Exclusive, None).await?;
        let barrier = self.with_primary(|primary, replication| {
            let batch = match batch {
                _ if primary.is_mapped(replication) => return Err(Abort::StaleCatalog),
                Some(Bytes(bytes)) if !is_valid(&bytes) => return Err(Abort::Canceled),
                Some(Bytes(bytes)) => Batch::from(bytes),
                None => clearing(primary.rows(replication), FIRST_ENGINE_SPACE),
            };
            // They lack these rows, and the split may yet be before their cuts.
            primary.break_pins();
            Ok(primary.append(replication, batch, true))
        })??;
        self.shared.passed(self.partition(), barrier).await
    }
}

impl Split<'_> {
    async fn run(mut self) -> Result<(), Abort> {
        self.lock_parent().await?;
        self.catch_up().await?;
        self.txn.publish_split(self.after).await?;
        let spaces = Vec::from_iter(self.copied.into_keys());
        self.txn.with_primary(|primary, replication| {
            replication.count("split_finished");
            primary.branch(self.txn.attempt).writes.shadowed = spaces;
        })
    }

    /// Keeps catching up while it waits, so that little is left to do under the lock.
    async fn lock_parent(&mut self) -> Result<(), Abort> {
        let (txn, is_waiting) = (self.txn, Cell::new(true));
        for _ in 0..MOST_ROUNDS {
            self.catch_up().await?;
            if self.tail.borrow().len() <= self.chunk_bytes {
                break;
            }
        }
        txn.check_all_reachable()?;
        let lock = async {
            let locked = txn.lock(all_rows(), Mode::Exclusive, Some(3 * GIVE_UP)).await;
            is_waiting.set(false);
            locked
        };
        let follow = async {
            while is_waiting.get() {
                self.catch_up().await?;
                txn.shared.within(POLL, |_, _| (!is_waiting.get()).then_some(())).await;
            }
            Ok(())
        };
        try_join(lock, follow).await.map(drop)
    }

    /// Larger the more has been logged meanwhile, or it might never catch up.
    fn step_bytes(&self) -> usize {
        (self.tail.borrow().len() / 4).clamp(self.chunk_bytes, 32 * self.chunk_bytes)
    }

    /// Brings the copies up to the moment at which it has the parent's catalog.
    async fn catch_up(&mut self) -> Result<(), Abort> {
        let catalog = self.txn.partitions_catalog().await?;
        let engine = self.txn.shared.state().engine.clone();
        let rows = self.txn.with_primary(|primary, node| primary.rows(node).clone())?;
        let tail = self.tail.take();
        let (mut fresh, mut distributions) = (Rows::default(), Vec::new());
        let spaces = rows.spaces().filter(|&it| is_engines(it));
        for space in spaces.filter(|space| !self.copied.contains_key(space)) {
            if let Some(distribution) = engine.distribution(&catalog, space) {
                fresh.set_tree(space, rows.tree(space).clone());
                distributions.push((space, distribution));
            }
        }
        drop(rows);

        self.sort(&tail).await?;
        self.copied.extend(distributions);
        let mut image = Image::new(fresh);
        while !image.is_finished() {
            self.sort(&image.next_chunk(self.step_bytes())).await?;
        }
        Ok(())
    }

    /// Applies changes to whichever half they belong to.
    async fn sort(&self, batch: &[u8]) -> Result<(), Abort> {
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
                Change::Clear(_) | Change::Swap(..) | Change::Slot(..) => {}
            }
            if kept.as_bytes().len() + moved.as_bytes().len() > self.step_bytes() {
                self.write(std::mem::take(&mut kept), std::mem::take(&mut moved)).await?;
            }
        }
        if kept.is_empty() && moved.is_empty() { Ok(()) } else { self.write(kept, moved).await }
    }

    /// At the pace of both partitions' disks.
    async fn write(&self, kept: Batch, moved: Batch) -> Result<(), Abort> {
        let txn = self.txn;
        if txn.memory_is_short() {
            return Err(Abort::Canceled);
        }
        let barrier = txn.with_primary(|primary, replication| {
            let tail = std::mem::take(&mut primary.tail);
            let barrier = primary.append(replication, kept, true);
            primary.tail = tail;
            barrier
        })?;
        txn.import(self.child, Some(moved)).await?;
        txn.shared.passed(txn.partition(), barrier).await?;
        txn.pause().await
    }
}
