//! Keeps a slow clock from writing `now()` in the past, which would make rows expire early once it
//! is put right.
//!
//! A node notes the median of all clocks, and carries that on by its monotonic clock. So the noted
//! time is right even just after its own time of day has been set back.

use std::cell::Cell;
use std::time::{Duration, Instant};

use shardline_fiber::guard;
use shardline_transaction::Client;
use shardline_transaction::replication::ClusterVersion;
use shardline_value::Context;

use crate::{Settings, SqlEngine};

const PERIOD: Duration = Duration::from_secs(15);
/// After a try that has failed. It doubles up to [`PERIOD`] / 16.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// With fewer clocks, nobody can tell which is wrong.
const FEWEST_CLOCKS: usize = 3;
const TOLERATED_MICROS: i64 = 1_000_000;

/// The median, and when it was known.
#[derive(Default)]
pub struct ClusterTime(Cell<Option<(i64, Instant)>>);

impl ClusterTime {
    /// The cluster's time, if this node's is well behind it.
    pub(super) fn ahead_of(&self, own: i64) -> Option<i64> {
        let (median, at) = self.0.get()?;
        Some(median + at.elapsed().as_micros() as i64).filter(|time| time - own > TOLERATED_MICROS)
    }
}

/// Run it on a fiber.
pub async fn compare_clocks_for_ever(engine: SqlEngine, client: Client) {
    let mut pause = FIRST_PAUSE;
    loop {
        client.rest(pause).await;
        pause = (2 * pause).min(PERIOD / 16);
        if let Some(sessions) = engine.sessions()
            && client.cluster_version() >= ClusterVersion::RELEASE_0_3
            && client.nodes().len() >= FEWEST_CLOCKS
        {
            let mut times = Vec::from_iter(sessions.clocks().await.into_iter().map(|it| it.1));
            if times.len() >= FEWEST_CLOCKS {
                times.sort_unstable();
                engine.sweeps().time.0.set(Some((times[(times.len() - 1) / 2], Instant::now())));
                pause = PERIOD;
            }
        }
    }
}

impl SqlEngine {
    /// For a statement that starts now, in a database whose rows may expire.
    pub fn correct_slow_clock(&self, client: &Client, settings: &Settings, context: &mut Context) {
        let Some(time) = self.sweeps().time.ahead_of(context.now) else { return };
        let has_expiry = || {
            let database = self.database(&client.catalog(), settings.database).ok()?;
            Some(database.schema.tables.values().any(|table| table.expiry.is_some()))
        };
        if !matches!(guard(has_expiry), Ok(Some(false))) {
            (context.now, context.statement_start) = (time, time);
        }
    }
}
