//! Cursors. A cursor's query runs to its end when the cursor is opened, so a cursor is only rows
//! and a position: it holds no lock or snapshot of its own, and `WITH HOLD` only keeps it longer.
//! Only the calls that have effects are put off: see `execute::suspend`.
//!
//! A connection keeps its cursors, and a job those that its functions open. The ones that a job
//! leaves open go to the connection with its reply.

use std::any::Any;
use std::mem::take;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_value::{Result, SqlError, Value};

use super::Sequences;
use crate::parse::{CursorOptions, Direction};
use crate::settings::Settings;
use crate::{Column, Unfetched, bail, error, refuse};

#[derive(Debug, Deserialize, Serialize)]
pub struct Cursor {
    pub name: String,
    pub columns: Rc<[Column]>,
    #[serde(with = "shardline_value::one_by_one")]
    pub rows: Vec<Vec<Value>>,
    pub options: CursorOptions,
    /// 0 is before the first row, and one more than the number of rows is after the last.
    position: i64,
    /// Its connection's account of the rows' memory.
    #[serde(skip)]
    pub charges: Vec<Rc<dyn Any>>,
    #[serde(skip)]
    pub unfetched: Unfetched,
    /// Whether a fetch has met an error in its query.
    #[serde(skip)]
    pub has_failed: bool,
}

impl Cursor {
    pub fn new(name: &str, columns: Rc<[Column]>, options: CursorOptions) -> Cursor {
        let (name, rows, unfetched, has_failed) =
            (name.into(), Vec::new(), Unfetched::default(), false);
        Cursor {
            name,
            columns,
            rows,
            options,
            position: 0,
            charges: Vec::new(),
            unfetched,
            has_failed,
        }
    }

    /// Gives the session the numbers that were drawn for the rows up to its position.
    pub fn catch_up(&mut self, sequences: &mut Sequences) {
        self.unfetched.drawn.catch_up(self.position as usize, sequences);
    }

    /// PostgreSQL's commit runs a held cursor that can scroll again, from its first row.
    pub fn would_repeat_effects(&self) -> bool {
        let drawn = &self.unfetched.drawn;
        !self.options.is_forward_only && self.position > 0 && drawn.has_effects && !drawn.locks
    }

    /// See [`Unfetched::check_settings`].
    pub fn check_settings(&self, now: &Settings) -> Result<()> {
        if self.has_more() { self.unfetched.check_settings(now) } else { Ok(()) }
    }

    /// Takes the rows that were worked out for its function's caller, if only those suit the reader
    /// and it has passed no others.
    pub(crate) fn choose_rows(&mut self, suits: impl Fn(&Unfetched) -> bool) {
        let Some((rows, other)) = self.unfetched.for_caller.as_deref() else { return };
        let passed = self.position as usize;
        if !suits(&self.unfetched)
            && suits(other)
            && rows.iter().take(passed).eq(self.rows.iter().take(passed))
            && let Some(other) = self.unfetched.for_caller.take()
        {
            let unfetched;
            (self.rows, unfetched) = *other;
            self.go_on_with(unfetched);
        }
    }

    pub fn go_on_with(&mut self, unfetched: Unfetched) {
        self.unfetched = Unfetched { tables: take(&mut self.unfetched.tables), ..unfetched };
    }

    /// Comes before each move. One of no rows, as to learn the columns, starts nothing.
    pub fn start(&mut self, count: i64) -> Result<()> {
        if count == 0 { Ok(()) } else { self.unfetched.tables.start() }
    }

    /// One without rows might have had some under another role, so its first fetch counts.
    pub(crate) fn has_more(&self) -> bool {
        self.position < self.rows.len().max(1) as i64 || self.unfetched.suspended.is_some()
    }

    /// How many more rows than it has a move would need.
    pub fn lacks(&self, direction: Direction, count: i64) -> usize {
        match direction {
            Direction::Absolute if count < 0 && !self.options.is_forward_only => usize::MAX,
            _ => (self.target(direction, count).max(0) as usize).saturating_sub(self.rows.len()),
        }
    }

    fn target(&self, direction: Direction, count: i64) -> i64 {
        match direction {
            Direction::Forward | Direction::Relative => self.position.saturating_add(count),
            Direction::Backward => self.position.saturating_sub(count),
            Direction::Absolute if count < 0 => self.rows.len() as i64 + 1 + count,
            Direction::Absolute => count,
        }
    }

    /// Moves, and gives the rows that `FETCH` returns.
    pub fn fetch(
        &mut self,
        direction: Direction,
        count: i64,
    ) -> Result<impl Iterator<Item = &Vec<Value>>> {
        let (from, end) = (self.position, self.rows.len() as i64 + 1);
        let target = self.target(direction, count);
        let is_on_row = (1..end).contains(&from);
        let looks_back = matches!(direction, Direction::Absolute) && count < 0;
        let goes_back = target < from || looks_back || target == from && is_on_row;
        if goes_back && self.options.is_forward_only {
            return Err(error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
                .with_hint("Declare it with SCROLL option to enable backward scan."));
        } else if goes_back && (from > 0 || looks_back) && self.unfetched.drawn.has_effects {
            refuse!("moving back in a cursor whose functions write or draw numbers");
        }
        let to = target.clamp(0, end);
        if from.min(to) < end - 1 {
            self.unfetched.drawn.check_current()?;
        }
        self.position = to;
        let step = (to - from).signum();
        let passed = match direction {
            Direction::Forward | Direction::Backward if count != 0 => (to - from).abs(),
            _ => 1,
        };
        let numbers = (0..passed).rev().map(move |before| to - before * step);
        let rows = &self.rows;
        Ok(numbers.filter_map(move |number| rows.get(usize::try_from(number - 1).ok()?)))
    }
}

#[derive(Default)]
pub struct Cursors {
    /// Each with the number of those that were opened before it.
    open: Vec<(usize, Cursor)>,
    opened: usize,
    /// The value of `opened` at the last commit.
    committed: usize,
}

impl Cursors {
    pub fn add(&mut self, cursor: Cursor) -> Result<()> {
        if self.get(&cursor.name).is_ok() {
            bail!(DUPLICATE_CURSOR, "cursor \"{}\" already exists", cursor.name);
        }
        self.open.push((self.opened, cursor));
        self.opened += 1;
        Ok(())
    }

    pub fn get(&mut self, name: &str) -> Result<&mut Cursor> {
        shardline_fiber::step(self.open.len());
        let found = self.open.iter_mut().rfind(|(_, cursor)| cursor.name == name);
        found.map(|(_, cursor)| cursor).ok_or_else(|| no_such_cursor(name))
    }

    pub fn close(&mut self, name: &str) -> Result<()> {
        let closed = self.open.extract_if(.., |(_, cursor)| cursor.name == name).next();
        closed.map(drop).ok_or_else(|| no_such_cursor(name))
    }

    pub fn take_all(&mut self) -> Vec<Cursor> {
        self.open.drain(..).map(|(_, cursor)| cursor).collect()
    }

    /// Of those that can go on.
    pub(crate) fn unfetched(&mut self) -> impl Iterator<Item = &mut Unfetched> {
        self.open.iter_mut().filter(|(_, it)| !it.has_failed).map(|(_, it)| &mut it.unfetched)
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }

    pub fn savepoint(&self) -> usize {
        self.opened
    }

    /// Closes those that were opened since. The others keep their positions, as in PostgreSQL.
    pub fn roll_back_to(&mut self, savepoint: usize) {
        self.open.retain(|(number, _)| *number < savepoint);
    }

    pub fn has_uncommitted_held(&self) -> bool {
        self.open.iter().any(|(number, it)| *number >= self.committed && it.options.is_held)
    }

    pub fn roll_back(&mut self) {
        self.roll_back_to(self.committed);
    }

    /// The name of one whose query must be finished, or refused, before a commit.
    pub fn held_and_suspended(&self) -> Option<String> {
        let mut held = self.open.iter().map(|(_, cursor)| cursor).filter(|it| it.options.is_held);
        held.find(|it| it.unfetched.suspended.is_some() || it.would_repeat_effects())
            .map(|it| it.name.clone())
    }

    /// PostgreSQL now runs the held ones to their ends.
    pub fn commit(&mut self, sequences: &mut Sequences) {
        self.open.retain(|(_, cursor)| cursor.options.is_held && !cursor.has_failed);
        for (_, cursor) in &mut self.open {
            cursor.unfetched.drawn.catch_up(usize::MAX, sequences);
            cursor.unfetched.drawn.stop_watching();
            cursor.unfetched.presumed = None;
            cursor.unfetched.tables.release();
        }
        self.committed = self.opened;
    }
}

fn no_such_cursor(name: &str) -> SqlError {
    error!(INVALID_CURSOR_NAME, "cursor \"{name}\" does not exist")
}
