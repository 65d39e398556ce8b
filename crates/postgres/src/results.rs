//! Turning what a statement gave into messages.

use std::cell::RefCell;
use std::rc::Rc;
use std::vec;

use shardline_sql::{Column, Notice, Outcome, Suspended, Tag, Unfetched};
use shardline_value::{ErrorFields, SqlError, SqlState, Value, copy};

use crate::connection::{Connection, Handled};
use crate::retained::Charge;
use crate::wire::{Closed, Formats, Output, Signal};

/// Where a statement's outcome goes.
pub enum Sink {
    Rows(Shape),
    /// None for the binary format.
    CopyOut(Option<Box<copy::Options>>),
    /// The last piece of a COPY FROM, with the count of the rows that the others stored.
    CopyIn(u64),
    /// Kept for the connection's own use.
    Pending(Pending),
    /// The name of the cursor that gets the rows.
    Declared(String),
}

/// How the client wants rows.
pub struct Shape {
    /// The columns that Describe gives. None in the simple protocol, which sends them with the rows.
    pub described: Option<Rc<[Column]>>,
    pub formats: Formats,
    /// The most rows to send at once, and where to leave the others.
    pub limit: Option<(usize, Pending)>,
}

impl Shape {
    pub const SIMPLE: Shape = Shape { described: None, formats: Formats::TEXT, limit: None };
}

/// The rows that a client has yet to fetch. Empty until the statement has run.
pub type Pending = Rc<RefCell<Option<Remainder>>>;

pub struct Remainder {
    pub rows: vec::IntoIter<Vec<Value>>,
    pub ending: Ending,
    /// Present once it has been left for later.
    pub charge: Option<Rc<Charge>>,
    pub unfetched: Unfetched,
    /// How many rows have been asked for.
    asked: usize,
}

impl Remainder {
    pub fn new(rows: Vec<Vec<Value>>, ending: Ending) -> Remainder {
        Remainder {
            rows: rows.into_iter(),
            ending,
            charge: None,
            unfetched: Unfetched::default(),
            asked: 0,
        }
    }
}

/// What follows a statement's last row.
#[derive(Clone)]
pub enum Ending {
    Tag(Tag),
    Fetch,
    Show,
}

impl Connection<'_> {
    pub async fn write_outcome(
        &mut self,
        sink: Sink,
        outcome: Outcome,
        mut unfetched: Unfetched,
    ) -> Handled {
        self.write_notices(&outcome.notices);
        let count = outcome.tag.count();
        if let Some(Suspended { rows, charge: charge @ None, .. }) = &mut unfetched.suspended {
            *charge = Some(self.retained.charge_rows(rows));
        }
        let remainder =
            Remainder { unfetched, ..Remainder::new(outcome.rows, Ending::Tag(outcome.tag)) };
        match sink {
            Sink::Rows(shape) => self.write_rows(shape, outcome.columns, remainder).await?,
            Sink::CopyOut(options) => {
                let columns = outcome.columns.unwrap_or_default();
                self.copy_out(options.as_deref(), &columns, remainder.rows).await?;
            }
            Sink::CopyIn(earlier) => self.link.output.complete(Tag::Copy(earlier + count)),
            Sink::Pending(pending) => {
                let charge = Some(self.retained.charge_rows(remainder.rows.as_slice()));
                *pending.borrow_mut() = Some(Remainder { charge, ..remainder });
            }
            Sink::Declared(name) => {
                let cursor = self.cursors.get(&name)?;
                (cursor.rows, cursor.unfetched) = (remainder.rows.collect(), remainder.unfetched);
                cursor.charges.push(self.retained.charge_rows(&cursor.rows));
                self.link.output.complete("DECLARE CURSOR");
            }
        }
        Ok(())
    }

    /// `columns` is needed only if the shape has none. The transaction may have committed by now, so
    /// nothing may be refused here.
    pub async fn write_rows(
        &mut self,
        shape: Shape,
        columns: Option<Rc<[Column]>>,
        mut remainder: Remainder,
    ) -> Handled {
        if let (None, Some(columns)) = (&shape.described, &columns) {
            self.link.output.row_description(columns, &[], &shape.formats);
        }
        let limit = shape.limit.as_ref().map_or(usize::MAX, |(limit, _)| *limit);
        let count = remainder.rows.len().min(limit);
        remainder.asked = remainder.asked.saturating_add(limit);
        remainder.unfetched.drawn.catch_up(remainder.asked, &mut self.sequences);
        if let Some(columns) = shape.described.or(columns) {
            let context = self.display_context();
            for row in remainder.rows.by_ref().take(limit) {
                self.write_guarded(|output| {
                    output.data_row(&row, &columns, &shape.formats, &context)
                })?;
                self.spill().await?;
            }
        }
        let output = &mut self.link.output;
        match &remainder.ending {
            _ if count == limit => output.signal(Signal::PortalSuspended),
            Ending::Tag(tag) if shape.limit.is_some() => {
                output.complete(tag.with_count(count as u64));
            }
            Ending::Tag(tag) => output.complete(tag),
            Ending::Fetch => output.complete(format_args!("FETCH {count}")),
            Ending::Show => output.complete("SHOW"),
        }
        if let Some((_, pending)) = shape.limit {
            if remainder.charge.is_none() && remainder.rows.len() > 0 {
                remainder.charge = Some(self.retained.charge_rows(remainder.rows.as_slice()));
            }
            *pending.borrow_mut() = Some(remainder);
        }
        Ok(())
    }

    /// Writes values, whose text may be far bigger than they are. The transaction may have committed
    /// by now, so a failure must not look like a refusal.
    pub fn write_guarded(&mut self, write: impl FnOnce(&mut Output)) -> Result<(), Closed> {
        let output = &mut self.link.output;
        let mark = output.mark();
        shardline_fiber::guard(|| write(output)).map_err(|failure| {
            output.truncate(mark);
            let message = format!("could not send the result: {}", SqlError::from(failure).message);
            SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message).into()
        })
    }

    pub fn write_notices(&mut self, notices: &[Notice]) {
        for notice in notices {
            shardline_fiber::step(size_of::<ErrorFields>() + notice.report.message.len());
            self.notify(notice.severity.as_str(), &notice.report);
        }
    }

    pub fn warn(&mut self, code: SqlState, message: impl Into<String>) {
        self.notify("WARNING", &SqlError::new(code, message.into()));
    }

    fn notify(&mut self, severity: &str, report: &SqlError) {
        if self.settings.current.wants(severity) {
            self.link.output.notice(severity, report);
        }
    }
}
