//! The jobs that nodes send each other. On the wire each follows a [`Header`].
//!
//! A job holds all that is needed to run it. A statement goes as its text and a piece as its plan;
//! either way the bytes are the key to the receiver's cache, so that a warm node never looks inside.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use shardline_transaction::CommandId;
pub use shardline_value::codec::{append, decode, encode, encode_big, make_room};
use shardline_value::{Context, Value};
use smallvec::SmallVec;

use crate::catalog::FunctionId;
use crate::catalog::Oid;
use crate::execute::Access;
use crate::expiry::ExpiryStep;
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
}

impl Job<'_> {
    /// Encodes a job that belongs to no session.
    pub fn alone(&self) -> Vec<u8> {
        let settings = Settings::default();
        let header = Header {
            context: Cow::Owned(Context::default()),
            settings: settings.bytes(),
            acting: None,
            modes: TransactionModes::default(),
            command: Default::default(),
            is_assumed: false,
            is_nowait: false,
            open_statement: None,
            order: None,
        };
        encode(&(header, self))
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
}

/// Which part of the rows of a `COPY FROM` a step has.
#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub enum CopyPiece {
    Early,
    Last,
}
