//! Code with no `await` in it still lets its thread go.

use std::cell::Cell;
use std::future::{pending, poll_fn};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::mpsc;
use std::task::{Context, Poll, Waker};

use shardline_fiber::{Interrupt, Pause, aside, interrupt, run, step};

fn poll<F: Future>(future: Pin<&mut F>) -> Poll<F::Output> {
    future.poll(&mut Context::from_waker(Waker::noop()))
}

async fn one_turn(_: Pause) -> Option<Interrupt> {
    let mut waited = false;
    poll_fn(
        |_| if std::mem::replace(&mut waited, true) { Poll::Ready(None) } else { Poll::Pending },
    )
    .await
}

fn until_interrupted() -> Interrupt {
    loop {
        step(100);
        if let Some(interrupt) = interrupt() {
            return interrupt;
        }
    }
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
fn a_call_that_is_set_aside_does_not_block_the_thread() {
    let (sender, receiver) = mpsc::channel();
    let mut task = pin!(run(Box::pin(async { aside(move || receiver.recv()) }), one_turn));
    assert!(poll(task.as_mut()).is_pending());
    sender.send(7).unwrap();
    let output = std::iter::repeat_with(|| poll(task.as_mut())).find(Poll::is_ready);
    assert_eq!(output, Some(Poll::Ready(Ok(7))));
}

#[test]
fn an_interrupt_reaches_only_its_own_fiber() {
    let inner =
        run(Box::pin(async { until_interrupted() }), async |_| Some(Interrupt::OutOfMemory));
    let outer = run(Box::pin(async { (inner.await, interrupt()) }), one_turn);
    assert_eq!(poll(pin!(outer)), Poll::Ready((Interrupt::OutOfMemory, None)));
    assert_eq!(interrupt(), None);
}

#[test]
fn a_task_that_is_dropped_in_a_pause_is_told_and_frees_what_it_held() {
    let told = Rc::new(Cell::new(None));
    let held = told.clone();
    let endless = async move {
        held.set(Some(until_interrupted()));
        pending::<()>().await;
    };
    assert!(poll(pin!(run(Box::pin(endless), one_turn))).is_pending());
    assert_eq!((told.get(), Rc::strong_count(&told)), (Some(Interrupt::Unwanted), 1));
}
