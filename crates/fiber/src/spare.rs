//! A shard's second thread, which runs only on CPUs that nothing else wants.
//!
//! So the work that it is given delays no transaction. But on a machine with no CPU to spare, that
//! work would never end, and a thread cannot raise its priority again. Callers therefore hand over only
//! what they can do themselves, and do so when they are told that the thread is starved.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::{Duration, Instant};

use crate::workers::CALLER;
use crate::{Failure, adopt, guard, meter, spawn_thread, step};

/// The thread is starved if it has worked for less than a tenth of this.
const WINDOW: Duration = Duration::from_millis(100);
/// It is then given nothing for so long.
const RESPITE: Duration = Duration::from_secs(1);
/// In a longer gap between two checkpoints it probably had no CPU.
const LONGEST_GAP: Duration = Duration::from_millis(1);

type Call = Box<dyn FnOnce() + Send>;

/// For how many nanoseconds a spare thread has worked.
type Worked = Arc<AtomicU64>;

/// A shard's hold on its spare thread.
struct Spare {
    lower_priority: fn(),
    /// Empty until it is first needed, and `None` if it could not be started.
    queue: OnceCell<Option<Sender<Call>>>,
    worked: Worked,
    starved_at: Cell<Option<Instant>>,
}

thread_local! {
    static SPARE: OnceCell<Spare> = const { OnceCell::new() };
    /// On a spare thread: its count, and the time of its last checkpoint.
    static OWN: OnceCell<(Worked, Cell<Instant>)> = const { OnceCell::new() };
}

/// Lets the calling thread have a spare one, which begins with `lower_priority`.
pub fn allow_spare_thread(lower_priority: fn()) {
    let (queue, worked, starved_at) = Default::default();
    SPARE.with(|it| _ = it.set(Spare { lower_priority, queue, worked, starved_at }));
}

pub enum Progress<T> {
    Done(T),
    Running,
    /// The caller should drop the call, and do the work itself.
    Starved,
}

/// Dropping it unwinds the call at its next checkpoint.
pub struct SpareCall<T> {
    result: Receiver<(Result<T, Failure>, isize)>,
    _waiting: Arc<()>,
    /// When the present window began, and for how long the thread had worked by then.
    window: (Instant, Duration),
}

/// Starts a call, which draws on the caller's budget. `None` if there is no spare thread, or it was
/// starved just now.
pub fn in_spare_time<T: Send + 'static>(
    call: impl FnOnce() -> T + Send + 'static,
) -> Option<SpareCall<T>> {
    let (done, result) = mpsc::sync_channel(1);
    let waiting = Arc::new(());
    let (caller, mut budget) = (Arc::downgrade(&waiting), guard::share());
    let work = move || {
        CALLER.set(Some(caller));
        let before = meter::net_bytes();
        let output = guard::guard_with(&mut budget, || {
            guard::enforce();
            call()
        });
        note_checkpoint(Instant::now());
        _ = done.send((output, meter::net_bytes().wrapping_sub(before)));
    };
    SPARE.with(|spare| {
        let is_rested = |it: &&Spare| it.starved_at.get().is_none_or(|at| at.elapsed() > RESPITE);
        let spare = spare.get().filter(is_rested)?;
        spare.queue.get_or_init(|| spare.start()).as_ref()?.send(Box::new(work)).ok()?;
        Some(SpareCall { result, _waiting: waiting, window: (Instant::now(), spare.worked()) })
    })
}

impl Spare {
    fn start(&self) -> Option<Sender<Call>> {
        let (queue, calls) = mpsc::channel::<Call>();
        let (lower_priority, worked) = (self.lower_priority, self.worked.clone());
        let serve = move || {
            lower_priority();
            OWN.with(|own| _ = own.set((worked, Instant::now().into())));
            calls.into_iter().for_each(|call| call());
        };
        spawn_thread("spare", serve).ok().map(|()| queue)
    }

    fn worked(&self) -> Duration {
        Duration::from_nanos(self.worked.load(Relaxed))
    }
}

impl<T> SpareCall<T> {
    /// It unwinds the caller if the call was unwound.
    pub fn poll(&mut self) -> Progress<T> {
        match self.result.try_recv() {
            Ok((Ok(output), kept_bytes)) => {
                adopt(kept_bytes.try_into().unwrap_or(0));
                step(0);
                Progress::Done(output)
            }
            Ok((Err(failure), _)) => guard::raise(failure),
            Err(TryRecvError::Empty) if !self.is_starved() => Progress::Running,
            Err(TryRecvError::Empty | TryRecvError::Disconnected) => Progress::Starved,
        }
    }

    /// Work on the calls that are ahead of this one counts too.
    fn is_starved(&mut self) -> bool {
        let now = Instant::now();
        now - self.window.0 >= WINDOW
            && SPARE.with(|spare| {
                let spare = spare.get().expect("it has started this call");
                let (since, before) = std::mem::replace(&mut self.window, (now, spare.worked()));
                let is_starved = (self.window.1 - before) * 10 < now - since;
                spare.starved_at.update(|last| if is_starved { Some(now) } else { last });
                is_starved
            })
    }
}

pub fn note_checkpoint(now: Instant) {
    OWN.with(|own| {
        let Some((worked, last)) = own.get() else { return };
        worked.fetch_add((now - last.replace(now)).min(LONGEST_GAP).as_nanos() as u64, Relaxed);
    });
}
