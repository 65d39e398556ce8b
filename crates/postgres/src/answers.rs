//! Turns what statements gave into messages, and sends them.

use std::future::poll_fn;
use std::mem::{replace, swap, take};
use std::rc::Rc;
use std::task::Poll;

use shardline_sql::{Column, Notice, Outcome, Suspended, Tag, Unfetched};
use shardline_value::{ErrorFields, SqlError, SqlState, Value};

use crate::batch::{Batch, Description};
use crate::link::{Limit, Link};
use crate::results::{CopyOut, Ending, Remainder, Shape, Sink};
use crate::session::transaction::CommitState;
use crate::session::{Request, Session};
use crate::stop::{Handled, Started, finish, later};
use crate::wire::{Closed, Direction, Format, Mark, Output, Signal, tuple};

/// Output is sent before the client asks for it once there is this much.
const OUTPUT_HELD_MAX: usize = 64 << 10;

/// The signature of COPY's binary format, no flags, and no extension.
pub const BINARY_HEADER: &[u8] = b"PGCOPY\n\xFF\r\n\0\0\0\0\0\0\0\0\0";
pub const BINARY_TRAILER: &[u8] = b"\xFF\xFF";

/// A session while it writes to its client.
pub struct Answers<'s, 'a> {
    session: &'s mut Session<'a>,
    link: &'s mut Link,
}

impl<'s, 'a> Answers<'s, 'a> {
    pub fn new(session: &'s mut Session<'a>, link: &'s mut Link) -> Self {
        Answers { session, link }
    }

    /// Writes a small reply at once, if it is of one statement with at most one row, and no later
    /// message has been answered. Any other is left for [`Answers::write_reply`].
    pub fn append_reply(&mut self, batch: &mut Batch) -> Option<Handled> {
        let Batch { waiting, reply, .. } = batch;
        let ([statement], [outcome]) = (&waiting[..], &reply.outcomes[..]) else { return None };
        let Sink::Rows(shape @ Shape { limit: None, .. }) = &statement.sink else { return None };
        let is_plain = statement.mark == self.link.output.mark()
            && !matches!(statement.description, Description::Revised(_))
            && outcome.rows.len() <= 1
            && outcome.notices.is_empty()
            && reply.notices.is_empty()
            && reply.error.is_none()
            && self.session.backend.reply.borrow().is_empty();
        is_plain.then_some(())?;
        let written = self.write_whole(shape, outcome);
        waiting.clear();
        self.session.statements.keep_changes();
        Some(written)
    }

    #[inline(always)]
    fn write_whole(&mut self, shape: &Shape, outcome: &Outcome) -> Handled {
        if let (None, Some(columns)) = (&shape.described, &outcome.columns) {
            self.link.output.row_description(columns, &[], &shape.formats);
        }
        if let Some(row) = outcome.rows.first()
            && let Some(columns) = shape.described.as_deref().or(outcome.columns.as_deref())
        {
            let context = self.session.display_context();
            self.write_guarded(|output| output.data_row(row, columns, &shape.formats, &context))?;
        }
        self.link.output.complete_tag(&outcome.tag);
        Ok(())
    }

    /// Slips each statement's answer into the output, and stops at the one that failed.
    pub async fn write_reply(&mut self, batch: &mut Batch) -> Handled {
        let Batch { waiting, spare, reply, .. } = batch;
        let waiting = scopeguard::guard(waiting, Vec::clear);
        let mut rest = scopeguard::guard(spare, Output::clear);
        swap(*rest, &mut self.link.output);
        let (mut copied, mut end) = (Mark::default(), rest.mark());
        let mut local = self.session.backend.reply.borrow_mut().take_unless_empty();
        for (position, statement) in waiting.iter().enumerate() {
            let Some(outcome) = reply.outcomes.get_mut(position) else {
                // PostgreSQL finds a stale statement at Bind, and postgres.js recovers only from that.
                let is_stale = reply.error.as_ref().is_some_and(SqlError::is_result_type_changed);
                end = if is_stale { statement.start } else { statement.mark };
                self.session.statements.undo_changes(statement.statement_changes);
                self.session.portals.roll_back_to(statement.portals);
                self.session.transaction.status = statement.status;
                if !self.session.transaction.is_outcome_unknown() {
                    self.session.transaction.commit = CommitState::NotRequested;
                }
                break;
            };
            let output = &mut self.link.output;
            match (&statement.description, &statement.sink) {
                (Description::Revised(prepared), Sink::Rows(shape))
                    if let Some(columns) = prepared.columns()
                        && statement.start.after_signal() != statement.mark =>
                {
                    output.copy(&rest, copied, statement.start.after_signal());
                    output.row_description(columns, prepared.origins(), &shape.formats);
                }
                _ => output.copy(&rest, copied, statement.mark),
            }
            copied = statement.mark;
            let own = local.as_mut().and_then(|it| it.shown_under.remove(&position));
            let left = local.as_mut().and_then(|it| it.unfetched.get_mut(&position));
            let last = own.map(|own| replace(&mut self.session.settings.current, own));
            let written = finish!(self.write_outcome(&statement.sink, outcome, left));
            last.into_iter().for_each(|last| self.session.settings.current = last);
            written?;
        }
        self.link.output.copy(&rest, copied, end);
        self.write_notices(&reply.notices);
        self.session.statements.keep_changes();
        reply.error.take().map_or(Ok(()), |error| Err(error.into()))
    }

    fn write_outcome<'w>(
        &'w mut self,
        sink: &'w Sink,
        outcome: &mut Outcome,
        left: Option<&mut Unfetched>,
    ) -> Started<'w> {
        self.write_notices(&outcome.notices);
        let count = outcome.tag.count();
        let mut remainder =
            Remainder::new(take(&mut outcome.rows), Ending::Tag(outcome.tag.clone()));
        if let Some(left) = left {
            if let Some(Suspended { rows, charge: charge @ None, .. }) = &mut left.suspended {
                *charge = Some(self.session.retained.charge_rows(rows));
            }
            *remainder.unfetched() = take(left);
        }
        match sink {
            Sink::Rows(shape) => return self.write_rows(shape, outcome.columns.take(), remainder),
            Sink::CopyOut(copy) => {
                let columns = outcome.columns.take().unwrap_or_default();
                let rest = remainder.unfetched.and_then(|it| it.suspended).map(Box::new);
                return later(
                    async move { self.copy_out(copy, &columns, remainder.rows, rest).await },
                );
            }
            Sink::CopyIn(earlier) => self.link.output.complete(Tag::Copy(earlier + count)),
            Sink::Pending(pending) => {
                let charge = Some(self.session.retained.charge_rows(remainder.rows.as_slice()));
                *pending.borrow_mut() = Some(Remainder { charge, ..remainder });
            }
            Sink::Declared(name) => {
                let cursor = self.session.cursors.get(name)?;
                cursor.unfetched = take(remainder.unfetched());
                cursor.rows = remainder.rows.collect();
                cursor.charges.push(self.session.retained.charge_rows(&cursor.rows));
                self.link.output.complete("DECLARE CURSOR");
            }
        }
        Ok(None)
    }

    /// `columns` is needed only if the shape has none. The transaction may have committed by now, so
    /// nothing may be refused here.
    pub fn write_rows<'w>(
        &'w mut self,
        shape: &'w Shape,
        columns: Option<Rc<[Column]>>,
        mut remainder: Remainder,
    ) -> Started<'w> {
        if let (None, Some(columns)) = (&shape.described, &columns) {
            self.link.output.row_description(columns, &[], &shape.formats);
        }
        let count = remainder.rows.len().min(shape.most_rows());
        remainder.asked = remainder.asked.saturating_add(shape.most_rows());
        if let Some(unfetched) = &mut remainder.unfetched {
            unfetched.drawn.catch_up(remainder.asked, &mut self.session.sequences);
        }
        let mut left = count;
        if self.fill_output(shape, columns.as_deref(), &mut remainder.rows, &mut left)? {
            return later(async move {
                self.spill().await?;
                while self.fill_output(shape, columns.as_deref(), &mut remainder.rows, &mut left)? {
                    self.spill().await?;
                }
                self.end_rows(shape, remainder, count);
                Ok(())
            });
        }
        self.end_rows(shape, remainder, count);
        Ok(None)
    }

    /// Writes as many rows as are `left`, and counts them off. True if the output must be sent first.
    fn fill_output(
        &mut self,
        shape: &Shape,
        columns: Option<&[Column]>,
        rows: &mut impl Iterator<Item = Vec<Value>>,
        left: &mut usize,
    ) -> Result<bool, Closed> {
        let Some(columns) = shape.described.as_deref().or(columns) else { return Ok(false) };
        let context = self.session.display_context();
        for row in rows.take(*left) {
            *left -= 1;
            self.write_guarded(|output| output.data_row(&row, columns, &shape.formats, &context))?;
            if self.must_spill() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn end_rows(&mut self, shape: &Shape, mut remainder: Remainder, count: usize) {
        let output = &mut self.link.output;
        match &remainder.ending {
            _ if count == shape.most_rows() => output.signal(Signal::PortalSuspended),
            Ending::Tag(tag) if shape.limit.is_some() => {
                output.complete(tag.with_count(count as u64));
            }
            Ending::Tag(tag) => output.complete_tag(tag),
            Ending::Fetch => output.complete(format_args!("FETCH {count}")),
            Ending::Show => output.complete("SHOW"),
        }
        if let Some((_, pending)) = &shape.limit {
            if remainder.charge.is_none() && remainder.rows.len() > 0 {
                remainder.charge =
                    Some(self.session.retained.charge_rows(remainder.rows.as_slice()));
            }
            *pending.borrow_mut() = Some(remainder);
        }
    }

    /// Sends a page of its rows.
    async fn copy_out(
        &mut self,
        copy: &CopyOut,
        columns: &[Column],
        rows: impl ExactSizeIterator<Item = Vec<Value>>,
        rest: Option<Box<Suspended>>,
    ) -> Handled {
        let (context, options, earlier) =
            (self.session.display_context(), copy.options.as_ref(), copy.sent.get());
        let count = earlier.unwrap_or(0) + rows.len() as u64;
        let format = if options.is_some() { Format::Text } else { Format::Binary };
        if earlier.is_none() {
            self.link.output.copy_response(Direction::Out, format, columns.len());
        }
        if let Some(options) = options.filter(|options| options.header && earlier.is_none()) {
            let names: Vec<Value> =
                columns.iter().map(|column| column.name.as_str().into()).collect();
            self.write_guarded(|output| {
                output.copy_data(|data| options.write_row(&names, &context, data))
            })?;
        }
        // Clients expect the binary header in one message with whatever follows it.
        let mut header = if earlier > Some(0) { &[] } else { BINARY_HEADER };
        for row in rows {
            self.write_guarded(|output| {
                output.copy_data(|data| match options {
                    Some(options) => options.write_row(&row, &context, data),
                    None => {
                        data.extend(take(&mut header));
                        tuple(data, &row, columns, |_| Format::Binary, &context)
                    }
                })
            })?;
            if self.must_spill() {
                self.spill().await?;
            }
        }
        if rest.is_some() {
            copy.sent.set(Some(count));
            copy.rest.set(rest);
            return Ok(());
        } else if options.is_none() {
            self.link.output.copy_data(|data| data.extend([header, BINARY_TRAILER].concat()));
        }
        self.link.output.signal(Signal::CopyDone);
        self.link.output.complete(Tag::Copy(count));
        Ok(())
    }

    /// Writes values, whose text may be far bigger than they are. The transaction may have committed
    /// by now, so a failure must not look like a refusal.
    #[inline(always)]
    fn write_guarded(
        &mut self,
        write: impl FnOnce(&mut Output) -> Result<(), SqlError>,
    ) -> Result<(), Closed> {
        let output = &mut self.link.output;
        let mark = output.mark();
        shardline_fiber::guard(|| write(output)).unwrap_or_else(|it| Err(it.into())).map_err(
            |error| {
                output.truncate(mark);
                let message = format!("could not send the result: {}", error.message);
                SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message).into()
            },
        )
    }

    fn write_notices(&mut self, notices: &[Notice]) {
        for notice in notices {
            shardline_fiber::step(size_of::<ErrorFields>() + notice.report.message.len());
            self.notify(notice.severity.as_str(), &notice.report);
        }
    }

    pub fn warn(&mut self, code: SqlState, message: impl Into<String>) {
        self.notify("WARNING", &SqlError::new(code, message.into()));
    }

    fn notify(&mut self, severity: &str, report: &SqlError) {
        if self.session.settings.current.wants(severity) {
            self.link.output.notice(severity, report);
        }
    }

    pub fn write_notifications(&mut self) {
        // The rest stay shared with other listeners until the client has taken these.
        while self.session.takes_notifications()
            && self.link.output.bytes().len() < 4 * OUTPUT_HELD_MAX
            && let Some(notification) =
                self.session.backend.next_notification(self.link.output.encoding)
        {
            self.link.output.notification(&notification);
        }
    }

    #[inline(always)]
    pub fn flush(&mut self) -> impl Future<Output = Result<(), Closed>> {
        self.link.flush_wanted = false;
        self.send()
    }

    /// A client that does not take its output cannot be told why it is closed.
    #[inline(always)]
    fn send(&mut self) -> impl Future<Output = Result<(), Closed>> {
        self.session.note_activity();
        self.session.statements.is_unnamed_fresh = false;
        let timeout = self.session.idle_timeout(self.session.request != Request::Awaited);
        let (mut sent, mut limit) = (0, Limit::new(timeout));
        poll_fn(move |cx| {
            let Link { socket, output, .. } = &mut *self.link;
            let result = match socket.poll_send(cx, output.bytes(), &mut sent) {
                Poll::Ready(result) => result.map_err(Closed::from),
                _ if self.session.backend.poll_termination(cx).is_ready() => Err(Closed::Gone),
                _ if limit.poll_passed(cx).is_ready() => Err(Closed::Gone),
                Poll::Pending => return Poll::Pending,
            };
            output.clear();
            Poll::Ready(result)
        })
    }

    pub fn must_spill(&self) -> bool {
        self.link.output.bytes().len() >= OUTPUT_HELD_MAX
    }

    /// Sends the output early, and then gives the node's other work a turn.
    pub async fn spill(&mut self) -> Result<(), Closed> {
        self.send().await?;
        tokio::task::yield_now().await;
        Ok(())
    }
}
