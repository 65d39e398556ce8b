//! A node's log: its only durable state, one sequence of batches whose content is not our concern.
//!
//! Batches are appended in **groups**. A group is one checksummed frame, written with one write and
//! one `fdatasync`, and after a crash it is there whole or not at all. Frames fill **segments**:
//! files that a background thread zeroes or recycles ahead of need, so that a commit changes no file
//! metadata. The **manifest** lists the segments, which is how a missing one is noticed.
//!
//! What stays true:
//! - Every frame starts a new block, so a torn write cannot touch anything that was synced.
//! - A frame is written only when the one before it is synced. So only the last can be torn, and a
//!   bad frame with a later one behind it is damage, which is reported and never skipped.
//! - Whatever `open` replays is on disk when it returns, and whatever it drops never comes back.
//!
//! What cannot be known here: damage to the last groups looks like a torn write, unless the log has
//! been **sealed** since, and a whole directory put back from an old copy looks like a shorter log.
//! The other copy of the data has to guard against both.

mod directory;
mod error;
mod frame;
mod log;
mod manifest;
mod recovery;
mod recycler;
mod seal;
mod segment;
mod stamp;
mod thinning;

pub use directory::{set_aside, set_aside_logs};
pub use error::Error;
pub use log::{Log, Position, Renewal};
pub use manifest::{check_format, is_copied, listed_bytes};
pub use recycler::{FULL_LENGTH as SEGMENT_BYTES, OVERHEAD_BYTES};
pub use segment::Route;
pub use thinning::Thinning;
