//! The threads that make long calls for fibers. A process that needs none starts none.
//!
//! They are few, so that costly statements wait for each other and do not take over the machine.
//! Their queue needs no bound of its own, since a fiber has at most one call in it.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, LazyLock, Mutex};

use crate::stack::STACK_BYTES;
use crate::{SLICE, current, step, wait};

const WORKERS: usize = 2;

type Call = Box<dyn FnOnce() + Send>;

/// Makes a call on another thread, while the other tasks of this one go on.
pub fn aside<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    static QUEUE: LazyLock<Sender<Call>> = LazyLock::new(start_workers);
    if current().is_none() {
        return call();
    }
    step(crate::STEPS_BETWEEN_LOOKS);
    let (done, result) = mpsc::sync_channel(1);
    if let Err(unsent) = QUEUE.send(Box::new(move || _ = done.send(call()))) {
        // No thread could be started.
        unsent.0();
    }
    // Many calls are shorter than was feared.
    let mut patience = SLICE;
    loop {
        match result.recv_timeout(std::mem::take(&mut patience)) {
            Ok(output) => return output,
            Err(RecvTimeoutError::Timeout) => _ = wait(),
            Err(RecvTimeoutError::Disconnected) => panic!("a call panicked on a worker's thread"),
        }
    }
}

fn start_workers() -> Sender<Call> {
    let (queue, calls) = mpsc::channel::<Call>();
    let calls = Arc::new(Mutex::new(calls));
    for calls in std::iter::repeat_n(calls, WORKERS) {
        let next = move || calls.lock().ok()?.recv().ok();
        let worker = std::thread::Builder::new().name("worker".into()).stack_size(STACK_BYTES);
        let _ = worker.spawn(move || std::iter::from_fn(next).for_each(|call| call()));
    }
    queue
}
