//! What happens in a run, from start to end: found a cluster, put it through trouble, heal
//! everything, and demand that it recovers and that its history keeps the promises.
//!
//! A scenario is an async function that runs between the world's events. It never holds the world
//! across an await.

mod commit_steps;
mod cut_steps;
mod directed;
mod ending;
mod faults;
mod membership;
mod outage;
mod plan;
mod races;
mod raise;
mod reports;
mod restores;
mod scale;
mod service;
mod slowness;
mod spread;
mod two_disks;
mod unwitnessed;
mod zones;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{join, join_all};
pub use outage::crowd_at_a_stranded_primary;
use plan::Theme;
pub use plan::{
    ARCHIVED_SEEDS, COLD_SEEDS, FIRST_CATALOG_SEED, FIRST_CROWDED_SEED, FIRST_CUT_SEED,
    FIRST_FEED_SEED, FIRST_GROUP_SEED, FIRST_HOT_SEED, FIRST_LAST_AGENT_SEED, FIRST_RACE_SEED,
    FIRST_SHARE_SEED, FIRST_SPLIT_SEED, FIRST_STAMP_SEED, FIRST_THIRD_AWAY_SEED, FIRST_TURN_SEED,
    FIRST_TWO_DISKS_SEED, FIRST_ZONE_SEED, PIPELINED_SEEDS, Plan, RAISED_SEEDS, SHARDED_SEEDS,
};
pub use races::Race;
pub use reports::{report_orphaned, reports_during_moves};
pub use scale::{ScaleReport, scale};
use shardline_transaction::PartitionId;
use shardline_transaction::replication::{MemberState, Status};
pub use slowness::slow_machine_among_starved;
pub use spread::{SPREAD_RANKS, Spread};

use crate::Violation::{self, Stuck};
use crate::check::EntryId;
use crate::rng::{Rng, millis, seconds};
use crate::workload::program::Step;
use crate::workload::{Draft, Repertoire, Workload};
use crate::world::{Contents, Flag, HostId, Ledger, World};

/// How long a cluster with no fault left may take to do what it must.
const PATIENCE: Duration = seconds(60);
/// Far more events for each host than any run needs, so that a node that spins is caught.
const MAX_EVENTS: u64 = 2_000_000;

pub struct Scenario {
    world: RefCell<World>,
    workload: Rc<Workload>,
    rng: Rng,
    /// Whether the cluster has been whole, on several machines, since it last lost a disk.
    /// Only then do the promises allow it to lose another.
    redundant: Cell<bool>,
    /// Whether an operator is taking away all machines but one, and with them the second copy.
    draining_to_one: Cell<bool>,
    /// Whether machines may have crashed while others were away. Only then may disks need vouching for.
    may_need_operator: Cell<bool>,
    old_disks: RefCell<BTreeMap<HostId, Vec<Contents>>>,
    /// What an operator has said of the nodes that are lost for good.
    declared: RefCell<BTreeMap<HostId, MemberState>>,
    /// The longest wait in each piece of trouble that was timed.
    pub waits: RefCell<Vec<(String, Duration)>>,
}

impl Scenario {
    pub fn new(world: World) -> Scenario {
        Scenario {
            workload: world.workload.clone(),
            rng: world.rng.fork(),
            world: world.into(),
            redundant: Cell::new(false),
            draining_to_one: Cell::new(false),
            may_need_operator: Cell::new(false),
            old_disks: RefCell::default(),
            declared: RefCell::default(),
            waits: RefCell::default(),
        }
    }

    pub fn world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    /// Lets events happen until the plot ends.
    pub fn play<T>(
        &self,
        plot: impl Future<Output = Result<T, Violation>>,
    ) -> Result<T, Violation> {
        let woken = Arc::new(Flag::default());
        let waker = Waker::from(woken.clone());
        let mut plot = pin!(plot);
        let mut events = 0;
        loop {
            if let Poll::Ready(result) = plot.as_mut().poll(&mut Context::from_waker(&waker)) {
                return result;
            }
            let mut world = self.world();
            while !woken.take() {
                world.step();
                if let Some(breach) = world.breach.take() {
                    return Err(Violation::Wrong(breach));
                }
                events += 1;
                if events > MAX_EVENTS * world.hosts.len() as u64 {
                    return Err(Stuck(format!("still busy after {events} events")));
                }
            }
        }
    }

    pub async fn run(&self, plan: &Plan) -> Result<(), Violation> {
        self.world().ledger = Some(Ledger::default());
        if plan.is_raised {
            return self.raise_after_power_cut(&plan.machines).await;
        }
        self.world().has_zones = plan.theme == Theme::Zones && self.rng.chance(0.8);
        match plan.is_finalized_late {
            true => self.bootstrap_and_finalize(&plan.machines).await?,
            false => self.bootstrap(&plan.machines).await?,
        }
        let archived_from =
            if plan.is_archived { Some(self.begin_archiving().await?) } else { None };
        self.rush();
        match plan.theme {
            Theme::Calm => self.calm(plan).await?,
            Theme::OneFault => self.single_faults().await?,
            Theme::LastAgent => {
                self.interrupt(commit_steps::LAST_AGENT).await?;
                self.overtake_delegation().await?;
                if self.rng.chance(0.1) {
                    self.outsleep_reply().await?;
                }
            }
            Theme::Groups => self.interrupt(commit_steps::GROUPS).await?,
            Theme::Stamps => self.interrupt(commit_steps::STAMPS).await?,
            Theme::Catalog => self.interrupt(commit_steps::CATALOG).await?,
            Theme::Cuts => self.interrupt_cuts().await?,
            Theme::Shares => self.interrupt(commit_steps::SHARES).await?,
            Theme::Splits => self.interrupt_splits().await?,
            Theme::Zones => self.trouble_zones(plan).await?,
            Theme::Directed => {
                self.may_need_operator.set(true);
                self.directed_tests(6).await?;
            }
            Theme::Race(race) => {
                self.run_race(race).await?;
                return match archived_from.filter(|_| race != Race::OldDisksDuringCopy) {
                    Some(first) => self.check_restores(first).await,
                    None => Ok(()),
                };
            }
            Theme::TwoDisks => return self.lose_two_disks().await,
            Theme::ThirdAway => return self.lose_two_disks_unseen().await,
            Theme::Storm | Theme::Churn => {
                self.may_need_operator.set(true);
                let saboteurs = join_all((0..plan.saboteurs).map(|_| self.sabotage(plan)));
                join(saboteurs, self.change_members(plan)).await;
            }
        }
        if plan.theme == Theme::Churn {
            self.directed_tests(self.rng.pick(&[0, 1, 2])).await?;
        } else if plan.theme == Theme::Storm && plan.machines.iter().all(|&machine| machine == 0) {
            self.mislead_newcomer().await?;
        }
        if plan.is_hot && plan.theme == Theme::Calm {
            self.prepare_twice().await;
            self.pull_hot_rows_away().await?;
        }
        self.heal().await?;
        self.may_need_operator.set(false);
        match archived_from {
            Some(first) => self.check_restores(first).await,
            None => self.epilogue().await,
        }
    }

    async fn bootstrap(&self, machines: &[usize]) -> Result<(), Violation> {
        let hosts: Vec<_> = machines.iter().map(|&it| self.world().add_host(it)).collect();
        hosts.iter().for_each(|&host| self.world().start(host));
        let greeted = |world: &World| {
            let greeted = world.node(hosts[0]).map_or(0, |node| node.status().members.len());
            (greeted < hosts.len()).then(|| format!("{greeted} nodes have greeted the founder"))
        };
        self.wait_out(PATIENCE, greeted).await?;
        let Repertoire { partitions, founded_with, .. } = self.workload.repertoire;
        let partitions = founded_with.unwrap_or(partitions);
        let founded = self.world().command(hosts[0], |node| node.bootstrap(partitions));
        founded.expect("the founder is running").map_err(|refusal| Stuck(refusal.to_string()))?;
        self.until_whole(PATIENCE).await
    }

    /// Waits as `shardline cluster wait` does.
    async fn until_whole(&self, patience: Duration) -> Result<(), Violation> {
        let shortcomings = |world: &World| {
            let mut shortcomings = Status::problems(&world.statuses());
            let down = world.present().into_iter().filter(|&host| world.node(host).is_none());
            shortcomings.extend(down.map(|host| format!("{host} is not running")));
            (!shortcomings.is_empty()).then(|| format!("not whole: {shortcomings:?}"))
        };
        let operator = async {
            self.sleep(patience / 3).await;
            if self.may_need_operator.get() && self.world().vouch_for_current_disks() {
                self.count("disk vouched for");
            }
            std::future::pending().await
        };
        let (whole, operator) = (pin!(self.wait_out(patience, shortcomings)), pin!(operator));
        futures::future::select(whole, operator).await.factor_first().0?;
        self.world().check_files().map_err(Violation::Wrong)?;
        self.world().hosts.iter_mut().for_each(|host| host.disk.is_spoilt = false);
        self.redundant.set(self.world().machines_without(&[]) > 1 && !self.draining_to_one.get());
        Ok(())
    }

    /// Waits until there is nothing to complain of, or else gives the last complaint.
    async fn wait_out(
        &self,
        patience: Duration,
        complaint: impl Fn(&World) -> Option<String>,
    ) -> Result<(), Violation> {
        let began = self.now();
        loop {
            let Some(complaint) = complaint(&self.world()) else { return Ok(()) };
            let waited = self.now() - began;
            if waited >= patience {
                return Err(Stuck(format!("after {patience:?} of waiting, {complaint}")));
            }
            self.sleep((waited / 8).clamp(millis(5), millis(200))).await;
        }
    }

    /// Runs a transaction of the scenario's own. None if it has not ended in time.
    async fn transact(
        &self,
        gateway: HostId,
        home: PartitionId,
        steps: Vec<Step>,
        patience: Duration,
    ) -> Option<EntryId> {
        self.within(patience, self.submit(gateway, home, steps)).await
    }

    /// Sends one, which goes on whether or not the result is awaited.
    fn submit(
        &self,
        gateway: HostId,
        home: PartitionId,
        steps: Vec<Step>,
    ) -> oneshot::Receiver<EntryId> {
        let (reply, replied) = oneshot::channel();
        self.world().spawn(gateway, |mut session| {
            Box::pin(async move {
                let _ = reply.send(session.whole(home, steps, None).await);
            })
        });
        replied
    }

    /// The same for an interactive transaction.
    fn submit_block(&self, gateway: HostId, parts: Vec<Vec<Step>>) -> oneshot::Receiver<()> {
        let (end, ended) = oneshot::channel();
        self.world().spawn(gateway, |mut session| {
            Box::pin(async move {
                session.block(Draft { parts, home: None, frozen: false }).await;
                let _ = end.send(());
            })
        });
        ended
    }

    async fn within<T>(&self, patience: Duration, answer: oneshot::Receiver<T>) -> Option<T> {
        match futures::future::select(answer, pin!(self.sleep(patience))).await {
            futures::future::Either::Left((answer, _)) => answer.ok(),
            futures::future::Either::Right(_) => None,
        }
    }

    fn rush(&self) {
        let transactions = self.rng.within(5..=30);
        self.world().rush(transactions);
    }

    fn now(&self) -> Duration {
        self.workload.agenda.now()
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + use<> {
        self.workload.agenda.sleep(None, span)
    }

    fn sleep_between(&self, least: Duration, most: Duration) -> impl Future<Output = ()> + use<> {
        self.sleep(self.rng.span(least, most))
    }

    fn any_host(&self) -> HostId {
        let present = self.world().present();
        self.rng.pick(&present)
    }

    fn count(&self, what: &'static str) {
        self.world().counts.add(what);
    }
}
