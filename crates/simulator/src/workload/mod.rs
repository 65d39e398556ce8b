//! What the simulated clients do, and how fast.
//!
//! A run lasts seconds, and a full load all that time would make it slow. So clients trickle, and
//! rush when the scenario says so, which is mostly just before a fault.

mod archive;
mod author;
pub mod feed;
mod footprint;
mod interpreter;
pub mod program;
mod session;

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

pub use author::{Draft, Motif, Repertoire};
use futures::channel::oneshot;
use futures::future::select;
pub use interpreter::Interpreter;
use program::TxnId;
pub use session::Session;
use shardline_transaction::Client;

use crate::check::History;
use crate::rng::{Rng, micros};
use crate::world::{Agenda, HostId};

pub struct Workload {
    pub agenda: Rc<Agenda>,
    pub repertoire: Repertoire,
    pub clients_per_node: u32,
    /// The longest that a client waits between transactions, outside a rush.
    pub rest: Cell<Duration>,
    /// The longest that a client waits between the steps of a block.
    pub think: Duration,
    pub history: RefCell<History>,
    pub consumer: RefCell<feed::Consumer>,
    pub archive: RefCell<archive::Archive>,
    /// Once set, clients finish what they have begun and leave.
    pub closed: Cell<bool>,
    /// How many more transactions are sent without a rest.
    hurried: Cell<u32>,
    resting: RefCell<Vec<oneshot::Sender<()>>>,
    last_id: Cell<u32>,
    /// How often jobs have been woken.
    wakings: Cell<u32>,
}

impl Workload {
    pub fn new(repertoire: Repertoire, clients: u32, rest: Duration, think: Duration) -> Workload {
        Workload {
            agenda: Rc::default(),
            repertoire,
            clients_per_node: clients,
            rest: Cell::new(rest),
            think,
            history: RefCell::default(),
            consumer: RefCell::default(),
            archive: RefCell::default(),
            closed: Cell::new(false),
            hurried: Cell::new(0),
            resting: RefCell::default(),
            last_id: Cell::new(0),
            wakings: Cell::new(0),
        }
    }

    pub fn session(self: &Rc<Self>, host: HostId, client: Client, rng: Rng) -> Session {
        Session { workload: self.clone(), host, client, rng, age: None }
    }

    pub fn rush(&self, transactions: u32) {
        self.hurried.set(transactions);
        self.resting.borrow_mut().clear();
    }

    /// Waits until a client should send again. False if it should leave instead.
    async fn next_turn(&self, host: HostId, rng: &Rng) -> bool {
        if self.hurried.get() == 0 && !self.closed.get() {
            let (waker, rushed) = oneshot::channel();
            self.resting.borrow_mut().push(waker);
            let rest = self.rest.get();
            select(rushed, pin!(self.agenda.sleep(Some(host), rng.span(rest / 4, rest)))).await;
        }
        self.hurried.set(self.hurried.get().saturating_sub(1));
        self.agenda.sleep(Some(host), rng.span(micros(5), micros(1000))).await;
        !self.closed.get()
    }

    /// For a job that is about to go on from an `await`.
    fn drops_job(&self) -> bool {
        const ONE_IN: u32 = 29;
        self.wakings.update(|it| it.wrapping_add(1));
        self.repertoire.drops_jobs && self.wakings.get().is_multiple_of(ONE_IN)
    }

    fn new_id(&self) -> TxnId {
        self.last_id.set(self.last_id.get() + 1);
        TxnId(self.last_id.get())
    }
}
