//! `log_lock_waits`.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use shardline_fiber::guard_future;
use shardline_transaction::{Blocked, Mode};

use super::backend::now;
use super::waits::Waits;
use super::{Backend, Sessions, State};

const PERIOD: Duration = Duration::from_millis(250);
const MOST_SURVEYED: usize = 500;

/// A session's part.
#[derive(Clone, Copy, Default)]
pub(super) struct WaitLog {
    /// How long a wait must be, if any is logged.
    pub after: Option<Duration>,
    /// It is not looked at before this. A long statement is looked at less and less often.
    not_before: i64,
    /// The start of the statement that this is about.
    statement: Option<i64>,
}

impl Backend {
    fn may_have_waited_long(&self) -> bool {
        let (log, activity, now) = (self.wait_log.get(), self.activity.borrow(), now());
        let (Some(after), Some(start), State::Active) =
            (log.after, activity.query_start, activity.state)
        else {
            return false;
        };
        let is_due = now - start > after.as_micros() as i64
            && (log.statement != Some(start) || now >= log.not_before);
        if is_due {
            self.wait_log.set(WaitLog {
                not_before: now + (now - start) / 2,
                statement: Some(start),
                ..log
            });
        }
        is_due
    }
}

/// What the application could do about a wait, if its kind has a cure.
fn cure_for(blocked: &Blocked, waits: &Waits) -> Option<&'static str> {
    const FEWEST_IN_A_QUEUE: usize = 4;
    let held = blocked.blockers.first()?.holds?;
    let row = |it: &Blocked| (it.partition, it.wait.space, it.wait.key.clone());
    let queued = waits.all.iter().filter(|it| row(it) == row(blocked)).count();
    if held.is_read() && held != Mode::Exists {
        Some(
            "The holder has only read this row. If it is a job that stores what it reads, begin it with \
             SET LOCAL shardline.snapshot_tables. If it is a report, use BEGIN READ ONLY.",
        )
    } else if queued >= FEWEST_IN_A_QUEUE {
        Some(
            "Many wait for this row. A block that reads a hot row holds it through its client's round \
             trips, so send the transaction whole: as one function call, or as one pipeline.",
        )
    } else {
        None
    }
}

impl Sessions {
    /// A task, for as long as some session has the setting.
    pub(super) async fn log_lock_waits(self: Rc<Self>) {
        loop {
            self.client.sleep(PERIOD).await;
            let mut sessions = self.all();
            if sessions.iter().all(|it| it.wait_log.get().after.is_none()) {
                return self.logs_lock_waits.set(false);
            }
            sessions.retain(|it| it.may_have_waited_long());
            if !sessions.is_empty() {
                // A failure costs only these lines of the log.
                _ = guard_future(pin!(self.log_waits_of(sessions))).await;
            }
        }
    }

    async fn log_waits_of(&self, sessions: Vec<Rc<Backend>>) {
        let waits = self.survey_waits(MOST_SURVEYED).await;
        for session in sessions {
            let Some(blocked) = waits.of_session(session.pid).next() else { continue };
            let (wait, log) = (&blocked.wait, session.wait_log.get());
            if log.after.is_some_and(|it| Duration::from_micros(wait.waited_micros) >= it) {
                session.wait_log.set(WaitLog { not_before: i64::MAX, ..log });
                let holder =
                    blocked.blockers.first().map(|it| it.attempt.as_str()).unwrap_or_default();
                // The key is left out, since it is one of the statement's parameters.
                let row = self.engine.describe_key(&self.client.catalog(), wait.space, &wait.key);
                tracing::warn!(
                    pid = session.pid,
                    waited_ms = wait.waited_micros / 1000,
                    table = row.map(|(table, _)| table),
                    statement = waits.statement_of(&wait.attempt),
                    holder_pid = waits.pid_of(holder),
                    holder_statement = waits.statement_of(holder),
                    hint = cure_for(blocked, &waits),
                    "a statement is still waiting for a lock"
                );
            }
        }
    }
}
