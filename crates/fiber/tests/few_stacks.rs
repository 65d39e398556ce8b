//! Under a limit on virtual memory. That holds for a whole process, so this test has its own.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, setrlimit};
use shardline_fiber::{Failure, Interrupt, guard, run_in_group, step};

struct Job {
    has_begun: Rc<Cell<bool>>,
    future: Pin<Box<dyn Future<Output = Result<(), Failure>>>>,
}

impl Job {
    fn new(group: u128, lasts: Duration) -> Job {
        let has_begun = Rc::new(Cell::new(false));
        let begins = has_begun.clone();
        let work = Box::pin(async move {
            begins.set(true);
            let began = Instant::now();
            guard(|| {
                while began.elapsed() < lasts {
                    step(100);
                }
            })
        });
        let one_turn = async |_| {
            let mut turns = [Poll::Pending, Poll::Ready(None)].into_iter();
            poll_fn(|_| turns.next().unwrap()).await
        };
        let future = Box::pin(async move { run_in_group(group, work, one_turn).await.flatten() });
        Job { has_begun, future }
    }

    fn costly(group: u128) -> Job {
        Job::new(group, Duration::from_secs(30))
    }

    fn poll(&mut self) -> Poll<Result<(), Failure>> {
        self.future.as_mut().poll(&mut Context::from_waker(Waker::noop()))
    }
}

fn leave_room_for_two_stacks() {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmSize:")).unwrap();
    let kibibytes: u64 = line.split_whitespace().next().unwrap().parse().unwrap();
    let bytes = Some((kibibytes << 10) + (1280 << 20));
    setrlimit(Resource::As, Rlimit { current: bytes, maximum: bytes }).unwrap();
}

#[test]
fn jobs_that_outnumber_the_stacks_do_not_keep_the_thread() {
    leave_room_for_two_stacks();
    let [mut first, mut second, mut third] = [1, 2, 3].map(Job::costly);
    assert!(first.poll().is_pending() && second.poll().is_pending());

    // With no stack, each has a turn of its own, and only a costly one fails.
    let mut cheap = Job::new(4, Duration::ZERO);
    assert!(third.poll().is_pending() && cheap.poll().is_pending());
    assert_eq!(third.poll(), Poll::Ready(Err(Failure::Interrupted(Interrupt::NoStack))));
    assert_eq!(cheap.poll(), Poll::Ready(Ok(())));

    // A group's jobs wait for each other, and leave the other stack to somebody else.
    drop(second);
    let [mut sibling, mut stranger] = [1, 5].map(Job::costly);
    (0..5).for_each(|_| assert!(sibling.poll().is_pending() && stranger.poll().is_pending()));
    assert!(!sibling.has_begun.get() && stranger.has_begun.get());
    drop(first);
    (0..5).for_each(|_| assert!(sibling.poll().is_pending()));
    assert!(sibling.has_begun.get());
}
