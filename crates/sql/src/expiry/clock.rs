//! Keeps a slow clock from writing `now()` in the past, which would make rows expire early once it
//! is put right.
//!
//! A node notes the median of the clocks, and carries that on by its monotonic clock. So the noted
//! time is right even just after its own time of day has been set back.
//!
//! It asks only its neighbours, unless one of them is ahead of it. If each node asked all, a thousand
//! would open half a million connections as they start.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use shardline_fiber::guard;
use shardline_transaction::Client;
use shardline_transaction::replication::NodeId;
use shardline_value::{Context, Result};

use crate::{Settings, SqlEngine, error};

const PERIOD: Duration = Duration::from_secs(15);
/// After a try that has failed. It doubles up to [`PERIOD`] / 16.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// With fewer clocks, nobody can tell which is wrong.
const FEWEST_CLOCKS: usize = 3;
pub(super) const TOLERATED_MICROS: i64 = 1_000_000;
/// If most clocks are right, the odds that a node and all its neighbours are wrong are under 2^-16.
const NEIGHBOURS_EACH_SIDE: usize = 8;

#[derive(Default)]
pub struct ClusterTime {
    /// The time, and when it was known.
    noted: Cell<Option<(i64, Instant)>>,
    /// Whether that is a median, and not only the later of two clocks.
    is_sure: Cell<bool>,
}

impl ClusterTime {
    /// The cluster's time, if this node's is well behind it.
    pub(super) fn ahead_of(&self, own: i64) -> Option<i64> {
        self.ahead_at(Instant::now(), own)
    }

    fn ahead_at(&self, now: Instant, own: i64) -> Option<i64> {
        let (median, at) = self.noted.get()?;
        Some(median + (now - at).as_micros() as i64).filter(|time| time - own > TOLERATED_MICROS)
    }
}

/// Chooses the nodes to ask first.
type Whom = fn(&Client) -> BTreeSet<NodeId>;

fn all_nodes(client: &Client) -> BTreeSet<NodeId> {
    client.nodes().into_iter().chain([client.node()]).collect()
}

/// This node and the nearest in the ring of ids. Those are hashes, so the sample has no bias towards a
/// machine or a rack. It is symmetric, so two neighbours share one connection.
pub(crate) fn neighbourhood(client: &Client) -> BTreeSet<NodeId> {
    let (ring, own) = (all_nodes(client), client.node());
    let around = ring.range(own..).chain(ring.range(..own)).copied();
    let before = around.clone().rev().take(NEIGHBOURS_EACH_SIDE);
    around.take(1 + NEIGHBOURS_EACH_SIDE).chain(before).collect()
}

/// Run it on a fiber.
pub async fn compare_clocks_for_ever(engine: SqlEngine, client: Client) {
    let mut pause = FIRST_PAUSE;
    loop {
        client.rest(pause).await;
        let has_median = engine.compare_clocks(&client, neighbourhood).await;
        pause = if has_median { PERIOD } else { (2 * pause).min(PERIOD / 16) };
    }
}

impl SqlEngine {
    /// How far the median of at least three nodes' clocks is behind this one's, if that is known.
    pub fn clock_lead(&self) -> Option<Duration> {
        let time = &self.sweeps().time;
        let (median, at) = time.noted.get().filter(|_| time.is_sure.get())?;
        let lead = Context::default().clock() - median - at.elapsed().as_micros() as i64;
        Some(Duration::from_micros(lead.max(0) as u64))
    }

    /// Returns whether enough clocks have answered for a median.
    async fn compare_clocks(&self, client: &Client, whom: Whom) -> bool {
        let Some(sessions) = self.sessions() else { return false };
        let time = &self.sweeps().time;
        let fewest = if time.is_sure.get() { FEWEST_CLOCKS } else { 2 };
        if client.nodes().len() < fewest {
            return false;
        }
        let (asked, all) = (whom(client), all_nodes(client));
        let is_sample = asked.len() < all.len();
        let mut clocks = sessions.clocks(asked).await;
        // Read after the answers, so that no delay can make this clock seem slow.
        let own = Context::default().clock();
        if is_sample && clocks.iter().any(|&(_, time)| time - own > TOLERATED_MICROS) {
            clocks = sessions.clocks(all).await;
        }
        let mut times = Vec::from_iter(clocks.into_iter().map(|it| it.1));
        times.sort_unstable();
        if times.len() >= FEWEST_CLOCKS {
            time.noted.set(Some((times[(times.len() - 1) / 2], Instant::now())));
            time.is_sure.set(true);
        } else if let [_, later] = times[..]
            && !time.is_sure.get()
        {
            // If that is the wrong one, rows only live longer.
            time.noted.set(Some((later, Instant::now())));
        }
        times.len() >= FEWEST_CLOCKS
    }

    fn may_have_expiry(&self, client: &Client, settings: &Settings) -> bool {
        let has_expiry = || {
            let database = self.database(&client.catalog(), settings.database).ok()?;
            Some(database.schema.tables.values().any(|table| table.expiry.is_some()))
        };
        // A node that has just started may have yet to fetch the catalog.
        let is_unknown =
            client.catalog().version == Default::default() && client.settled_catalog().is_none();
        is_unknown || !matches!(guard(has_expiry), Ok(Some(false)))
    }

    /// For a login. A clock is most often wrong just after a restart, when clients come back at once.
    pub async fn learn_cluster_time(&self, client: &Client, settings: &Settings) {
        self.learn_time_from(client, settings, neighbourhood).await;
    }

    async fn learn_time_from(&self, client: &Client, settings: &Settings, whom: Whom) {
        if self.sweeps().time.noted.get().is_none()
            && client.nodes().len() > 1
            && self.may_have_expiry(client, settings)
        {
            self.compare_clocks(client, whom).await;
        }
    }

    /// Whether a transaction that starts now may get a time that no other clock vouches for.
    pub fn is_clock_unchecked(&self, client: &Client, settings: &Settings) -> bool {
        self.sweeps().time.noted.get().is_none()
            && client.nodes().len() != 1
            && self.may_have_expiry(client, settings)
    }

    /// For such a transaction before it writes, once this node has reached the cluster. Takes when
    /// it began, and the time that it was given.
    pub async fn check_clock(
        &self,
        client: &Client,
        settings: &Settings,
        (began, time): (Instant, i64),
    ) -> Result<()> {
        // If no neighbour has answered by now, any node will do.
        self.learn_time_from(client, settings, all_nodes).await;
        let is_slow =
            self.sweeps().time.ahead_of(time + began.elapsed().as_micros() as i64).is_some();
        if is_slow && self.may_have_expiry(client, settings) {
            return Err(error!(SERIALIZATION_FAILURE, "this transaction began by a slow clock")
                .with_detail("Its node had just started, and had reached no other.")
                .with_hint("Nothing was written. Run the transaction again."));
        }
        Ok(())
    }

    /// For a statement that starts now, in a database whose rows may expire.
    pub fn correct_slow_clock(
        &self,
        client: &Client,
        settings: &Settings,
        now: Instant,
        context: &mut Context,
    ) {
        let Some(time) = self.sweeps().time.ahead_at(now, context.now) else { return };
        if self.may_have_expiry(client, settings) {
            (context.now, context.statement_start) = (time, time);
        }
    }
}
