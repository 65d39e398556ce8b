//! Chooses the partition that coordinates a one-shot transaction.

use std::cell::RefCell;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use shardline_fiber::guard;
use shardline_transaction::{Catalog, PartitionId, PartitionMap};
use shardline_value::{Context, Value, key};

use super::SqlEngine;
use crate::Script;
use crate::bind::Planned;
use crate::catalog::Oid;
use crate::execute::Frame;
use crate::plan::{Expr, Routing, Stake};
use crate::script::Entry;

/// Where a whole transaction is best run.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Coordinator {
    /// With a hash of the first row that it needs there, as far as that is known, and that row's table.
    /// A row that it only reads has none: a queue there would hold up transactions that do not conflict.
    Partition(PartitionId, Option<u64>, Option<Oid>),
    Any,
    /// It may need its session. Anywhere else it would be run in vain, and skip serial numbers.
    Gateway,
}

impl Coordinator {
    pub fn first_row(self) -> Option<u64> {
        if let Coordinator::Partition(_, row, _) = self { row } else { None }
    }

    pub fn partition(self) -> Option<PartitionId> {
        if let Coordinator::Partition(partition, ..) = self { Some(partition) } else { None }
    }
}

impl SqlEngine {
    /// The partition of the first row that a script must wait for, or else of one that it writes.
    /// The catalog may be stale.
    pub fn coordinator(
        &self,
        catalog: &Catalog,
        map: PartitionMap,
        script: &Script,
    ) -> Coordinator {
        let found = guard(|| self.find_coordinator(catalog, map, script));
        found.ok().flatten().unwrap_or(Coordinator::Any)
    }

    fn find_coordinator(
        &self,
        catalog: &Catalog,
        map: PartitionMap,
        script: &Script,
    ) -> Option<Coordinator> {
        let database = self.database_for(catalog, &script.session.settings).ok()?;
        let mut best: Option<(Stake, Coordinator)> = None;
        // A wait for a turn is no wait for a lock, so no such limit would end it.
        let mut limits_waits = false;
        for entry in &script.entries {
            let Entry::Statement { query, values, .. } = entry else { continue };
            let Ok(planned) = database.plan(&query.source.key) else { break };
            let names_timeout =
                |it: &Value| it.as_str().is_some_and(|it| it.eq_ignore_ascii_case("lock_timeout"));
            limits_waits |= planned.footprint.limits_waits
                || planned.footprint.changes_settings && values.iter().any(names_timeout);
            if planned.footprint.needs_session {
                return Some(Coordinator::Gateway);
            }
            let is_better = |it: &&Routing| best.is_none_or(|(stake, _)| it.stake < stake);
            if let Some(Routing { stake, place, table, parts, only_reads }) =
                planned.routing.as_ref().filter(is_better)
            {
                let hash_of = |expr: &Expr| match expr {
                    Expr::Variable(slot) if let Some(value) = planned.argument(values, *slot) => {
                        Some(key::distribution_hash(value))
                    }
                    _ => hash_of_any(expr, (&planned, values), &script.session.context),
                };
                let (hash, stake, table) = (hash_of(place)?, *stake, *table);
                let parts = parts.iter().filter_map(hash_of);
                let row = parts.fold(FxBuildHasher.hash_one((hash, table)), |row, part| {
                    FxBuildHasher.hash_one((row, part))
                });
                let row = (!only_reads && !limits_waits).then_some(row);
                best = Some((stake, Coordinator::Partition(map.partition_of(hash), row, table)));
            }
        }
        best.map(|(_, coordinator)| coordinator)
    }
}

/// The distribution hash of an expression over a statement's parameters.
fn hash_of_any(
    expr: &Expr,
    (planned, values): (&Planned, &[Value]),
    context: &Context,
) -> Option<u64> {
    if let &Expr::Variable(slot) = expr
        && let Some(value) = planned.read_argument(values, slot, context)
    {
        return Some(key::distribution_hash(&value));
    }
    let arguments = planned.arguments(values.to_vec(), context).ok()?;
    let context = RefCell::new(context.clone());
    let value = Frame::new(&context, arguments).eval(expr, &[]).ok()?;
    Some(key::distribution_hash(&value))
}
