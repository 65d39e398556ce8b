//! True time, and what is due to happen. No node ever sees this time, only its own clock's.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::oneshot;

use shardline_transaction::replication::{FileWork, Peer, ShardId};

use super::HostId;
use super::network::Flight;

thread_local! {
    /// The time of the event that this thread is simulating, for trace lines.
    pub static TRACE_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub(super) enum Event {
    Turn(HostId, ShardId),
    Arrival(Flight),
    SyncDone {
        host: HostId,
        sync: u64,
    },
    FileWork {
        host: HostId,
        peer: Peer,
        shard: ShardId,
        work: Box<FileWork>,
    },
    /// Ends a sleep of one of a host's clients, or else of the scenario.
    Alarm {
        host: Option<HostId>,
        bell: oneshot::Sender<()>,
    },
}

#[derive(Default)]
pub struct Agenda {
    now: Cell<Duration>,
    scheduled: Cell<u64>,
    /// Events due at the same time happen in the order they were scheduled.
    events: RefCell<BTreeMap<(Duration, u64), Event>>,
}

impl Agenda {
    pub fn now(&self) -> Duration {
        self.now.get()
    }

    pub fn sleep(&self, host: Option<HostId>, span: Duration) -> impl Future<Output = ()> + use<> {
        let (bell, rung) = oneshot::channel();
        self.schedule(self.now() + span, Event::Alarm { host, bell });
        async { rung.await.expect("the agenda outlives its sleepers") }
    }

    pub(super) fn schedule(&self, at: Duration, event: Event) {
        self.scheduled.set(self.scheduled.get() + 1);
        self.events.borrow_mut().insert((at.max(self.now()), self.scheduled.get()), event);
    }

    pub(super) fn advance(&self) -> Event {
        let next = self.events.borrow_mut().pop_first();
        let ((at, _), event) = next.expect("the scenario always waits with an alarm set");
        self.now.set(at);
        TRACE_TIME.set(at);
        event
    }
}
