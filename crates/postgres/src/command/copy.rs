//! COPY to and from the client.
//!
//! A small COPY FROM is gathered whole, so it holds no lock while the client sends and is retried
//! like any statement. A big one goes in pieces, each a step of one block, which
//! together are one statement to its triggers and constraints.

use std::future::poll_fn;
use std::mem::take;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Instant;

use bytes::{Buf, BytesMut};
use shardline_fiber::guard;
use shardline_sql::{Copy, CopyPiece, Prepared, Query};
use shardline_value::copy::Decoder;
use shardline_value::{Context, Result, SqlError, SqlState, Type, Value};

use super::bind::decode;
use super::prepare::prepare;
use crate::answers::{BINARY_HEADER, BINARY_TRAILER};
use crate::dispatch::Then;
use crate::link::within;
use crate::pipeline::Pipeline;
use crate::refusal;
use crate::results::{CopyOut, Ending, Pending, Sink};
use crate::retained::InTransit;
use crate::session::Session;
use crate::stop::Handled;
use crate::watch::Interruption;
use crate::wire::{Closed, Direction, Fields, Format, Message, Status, violation};

/// Small enough that making and sending a piece does not hold up the node's other work for long.
const PIECE_BYTES: usize = 1 << 20;
const PIECE_VALUES: usize = 100_000;
const ROW_BYTES_MAX: usize = 64 << 20;

pub async fn copy_command(pipeline: &mut Pipeline<'_>, copy: &Copy) -> Handled {
    if copy.is_from {
        return Box::pin(copy_in(pipeline, copy)).await;
    }
    if pipeline.batch.must_run_before(&pipeline.session, &copy.query) {
        Box::pin(pipeline.run_batch(Then::Continue)).await?;
    }
    let options = (!copy.binary).then(|| copy.options.clone());
    let out = Rc::new(CopyOut { options, ..CopyOut::default() });
    if may_read_in_pages(&pipeline.session, &copy.query) {
        return Box::pin(copy_out_in_pages(pipeline, copy, out)).await;
    }
    pipeline.defer(Sink::CopyOut(out)).push(&copy.query);
    Ok(())
}

/// Whether a query is likely to read a snapshot that later steps will have too.
pub fn may_read_in_pages(session: &Session, query: &Query) -> bool {
    session.transaction.status == Status::InBlock
        && session.modes().read_only
        && session.only_reads(query)
}

/// Each page is a step of the block, and is sent before the next is read.
async fn copy_out_in_pages(pipeline: &mut Pipeline<'_>, copy: &Copy, out: Rc<CopyOut>) -> Handled {
    pipeline.run_batch(Then::Continue).await?;
    let (began, mut rest) = (Instant::now(), None);
    let (_, statement_start) = pipeline.session.times();
    loop {
        pipeline.defer(Sink::CopyOut(out.clone())).push(&copy.query);
        pipeline.batch.ask_for_page(statement_start);
        pipeline.batch.request.resumed = rest;
        pipeline.run_batch(Then::Continue).await?;
        rest = out.rest.take();
        let Session { backend, settings, .. } = &pipeline.session;
        if rest.is_none() {
            return Ok(());
        } else if backend.take_cancel() {
            return Err(refusal::interrupted(Interruption::Canceled).into());
        } else if settings.current.statement_timeout.is_some_and(|it| began.elapsed() >= it) {
            return Err(refusal::interrupted(Interruption::TimedOut).into());
        }
    }
}

async fn copy_in(pipeline: &mut Pipeline<'_>, copy: &Copy) -> Handled {
    pipeline.run_batch(Then::Continue).await?;
    if pipeline.session.modes().read_only {
        let message = "cannot execute COPY FROM in a read-only transaction";
        return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message).into());
    }
    let insert = prepare(pipeline, &copy.query, &[]).await?;
    let types = insert.parameters();
    let (format, mut reader) = match copy.binary {
        true => (Format::Binary, Reader::Binary(BinaryReader::default())),
        false => (
            Format::Text,
            Reader::Text(
                copy.decoder(insert.copied_columns(), pipeline.session.settings.current.encoding)?,
            ),
        ),
    };
    pipeline.link.output.copy_response(Direction::In, format, types.len());
    pipeline.answers().flush().await?;

    let context = pipeline.session.context();
    let (mut rows, mut count, mut stored) = (Vec::new(), 0, 0);
    let (mut piece_bytes, mut row_bytes, mut bad_field) = (0, 0, None);
    let mut done = false;
    let deadline =
        pipeline.session.settings.current.statement_timeout.map(|limit| Instant::now() + limit);
    while !done {
        if pipeline.session.backend.take_cancel() {
            return Err(refusal::interrupted(Interruption::Canceled).into());
        } else if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            return Err(refusal::interrupted(Interruption::TimedOut).into());
        }
        let held = InTransit::of(piece_bytes);
        if row_bytes > PIECE_BYTES {
            held.check_room()?;
        }
        let Some(frame) = pipeline.link.socket.take_frame()? else {
            await_data(pipeline, deadline).await?;
            continue;
        };
        match frame.decode()? {
            Message::CopyData(data) => reader.feed(data),
            Message::CopyDone => done = true,
            Message::CopyFail(reason) => {
                let message = format!("COPY from stdin failed: {reason}");
                return Err(SqlError::new(SqlState::QUERY_CANCELED, message).into());
            }
            // A client may send these before it knows that its statement was a COPY.
            Message::Flush | Message::Sync => {}
            _ => Err(Closed::Fatal(violation("unexpected message during COPY from stdin")))?,
        }
        piece_bytes += frame.body.len();
        row_bytes += frame.body.len();
        loop {
            let row = match guard(|| reader.next_row(types, done, &context, &mut bad_field))
                .map_err(SqlError::from)?
            {
                Ok(Some(row)) => row,
                Ok(None) => break,
                Err(error) => {
                    Box::pin(note_unread_row(pipeline, copy, &insert, &error)).await?;
                    let mut place = format!("COPY {}, line {}", copy.table, reader.line(count));
                    if let Some((column, text)) = bad_field {
                        let name = &insert.copied_columns()[column];
                        place += &format!(", column {name}: \"{text}\"");
                    }
                    return Err(error.with_context(place).into());
                }
            };
            if piece_bytes >= PIECE_BYTES || rows.len() * types.len() >= PIECE_VALUES {
                let outcome = Pending::default();
                pipeline.defer(Sink::Pending(outcome.clone())).push_rows(
                    &insert,
                    take(&mut rows),
                    CopyPiece::Early,
                );
                pipeline.run_batch(Then::Continue).await?;
                // A trigger may have skipped some.
                if let Some(Ending::Tag(tag)) = outcome.take().map(|it| it.ending) {
                    stored += tag.count();
                }
                piece_bytes = 0;
            }
            rows.push(row);
            (count, row_bytes) = (count + 1, 0);
        }
        if row_bytes > ROW_BYTES_MAX {
            let message = format!("a row of COPY data is longer than {ROW_BYTES_MAX} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).into());
        }
    }
    pipeline.defer(Sink::CopyIn(stored)).push_rows(&insert, rows, CopyPiece::Last);
    Ok(())
}

/// The block goes on under the latest schema, so the error must hold under that too.
async fn note_unread_row(
    pipeline: &mut Pipeline<'_>,
    copy: &Copy,
    began: &Prepared,
    error: &SqlError,
) -> Handled {
    if !pipeline.session.transaction.has_savepoints() {
        return Ok(());
    }
    pipeline.note_unread_value(&copy.query, &[], error).await?;
    let now = prepare(pipeline, &copy.query, &[]).await?;
    if now.parameters() != began.parameters() || now.copied_columns() != began.copied_columns() {
        let message = "the table's columns have changed during the COPY";
        return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message).into());
    }
    Ok(())
}

/// Also returns at a cancel request, and at the deadline.
async fn await_data(pipeline: &mut Pipeline<'_>, deadline: Option<Instant>) -> Result<(), Closed> {
    let is_interrupted = pipeline.session.backend.interruption_check();
    let mut receive = pin!(pipeline.receive(true));
    let received = poll_fn(|cx| match receive.as_mut().poll(cx) {
        Poll::Pending if is_interrupted() => Poll::Ready(Ok(())),
        poll => poll,
    });
    let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
    within(left, received).await.unwrap_or(Ok(()))
}

/// Cuts COPY data into rows, wherever the messages happen to end.
enum Reader {
    Text(Decoder),
    Binary(BinaryReader),
}

impl Reader {
    fn feed(&mut self, data: &[u8]) {
        match self {
            Reader::Text(decoder) => decoder.feed(data),
            Reader::Binary(reader) => reader.data.extend_from_slice(data),
        }
    }

    /// The number of the line being read, after so many rows.
    fn line(&self, rows: u64) -> u64 {
        match self {
            Reader::Text(decoder) => decoder.line(),
            Reader::Binary(_) => rows + 1,
        }
    }

    /// `done` says that all the data has been fed. A text that is no value of its type is left in
    /// `bad_field`, with its position.
    fn next_row(
        &mut self,
        types: &[Type],
        done: bool,
        cx: &Context,
        bad_field: &mut Option<(usize, String)>,
    ) -> Result<Option<Vec<Value>>> {
        match self {
            Reader::Text(decoder) => {
                if done {
                    decoder.finish();
                }
                let Some(fields) = decoder.next_row()? else { return Ok(None) };
                // A row of no columns is an empty line.
                if types.is_empty()
                    && matches!(&fields[..], [only] if only.as_deref().is_none_or(str::is_empty))
                {
                    return Ok(Some(Vec::new()));
                }
                check_width(fields.len(), types.len())?;
                let values =
                    fields.iter().zip(types).enumerate().map(|(at, (field, &ty))| match field {
                        Some(text) => Value::from_text(text, ty, cx)
                            .inspect_err(|_| *bad_field = Some((at, abridged(text)))),
                        None => Ok(Value::Null),
                    });
                values.collect::<Result<_>>().map(Some)
            }
            Reader::Binary(reader) => match reader.next_row(types, cx)? {
                None if done && !reader.past_header => {
                    Err(bad_format("COPY file signature not recognized"))
                }
                None if done && !reader.data.is_empty() && reader.data != BINARY_TRAILER => {
                    Err(bad_format("unexpected EOF in COPY data"))
                }
                row => Ok(row),
            },
        }
    }
}

#[derive(Default)]
struct BinaryReader {
    data: BytesMut,
    past_header: bool,
}

impl BinaryReader {
    /// Leaves the trailer unread, so that anything after it is seen to be wrong.
    fn next_row(&mut self, types: &[Type], cx: &Context) -> Result<Option<Vec<Value>>> {
        if !self.past_header {
            match self.data.get(..BINARY_HEADER.len()) {
                None => return Ok(None),
                Some(BINARY_HEADER) => self.data.advance(BINARY_HEADER.len()),
                Some(_) => return Err(bad_format("COPY file signature not recognized")),
            }
            self.past_header = true;
        }
        let Some((&width, rest)) = self.data.split_first_chunk() else { return Ok(None) };
        if width == BINARY_TRAILER {
            return Ok(None);
        }
        check_width(u16::from_be_bytes(width).into(), types.len())?;
        let mut reader = Fields::new(rest);
        let Ok(fields) = types.iter().map(|_| reader.value()).collect::<Result<Vec<_>>>() else {
            return Ok(None);
        };
        let values = fields.iter().zip(types).map(|(&f, &ty)| decode(f, Format::Binary, ty, cx));
        let row = values.collect::<Result<_>>()?;
        self.data.advance(self.data.len() - reader.remaining());
        Ok(Some(row))
    }
}

fn abridged(text: &str) -> String {
    match text.split_at(text.floor_char_boundary(100)) {
        (whole, "") => whole.into(),
        (start, _) => format!("{start}..."),
    }
}

fn check_width(given: usize, needed: usize) -> Result<()> {
    if given > needed {
        Err(bad_format("extra data after last expected column"))
    } else if given < needed {
        Err(bad_format(format!("missing data for column {}", given + 1)))
    } else {
        Ok(())
    }
}

fn bad_format(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message.into())
}
