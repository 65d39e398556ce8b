//! A second way to read a join's narrowed side, for when its keys turn out to have very many matches.
//!
//! The coordinator fetches each row that a global index leads to, even if all it wants is their groups.
//! Without the index, each partition scans for the same keys and groups its own rows.

use super::{Operator, Plan, Scan};
use crate::cache::Database;

/// Adds it as a fourth input to the joins that could gain by it.
pub fn add_scans(database: &Database, plan: &mut Plan) {
    plan.inputs.iter_mut().for_each(|input| add_scans(database, input));
    let (Operator::Join(_), [_, _, narrowed]) = (&plan.operator, &plan.inputs[..]) else { return };
    let is_fetched = |scan: &Scan| {
        let table = &database.schema.tables[&scan.table];
        scan.is_driven_by_coordinator(table) && !table.is_reference()
    };
    let groups = |it: &Plan| matches!(it.operator, Operator::Aggregate(_) | Operator::Distinct(_));
    let fetches = |it: &Plan| matches!(&it.operator, Operator::Scan(scan) if is_fetched(scan));
    // An order or a further join may rely on the index.
    let needs_index = |it: &Plan| match &it.operator {
        Operator::Scan(scan) => scan.limit.is_some() || scan.locks_explicitly(),
        other => matches!(other, Operator::Order(_) | Operator::Join(_)),
    };
    if narrowed.contains(&|it| groups(it) && it.contains(&fetches))
        && !narrowed.contains(&needs_index)
    {
        let mut scanned = narrowed.clone();
        drop_indexes(database, &mut scanned, &is_fetched);
        plan.inputs.push(scanned);
    }
}

fn drop_indexes(database: &Database, plan: &mut Plan, is_fetched: &dyn Fn(&Scan) -> bool) {
    if let Operator::Scan(scan) = &mut plan.operator
        && is_fetched(scan)
    {
        **scan = scan.without_index(&database.schema.tables[&scan.table]);
    }
    plan.inputs.iter_mut().for_each(|input| drop_indexes(database, input, is_fetched));
}
