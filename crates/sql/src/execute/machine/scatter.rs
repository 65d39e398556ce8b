//! Defers the insert of a row that belongs in another partition, or has index entries or parents there.

use shardline_planner::code::{Code, NewRow};
use shardline_transaction::{Abort, PartitionId};
use shardline_value::key;
use smallvec::SmallVec;

use super::Machine;
use super::rows::Scattered;
use crate::catalog::Operation;
use crate::execute::Flow;
use crate::execute::remote::edits::{Edit, Edits};
use crate::plan::{Operator, Plan};

/// A bigger row is left to the general write, which can pause.
const MOST_BYTES: usize = 4 << 10;

#[derive(Default)]
struct Shares(SmallVec<[(PartitionId, Edits); 4]>);

impl Machine<'_> {
    /// For a plan that is one insert. A block's pieces also tell their partitions of its statement.
    #[inline(never)]
    pub(super) fn may_defer_insert(&self, plan: &Plan) -> bool {
        let run = self.run;
        matches!(&plan.operator, Operator::Gather(gather) if run.may_defer(&gather.credit))
            && run.here.is_some()
            && !run.modes.read_only
            && run.is_planned_for(&self.frame)
            && !run.has_older_references()
            && !self.has_unusual_upkeep()
    }

    /// Returns false, with nothing done, if the plan must be sent instead.
    #[inline(never)]
    pub(super) fn defer_insert(&mut self, row: &NewRow, plan: &Plan, code: &Code) -> Flow<bool> {
        let (run, relation, table) = (self.run, &*row.relation, &row.relation.table);
        let (true, Operator::Gather(gather), Some(distribution)) =
            (std::mem::take(&mut self.is_checked), &plan.operator, table.distribution_column())
        else {
            return Ok(false);
        };
        let (registers, constants) = (self.frame.registers_mut(), &code.constants);
        let (values, bytes) =
            (Scattered { operands: &row.values, registers, constants }, &mut self.bytes);
        let home = run.partition_in(table.bucket_width(distribution), &values[distribution]);
        if Some(home) == run.here || relation.not_null.iter().any(|&at| values[at].is_null()) {
            return Ok(false);
        }
        bytes.clear();
        relation.append_key(&values, bytes);
        let key_end = bytes.len();
        relation.append_row(&values, bytes);
        if bytes.len() > MOST_BYTES {
            return Ok(false);
        }
        let ((key, stored), mut edits) = (bytes.split_at(key_end), Edits::new(&run.txn));
        edits.push(Edit::Insert, table.space, key, stored);
        if relation.published.contains(&Operation::Insert) {
            edits.push(
                Edit::Publish,
                table.space,
                &[],
                &run.put_event(relation, key, None, stored)?,
            );
        }
        // Another run may send the piece instead, which draws its seed.
        run.context().random();
        run.defer_encoded(home, None, edits.into_job());
        gather.credit.record(true);
        Ok(true)
    }

    /// Returns false, with nothing done, if it cannot be deferred.
    pub(super) async fn scatter(&mut self, row: &NewRow, code: &Code) -> Flow<bool> {
        let (run, mut shares) = (self.run, Shares::default());
        self.share_out(row, code, &mut shares)?;
        if shares.0.iter().all(|it| Some(it.0) == run.here) {
            return Ok(false);
        }
        for (partition, edits) in shares.0 {
            if Some(partition) != run.here {
                run.defer_encoded(partition, None, edits.into_job());
            } else if !edits.apply(&run.txn).await? {
                return Err(Abort::Mispredicted.into());
            }
        }
        row.credit.record(true);
        Ok(true)
    }

    fn share_out(&mut self, row: &NewRow, code: &Code, shares: &mut Shares) -> Flow<()> {
        let (run, relation, table) = (self.run, &*row.relation, &row.relation.table);
        let is_checked = std::mem::take(&mut self.is_checked);
        let (Some(parents), Some(whole), Some(distribution)) =
            (&row.parents, row.whole, table.distribution_column())
        else {
            return Ok(());
        };
        if !run.may_defer(&row.credit) || self.has_unusual_upkeep() {
            return Ok(());
        }
        run.check_current(&self.frame, table.id)?;
        let registers = self.frame.registers();
        let (values, bytes) = (&registers[whole.range()], &mut self.bytes);
        if !is_checked || relation.not_null.iter().any(|&at| values[at].is_null()) {
            run.check_row(&self.frame, relation, values)?;
        }
        bytes.clear();
        relation.append_key(values, bytes);
        let key_end = bytes.len();
        relation.append_row(values, bytes);
        let row_end = bytes.len();
        if row_end > MOST_BYTES {
            return Ok(());
        }
        let mut push = |partition, edit, space, key: &[u8], value: &[u8]| {
            let at = shares.0.iter().position(|it| it.0 == partition).unwrap_or_else(|| {
                shares.0.push((partition, Edits::new(&run.txn)));
                shares.0.len() - 1
            });
            shares.0[at].1.push(edit, space, key, value);
        };
        let partition_by = |column| run.partition_in(table.bucket_width(column), &values[column]);
        let home = partition_by(distribution);
        push(home, Edit::Insert, table.space, &bytes[..key_end], &bytes[key_end..]);
        for index in table.indexes.iter().filter(|it| table.has_entry(it, values)) {
            let Some((space, column)) = index.space.zip(table.routing_column(index)) else {
                continue;
            };
            relation.append_index_key(index, values, bytes);
            push(partition_by(column), Edit::Insert, space, &bytes[row_end..], &bytes[..key_end]);
            bytes.truncate(row_end);
        }
        for parent in parents {
            let parts = parent.parts.iter().map(|it| it.read(&registers, &code.constants));
            if !parts.clone().any(|it| it.is_null()) {
                parts.for_each(|part| key::encode(part, bytes));
                let (space, key) = (parent.space, &bytes[row_end..]);
                match parent.route {
                    _ if self.patched.is(space, key) => {}
                    Some((route, width)) => {
                        let route = route.read(&registers, &code.constants);
                        push(run.partition_in(width, route), Edit::Require, space, key, &[]);
                    }
                    None if !run.has_snapshot()
                        && run.txn.try_lock_reference_row(space, key)?
                        && run.txn.catalog().rows.get(space, key).is_some() => {}
                    None => {
                        shares.0.clear();
                        return Ok(());
                    }
                }
                bytes.truncate(row_end);
            }
        }
        if relation.published.contains(&Operation::Insert) {
            let event = run.put_event(relation, &bytes[..key_end], None, &bytes[key_end..])?;
            push(home, Edit::Publish, table.space, &[], &event);
        }
        Ok(())
    }
}
