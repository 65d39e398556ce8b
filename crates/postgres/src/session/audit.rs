//! Tells the audit log how a session's transactions end.

use shardline_sql::{AuditTrail, Ending, Reply};
use shardline_value::SqlState;

use super::Session;
use crate::wire::Status;

impl Session<'_> {
    /// Takes the reply of a script that will not be run again.
    #[inline]
    pub fn adopt_audited_events(&mut self, reply: &mut Reply) {
        if shardline_sql::is_audit_on() {
            self.extend_trail(reply);
        }
    }

    #[cold]
    fn extend_trail(&mut self, reply: &mut Reply) {
        let is_due = match &reply.audited {
            Some(events) => !events.is_empty(),
            // It was stopped from outside, and may have logged anything by then.
            None => reply.error.is_some() && self.transaction.has_run,
        };
        if is_due {
            let start = self.transaction.start.map(|(_, time)| time);
            let trail = self.transaction.audit.get_or_insert_with(|| AuditTrail::new(start).into());
            trail.events.append(reply.audited.get_or_insert_default());
        }
    }

    /// Comes as soon as the commit is known, since an error or a hang-up may yet follow it.
    #[inline]
    pub fn audit_commit(&mut self) {
        if let Some(trail) = self.transaction.audit.take() {
            trail.end(Ending::Committed, &self.settings.current, self.backend.pid);
        }
    }

    /// The errors of a block that has failed already are only its consequences.
    pub fn note_for_audit(&mut self, error: SqlState) {
        let has_failed = self.transaction.status == Status::Failed;
        if let Some(trail) = self.transaction.audit.as_mut().filter(|_| !has_failed) {
            trail.error = Some(error);
        }
    }

    /// For a transaction that ends without a known commit. Its locks do not wait for the line.
    pub fn audit_failure(&mut self) {
        let Some(trail) = self.transaction.audit.take() else { return };
        self.transaction.block = None;
        let is_unknown = self.transaction.is_outcome_unknown();
        let ending = if is_unknown { Ending::Unknown } else { Ending::RolledBack };
        trail.end(ending, &self.settings.current, self.backend.pid);
    }
}
