//! The threads that make long calls for fibers. A process that needs none starts none.
//!
//! They are few, so that costly statements wait for each other and do not take over the machine.
//! Their queue needs no bound of its own, since a fiber has at most one call in it.
//!
//! A library's call cannot be unwound. If its caller leaves, another worker takes its place.

use std::cell::RefCell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, LazyLock, Mutex, Weak};

use crate::budget::{HEADROOM, LEFT};
use crate::stack::{STACK_BYTES, mark_base};
use crate::{CHECKPOINT_STEPS, Interrupt, SLICE, adopt, current, guard, meter, step, wait};

const FEWEST_WORKERS: usize = 2;
const SHARDS_A_WORKER: usize = 2;
/// How many more may be finishing calls for which nobody waits.
const MOST_REPLACED: isize = 14;

/// Returns whether its worker has been replaced.
type Call = Box<dyn FnOnce() -> bool + Send>;

static QUEUE: LazyLock<(Sender<Call>, Mutex<Receiver<Call>>)> = LazyLock::new(|| {
    let (queue, calls) = mpsc::channel();
    (queue, Mutex::new(calls))
});
static WORKERS: AtomicUsize = AtomicUsize::new(FEWEST_WORKERS);
static THREADS: AtomicUsize = AtomicUsize::new(0);
static REPLACED: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// On a worker: lives for as long as the fiber waits for the call.
    static CALLER: RefCell<Option<Weak<()>>> = const { RefCell::new(None) };
}

/// Makes a call on another thread, while the other tasks of this one go on. The call draws on the
/// caller's budget, and its checkpoints unwind it if the caller has been unwound.
pub fn aside<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    if current().is_none() {
        return call();
    }
    step(CHECKPOINT_STEPS);
    let (done, result) = mpsc::sync_channel(1);
    let waiting = Arc::new(());
    let (caller, headroom, mut budget) = (Arc::downgrade(&waiting), HEADROOM.get(), guard::share());
    let left = LEFT.get();
    // Whoever clears it decides: the worker, that it goes on, or the caller, that it is replaced.
    let is_running = Arc::new(AtomicBool::new(false));
    let _watch = scopeguard::guard(is_running.clone(), |is_running| {
        if is_running.swap(false, Relaxed) {
            REPLACED.fetch_add(1, Relaxed);
            start_workers();
        }
    });
    let work = move || {
        is_running.store(true, Relaxed);
        HEADROOM.set(headroom);
        LEFT.set(left);
        CALLER.set(Some(caller));
        let before = meter::net_bytes();
        let output = guard::guard_with(&mut budget, || {
            guard::enforce();
            call()
        });
        CALLER.set(None);
        let is_replaced = !is_running.swap(false, Relaxed);
        _ = done.send((output, meter::net_bytes().wrapping_sub(before)));
        is_replaced
    };
    if start_workers() {
        _ = QUEUE.0.send(Box::new(work));
    } else {
        crate::unbroken(work);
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

pub fn serve_shards(count: usize) {
    WORKERS.fetch_max(count / SHARDS_A_WORKER, Relaxed);
}

pub fn cancellation() -> Option<Interrupt> {
    let is_abandoned =
        CALLER.with_borrow(|it| it.as_ref().is_some_and(|it| it.strong_count() == 0));
    is_abandoned.then_some(Interrupt::Canceled)
}

/// Starts those that are missing. False if there is no thread, and none could be started.
fn start_workers() -> bool {
    // It is negative for a moment if a worker leaves before its caller has counted it.
    let replaced = || REPLACED.load(Relaxed).cast_signed().min(MOST_REPLACED);
    let is_missing = |threads| threads < WORKERS.load(Relaxed).saturating_add_signed(replaced());
    while THREADS.fetch_update(Relaxed, Relaxed, |it| is_missing(it).then_some(it + 1)).is_ok() {
        let worker = std::thread::Builder::new().name("worker".into()).stack_size(STACK_BYTES);
        if worker.spawn(serve).is_err() {
            return THREADS.fetch_sub(1, Relaxed) > 1;
        }
    }
    true
}

fn serve() {
    mark_base();
    let next = || QUEUE.1.lock().ok()?.recv().ok();
    while next().is_some_and(|call| !call()) {}
    REPLACED.fetch_sub(1, Relaxed);
    THREADS.fetch_sub(1, Relaxed);
    // There may have been too many threads for its replacement to start.
    start_workers();
}

/// Starts a thread whose guards have as much stack as a fiber's, and the caller's limits on memory.
pub fn spawn_thread(name: &str, work: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    let (headroom, limit) = (HEADROOM.get(), crate::memory_limit());
    let thread = std::thread::Builder::new().name(name.into()).stack_size(STACK_BYTES);
    let run = move || {
        mark_base();
        HEADROOM.set(headroom);
        crate::set_memory_limit(limit);
        work();
    };
    thread.spawn(run).map(drop)
}
