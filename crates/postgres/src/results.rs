//! Where a statement's rows go, and those that a client has yet to fetch.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::vec;

use shardline_sql::{Column, Suspended, Tag, Unfetched};
use shardline_value::{Value, copy};

use crate::retained::Charge;
use crate::wire::Formats;

/// Where a statement's outcome goes.
pub enum Sink {
    Rows(Shape),
    CopyOut(Rc<CopyOut>),
    /// The last piece of a COPY FROM, with the count of the rows that the others stored.
    CopyIn(u64),
    /// Kept for the connection's own use.
    Pending(Pending),
    /// The name of the cursor that gets the rows.
    Declared(String),
}

/// A `COPY TO`, whose rows may come in several pages.
#[derive(Default)]
pub struct CopyOut {
    /// None for the binary format.
    pub options: Option<copy::Options>,
    /// How many rows it has sent, once it has begun.
    pub sent: Cell<Option<u64>>,
    pub rest: Cell<Option<Box<Suspended>>>,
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

    pub fn most_rows(&self) -> usize {
        self.limit.as_ref().map_or(usize::MAX, |(limit, _)| *limit)
    }
}

/// The rows that a client has yet to fetch. Empty until the statement has run.
pub type Pending = Rc<RefCell<Option<Remainder>>>;

pub struct Remainder {
    pub rows: vec::IntoIter<Vec<Value>>,
    pub ending: Ending,
    /// Present once it has been left for later.
    pub charge: Option<Rc<Charge>>,
    /// None stands for an empty one, which nearly every result has.
    pub unfetched: Option<Box<Unfetched>>,
    /// How many rows have been asked for.
    pub asked: usize,
}

impl Remainder {
    pub fn new(rows: Vec<Vec<Value>>, ending: Ending) -> Remainder {
        Remainder { rows: rows.into_iter(), ending, charge: None, unfetched: None, asked: 0 }
    }

    pub fn unfetched(&mut self) -> &mut Unfetched {
        self.unfetched.get_or_insert_default()
    }
}

/// What follows a statement's last row.
#[derive(Clone)]
pub enum Ending {
    Tag(Tag),
    Fetch,
    Show,
}
