//! Reads locked rows again as they are fetched. See `bind::recheck`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use shardline_transaction::{CommandId, Mode};
use shardline_value::Value;

use crate::cache::Relation;
use crate::catalog::Oid;
use crate::execute::remote::access::{Answer, Spot, Verb};
use crate::execute::{Flow, Run};
use crate::plan::{Pace, Plan};
use crate::refuse;

/// What a locking query keeps for as long as its rows are fetched.
#[derive(Debug)]
pub(crate) struct Recheck {
    /// Later writes have higher ids.
    opening: CommandId,
    first_fetch: Cell<Option<CommandId>>,
    /// The rows of [`Pace::ByFirstResult`] that PostgreSQL too has locked by now.
    taken: RefCell<BTreeSet<(Oid, Vec<u8>)>>,
    /// See [`crate::Backend::rechecks`].
    _count: Option<Rc<()>>,
}

impl Run {
    /// An id between those of the writes so far and those that this job goes on to make.
    fn next_command(&self) -> Flow<CommandId> {
        let command = self.txn.new_command()?;
        if !self.has_snapshot() {
            self.txn.set_command(command.without_snapshot());
        }
        Ok(command)
    }

    /// Comes before each statement of a script, whose writes would otherwise have the lowest id.
    pub(crate) fn follow_locking_cursors(&self) -> Flow<()> {
        if self.session.backend().is_some_and(|it| Rc::strong_count(&it.rechecks) > 1) {
            self.next_command()?;
        }
        Ok(())
    }

    pub(crate) fn open_recheck(&self, plan: &Plan) -> Flow<Option<Rc<Recheck>>> {
        if !plan.rechecks() {
            return Ok(None);
        }
        Ok(Some(Rc::new(Recheck {
            opening: self.next_command()?,
            first_fetch: Cell::default(),
            taken: RefCell::default(),
            _count: self.session.backend().map(|it| it.rechecks.clone()),
        })))
    }

    /// Only for a cursor. A loop's first fetch comes right after its opening.
    pub(super) fn note_fetch(&self, recheck: &Recheck) -> Flow<()> {
        if recheck.first_fetch.get().is_none() {
            recheck.first_fetch.set(Some(self.next_command()?));
        }
        Ok(())
    }

    /// Takes an array of a pace and marks.
    pub async fn are_unchanged(&self, marks: &Value, is_limited: bool) -> Flow<bool> {
        let (Some([Value::Int(pace), marks @ ..]), Some(recheck)) =
            (marks.as_array(), self.cursors.recheck())
        else {
            refuse!("fetching locked rows in this way")
        };
        let (mut marks, mut are_unchanged) = (Vec::from_iter(marks), true);
        while let Some(mark) = marks.pop() {
            let mark = mark.as_array().unwrap_or_default();
            let [Value::Int(table), Value::Bool(is_inner), Value::Bool(is_key), read @ ..] = mark
            else {
                marks.extend(mark);
                continue;
            };
            let table = Oid(*table as u32);
            if self.cursors.is_ahead() {
                self.cursors.state().tables_read_ahead.borrow_mut().insert(table);
            }
            let relation = self.database().relation(table)?;
            let (key, columns) = (&relation.table.key, &relation.table.columns);
            if !key.iter().all(|&at| read.get(at).is_some_and(|it| it.is_of(columns[at].ty))) {
                refuse!("fetching locked rows after a change of their table's key");
            }
            let has = |it: Pace| *is_inner && *pace == it as i64;
            if has(Pace::ByFirstResult)
                && !recheck.taken.borrow_mut().insert((table, relation.key(read)))
                || has(Pace::AtFirstFetch) && recheck.first_fetch.get().is_none()
                || self.cursors.state().has_fresh_rows.get()
            {
                continue;
            }
            let (by, is_same) =
                self.read_locked_row(&relation, read, *is_key, recheck.opening).await?;
            if has(Pace::AtFirstFetch) {
                if by.is_some_and(|by| Some(by) < recheck.first_fetch.get()) {
                    refuse!(
                        "sorting rows that a subquery locks, and that have changed since the cursor was opened,"
                    );
                }
            } else if by.is_some() || !is_same {
                if has(Pace::ByFirstResult) || has(Pace::ByEachResult) {
                    refuse!(
                        "fetching a row that a subquery or a query of WITH locks, and that has changed since,"
                    );
                } else if is_limited {
                    // PostgreSQL would give another row in its place.
                    refuse!("fetching a locked row that has changed since, under LIMIT or OFFSET,");
                }
                are_unchanged = false;
            }
        }
        Ok(are_unchanged)
    }

    /// The first command to write a row since the opening, and whether its values are still as read.
    /// It is locked, so only this transaction can have changed them. Each test misses what the other
    /// finds: the first a reference table's writes, the second those that leave the same values.
    async fn read_locked_row(
        &self,
        relation: &Relation,
        read: &[Value],
        is_key: bool,
        opening: CommandId,
    ) -> Flow<(Option<CommandId>, bool)> {
        let spot = Spot::of_row(self, relation, read);
        let mode = if is_key { Mode::Exists } else { Mode::Shared };
        let mut accesses = vec![spot.clone().access(Verb::Get(mode))];
        if !relation.table.is_reference() {
            accesses.push(spot.clone().access(Verb::ChangedBy));
        }
        let outer = self.txn.command();
        self.txn.set_command(opening);
        let answers = self.exchange(accesses).await;
        self.txn.set_command(outer);
        let mut answers = answers?.into_iter();
        let row = answers.next().and_then(|it| it.into_rows().next());
        let by = match answers.next() {
            Some(Answer::ChangedBy(command)) => Some(command),
            _ => None,
        };
        let is_same = |row: Vec<u8>| {
            let now = relation.decode_whole(&spot.key, &row);
            let mut columns = relation.table.visible_columns();
            is_key || columns.all(|(at, _)| read.get(at).is_none_or(|it| *it == now[at]))
        };
        Ok((by, row.is_some_and(is_same)))
    }
}
