//! Which partitions can be sent a deferred piece by its digest alone.
//!
//! It is only a guess. A receiver that lacks the piece fails it, so the transaction is run again with
//! nothing deferred. That sends the piece whole, and corrects the guess.

use std::cell::{Cell, OnceCell, RefCell};

use ring::digest::{SHA256, digest};
use shardline_replication::PartitionId;

/// Part of a SHA-256, since whoever could make a collision could have others run a plan of theirs.
pub type PieceDigest = [u8; 16];

/// A piece that is deferred less often is not worth its digest.
const FEWEST_DEFERRALS: u8 = 16;
/// An attempt may be aborted before it sends what it has deferred.
const INTRODUCTIONS: u8 = 3;

#[derive(Clone, Debug, Default)]
pub struct Naming {
    deferrals: Cell<u8>,
    digest: OnceCell<PieceDigest>,
    /// By partition, how often it has been sent the piece with its digest.
    introductions: RefCell<Vec<u8>>,
}

impl Naming {
    /// Counts a deferral. Gives the digest if one is to be sent, and whether that is enough.
    pub fn defer(&self, piece: &[u8], to: PartitionId) -> Option<(&PieceDigest, bool)> {
        if self.deferrals.get() < FEWEST_DEFERRALS {
            self.deferrals.update(|count| count + 1);
            return None;
        }
        let (mut counts, at) = (self.introductions.borrow_mut(), to.0 as usize);
        if counts.len() <= at {
            counts.resize(at + 1, 0);
        }
        let is_known = counts[at] == INTRODUCTIONS;
        counts[at] += u8::from(!is_known);
        let hash = || *digest(&SHA256, piece).as_ref().first_chunk().expect("it has 32 bytes");
        Some((self.digest.get_or_init(hash), is_known))
    }

    /// For a piece that could not be deferred, perhaps because its partition has lacked it.
    pub fn doubt(&self, partition: PartitionId) {
        if let Some(count) = self.introductions.borrow_mut().get_mut(partition.0 as usize) {
            *count = 0;
        }
    }
}
