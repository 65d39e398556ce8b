//! Everything that a node's tasks share, and how they wait for it to change.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{Barrier, NodeId, PartitionId, Replication, Time};

use crate::catalog::cache::Catalogs;
use crate::catalog::transfer::Transfers;
use crate::coordinator::attempt::Attempt;
use crate::coordinator::decision::Acks;
use crate::coordinator::flow_control::FlowControl;
use crate::feed::clock::Clock;
use crate::feed::order::StampQueue;
use crate::gateway::requests::Gateway;
use crate::gateway::rpc::Rpcs;
use crate::ids::{Age, AttemptId};
use crate::message::{Message, ToPrimary};
use crate::participant::branch::Branch;
use crate::participant::primary::{Primary, Then};
use crate::share::offer::Offers;
use crate::snapshot::Cuts;
use crate::timeouts::{FAILOVER, TIDY};
use crate::{Abort, Engine, PartitionMap, Task};

pub(crate) struct State {
    pub replication: Replication,
    pub engine: Rc<dyn Engine>,
    /// The partitions that this node leads.
    pub primaries: FxHashMap<PartitionId, Primary>,
    /// The branches that read snapshots, while they have work. They need no primary.
    pub snapshots: FxHashMap<(PartitionId, AttemptId), Branch>,
    pub cuts: Cuts,
    pub clock: Clock,
    pub stamp_queue: StampQueue,
    /// What to add to this node's own time to get the wall clock's, if it has been told.
    pub wall_offset: Option<u64>,
    /// How many bytes of events its primaries may hold.
    pub event_limit: usize,
    /// How many bytes of them small transactions have added since it held under twice that.
    pub events_over_limit: usize,
    pub is_dropping_events: bool,
    /// It drops none before this; see `feed::overflow`.
    pub keeps_events_until: Time,
    /// The attempts that this node runs, as their coordinator or as the gateway of an interactive transaction.
    /// Large values are boxed in all such maps: the allocator reuses memory that is in the CPU cache,
    /// where a hash table would scatter them.
    pub attempts: FxHashMap<AttemptId, Box<Attempt>>,
    pub gateway: Gateway,
    pub catalogs: Catalogs,
    pub transfers: Transfers,
    pub acks: Acks,
    pub flow_control: Rc<RefCell<FlowControl>>,
    pub offers: Offers,
    pub rpcs: Rpcs,
    /// Tasks that the node has yet to take up.
    pub spawned: Vec<Task<()>>,
    /// Partitions that wait for their transactions to finish before they move, and since when.
    pub quiescing: Vec<(PartitionId, Time)>,
    pub is_driving_splits: bool,
    pub memory_is_short: bool,
    /// How far the node is below its memory limit.
    pub memory_room: usize,
    /// By how much rows have grown here since it, or a backup, has been at its limit.
    pub growth_while_short: usize,
    /// When each node last said that it is at its own.
    pub short_backups: FxHashMap<NodeId, Time>,
    pub driver: Option<Waker>,
    /// Whether a turn is under way, or the driver has been woken for one.
    pub is_turn_due: Cell<bool>,
    /// Long jobs that have stepped aside. One goes on each turn.
    pub paused: VecDeque<Waker>,
    /// How many have gone on, in all.
    pub resumed: u64,
    alarms: BTreeMap<(Time, u64), Waker>,
    numbers: u64,
    /// Ages run on this node's clock, moved up to the latest age that it has seen. So all nodes
    /// stay close without trusting a wall clock, and a jump cannot starve anyone.
    age_offset: Option<u64>,
    last_age: u64,
}

impl State {
    pub fn new(replication: Replication, engine: Rc<dyn Engine>) -> State {
        State {
            replication,
            engine,
            primaries: FxHashMap::default(),
            snapshots: FxHashMap::default(),
            cuts: Cuts::default(),
            clock: Clock::default(),
            stamp_queue: StampQueue::default(),
            wall_offset: None,
            event_limit: 1 << 30,
            events_over_limit: 0,
            is_dropping_events: false,
            keeps_events_until: Time::default(),
            attempts: FxHashMap::default(),
            gateway: Gateway::default(),
            catalogs: Catalogs::default(),
            transfers: Transfers::default(),
            acks: Acks::default(),
            flow_control: Rc::default(),
            offers: Offers::default(),
            rpcs: Rpcs::default(),
            spawned: Vec::new(),
            quiescing: Vec::new(),
            is_driving_splits: false,
            memory_is_short: false,
            memory_room: usize::MAX,
            growth_while_short: 0,
            short_backups: FxHashMap::default(),
            driver: None,
            is_turn_due: Cell::new(false),
            paused: VecDeque::new(),
            resumed: 0,
            alarms: BTreeMap::new(),
            numbers: 0,
            age_offset: None,
            last_age: 0,
        }
    }

    pub fn now(&self) -> Time {
        self.replication.now()
    }

    /// Those that it leads, but for any that await their split.
    pub fn mapped_primaries(&self) -> impl Iterator<Item = &Primary> {
        self.primaries.values().filter(|primary| primary.is_mapped(&self.replication))
    }

    /// By the latest catalog that this node has seen.
    pub fn map(&self) -> PartitionMap {
        PartitionMap::of(&self.replication, self.catalogs.latest.version)
    }

    /// An attempt's branch at a partition's primary, or in a snapshot.
    pub fn branch(&mut self, partition: PartitionId, attempt: AttemptId) -> Option<&mut Branch> {
        let primary = self.primaries.get_mut(&partition);
        let branch = primary.and_then(|primary| primary.branches.get_mut(&attempt));
        branch.map(Box::as_mut).or_else(|| self.snapshots.get_mut(&(partition, attempt)))
    }

    /// A number that this incarnation has not used before.
    pub fn next_number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    /// The time by which ages go.
    pub fn age_clock(&self) -> u64 {
        self.now().0.saturating_add(self.age_offset.unwrap_or(0))
    }

    pub fn new_age(&mut self) -> Age {
        let tie = self.replication.me().incarnation.0 as u32;
        if self.age_offset.is_none() && self.primaries.is_empty() {
            return Age { micros: Age::UNDATED + self.next_number(), tie };
        }
        self.last_age = self.age_clock().max(self.last_age + 1);
        Age { micros: self.last_age, tie }
    }

    /// For a transaction that holds no locks.
    pub fn date(&mut self, age: Age) -> Age {
        if age.is_dated() { age } else { self.new_age() }
    }

    /// A gateway that leads no partition sees no ages but its own. If its clock lags, its
    /// transactions would win every conflict, so it is told.
    pub fn compare_ages(&mut self, from: NodeId, age: Age) {
        self.observe(age);
        let lag = self.age_clock().saturating_sub(age.micros);
        if (!age.is_dated() || lag > TIDY.as_micros() as u64) && from != self.replication.me().node
        {
            self.send(from, &Message::LatestAge(Age { micros: self.age_clock(), ..age }));
        }
    }

    pub fn observe(&mut self, age: Age) {
        if age.is_dated() {
            self.age_offset = self.age_offset.max(Some(age.micros.saturating_sub(self.now().0)));
        }
    }

    pub fn send(&mut self, to: NodeId, message: &Message) {
        self.replication.send(to, message);
    }

    /// A backup cannot refuse what its primary sends, so it has the primary refuse for it. The
    /// placement driver is told too, and moves no rows here.
    pub fn report_memory(&mut self) {
        let (now, me) = (self.now(), self.replication.me());
        self.short_backups.retain(|_, said_at| now - *said_at < FAILOVER);
        if !self.memory_is_short && self.short_backups.is_empty() {
            self.growth_while_short = 0;
        }
        if self.memory_is_short {
            let partitions = (0..self.replication.partition_count()).map(PartitionId);
            let routes = partitions.map(|partition| self.replication.route(partition));
            let primaries = routes.filter(|it| it.backup == Some(me)).map(|it| it.primary.node);
            let driver = self.replication.route(PartitionId::SYSTEM).primary.node;
            for node in BTreeSet::from_iter(primaries.chain([driver])) {
                self.send(node, &Message::MemoryShort);
            }
        }
    }

    pub fn is_backup_short(&self, partition: PartitionId) -> bool {
        let backup = || self.replication.route(partition).backup;
        !self.short_backups.is_empty()
            && backup().is_some_and(|backup| self.short_backups.contains_key(&backup.node))
    }

    /// Asks for a turn, on behalf of a client that is running outside one.
    pub fn nudge(&self) {
        if let Some(driver) = self.driver.as_ref().filter(|_| !self.is_turn_due.replace(true)) {
            driver.wake_by_ref();
        }
    }

    pub fn set_alarm(&mut self, at: Time, waker: &Waker) {
        let number = self.next_number();
        self.alarms.insert((at, number), waker.clone());
    }

    pub fn ring_alarms(&mut self) {
        while self.next_alarm() <= self.now() {
            self.alarms.pop_first().expect("an alarm is due").1.wake();
        }
    }

    pub fn next_alarm(&self) -> Time {
        self.alarms.first_key_value().map_or(Time::NEVER, |((at, _), _)| *at)
    }
}

pub(crate) fn tell(replication: &mut Replication, partition: PartitionId, message: ToPrimary) {
    let primary = replication.route(partition).primary.node;
    replication.send(primary, &Message::For(partition, message));
}

/// A handle on the state. It is never borrowed across an `await`.
#[derive(Clone)]
pub(crate) struct Shared(Rc<RefCell<State>>);

impl Shared {
    pub fn new(state: State) -> Shared {
        Shared(Rc::new(RefCell::new(state)))
    }

    pub fn state(&self) -> RefMut<'_, State> {
        self.0.borrow_mut()
    }

    pub fn is_borrowed(&self) -> bool {
        self.0.try_borrow_mut().is_err()
    }

    /// Waits until `check` gives something. Each time that it does not, it must leave the waker
    /// with whatever it is waiting for.
    pub async fn until<T>(&self, mut check: impl FnMut(&mut State, &Waker) -> Option<T>) -> T {
        poll_fn(|cx| {
            let mut state = self.state();
            check(&mut state, cx.waker()).map(Poll::Ready).unwrap_or_else(|| {
                state.nudge();
                Poll::Pending
            })
        })
        .await
    }

    /// The same, but gives up after a while.
    pub async fn within<T>(
        &self,
        limit: Duration,
        mut check: impl FnMut(&mut State, &Waker) -> Option<T>,
    ) -> Option<T> {
        let (deadline, mut alarm_set) = (self.state().now() + limit, false);
        self.until(|state, waker| match check(state, waker) {
            None if state.now() < deadline => {
                if !std::mem::replace(&mut alarm_set, true) {
                    state.set_alarm(deadline, waker);
                }
                None
            }
            result => Some(result),
        })
        .await
    }

    /// Waits for a barrier of this term to pass, which it never does once the term is over.
    pub async fn passed(&self, partition: PartitionId, barrier: Barrier) -> Result<(), Abort> {
        let (term, mut waiting) = (self.state().primaries.get(&partition).map(|it| it.term), false);
        self.until(|state, waker| {
            let primary = state.primaries.get_mut(&partition);
            let Some(primary) = primary.filter(|primary| Some(primary.term) == term) else {
                return Some(Err(Abort::Lost(partition)));
            };
            let has_passed = state.replication.has_passed(partition, barrier);
            if !has_passed && !std::mem::replace(&mut waiting, true) {
                primary.after(barrier, Then::Wake(waker.clone()));
            }
            has_passed.then_some(Ok(()))
        })
        .await
    }

    /// Gives up on a future after a while.
    pub async fn timeout<F: Future>(&self, limit: Duration, future: F) -> Option<F::Output> {
        let (mut future, mut late) = (pin!(future), pin!(self.sleep(limit)));
        poll_fn(|cx| match future.as_mut().poll(cx) {
            Poll::Ready(output) => Poll::Ready(Some(output)),
            Poll::Pending => late.as_mut().poll(cx).map(|()| None),
        })
        .await
    }

    /// Of all who wait for this, one goes on in each turn.
    pub async fn next_free_turn(&self) {
        let mut place = None;
        let resumed = self.until(|state, waker| {
            let place = *place.get_or_insert_with(|| {
                state.paused.push_back(waker.clone());
                state.resumed + state.paused.len() as u64
            });
            (state.resumed >= place).then_some(())
        });
        resumed.await;
    }

    /// Waits for a while, and then for a free turn.
    pub async fn rest(&self, span: Duration) {
        self.sleep(span).await;
        self.next_free_turn().await;
    }

    pub async fn sleep(&self, span: Duration) {
        self.within(span, |_, _| None::<()>).await;
    }
}
