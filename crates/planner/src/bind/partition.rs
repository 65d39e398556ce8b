//! Reading and writing a partitioned table, which is done to its leaves.

use pg_raw_parse::Node;
use shardline_store::Mode;
use shardline_value::{Result, Type};

use super::expression::all_of;
use super::target::Target;
use super::{Binder, Typed};
use crate::cache::Database;
use crate::catalog::{PartitionBound, PartitionLevel, Presence, RangeEnd, Table};
use crate::plan::{
    Action, Comparison, Expr, Leaf, Op, Operator, Plan, Scan, StatementTriggers, Write,
};
use crate::{bail, refuse};

pub const PARTITION_KEY: &str = "partition key expressions";

/// The parts of a partitioned table's key, over its own row.
pub fn partition_key(database: &Database, table: &Table) -> Result<Vec<Typed>> {
    let parts = table.partitioning.iter().flat_map(|partitioning| &partitioning.key);
    parts
        .map(|part| Binder::new(database, Vec::new()).stored(part, Some(table), PARTITION_KEY))
        .collect()
}

/// Whether release 0.2 may have put a table's rows in other partitions than its key now gives.
pub fn has_outdated_key(database: &Database, table: &Table) -> Result<bool> {
    let parts = table.partitioning.iter().flat_map(|partitioning| &partitioning.key);
    Ok(parts.zip(partition_key(database, table)?).any(|(part, it)| part.is_outdated(&it.expr)))
}

/// The bounds of a partition and of its ancestors, with their keys over the row of one of its relatives.
pub fn partition_levels(
    database: &Database,
    table: &Table,
    over: &Table,
) -> Result<Vec<PartitionLevel>> {
    let (schema, mut levels) = (&database.schema, Vec::new());
    for of in schema.ancestry(table).filter_map(|it| it.partition_of.as_ref()) {
        let parent = &schema.tables[&of.parent];
        let columns = parent.columns_in(over);
        let key = partition_key(database, parent)?.into_iter();
        let key = Vec::from_iter(key.map(|part| part.expr.with_columns(|it| moved(&columns, it))));
        let parts = Vec::from_iter((0..key.len()).map(Expr::Column));
        let admits = within(&parts, &of.bound).unwrap_or_else(|| {
            let siblings = schema.partitions_of(parent.id).filter_map(|(_, it)| within(&parts, it));
            Expr::apply(Op::Or, siblings.collect()).negated()
        });
        levels.push(PartitionLevel { key, bound: of.bound.clone(), admits });
    }
    Ok(levels)
}

/// What a row must meet to belong in a partition. `None` for a table that is no partition.
pub fn partition_condition(levels: &[PartitionLevel]) -> Option<Expr> {
    let conditions =
        levels.iter().map(|it| it.admits.clone().with_columns(|part| it.key[part].clone()));
    (!levels.is_empty()).then(|| all_of(conditions.collect()))
}

fn moved(columns: &[(usize, usize)], column: usize) -> Expr {
    columns.iter().find(|(from, _)| *from == column).map_or(Expr::NULL, |&(_, to)| Expr::Column(to))
}

/// `None` for the default partition.
fn within(key: &[Expr], bound: &PartitionBound) -> Option<Expr> {
    let is_null = |part: &Expr| Expr::apply(Op::IsNull, vec![part.clone()]);
    Some(match bound {
        PartitionBound::Default => return None,
        PartitionBound::List(values) => {
            let is = |value: &_| {
                Expr::apply(
                    Op::IsDistinct,
                    vec![key[0].clone(), Expr::Constant(Clone::clone(value))],
                )
            };
            Expr::apply(Op::Or, values.iter().map(|value| is(value).negated()).collect())
        }
        &PartitionBound::Hash { modulus, remainder } => Expr::equal(
            Expr::apply(Op::PartitionHash(modulus), key.to_vec()),
            Expr::constant(i64::from(remainder)),
        ),
        PartitionBound::Range(from, to) => {
            let are_known = key.iter().map(|part| is_null(part).negated());
            all_of(are_known.chain([is_before(key, from).negated(), is_before(key, to)]).collect())
        }
    })
}

fn is_before(key: &[Expr], ends: &[RangeEnd]) -> Expr {
    match (key, ends) {
        ([first, rest @ ..], [RangeEnd::At(value), later @ ..]) => {
            let compare = |how| {
                Expr::apply(Op::Compare(how), vec![first.clone(), Expr::Constant(value.clone())])
            };
            let tie = all_of(vec![compare(Comparison::Equal), is_before(rest, later)]);
            Expr::apply(Op::Or, vec![compare(Comparison::Less), tie])
        }
        _ => Expr::constant(ends.first() == Some(&RangeEnd::Greatest)),
    }
}

impl Binder<'_> {
    /// All the rows of a table, which are its leaves' if it is partitioned.
    pub(super) fn scan(&self, table: &Table, mode: Mode) -> Plan {
        if table.partitioning.is_none() {
            return Scan::whole(table, mode);
        }
        let width = table.columns.len();
        let leaves = self.database.schema.leaves(table.id).map(|leaf| {
            let columns = table.columns_in(leaf);
            Scan::whole(leaf, mode).project((0..width).map(|it| moved(&columns, it)).collect())
        });
        // A balanced tree, so that many partitions do not make a deep plan.
        let mut plans: Vec<Plan> = leaves.collect();
        while plans.len() > 1 {
            let mut rest = plans.into_iter();
            plans = Vec::new();
            while let Some(first) = rest.next() {
                plans.push(match rest.next() {
                    Some(second) => {
                        Plan { operator: Operator::Append, inputs: vec![first, second], width }
                    }
                    None => first,
                });
            }
        }
        plans.pop().unwrap_or_else(|| Scan::whole(table, mode))
    }

    /// One value in a partition's bound.
    pub fn partition_bound(&mut self, node: Node, ty: Type) -> Result<Expr> {
        let (value, _) = self.in_level(|binder| binder.in_clause("partition bound", node))?;
        let value = self.require(value, ty, "a partition's bound")?;
        if value.waits() {
            refuse!("a subquery or a user's function in a partition's bound");
        }
        Ok(value)
    }

    /// Tells a write of a partitioned table how to hand its rows to each leaf.
    pub(super) fn route(&mut self, table: &Table, write: &mut Write) -> Result<()> {
        if write.triggers.has_transition_tables {
            refuse!("a transition table of a partitioned table");
        }
        // The leaves have copies of the row triggers.
        write.triggers = Default::default();
        let database = self.database;
        let mut leaves = Vec::new();
        for leaf in database.schema.leaves(table.id) {
            let columns = table.columns_in(leaf);
            let copy_of = |&index: &usize| {
                let original = table.indexes[index].id;
                match leaf.indexes.iter().position(|it| database.schema.is_copy_of(it.id, original))
                {
                    Some(position) => Ok(position),
                    None => bail!(
                        INVALID_COLUMN_REFERENCE,
                        "partition \"{}\" has no index for ON CONFLICT",
                        leaf.name
                    ),
                }
            };
            let mut later_arbiters: Vec<usize> =
                write.later_arbiters.iter().map(copy_of).collect::<Result<_>>()?;
            let action = match &write.action {
                // As in PostgreSQL, the order is that of the leaf's own indexes.
                Action::Upsert(arbiter) => {
                    later_arbiters.push(copy_of(arbiter)?);
                    later_arbiters.sort_unstable();
                    Action::Upsert(later_arbiters.remove(0))
                }
                Action::InsertOrSkip(_) if write.skips_any_conflict => Action::InsertOrSkip(
                    (0..leaf.indexes.len()).filter(|&it| leaf.indexes[it].is_unique()).collect(),
                ),
                Action::InsertOrSkip(arbiters) => {
                    Action::InsertOrSkip(arbiters.iter().map(copy_of).collect::<Result<_>>()?)
                }
                other => other.clone(),
            };
            let is_assigned = |own: usize| {
                write.assigns_any(&[own]) && table.columns[own].presence == Presence::Visible
            };
            let assigned = columns.iter().filter(|&&(own, _)| is_assigned(own));
            let assignments =
                assigned.map(|&(own, its)| (its, Expr::Column(leaf.columns.len() + own))).collect();
            let moves = match action {
                Action::Update => Some([
                    self.leaf_write(leaf, write, Action::Delete, Vec::new())?,
                    self.leaf_write(leaf, write, Action::Insert, Vec::new())?,
                ]),
                _ => None,
            };
            let condition = partition_condition(&partition_levels(database, leaf, table)?)
                .unwrap_or(Expr::constant(true));
            let write =
                Write { later_arbiters, ..self.leaf_write(leaf, write, action, assignments)? };
            leaves.push(Leaf { condition, columns, write, moves });
        }
        // A row that moves may come from a leaf that has no row ids.
        if let Some(id) = table.row_id().filter(|_| write.action == Action::Update) {
            write.assignments.push((id, self.default_of(&table.columns[id])?));
        }
        write.leaves = Some(leaves);
        Ok(())
    }

    fn leaf_write(
        &mut self,
        leaf: &Table,
        whole: &Write,
        action: Action,
        assignments: Vec<(usize, Expr)>,
    ) -> Result<Write> {
        let (width, returned) = (leaf.columns.len(), (0..leaf.columns.len()).collect());
        let write = Write {
            returned,
            is_shared: true,
            is_merge: whole.is_merge,
            ..Write::new(leaf.id, action, assignments)
        };
        let input = Plan::leaf(Operator::Values(Vec::new()), width);
        // Only the table that a statement names has its statement triggers fired.
        let plan = self.written(
            &Target::of_table(leaf),
            input,
            write,
            &mut StatementTriggers::on(leaf.id),
        )?;
        let Operator::Write(write) = plan.operator else {
            unreachable!("a table's write is an operator")
        };
        Ok(*write)
    }
}
