//! What a connection sends: statements that run as one job, with the session that they run in.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use shardline_transaction::Catalog;
use shardline_value::codec::Put;
use shardline_value::{DateOrder, Result, Type, Value};
use smallvec::SmallVec;

use crate::bind::{Digest, Origin, count_parameters};
use crate::engine::zoned::Zoned;
use crate::erasure::Clearing;
use crate::expiry::ExpiryStep;
use crate::job::{self, CopyPiece, Header, Step};
use crate::{Backfill, BackfillStep, Column, Query, Session, SqlEngine, Tag};

/// A statement whose parameters and result have been given types.
#[derive(Clone, Debug)]
pub struct Prepared {
    pub(crate) query: Query,
    /// The number of the schema, in one scope, that it was planned in.
    pub(crate) database: u64,
    pub(crate) parameters: Rc<[Type]>,
    pub(crate) columns: Option<Rc<[Column]>>,
    pub(crate) origins: Rc<[Origin]>,
    pub(crate) shape: Digest,
    pub(crate) copied_columns: Vec<String>,
    /// Whether it may call a function after it has given its first row.
    pub calls_for_each_row: bool,
    /// Whether a portal of a read-only block can read it a page at a time.
    pub has_pages: bool,
    /// With a count of 0.
    pub tag: Tag,
    /// Whether a `SET` between the fetches of its rows could change them.
    pub uses_session: bool,
    /// The parameters as the client declared them, with `unknown` for those that it did not.
    pub(crate) declared: Rc<[Type]>,
    /// Present if it has literals that are read by a time zone or a `DateStyle`.
    pub(crate) zoned: Option<Rc<RefCell<Zoned>>>,
}

/// How statements bear on the work that a connection does itself: preparing statements, reading
/// parameters and writing rows.
#[derive(Clone, Copy, Default)]
pub struct SettingsUse {
    /// Whether they are seen to change the schema, or a setting that such work depends on.
    pub changes: bool,
    /// The same, or they run SQL that is not known beforehand.
    pub may_change: bool,
    /// Whether the text of their rows depends on a setting.
    pub shows: bool,
    /// Whether they are seen to set `client_encoding`.
    pub sets_encoding: bool,
}

impl SettingsUse {
    pub fn or(self, other: SettingsUse) -> SettingsUse {
        SettingsUse {
            changes: self.changes || other.changes,
            may_change: self.may_change || other.may_change,
            shows: self.shows || other.shows,
            sets_encoding: self.sets_encoding || other.sets_encoding,
        }
    }
}

/// Equal if they came from the same plan. Those of two plans may be alike, and still unequal.
impl PartialEq for Prepared {
    fn eq(&self, other: &Prepared) -> bool {
        Rc::ptr_eq(&self.query.source, &other.query.source)
            && Rc::ptr_eq(&self.origins, &other.origins)
            && (self.shape, &self.parameters) == (other.shape, &other.parameters)
            && self.zoned.as_ref().map(Rc::as_ptr) == other.zoned.as_ref().map(Rc::as_ptr)
    }
}

impl Prepared {
    /// About how many bytes its query takes: the text twice, and the literals.
    pub fn size(&self) -> usize {
        let Query { source, literals } = &self.query;
        let values =
            size_of_val(&literals[..]) + literals.iter().map(Value::heap_size).sum::<usize>();
        let zoned = self.zoned.as_ref().map_or(0, |it| it.borrow().query.source.key.len());
        2 * (source.key.len() + zoned) + values
    }

    /// The zone and the order of dates that it was prepared with, if they decide what its literals mean.
    #[inline]
    pub fn time_settings(&self) -> Option<(Rc<str>, DateOrder)> {
        self.zoned.as_ref().map(|it| it.borrow().settings.clone())
    }

    /// The same statement, with literals that keep their meaning under another time zone or `DateStyle`.
    pub fn with_offsets(&self) -> Prepared {
        let query =
            self.zoned.as_ref().map_or_else(|| self.query.clone(), |it| it.borrow().query.clone());
        Prepared { query, zoned: None, ..self.clone() }
    }

    pub fn query(&self) -> &Query {
        &self.query
    }

    /// The positions of the parameters whose types were inferred.
    pub fn inferred(&self) -> impl Iterator<Item = usize> {
        (0..self.declared.len()).filter(|&at| self.declared[at] == Type::UNKNOWN)
    }

    /// The same statement, but it takes those parameters as text, and infers their types anew where
    /// it runs.
    pub fn uninferred(&self) -> Prepared {
        let zoned = self.zoned.as_ref().map(|it| it.borrow().with_types(self.declared.clone()));
        let query = Query::new(self.query.text(), &self.declared);
        Prepared { query, zoned: zoned.map(|it| Rc::new(it.into())), ..self.clone() }
    }

    pub fn parameters(&self) -> &[Type] {
        &self.parameters
    }

    /// For `COPY FROM`, the names of the columns whose types are its parameters.
    pub fn copied_columns(&self) -> &[String] {
        &self.copied_columns
    }

    /// `None` if the statement returns no rows.
    pub fn columns(&self) -> Option<&Rc<[Column]>> {
        self.columns.as_ref()
    }

    /// For each of its columns, or for none.
    pub fn origins(&self) -> &[Origin] {
        &self.origins
    }
}

/// Statements that run as one job: a whole transaction, or one step of a block.
pub struct Script {
    /// Whether it is the last of its transaction, and so must check the deferred constraints.
    pub commits: bool,
    /// Whether it is a whole transaction whose sender would do a [`crate::Reply::backfill`].
    pub may_leave_backfill: bool,
    pub session: Session,
    /// The `statement_timeout` that its first statements give the rest, in place of the session's.
    pub timeout: Option<Option<Duration>>,
    pub(crate) entries: SmallVec<[Entry; 1]>,
    /// The values and the text of its prepared statements. The text is sent each time that one is run.
    pub prepared_bytes: usize,
}

pub(crate) enum Entry {
    Statement { query: Query, shape: Option<Digest>, values: Vec<Value>, piece: Option<CopyPiece> },
    Backfill(Box<(Backfill, BackfillStep)>),
    Expiry(Box<ExpiryStep>),
    Clearing(Box<Clearing>),
    Refused(Query),
}

impl Script {
    #[inline(always)]
    pub fn new(session: Session) -> Script {
        Script {
            commits: false,
            may_leave_backfill: false,
            prepared_bytes: 0,
            session,
            timeout: None,
            entries: SmallVec::new(),
        }
    }

    pub fn backfill(session: Session, backfill: Backfill, step: BackfillStep) -> Script {
        let mut script = Script { commits: true, ..Script::new(session) };
        script.entries.push(Entry::Backfill(Box::new((backfill, step))));
        script
    }

    pub(crate) fn expiry(session: Session, step: ExpiryStep) -> Script {
        let mut script = Script { commits: true, ..Script::new(session) };
        script.entries.push(Entry::Expiry(Box::new(step)));
        script
    }

    pub(crate) fn clearing(session: Session, batch: Clearing) -> Script {
        let mut script = Script { commits: true, ..Script::new(session) };
        script.entries.push(Entry::Clearing(Box::new(batch)));
        script
    }

    /// For a block that may go on after an error at Parse or Bind, which is a read of the schema.
    pub fn refusal(session: Session, query: &Query, declared: &[Type]) -> Script {
        let (mut script, mut types) = (Script::new(session), declared.to_vec());
        types.resize(count_parameters(query.text()).max(declared.len()), Type::UNKNOWN);
        script.entries.push(Entry::Refused(Query::new(query.text(), &types)));
        script
    }

    /// Adds a statement whose outcome will describe its columns.
    pub fn push(&mut self, query: &Query) {
        let values = query.literals.clone();
        self.entries.push(Entry::Statement {
            query: query.without_literals(),
            shape: None,
            values,
            piece: None,
        });
    }

    /// Adds a statement that fails if its columns are no longer the ones that were described.
    #[inline(always)]
    pub fn push_prepared(&mut self, prepared: &Prepared, values: Vec<Value>) {
        self.prepared_bytes += prepared.query.source.key.len()
            + size_of_val(&values[..])
            + values.iter().map(Value::heap_size).sum::<usize>();
        let (query, shape) = (prepared.query.without_literals(), Some(prepared.shape));
        self.entries.push(Entry::Statement { query, shape, values, piece: None });
    }

    /// Prepares one of its statements, with the types that it is sent with.
    pub fn prepare_again(
        &self,
        engine: &SqlEngine,
        catalog: &Catalog,
        position: usize,
    ) -> Result<Prepared> {
        let query = self.queries(position).next().expect("the script has that statement");
        let (_, types): (&str, Vec<Type>) = job::decode(&query.source.key)?;
        engine.prepare(catalog, &self.session.settings, query, &types)
    }

    /// For a statement that has been prepared again.
    pub fn expect_columns(&mut self, position: usize, prepared: &Prepared) {
        if let Entry::Statement { shape, .. } = &mut self.entries[position] {
            *shape = Some(prepared.shape);
        }
    }

    /// Adds some or all of the rows of a `COPY FROM`.
    pub fn push_rows(&mut self, copy: &Prepared, rows: Vec<Vec<Value>>, piece: CopyPiece) {
        let rows = rows.into_iter().map(|row| Value::Array(row.into()));
        let (query, shape) = (copy.query.clone(), Some(copy.shape));
        let values = vec![Value::Array(rows.collect())];
        self.entries.push(Entry::Statement { query, shape, values, piece: Some(piece) });
    }

    /// Whether its last statement has a word in its text, or as a value.
    pub fn last_mentions(&self, word: &str) -> bool {
        let Some(Entry::Statement { query, values, .. }) = self.entries.last() else {
            return false;
        };
        let mut texts = values.iter().filter_map(Value::as_str);
        texts.any(|it| it.eq_ignore_ascii_case(word))
            || query.text().to_ascii_lowercase().contains(word)
    }

    /// Those of its statements, from some position on.
    pub fn queries(&self, first: usize) -> impl Iterator<Item = &Query> {
        self.entries[first..].iter().filter_map(|entry| match entry {
            Entry::Statement { query, .. } => Some(query),
            Entry::Backfill(_) | Entry::Expiry(_) | Entry::Clearing(_) | Entry::Refused(_) => None,
        })
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    pub fn encode(&self) -> Vec<u8> {
        self.encode_job(false)
    }

    /// For a whole transaction that must run as a block; see [`crate::Reply::needs_gateway`].
    pub fn encode_as_only_step(&self) -> Vec<u8> {
        self.encode_job(true)
    }

    /// As a [`job::Job::Script`].
    fn encode_job(&self, is_only_step: bool) -> Vec<u8> {
        let Session { context, pid, modes, sequences, settings } = &self.session;
        let mut out = Header::new(context, settings, *modes).encode();
        out.push(job::SCRIPT);
        out.put_number(self.len() as u64);
        for entry in &self.entries {
            match entry {
                Entry::Statement { query, shape, values, piece } => {
                    out.push(job::STATEMENT);
                    out.put_bytes(&query.source.key);
                    out.put_optional(shape.map(|shape| shape.0.into()));
                    out.put_values(values);
                    if piece.is_none() { out.push(0) } else { out.put_any(piece) }
                }
                Entry::Backfill(work) => out.put_any(&Step::Backfill(work.clone())),
                Entry::Clearing(work) => out.put_any(&Step::Clearing(work.clone())),
                Entry::Expiry(work) => out.put_any(&Step::Expiry(work.clone())),
                Entry::Refused(query) => out.put_any(&Step::Refused(&query.source.key)),
            }
        }
        if sequences.0.is_empty() {
            out.push(0)
        } else {
            out.put_any(sequences)
        }
        out.put_number((*pid).into());
        let may_leave_backfill = self.may_leave_backfill && self.len() == 1;
        out.extend_from_slice(&[
            is_only_step.into(),
            self.commits.into(),
            may_leave_backfill.into(),
        ]);
        out
    }
}
