//! Code with no `await` in it still lets its thread go, and is stopped when it must be.

use std::alloc::System;
use std::cell::Cell;
use std::future::poll_fn;
use std::hint::black_box;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::mpsc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use shardline_fiber::{
    Failure, Interrupt, Metered, aside, guard, guard_future, guard_future_in_group, measure, run,
    set_headroom, set_memory_left, step, step_freeing,
};

#[global_allocator]
static ALLOCATOR: Metered<System> = Metered(System);

/// Five fit in the allowance, and ten do not.
const BLOCK: usize = 32 << 10;

fn poll<F: Future>(future: Pin<&mut F>) -> Poll<F::Output> {
    future.poll(&mut Context::from_waker(Waker::noop()))
}

fn finish<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    loop {
        if let Poll::Ready(output) = poll(future.as_mut()) {
            return output;
        }
    }
}

async fn one_turn(_: Duration) -> Option<Interrupt> {
    let mut waited = false;
    poll_fn(
        |_| if std::mem::replace(&mut waited, true) { Poll::Ready(None) } else { Poll::Pending },
    )
    .await
}

/// Makes a call under a guard, on a fiber that is never interrupted.
fn guarded<T: 'static>(call: impl FnOnce() -> T + 'static) -> Result<T, Failure> {
    finish(run(Box::pin(async { guard(call) }), one_turn)).flatten()
}

fn spin() {
    loop {
        step(100);
    }
}

fn hold(blocks: usize) -> Vec<Vec<u8>> {
    (0..blocks).map(|_| black_box(vec![0; BLOCK])).inspect(|_| step(BLOCK)).collect()
}

fn is_out_of_memory<T>(result: Result<T, Failure>) -> bool {
    matches!(result, Err(Failure::Interrupted(Interrupt::OutOfMemory { .. })))
}

#[test]
fn a_loop_that_waits_for_its_own_thread_ends() {
    let go_on = Rc::new(Cell::new(false));
    let seen = go_on.clone();
    let spin = async move {
        while !seen.get() {
            step(1);
        }
    };
    let mut task = pin!(run(Box::pin(spin), one_turn));
    assert!(poll(task.as_mut()).is_pending());
    go_on.set(true);
    assert!(poll(task).is_ready());
}

#[test]
fn a_call_on_a_worker_does_not_block_the_thread() {
    let (sender, receiver) = mpsc::channel();
    let mut task = pin!(run(Box::pin(async { aside(move || receiver.recv()) }), one_turn));
    assert!(poll(task.as_mut()).is_pending());
    sender.send(7).unwrap();
    assert_eq!(finish(task), Ok(Ok(7)));
}

#[test]
fn an_interrupt_unwinds_only_the_innermost_guard() {
    let work = async { (guard(spin), step(BLOCK)).0 };
    let result = finish(run(Box::pin(work), async |_| Some(Interrupt::TimedOut)));
    assert_eq!(result, Ok(Err(Failure::Interrupted(Interrupt::TimedOut))));
}

#[test]
fn a_task_that_is_dropped_in_a_pause_is_unwound_and_so_is_its_worker() {
    let (sender, receiver) = mpsc::channel();
    let endless = move || {
        sender.send(()).unwrap();
        spin();
    };
    let mut task = Box::pin(run(Box::pin(async { guard(|| aside(endless)) }), one_turn));
    while receiver.try_recv().is_err() {
        assert!(poll(task.as_mut()).is_pending());
    }
    drop(task);
    assert_eq!(receiver.recv(), Err(mpsc::RecvError));
}

#[test]
fn calls_that_cannot_be_unwound_hold_up_nobody_once_their_callers_have_left() {
    let mut releases = Vec::new();
    for _ in 0..4 {
        let ((started, has_started), (release, released)) =
            (mpsc::channel(), mpsc::channel::<()>());
        let stuck = move || _ = (started.send(()), released.recv());
        let mut task = Box::pin(run(Box::pin(async { guard(|| aside(stuck)) }), one_turn));
        let began = Instant::now();
        while has_started.try_recv().is_err() {
            assert!(poll(task.as_mut()).is_pending());
            assert!(began.elapsed() < Duration::from_secs(60), "no worker is free");
        }
        releases.push(release);
    }
}

#[test]
fn a_panic_stops_at_its_guard_or_else_at_its_fiber() {
    let panicked = Err::<(), _>(Failure::Panicked("oops".into()));
    assert_eq!(guarded(|| panic!("oops")), panicked);
    assert_eq!(guarded(|| aside(|| panic!("oops"))), panicked);
    assert_eq!(finish(run(Box::pin(async { panic!("oops") }), one_turn)), panicked);
}

#[test]
fn endless_recursion_is_stopped() {
    fn descend(depth: usize) -> usize {
        step(8);
        if black_box(true) { black_box(descend(depth + 1)) } else { depth }
    }
    let too_deep = Err(Failure::Interrupted(Interrupt::StackTooDeep));
    assert_eq!(guarded(|| descend(0)), too_deep);
    assert_eq!(guarded(|| aside(|| descend(0))), too_deep);
}

#[test]
fn workers_and_nested_fibers_draw_on_one_budget() {
    set_headroom(&|| 0);
    assert!(guarded(|| (0..100).for_each(|_| drop(hold(5)))).is_ok());
    assert!(is_out_of_memory(guarded(|| (hold(5), hold(5)))));
    assert!(is_out_of_memory(guarded(|| (hold(5), aside(|| hold(5))))));
    assert!(is_out_of_memory(guarded(|| (aside(|| hold(5)), hold(5)))));
    let nested = async { (hold(5), run(Box::pin(async { guard(|| hold(5)) }), one_turn).await).1 };
    let outer = async { guard_future(pin!(nested)).await };
    assert!(is_out_of_memory(finish(run(Box::pin(outer), one_turn)).flatten().flatten().flatten()));
}

#[test]
fn quick_growth_stops_the_pieces_of_a_greedy_transaction_and_not_a_modest_one() {
    set_headroom(&|| 0);
    set_memory_left(&|| 32 * 50 * BLOCK as isize);
    let piece = |transaction| {
        let work = async {
            let _held = vec![0_u8; 20 * BLOCK];
            for _ in 0..100 {
                hold(1);
            }
            std::future::pending::<()>().await
        };
        let mut job = guard_future_in_group(transaction, Box::pin(work));
        let polled = poll(Pin::new(&mut job));
        (polled.is_pending(), job)
    };
    let greedy = [1; 4].map(piece);
    assert_eq!(greedy.each_ref().map(|it| it.0), [true, true, true, false]);
    assert!(piece(2).0);
    drop(greedy);
    assert!(piece(1).0);
}

#[test]
fn a_part_of_a_statement_can_be_measured_and_capped() {
    let kept = guarded(|| (measure(3 * BLOCK, || (drop(hold(2)), hold(1))).1, hold(5))).unwrap().0;
    assert_eq!(kept / BLOCK, 1);
    assert!(is_out_of_memory(guarded(|| measure(3 * BLOCK, || measure(9 * BLOCK, || hold(5))))));
}

#[test]
fn a_paused_statement_is_not_charged_for_others() {
    set_headroom(&|| 0);
    let work = async { guard(|| hold(5)) };
    let mut tasks = Vec::new();
    let mut task = pin!(run(Box::pin(work), one_turn));
    let result = loop {
        match poll(task.as_mut()) {
            Poll::Ready(result) => break result,
            Poll::Pending => tasks.push(guarded(|| hold(5)).unwrap()),
        }
    };
    assert!(result.flatten().is_ok());
}

#[test]
fn others_run_and_fail_while_a_statement_frees_its_memory() {
    struct Big;
    impl Drop for Big {
        fn drop(&mut self) {
            (0..1_000_000).for_each(|_| step_freeing(100));
        }
    }
    set_headroom(&|| 0);
    let mut task = pin!(run(Box::pin(async { guard(|| (Big, hold(100))) }), one_turn));
    while !std::thread::panicking() {
        assert!(poll(task.as_mut()).is_pending());
    }
    let other = guarded(|| hold(100));
    assert!(is_out_of_memory(finish(task).flatten()) && is_out_of_memory(other));
}

#[test]
fn a_statement_without_room_is_stopped_before_another_runs() {
    set_headroom(&|| 0);
    let work = async {
        guard(|| {
            let row = black_box(vec![0_u8; 100 * BLOCK]);
            step(row.len());
        })
    };
    let Poll::Ready(result) = poll(pin!(run(Box::pin(work), one_turn))) else {
        panic!("it has yielded, and still holds the memory")
    };
    assert!(is_out_of_memory(result.flatten()));
}
