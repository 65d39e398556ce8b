//! COPY to and from the client.
//!
//! A small COPY FROM is gathered whole, so it holds no lock while the client sends and is retried
//! like any statement. A big one goes in pieces, each a step of one block, which
//! together are one statement to its triggers and constraints.

use std::future::poll_fn;
use std::mem::take;
use std::pin::pin;
use std::task::Poll;
use std::time::Instant;

use bytes::{Buf, BytesMut};
use shardline_fiber::guard;
use shardline_sql::{Column, Copy, CopyPiece, Prepared, Tag};
use shardline_value::copy::{Decoder, Options};
use shardline_value::{Context, Result, SqlError, SqlState, Type, Value};

use crate::batch::Then;
use crate::connection::{Connection, Handled};
use crate::extended::decode;
use crate::link::{Interruption, within};
use crate::refusal;
use crate::results::{Ending, Pending, Sink};
use crate::retained::InTransit;
use crate::wire::{Closed, Direction, Fields, Format, Message, Signal, tuple, violation};

/// Small enough that making and sending a piece does not hold up the node's other work for long.
const PIECE_BYTES: usize = 1 << 20;
const PIECE_VALUES: usize = 100_000;
const ROW_BYTES_MAX: usize = 64 << 20;

/// The signature of the binary format, no flags, and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xFF\r\n\0\0\0\0\0\0\0\0\0";
const BINARY_TRAILER: &[u8] = b"\xFF\xFF";

impl Connection<'_> {
    pub async fn copy(&mut self, copy: &Copy) -> Handled {
        if copy.is_from {
            return Box::pin(self.copy_in(copy)).await;
        }
        if self.must_run_batch_before(&copy.query) {
            Box::pin(self.run_batch(Then::Continue)).await?;
        }
        let options = (!copy.binary).then(|| Box::new(copy.options.clone()));
        self.defer(Sink::CopyOut(options)).push(&copy.query);
        Ok(())
    }

    async fn copy_in(&mut self, copy: &Copy) -> Handled {
        self.run_batch(Then::Continue).await?;
        if self.modes().read_only {
            let message = "cannot execute COPY FROM in a read-only transaction";
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message).into());
        }
        let insert = self.prepare(&copy.query, &[]).await?;
        let types = insert.parameters();
        let (format, mut reader) = match copy.binary {
            true => (Format::Binary, Reader::Binary(BinaryReader::default())),
            false => (Format::Text, Reader::Text(Decoder::new(copy.options.clone()))),
        };
        if let (Reader::Text(decoder), true) = (&mut reader, copy.checks_header) {
            decoder.expect_header(insert.copied_columns().to_vec());
        }
        self.link.output.copy_response(Direction::In, format, types.len());
        self.flush().await?;

        let context = self.context();
        let (mut rows, mut count, mut stored) = (Vec::new(), 0, 0);
        let (mut piece_bytes, mut row_bytes) = (0, 0);
        let mut done = false;
        let deadline = self.settings.current.statement_timeout.map(|limit| Instant::now() + limit);
        while !done {
            if self.backend.take_cancel() {
                return Err(refusal::interrupted(Interruption::Canceled).into());
            } else if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Err(refusal::interrupted(Interruption::TimedOut).into());
            }
            let held = InTransit::of(piece_bytes);
            if row_bytes > PIECE_BYTES {
                held.check_room()?;
            }
            let Some(frame) = self.link.socket.take_frame()? else {
                self.await_data(deadline).await?;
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
                let row = match guard(|| reader.next_row(types, done, &context))
                    .map_err(SqlError::from)?
                {
                    Ok(Some(row)) => row,
                    Ok(None) => break,
                    Err(error) => {
                        Box::pin(self.note_unread_row(copy, &insert, &error)).await?;
                        let line = reader.line(count);
                        return Err(error.with_context(format!("COPY, line {line}")).into());
                    }
                };
                if piece_bytes >= PIECE_BYTES || rows.len() * types.len() >= PIECE_VALUES {
                    let outcome = Pending::default();
                    self.defer(Sink::Pending(outcome.clone())).push_rows(
                        &insert,
                        take(&mut rows),
                        CopyPiece::Early,
                    );
                    self.run_batch(Then::Continue).await?;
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
        self.defer(Sink::CopyIn(stored)).push_rows(&insert, rows, CopyPiece::Last);
        Ok(())
    }

    /// The block goes on under the latest schema, so the error must hold under that too.
    async fn note_unread_row(
        &mut self,
        copy: &Copy,
        began: &Prepared,
        error: &SqlError,
    ) -> Handled {
        if !self.transaction.has_savepoints() {
            return Ok(());
        }
        self.note_unread_value(&copy.query, &[], error).await?;
        let now = self.prepare(&copy.query, &[]).await?;
        if now.parameters() != began.parameters() || now.copied_columns() != began.copied_columns()
        {
            let message = "the table's columns have changed during the COPY";
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message).into());
        }
        Ok(())
    }

    /// Also returns at a cancel request, and at the deadline.
    async fn await_data(&mut self, deadline: Option<Instant>) -> Result<(), Closed> {
        let is_interrupted = self.backend.interruption_check();
        let mut receive = pin!(self.receive());
        let received = poll_fn(|cx| match receive.as_mut().poll(cx) {
            Poll::Pending if is_interrupted() => Poll::Ready(Ok(())),
            poll => poll,
        });
        let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        within(left, received).await.unwrap_or(Ok(()))
    }

    /// With no options, the format is binary.
    pub async fn copy_out(
        &mut self,
        options: Option<&Options>,
        columns: &[Column],
        rows: impl ExactSizeIterator<Item = Vec<Value>>,
    ) -> Handled {
        let (context, count) = (self.display_context(), rows.len());
        let format = if options.is_some() { Format::Text } else { Format::Binary };
        self.link.output.copy_response(Direction::Out, format, columns.len());
        if let Some(options) = options.filter(|options| options.header) {
            let names: Vec<Value> =
                columns.iter().map(|column| column.name.as_str().into()).collect();
            self.link.output.copy_data(|data| options.write_row(&names, &context, data));
        }
        // Clients expect the binary header in one message with whatever follows it.
        let mut header = BINARY_HEADER;
        for row in rows {
            self.write_guarded(|output| {
                output.copy_data(|data| match options {
                    Some(options) => options.write_row(&row, &context, data),
                    None => {
                        data.extend(take(&mut header));
                        tuple(data, &row, columns, |_| Format::Binary, &context);
                    }
                })
            })?;
            self.spill().await?;
        }
        if options.is_none() {
            self.link.output.copy_data(|data| data.extend([header, BINARY_TRAILER].concat()));
        }
        self.link.output.signal(Signal::CopyDone);
        self.link.output.complete(Tag::Copy(count as u64));
        Ok(())
    }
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

    /// `done` says that all the data has been fed.
    fn next_row(&mut self, types: &[Type], done: bool, cx: &Context) -> Result<Option<Vec<Value>>> {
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
                let values = fields.iter().zip(types).map(|(field, &ty)| match field {
                    Some(text) => Value::from_text(text, ty, cx),
                    None => Ok(Value::Null),
                });
                values.collect::<Result<_>>().map(Some)
            }
            Reader::Binary(reader) => match reader.next_row(types, cx)? {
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
