//! What a job answers. The reply of a transaction that wrote is stored with it, so it is kept small.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_fiber::{ITEM_STEPS, step};
use shardline_transaction::Halt;
use shardline_value::codec::{Put, Reader};
use shardline_value::{Column, SqlError, Value};

use crate::{Assigned, AuditedEvent, Backfill, Cursor, Sequences, Severity, Tag, job};

/// Most replies have nothing but outcomes, and each other field is then a zero. Since cluster version 4
/// those are left out, which shortens the record of every payment.
const NOTHING_ELSE: [u8; 8] = [0; 8];

thread_local! {
    /// The outcomes of a reply that has been written to its client, for their allocations.
    static SPARE: Cell<Vec<Outcome>> = const { Cell::new(Vec::new()) };
    /// The latest first.
    static DESCRIPTIONS: RefCell<Vec<Description>> = const { RefCell::new(Vec::new()) };
}

/// Some columns, and the bytes that they were read from. A simple query is sent them with each result.
struct Description {
    bytes: Box<[u8]>,
    columns: Rc<[Column]>,
}

impl Description {
    const MOST_KEPT: usize = 16;
    const MOST_BYTES: usize = 2048;

    /// No encoding is the start of another, so a known one that comes next is the whole of it.
    fn read(reader: &mut Reader) -> Option<Rc<[Column]>> {
        let start = reader.0;
        let known = DESCRIPTIONS.with_borrow(|all| {
            let known = all.iter().find(|it| start.starts_with(&it.bytes))?;
            reader.0 = &start[known.bytes.len()..];
            Some(known.columns.clone())
        });
        known.or_else(|| {
            let columns = reader.any::<Option<Rc<[Column]>>>()??;
            let bytes = &start[..start.len() - reader.0.len()];
            if bytes.len() <= Description::MOST_BYTES {
                DESCRIPTIONS.with_borrow_mut(|all| {
                    all.truncate(Description::MOST_KEPT - 1);
                    all.insert(0, Description { bytes: bytes.into(), columns: columns.clone() });
                });
            }
            Some(columns)
        })
    }
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Reply {
    /// One for each statement that succeeded.
    pub outcomes: Vec<Outcome>,
    /// The error of the next statement. If there is one, nothing was committed.
    pub error: Option<SqlError>,
    /// The notices of the statement that failed, or of the deferred triggers.
    pub notices: Vec<Notice>,
    /// What the session should remember from now on, if that has changed.
    pub sequences: Option<Sequences>,
    pub assigned: Option<Assigned>,
    /// Those that functions have opened, if the transaction goes on.
    #[serde(with = "shardline_value::one_by_one")]
    pub cursors: Vec<Cursor>,
    /// Nothing was committed, and it must be run on the client's node. It needs the session, or its
    /// results would hold up every node and link that carried them in one message.
    pub needs_gateway: bool,
    /// What its statement has left to be done after the commit.
    pub backfill: Option<Backfill>,
    /// The transaction may commit only after a script that [commits](crate::Script::commits).
    pub has_deferred_events: bool,
    /// What its job has put in the audit log. It is sent last of all, from cluster version 6 on.
    #[serde(skip)]
    pub audited: Option<Vec<AuditedEvent>>,
}

impl Reply {
    /// Encodes one that has an error.
    pub(crate) fn to_halt(&self) -> Halt {
        Halt::Error(self.append_trailer(job::encode(self)))
    }

    /// Since cluster version 4 the error's schema follows the reply. An empty one stands for none.
    fn append_trailer(&self, encoded: Vec<u8>) -> Vec<u8> {
        let schema = self.error.as_ref().and_then(|error| error.schema.as_deref());
        match (schema, &self.audited) {
            (schema, Some(events)) => job::append(&(schema.unwrap_or_default(), events), encoded),
            (Some(schema), None) => job::append(&schema, encoded),
            (None, None) => encoded,
        }
    }

    /// Reads the result of a script's job, whether it succeeded or failed with the engine's error.
    pub fn decode(bytes: &[u8]) -> Reply {
        let mut reply = Reply::default();
        reply.read(bytes);
        reply
    }

    /// The same, in the place of one that is empty.
    pub fn read(&mut self, bytes: &[u8]) {
        self.outcomes = SPARE.take();
        let mut reader = Reader(bytes);
        if self.read_outcomes(&mut reader).is_none() {
            *self = SqlError::internal("malformed reply").into();
        } else if !reader.0.is_empty() && reader.0 != NOTHING_ELSE {
            self.read_rest(reader.0);
        }
    }

    #[inline(always)]
    fn read_outcomes(&mut self, reader: &mut Reader) -> Option<()> {
        let count = reader.count()?;
        self.outcomes.truncate(count);
        for position in 0..count {
            if position == self.outcomes.len() {
                self.outcomes.push(Outcome::of(Tag::Select(0)));
            }
            self.outcomes[position].read(reader)?;
        }
        Some(())
    }

    /// Empties it, and leaves the allocations of one small result for the next that is read.
    pub fn clear(&mut self) {
        if let [Outcome { rows, .. }] = &mut self.outcomes[..]
            && rows.capacity() <= 4
            && rows.iter().all(|row| row.capacity() <= 64)
        {
            rows.iter_mut().for_each(Vec::clear);
            self.outcomes[0].columns = None;
            if self.outcomes[0].notices.is_empty() {
                SPARE.set(std::mem::take(&mut self.outcomes));
            }
        }
        *self = Reply::default();
    }

    #[cold]
    fn read_rest(&mut self, bytes: &[u8]) {
        // With a count of no outcomes, they are a whole reply.
        let mut whole = vec![0];
        shardline_fiber::extend_in_parts(&mut whole, bytes);
        let Ok((mut rest, after)) = postcard::take_from_bytes::<Reply>(&whole) else {
            return *self = SqlError::internal("malformed reply").into();
        };
        if let Ok((schema, after)) = postcard::take_from_bytes::<String>(after) {
            rest.audited = postcard::from_bytes(after).ok();
            if let Some(error) = rest.error.as_mut().filter(|_| !schema.is_empty()) {
                error.schema = Some(schema);
            }
        }
        *self = Reply { outcomes: std::mem::take(&mut self.outcomes), ..rest };
    }
}

/// Encodes a [`Reply`] as its statements end, so that their rows need not be kept.
pub(crate) struct ReplyWriter {
    /// The first is left for the count.
    bytes: Vec<u8>,
    /// Where the last whole outcome ends. A statement may be unwound while its own is written.
    end: usize,
    count: usize,
    /// Whether each statement has only written its one row.
    are_bare: bool,
    has_rows: bool,
}

impl ReplyWriter {
    #[inline(always)]
    pub fn new() -> ReplyWriter {
        let mut bytes = Vec::with_capacity(64);
        bytes.push(0);
        ReplyWriter { bytes, end: 1, count: 0, are_bare: true, has_rows: false }
    }

    /// Appends an [`Outcome`], whose tag is given another count.
    #[inline(always)]
    pub fn push(
        &mut self,
        (tag, count): (&Tag, u64),
        columns: Option<&Rc<[Column]>>,
        rows: &[impl AsRef<[Value]>],
        notices: &[Notice],
    ) {
        let out = &mut self.bytes;
        match number_of(tag) {
            Some(variant) => {
                out.push(variant);
                out.put_number(count);
            }
            None => out.put_any(tag),
        }
        if columns.is_none() {
            out.push(0)
        } else {
            out.put_any(&columns)
        }
        out.put_number(rows.len() as u64);
        for row in rows {
            step(ITEM_STEPS);
            out.put_values(row.as_ref());
        }
        out.put_number(notices.len() as u64);
        for notice in notices {
            step(ITEM_STEPS);
            out.put_any(notice);
        }
        (self.end, self.count) = (out.len(), self.count + 1);
        self.has_rows |= !rows.is_empty();
        self.are_bare &= tag.is_write() && count == 1 && rows.is_empty() && notices.is_empty();
    }

    /// Growing a big buffer is one long copy.
    #[inline]
    pub fn expect(&mut self, bytes: usize) {
        if bytes > 256 {
            job::make_room(&mut self.bytes, bytes);
            self.bytes.reserve(bytes);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn has_rows(&self) -> bool {
        self.has_rows
    }

    /// Whether it would say no more than that each statement has written its one row. Any other count
    /// is a fact on which a client may act without committing, as on "no such account".
    pub fn only_acknowledges(&self, rest: Option<&Reply>) -> bool {
        let says_nothing = |rest: &Reply| {
            rest.error.is_none()
                && rest.notices.is_empty()
                && rest.assigned.is_none()
                && rest.cursors.is_empty()
        };
        !self.is_empty() && self.are_bare && rest.is_none_or(says_nothing)
    }

    /// For a reply that has only outcomes.
    #[inline]
    pub fn finish(&mut self) -> Vec<u8> {
        self.take_with_count()
    }

    #[inline(always)]
    fn take_with_count(&mut self) -> Vec<u8> {
        match self.count {
            ..128 => self.bytes[0] = self.count as u8,
            count => self.insert_count(count),
        }
        std::mem::take(&mut self.bytes)
    }

    #[cold]
    fn insert_count(&mut self, count: usize) {
        self.bytes.splice(..1, job::encode(&count));
    }

    /// Takes all of the reply but its outcomes.
    pub fn finish_with(&mut self, rest: &Reply) -> Result<Vec<u8>, Halt> {
        self.bytes.truncate(self.end);
        self.bytes.put_any(rest);
        assert_eq!(self.bytes.remove(self.end), 0);
        let bytes = rest.append_trailer(self.take_with_count());
        if rest.error.is_some() { Err(Halt::Error(bytes)) } else { Ok(bytes) }
    }
}

impl From<SqlError> for Reply {
    fn from(error: SqlError) -> Reply {
        Reply { error: Some(error), ..Reply::default() }
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Outcome {
    pub tag: Tag,
    /// Given only for a statement that returns rows and was not prepared.
    pub columns: Option<Rc<[Column]>>,
    #[serde(with = "shardline_value::one_by_one")]
    pub rows: Vec<Vec<Value>>,
    #[serde(with = "shardline_value::one_by_one")]
    pub notices: Vec<Notice>,
}

impl Outcome {
    pub(crate) fn of(tag: Tag) -> Outcome {
        Outcome { tag, columns: None, rows: Vec::new(), notices: Vec::new() }
    }

    /// In the place of one that has no columns or notices, and no values in its rows.
    #[inline(always)]
    fn read(&mut self, reader: &mut Reader) -> Option<()> {
        self.tag = match () {
            _ if reader.skip([SELECT]) => Tag::Select(reader.number()?),
            _ if reader.skip([INSERT]) => Tag::Insert(reader.number()?),
            _ if reader.skip([UPDATE]) => Tag::Update(reader.number()?),
            _ => reader.any()?,
        };
        if !reader.skip([0]) {
            self.columns = Some(Description::read(reader)?);
        }
        let count = reader.count()?;
        self.rows.truncate(count);
        for position in 0..count {
            step(ITEM_STEPS);
            if position == self.rows.len() {
                self.rows.push(Vec::new());
            }
            reader.values_into(&mut self.rows[position])?;
        }
        for _ in 0..reader.count()? {
            step(ITEM_STEPS);
            self.notices.push(reader.any()?);
        }
        Some(())
    }
}

/// The numbers of [`Tag`]'s commonest variants.
const SELECT: u8 = 0;
const INSERT: u8 = 1;
const UPDATE: u8 = 2;

#[inline]
fn number_of(tag: &Tag) -> Option<u8> {
    match tag {
        Tag::Select(_) => Some(SELECT),
        Tag::Insert(_) => Some(INSERT),
        Tag::Update(_) => Some(UPDATE),
        _ => None,
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Notice {
    pub severity: Severity,
    pub report: SqlError,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_that_is_written_in_parts_is_encoded_and_read_as_a_whole_one_is() {
        let tags = [Tag::Select, Tag::Insert, Tag::Update, Tag::Delete, |_| "DO".into()];
        let notice = Notice { severity: Severity::Notice, report: SqlError::internal("note") };
        let column = Column { name: "a".into(), ty: shardline_value::Type::INT8 };
        let outcome = |number: usize| Outcome {
            tag: tags[number % 5](number as u64),
            columns: (number % 7 == 6).then(|| [column.clone()].into()),
            rows: vec![vec![Value::Int(number as i64)]; number % 3],
            notices: vec![notice.clone(); usize::from(number % 11 == 10)],
        };
        // The short ones are read into each other's allocations.
        for (first, count) in [1; 60].into_iter().chain([0, 0, 127, 128, 128, 20_000]).enumerate() {
            let outcomes = Vec::from_iter((first..first + count).map(outcome));
            let rest = Reply { has_deferred_events: first % 4 == 0, ..Reply::default() };
            let mut writer = ReplyWriter::new();
            for Outcome { tag, columns, rows, notices } in &outcomes {
                writer.push((tag, tag.count()), columns.as_ref(), rows, notices);
            }
            let written = match rest.has_deferred_events {
                true => writer.finish_with(&rest).unwrap(),
                false => [&writer.finish()[..], &NOTHING_ELSE].concat(),
            };
            assert_eq!(written, job::encode(&Reply { outcomes, ..rest }));
            let mut read = Reply::decode(&written);
            assert_eq!(job::encode(&read), written);
            read.clear();
            if let Some(short) = written.strip_suffix(&NOTHING_ELSE) {
                assert_eq!(job::encode(&Reply::decode(short)), written);
            }
        }
    }
}
