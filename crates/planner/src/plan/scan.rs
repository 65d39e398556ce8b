//! Reading a table: which keys its conditions name, in the table's own order or in an index's.

use serde::{Deserialize, Serialize};
use shardline_store::{Mode, Space};

use super::partial::meets_predicate;
use super::{Bound, Comparison, Expr, Op, Operator, Plan, Route, SortKey, ValueRange, implies};
use crate::cache::Relation;
use crate::catalog::{BucketWidth, Oid, Table};

/// The cost of reading a whole table, beside 0 for one key.
const WHOLE_TABLE: usize = 1000;

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Scan {
    pub table: Oid,
    /// Which of the table's indexes the keys belong to, if not to the table itself.
    pub index: Option<usize>,
    /// The values of the key's first columns.
    pub prefix: Vec<KeyPart>,
    /// Bounds on the column after the prefix, and whether each is inclusive.
    pub low: Option<Bound>,
    pub high: Option<Bound>,
    /// The number of the only partition to read, if not all that the conditions allow.
    pub partition: Option<Expr>,
    /// All the conditions but those that the prefix's leading [`KeyPart::Is`] stand for.
    pub conditions: Vec<Expr>,
    pub mode: Mode,
    pub wait: Wait,
    pub intent: Intent,
    pub is_backward: bool,
    /// How many rows it will probably be stopped after, so that it locks no further at first.
    pub limit: Option<Expr>,
    /// The columns that anyone reads. The others are left NULL.
    pub wanted: Vec<bool>,
    /// Only the binder needs it. See `bind::recheck`.
    #[serde(skip)]
    pub clause: Option<Clause>,
    /// The conditions from beneath a barrier, which stay first whichever key is chosen. Only the planner needs them.
    #[serde(skip)]
    pub guards: Vec<Expr>,
}

/// Which query's locking clause reaches a scan, as PostgreSQL plans it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Clause {
    Own,
    Subquery,
}

/// When PostgreSQL locks the rows that a subquery's clause reaches.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pace {
    /// Each as its result is fetched.
    AtItsFetch,
    /// All at the first fetch, for a sort.
    AtFirstFetch,
    /// That depends on its plan. It is no later than the fetch of a row's first result.
    ByFirstResult,
    /// The same, but a row that comes again has been locked again, since nothing above repeats it.
    ByEachResult,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum KeyPart {
    Is(Expr),
    /// Any element of an array.
    In(Expr),
}

/// What to do about a row that another transaction has locked.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Wait {
    Block,
    /// `NOWAIT`.
    Fail,
    /// `SKIP LOCKED`. The scan locks nothing, and yields one more column for a `LockRows` above it.
    Skip,
}

/// What else the transaction does, where that bears on how a shared read of one row is locked.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Intent {
    /// It need not hold up additions to the columns that it does not read.
    Read,
    /// It has asked to hold up every change, by `FOR SHARE`.
    Share,
    /// It is going to write the row, so it locks it exclusively now. `FOR UPDATE` says so too.
    Write,
    /// `FOR KEY SHARE`. It locks only the key, unless it reads more. Since cluster version 4.
    KeyShare,
    /// It is for `LOCK TABLE`, whose `NOWAIT` fails on a plain reader too. Since cluster version 4.
    Table,
}

impl Scan {
    /// A plan that reads all of a table.
    pub fn whole(table: &Table, mode: Mode) -> Plan {
        Plan::leaf(Operator::Scan(Box::new(Scan::of_table(table, mode))), table.columns.len())
    }

    pub fn of_table(table: &Table, mode: Mode) -> Scan {
        Scan {
            table: table.id,
            index: None,
            prefix: Vec::new(),
            low: None,
            high: None,
            partition: None,
            conditions: Vec::new(),
            mode,
            wait: Wait::Block,
            intent: Intent::Read,
            is_backward: false,
            limit: None,
            wanted: vec![true; table.columns.len()],
            clause: None,
            guards: Vec::new(),
        }
    }

    /// The lock that a locking clause takes on each row that it yields. The scan of an `UPDATE` or a
    /// `DELETE` has none: a join may yet reject its rows, and those that are written count anyway.
    pub fn declared_lock(&self) -> Option<Mode> {
        match self.intent {
            Intent::Read | Intent::Table => None,
            _ if self.mode != Mode::Shared => Some(self.mode),
            Intent::Share => Some(Mode::Shared),
            Intent::KeyShare => Some(Mode::Exists),
            Intent::Write => None,
        }
    }

    /// The same, if its own partition must be told. An exclusive lock on one key is a row lock as it is.
    pub fn lock_to_declare(&self, table: &Table) -> Option<Mode> {
        let declared = self.declared_lock().filter(|it| it.is_read() || !self.is_point(table));
        declared.filter(|_| self.index.is_none() && !table.is_reference())
    }

    /// Whether it is for a locking clause or a write, or has a clause about others' locks.
    pub fn locks_explicitly(&self) -> bool {
        self.mode != Mode::Shared || self.wait != Wait::Block || self.declared_lock().is_some()
    }

    /// Whether it is `FOR KEY SHARE`, and reads nothing that an update could change.
    pub fn needs_only_key(&self, relation: &Relation) -> bool {
        (self.mode, self.intent) == (Mode::Shared, Intent::KeyShare)
            && !relation.stored.iter().any(|&column| self.wanted[column])
    }

    pub fn key_columns<'a>(&self, table: &'a Table) -> &'a [usize] {
        self.index.map_or(&table.key, |index| &table.indexes[index].columns)
    }

    pub fn space(&self, table: &Table) -> Space {
        self.index.and_then(|index| table.indexes[index].space).unwrap_or(table.space)
    }

    pub fn wanted_columns(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.wanted.len()).filter(|&column| self.wanted[column])
    }

    /// Whether it names one key of the table itself.
    pub fn is_point(&self, table: &Table) -> bool {
        self.index.is_none() && self.prefix.len() == table.key.len() && self.has_one_prefix()
    }

    /// Whether it names whole keys of the table itself, few enough to be taken one by one.
    pub fn lists_keys(&self, table: &Table) -> bool {
        let lists = self.prefix.iter().filter(|part| matches!(part, KeyPart::In(_))).count();
        self.index.is_none() && self.prefix.len() == table.key.len() && lists <= 1
    }

    /// Whether it names one key of a unique index that lies apart from the rows.
    pub fn is_distant_point(&self, table: &Table) -> bool {
        self.index.map(|index| &table.indexes[index]).is_some_and(|index| {
            let is_whole = self.prefix.len() == index.columns.len() && self.has_one_prefix();
            is_whole && index.is_unique() && !table.is_beside_rows(index)
        })
    }

    /// Whether its coordinator reads the entries, and then fetches the rows. A locking clause does so
    /// through a local index too: it then locks rows in their order, and none beyond its `LIMIT`.
    pub fn is_driven_by_coordinator(&self, table: &Table) -> bool {
        let Some(index) = self.index.map(|index| &table.indexes[index]) else { return false };
        let scatters = |column| self.route_by(table, column) == Route::All;
        !table.is_beside_rows(index)
            || index.is_local()
                && !index.is_inverted()
                && self.wait != Wait::Skip
                && self.declared_lock().is_some()
                && table.distribution_column().is_some_and(scatters)
    }

    /// Whether every entry in its range of an index leads to a row that meets its conditions.
    pub fn rejects_no_entry(&self, table: &Table) -> bool {
        let Some(index) = self.index.map(|index| &table.indexes[index]) else { return false };
        let is_bound = |condition: &Expr| {
            let Some(column) = self.next_column(table) else { return false };
            let (low, high) = find_bounds(std::slice::from_ref(condition), &Expr::Column(column));
            condition.readings().any(|(side, ..)| side.as_column() == Some(column))
                && (low.is_some() && low == self.low && table.columns[column].not_null
                    || high.is_some() && high == self.high)
        };
        let predicate = table.predicate_column(index).map(Expr::Column);
        !index.is_inverted()
            && self.conditions.iter().all(|it| Some(it) == predicate.as_ref() || is_bound(it))
    }

    /// Whether it finds rows otherwise than by whole unique keys.
    pub fn searches(&self, table: &Table) -> bool {
        match self.index.map(|index| &table.indexes[index]) {
            Some(index) => !index.is_unique() || self.prefix.len() < index.columns.len(),
            None => !self.lists_keys(table),
        }
    }

    pub(super) fn has_one_prefix(&self) -> bool {
        self.prefix.iter().all(|part| matches!(part, KeyPart::Is(_)))
    }

    /// Adds movable conditions, and chooses the key again.
    pub fn restrict(&mut self, relation: &Relation, added: Vec<Expr>) {
        let table = &relation.table;
        let mut conditions = self.all_conditions(table);
        conditions.extend(added);
        let best = self.candidates(relation, conditions).min_by_key(|scan| scan.cost(table));
        if let Some(best) = best {
            *self = best;
        }
    }

    /// For a scan under a `LIMIT`: chooses a key that has the order, if that reads no more rows than it must.
    pub fn prefer_order(&mut self, relation: &Relation, keys: &[SortKey]) {
        let table = &relation.table;
        let has_order = |scan: &Scan| scan.clone().try_order(table, keys, true);
        let is_as_good = |scan: &Scan| match scan.prefix.is_empty() {
            // An open range of an index may hold most of the table, which would all be fetched and sorted.
            true if scan.index.is_none() => {
                // A queue's partial index on the table's key was made for this order.
                let is_for_order = self.key_columns(table).first() == table.key.first();
                self.prefix.is_empty()
                    && !is_for_order
                    && (self.bounds(table) < 2 || scan.bounds(table) > 0)
            }
            // Rows that fail another condition would be fetched one by one, perhaps all of them.
            true => {
                let first = scan.key_columns(table)[0];
                let is_bound = |(side, comparison, value): (&Expr, _, &Expr)| {
                    side.as_column() == Some(first)
                        && comparison != Comparison::NotEqual
                        && value.is_steady()
                };
                let index = scan.index.map(|index| &table.indexes[index]);
                let predicate = index.and_then(|index| table.predicate_column(index));
                let is_met = |it: &Expr| {
                    it.readings().any(is_bound)
                        || *it == Expr::Apply(Op::IsNull, vec![Expr::Column(first)]).negated()
                        || predicate.is_some_and(|column| {
                            scan.conditions.contains(&Expr::Column(column))
                                || implies(&relation.predicate(column), std::slice::from_ref(it))
                        })
                };
                // Those of a local index are at hand, so that is no worse than a full scan.
                let is_cheap = self.cost(table) == WHOLE_TABLE
                    && index.is_some_and(|it| it.is_local())
                    && !scan.is_driven_by_coordinator(table);
                self.prefix.is_empty() && (is_cheap || scan.conditions.iter().all(is_met))
            }
            false => scan.cost(table) <= self.cost(table) + 1,
        };
        let found = (!has_order(self)).then(|| {
            self.candidates(relation, self.all_conditions(table))
                .find(|it| is_as_good(it) && has_order(it))
        });
        if let Some(found) = found.flatten() {
            *self = found;
        }
    }

    fn candidates(&self, relation: &Relation, conditions: Vec<Expr>) -> impl Iterator<Item = Scan> {
        let table = &relation.table;
        let indexes = table.indexes.iter().enumerate().filter(|(_, index)| {
            index.space.is_some()
                && index.is_valid
                && self.partition.is_none()
                && !relation.is_outdated(index)
                && table
                    .predicate_column(index)
                    .is_none_or(|it| meets_predicate(relation, &conditions, it))
        });
        let keys = [None].into_iter().chain(Vec::from_iter(indexes.map(|(at, _)| Some(at))));
        keys.map(move |index| self.by(table, index, conditions.clone())).filter(|scan| {
            !scan.is_inverted(table)
                || !table.is_reference() && !scan.containments(table).is_empty()
        })
    }

    /// The same rows in no order, by the table's own key.
    pub fn without_index(&self, table: &Table) -> Scan {
        let mut scan = self.by(table, None, self.all_conditions(table));
        scan.conditions.iter().flat_map(Expr::columns).for_each(|it| scan.wanted[it] = true);
        scan
    }

    pub fn all_conditions(&self, table: &Table) -> Vec<Expr> {
        let parts = self.key_columns(table).iter().zip(&self.prefix);
        let named = parts.map_while(|(&column, part)| match part {
            KeyPart::Is(value) => Some(Expr::equal(Expr::Column(column), value.clone())),
            KeyPart::In(_) => None,
        });
        let mut conditions = Vec::from_iter(named.chain(self.conditions.iter().cloned()));
        // A key's equality has its column on the left, however it was written.
        let is_same =
            |a: &Expr, b: &Expr| a == b || a.readings().any(|it| b.readings().next() == Some(it));
        conditions.sort_by_key(|condition| {
            self.guards.iter().position(|it| is_same(it, condition)).unwrap_or(usize::MAX)
        });
        conditions
    }

    fn by(&self, table: &Table, index: Option<usize>, conditions: Vec<Expr>) -> Scan {
        let mut scan = Scan { index, prefix: vec![], low: None, high: None, ..self.clone() };
        scan.conditions = conditions;
        while let Some(column) = scan.next_column(table) {
            let equality =
                find_comparison(&scan.conditions, &Expr::Column(column), Comparison::Equal);
            if let Some((position, value)) = equality {
                // After a list the scan may stop short, if the combinations would be too many.
                if scan.has_one_prefix() {
                    scan.conditions.remove(position);
                }
                scan.prefix.push(KeyPart::Is(value));
            } else if let Some(array) = find_list(&scan.conditions, &Expr::Column(column)) {
                scan.prefix.push(KeyPart::In(array));
            } else {
                (scan.low, scan.high) = find_bounds(&scan.conditions, &Expr::Column(column));
                break;
            }
        }
        scan
    }

    fn bounds(&self, table: &Table) -> usize {
        if self.text_start(table).is_some() {
            return 2;
        }
        usize::from(self.low.is_some()) + usize::from(self.high.is_some())
    }

    /// A guess, good only for comparing: the less of the key is named, the more rows are read.
    pub fn cost(&self, table: &Table) -> usize {
        let index = self.index.map(|index| &table.indexes[index]);
        let bounds = self.bounds(table);
        let is_whole_key = self.prefix.len() == self.key_columns(table).len();
        let is_local = index.is_some_and(|index| index.is_local());
        let is_partial = index.is_some_and(|index| table.predicate_column(index).is_some());
        // Fetching rows one by one pays only if they are likely to be few.
        let detour = usize::from(index.is_some());
        if self.is_inverted(table) {
            // A term is likely to be rarer than the first value of another local index.
            WHOLE_TABLE * 6 / 10
        } else if is_whole_key && index.is_none_or(|index| index.is_unique()) {
            detour + 2 * usize::from(!self.has_one_prefix())
        } else if !self.prefix.is_empty() {
            // A local index begins with a common value, and is in every partition.
            let named = &self.key_columns(table)[..self.prefix.len()];
            let scatters =
                is_local && table.distribution_column().is_some_and(|it| !named.contains(&it));
            let (most, step) =
                if scatters { (WHOLE_TABLE * 9 / 10, 8) } else { (WHOLE_TABLE / 2, 10) };
            most - step * self.prefix.len().min(32) - 2 * bounds + detour - usize::from(is_partial)
        } else {
            // A write would rather fetch many than lock all the others.
            let is_worth_it = is_local || !self.mode.is_read() || self.wait == Wait::Skip;
            let detour = if is_worth_it { detour } else { 3 * detour };
            // A predicate may hold for most rows, as a unique index's for those that are not deleted.
            let is_small = is_partial
                && index.is_some_and(|it| table.is_beside_rows(it) && it.kind.allows_duplicates());
            WHOLE_TABLE - 2 * bounds + detour - 4 * usize::from(is_small)
        }
    }

    /// Whether it names a value that few rows are likely to have.
    pub fn is_selective(&self, table: &Table) -> bool {
        self.cost(table) <= WHOLE_TABLE / 2
    }

    /// The partitions that may hold rows with the values that the conditions give to `column`.
    pub fn route_by(&self, table: &Table, column: usize) -> Route {
        let (conditions, width) = (self.all_conditions(table), table.bucket_width(column));
        if let Some(value) = find_equal(&conditions, &Expr::Column(column)) {
            return Route::One(value.bucket(width));
        }
        match (
            find_list(&conditions, &Expr::Column(column)),
            find_bounds(&conditions, &Expr::Column(column)),
        ) {
            (Some(list), _) => Route::Several(list, width),
            (None, (Some(low), Some(high))) if table.is_countable(column) => {
                Route::Range(Box::new(ValueRange { low, high, width }))
            }
            (None, _) => Route::All,
        }
    }

    /// Puts `other`, a sorted array, wherever the distribution column must be in `list`.
    pub fn replace_list(
        &mut self,
        table: &Table,
        (list, width): (&Expr, BucketWidth),
        other: &Expr,
    ) {
        let column = table.distribution_column().filter(|&it| table.bucket_width(it) == width);
        let Some(column) = column else { return };
        let position = self.key_columns(table).iter().position(|&key| key == column);
        if let Some(KeyPart::In(own)) = position.and_then(|position| self.prefix.get_mut(position))
            && own == list
        {
            *own = other.clone();
        }
        for condition in &mut self.conditions {
            // The choices of an OR may ask more of a row than to be in the list.
            let is_choice = matches!(condition, Expr::Apply(Op::Or, _));
            if !is_choice && list_for(condition, &Expr::Column(column)).as_ref() == Some(list) {
                *condition = Expr::Apply(Op::InSorted, vec![Expr::Column(column), other.clone()]);
            }
        }
    }

    /// Arranges for each partition's rows to come in this order, if the key has it.
    pub fn try_order(&mut self, table: &Table, keys: &[SortKey], is_limited: bool) -> bool {
        let named =
            &self.key_columns(table)[..if self.has_one_prefix() { self.prefix.len() } else { 0 }];
        let keys: Vec<&SortKey> = keys.iter().filter(|key| !named.contains(&key.column)).collect();
        let Some(first) = keys.first() else { return true };
        let index = self.index.map(|index| &table.indexes[index]);
        let tail = index.map_or(&[][..], |_| &table.key);
        let mut rest = [&self.key_columns(table)[self.prefix.len()..], tail].concat();
        let always_true = index.and_then(|index| table.predicate_column(index));
        rest.retain(|&column| !named.contains(&column) && Some(column) != always_true);
        let follows = |(key, &column): (&SortKey, &usize)| {
            key.column == column
                && key.is_descending == first.is_descending
                && (key.nulls_first == key.is_descending || table.columns[column].not_null)
        };
        // Any other scan of an index locks and fetches all its range before it yields a row.
        let can_stop = match self.wait {
            _ if self.is_inverted(table) => false,
            _ if index.is_none() => true,
            Wait::Skip => {
                !self.prefix.is_empty()
                    || index.is_some_and(|it| {
                        it.is_local() && Some(it.columns[0]) != table.distribution_column()
                    })
            }
            Wait::Block | Wait::Fail => is_limited && !table.is_reference(),
        };
        let is_ordered = can_stop
            && self.has_one_prefix()
            && keys.len() <= rest.len()
            && keys.iter().copied().zip(&rest).all(follows);
        self.is_backward = is_ordered && first.is_descending;
        is_ordered
    }
}

fn find_comparison(
    conditions: &[Expr],
    subject: &Expr,
    wanted: Comparison,
) -> Option<(usize, Expr)> {
    conditions.iter().enumerate().find_map(|(position, condition)| {
        let (.., value) = condition.readings().find(|&(side, comparison, value)| {
            side == subject && comparison == wanted && value.is_steady()
        })?;
        Some((position, value.clone()))
    })
}

pub(super) fn find_equal(conditions: &[Expr], subject: &Expr) -> Option<Expr> {
    find_comparison(conditions, subject, Comparison::Equal).map(|(_, value)| value)
}

pub(super) fn find_bounds(conditions: &[Expr], subject: &Expr) -> (Option<Bound>, Option<Bound>) {
    use Comparison::*;
    let bound = |wanted, inclusive| {
        find_comparison(conditions, subject, wanted).map(|(_, value)| (value, inclusive))
    };
    let low = bound(Greater, false).or_else(|| bound(GreaterOrEqual, true));
    (low, bound(Less, false).or_else(|| bound(LessOrEqual, true)))
}

pub(super) fn find_list(conditions: &[Expr], subject: &Expr) -> Option<Expr> {
    conditions.iter().find_map(|condition| list_for(condition, subject))
}

/// An array with every value of `subject` for which the condition can hold.
fn list_for(condition: &Expr, subject: &Expr) -> Option<Expr> {
    let Expr::Apply(op, arguments) = condition else { return None };
    let is_membership = match op {
        Op::InSorted => true,
        Op::Quantified { test, all: false } => **test == Op::Compare(Comparison::Equal),
        Op::Or => {
            let values = arguments.iter().map(|choice| {
                let conditions = choice.clone().into_conjuncts();
                find_equal(&conditions, subject)
            });
            return Some(Expr::apply(Op::Array, values.collect::<Option<_>>()?));
        }
        _ => false,
    };
    let applies = is_membership && arguments[0] == *subject;
    (applies && arguments[1].is_steady()).then(|| arguments[1].clone())
}
