//! Lets blocks share a hot row that they add to, though they also set its `updated_at`.
//!
//! A block that went on to read that row, or relied on its lock to keep others out, would then meet
//! deadlocks that PostgreSQL does not have. So the gateway allows it only for a statement whose recent
//! blocks have done nothing after it but insert.

use std::cell::RefCell;

use shardline_store::{ClockStep, LedgerStep, PlannedLookups};
use shardline_transaction::PartitionId;
use shardline_value::{Value, row};

use super::escrow::Tried;

use crate::bind::Planned;
use crate::execute::read::upgrades::Recent;
use crate::execute::{Flow, Frame, Run};
use crate::plan::{Amendment, Operator, Plan, RowCheck, RowPlan, Scan, Tag, Write};

/// How many blocks in a row must have done no more: at first, and after one that did.
const FIRST_TRIAL: i32 = 16;
const LATER_TRIAL: i32 = 1024;
/// The assigned values are logged with a prepare, and cannot be sliced.
const MOST_PATCH_BYTES: usize = 1024;

/// By statement: how many such blocks this shard has counted.
#[derive(Default)]
pub struct Amendments(RefCell<Recent<u32, i32>>);

fn is_amendable(plan: &Plan) -> bool {
    plan.contains(&|it| matches!(&it.operator, Operator::Write(write) if write.is_amendable))
}

impl Run {
    /// At a block's gateway, before each statement.
    pub(in crate::execute) fn watch_amendments(&self, planned: &Planned) {
        let (Some(earlier), footprint) = (self.txn.amending_statement(), &planned.footprint) else {
            return;
        };
        let only_inserts = (matches!(planned.tag, Tag::Insert(_)) || footprint.tables.is_empty())
            && footprint.touches.is_empty()
            && !(footprint.may_change_settings || footprint.ledger_use.adds)
            && !footprint.clock_order().takes_turn;
        if !only_inserts {
            *self.engine.amendments().0.borrow_mut().entry(earlier) = FIRST_TRIAL - LATER_TRIAL;
        }
    }

    /// Before a piece is sent to one partition. Returns the block's statement if the piece is amendable,
    /// and whether it may amend.
    pub(in crate::execute) fn offer_amendment(
        &self,
        piece: &Plan,
        partition: PartitionId,
    ) -> Option<(u32, bool)> {
        let statement = self.script.open_statement().filter(|_| is_amendable(piece))?;
        let count = *self.engine.amendments().0.borrow_mut().entry(statement);
        let is_allowed = count >= FIRST_TRIAL && self.txn.allow_amendment(partition);
        if is_allowed {
            let mut addition = PlannedLookups::default();
            addition.add_step(LedgerStep::Add);
            addition.clock.add_step(ClockStep::Add);
            self.txn.expect_additions();
            self.txn.expect_lookups(&addition);
        }
        Some((statement, is_allowed))
    }

    /// Once it has been answered. Those that still wait for the row have shown nothing.
    pub(in crate::execute) fn count_amendable(&self, statement: u32) {
        let counts = &mut *self.engine.amendments().0.borrow_mut();
        let count = counts.entry(statement);
        *count = FIRST_TRIAL.min(*count + 1);
        self.txn.note_amending_statement(statement);
    }

    /// At the row's partition. The `wanted` columns of the stored row go into `row`.
    pub(super) async fn amend(
        &self,
        frame: &Frame<'_>,
        plan: &RowPlan,
        (write, scan): (&Write, &Scan),
        key: &[u8],
        row: &mut [Value],
    ) -> Flow<Tried> {
        let Some(Amendment { escrow, places }) =
            Amendment::recognize(plan, write, &scan.conditions)
        else {
            return Ok(Tried::Refused);
        };
        let (relation, mut values) = (&plan.relation, Vec::new());
        // An error is left to the exclusive lock, since it is due only if the row is found.
        for (column, value) in write.assignments.iter().filter(|it| it.1.is_steady()) {
            let is_required =
                |it: &RowCheck| matches!(it, RowCheck::NotNull(required) if required == column);
            match frame.eval(value, &[]) {
                Ok(Value::Null) if plan.checks_in_place(write).any(is_required) => {
                    return Ok(Tried::Refused);
                }
                Ok(value) => values.push((*column, value)),
                Err(_) => return Ok(Tried::Refused),
            }
        }
        let Some(lock) = self.txn.lock_row_to_amend(relation.table.space, key, places).await?
        else {
            return Ok(Tried::Refused);
        };
        let Some(old) = self.txn.read_row(&lock, |it| it.map(<[u8]>::to_vec))? else {
            return Ok(Tried::Absent);
        };
        relation.decode(key, &old, |column| scan.wanted[column], row);
        let mut new = Vec::with_capacity(old.len());
        let value_of = |column| values.iter().find(|it| it.0 == column).map(|it| &it.1);
        relation.append_changed(&old, value_of, &mut new);
        let patch = row::patch_from(&old, &new, places).filter(|it| it.len() <= MOST_PATCH_BYTES);
        let fits =
            self.check_size(key.len() + new.len()).is_ok() && self.check_growth(&old, &new).is_ok();
        let claims = self.claims_of(frame, relation, (&escrow, &scan.conditions), row);
        let amendment = claims.zip(patch).filter(|_| fits);
        if amendment.is_some_and(|(claims, patch)| self.txn.amend_row(&lock, &claims, &patch)) {
            return Ok(Tried::Done);
        }
        self.txn.give_up_amendment(lock);
        Ok(Tried::Refused)
    }
}
