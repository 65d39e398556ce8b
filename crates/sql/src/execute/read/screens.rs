//! Tells a block's gateway which rows each of its scans cannot see, so that it does not hold those up.

use std::cell::RefCell;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use shardline_transaction::{ReadExtent, Screen};

use super::sieve::settled;
use crate::catalog::Oid;
use crate::execute::{Frame, Run, nulls};
use crate::job;
use crate::plan::{Evaluator, Expr, Op, Operator, Plan, Scan};

impl Run {
    #[inline]
    pub(crate) fn may_have_screens(&self) -> bool {
        self.is_in_block() && !self.view.unscoped().schema.access.secured.is_empty()
    }

    #[inline]
    fn notes_screens(&self) -> bool {
        self.here.is_none() && self.may_have_screens() && !self.is_on_snapshot()
    }

    /// For a piece that is about to be sent.
    #[inline]
    pub(crate) fn note_screens(&self, frame: &Frame, piece: &Plan) {
        if self.notes_screens() {
            piece.visit_plans(&mut |plan| {
                if let Operator::Scan(scan) = &plan.operator {
                    self.note_screen(frame, scan);
                }
            });
        }
    }

    /// For a function that runs on another partition, perhaps with other rights.
    #[inline]
    pub(crate) fn note_unscreened(&self, tables: &[Oid]) {
        if self.notes_screens() {
            let database = self.database();
            let tables = tables.iter().filter_map(|id| database.schema.tables.get(id));
            tables.for_each(|table| self.txn.note_screen(table.space, None));
        }
    }

    pub(super) fn note_screen(&self, frame: &Frame, scan: &Scan) {
        let relation = self.notes_screens().then(|| self.database().relation(scan.table));
        let Some(Ok(relation)) = relation else { return };
        let (table, mut guards) = (&relation.table, settled(frame, &scan.guards));
        guards.retain(is_quick);
        let (space, is_bounded) = (table.space, scan.low.is_some() || scan.high.is_some());
        // A barrier view's conditions are guards too.
        let schema = &self.view.unscoped().schema;
        let is_secured = schema.ancestry(table).any(|it| schema.access.secured.contains(&it.id));
        if guards.is_empty() || !is_secured {
            return self.txn.note_screen(space, None);
        }
        let extent = match scan.searches(table) {
            false => ReadExtent::Keys,
            true if scan.index.is_some() || !scan.prefix.is_empty() || is_bounded => {
                ReadExtent::Search
            }
            true => ReadExtent::WholeSpace,
        };
        let (digest, context) =
            (FxBuildHasher.hash_one(job::encode(&guards)), RefCell::new(self.context().clone()));
        let hides = move |key: &[u8], row: &[u8]| {
            let test = || {
                let mut values = nulls(relation.width());
                relation.decode(key, row, |_| true, &mut values);
                Evaluator::new(&context, Vec::new()).holds(&guards, &values)
            };
            matches!(shardline_fiber::guard(test), Ok(Ok(false)))
        };
        self.txn.note_screen(space, Some(Screen { digest, hides: Box::new(hides), extent }));
    }
}

/// It is tested outside any job, where nothing can set it aside.
fn is_quick(guard: &Expr) -> bool {
    !guard.contains(&|part| match part {
        Expr::Apply(Op::Quantified { test, .. }, _) => !matches!(**test, Op::Compare(_)),
        Expr::Apply(Op::And | Op::Or | Op::Not | Op::IsNull | Op::IsDistinct, _) => false,
        Expr::Apply(op, _) => !matches!(op, Op::Compare(_) | Op::InSorted | Op::Cast(_)),
        Expr::Variable(_) => true,
        Expr::Constant(_) | Expr::Column(_) => false,
    })
}
