//! The extended protocol: prepared statements, and the portals that bind them to values.
//!
//! A statement's types are fixed when it is prepared, by a catalog that has every change committed
//! before then. If its result would later have other columns, running it is an error.
//!
//! Preparing takes no lock, so the schema may change before the statement runs. Within the
//! transaction that prepared it, a parameter whose type was inferred therefore travels as the text
//! that the client sent, and is typed and read where the statement runs.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::mem::replace;
use std::rc::Rc;

use hashbrown::HashMap;
use shardline_fiber::guard;
use shardline_sql::{Backend, Column, Control, CursorCommand, Prepared, Query, Statement, Tag};
use shardline_transaction::Catalog;
use shardline_value::{Context, Result, SqlError, SqlState, Text, Type, Value, array, utf8};

use crate::batch::Then;
use crate::connection::{Connection, Handled, Stop};
use crate::link::Watch;
use crate::refusal;
use crate::results::{Pending, Shape, Sink};
use crate::retained::{Charge, Retained, SLIGHT_BYTES, check_room_for_rows, size_of_values};
use crate::wire::{Bind, Format, Formats, Signal, Status, Target, violation};

/// The most prepared statements, portals or savepoints that one connection may have.
const NAMES_MAX: usize = 50_000;

/// A statement as Parse or PREPARE leaves it.
#[derive(Clone)]
pub struct Parsed {
    /// None if its text was empty.
    statement: Option<Statement>,
    /// As the client sent it.
    text: String,
    /// Of all that text, of which only the start is kept here.
    length: usize,
    /// Present for a query, and for the declaration of a cursor.
    pub prepared: Option<Prepared>,
    parameters: Vec<Type>,
    columns: Option<Rc<[Column]>>,
}

/// With the number of the transaction that prepared it, and a charge if it has a name or is big.
type Entry = (Rc<Parsed>, u64, Option<Rc<Charge>>);

/// A connection's prepared statements. The unnamed one is under the empty name.
#[derive(Default)]
pub struct Statements {
    /// Short names lie in the map itself, which spares each Bind a cache miss.
    by_name: HashMap<Text, Entry>,
    /// What each name meant before it was changed, while earlier statements may yet fail.
    changes: Vec<(Text, Option<Entry>)>,
    /// The number of the present transaction.
    transaction: u64,
}

/// The latest that each text was prepared as. The connections of a pool all prepare the same
/// statements, and one copy of each stays in the CPU cache where a copy for each would not.
#[derive(Default)]
pub struct SharedStatements(RefCell<HashMap<String, Rc<Parsed>>>);

#[derive(Default)]
pub struct Portals {
    /// Nearly every statement goes through this one, so it is spared the map.
    unnamed: Option<Portal>,
    by_name: HashMap<String, Portal>,
    opened: usize,
    /// The names of those that have been bound to a query and not yet executed, if they have one.
    unstarted: BTreeSet<String>,
}

struct Portal {
    parsed: Rc<Parsed>,
    formats: Formats,
    state: PortalState,
    /// How many were opened before it.
    number: usize,
    charge: Option<Rc<Charge>>,
}

enum PortalState {
    Bound(Vec<Value>),
    /// The parameters whose types were inferred are still text.
    Unread(Vec<Value>),
    Fetching(Pending),
    Finished,
    Failed,
    /// It was run before a write, and has kept its error for its Execute.
    Failing(SqlError),
    /// Rows have changed since it was bound, and it could not be run before, since it has effects.
    Overtaken,
}

impl Parsed {
    /// About how many bytes it takes.
    fn size(&self) -> usize {
        let columns = self.columns.iter().flat_map(|columns| columns.iter());
        let columns = columns.map(|column| size_of::<Column>() + column.name.len()).sum::<usize>();
        let query = self.prepared.as_ref().map_or(2 * self.length, Prepared::size);
        size_of::<Parsed>() + self.text.len() + size_of_val(&self.parameters[..]) + columns + query
    }

    fn query(&self) -> &Prepared {
        self.prepared.as_ref().expect("every query is prepared when it is parsed")
    }
}

impl SharedStatements {
    const MOST: usize = 512;
    const LARGEST_BYTES: usize = 8 << 10;

    fn share(&self, parsed: Parsed) -> Rc<Parsed> {
        let is_query = matches!(parsed.statement, Some(Statement::Query(_)));
        let is_whole = parsed.length == parsed.text.len();
        if !is_query || !is_whole || parsed.size() > SharedStatements::LARGEST_BYTES {
            return Rc::new(parsed);
        }
        let mut by_text = self.0.borrow_mut();
        if let Some(known) = by_text.get(&parsed.text).filter(|it| it.prepared == parsed.prepared) {
            return known.clone();
        } else if by_text.len() >= SharedStatements::MOST {
            by_text.clear();
        }
        let parsed = Rc::new(parsed);
        by_text.insert(parsed.text.clone(), parsed.clone());
        parsed
    }
}

impl Statements {
    pub fn get(&self, name: &str) -> Result<&Rc<Parsed>> {
        self.entry(name).map(|(parsed, ..)| parsed)
    }

    fn entry(&self, name: &str) -> Result<&Entry> {
        self.by_name.get(name).ok_or_else(|| {
            let message = match name {
                "" => "unnamed prepared statement does not exist".to_owned(),
                _ => format!("prepared statement \"{name}\" does not exist"),
            };
            SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message)
        })
    }

    pub fn add(&mut self, name: &str, parsed: Rc<Parsed>, retained: &Retained) -> Result<()> {
        if !name.is_empty() && self.by_name.contains_key(name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        check_room(self.by_name.len(), "prepared statements")?;
        let mut charge = None;
        if !name.is_empty() {
            retained.check_room()?;
        }
        if !name.is_empty() || parsed.size() > SLIGHT_BYTES {
            charge = Some(retained.charge(name.len() + parsed.size()));
        }
        let before = self.by_name.insert(name.into(), (parsed, self.transaction, charge));
        self.changes.push((name.into(), before));
        Ok(())
    }

    pub fn remove(&mut self, name: &str) {
        self.changes.extend(self.by_name.remove_entry(name).map(|(name, old)| (name, Some(old))));
    }

    pub fn remove_named(&mut self) {
        self.by_name.retain(|name, _| name.is_empty());
    }

    pub fn end_transaction(&mut self) {
        self.transaction += 1;
    }

    pub fn changes(&self) -> usize {
        self.changes.len()
    }

    pub fn keep_changes(&mut self) {
        self.changes.clear();
    }

    /// Goes back to when `changes` gave this count.
    pub fn undo_changes(&mut self, count: usize) {
        for (name, before) in self.changes.drain(count..).rev() {
            match before {
                Some(parsed) => self.by_name.insert(name, parsed),
                None => self.by_name.remove(&name),
            };
        }
    }
}

impl Portals {
    fn get(&mut self, name: &str) -> Result<&mut Portal> {
        let portal =
            if name.is_empty() { self.unnamed.as_mut() } else { self.by_name.get_mut(name) };
        portal.ok_or_else(|| {
            SqlError::new(
                SqlState::INVALID_CURSOR_NAME,
                format!("portal \"{name}\" does not exist"),
            )
        })
    }

    fn add(&mut self, name: &str, portal: Portal) -> Result<()> {
        self.opened += 1;
        if name.is_empty() {
            self.unnamed = Some(portal);
            return Ok(());
        }
        self.check_name_is_free(name)?;
        check_room(self.by_name.len(), "portals")?;
        if matches!(portal.parsed.statement, Some(Statement::Query(_))) {
            self.unstarted.insert(name.to_owned());
        }
        self.by_name.insert(name.to_owned(), portal);
        Ok(())
    }

    /// Portals and cursors have their names in common.
    pub fn check_name_is_free(&self, name: &str) -> Result<()> {
        if self.has_named(name) { Err(duplicate_cursor(name)) } else { Ok(()) }
    }

    pub fn has_named(&self, name: &str) -> bool {
        self.by_name.contains_key(name)
    }

    pub fn has_unstarted(&self) -> bool {
        !self.unstarted.is_empty() || self.unnamed.as_ref().is_some_and(Portal::is_unstarted)
    }

    pub fn remove(&mut self, name: &str) {
        self.unstarted.remove(name);
        match name {
            "" => self.unnamed = None,
            _ => _ = self.by_name.remove(name),
        }
    }

    pub fn savepoint(&self) -> usize {
        self.opened
    }

    /// Closes those that were opened since.
    pub fn roll_back_to(&mut self, savepoint: usize) {
        self.unnamed.take_if(|portal| portal.number >= savepoint);
        self.by_name.retain(|_, portal| portal.number < savepoint);
        self.unstarted.retain(|name| self.by_name.contains_key(name));
    }

    pub fn clear(&mut self) {
        self.unnamed = None;
        self.by_name.clear();
        self.unstarted.clear();
    }
}

impl Portal {
    fn is_unstarted(&self) -> bool {
        matches!(self.state, PortalState::Bound(_) | PortalState::Unread(_))
    }
}

impl Connection<'_> {
    pub async fn parse(&mut self, name: &str, text: &str, type_oids: &[u32]) -> Handled {
        // Were it left when its successor fails to parse, it could be run by mistake.
        if name.is_empty() {
            self.statements.remove(name);
        }
        let mut statements = self.timed(|| self.frontend.engine.parse(text))?;
        let statement = statements.pop();
        if !statements.is_empty() {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message).into());
        }
        let declared = type_oids.iter().map(|&oid| declared_type(oid)).collect::<Result<_>>()?;
        // Its types are kept, so they must not come from before what a waiting statement may change.
        let is_kept = !name.is_empty() || matches!(statement, Some(Statement::Cursor(_)));
        if is_kept && self.waiting_settings_use().may_change {
            self.run_batch(Then::Continue).await?;
        }
        let length = text.len();
        let text = text[..text.floor_char_boundary(Backend::LONGEST_QUERY)].into();
        let parsed = Parsed { text, length, ..self.analyze(statement, declared).await? };
        let parsed =
            if name.is_empty() { Rc::new(parsed) } else { self.frontend.statements.share(parsed) };
        self.statements.add(name, parsed, &self.retained)?;
        self.link.output.signal(Signal::ParseComplete);
        Ok(())
    }

    /// Finds the types of a statement's parameters and result.
    pub async fn analyze(
        &mut self,
        statement: Option<Statement>,
        declared: Vec<Type>,
    ) -> Handled<Parsed> {
        let mut parsed = Parsed {
            statement,
            text: String::new(),
            length: 0,
            prepared: None,
            parameters: declared,
            columns: None,
        };
        let Some(statement) = &parsed.statement else { return Ok(parsed) };
        self.transaction.allow(statement)?;
        match statement {
            Statement::Query(query) => {
                let mut prepared = self.prepare(query, &parsed.parameters).await?;
                if prepared.time_zone().is_some() && self.waiting_settings_use().may_change {
                    self.run_batch(Then::Continue).await?;
                    prepared = self.prepare(query, &parsed.parameters).await?;
                }
                parsed.parameters = prepared.parameters().to_vec();
                parsed.columns = prepared.columns().cloned();
                parsed.prepared = Some(prepared);
            }
            Statement::Cursor(CursorCommand::Declare { query, .. }) => {
                let prepared = self.prepare(query, &parsed.parameters).await?;
                parsed.parameters = prepared.parameters().to_vec();
                parsed.prepared = Some(prepared);
            }
            Statement::Cursor(command) => {
                self.run_batch(Then::Continue).await?;
                parsed.columns = self.fetched_columns(command);
            }
            Statement::Control(Control::Show(name)) => {
                parsed.columns = Some(self.show_columns(name));
            }
            Statement::Control(Control::Execute { name, .. }) => {
                parsed.columns = self.statements.get(name)?.columns.clone();
            }
            Statement::Control(_) | Statement::Copy(_) => {}
        }
        Ok(parsed)
    }

    pub async fn prepare(&mut self, query: &Query, declared: &[Type]) -> Handled<Prepared> {
        if self.batch.changes_schema || self.waiting_settings_use().changes {
            self.run_batch(Then::Continue).await?;
        }
        let engine = &self.frontend.engine;
        // A statement has its types checked where it runs. So only an error, or types that the client
        // waits to be told, need a round trip to be sure of. Some clients block a thread meanwhile.
        if matches!(self.link.socket.next_tag(), Some(b'B' | b'S'))
            && let Some(catalog) = self.settled_catalog()
        {
            match self.timed(|| engine.prepare(&catalog, &self.settings.current, query, declared)) {
                Err(error) if error.code != SqlState::QUERY_CANCELED => {}
                result => return Ok(result?),
            }
        }
        loop {
            let catalog = self.current_catalog().await?;
            match self.timed(|| engine.prepare(&catalog, &self.settings.current, query, declared)) {
                // A waiting statement may make what it lacks.
                Err(error) if error.code != SqlState::QUERY_CANCELED && !self.batch.is_empty() => {
                    self.run_batch(Then::Continue).await?
                }
                Err(error)
                    if error.code != SqlState::QUERY_CANCELED
                        && self.transaction.has_savepoints() =>
                {
                    Box::pin(self.note_refusal(query, declared)).await?;
                    // The answer must be that of the catalog which the block has now read.
                    let catalog = self.transaction.catalog().unwrap_or(catalog);
                    let settings = &self.settings.current;
                    return Ok(self.timed(|| engine.prepare(&catalog, settings, query, declared))?);
                }
                result => return Ok(result?),
            }
        }
    }

    /// Nearly always the same as `current_catalog`, if that can be had without a round trip.
    fn settled_catalog(&self) -> Option<Rc<Catalog>> {
        match (&self.transaction.block, self.transaction.catalog()) {
            (Some(block), Some(own)) => block.has_settled_catalog().then_some(own),
            _ => self.frontend.client.settled_catalog(),
        }
    }

    /// The catalog with every committed change, and with the transaction's own.
    pub async fn current_catalog(&mut self) -> Result<Rc<Catalog>> {
        let limit = self.settings.current.statement_timeout;
        if let Some(block) = self.transaction.block.as_mut().filter(|it| it.catalog().is_some()) {
            let refreshed = Box::pin(block.refresh_catalog());
            let refreshed = Watch::new(self.link, &self.backend, limit).over(refreshed).await;
            let catalog = block.catalog().expect("it has run a step");
            let refreshed = refreshed.map_err(refusal::interrupted);
            let refreshed = refreshed.and_then(|result| result.map_err(refusal::failed));
            refreshed.inspect_err(|error| self.inherited_age = self.transaction.lose(error))?;
            return Ok(catalog);
        }
        self.fresh_catalog().await
    }

    pub async fn fresh_catalog(&mut self) -> Result<Rc<Catalog>> {
        let limit = self.settings.current.statement_timeout;
        let fresh = Box::pin(self.frontend.client.fresh_catalog());
        let fresh = Watch::new(self.link, &self.backend, limit).over(fresh).await;
        fresh.map_err(refusal::interrupted)?.map_err(refusal::failed)
    }

    /// Whether a waiting statement may change the settings under which a parameter is read.
    pub fn must_run_batch_to_read(&mut self, bind: &Bind) -> bool {
        let depends = |(number, ty): (usize, &Type)| {
            ty.depends_on_settings() && bind.parameter_formats.of(number) == Format::Text
        };
        !self.batch.is_empty()
            && self.statements.get(bind.statement).is_ok_and(|parsed| {
                bind.parameter_formats.fits(parsed.parameters.len())
                    && parsed.parameters.iter().enumerate().any(depends)
            })
            && self.waiting_settings_use().may_change
    }

    /// After a Bind has failed. A parameter may have the type of a column.
    pub async fn note_failed_bind(&mut self, statement: &str, error: &SqlError) -> Handled {
        let prepared = self.statements.get(statement).ok().and_then(|it| it.prepared.clone());
        match prepared {
            Some(it) => self.note_unread_value(it.query(), it.parameters(), error).await,
            None => Ok(()),
        }
    }

    /// After the connection has failed to read a value for a statement.
    pub async fn note_unread_value(
        &mut self,
        query: &Query,
        declared: &[Type],
        error: &SqlError,
    ) -> Handled {
        match error.code.as_str().starts_with("22") && self.transaction.has_savepoints() {
            true => Box::pin(self.note_refusal(query, declared)).await,
            false => Ok(()),
        }
    }

    pub fn bind(&mut self, bind: Bind) -> Result<()> {
        let (parsed, prepared_in, _) = self.statements.entry(bind.statement)?;
        let is_new = bind.statement.is_empty() || *prepared_in == self.statements.transaction;
        let mut parsed = parsed.clone();
        // A prepared `FETCH` may by now mean another cursor of the same name.
        if let Some(Statement::Cursor(command)) = &parsed.statement {
            parsed =
                Rc::new(Parsed { columns: self.fetched_columns(command), ..(*parsed).clone() });
        }
        if let Some(statement) = &parsed.statement {
            self.transaction.allow(statement)?;
        }
        if self.is_cursor(bind.portal) {
            return Err(duplicate_cursor(bind.portal));
        }
        let (given, needed) = (bind.parameters.len(), parsed.parameters.len());
        if given != needed {
            return Err(violation(format!(
                "bind message supplies {given} parameters, but prepared statement \"{}\" \
                 requires {needed}",
                bind.statement
            )));
        }
        if !bind.parameter_formats.fits(given)
            || parsed.columns.as_ref().is_some_and(|all| !bind.result_formats.fits(all.len()))
        {
            return Err(violation("bind message has the wrong number of formats"));
        }
        let context = self.context();
        let mut values = Vec::with_capacity(given);
        // Together they may be many times the size of their message.
        guard(|| -> Result<()> {
            for (number, (&bytes, &ty)) in
                bind.parameters.iter().zip(&parsed.parameters).enumerate()
            {
                let format = bind.parameter_formats.of(number);
                let rebased = bytes
                    .filter(|_| format == Format::Binary && ty.element().is_some())
                    .and_then(array::rebased)
                    .filter(|_| self.may_rebase(&parsed, number));
                let value = decode(rebased.as_deref().or(bytes), format, ty, &context);
                values
                    .push(value.map_err(|e| e.with_context(format!("parameter ${}", number + 1)))?);
            }
            Ok(())
        })??;
        // A named portal may run much later, under other settings than it was bound with.
        let can_wait = || !parsed.parameters.iter().any(|ty| ty.depends_on_settings());
        let is_unread = is_new
            && (bind.portal.is_empty() || can_wait())
            && restore_text(&parsed, &bind, &mut values)?;
        let bytes = size_of_values(&values);
        let charge = if bind.portal.is_empty() {
            (bytes > SLIGHT_BYTES).then(|| self.retained.charge(bytes))
        } else {
            self.retained.check_room()?;
            // It keeps its statement too, which may have no name and so no charge.
            Some(self.retained.charge(bind.portal.len() + bytes + parsed.size()))
        };
        let portal = Portal {
            parsed,
            formats: bind.result_formats,
            state: if is_unread { PortalState::Unread(values) } else { PortalState::Bound(values) },
            number: self.portals.opened,
            charge,
        };
        self.portals.add(bind.portal, portal)?;
        self.link.output.signal(Signal::BindComplete);
        Ok(())
    }

    /// Whether an array parameter may be taken to start at 1, since its statement cannot tell. Older
    /// releases of pgjdbc start every binary array at 0.
    fn may_rebase(&self, parsed: &Parsed, parameter: usize) -> bool {
        parsed.prepared.as_ref().is_some_and(|it| self.ignores_bounds(it.query(), parameter))
    }

    pub fn describe(&mut self, target: Target) -> Result<()> {
        let output = &mut self.link.output;
        let (parsed, formats) = match target {
            Target::Statement(name) => {
                let parsed = self.statements.get(name)?;
                output.parameter_description(&parsed.parameters);
                (parsed, &Formats::TEXT)
            }
            Target::Portal(name)
                if !name.is_empty()
                    && let Ok(cursor) = self.cursors.get(name) =>
            {
                output.row_description(&cursor.columns, &[], &Formats::TEXT);
                return Ok(());
            }
            Target::Portal(name) => {
                let portal = self.portals.get(name)?;
                (&portal.parsed, &portal.formats)
            }
        };
        let origins = parsed.prepared.as_ref().map_or(&[][..], Prepared::origins);
        match &parsed.columns {
            Some(columns) => output.row_description(columns, origins, formats),
            None => output.signal(Signal::NoData),
        }
        Ok(())
    }

    /// Whether a portal would still be there after an error now, and a rollback to a savepoint.
    /// What is done to such a portal cannot wait in a batch, since it could not be undone.
    pub fn outlasts_error(&mut self, name: &str) -> bool {
        let kept = self.transaction.portals_at_savepoint();
        kept > 0
            && self.transaction.status != Status::Failed
            && self.portals.get(name).is_ok_and(|portal| portal.number < kept)
    }

    pub async fn execute_at_once(&mut self, name: &str, limit: Option<usize>) -> Handled {
        self.run_batch(Then::Continue).await?;
        let mut handled = self.execute(name, limit).await;
        if handled.is_ok() {
            handled = self.run_batch(Then::Continue).await;
        }
        if let (Err(_), Ok(portal)) = (&handled, self.portals.get(name)) {
            portal.state = PortalState::Failed;
        }
        handled
    }

    /// A portal's rows are those of the time of its Bind. So the ones that only read are run before
    /// a statement that may write, and keep their rows. The others can then no longer be run.
    pub async fn start_portals_before(&mut self, statement: &Statement) -> Handled {
        let may_write = match statement {
            Statement::Query(query) | Statement::Cursor(CursorCommand::Declare { query, .. }) => {
                !self.only_reads(query)
            }
            Statement::Copy(copy) => copy.is_from || !self.only_reads(&copy.query),
            Statement::Control(control) => matches!(control, Control::Execute { .. }),
            Statement::Cursor(_) => false,
        };
        if !may_write {
            return Ok(());
        }
        let changes_rows = match statement {
            Statement::Query(query) => self.may_change_rows(query),
            Statement::Cursor(CursorCommand::Declare { query, .. }) => self.may_change_rows(query),
            _ => true,
        };
        // A copy, since those that an error keeps from starting may outlast it.
        for name in self.portals.unstarted.clone().iter().map(String::as_str).chain([""]) {
            if let Some(portal) = self.portals.get(name).ok().filter(|it| it.is_unstarted())
                && let parsed = portal.parsed.clone()
                && let Some(Statement::Query(_)) = parsed.statement
                && parsed.columns.is_some()
            {
                if self.only_reads(parsed.query().query()) {
                    self.start_portal(name, parsed.query()).await?;
                } else if self.reads_as_of_bind(parsed.query().query()) {
                    if !changes_rows {
                        continue;
                    }
                    self.portals.get(name)?.state = PortalState::Overtaken;
                }
            }
            self.portals.unstarted.remove(name);
        }
        Ok(())
    }

    async fn start_portal(&mut self, name: &str, query: &Prepared) -> Handled {
        self.run_batch(Then::Continue).await?;
        check_room_for_rows()?;
        let pending = Pending::default();
        let state = PortalState::Fetching(pending.clone());
        let (query, values) = match replace(&mut self.portals.get(name)?.state, state) {
            PortalState::Bound(values) => (query.clone(), values),
            PortalState::Unread(values) => (query.uninferred(), values),
            _ => unreachable!("it has not been started"),
        };
        let query = self.for_another_zone(&query).unwrap_or(query);
        let block = self.transaction.open_block(&self.frontend.client, &mut self.inherited_age)?;
        let savepoint = block.savepoint();
        self.defer(Sink::Pending(pending)).push_prepared(&query, values);
        // So that it is noticed if its volatile functions should have seen a later write.
        self.batch.ask_for(0);
        match (self.run_batch(Then::Continue).await, &mut self.transaction.block) {
            (Err(Stop::Error(error)), Some(block)) if comes_of_rows(&error) => {
                block.roll_back(&savepoint);
                let portal = self.portals.get(name)?;
                let bytes = name.len() + portal.parsed.size() + error.message.len();
                portal.charge = Some(self.retained.charge(bytes));
                // Only what has been charged for is kept.
                portal.state =
                    PortalState::Failing(SqlError::new(error.code, error.message.clone()));
                Ok(())
            }
            (ran, _) => ran,
        }
    }

    pub fn is_cursor(&mut self, name: &str) -> bool {
        !name.is_empty() && self.cursors.count() > 0 && self.cursors.get(name).is_ok()
    }

    pub async fn execute(&mut self, name: &str, limit: Option<usize>) -> Handled {
        let portal = self.portals.get(name)?;
        let parsed = portal.parsed.clone();
        let Some(statement) = &parsed.statement else {
            self.link.output.signal(Signal::EmptyQuery);
            return Ok(());
        };
        self.backend.report_query(&parsed.text);
        self.transaction.allow(statement)?;
        self.transaction.allow_lock(statement)?;

        let state = replace(&mut portal.state, PortalState::Finished);
        // The batch takes over its values.
        portal.charge.take_if(|_| name.is_empty());
        let wanted = limit.unwrap_or(usize::MAX);
        let limit = match &state {
            PortalState::Fetching(pending) => Some((wanted, pending.clone())),
            PortalState::Bound(_) | PortalState::Unread(_) if parsed.columns.is_some() => {
                limit.map(|limit| (limit, Pending::default()))
            }
            _ => None,
        };
        if let Some((_, pending)) = &limit {
            portal.state = PortalState::Fetching(pending.clone());
        }
        let shape =
            Shape { described: parsed.columns.clone(), formats: portal.formats.clone(), limit };

        self.portals.unstarted.remove(name);
        if matches!(state, PortalState::Bound(_) | PortalState::Unread(_))
            && self.portals.has_unstarted()
        {
            Box::pin(self.start_portals_before(statement)).await?;
        }
        if !self.batch.is_empty()
            && let Some(prepared) = &parsed.prepared
            && self.must_run_batch_before(prepared.query())
        {
            Box::pin(self.run_batch(Then::Continue)).await?;
        }
        // It may be suspended, and keep all the rows of its source.
        if shape.limit.is_some() && parsed.prepared.as_ref().is_some_and(|it| it.calls_for_each_row)
        {
            check_room_for_rows()?;
        }
        match (state, statement) {
            (PortalState::Unread(values), _) => {
                self.call_to_limit(&parsed.query().uninferred(), values, shape)
            }
            (PortalState::Bound(values), Statement::Query(_)) => {
                self.call_to_limit(parsed.query(), values, shape)
            }
            (PortalState::Bound(_), Statement::Copy(copy)) => self.copy(copy).await?,
            (PortalState::Bound(values), Statement::Cursor(command)) => {
                let bound = parsed.prepared.clone().map(|prepared| (prepared, values));
                Box::pin(self.cursor_command(command, bound, shape)).await?;
            }
            (PortalState::Bound(_), Statement::Control(control)) => {
                Box::pin(self.control(control, shape)).await?;
            }
            (PortalState::Fetching(pending), _) => {
                self.run_batch(Then::Continue).await?;
                let mut remainder = pending.take().ok_or_else(|| cannot_run(name))?;
                if remainder.rows.len() > 0 || remainder.unfetched.suspended.is_some() {
                    remainder.unfetched.check_settings(&self.settings.current)?;
                }
                let lacking = wanted.saturating_sub(remainder.rows.len());
                if let Some(suspended) = remainder.unfetched.suspended.take_if(|_| lacking > 0) {
                    remainder.unfetched.drawn.pass(&mut self.sequences)?;
                    let more = Box::pin(self.resume(suspended, lacking)).await?;
                    remainder.rows = Vec::from_iter(remainder.rows.chain(more.rows)).into_iter();
                    (remainder.unfetched, remainder.charge) = (more.unfetched, None);
                }
                if remainder.rows.len() > 0 {
                    remainder.unfetched.drawn.check_current()?;
                }
                self.write_rows(shape, None, remainder).await?;
            }
            (PortalState::Finished, _) if parsed.columns.is_some() => {
                let tag = self.tag_without_rows(&parsed);
                self.link.output.complete(tag);
            }
            (PortalState::Failing(error), _) => {
                self.portals.get(name)?.state = PortalState::Failed;
                Err(error)?
            }
            (PortalState::Overtaken, _) => {
                self.portals.get(name)?.state = PortalState::Failed;
                let what = "a write between the Bind and the Execute of a SELECT that has effects";
                Err(SqlError::unsupported(what))?
            }
            (PortalState::Finished | PortalState::Failed, _) => Err(cannot_run(name))?,
        }
        Ok(())
    }

    /// What a portal says if it is executed again after its last row.
    fn tag_without_rows(&self, parsed: &Parsed) -> Tag {
        let prepared = match &parsed.statement {
            Some(Statement::Cursor(_)) => return "FETCH 0".into(),
            Some(Statement::Control(Control::Show(_))) => return "SHOW".into(),
            Some(Statement::Control(Control::Execute { name, .. })) => {
                self.statements.get(name).ok().and_then(|it| it.prepared.as_ref())
            }
            _ => parsed.prepared.as_ref(),
        };
        prepared.map_or(Tag::Select(0), |it| it.tag.clone())
    }

    /// What to run in a statement's place, if the time zone may have changed since it was prepared.
    pub fn for_another_zone(&mut self, prepared: &Prepared) -> Option<Prepared> {
        let differs = prepared.time_zone()? != self.context().time_zone.name();
        (differs || self.waiting_settings_use().may_change).then(|| prepared.with_offsets())
    }

    /// Adds a prepared query to the batch.
    pub fn call(&mut self, prepared: &Prepared, values: Vec<Value>, shape: Shape) {
        let other = self.for_another_zone(prepared);
        let prepared = other.as_ref().unwrap_or(prepared);
        self.defer(Sink::Rows(shape)).push_prepared(prepared, values);
        self.batch.changes_schema |= prepared.query().is_ddl();
    }

    /// The same for a portal's own query, which stops at the limit. That of an `EXECUTE` does not.
    fn call_to_limit(&mut self, prepared: &Prepared, values: Vec<Value>, shape: Shape) {
        let limit = shape.limit.as_ref().map(|(limit, _)| *limit);
        self.call(prepared, values, shape);
        let may_see_set = prepared.uses_session && self.transaction.status != Status::Idle;
        if let Some(limit) = limit.filter(|_| prepared.calls_for_each_row || may_see_set) {
            self.batch.ask_for(limit);
        }
    }

    pub fn close(&mut self, target: Target) {
        match target {
            Target::Statement(name) => self.statements.remove(name),
            Target::Portal(name) if self.is_cursor(name) => _ = self.cursors.close(name),
            Target::Portal(name) => self.portals.remove(name),
        }
        self.link.output.signal(Signal::CloseComplete);
    }

    /// The simple protocol stands for a use of the unnamed statement and portal.
    pub fn forget_unnamed(&mut self) {
        self.statements.remove("");
        self.portals.remove("");
    }
}

/// Whether an error is one that PostgreSQL raises only as it works out a query's rows. Any other may
/// be that of its Bind, or concern the whole transaction.
fn comes_of_rows(error: &SqlError) -> bool {
    matches!(&error.code.as_str()[..2], "21" | "22" | "23" | "2F" | "P0")
}

pub fn decode(bytes: Option<&[u8]>, format: Format, ty: Type, cx: &Context) -> Result<Value> {
    match (bytes, format) {
        (None, _) => Ok(Value::Null),
        (Some(bytes), Format::Text) => Value::from_text(utf8(bytes)?, ty, cx),
        (Some(bytes), Format::Binary) => Value::from_binary(bytes, ty, cx),
    }
}

/// Puts back the text of a query's parameters whose types were inferred, and says whether it did.
/// A client that sends one in binary has made a value of the type that it was told.
fn restore_text(parsed: &Parsed, bind: &Bind, values: &mut [Value]) -> Result<bool> {
    let (Some(Statement::Query(_)), Some(prepared)) = (&parsed.statement, &parsed.prepared) else {
        return Ok(false);
    };
    let given = || prepared.inferred().filter_map(|at| Some((at, bind.parameters[at]?)));
    let is_text = |(at, _)| bind.parameter_formats.of(at) == Format::Text;
    if given().next().is_none() || !given().all(is_text) {
        return Ok(false);
    }
    for (at, bytes) in given() {
        values[at] = utf8(bytes)?.into();
    }
    Ok(true)
}

fn declared_type(oid: u32) -> Result<Type> {
    const FIRST_USER_OID: u32 = 16384;
    let ty = match oid {
        0 => Some(Type::UNKNOWN),
        FIRST_USER_OID.. => Some(Type::unresolved(oid)),
        _ => Type::from_oid(oid),
    };
    ty.ok_or_else(|| SqlError::unsupported(format!("a parameter of the type with OID {oid}")))
}

fn duplicate_cursor(name: &str) -> SqlError {
    SqlError::new(SqlState::DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists"))
}

pub fn cannot_run(portal: &str) -> SqlError {
    let message = format!("portal \"{portal}\" cannot be run");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

pub fn check_room(count: usize, what: &str) -> Result<()> {
    if count < NAMES_MAX {
        return Ok(());
    }
    let message = format!("a connection cannot have more than {NAMES_MAX} {what}");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}
