//! Each job has an allowance of memory that is never looked into, and thousands of those add up.
//!
//! So where the long jobs of several transactions crowd a thread, each stops at its next checkpoint
//! once the node has no headroom. One transaction's are no crowd: a full node must let a table be read.

use std::cell::RefCell;

use crate::headroom;

/// Transactions are told apart by a hash.
pub const BUCKETS: usize = 61;
const FEWEST_JOBS: u32 = 32;
const FEWEST_TRANSACTIONS: u32 = 4;
const CHECKPOINTS_BETWEEN_LOOKS: u32 = 32;

/// The jobs that have reached a checkpoint.
struct Crowd {
    by_transaction: [u32; BUCKETS],
    jobs: u32,
    transactions: u32,
    checkpoints_until_look: u32,
}

thread_local! {
    static CROWD: RefCell<Crowd> = const {
        RefCell::new(Crowd { by_transaction: [0; _], jobs: 0, transactions: 0, checkpoints_until_look: 0 })
    };
}

/// Whether this thread has jobs that have reached a checkpoint.
pub fn has_long_jobs() -> bool {
    CROWD.with_borrow(|crowd| crowd.jobs > 0)
}

#[derive(Clone, Copy, Default)]
pub enum Member {
    /// It is no transaction's job.
    #[default]
    Apart,
    Short {
        bucket: u8,
    },
    Long {
        bucket: u8,
    },
}

impl Member {
    #[inline]
    pub fn of(group: u128) -> Member {
        Member::Short { bucket: ((group ^ group >> 64) as usize % BUCKETS) as u8 }
    }

    /// Zero if it has no transaction, and at most [`BUCKETS`].
    #[inline]
    pub fn transaction(self) -> u8 {
        match self {
            Member::Apart => 0,
            Member::Short { bucket } | Member::Long { bucket } => bucket + 1,
        }
    }

    /// For a checkpoint.
    pub fn is_crowded_out(&mut self) -> bool {
        let must_look = CROWD.with_borrow_mut(|crowd| {
            match *self {
                Member::Apart => return false,
                Member::Short { bucket } => {
                    *self = Member::Long { bucket };
                    let own = &mut crowd.by_transaction[usize::from(bucket)];
                    crowd.transactions += u32::from(*own == 0);
                    (*own, crowd.jobs) = (*own + 1, crowd.jobs + 1);
                }
                Member::Long { .. } => {}
            }
            crowd.checkpoints_until_look = crowd.checkpoints_until_look.saturating_sub(1);
            crowd.jobs >= FEWEST_JOBS
                && crowd.transactions >= FEWEST_TRANSACTIONS
                && crowd.checkpoints_until_look == 0
        });
        if must_look && headroom() >= 0 {
            CROWD.with_borrow_mut(|it| it.checkpoints_until_look = CHECKPOINTS_BETWEEN_LOOKS);
            return false;
        }
        must_look
    }

    #[inline]
    pub fn leave(self) {
        if let Member::Long { bucket } = self {
            CROWD.with_borrow_mut(|crowd| {
                let own = &mut crowd.by_transaction[usize::from(bucket)];
                (*own, crowd.jobs) = (*own - 1, crowd.jobs - 1);
                crowd.transactions -= u32::from(*own == 0);
            });
        }
    }
}
