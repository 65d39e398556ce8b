//! Runs the node's transactions, which are futures, in the order in which they become ready.
//! Those that are under way go before new ones, since they hold locks.
//!
//! Only so many run in a turn, and only so many of those are new. A node that has been sent more than
//! it can do thus still echoes, and says that it is working. Its peers wait, where silence would have
//! them send it all again, or pass the load to a node that is no quicker.

use std::collections::VecDeque;
use std::task::{Context, Waker};

use super::ready::ReadyQueue;
use crate::Task;

const POLLS_FOR_EACH_NEW: usize = 8;

pub(crate) struct Tasks {
    slots: Vec<(Option<Task<()>>, Waker)>,
    free: Vec<usize>,
    ready: ReadyQueue,
    /// Those that wait for a later turn to begin.
    unbegun: VecDeque<usize>,
    begun: usize,
    /// How many polls there have been since one began.
    passed_over: usize,
    polled: usize,
    polls_per_turn: usize,
}

impl Tasks {
    pub fn new(polls_per_turn: usize) -> Tasks {
        let (slots, free, unbegun, begun, passed_over, polled) = Default::default();
        Tasks {
            slots,
            free,
            ready: ReadyQueue::new(),
            unbegun,
            begun,
            passed_over,
            polled,
            polls_per_turn,
        }
    }

    pub fn spawn(&mut self, task: Task<()>) {
        let index = self.place(task);
        self.unbegun.push_back(index);
    }

    /// For a task that carries on with what another has begun, and so does not count as new.
    pub fn resume(&mut self, task: Task<()>) {
        let index = self.place(task);
        self.slots[index].1.wake_by_ref();
    }

    #[inline]
    fn place(&mut self, task: Task<()>) -> usize {
        let index = self.free.pop().unwrap_or_else(|| {
            self.slots.push((None, self.ready.waker(self.slots.len())));
            self.slots.len() - 1
        });
        self.slots[index].0 = Some(task);
        index
    }

    /// A new task is passed over only so often, since all the others may be waiting for it.
    fn next(&mut self) -> Option<usize> {
        let may_begin =
            !self.unbegun.is_empty() && self.begun * POLLS_FOR_EACH_NEW < self.polls_per_turn;
        if (!may_begin || self.passed_over < POLLS_FOR_EACH_NEW)
            && let Some(index) = self.ready.pop()
        {
            self.passed_over += 1;
            return Some(index);
        }
        may_begin.then(|| (self.begun, self.passed_over) = (self.begun + 1, 0))?;
        self.unbegun.pop_front()
    }

    /// Returns whether any are left for the next.
    pub fn end_turn(&mut self) -> bool {
        let are_left = self.polled == self.polls_per_turn || !self.unbegun.is_empty();
        (self.begun, self.polled) = (0, 0);

        are_left
    }

    /// Polls one task, and returns false if none was ready, or the turn has had its share.
    pub fn run_one(&mut self) -> bool {
        if self.polled == self.polls_per_turn {
            return false;
        }
        let Some(index) = self.next() else { return false };
        self.polled += 1;
        if let Some((slot @ Some(_), waker)) = self.slots.get_mut(index) {
            let mut cx = Context::from_waker(waker);
            if slot.take_if(|task| task.as_mut().poll(&mut cx).is_ready()).is_some() {
                self.free.push(index);
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::rc::Rc;

    use super::*;

    #[test]
    fn a_flood_is_spread_over_turns_in_the_order_that_it_came() {
        const NEW_A_TURN: usize = 256;
        let (mut tasks, done) =
            (Tasks::new(NEW_A_TURN * POLLS_FOR_EACH_NEW), Rc::new(Cell::new(0)));
        for number in 0..2 * NEW_A_TURN + 1 {
            let done = done.clone();
            tasks.spawn(Box::pin(async move { assert_eq!(done.replace(number + 1), number) }));
        }
        let turns = [(); 3].map(|()| {
            while tasks.run_one() {}
            (done.get(), tasks.end_turn())
        });
        assert_eq!(
            turns,
            [(NEW_A_TURN, true), (2 * NEW_A_TURN, true), (2 * NEW_A_TURN + 1, false)]
        );
    }

    #[test]
    fn tasks_that_are_always_ready_do_not_keep_a_new_one_from_beginning() {
        let (mut tasks, is_done) = (Tasks::new(16), Rc::new(Cell::new(false)));
        tasks.spawn(Box::pin(std::future::poll_fn(|cx| {
            cx.waker().wake_by_ref();
            std::task::Poll::Pending
        })));
        let flag = is_done.clone();
        tasks.spawn(Box::pin(async move { flag.set(true) }));
        while tasks.run_one() {}
        assert!(is_done.get());
    }
}
