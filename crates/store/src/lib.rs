//! Rows in memory.
//!
//! A partition's [`Rows`] are one ordered [`Tree`] of bytes for each table and index. The trees
//! are copy-on-write, so a clone is a pinned view that costs next to nothing and that another
//! thread may read. That one mechanism serves checkpoints, copies to other nodes and long reads.
//!
//! A space's older rows may be in files beneath its tree. A [`View`] has all its layers.
//!
//! Beside the trees are numbered [`Slot`]s, for the bookkeeping of commits.
//!
//! Rows change by [`Batch`]es, which are also what the log and the network carry; an [`Image`]
//! turns a pinned view back into batches. Nothing here knows of types, or holds a lock.

mod batch;
mod cache;
mod clock_order;
mod files;
mod image;
mod layers;
mod lookups;
mod mode;
mod rows;
mod slots;
mod tree;
pub mod varint;

pub use batch::{
    Batch, Change, SlotChange, changes, clock_header, clock_of, is_valid, split_staged,
};
pub use cache::prefetch;
pub use clock_order::{ClockOrder, ClockStep};
pub use files::{File, FileId, FileKey, JobId, Run, WeakRun};
pub use image::Image;
pub use layers::{Frozen, LayerChange, Probe, View};
pub use lookups::{LedgerStep, Lookups, PlannedLookups};
pub use mode::Mode;
pub use rows::{FIRST_ENGINE_SPACE, Rows, Space, Undo};
pub use slots::{SLOT_OVERHEAD, Slot, SlotSpace};
pub use tree::{ROW_OVERHEAD, Range, Tree};
