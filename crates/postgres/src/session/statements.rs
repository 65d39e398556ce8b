//! Prepared statements.
//!
//! A statement's types are fixed when it is prepared, by a catalog that has every change committed
//! before then. If its result would later have other columns, running it is an error.

use std::borrow::Cow;
use std::cell::RefCell;
use std::rc::Rc;

use hashbrown::HashMap;
use shardline_sql::{Column, Control, Prepared, Statement};
use shardline_value::{Result, SqlError, SqlState, Text, Type};

use crate::retained::{Charge, Retained, SLIGHT_BYTES, check_room};

/// A statement as Parse or PREPARE leaves it.
#[derive(Clone)]
pub struct Parsed {
    /// None if its text was empty.
    pub statement: Option<Statement>,
    /// As the client sent it.
    pub text: String,
    /// Of all that text, of which only the start is kept here.
    pub length: usize,
    /// Present for a query, and for the declaration of a cursor.
    pub prepared: Option<Prepared>,
    /// See [`Prepared::uninferred`]. It is kept only if the statement is shared.
    pub uninferred: Option<Box<Prepared>>,
    /// As Parse gave them.
    pub type_oids: Vec<u32>,
    pub parameters: Vec<Type>,
    pub columns: Option<Rc<[Column]>>,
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
    pub transaction: u64,
    /// Whether the unnamed one's types are known to come from a confirmed catalog.
    pub is_unnamed_confirmed: bool,
    /// Whether the next Execute is of a query that has just been parsed, and of which nothing has been sent.
    pub is_unnamed_fresh: bool,
    /// The transaction that parsed the unnamed one, if nothing has been run since.
    pub unnamed_unrun_in: Option<u64>,
}

/// The latest that each text was prepared as. The connections of a pool all prepare the same
/// statements, and one copy of each stays in the CPU cache where a copy for each would not. Many drivers
/// also send Parse with each use of a statement, and that then finds its work done.
#[derive(Default)]
pub struct SharedStatements(RefCell<HashMap<String, Rc<Parsed>>>);

impl Parsed {
    /// About how many bytes it takes.
    pub fn size(&self) -> usize {
        let columns = self.columns.iter().flat_map(|columns| columns.iter());
        let columns = columns.map(|column| size_of::<Column>() + column.name.len()).sum::<usize>();
        let query = self.prepared.as_ref().map_or(2 * self.length, Prepared::size);
        size_of::<Parsed>()
            + self.text.len()
            + size_of_val(&self.parameters[..])
            + size_of_val(&self.type_oids[..])
            + columns
            + query
    }

    pub fn uninferred(&self) -> Cow<'_, Prepared> {
        self.uninferred
            .as_deref()
            .map_or_else(|| Cow::Owned(self.query().uninferred()), Cow::Borrowed)
    }

    pub fn statement(&self) -> &Statement {
        self.statement.as_ref().expect("an empty statement is never run")
    }

    #[inline]
    pub fn query(&self) -> &Prepared {
        self.prepared.as_ref().expect("every query is prepared when it is parsed")
    }
}

impl SharedStatements {
    const MOST: usize = 512;
    const LARGEST_BYTES: usize = 8 << 10;

    /// Its query may have been prepared for another schema.
    pub fn find(&self, text: &str, type_oids: &[u32]) -> Option<Rc<Parsed>> {
        (text.len() <= SharedStatements::LARGEST_BYTES).then_some(())?;
        self.0.borrow().get(text).filter(|it| it.type_oids == type_oids).cloned()
    }

    pub fn share(&self, mut parsed: Parsed) -> Rc<Parsed> {
        use Control::{Begin, Commit, Rollback};
        // What the others return may depend on their session.
        let is_common = matches!(
            parsed.statement,
            Some(
                Statement::Query(_)
                    | Statement::Control(Begin { .. } | Commit { .. } | Rollback { .. })
            )
        );
        let is_whole = parsed.length == parsed.text.len();
        if !is_common || !is_whole || parsed.size() > SharedStatements::LARGEST_BYTES {
            return Rc::new(parsed);
        }
        let inferring = parsed.prepared.as_ref().filter(|it| it.inferred().next().is_some());
        parsed.uninferred = inferring.map(|it| Box::new(it.uninferred()));
        let mut by_text = self.0.borrow_mut();
        let is_same =
            |it: &&Rc<Parsed>| it.prepared == parsed.prepared && it.type_oids == parsed.type_oids;
        if let Some(known) = by_text.get(&parsed.text).filter(is_same) {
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

    #[inline]
    pub fn entry(&self, name: &str) -> Result<&Entry> {
        self.by_name.get(name).ok_or_else(|| no_such_statement(name))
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
        self.is_unnamed_fresh &= !name.is_empty();
        self.changes.extend(self.by_name.remove_entry(name).map(|(name, old)| (name, Some(old))));
    }

    #[inline]
    pub fn is_confirmed(&self, name: &str) -> bool {
        !name.is_empty() || self.is_unnamed_confirmed
    }

    /// Whether PostgreSQL would have kept others from changing the unnamed one's columns.
    pub fn is_unnamed_new(&self) -> bool {
        self.unnamed_unrun_in == Some(self.transaction)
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

    #[inline]
    pub fn keep_changes(&mut self) {
        self.changes.clear();
    }

    /// Goes back to when `changes` gave this count.
    pub fn undo_changes(&mut self, count: usize) {
        for (name, before) in self.changes.drain(count..).rev() {
            self.is_unnamed_confirmed &= !name.is_empty();
            match before {
                Some(parsed) => self.by_name.insert(name, parsed),
                None => self.by_name.remove(&name),
            };
        }
    }
}

#[cold]
fn no_such_statement(name: &str) -> SqlError {
    let message = match name {
        "" => "unnamed prepared statement does not exist".to_owned(),
        _ => format!("prepared statement \"{name}\" does not exist"),
    };
    SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message)
}
