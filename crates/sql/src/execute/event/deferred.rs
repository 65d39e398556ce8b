//! The events of deferred constraints, which wait for the end of the transaction.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use shardline_transaction::CommandId;
use shardline_value::Result;

use super::{Cause, Event};
use crate::bail;
use crate::catalog::{Deferral, Oid, Schema, Table};
use crate::execute::validate::uses::Uses;
use crate::execute::{Flow, Run, breathe};
use crate::{ddl, job};

/// Cheap to copy, since each savepoint and each step of an interactive transaction keeps a copy.
#[derive(Clone, Default)]
pub(crate) struct Deferred {
    log: EventLog,
    /// The events of a `COPY` that has more rows to come.
    pub unfinished: EventLog,
    /// The command whose snapshot that `COPY` reads.
    pub copy_command: Option<CommandId>,
    /// Its `statement_timestamp()`.
    pub copy_start: Option<i64>,
    /// How many rows its earlier pieces had.
    pub copied_rows: u64,
    /// What `SET CONSTRAINTS` has said of all constraints, and since then of single ones.
    all: Option<bool>,
    named: Rc<BTreeMap<Oid, bool>>,
    pub uses: Option<Uses>,
}

#[derive(Clone, Default)]
pub(crate) struct EventLog {
    /// Shared with the earlier copies. Only the first `count` are this one's.
    events: Rc<RefCell<Vec<Event>>>,
    count: usize,
    /// Roughly what those take.
    bytes: usize,
    /// Shared as the events are.
    charge: Rc<Charge>,
}

thread_local! {
    /// What all the logs on this shard take.
    static LOGGED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// One log's part of that.
#[derive(Default)]
struct Charge(Cell<usize>);

impl Charge {
    fn set(&self, bytes: usize) {
        LOGGED_BYTES.set(LOGGED_BYTES.get() - self.0.replace(bytes) + bytes);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl EventLog {
    pub fn push(&mut self, event: Event) {
        self.bytes += event.bytes();
        self.charge.set(self.bytes);
        let mut events = self.events.borrow_mut();
        events.truncate(self.count);
        events.push(event);
        self.count += 1;
    }

    pub fn take(&mut self) -> Vec<Event> {
        let EventLog { events, count, .. } = std::mem::take(self);
        match Rc::try_unwrap(events) {
            Ok(events) => events.into_inner().into_iter().take(count).collect(),
            Err(shared) => shared.borrow()[..count].to_vec(),
        }
    }

    pub fn leading(&self, is_wanted: fn(&&Event) -> bool) -> Vec<Event> {
        self.events.borrow()[..self.count].iter().take_while(is_wanted).cloned().collect()
    }
}

impl Run {
    pub(crate) fn with_deferred<T>(&self, act: impl FnOnce(&mut Deferred) -> T) -> T {
        act(Rc::make_mut(self.events.deferred.borrow_mut().get_or_insert_default()))
    }

    /// What the transaction has read since stays read.
    pub(crate) fn roll_back_deferred(&self, saved: Option<Rc<Deferred>>) {
        let undone = self.events.deferred.replace(saved).map(Rc::unwrap_or_clone);
        if let Some(uses) = undone.and_then(|it| it.uses) {
            self.with_deferred(|deferred| deferred.uses = Some(uses));
        }
    }

    pub(crate) fn is_deferred(&self, constraint: Oid, deferral: Deferral) -> bool {
        let chosen = |it: &Deferred| it.named.get(&constraint).copied().or(it.all);
        let chosen = self.events.deferred.borrow().as_deref().and_then(chosen);
        deferral != Deferral::Never && chosen.unwrap_or(deferral == Deferral::InitiallyDeferred)
    }

    /// Whether `SET CONSTRAINTS` has been used, which other partitions do not know.
    #[inline]
    pub(crate) fn has_constraint_modes(&self) -> bool {
        self.events
            .deferred
            .borrow()
            .as_ref()
            .is_some_and(|it| it.all.is_some() || !it.named.is_empty())
    }

    pub(crate) fn defer_event(&self, event: Event) -> Result<()> {
        if let Cause::Trigger { .. } = event.cause {
            self.check_unrestricted("fire deferred trigger")?;
        }
        let bytes = self.with_deferred(|deferred| {
            deferred.log.push(event);
            deferred.log.bytes
        });
        // A payment is never refused for what others hold.
        let others = if bytes > 64 << 10 { LOGGED_BYTES.get().saturating_sub(bytes) } else { 0 };
        if others > self.txn.memory_room().max(shardline_fiber::shard_share(16 << 20)) {
            let held = format!("Other transactions' deferred events hold {} MiB.", others >> 20);
            return Err(crate::error!(OUT_OF_MEMORY, "out of memory").with_detail(held));
        }
        self.check_room_to_hold(bytes)
    }

    pub(crate) fn take_deferred(&self) -> Vec<Event> {
        let mut deferred = self.events.deferred.borrow_mut();
        deferred.as_mut().map_or_else(Vec::new, |it| Rc::make_mut(it).log.take())
    }

    /// `SET CONSTRAINTS`, for `ALL` if none is listed. The events that are due then are handled.
    pub async fn set_constraints(&self, listed: &[Oid], is_deferred: bool) -> Flow<()> {
        self.check_unrestricted("execute SET CONSTRAINTS")?;
        self.with_deferred(|deferred| match listed {
            [] => (deferred.all, deferred.named) = (Some(is_deferred), Rc::default()),
            _ => {
                Rc::make_mut(&mut deferred.named).extend(listed.iter().map(|&id| (id, is_deferred)))
            }
        });
        if is_deferred { Ok(()) } else { self.handle_log(false).await }
    }

    /// Handles the events that are no longer deferred, or at a commit all of them.
    async fn handle_log(&self, is_commit: bool) -> Flow<()> {
        // The caller of a `SECURITY DEFINER` function may have queued a trigger of its own. That
        // gets the rights which it would have had at the commit.
        let database = self.database();
        let schema = &database.schema;
        let is_untrusted = |event: &Event| match (&event.cause, self.view.acting()) {
            (Cause::Trigger { trigger, .. }, Some(role)) => (schema.triggers.get(trigger))
                .is_some_and(|it| !schema.access.has_rights_of(schema.owner_of(it.routine), role)),
            _ => false,
        };
        let (untrusted, others) = self.take_deferred().into_iter().partition(is_untrusted);
        self.handle_deferred(others, is_commit).await?;
        let _session = self.act_as_session();
        self.handle_deferred(untrusted, is_commit).await
    }

    async fn handle_deferred(&self, events: Vec<Event>, are_due: bool) -> Flow<()> {
        let outer = self.events.due.get();
        scopeguard::defer!(self.events.due.set(outer));
        if are_due {
            self.events.due.set(self.events.count() + events.len());
        }
        // Their steps come after all that has been done since they were queued.
        for event in &events {
            if let Cause::Trigger { trigger, .. } = event.cause
                && let Ok(function) = self.database().function(trigger)
            {
                self.plan_statements_draws(&function.footprint);
            }
            breathe!(self, 1);
        }
        self.with_events(async || {
            events.into_iter().for_each(|event| self.queue(event.table, event.cause));
            Ok(())
        })
        .await
    }

    /// Handles all that is left, before a commit.
    pub(crate) async fn finish_deferred(&self) -> Flow<()> {
        self.check_no_right_lost()?;
        // What a trigger's statements defer waits for the next round, not only for their ends.
        while self.events.deferred.borrow().as_ref().is_some_and(|deferred| deferred.log.count > 0)
        {
            self.handle_log(true).await?;
            breathe!(self, 8);
        }
        if !self.has_commit_actions() {
            return Ok(());
        }
        self.events.is_finishing.set(true);
        ddl::before_commit(self).await
    }

    /// Whether a temporary table has an `ON COMMIT` clause.
    #[inline]
    pub(crate) fn has_commit_actions(&self) -> bool {
        self.session.assigned().current.temporary.is_some()
            && (!self.modes.read_only || self.modes.may_write_later)
            && self.database().schema.tables_with_commit_actions().next().is_some()
    }

    /// Takes up what the earlier steps of an interactive transaction have left.
    pub(crate) fn resume_deferred(&self) {
        let state = self.txn.engine_state();
        self.events.deferred.replace(state.and_then(|state| state.downcast().ok()));
        if let Some(uses) = self.txn.engine_reads().and_then(|it| it.downcast_ref().cloned()) {
            self.with_deferred(|deferred| deferred.uses = Some(uses));
        }
    }

    /// Says whether the commit will have anything to handle.
    pub(crate) fn suspend_deferred(&self) -> bool {
        let must_validate = self.must_validate_commit();
        let Some(mut deferred) = self.events.deferred.take() else { return false };
        self.txn.set_engine_reads(
            Rc::make_mut(&mut deferred).uses.take().map(|uses| Rc::new(uses) as _),
        );
        let has_events = deferred.log.count > 0;
        self.txn.set_engine_state(deferred);
        has_events || must_validate
    }

    /// An event holds values in the layout that its table had when it was queued.
    pub(crate) fn check_no_events(&self, new: &Schema) -> Result<()> {
        let has_rows = |event: &&Event| !matches!(event.cause, Cause::Fired { .. });
        let mut tables = Vec::from_iter(
            self.events.queue.borrow().iter().filter(has_rows).map(|it| (it.table, false)),
        );
        if let Some(Deferred { log, .. }) = self.events.deferred.borrow().as_deref() {
            tables.extend(log.events.borrow()[..log.count].iter().map(|it| (it.table, true)));
        }
        tables.sort_unstable();
        tables.dedup();
        let old = &self.database().schema;
        for (id, is_deferred) in tables {
            let Some(table) = old.tables.get(&id) else { continue };
            // A deferred event finds everything by its OID or position when it is handled.
            let form = |it: &Table| match is_deferred {
                true => job::encode(&without_names(it.clone())),
                false => job::encode(it),
            };
            if Some(form(table)) != new.tables.get(&id).map(form) {
                let name = &table.name;
                bail!(
                    OBJECT_IN_USE,
                    "cannot change table \"{name}\" because it has pending trigger events"
                );
            }
        }
        Ok(())
    }
}

fn without_names(mut table: Table) -> Table {
    table.name.clear();
    table.columns.iter_mut().for_each(|it| it.name.clear());
    table.indexes.iter_mut().chain(&mut table.unused_indexes).for_each(|it| it.name.clear());
    table.checks.iter_mut().for_each(|it| it.name.clear());
    table.foreign_keys.iter_mut().for_each(|it| it.name.clear());
    table
}
