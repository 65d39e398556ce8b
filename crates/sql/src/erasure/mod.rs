//! What `CHECKPOINT` deletes before the logs are rewritten: values that are still stored, but that
//! nobody can read any more. The files that a node has beside its log are the server's concern.

mod dropped_columns;

use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

pub use dropped_columns::Clearing;
use futures_util::future::{Either, select};
use shardline_fiber::guard;
use shardline_transaction::Client;
use shardline_value::{Result, SqlError};

use crate::access::DATABASE_ID;
use crate::cache::Database;
use crate::catalog::Temporary;
use crate::execute::{Flow, Run};
use crate::{Sessions, Settings, Severity, SqlEngine, error};

pub(crate) const POLL: Duration = Duration::from_millis(100);
/// `CHECKPOINT` gives up once it has been held up for so long without a break.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);

pub(crate) fn held_up(why: &str) -> SqlError {
    error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "CHECKPOINT could not finish: {why}")
}

/// For work that is tried until it succeeds.
pub(crate) struct Patience(Instant);

impl Patience {
    pub fn new() -> Patience {
        Patience(Instant::now())
    }

    /// Comes before the next try.
    pub async fn wait(&self, client: &Client, why: &str) -> Result<()> {
        if self.0.elapsed() > PATIENCE {
            return Err(held_up(why));
        }
        client.rest(POLL).await;
        Ok(())
    }
}

pub(crate) async fn delete_unreadable(run: &Run) -> Flow<()> {
    let (engine, sessions) = (&run.engine, run.sessions()?);
    let work = async {
        let client = sessions.client();
        let databases = databases(engine, client).await?;
        drop_orphaned_temporaries(&sessions, &databases).await?;
        let uncleared = dropped_columns::clear(engine, client, &databases).await?;
        let unread = match databases.iter().any(|it| !it.schema.feed.history.is_empty()) {
            true => crate::feed::trim_for_erasure(client, &sessions).await?,
            false => None,
        };
        Ok::<_, SqlError>([uncleared.map(|it| (Severity::Warning, it)), unread])
    };
    // Only a statement's own waits notice that it has been canceled.
    let mut work = pin!(work);
    let remarks = loop {
        match select(&mut work, pin!(run.sleep(POLL))).await {
            Either::Left((remarks, _)) => break remarks?,
            Either::Right((slept, _)) => slept?,
        }
    };
    for (severity, remark) in remarks.into_iter().flatten() {
        run.notify(severity, remark)?;
    }
    Ok(())
}

async fn within<T>(client: &Client, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    match select(pin!(work), pin!(client.rest(limit))).await {
        Either::Left((result, _)) => Some(result),
        Either::Right(_) => None,
    }
}

/// As they are now.
async fn databases(engine: &SqlEngine, client: &Client) -> Result<Vec<Rc<Database>>> {
    let patience = Patience::new();
    let catalog = loop {
        match client.fresh_catalog().await {
            Ok(catalog) => break catalog,
            Err(_) => patience.wait(client, "the catalog cannot be read").await?,
        }
    };
    guard(|| {
        let first = engine.database(&catalog, DATABASE_ID)?;
        first.schema.access.databases.values().map(|&id| engine.database(&catalog, id)).collect()
    })?
}

/// Those of the sessions whose nodes have died.
async fn drop_orphaned_temporaries(sessions: &Sessions, databases: &[Rc<Database>]) -> Result<()> {
    if databases.iter().all(|it| it.schema.temporaries.is_empty()) {
        return Ok(());
    }
    let (client, patience) = (sessions.client(), Patience::new());
    let living = loop {
        match sessions.list(None).await {
            (living, 0) => break living,
            _ => patience.wait(client, "a node does not answer").await?,
        }
    };
    for schema in databases.iter().map(|it| &it.schema) {
        for (&namespace, &pid) in &schema.temporaries {
            if living.iter().any(|(_, it)| it.pid == pid) {
                continue;
            }
            let (mut settings, patience) = (Settings::default(), Patience::new());
            settings.enter(schema.database);
            settings.temporary = Some(Temporary { namespace, pid });
            while let Some(request) = sessions.discard_temporary(&settings) {
                if let Some(Ok(_)) = within(client, PATIENCE, request).await {
                    break;
                }
                patience
                    .wait(client, "an ended session's temporary tables are still there")
                    .await?;
            }
        }
    }
    Ok(())
}
