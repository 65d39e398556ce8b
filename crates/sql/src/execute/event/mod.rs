//! What a write leaves to be done at the end of its statement, as PostgreSQL's queue of AFTER
//! triggers does. The events of work that was sent to a partition come back with its reply.

mod copy;
mod copy_line;
pub(super) mod deferred;
mod exclusion;
mod foreign_key;
mod partial_rows;
mod trigger;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_value::{Result, SqlError, Value};

use self::deferred::Deferred;
use self::trigger::TransitionTables;
use super::{Boxed, Flow, Frame, Row, Run, Sink, breathe};
use crate::catalog::{Deferral, Oid, Operation, Reaction, Schema};
use crate::job;
use crate::plan::Plan;

/// The events that a job has yet to handle.
#[derive(Default)]
pub struct Events {
    /// Those of the statements that are running, the innermost's last.
    queue: RefCell<Vec<Event>>,
    /// Where the innermost statement's events start.
    first: Cell<usize>,
    /// So many of the first events are due, whatever their constraints say, since it is committing.
    due: Cell<usize>,
    /// How many triggers are running.
    trigger_depth: Cell<u32>,
    /// Made when it is first needed, and shared with savepoints until it changes.
    deferred: RefCell<Option<Rc<Deferred>>>,
    /// Whether it is carrying out `ON COMMIT` clauses, which `READ ONLY` does not forbid.
    is_finishing: Cell<bool>,
}

impl Events {
    #[inline]
    pub(super) fn has_deferred(&self) -> bool {
        self.deferred.borrow().is_some()
    }

    #[inline]
    pub(super) fn may_have_any(&self) -> bool {
        !self.queue.borrow().is_empty() || self.has_deferred()
    }

    #[inline]
    pub(super) fn count(&self) -> usize {
        self.queue.borrow().len()
    }

    pub(super) fn take_queue(&self) -> Vec<Event> {
        self.queue.take()
    }

    #[inline]
    pub(super) fn deferred(&self) -> Option<Rc<Deferred>> {
        self.deferred.borrow().clone()
    }

    pub fn trigger_depth(&self) -> u32 {
        self.trigger_depth.get()
    }

    pub(super) fn is_finishing(&self) -> bool {
        self.is_finishing.get()
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Event {
    /// The table that was written.
    pub table: Oid,
    pub cause: Cause,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Cause {
    /// A row refers to a key that was not there when the row was written.
    MissingParent { foreign_key: Oid, key: Row },
    /// A key that rows may refer to has been deleted, or changed to `new`.
    LostParent { foreign_key: Oid, key: Row, new: Option<Row> },
    /// A deferrable unique index has had this row's values twice.
    Duplicate { index: Oid, row: Row },
    /// A row has new values in the elements of an exclusion constraint.
    Exclusion { index: Oid, row: Row },
    /// An `AFTER` trigger is due. One for a statement has no rows. See also `partial_rows`.
    Trigger {
        trigger: Oid,
        operation: Operation,
        old: Option<Rc<[Value]>>,
        new: Option<Rc<[Value]>>,
    },
    /// A row for the transition tables.
    Transition { operation: Operation, old: Option<Rc<[Value]>>, new: Option<Rc<[Value]>> },
    /// A trigger has been given the transition tables. Later cascades count as another statement.
    Closed { operation: Operation },
    /// A `BEFORE` trigger for a statement has run, or a cascade has passed a statement trigger over.
    Fired { trigger: Oid, operation: Operation },
}

impl Event {
    /// Roughly the memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        let rows = match &self.cause {
            Cause::MissingParent { key: row, .. }
            | Cause::Duplicate { row, .. }
            | Cause::Exclusion { row, .. } => [Some(&row[..]), None],
            Cause::LostParent { key, new, .. } => [Some(&key[..]), new.as_deref()],
            Cause::Trigger { old, new, .. } | Cause::Transition { old, new, .. } => {
                [old.as_deref(), new.as_deref()]
            }
            Cause::Closed { .. } | Cause::Fired { .. } => [None, None],
        };
        let values = rows.into_iter().flatten().flatten();
        size_of::<Event>() + values.map(|it| size_of::<Value>() + it.heap_size()).sum::<usize>()
    }
}

impl Cause {
    /// The constraint that says when it is handled. Actions, unlike checks, are never deferred.
    fn deferral(&self, schema: &Schema) -> Option<(Oid, Deferral)> {
        let constraint = match self {
            Cause::MissingParent { foreign_key: id, .. } | Cause::Duplicate { index: id, .. } => {
                *id
            }
            Cause::Trigger { trigger: id, .. } | Cause::Exclusion { index: id, .. } => *id,
            Cause::Transition { .. } | Cause::Closed { .. } | Cause::Fired { .. } => return None,
            Cause::LostParent { foreign_key, new, .. } => {
                let (_, key) = schema.foreign_key(*foreign_key)?;
                (key.reaction(new.is_none()) == Reaction::NoAction).then_some(key.id)?
            }
        };
        Some((constraint, schema.deferral_of(constraint)))
    }
}

impl Run {
    pub(super) fn queue(&self, table: Oid, cause: Cause) {
        self.events.queue.borrow_mut().push(Event { table, cause });
    }

    /// Does a statement's work under a snapshot, and then handles its events. A stable trigger
    /// reads that snapshot too.
    pub(super) async fn in_command<T>(&self, work: impl AsyncFnOnce() -> Flow<T>) -> Flow<T> {
        let _snapshot = self.take_snapshot()?;
        self.with_events(work).await
    }

    /// Does some work, and then handles the events that it has queued.
    pub async fn with_events<T>(&self, work: impl AsyncFnOnce() -> Flow<T>) -> Flow<T> {
        let start = self.events.count();
        let outer = self.events.first.replace(start);
        scopeguard::defer! {
            self.events.queue.borrow_mut().truncate(start);
            self.events.first.set(outer);
        }
        let result = work().await?;
        if self.events.count() > start {
            self.handle_events(start).await?;
        }
        Ok(result)
    }

    pub(super) fn has_event_in(&self, range: Range<usize>, cause: &Cause) -> bool {
        self.events.queue.borrow()[range].iter().any(|event| event.cause == *cause)
    }

    pub(super) async fn command(
        &self,
        frame: &Frame<'_>,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        // Every row is changed, whether or not anyone still wants to see it.
        let (must_finish, mut wants_more) = (input.writes(), true);
        let mut pass = |row: &[Value]| {
            wants_more = wants_more && sink(row)?;
            Ok(wants_more || must_finish)
        };
        self.in_command(async || self.stream(frame, input, &mut pass).await).await?;
        Ok(wants_more)
    }

    /// Takes the events from `start` on in order, and then those that they have caused.
    fn handle_events(&self, start: usize) -> Boxed<'_, ()> {
        Box::pin(async move {
            let mut tables = None;
            let mut round = start..self.events.count();
            while !round.is_empty() {
                for position in self.defer_or_list(round.clone()).await? {
                    let event = self.events.queue.borrow()[position].clone();
                    self.handle(event, position, &mut tables).await?;
                    breathe!(self, 8);
                }
                round = round.end..self.events.count();
            }
            Ok(())
        })
    }

    /// Lists the events that are due. That is settled for all before the first is handled, since a
    /// trigger may run `SET CONSTRAINTS`.
    async fn defer_or_list(&self, positions: Range<usize>) -> Flow<Vec<usize>> {
        let (database, mut due) = (self.database(), Vec::new());
        for position in positions {
            let deferral = self.events.queue.borrow()[position].cause.deferral(&database.schema);
            if position >= self.events.due.get()
                && deferral.is_some_and(|(id, deferral)| self.is_deferred(id, deferral))
            {
                let event = self.events.queue.borrow()[position].clone();
                self.defer_event(event)?;
            } else {
                due.push(position);
            }
            breathe!(self, 4);
        }
        Ok(due)
    }

    async fn handle(
        &self,
        event: Event,
        position: usize,
        tables: &mut TransitionTables,
    ) -> Flow<()> {
        let _latest = (!matches!(event.cause, Cause::Trigger { .. })).then(|| self.see_latest());
        match &event.cause {
            Cause::MissingParent { foreign_key, key } => self.check_parent(*foreign_key, key).await,
            Cause::LostParent { foreign_key, key, new } => {
                // In PostgreSQL an action is a trigger, which `pg_trigger_depth` counts.
                let _in_trigger = self.enter_trigger();
                self.lose_parent(*foreign_key, key, new.as_deref()).await
            }
            Cause::Duplicate { index, row } => self.check_unique(*index, row).await,
            Cause::Exclusion { index, row } => Box::pin(self.check_exclusion(*index, row)).await,
            Cause::Trigger { .. } => self.fire_queued(&event, position, tables).await,
            Cause::Transition { .. } | Cause::Closed { .. } | Cause::Fired { .. } => Ok(()),
        }
    }

    /// Ends the reply to a piece or a call: its events if it has any, then their length or else one zero.
    pub(super) fn append_events(events: &[Event], reply: &mut Vec<u8>) {
        if !events.is_empty() {
            let bytes = job::encode(&events);
            reply.extend(bytes.iter().chain(&(bytes.len() as u64).to_le_bytes()));
        }
        if !reply.is_empty() {
            reply.push((!events.is_empty()).into());
        }
    }

    /// Queues the events of a piece, and gives the rest of its reply.
    pub(super) fn take_events<'r>(&self, reply: &'r [u8]) -> Result<&'r [u8]> {
        let (rows, events) = Run::split_events(reply)?;
        self.events.queue.borrow_mut().extend(events);
        Ok(rows)
    }

    pub(super) fn split_events(reply: &[u8]) -> Result<(&[u8], Vec<Event>)> {
        let [rest @ .., 1] = reply else {
            return Ok((&reply[..reply.len().saturating_sub(1)], Vec::new()));
        };
        let parts = rest.split_last_chunk().and_then(|(rest, length)| {
            rest.split_at_checked(rest.len().checked_sub(u64::from_le_bytes(*length) as usize)?)
        });
        let (rows, events) = parts.ok_or_else(|| SqlError::internal("malformed reply"))?;
        Ok((rows, job::decode(events)?))
    }
}
