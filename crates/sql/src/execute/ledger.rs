//! Tells a transaction of the additions, draws and searches that make it a ledger, which escrow locks
//! would not keep in order. See [`shardline_transaction::Txn::validate_searches`].

use super::{Flow, Frame, Run};
use crate::catalog::{Oid, Sequence, Table};
use crate::plan::{Footprint, Gather, Plan, Scan};

impl Run {
    /// Performs a plan that is no statement's own, and so has no footprint yet. Returns the count of rows.
    pub async fn perform_unannounced(&self, frame: &Frame<'_>, plan: &Plan) -> Flow<u64> {
        let mut footprint = Footprint::default();
        footprint.add_plan(&self.database(), plan);
        self.plan_statements_draws(&footprint);
        self.perform(frame, plan, true).await
    }

    /// Before a statement runs.
    pub fn plan_statements_draws(&self, footprint: &Footprint) {
        self.plan_draws(footprint);
        self.txn.expect_lookups(&footprint.ledger_use.lookups);
    }

    /// Before a function runs.
    pub fn plan_draws(&self, footprint: &Footprint) {
        let used = &footprint.ledger_use;
        if used.adds {
            self.txn.expect_additions();
        }
        used.written.iter().for_each(|table| self.txn.expect_numbers_in(table.0));
        if used.reads_after_draw() {
            self.txn.expect_reads_after_draws();
        }
    }

    pub(super) fn note_draw(&self, sequence: &Sequence) {
        if sequence.cache == 1 {
            self.txn.note_draw(sequence.id.0);
        }
    }

    pub(super) fn note_scan(&self, scan: &Scan, table: &Table) {
        if self.txn.has_drawn_in_escrow() && scan.searches(table) {
            self.note_search(scan.table);
        }
    }

    /// The partition that a piece is sent to knows nothing of the draws.
    pub(super) fn note_sent_piece(&self, gather: &Gather, piece: &Plan) {
        if self.txn.has_drawn_in_escrow() {
            gather.searched(&self.database(), piece).iter().for_each(|&it| self.note_search(it));
        }
    }

    /// A call from an expression that no statement has announced, as in a change of the schema, may add too.
    pub(super) fn note_sent_work(&self, footprint: &Footprint) {
        self.plan_draws(footprint);
        if self.txn.has_drawn_in_escrow() {
            footprint.ledger_use.searched().for_each(|table| self.note_search(table));
        }
    }

    fn note_search(&self, table: Oid) {
        let schema = &self.database().schema;
        for table in schema.tables.get(&table).into_iter().flat_map(|it| schema.ancestry(it)) {
            self.txn.note_search(table.id.0, |sequence| {
                let owner = schema.sequences.get(&Oid(sequence)).and_then(|it| it.owner);
                let mut defaults = table.columns.iter().filter_map(|it| it.default.as_ref());
                owner.is_some_and(|(owner, _)| owner == table.id)
                    || defaults.any(|it| it.dependencies.iter().any(|on| on.oid() == Oid(sequence)))
            });
        }
    }
}
