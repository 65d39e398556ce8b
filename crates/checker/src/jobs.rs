//! A job queue whose workers use `SKIP LOCKED`, beside monitors that hold read locks on all of it.
//!
//! Each claim appends its id to the jobs that it takes, so the closing rows show who took which.

use std::thread::sleep;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::client;
use crate::history::Outcome;
use crate::wire::Connection;

pub(crate) const SCHEMA: [&str; 2] = [
    "CREATE TABLE jobs (id bigint PRIMARY KEY, state text NOT NULL, claims text NOT NULL DEFAULT '')",
    "CREATE INDEX jobs_by_state ON jobs (state, id)",
];

const NEXT_JOBS: &str =
    "SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED";
const MONITOR_IDLES: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum Step {
    Enqueue(i64),
    /// Answers with the jobs that it took.
    Claim {
        id: i64,
        in_block: bool,
    },
    /// Adds a job that no worker wants, and locks it in a second transaction, which must not skip it.
    LockOwn(i64),
    Monitor,
    /// Reads each job and its claims, when the load has ended.
    Audit,
}

impl Step {
    pub(crate) fn send(self, connection: &mut Connection) -> Result<String, Outcome> {
        match self {
            Step::Enqueue(id) => {
                client::message(connection, &format!("INSERT INTO jobs VALUES ({id}, 'new')"))
            }
            Step::Claim { id, in_block: false } => {
                client::message(connection, &claim_sql(id, NEXT_JOBS))
            }
            Step::Claim { id, in_block: true } => client::transact(connection, true, |open| {
                let jobs = open.query(NEXT_JOBS)?.concat();
                if !jobs.is_empty() {
                    open.query(&claim_sql(id, &jobs.join(", ")))?;
                }
                Ok(jobs.join(";"))
            }),
            Step::LockOwn(id) => {
                client::message(connection, &format!("INSERT INTO jobs VALUES ({id}, 'own')"))?;
                let lock = format!("SELECT id FROM jobs WHERE id = {id} FOR UPDATE SKIP LOCKED");
                client::message(connection, &lock)
            }
            Step::Monitor => client::transact(connection, true, |open| {
                let count = open.query("SELECT count(claims) FROM jobs")?;
                sleep(MONITOR_IDLES);
                Ok(count.concat().concat())
            }),
            Step::Audit => {
                client::message(connection, "SELECT id, claims FROM jobs WHERE state <> 'own'")
            }
        }
    }
}

fn claim_sql(id: i64, jobs: &str) -> String {
    format!(
        "UPDATE jobs SET state = 'done', claims = claims || ' {id}' WHERE id IN ({jobs}) RETURNING id"
    )
}
