//! Fibers that do the same work, as a statement's pieces do in each of a node's partitions.
//!
//! A fiber runs up to a checkpoint before it first yields. Hundreds that become ready together, and
//! each begin with a heavy call, would hold the thread for seconds. So once one has made such a call,
//! the others yield before they do anything.
//!
//! Each would also keep a stack while it is paused. Where those are scarce, a group has one at a time.

use std::cell::RefCell;
use std::thread::LocalKey;
use std::time::Duration;

use crate::guard::{enforce, guard};
use crate::{Failure, WAS_HEAVY, yield_for};

thread_local! {
    /// The group of each living fiber that has made a heavy call.
    static HEAVY: RefCell<Vec<u128>> = const { RefCell::new(Vec::new()) };
    /// The group of each fiber that is in the middle of a poll.
    static PAUSED: RefCell<Vec<u128>> = const { RefCell::new(Vec::new()) };
}

type Groups = &'static LocalKey<RefCell<Vec<u128>>>;

#[inline(always)]
pub fn is_heavy(group: u128) -> bool {
    HEAVY.try_with(|heavy| heavy.borrow().is_empty()) == Ok(false)
        && HEAVY.with_borrow(|heavy| heavy.contains(&group))
}

pub fn mark_heavy(group: u128) -> Mark {
    Mark::new(&HEAVY, group)
}

/// Yields before a poll. One that is canceled or dropped meanwhile must not go on.
#[cold]
pub fn give_way() -> Result<(), Failure> {
    WAS_HEAVY.set(false);
    guard(|| {
        yield_for(Duration::ZERO);
        enforce();
    })
}

pub fn is_paused(group: u128) -> bool {
    PAUSED.with_borrow(|paused| paused.contains(&group))
}

pub fn mark_paused(group: u128) -> Mark {
    Mark::new(&PAUSED, group)
}

/// Keeps a group in a list.
pub struct Mark(Groups, u128);

impl Mark {
    fn new(list: Groups, group: u128) -> Mark {
        list.with_borrow_mut(|list| list.push(group));
        Mark(list, group)
    }
}

impl Drop for Mark {
    fn drop(&mut self) {
        // A thread may drop its tasks as it ends.
        _ = self.0.try_with(|list| {
            let mut list = list.borrow_mut();
            let at = list.iter().position(|&group| group == self.1);
            at.map(|at| list.swap_remove(at))
        });
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;
    use std::pin::pin;
    use std::rc::Rc;
    use std::task::{Context, Waker};

    use crate::{HEAVY_STEPS, run_in_group, step};

    #[test]
    fn after_one_heavy_call_the_rest_of_its_group_wait_their_turn_and_nobody_else_does() {
        let begun = Rc::new(Cell::new(0));
        let start = |group| {
            let begun = begun.clone();
            let work = Box::pin(async move {
                begun.update(|count| count + 1);
                step(HEAVY_STEPS);
            });
            let mut fiber = Box::pin(run_in_group(group, work, async |_| pending().await));
            assert!(fiber.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            fiber
        };
        let fibers = [1, 1, 1, 2].map(start);
        assert_eq!(begun.get(), 2);
        drop(fibers);
        drop(start(1));
        assert_eq!(begun.get(), 3);
    }

    #[test]
    fn a_job_that_waits_after_a_heavy_call_takes_no_more_turns() {
        let turns = Cell::new(0);
        let work = Box::pin(async {
            step(HEAVY_STEPS);
            pending::<()>().await;
        });
        let mut fiber = pin!(run_in_group(1, work, async |_| {
            turns.update(|count| count + 1);
            if turns.get() > 10 { pending().await } else { None }
        }));
        for wakes in 1..=3 {
            assert!(fiber.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            assert_eq!(turns.get(), wakes);
        }
    }
}
