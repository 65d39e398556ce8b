//! The lines of `log_min_duration_statement`: whose statement was slow, and where its time went.

use std::time::Duration;

use shardline_sql::Script;

use crate::session::Session;
use crate::timing::Timing;

/// What a block's earlier statements have left for the later lines.
pub struct Earlier {
    timing: Timing,
    trace_id: Option<u128>,
}

impl Session<'_> {
    #[cold]
    pub fn log_slow_statement(&self, script: &Script, statement: &str, took: Duration) {
        let own = match &self.transaction.earlier {
            Some(earlier) => self.transaction.timing.since(&earlier.timing),
            None => self.transaction.timing.clone(),
        };
        let sent_together = Some(script.len()).filter(|&count| count > 1);
        let took = took + own.before_start;
        self.log_slow("a slow statement", Some(statement), sent_together, (&own, took));
    }

    /// After statements that have left their transaction open.
    #[inline]
    pub fn keep_for_slow_log(&mut self) {
        if self.settings.current.log_min_duration.is_some() {
            let (timing, trace_id) = (self.transaction.timing.clone(), self.trace_id());
            match &mut self.transaction.earlier {
                Some(earlier) => **earlier = Earlier { timing, trace_id },
                none => *none = Some(Box::new(Earlier { timing, trace_id })),
            }
        }
    }

    /// At the commit of a transaction that came in several parts, none of which need have been slow.
    /// Its client's pauses are shown, but do not make it slow.
    #[inline(never)]
    pub fn log_if_slow_transaction(&self, whole: Duration) {
        let timing = &self.transaction.timing;
        if self.settings.current.log_min_duration.is_some_and(|least| timing.busy >= least) {
            self.log_slow("a slow transaction", None, None, (timing, whole));
        }
    }

    /// A `COMMIT` seldom has one of its own.
    fn trace_id(&self) -> Option<u128> {
        self.backend.trace_id().or(self.transaction.earlier.as_ref().and_then(|it| it.trace_id))
    }

    fn log_slow(
        &self,
        message: &str,
        statement: Option<&str>,
        sent_together: Option<usize>,
        (timing, whole): (&Timing, Duration),
    ) {
        let in_millis = |span: Duration| span.as_micros() as f64 / 1000.0;
        let (settings, phases) = (&self.settings.current, timing.phases_of(whole));
        let millis = |phase| phases.get(phase).copied().map(in_millis);
        let application = settings.get("application_name");
        let application = &application[..application.floor_char_boundary(63)];
        tracing::info!(
            duration_ms = in_millis(whole),
            pid = self.backend.pid,
            user = settings.user().name,
            application = Some(application).filter(|it| !it.is_empty()),
            trace_id = self.trace_id().map(|id| format!("{id:032x}")),
            admission_ms = millis("admission"),
            turn_ms = millis("turn"),
            retries_ms = millis("retries"),
            locks_ms = millis("locks"),
            execution_ms = millis("execution"),
            prepare_ms = millis("prepare"),
            last_agent_ms = millis("last_agent"),
            held_ms = millis("held"),
            commit_ms = millis("commit"),
            commit_and_transit_ms = millis("commit_and_transit"),
            transit_ms = millis("transit"),
            client_ms = millis("client"),
            statement,
            sent_together,
            "{message}"
        );
    }
}
