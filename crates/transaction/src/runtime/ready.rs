//! The queue of tasks that are ready, and the wakers that add to it.
//!
//! A waker must be safe to send to another thread, which usually costs atomic operations, each of
//! which waits for all earlier stores. These are only a pair of numbers, and find their queue among
//! the calling thread's. That is enough, since nothing that a task waits for leaves its thread.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::marker::PhantomData;
use std::ptr;
use std::sync::atomic::{AtomicU16, Ordering};
use std::task::{RawWaker, RawWakerVTable, Waker};

thread_local! {
    /// A simulator has many nodes on a thread.
    static QUEUES: RefCell<Vec<Option<VecDeque<usize>>>> = const { RefCell::new(Vec::new()) };
/// No fewer than they have in all. It is far cheaper to read than they are.
static READY: Cell<usize> = const { Cell::new(0) };
}

const TASK_BITS: u32 = 32;
const THREAD_SHIFT: u32 = 48;

/// In a debug build a waker names its thread, since on another it would wake the wrong task.
fn thread_tag() -> usize {
    static THREADS: AtomicU16 = AtomicU16::new(0);
    thread_local!(static TAG: u16 = THREADS.fetch_add(1, Ordering::Relaxed));
    if cfg!(debug_assertions) { TAG.with(|&tag| usize::from(tag) << THREAD_SHIFT) } else { 0 }
}

static VTABLE: RawWakerVTable =
    RawWakerVTable::new(|data| RawWaker::new(data, &VTABLE), wake, wake, |_| ());

fn wake(data: *const ()) {
    let data = data.addr() ^ thread_tag();
    debug_assert_eq!(data >> THREAD_SHIFT, 0, "a task was woken from another thread");
    let (queue, task) = (data >> TASK_BITS, data % (1 << TASK_BITS));
    READY.set(READY.get() + 1);
    QUEUES.with_borrow_mut(|all| all.get_mut(queue)?.as_mut().map(|it| it.push_back(task)));
}

pub(super) struct ReadyQueue(usize, PhantomData<*const ()>);

impl ReadyQueue {
    pub fn new() -> ReadyQueue {
        QUEUES.with_borrow_mut(|queues| {
            let free = queues.iter().position(Option::is_none).unwrap_or_else(|| {
                queues.push(None);
                queues.len() - 1
            });
            queues[free] = Some(VecDeque::new());
            ReadyQueue(free, PhantomData)
        })
    }

    #[expect(unsafe_code, reason = "the safe way to make a waker counts references atomically")]
    pub fn waker(&self, task: usize) -> Waker {
        // SAFETY: the data is never dereferenced, and the functions touch only their own thread's state.
        unsafe {
            Waker::new(ptr::without_provenance(thread_tag() | self.0 << TASK_BITS | task), &VTABLE)
        }
    }

    #[inline]
    pub fn pop(&self) -> Option<usize> {
        let others = READY.get().checked_sub(1)?;
        QUEUES
            .with_borrow_mut(|queues| queues[self.0].as_mut()?.pop_front())
            .inspect(|_| READY.set(others))
    }
}

impl Drop for ReadyQueue {
    fn drop(&mut self) {
        QUEUES.with_borrow_mut(|queues| queues[self.0] = None);
    }
}
