//! What the clients of one thread know of where rows live, and the connections that they share.
//!
//! With `--direct` a client borrows a connection to its transaction's coordinator, which saves the trip
//! from a gateway. No transaction ever waits for this: if none is free, as when that node has died,
//! the client uses its own. Maps are fetched and connections opened only in the background.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use shardline_client::{Cluster, Failure};
use tokio::time::{sleep, timeout};

use crate::link::Link;
use crate::placement::Placement;
use crate::workload::Workload;

const REFRESH_EVERY: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(3);
const NODES_AT_ONCE: usize = 16;
/// However many nodes there are, two transactions for one of them will sometimes overlap.
const LEAST_FOR_A_NODE: usize = 2;

/// The options that need a workload's `keys`, and a server that is Shardline.
#[derive(Clone, Debug, clap::Args)]
pub struct Routing {
    /// Send each transaction straight to the node that holds its first key
    #[arg(long)]
    direct: bool,
    /// Also report, as `apart`, the transactions that had no need of the node at this SQL address
    #[arg(long, value_name = "HOST:PORT")]
    apart_from: Option<String>,
}

pub struct Router {
    cluster: Arc<Cluster>,
    workload: Arc<Workload>,
    routing: Routing,
    clients: usize,
    placement: RefCell<Placement>,
    /// The partitions that the node of `--apart-from` has been seen to hold.
    watched: RefCell<BTreeSet<usize>>,
    pools: RefCell<HashMap<String, Rc<Pool>>>,
}

/// The idle connections to one node. Each loan holds a reference, which is how they are counted.
type Pool = RefCell<Vec<Link>>;

/// A borrowed connection. Unless it is given back it is closed, and later replaced.
pub struct Loan {
    pub link: Link,
    pool: Rc<Pool>,
}

impl Loan {
    pub fn give_back(self) {
        self.pool.borrow_mut().push(self.link);
    }
}

impl Router {
    /// Returns None if the options ask for none. `node` is the first to ask for the map.
    pub async fn start(
        cluster: &Arc<Cluster>,
        workload: &Arc<Workload>,
        routing: &Routing,
        clients: usize,
        node: usize,
    ) -> Result<Option<Rc<Self>>> {
        if !routing.direct && routing.apart_from.is_none() {
            return Ok(None);
        }
        let has_keys = workload.scripts.iter().any(|script| !script.keys.is_empty());
        ensure!(has_keys, "{} does not list its scripts' [keys]", workload.choice.workload);
        let placement = Placement::ask(&cluster.connect(node).await?).await;
        let router = Rc::new(Self {
            cluster: cluster.clone(),
            workload: workload.clone(),
            routing: routing.clone(),
            clients,
            placement: RefCell::new(placement.context("could not learn where rows live")?),
            watched: RefCell::default(),
            pools: RefCell::default(),
        });
        router.follow_placement().await;
        if let Some(address) = &routing.apart_from {
            ensure!(!router.watched.borrow().is_empty(), "no rows live at {address}");
        }
        tokio::task::spawn_local(router.clone().keep_fresh(node));
        Ok(Some(router))
    }

    pub fn borrow(&self, key: i64) -> Option<Loan> {
        let pool = self.pools.borrow().get(self.placement.borrow().primary_of(key)?)?.clone();
        let link = pool.borrow_mut().pop()?;
        Some(Loan { link, pool })
    }

    /// Whether a transaction with these keys, sent to `gateway`, has no need of the watched node.
    pub fn is_apart(&self, gateway: &str, keys: &[i64]) -> bool {
        let (placement, watched) = (self.placement.borrow(), self.watched.borrow());
        self.routing.apart_from.as_ref().is_some_and(|address| address != gateway)
            && !keys.is_empty()
            && !keys.iter().any(|&key| watched.contains(&placement.partition_of(key)))
    }

    async fn keep_fresh(self: Rc<Self>, mut node: usize) {
        loop {
            // At random, or all the parts of a run would ask at the same instant.
            sleep(REFRESH_EVERY.mul_f64(rand::random_range(0.5..1.5))).await;
            node += 1;
            let ask = async { Placement::ask(&self.cluster.connect_to(node).await?).await };
            if let Ok(Ok(placement)) = timeout(TIMEOUT, ask).await {
                self.placement.replace(placement);
                self.follow_placement().await;
            }
        }
    }

    async fn follow_placement(&self) {
        if let Some(address) = &self.routing.apart_from {
            self.watched.borrow_mut().extend(self.placement.borrow().held_by(address));
        }
        if self.routing.direct {
            let primaries = self.placement.borrow().primaries();
            self.pools.borrow_mut().retain(|address, _| primaries.contains(address));
            let size = (self.clients / primaries.len().max(1)).max(LEAST_FOR_A_NODE);
            let fill = async |address| drop(timeout(TIMEOUT, self.fill(address, size)).await);
            stream::iter(primaries).for_each_concurrent(NODES_AT_ONCE, fill).await;
        }
    }

    async fn fill(&self, address: String, size: usize) -> Result<(), Failure> {
        let pool = self.pools.borrow_mut().entry(address.clone()).or_default().clone();
        pool.borrow_mut().retain_mut(|link| !link.is_closed());
        // The table of pools holds a reference, and so does this function.
        while pool.borrow().len() + Rc::strong_count(&pool) - 2 < size {
            let link = Link::open(&self.cluster, &address, &self.workload).await?;
            pool.borrow_mut().push(link);
        }
        Ok(())
    }
}
