//! Reading whole tables from a snapshot a page at a time, so that their rows need not fit on one node.
//!
//! Only a query that takes each row by itself can be read so. The coordinator fetches the stored rows
//! by their keys, and runs the rest of the plan over them. A snapshot is the same in every step.

use std::collections::VecDeque;

use shardline_store::Space;
use shardline_transaction::{PartitionId, PartitionMap};
use shardline_value::{SqlError, Value};

use crate::bind::Planned;
use crate::cache::Database;
use crate::error;
use crate::execute::read::index_merge::FirstEntries;
use crate::execute::read::scan::{AFTER_ALL, MOST_ROWS_LOCKED_APART, after_key};
use crate::execute::remote::access::{Access, Answer, Place, Verb};
use crate::execute::{Flow, Frame, Run, Sink, breathe, nulls};
use crate::plan::{Expr, Intent, Operator, Plan, Route, Scan, Slot, has_volatile_call, only_reads};

/// Its rows are in memory a few times over.
const PAGE_BYTES: usize = 1 << 20;
/// A portal's first page is larger, since one that ends there needs its snapshot no longer.
const MOST_FIRST_PAGE_BYTES: usize = 64 << 20;
const MOST_PARTITIONS_AT_ONCE: usize = 32;

/// Where the next page begins.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Bookmark {
    map: PartitionMap,
    /// The tables that are left, last first.
    spaces: Vec<Space>,
    /// Of the next one: each partition that may have more, with the key to go on from.
    unread: VecDeque<(PartitionId, Vec<u8>)>,
    at_once: usize,
    page_bytes: usize,
}

impl Bookmark {
    pub(super) fn for_portal(self) -> Bookmark {
        let page_bytes =
            (shardline_fiber::memory_limit() / 64).clamp(PAGE_BYTES, MOST_FIRST_PAGE_BYTES);
        Bookmark { page_bytes, ..self }
    }
}

/// One table's part of a query.
pub(super) struct Part {
    scan: Scan,
    /// It finds the table's rows in a slot.
    rest: Plan,
}

/// `None` unless the query can be read in pages. A condition is then tested only after its rows have
/// travelled, and with no index. So one is taken only if it `may_filter`.
pub(super) fn parts_of(
    database: &Database,
    plan: &Plan,
    slot: Slot,
    may_filter: bool,
) -> Option<Vec<Part>> {
    let mut is_plain = only_reads(database, plan) && !has_volatile_call(database, plan);
    plan.visit_exprs(&mut |it| is_plain &= !it.waits());
    is_plain.then(|| split(database, plan, slot, may_filter))?
}

/// Its client may change any setting between two pages, so none may go into its rows.
pub(crate) fn portal_has_pages(database: &Database, planned: &Planned) -> bool {
    let Planned { plan: Some(plan), footprint, free_slot, .. } = planned else { return false };
    let is_immutable = || {
        let mut is_immutable = true;
        plan.visit_exprs(&mut |it| is_immutable &= it.is_immutable());
        is_immutable
    };
    footprint.scatters
        && footprint.session_use.is_empty()
        && !footprint.reads_zone
        && planned.fetched.is_none()
        && is_immutable()
        && parts_of(database, plan, *free_slot, false).is_some()
}

fn split(database: &Database, plan: &Plan, slot: Slot, may_filter: bool) -> Option<Vec<Part>> {
    let below = |input| split(database, input, slot, may_filter);
    match &plan.operator {
        Operator::Scan(scan) => {
            let table = database.schema.table(scan.table).ok()?;
            let (mut scan, conditions) = (Scan::clone(scan), scan.all_conditions(table));
            conditions.iter().flat_map(Expr::columns).for_each(|it| scan.wanted[it] = true);
            let is_whole = scan.intent == Intent::Read
                && scan.partition.is_none()
                && !table.is_reference()
                && (may_filter || conditions.is_empty());
            let rest = Plan::unpack(Expr::Variable(slot), plan.width).filter(conditions);
            is_whole.then(|| vec![Part { scan, rest }])
        }
        Operator::Gather(it)
            if matches!(it.route, Route::All | Route::Range(_)) && it.top.is_none() =>
        {
            below(&plan.inputs[0])
        }
        Operator::Command => below(&plan.inputs[0]),
        Operator::Append => {
            Some(below(&plan.inputs[0])?.into_iter().chain(below(&plan.inputs[1])?).collect())
        }
        Operator::Filter(_) | Operator::Guard(_) if !may_filter => None,
        Operator::Project(_) | Operator::Filter(_) | Operator::Guard(_) => {
            let above = |Part { scan, rest }| Part {
                scan,
                rest: Plan { width: plan.width, ..rest.then(plan.operator.clone()) },
            };
            Some(below(&plan.inputs[0])?.into_iter().map(above).collect())
        }
        _ => None,
    }
}

pub(super) fn lost_snapshot() -> SqlError {
    error!(SERIALIZATION_FAILURE, "could not go on reading the query's snapshot")
}

impl Run {
    fn spaces_of(&self, frame: &Frame, parts: &[Part]) -> Flow<Vec<Space>> {
        let space = |it: &Part| Ok(self.relation(frame, it.scan.table)?.table.space);
        parts.iter().rev().map(space).collect()
    }

    fn starts(&self) -> VecDeque<(PartitionId, Vec<u8>)> {
        self.partitions().map(|it| (it, Vec::new())).collect()
    }

    /// `None` unless all of the tables are read from the transaction's snapshot.
    pub(super) fn first_page(&self, frame: &Frame, parts: &[Part]) -> Flow<Option<Bookmark>> {
        self.all_partitions()?;
        if !self.txn.reads_snapshot() || self.txn.inputs().is_some() {
            return Ok(None);
        }
        let spaces = self.spaces_of(frame, parts)?;
        let unread = self.starts();
        Ok(Some(Bookmark { map: self.map, spaces, unread, at_once: 1, page_bytes: PAGE_BYTES }))
    }

    /// Gives about a page, and at least the rows that are `asked` for. Returns whether there may be more.
    pub(super) async fn read_page(
        &self,
        frame: &Frame<'_>,
        (parts, slot): (&[Part], Slot),
        place: &mut Bookmark,
        asked: usize,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let has_its_width = |Part { scan, .. }: &Part| {
            self.relation(frame, scan.table).is_ok_and(|it| it.width() == scan.wanted.len())
        };
        if !self.txn.reads_snapshot()
            || place.map != self.map
            || !parts.iter().all(has_its_width)
            || !self.spaces_of(frame, parts)?.starts_with(&place.spaces)
        {
            return Err(lost_snapshot().into());
        }
        self.admit_as_report().await?;
        let (mut bytes, mut given) = (0, 0);
        let page_bytes = std::mem::replace(&mut place.page_bytes, PAGE_BYTES);
        while !place.spaces.is_empty() && (bytes < page_bytes || given < asked) {
            let Part { scan, rest } = &parts[parts.len() - place.spaces.len()];
            let relation = self.relation(frame, scan.table)?;
            let (mut values, mut rows) = (nulls(relation.width()), Vec::new());
            // A row that is older than a column is not stored with its default.
            let wanted = relation.table.columns.iter().zip(&scan.wanted).filter(|it| *it.1);
            let defaults = wanted.map(|(column, _)| column.missing.heap_size()).sum::<usize>();
            let fixed_bytes = size_of_val(&values[..]) + defaults;
            for (key, row) in self.next_rows(place, fixed_bytes).await? {
                bytes += key.len() + row.len() + fixed_bytes;
                shardline_fiber::step(row.len());
                relation.decode(&key, &row, |column| scan.wanted[column], &mut values);
                rows.push(Value::Array(values[..].into()));
                breathe!(self);
            }
            frame.set(slot, Value::Array(rows.into()));
            let mut count = |row: &[Value]| {
                given += 1;
                sink(row)
            };
            self.stream(frame, rest, &mut count).await?;
        }
        Ok(!place.spaces.is_empty())
    }

    /// Asks as many partitions as are likely to fill a page. Each row will take `fixed_bytes` besides its own.
    async fn next_rows(
        &self,
        place: &mut Bookmark,
        fixed_bytes: usize,
    ) -> Flow<Vec<(Vec<u8>, Vec<u8>)>> {
        let space = place.spaces[place.spaces.len() - 1];
        let asked = Vec::from_iter(place.unread.drain(..place.at_once.min(place.unread.len())));
        let access = |(partition, key): &(PartitionId, Vec<u8>)| {
            let (to, count) =
                (vec![AFTER_ALL], (PAGE_BYTES / fixed_bytes).clamp(1, MOST_ROWS_LOCKED_APART));
            let verb = Verb::First { to, count, is_backward: false };
            (Place::Partition(*partition), Access { space, key: key.clone(), verb })
        };
        let answers = self.exchange(asked.iter().map(access).collect()).await?;
        let (mut rows, mut unfinished) = (Vec::new(), Vec::new());
        for ((partition, _), answer) in asked.iter().zip(answers) {
            let Answer::First(first) = answer else { unreachable!("each verb has its own answer") };
            let FirstEntries { entries, last } = *first;
            rows.extend(entries.into_iter().map(|(key, row)| (key.into_vec(), row.into_vec())));
            unfinished.extend(last.map(|it| (*partition, after_key(&it))));
        }
        unfinished.into_iter().rev().for_each(|it| place.unread.push_front(it));
        let bytes = rows.iter().map(|it| it.0.len() + it.1.len() + fixed_bytes).sum::<usize>();
        place.at_once = (asked.len() * PAGE_BYTES / (bytes + 1))
            .clamp(1, MOST_PARTITIONS_AT_ONCE.min(4 * place.at_once));
        if place.unread.is_empty() {
            place.spaces.pop();
            (place.unread, place.at_once) = (self.starts(), 1);
        }
        Ok(rows)
    }
}
