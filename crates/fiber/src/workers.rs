//! The threads that make long calls for fibers. A process that needs none starts none.
//!
//! They are few, so that costly statements wait for each other and do not take over the machine.
//! Their queue needs no bound of its own, since a fiber has at most one call in it.

use std::cell::RefCell;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, LazyLock, Mutex, Weak};

use crate::budget::HEADROOM;
use crate::stack::{STACK_BYTES, mark_base};
use crate::{CHECKPOINT_STEPS, Interrupt, SLICE, adopt, current, guard, meter, step, wait};

const WORKERS: usize = 2;

type Call = Box<dyn FnOnce() + Send>;

thread_local! {
    /// On a worker: lives for as long as the fiber waits for the call.
    static CALLER: RefCell<Option<Weak<()>>> = const { RefCell::new(None) };
}

/// Makes a call on another thread, while the other tasks of this one go on. The call draws on the
/// caller's budget, and its checkpoints unwind it if the caller has been unwound.
pub fn aside<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    static QUEUE: LazyLock<Sender<Call>> = LazyLock::new(start_workers);
    if current().is_none() {
        return call();
    }
    step(CHECKPOINT_STEPS);
    let (done, result) = mpsc::sync_channel(1);
    let waiting = Arc::new(());
    let (caller, headroom, mut budget) = (Arc::downgrade(&waiting), HEADROOM.get(), guard::share());
    let work = move || {
        HEADROOM.set(headroom);
        CALLER.set(Some(caller));
        let before = meter::net_bytes();
        let output = guard::guard_with(&mut budget, || {
            guard::enforce();
            call()
        });
        CALLER.set(None);
        _ = done.send((output, meter::net_bytes().wrapping_sub(before)));
    };
    if let Err(unsent) = QUEUE.send(Box::new(work)) {
        // No thread could be started.
        crate::unbroken(unsent.0);
    }
    // Many calls are shorter than was feared.
    let mut timeout = SLICE;
    loop {
        match result.recv_timeout(std::mem::take(&mut timeout)) {
            Ok((Ok(output), kept_bytes)) => {
                adopt(kept_bytes.try_into().unwrap_or(0));
                step(0);
                return output;
            }
            Ok((Err(failure), _)) => guard::raise(failure),
            Err(RecvTimeoutError::Timeout) => _ = wait(),
            Err(RecvTimeoutError::Disconnected) => unreachable!("a worker answers every call"),
        }
    }
}

pub fn cancellation() -> Option<Interrupt> {
    let is_abandoned =
        CALLER.with_borrow(|it| it.as_ref().is_some_and(|it| it.strong_count() == 0));
    is_abandoned.then_some(Interrupt::Canceled)
}

fn start_workers() -> Sender<Call> {
    let (queue, calls) = mpsc::channel::<Call>();
    let calls = Arc::new(Mutex::new(calls));
    for calls in std::iter::repeat_n(calls, WORKERS) {
        let next = move || calls.lock().ok()?.recv().ok();
        let worker = std::thread::Builder::new().name("worker".into()).stack_size(STACK_BYTES);
        let _ = worker.spawn(move || {
            mark_base();
            std::iter::from_fn(next).for_each(|call| call());
        });
    }
    queue
}
