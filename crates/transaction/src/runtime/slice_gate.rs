//! Lets a shard's bulk commits have one slice on its way at a time, in the order in which they ask.
//!
//! A big load has slices in every partition. If each partition kept one in flight, other commits would
//! queue behind megabytes of them in the log, on the links and at the backups.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

#[derive(Clone, Default)]
pub(crate) struct SliceGate(Rc<RefCell<VecDeque<(u64, Waker)>>>);

/// A place in the queue, until it is dropped.
pub(crate) struct Pass(SliceGate, u64);

impl SliceGate {
    /// No other caller may have the same number.
    pub async fn enter(self, number: u64) -> Pass {
        let waker = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
        self.0.borrow_mut().push_back((number, waker));
        let pass = Pass(self.clone(), number);
        let is_first = || self.0.borrow()[0].0 == number;
        poll_fn(|_| if is_first() { Poll::Ready(()) } else { Poll::Pending }).await;
        pass
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let Pass(SliceGate(queue), own) = self;
        let mut queue = queue.borrow_mut();
        queue.retain(|(number, _)| number != own);
        queue.front().into_iter().for_each(|(_, next)| next.wake_by_ref());
    }
}
