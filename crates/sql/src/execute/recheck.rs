//! Reads locked rows again as they are fetched. See `bind::recheck`.

use shardline_transaction::Mode;
use shardline_value::Value;

use super::access::{Spot, Verb};
use super::{Flow, Run};
use crate::catalog::Oid;
use crate::refuse;

impl Run {
    /// Takes an array of marks. The rows are locked, so only this transaction can have changed them.
    pub async fn are_unchanged(&self, marks: &Value, is_limited: bool) -> Flow<bool> {
        for mark in marks.as_array().unwrap_or_default() {
            let Some([Value::Int(table), read @ ..]) = mark.as_array() else { continue };
            let table = Oid(*table as u32);
            if self.is_ahead.get() {
                self.tables_read_ahead.borrow_mut().insert(table);
            }
            if self.has_fresh_rows.get() {
                continue;
            }
            let relation = self.database().relation(table)?;
            let (key, columns) = (&relation.table.key, &relation.table.columns);
            if !key.iter().all(|&at| read.get(at).is_some_and(|it| it.is_of(columns[at].ty))) {
                refuse!("fetching locked rows after a change of their table's key");
            }
            let spot = Spot::of_row(self, &relation, read);
            let answers = self.exchange(vec![spot.clone().access(Verb::Get(Mode::Shared))]).await?;
            let row = answers.into_iter().flat_map(|it| it.into_rows()).next();
            let now = row.map(|row| relation.decode_whole(&spot.key, &row));
            let is_same = |now: Vec<Value>| {
                relation
                    .table
                    .visible_columns()
                    .all(|(at, _)| read.get(at).is_none_or(|it| *it == now[at]))
            };
            match now.is_some_and(is_same) {
                true => {}
                // PostgreSQL would give another row in its place.
                false if is_limited => {
                    refuse!("fetching a locked row that has changed since, under LIMIT or OFFSET,")
                }
                false => return Ok(false),
            }
        }
        Ok(true)
    }
}
