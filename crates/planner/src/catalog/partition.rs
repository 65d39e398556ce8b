//! Partitioned tables, in PostgreSQL's sense: a parent with no rows of its own, whose children each
//! take some values of its key. It has nothing to do with shards; each child is sharded as any table is.

use serde::{Deserialize, Serialize};
use shardline_value::{Context, Kind, Type, Value, quote_literal};

use super::{Definition, Oid, Schema, Table};
use crate::plan::Expr;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Partitioning {
    pub strategy: Strategy,
    /// Over the parent's row.
    pub key: Vec<Definition>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Strategy {
    List,
    Range,
    Hash,
}

/// The bound of a partition, or of one of its ancestors, made ready for use.
pub struct PartitionLevel {
    /// The parent's key.
    pub key: Vec<Expr>,
    pub bound: PartitionBound,
    /// Whether a key is within the bound, over a row of the key's parts. It is never NULL.
    pub admits: Expr,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PartitionOf {
    pub parent: Oid,
    pub bound: PartitionBound,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum PartitionBound {
    List(Vec<Value>),
    /// From the first, up to but without the second.
    Range(Vec<RangeEnd>, Vec<RangeEnd>),
    Hash {
        modulus: u32,
        remainder: u32,
    },
    /// All that its siblings do not take.
    Default,
}

#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum RangeEnd {
    Least,
    At(Value),
    Greatest,
}

impl Strategy {
    pub fn name(self) -> &'static str {
        match self {
            Strategy::List => "LIST",
            Strategy::Range => "RANGE",
            Strategy::Hash => "HASH",
        }
    }
}

impl Partitioning {
    /// As it follows `PARTITION BY`.
    pub fn sql(&self, schema: &Schema) -> String {
        let key: Vec<_> = self.key.iter().map(|part| part.expression(schema)).collect();
        format!("{} ({})", self.strategy.name(), key.join(", "))
    }
}

impl PartitionBound {
    pub fn overlaps(&self, other: &PartitionBound) -> bool {
        use PartitionBound::*;
        match (self, other) {
            (List(own), List(others)) => own.iter().any(|value| {
                shardline_fiber::step(others.len());
                others.contains(value)
            }),
            (Range(from, to), Range(other_from, other_to)) => from < other_to && other_from < to,
            // One modulus is a factor of the other.
            (Hash { modulus, remainder }, Hash { modulus: other, remainder: its }) => {
                remainder % modulus.min(other) == its % modulus.min(other)
            }
            _ => self == other,
        }
    }

    /// Each with the part of the key that it is for.
    pub fn values_mut(&mut self) -> Vec<(usize, &mut Value)> {
        match self {
            PartitionBound::List(values) => values.iter_mut().map(|value| (0, value)).collect(),
            PartitionBound::Range(from, to) => {
                let ends = [from, to].into_iter().flat_map(|it| it.iter_mut().enumerate());
                let values = ends.filter_map(|(part, end)| match end {
                    RangeEnd::At(value) => Some((part, value)),
                    RangeEnd::Least | RangeEnd::Greatest => None,
                });
                values.collect()
            }
            PartitionBound::Hash { .. } | PartitionBound::Default => Vec::new(),
        }
    }

    pub fn sql(&self, context: &Context) -> String {
        let literal = |value: &Value| match value {
            Value::Null => "NULL".to_owned(),
            Value::Int(0..) | Value::Bool(_) => match value.as_bool() {
                Some(boolean) => boolean.to_string(),
                None => value.to_text(context).to_string(),
            },
            _ => quote_literal(&value.to_text(context)),
        };
        let ends = |ends: &[RangeEnd]| {
            let ends = ends.iter().map(|end| match end {
                RangeEnd::Least => "MINVALUE".to_owned(),
                RangeEnd::At(value) => literal(value),
                RangeEnd::Greatest => "MAXVALUE".to_owned(),
            });
            ends.collect::<Vec<_>>().join(", ")
        };
        match self {
            PartitionBound::List(values) => {
                format!(
                    "FOR VALUES IN ({})",
                    values.iter().map(literal).collect::<Vec<_>>().join(", ")
                )
            }
            PartitionBound::Range(from, to) => {
                format!("FOR VALUES FROM ({}) TO ({})", ends(from), ends(to))
            }
            PartitionBound::Hash { modulus, remainder } => {
                format!("FOR VALUES WITH (modulus {modulus}, remainder {remainder})")
            }
            PartitionBound::Default => "DEFAULT".into(),
        }
    }
}

impl Schema {
    /// Whether its partition key reads a value such as a `regclass`, as earlier releases allowed.
    /// A restore gives the objects other OIDs, so the rows then belong in other partitions.
    pub fn is_routed_by_oids(&self, table: &Table) -> bool {
        let key = table.partitioning.iter().flat_map(|it| &it.key);
        let mut columns = key.flat_map(|part| part.columns_of(table.id));
        columns.any(|it| self.names_objects(table.columns[it].ty))
    }

    /// A table's own children.
    pub fn partitions_of(&self, parent: Oid) -> impl Iterator<Item = (&Table, &PartitionBound)> {
        self.tables.values().filter_map(move |table| {
            table
                .partition_of
                .as_ref()
                .filter(|of| of.parent == parent)
                .map(|of| (table, &of.bound))
        })
    }

    /// A table and all its descendants, each before its children.
    pub fn family(&self, table: Oid) -> Vec<Oid> {
        let (mut family, mut next) = (vec![table], 0);
        while let Some(&parent) = family.get(next) {
            // Each search goes over all tables, so none is made for a leaf.
            if self.tables.get(&parent).is_none_or(|it| it.partitioning.is_some()) {
                family.extend(self.partitions_of(parent).map(|(child, _)| child.id));
            }
            next += 1;
        }
        family
    }

    /// Those of them that hold rows.
    pub fn leaves(&self, table: Oid) -> impl Iterator<Item = &Table> {
        let family = self.family(table).into_iter().filter_map(|id| self.tables.get(&id));
        family.filter(|table| table.partitioning.is_none())
    }

    /// A table, its parent, and so on.
    pub fn ancestry<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = &'a Table> {
        std::iter::successors(Some(table), |it| self.tables.get(&it.partition_of.as_ref()?.parent))
    }

    /// Whether one type is the row of a partition, at any depth, of the table whose row is the other.
    pub fn is_row_of_partition(&self, row: Type, parent: Type) -> bool {
        let table = |ty: Type| {
            self.tables.get(&Oid(ty.user_oid().filter(|_| ty.kind() == Kind::Composite)?))
        };
        let (Some(own), Some(parent)) = (table(row), table(parent)) else { return false };
        self.ancestry(own).skip(1).any(|it| it.id == parent.id)
    }

    /// Whether an index, a constraint or a trigger is a copy of `original`, however indirectly.
    pub fn is_copy_of(&self, copy: Oid, original: Oid) -> bool {
        std::iter::successors(Some(copy), |id| self.inherited.get(id).copied())
            .any(|id| id == original)
    }
}

impl Table {
    /// Pairs each column with the one that stands for it in a relative.
    pub fn columns_in(&self, relative: &Table) -> Vec<(usize, usize)> {
        let named = self
            .visible_columns()
            .filter_map(|(own, it)| Some((own, relative.find_column(&it.name)?)));
        named.chain(self.row_id().zip(relative.row_id())).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::catalog::Space;

    #[test]
    fn a_drop_of_many_partitions_lists_their_family_once() {
        const COUNT: u32 = 100;
        let (root, mut old) = (Oid(COUNT), Schema::default());
        for n in 0..=COUNT {
            let mut table = Table::new(Oid(n), Oid(0), &format!("t{n}"), Space(n));
            if table.id == root {
                table.partitioning = Some(Partitioning { strategy: Strategy::Hash, key: vec![] });
            } else {
                let bound = PartitionBound::Hash { modulus: COUNT, remainder: n };
                table.partition_of = Some(PartitionOf { parent: root, bound });
            }
            old.tables.insert(table.id, table);
        }
        let mut new = old.clone();
        (0..COUNT / 2).for_each(|id| _ = new.tables.remove(&Oid(id)));
        let altered = old.tables_altered_by(&new);
        // Those that stay are altered too. The others are also listed for their own sake.
        assert_eq!(BTreeSet::from_iter(&altered), BTreeSet::from_iter(old.tables.keys()));
        assert!(altered.len() <= 2 * old.tables.len(), "{} were listed", altered.len());
    }
}
