//! Runs the machines in step, on several threads.
//!
//! This is conservative parallel simulation. No packet arrives within `MIN_NETWORK_DELAY` of being
//! sent, so each machine can run that far alone. Each has its own random numbers and orders its
//! events by time and origin, so the result does not depend on the number of threads.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Barrier, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::hardware::MIN_NETWORK_DELAY;
use crate::machine::{InFlight, Machine, MachineId};

/// The SQL engine recurses.
const STACK_BYTES: usize = 64 << 20;

type Order = Box<dyn FnOnce(&mut Worker) + Send>;

pub struct Cluster {
    pub now: Duration,
    /// In real time. Set only if progress is printed.
    pub started: Option<Instant>,
    orders: Vec<mpsc::Sender<Order>>,
    threads: Vec<JoinHandle<()>>,
}

/// One thread's machines. A node is not `Send`, so they never leave it.
struct Worker {
    index: usize,
    machines: Vec<Machine>,
    exchange: Arc<Exchange>,
}

struct Exchange {
    barrier: Barrier,
    mailboxes: Vec<Mutex<Vec<InFlight>>>,
}

impl Cluster {
    pub fn new(
        machines: usize,
        threads: usize,
        make: impl Fn(MachineId) -> Machine + Clone + Send + 'static,
    ) -> Cluster {
        let mailboxes = (0..threads).map(|_| Mutex::default()).collect();
        let exchange = Arc::new(Exchange { barrier: Barrier::new(threads), mailboxes });
        let spawn = |index| {
            let (exchange, make) = (exchange.clone(), make.clone());
            let (sender, orders) = mpsc::channel::<Order>();
            let thread = thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
                let machines = (index..machines).step_by(threads).map(make).collect();
                let mut worker = Worker { index, machines, exchange };
                orders.into_iter().for_each(|order| order(&mut worker));
            });
            (sender, thread.expect("a thread can be started"))
        };
        let (orders, threads) = (0..threads).map(spawn).unzip();
        Cluster { now: Duration::ZERO, started: None, orders, threads }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            let next_second = Duration::from_secs(self.now.as_secs() + 1);
            let (from, until) = (self.now, end.min(next_second));
            for result in self.on_workers(move |worker| worker.run(from, until)) {
                result.unwrap_or_else(|panic| resume_unwind(panic));
            }
            self.now = until;
            if until == next_second {
                self.log_events();
            }
        }
    }

    fn log_events(&self) {
        if self.started.is_some() {
            let mut sums = std::collections::BTreeMap::<_, u64>::new();
            self.each(Machine::events)
                .into_iter()
                .flatten()
                .for_each(|(event, count)| *sums.entry(event).or_default() += count);
            let mut sums = Vec::from_iter(sums);
            sums.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
            let shown = sums.iter().take(16).map(|(event, count)| format!("{event} {count}"));
            self.log(&Vec::from_iter(shown).join(", "));
        }
    }

    pub fn log(&self, phase: &str) {
        if let Some(started) = self.started {
            let (simulated, real) = (self.now.as_secs_f64(), started.elapsed().as_secs());
            eprintln!("{simulated:7.2} s simulated in {real:4} s  {phase}");
        }
    }

    /// Visits every machine, and returns the results in their order.
    pub fn each<T: Send + 'static>(
        &self,
        visit: impl Fn(&mut Machine) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let parts = self.on_workers(move |worker| {
            Vec::from_iter(worker.machines.iter_mut().map(|machine| (machine.id, visit(machine))))
        });
        let mut results: Vec<_> = parts.into_iter().flatten().collect();
        results.sort_by_key(|&(id, _)| id);
        results.into_iter().map(|(_, result)| result).collect()
    }

    pub fn on<T: Send + 'static>(
        &self,
        id: MachineId,
        visit: impl FnOnce(&mut Machine) -> T + Send + 'static,
    ) -> T {
        let threads = self.orders.len();
        let result =
            self.order(id % threads, move |worker| visit(&mut worker.machines[id / threads]));
        result.recv().expect("the machine's thread has not panicked")
    }

    fn on_workers<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Worker) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let results = Vec::from_iter((0..self.orders.len()).map(|it| self.order(it, work.clone())));
        results.iter().map(|result| result.recv().expect("no thread has panicked")).collect()
    }

    fn order<T: Send + 'static>(
        &self,
        worker: usize,
        work: impl FnOnce(&mut Worker) -> T + Send + 'static,
    ) -> mpsc::Receiver<T> {
        let (sender, result) = mpsc::channel();
        _ = self.orders[worker].send(Box::new(move |worker| _ = sender.send(work(worker))));
        result
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.orders.clear();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Worker {
    /// After a panic it still keeps in step, or the other threads would wait for ever.
    fn run(&mut self, mut now: Duration, until: Duration) -> thread::Result<()> {
        let mut result = Ok(());
        while now < until {
            now = until.min(now + MIN_NETWORK_DELAY);
            result = result.and_then(|()| catch_unwind(AssertUnwindSafe(|| self.step(now))));
            self.exchange.barrier.wait();
        }
        result
    }

    fn step(&mut self, until: Duration) {
        let mailboxes = &self.exchange.mailboxes;
        let mailbox = |index: usize| mailboxes[index].lock().expect("nothing panics with it held");
        let arrived = std::mem::take(&mut *mailbox(self.index));
        for packet in arrived {
            self.machines[packet.to / mailboxes.len()].expect(packet);
        }
        let mut sent = Vec::from_iter(mailboxes.iter().map(|_| Vec::new()));
        for machine in &mut self.machines {
            machine.run_until(until);
            machine.take_sent().for_each(|packet| sent[packet.to % mailboxes.len()].push(packet));
        }
        for (index, packets) in sent.into_iter().enumerate().filter(|(_, it)| !it.is_empty()) {
            mailbox(index).extend(packets);
        }
    }
}
