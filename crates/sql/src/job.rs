//! The jobs that nodes send each other. On the wire each follows a [`Header`].
//!
//! A job holds all that is needed to run it. A statement goes as its text and a piece as its plan;
//! either way the bytes are the key to the receiver's cache, so that a warm node never looks inside.
//!
//! The derived code defines the format. Headers, scripts, pieces and calls are also written and read field
//! by field, which is far quicker, and the tests hold the two together.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use shardline_transaction::CommandId;
use shardline_value::codec::{Put, Reader};
pub use shardline_value::codec::{append, decode, encode, encode_big, make_room};
use shardline_value::{Context, Value};
use smallvec::SmallVec;

use crate::catalog::FunctionId;
use crate::catalog::Oid;
use crate::erasure::Clearing;
use crate::execute::Access;
use crate::expiry::ExpiryStep;
use crate::plan::Slot;
use crate::session::Operation;
use crate::{Backfill, BackfillStep, Sequences, Settings, TransactionModes, feed};

/// What every job needs of the session that it runs in.
#[derive(Deserialize, Serialize)]
pub struct Header<'a> {
    pub context: Cow<'a, Context>,
    #[serde(with = "serde_bytes")]
    pub settings: &'a [u8],
    /// The role whose rights it has, if that is not the session's.
    pub acting: Option<Oid>,
    pub modes: TransactionModes,
    pub command: CommandId,
    /// The sender has gone on without waiting, so the job must fail if it has anything to report.
    pub is_assumed: bool,
    /// It is part of a scan under `NOWAIT`.
    pub is_nowait: bool,
    /// A digest of the statement that it is part of, if that is a step of an open transaction.
    pub open_statement: Option<u32>,
    /// What its events are ordered by, if the database has publications. See [`feed::Order`].
    pub order: Option<CommandId>,
}

#[derive(Deserialize, Serialize)]
pub enum Job<'a> {
    /// A client's statements. Answered by a [`crate::Reply`].
    Script {
        #[serde(borrow)]
        steps: SmallVec<[Step<'a>; 1]>,
        sequences: Cow<'a, Sequences>,
        pid: u32,
        /// Whether it is a whole transaction, though it runs as a block.
        is_only_step: bool,
        /// Whether the transaction is to commit right after it.
        commits: bool,
        may_leave_backfill: bool,
    },
    /// Part of a plan, with the values of the variables that it uses. Answered by its rows.
    Piece {
        #[serde(with = "serde_bytes")]
        piece: &'a [u8],
        values: SmallVec<[Value; 4]>,
        /// The sender has gone on as if there were one row, so any other number is an error.
        must_find_one: bool,
    },
    /// A call of a function that stays within the partition. Answered by its result.
    Call { function: FunctionId, arguments: Vec<Value> },
    /// Reads and writes by key. Answered one for one, unless the sender has assumed that all succeed.
    Accesses {
        #[serde(with = "shardline_value::one_by_one")]
        accesses: Vec<Access>,
    },
    /// Work on the rows of advisory locks and notifications.
    Session(Box<Operation>),
    /// Work on a partition's outbox.
    Feed(Cow<'a, feed::Operation>),
    /// A `Piece` that is often deferred. See [`crate::plan::Naming`]. Since cluster version 4.
    NamedPiece {
        #[serde(with = "serde_bytes")]
        digest: &'a [u8],
        /// Empty if the receiver should have it.
        #[serde(with = "serde_bytes")]
        piece: &'a [u8],
        values: SmallVec<[Value; 4]>,
        must_find_one: bool,
    },
    /// Only release 0.6 sends it, and it is run as a `Piece`. Since cluster version 6.
    AmendingPiece {
        #[serde(with = "serde_bytes")]
        piece: &'a [u8],
        values: SmallVec<[Value; 4]>,
        must_find_one: bool,
    },
}

/// The numbers of some variants of [`Job`], and of one of [`Step`].
pub const SCRIPT: u8 = 0;
pub const PIECE: u8 = 1;
pub const CALL: u8 = 2;
pub const NAMED_PIECE: u8 = 6;
pub const AMENDING_PIECE: u8 = 7;
pub const STATEMENT: u8 = 0;

/// A [`Job::Script`] that has been received.
#[derive(Default)]
pub struct ScriptJob<'a> {
    pub steps: SmallVec<[Step<'a>; 1]>,
    pub sequences: Sequences,
    pub pid: u32,
    pub is_only_step: bool,
    pub commits: bool,
    pub may_leave_backfill: bool,
}

impl<'a> Header<'a> {
    /// For a job that no other has sent on.
    #[inline(always)]
    pub fn new(context: &'a Context, settings: &'a Settings, modes: TransactionModes) -> Self {
        Header { modes, ..Header::plain(Cow::Borrowed(context), settings.bytes()) }
    }

    #[inline(always)]
    fn plain(context: Cow<'a, Context>, settings: &'a [u8]) -> Self {
        Header {
            context,
            settings,
            acting: None,
            modes: TransactionModes { read_only: false, may_write_later: false, deferrable: false },
            command: Default::default(),
            is_assumed: false,
            is_nowait: false,
            open_statement: None,
            order: None,
        }
    }

    /// Leaves room for a job after it.
    #[inline(always)]
    pub fn encode(&self) -> Vec<u8> {
        let Header { acting, modes, command, is_assumed, is_nowait, .. } = *self;
        let TransactionModes { read_only, may_write_later, deferrable } = modes;
        let mut out = Vec::with_capacity(256);
        self.context.write(&mut out);
        out.put_bytes(self.settings);
        let is_plain = !(read_only || may_write_later || deferrable || is_nowait)
            && (acting, self.open_statement, self.order) == (None, None, None)
            && command == CommandId::default();
        if is_plain {
            out.extend_from_slice(&[0, 0, 0, 0, 0, is_assumed.into(), 0, 0, 0]);
            return out;
        }
        out.put_optional(acting.map(|role| role.0.into()));
        out.extend_from_slice(&[read_only.into(), may_write_later.into(), deferrable.into()]);
        out.put_number(command.into());
        out.extend_from_slice(&[is_assumed.into(), is_nowait.into()]);
        out.put_optional(self.open_statement.map(u64::from));
        out.put_optional(self.order.map(u64::from));
        out
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Option<Self> {
        let mut header = Header::plain(Cow::Owned(Context::read(reader)?), reader.bytes()?);
        if let Some((&[0, 0, 0, 0, 0, is_assumed @ ..2, 0, 0, 0], rest)) =
            reader.0.split_first_chunk()
        {
            (header.is_assumed, reader.0) = (is_assumed == 1, rest);
            return Some(header);
        }
        header.acting = reader.optional()?.map(Oid);
        let [read_only, may_write_later, deferrable] = reader.flags()?;
        header.modes = TransactionModes { read_only, may_write_later, deferrable };
        header.command = reader.number()?.into();
        [header.is_assumed, header.is_nowait] = reader.flags()?;
        header.open_statement = reader.optional()?;
        header.order = reader.optional::<u64>()?.map(CommandId::from);
        Some(header)
    }
}

impl<'a> ScriptJob<'a> {
    /// Each statement's values go into a `buffer`, which can then become its registers.
    pub fn read(&mut self, mut reader: Reader<'a>, buffer: impl Fn() -> Vec<Value>) -> Option<()> {
        reader.skip([SCRIPT]).then_some(())?;
        for _ in 0..reader.count()? {
            if !reader.skip([STATEMENT]) {
                self.steps.push(reader.any()?);
                continue;
            }
            let (key, shape, mut values) = (reader.bytes()?, reader.optional()?, buffer());
            reader.values_into(&mut values)?;
            let piece = if reader.skip([0]) { None } else { reader.any()? };
            self.steps.push(Step::Statement { key, shape, values: values.into(), piece });
        }
        if !reader.skip([0]) {
            self.sequences = reader.any()?;
        }
        self.pid = reader.number()?.try_into().ok()?;
        [self.is_only_step, self.commits, self.may_leave_backfill] = reader.flags()?;
        Some(())
    }
}

/// Appends a [`Job::NamedPiece`], or with no digest a [`Job::Piece`].
#[inline(always)]
pub fn write_piece<'v>(
    out: &mut Vec<u8>,
    (digest, piece): (Option<&[u8]>, &[u8]),
    values: impl ExactSizeIterator<Item = &'v Value>,
    must_find_one: bool,
) {
    out.push(if digest.is_some() { NAMED_PIECE } else { PIECE });
    digest.inspect(|digest| out.put_bytes(digest));
    if piece.is_empty() {
        out.push(0)
    } else {
        out.put_bytes(piece)
    }
    out.put_number(values.len() as u64);
    values.for_each(|value| out.put_value(value));
    out.push(must_find_one.into());
}

/// Reads the digest and the plan of either.
#[inline(always)]
pub fn read_piece<'a>(reader: &mut Reader<'a>) -> Option<(Option<&'a [u8]>, &'a [u8])> {
    let digest = if reader.array()? == [NAMED_PIECE] { Some(reader.bytes()?) } else { None };
    Some((digest, reader.bytes()?))
}

/// Reads its values into the variables at those slots, and gives `must_find_one`.
#[inline]
pub fn read_rest_of_piece(
    mut reader: Reader,
    slots: &[Slot],
    variables: &mut Vec<Value>,
) -> Option<bool> {
    for slot in slots.get(..reader.count()?)? {
        if variables.len() <= slot.0 {
            variables.resize(slot.0 + 1, Value::Null);
        }
        reader.value_into(&mut variables[slot.0])?;
    }
    reader.flags().map(|[must_find_one]| must_find_one)
}

/// Reads a [`Job::Call`], and appends its arguments.
pub fn read_call(mut reader: Reader, arguments: &mut Vec<Value>) -> Option<FunctionId> {
    reader.skip([CALL]).then_some(())?;
    let function = reader.any()?;
    reader.values_into(arguments).map(|()| function)
}

impl Job<'_> {
    /// Appends it to its header.
    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Job::Piece { piece, values, must_find_one } => {
                write_piece(out, (None, piece), values.iter(), *must_find_one)
            }
            Job::Call { function, arguments } => {
                out.push(CALL);
                out.put_any(function);
                out.put_values(arguments);
            }
            _ => out.put_any(self),
        }
    }

    /// Encodes a job that belongs to no session.
    pub fn alone(&self) -> Vec<u8> {
        let (context, settings, modes) = Default::default();
        encode(&(Header::new(&context, &settings, modes), self))
    }
}

#[derive(Deserialize, Serialize)]
pub enum Step<'a> {
    Statement {
        /// The statement's text and the types of its parameters.
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        /// A digest of the columns that the client was told to expect.
        shape: Option<u32>,
        values: Cow<'a, [Value]>,
        piece: Option<CopyPiece>,
    },
    Backfill(Box<(Backfill, BackfillStep)>),
    Expiry(Box<ExpiryStep>),
    /// The key of a statement that a block's client has been refused at Parse or Bind. It is only
    /// planned. Since cluster version 3. It needs no gate, since a block's step does not leave its node.
    Refused(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Since cluster version 7.
    Clearing(Box<Clearing>),
}

/// Which part of the rows of a `COPY FROM` a step has.
#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub enum CopyPiece {
    Early,
    Last,
}

#[cfg(test)]
mod tests {
    use shardline_value::TimeZone;

    use super::*;
    use crate::bind::Digest;
    use crate::script::Entry;
    use crate::{Query, Script, Session};

    #[test]
    fn a_header_is_written_and_read_as_the_derived_code_does() {
        for bits in 0..1 << 12 {
            let has = |bit: u32| bits >> bit & 1 == 1;
            let mut context = Context::new(1 << 50, u64::MAX - 7);
            context.statement_start += 5;
            context.has_iso_intervals = has(0);
            has(1).then(|| context.time_zone = TimeZone::parse("Europe/Paris").unwrap());
            has(2).then(|| context.random());
            let header = Header {
                context: Cow::Owned(context),
                settings: &[7; 200][..bits % 200],
                acting: has(3).then_some(Oid(70_000)),
                modes: TransactionModes {
                    read_only: has(4),
                    may_write_later: has(5),
                    deferrable: has(6),
                },
                command: (u64::from(has(7)) << 63).into(),
                is_assumed: has(8),
                is_nowait: has(9),
                open_statement: has(10).then_some(3),
                order: has(11).then(|| 300.into()),
            };
            let bytes = encode(&header);
            assert_eq!(header.encode(), bytes);
            assert_eq!(encode(&Header::read(&mut Reader(&bytes)).unwrap()), bytes);
        }
    }

    #[test]
    fn so_is_a_piece() {
        let (digest, piece, values) = (&b"digest"[..], &b"plan"[..], [Value::Int(-9), "a".into()]);
        let named =
            Job::NamedPiece { digest, piece, values: values[..].into(), must_find_one: true };
        let whole = Job::Piece { piece, values: values[..].into(), must_find_one: false };
        for (job, digest) in [(named, Some(digest)), (whole, None)] {
            let (mut bytes, mut variables) = (Vec::new(), Vec::new());
            write_piece(&mut bytes, (digest, piece), values.iter(), digest.is_some());
            assert_eq!(bytes, encode(&job));
            let mut reader = Reader(&bytes);
            assert_eq!(read_piece(&mut reader), Some((digest, piece)));
            let must_find_one = read_rest_of_piece(reader, &[Slot(2), Slot(0)], &mut variables);
            assert_eq!(must_find_one, Some(digest.is_some()));
            assert_eq!(variables, ["a".into(), Value::Null, Value::Int(-9)]);
        }
    }

    #[test]
    fn so_is_a_call() {
        let (function, values) = (Oid(70_000).into(), [Value::Int(-9), "a".into(), Value::Null]);
        let job = Job::Call { function, arguments: values.to_vec() };
        let (mut bytes, mut arguments) = (Vec::new(), Vec::new());
        job.write(&mut bytes);
        assert_eq!(bytes, encode(&job));
        assert!(read_call(Reader(&bytes), &mut arguments) == Some(function));
        assert_eq!(arguments, values);
    }

    #[test]
    fn so_is_a_script() {
        let (query, sequences) = (Query::new("SELECT", &[]), Sequences(vec![(Oid(5), -1)]));
        let session = Session { pid: 1 << 30, sequences: sequences.clone(), ..Session::default() };
        let mut script = Script { commits: true, ..Script::refusal(session.clone(), &query, &[]) };
        let key = &query.source.key[..];
        let mut steps = SmallVec::from([Step::Refused(key)]);
        for (shape, piece) in [(None, None), (Some(u32::MAX), Some(CopyPiece::Last))] {
            let (query, values) = (query.clone(), vec![Value::Int(1), Value::Float(0.5)]);
            steps.push(Step::Statement { key, shape, values: values.clone().into(), piece });
            script.entries.push(Entry::Statement {
                query,
                shape: shape.map(Digest),
                values,
                piece,
            });
        }
        let header = encode(&Header::new(&session.context, &session.settings, session.modes));
        let derived = |job: ScriptJob| {
            let ScriptJob { steps, pid, is_only_step, commits, may_leave_backfill, .. } = job;
            let sequences = Cow::Owned(job.sequences);
            encode(&Job::Script {
                steps,
                sequences,
                pid,
                is_only_step,
                commits,
                may_leave_backfill,
            })
        };
        let bytes = derived(ScriptJob {
            steps,
            sequences,
            pid: 1 << 30,
            commits: true,
            ..ScriptJob::default()
        });
        let mut read = ScriptJob::default();
        assert_eq!(script.encode(), [&header[..], &bytes].concat());
        read.read(Reader(&bytes), Vec::new).unwrap();
        assert_eq!(derived(read), bytes);
        for length in 0..bytes.len() {
            assert!(ScriptJob::default().read(Reader(&bytes[..length]), Vec::new).is_none());
        }
    }
}
