//! A table made ready for use: how its rows and index entries become bytes, and its bound checks.
//!
//! A row is stored under its key columns, and holds the other columns in order. A key column is
//! repeated in the row only if the key's encoding loses something, as it does the scale of `1.50`.
//! An index entry maps the index's columns to the row's key. Where those columns may repeat, the
//! row's key is appended to them as well.

use std::cell::RefCell;
use std::collections::BTreeSet;

use shardline_value::{Result, Type, Value, key, row};

use super::Database;
use crate::bind;
use crate::catalog::{Check, Definition, Index, Oid, Operation, PartitionLevel, Presence, Table};
use crate::plan::{Evaluator, Expr, Scan};

/// A row's values by column, which need not lie side by side.
pub trait Columns: std::ops::Index<usize, Output = Value> {}

impl<T: std::ops::Index<usize, Output = Value> + ?Sized> Columns for T {}

pub struct Relation {
    pub table: Table,
    /// The columns in a stored row, in order.
    pub stored: Vec<usize>,
    /// Each column's, and whether that has been dropped. The columns themselves lie several cache lines apart.
    pub(crate) types: Vec<(Type, bool)>,
    /// The conditions of `table.checks`. A partition's bound is among them here, without a name.
    pub checks: Vec<Expr>,
    /// Those that call a function, by their positions. They may wait, so `checks` has only `true` for them.
    pub calling_checks: Vec<(usize, Expr)>,
    /// The generated columns and the hidden columns of indexes, each with what it must equal.
    pub derived: Vec<(usize, Expr)>,
    /// Those in which release 0.2 may have stored values that their expressions no longer give.
    pub outdated: Vec<usize>,
    /// If it has such columns and many rows: hashes of the keys that a write must take care over.
    pub suspect_keys: RefCell<Option<BTreeSet<u64>>>,
    /// The columns that hold the labels of enums, each with what gives it today's.
    pub labeled: Vec<(usize, Expr)>,
    pub not_null: Vec<usize>,
    /// The bounds that its rows are known to be within.
    pub partition_levels: Vec<PartitionLevel>,
    /// The partitions that hold its rows, if it is partitioned.
    pub leaves: Vec<Oid>,
    /// Whether release 0.2 may have put some rows in the wrong ones.
    pub may_have_misplaced_rows: bool,
    /// The writes that go to the change feed.
    pub published: Vec<Operation>,
    /// The columns that this node has added to under escrow locks.
    pub escrowed: RefCell<Vec<usize>>,
}

impl Relation {
    pub fn new(database: &Database, table: &Table) -> Result<Relation> {
        let positions = 0..table.columns.len();
        let is_stored = |&column: &usize| {
            !table.key.contains(&column) || !key::is_lossless(table.columns[column].ty)
        };
        let checks =
            table.checks.iter().map(|check| bind::check(database, table, &check.condition));
        let mut derived = Vec::new();
        let is_unused = |position: &usize| {
            table.columns[*position].is_derived()
                && table.unused_indexes.iter().any(|index| index.columns.contains(position))
        };
        for position in positions.clone().filter(|position| !is_unused(position)) {
            derived.extend(bind::derived(database, table, position)?.map(|it| (position, it.expr)));
        }
        // An index may use a generated column, and its expressions are needed only if its condition holds.
        derived.sort_by_key(|&(position, _)| match table.columns[position].presence {
            Presence::Visible => 0,
            Presence::Condition | Presence::Predicate => 1,
            _ => 2,
        });
        let (mut checks, mut with_bound) = (checks.collect::<Result<Vec<_>>>()?, table.clone());
        let mut partition_levels = bind::partition_levels(database, table, table)?;
        if let Some(bound) = bind::partition_condition(&partition_levels) {
            let (name, condition, columns) =
                (String::new(), Definition::default(), bound.columns());
            with_bound.checks.push(Check {
                id: table.id,
                name,
                condition,
                is_valid: true,
                columns,
            });
            checks.push(bound);
        }
        let mut parents = database.schema.ancestry(table).skip(1);
        partition_levels.retain(|level| {
            let parts =
                parents.next().into_iter().flat_map(|it| &it.partitioning).flat_map(|it| &it.key);
            !parts.zip(&level.key).any(|(part, expr)| part.is_outdated(expr))
        });
        let outdated = derived.iter().filter(|(column, expr)| {
            table.columns[*column].derivation.as_ref().is_some_and(|it| it.is_outdated(expr))
        });
        let calling = checks.iter_mut().enumerate().filter(|(_, check)| check.waits());
        let calling_checks = calling
            .map(|(at, check)| (at, std::mem::replace(check, Expr::constant(true))))
            .collect();
        let labeled = table.visible_columns().filter_map(|(position, column)| {
            let read = database.schema.relabeling(column.ty)?;
            Some((position, Expr::Apply(read, vec![Expr::Column(position)])))
        });
        let mut may_have_misplaced_rows = false;
        if table.partitioning.is_some() {
            let below = database.schema.family(table.id).into_iter().skip(1);
            let below = below.map(|id| &database.schema.tables[&id]);
            for relative in database.schema.ancestry(table).chain(below) {
                may_have_misplaced_rows |= bind::has_outdated_key(database, relative)?;
            }
        }
        Ok(Relation {
            may_have_misplaced_rows,
            outdated: outdated.map(|it| it.0).collect(),
            suspect_keys: RefCell::default(),
            labeled: labeled.collect(),
            calling_checks,
            partition_levels,
            leaves: match table.partitioning {
                Some(_) => database.schema.leaves(table.id).map(|leaf| leaf.id).collect(),
                None => Vec::new(),
            },
            derived,
            types: Vec::from_iter(
                table.columns.iter().map(|it| (it.ty, it.presence == Presence::Dropped)),
            ),
            table: with_bound,
            stored: positions.clone().filter(is_stored).collect(),
            checks,
            not_null: positions.filter(|&column| table.columns[column].not_null).collect(),
            published: database.schema.published_operations(table),
            escrowed: RefCell::default(),
        })
    }

    pub fn width(&self) -> usize {
        self.table.columns.len()
    }

    pub fn is_counter(&self, column: usize) -> bool {
        self.table.is_counter(column)
    }

    pub fn reads_counters(&self, scan: &Scan) -> bool {
        scan.wanted_columns().any(|column| self.is_counter(column))
    }

    /// A column, or what it is derived as.
    pub fn value_of(&self, column: usize) -> Expr {
        let derived = self.derived.iter().find(|(position, _)| *position == column);
        let derived = derived.filter(|_| self.table.columns[column].is_derived());
        derived.map_or(Expr::Column(column), |(_, expr)| expr.clone())
    }

    /// For an expression of a partial index, the column for the index's `WHERE`. In the rows that
    /// fail it, the expression is not worked out.
    pub fn condition_of(&self, column: usize) -> Option<usize> {
        self.table.columns[column].index_expression()?;
        let index = self.table.indexes.iter().find(|index| index.columns.contains(&column))?;
        self.table.index_parts(index).1.filter(|&condition| condition != column)
    }

    /// Whether release 0.2 may have stored values in a derived column that its expression no longer gives.
    pub fn may_be_stale(&self, column: usize) -> bool {
        !self.outdated.is_empty()
            && [Some(column), self.condition_of(column)]
                .iter()
                .flatten()
                .any(|it| self.outdated.contains(it))
    }

    /// Whether the two releases may file a row under different entries. If so, release 0.2 may also
    /// have left behind entries that are no row's.
    pub fn is_outdated(&self, index: &Index) -> bool {
        // An expression may use a generated column.
        let uses_stale = |it| self.value_of(it).columns().iter().any(|&it| self.may_be_stale(it));
        !self.outdated.is_empty()
            && index.columns.iter().any(|&it| self.may_be_stale(it) || uses_stale(it))
    }

    /// The conjuncts of the `WHERE` that a hidden column stands for.
    pub fn predicate(&self, condition: usize) -> Vec<Expr> {
        match self.value_of(condition) {
            Expr::Apply(_, mut sides) => sides.remove(0).into_conjuncts(),
            _ => Vec::new(),
        }
    }

    /// A label is stored with its name, so one that was read before it was renamed must not be.
    pub fn relabel(&self, frame: &Evaluator, values: &mut [Value]) -> Result<()> {
        for (column, current) in &self.labeled {
            values[*column] = frame.eval(current, values)?;
        }
        Ok(())
    }

    /// Completes a row that is about to be written.
    pub fn derive(&self, frame: &Evaluator, values: &mut [Value]) -> Result<()> {
        self.derive_except(frame, values, |_| false)
    }

    /// The indexes whose hidden columns may not have been filled in for every row.
    pub fn unfinished_indexes(&self) -> impl Iterator<Item = &Index> {
        let is_hidden = |&column: &usize| self.table.columns[column].is_derived();
        self.table.indexes.iter().filter(move |it| !it.is_valid && it.columns.iter().any(is_hidden))
    }

    /// Their hidden columns, for those whose entry an update gives no reason to move. To fill these
    /// in would be to do the build's work, and to get its errors.
    pub fn left_to_builds(&self, old: &[Value], new: &[Value]) -> Vec<usize> {
        let stays = |index: &&Index| {
            index
                .columns
                .iter()
                .chain(&self.table.key)
                .all(|&it| self.has_same_inputs(it, old, new))
        };
        let columns = self.unfinished_indexes().filter(stays).flat_map(|it| &it.columns);
        columns.copied().filter(|&it| self.table.columns[it].is_derived()).collect()
    }

    fn has_same_inputs(&self, column: usize, old: &[Value], new: &[Value]) -> bool {
        match self.derived.iter().find(|it| it.0 == column) {
            Some((_, expr)) => expr.uses_only(|it| self.has_same_inputs(it, old, new)),
            None => old[column].is_identical(&new[column]),
        }
    }

    pub fn derive_except(
        &self,
        frame: &Evaluator,
        values: &mut [Value],
        is_given: impl Fn(usize) -> bool,
    ) -> Result<()> {
        self.relabel(frame, values)?;
        self.fill_in(frame, &self.derived, values, is_given)
    }

    /// Works out some of the derived columns, in order.
    pub fn fill_in(
        &self,
        frame: &Evaluator,
        derived: &[(usize, Expr)],
        values: &mut [Value],
        is_given: impl Fn(usize) -> bool,
    ) -> Result<()> {
        for (column, expr) in derived.iter().filter(|it| !is_given(it.0)) {
            let is_excluded = self.condition_of(*column).is_some_and(|it| values[it].is_null());
            values[*column] = if is_excluded { Value::Null } else { frame.eval(expr, values)? };
        }
        Ok(())
    }

    /// A key is decoded by its column's type. If a bug has given a value another, this statement
    /// fails, and not every later one that reads the row.
    #[inline]
    fn encode_key(&self, values: &(impl Columns + ?Sized), column: usize, bytes: &mut Vec<u8>) {
        let (start, ty) = (bytes.len(), self.types[column].0);
        let value = &values[column];
        key::encode(value, bytes);
        let is_plainly_right = match value {
            Value::Int(_) => ty.is_integer(),
            Value::TimestampTz(_) | Value::Uuid(_) | Value::Date(_) => value.is_of(ty),
            _ => false,
        };
        if !is_plainly_right {
            let mut encoded = &bytes[start..];
            key::skip(&mut encoded, ty);
            assert!(encoded.is_empty(), "a value of a key is not of its column's type");
        }
    }

    pub fn append_key(&self, values: &(impl Columns + ?Sized), bytes: &mut Vec<u8>) {
        self.table.key.iter().for_each(|&column| self.encode_key(values, column, bytes));
    }

    pub fn key(&self, values: &[Value]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(32);
        self.append_key(values, &mut bytes);
        bytes
    }

    pub fn append_row(&self, values: &(impl Columns + ?Sized), bytes: &mut Vec<u8>) {
        for &column in &self.stored {
            match self.types[column] {
                (_, true) => row::push(&Value::Null, bytes),
                (_, false) => self.encode_value(&values[column], column, bytes),
            }
        }
    }

    /// As for a key, a value of another type must not outlast its statement.
    #[inline(always)]
    fn encode_value(&self, value: &Value, column: usize, bytes: &mut Vec<u8>) {
        assert!(value.is_of(self.types[column].0), "a value is not of its column's type");
        row::push(value, bytes);
    }

    /// Appends a stored row with some of its columns replaced, without decoding the others.
    #[inline]
    pub fn append_changed<'v>(
        &self,
        old: &[u8],
        changed: impl Fn(usize) -> Option<&'v Value>,
        bytes: &mut Vec<u8>,
    ) {
        let (mut reader, mut uncopied) = (row::Reader::new(old), old);
        for &column in &self.stored {
            let unchanged = uncopied.len() - reader.rest().len();
            let (is_present, value) = (reader.next_raw().is_some(), changed(column));
            if is_present && value.is_none() {
                continue;
            } else if unchanged > 0 {
                bytes.extend_from_slice(&uncopied[..unchanged]);
            }
            uncopied = reader.rest();
            match value {
                Some(value) => self.encode_value(value, column, bytes),
                None => row::push(&self.table.columns[column].missing, bytes),
            }
        }
        bytes.extend_from_slice(&uncopied[..uncopied.len() - reader.rest().len()]);
    }

    /// A stored row with NULL in its dropped columns, unless it has that already.
    pub fn without_dropped(&self, old: &[u8]) -> Option<Vec<u8>> {
        let columns = || {
            let mut reader = row::Reader::new(old);
            self.stored.iter().map_while(move |&it| Some((self.types[it].1, reader.next_raw()?)))
        };
        columns().find(|&(is_dropped, value)| is_dropped && value != row::RAW_NULL)?;
        let values = columns().map(|(is_dropped, it)| if is_dropped { row::RAW_NULL } else { it });
        Some(Vec::from_iter(values).concat())
    }

    /// Fills in the columns that are `wanted`, and leaves the other values as they are.
    pub fn decode(
        &self,
        key: &[u8],
        row: &[u8],
        wanted: impl Fn(usize) -> bool,
        values: &mut [Value],
    ) {
        self.decode_key(key, &wanted, values);
        self.decode_stored(row, self.stored_among(wanted), values);
    }

    /// The same for the key's columns alone.
    pub fn decode_key(&self, mut key: &[u8], wanted: impl Fn(usize) -> bool, values: &mut [Value]) {
        let columns = &self.table.columns;
        let needed =
            self.table.key.iter().rposition(|&column| wanted(column)).map_or(0, |last| last + 1);
        for &column in &self.table.key[..needed] {
            match wanted(column) {
                true => values[column] = key::decode(&mut key, columns[column].ty),
                false => key::skip(&mut key, columns[column].ty),
            }
        }
    }

    /// The wanted columns that a stored row has, each after its position there.
    pub fn stored_among(
        &self,
        wanted: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = (usize, usize)> {
        self.stored.iter().copied().enumerate().filter(move |&(_, column)| wanted(column))
    }

    /// Fills in those.
    #[inline(always)]
    pub fn decode_stored(
        &self,
        row: &[u8],
        columns: impl Iterator<Item = (usize, usize)>,
        values: &mut [Value],
    ) {
        let (mut reader, mut next) = (row::Reader::new(row), 0);
        for (position, column) in columns {
            if !reader.read_into(position - next, &mut values[column]) {
                values[column] = self.table.columns[column].missing.clone();
            }
            next = position + 1;
        }
    }

    pub fn decode_whole(&self, key: &[u8], row: &[u8]) -> Vec<Value> {
        let mut values = vec![Value::Null; self.width()];
        self.decode(key, row, |_| true, &mut values);
        values
    }

    /// Whether no other row may have this row's values in the index. NULLs do not usually clash.
    pub fn must_be_unique(index: &Index, values: &(impl Columns + ?Sized)) -> bool {
        index.is_unique()
            && index.columns[index.clashing_nulls..].iter().all(|&column| !values[column].is_null())
    }

    /// The start of the keys of all the entries that have this row's values.
    pub fn index_prefix(&self, index: &Index, values: &[Value]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(32);
        index.columns.iter().for_each(|&column| self.encode_key(values, column, &mut bytes));
        bytes
    }

    /// The start of the keys of an inverted index's entries for a term of one of its columns.
    pub fn term_prefix(element: usize, term: i64) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(32);
        key::encode(&Value::Int(term.wrapping_add(element as i64)), &mut bytes);
        bytes
    }

    /// The keys of a row's entries in an inverted index.
    pub fn inverted_keys(&self, index: &Index, values: &[Value]) -> Result<BTreeSet<Vec<u8>>> {
        let (mut keys, own) = (BTreeSet::new(), self.key(values));
        let columns = index.columns.iter().filter(|_| self.table.has_entry(index, values));
        for (element, &column) in columns.enumerate() {
            for term in shardline_value::terms(&values[column])? {
                shardline_fiber::step(shardline_fiber::ITEM_STEPS + own.len());
                keys.insert([&Relation::term_prefix(element, term)[..], &own].concat());
            }
        }
        Ok(keys)
    }

    pub fn index_key(&self, index: &Index, values: &[Value]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(32);
        self.append_index_key(index, values, &mut bytes);
        bytes
    }

    pub fn append_index_key(
        &self,
        index: &Index,
        values: &(impl Columns + ?Sized),
        bytes: &mut Vec<u8>,
    ) {
        assert!(!index.is_inverted(), "a row has several entries there");
        index.columns.iter().for_each(|&column| self.encode_key(values, column, bytes));
        if !Relation::must_be_unique(index, values) {
            self.append_key(values, bytes);
        }
    }
}
