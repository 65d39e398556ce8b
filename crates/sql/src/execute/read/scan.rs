//! Reading a table, by its own key or through an index.

use std::collections::BTreeSet;
use std::time::Duration;

use shardline_store::Space;
use shardline_transaction::{Mode, PartitionId, RowCursor, Span, Stretch, Txn};
use shardline_value::{Result, SqlState, Value, key};

use super::index_merge::IndexMerge;
use super::long_scan::{Grouping, LongScan, ROWS_OF_A_SHORT_SCAN};
use crate::access::Privilege;
use crate::cache::Relation;
use crate::catalog::{BucketWidth, Index, Table};
use crate::error;
use crate::execute::remote::access::{Access, Place, Spot, Verb};
use crate::execute::{Boxed, Flow, Frame, Run, ShortRow, Sink, Stop, breathe, nulls};
use crate::plan::{
    Expr, Intent, KeyPart, Op, Operator, Plan, Route, Scan, Wait, few_between, only_scan,
};

/// No encoded value starts with this, so it ends the range of keys that share a prefix.
pub const AFTER_ALL: u8 = 0xFF;
/// How many combinations of listed values are looked up before a shorter prefix is used.
const MOST_COMBINATIONS: usize = 10_000;
/// Finding where more rows than this end would hold up the node, so the rest of the range is locked.
pub(crate) const MOST_ROWS_LOCKED_APART: usize = 4096;
/// Before it fetches so many rows through an index, a job waits for their writers with none of them
/// locked. Fewer are not worth the round trip.
const FEWEST_AWAITED_FIRST: usize = 5;
/// A request for more of a reference table's keys would lock the whole range between them.
const MOST_REFERENCES_A_TRIP: usize = 64;
/// Each costs a round trip.
const MOST_LOCKED_IN_ORDER: usize = 64;
/// The strongest first, so that none is upgraded.
const SCAN_MODES: [Mode; 3] = [Mode::Exclusive, Mode::Update, Mode::Shared];

#[derive(Clone)]
pub(crate) struct KeyRange {
    pub from: Vec<u8>,
    /// `None` for the one key `from`.
    pub to: Option<Vec<u8>>,
    /// The partition that it lies in, if it names the distribution column.
    partition: Option<PartitionId>,
}

impl KeyRange {
    /// The keys that start with some values.
    pub fn under(prefix: Vec<u8>) -> KeyRange {
        KeyRange { to: Some(after_prefix(&prefix)), from: prefix, partition: None }
    }
}

/// Turns stored rows into the rows of a scan.
struct Reader<'a> {
    frame: &'a Frame<'a>,
    relation: &'a Relation,
    scan: &'a Scan,
    values: ShortRow,
    /// The row lock to declare for each row that meets the conditions.
    declares: Option<(&'a Txn, Mode)>,
    /// What the sink does, if it is known to group the rows.
    grouping: Option<&'a Grouping<'a>>,
    /// Of the rows that it has fetched by their keys, since this was last taken.
    fetched_bytes: usize,
}

impl<'a> Reader<'a> {
    fn new(frame: &'a Frame, relation: &'a Relation, scan: &'a Scan) -> Reader<'a> {
        let values = nulls(relation.width());
        Reader { frame, relation, scan, values, declares: None, grouping: None, fetched_bytes: 0 }
    }

    /// Whether the rest of a range may be left to a [`LongScan`].
    fn may_read_in_bulk(&self) -> bool {
        let Scan { is_backward, conditions, .. } = self.scan;
        !is_backward && self.declares.is_none() && conditions.iter().all(Expr::is_movable)
    }

    /// How many rows the scan will probably be stopped after.
    fn limit(&self) -> Result<usize> {
        let limit = self.scan.limit.as_ref().map(|it| self.frame.eval(it, &[])).transpose()?;
        Ok(limit.and_then(|it| usize::try_from(it.as_int()?).ok()).unwrap_or(usize::MAX))
    }

    /// Decodes a row, and says whether it meets the conditions.
    #[inline]
    fn accepts(&mut self, key: &[u8], row: &[u8]) -> Result<bool> {
        shardline_fiber::step(row.len());
        self.relation.decode(key, row, |column| self.scan.wanted[column], &mut self.values);
        self.frame.holds(&self.scan.conditions, &self.values)
    }

    #[inline]
    fn read(&mut self, key: &[u8], row: &[u8], sink: Sink) -> Result<bool> {
        if !self.accepts(key, row)? {
            return Ok(true);
        }
        if let Some((txn, mode)) = self.declares {
            txn.declare_row_lock(self.relation.table.space, key, mode);
        }
        sink(&self.values)
    }
}

/// A limit, a join or a subquery may leave some of its input unread.
fn may_skip_pieces(plan: &Plan) -> bool {
    let mut may_skip = false;
    plan.visit_certain_plans(&mut |plan| {
        may_skip |= matches!(plan.operator, Operator::Order(_) | Operator::Join(_));
        for expr in plan.operator.exprs() {
            expr.visit(&mut |it| may_skip |= matches!(it, Expr::Apply(Op::Subquery(_), _)));
        }
    });
    may_skip
}

/// Whether it is a plain read, in no order, of ranges of a local index in its own partition.
fn reads_local_range(scan: &Scan, table: &Table) -> bool {
    scan.index.is_some_and(|index| table.indexes[index].is_local())
        && scan.limit.is_none()
        && !scan.is_inverted(table)
        && !scan.locks_explicitly()
        && !scan.is_driven_by_coordinator(table)
        && !table.is_reference()
}

/// Appends the key that a scan of one row names. False if part of it is NULL, which equals nothing.
pub(crate) fn append_key(frame: &Frame, scan: &Scan, bytes: &mut Vec<u8>) -> Result<bool> {
    for KeyPart::Is(part) | KeyPart::In(part) in &scan.prefix {
        match frame.eval(part, &[])? {
            Value::Null => return Ok(false),
            value => key::encode(&value, bytes),
        }
    }
    Ok(true)
}

impl Run {
    pub(crate) fn scan<'a>(
        &'a self,
        frame: &'a Frame,
        scan: &'a Scan,
        sink: Sink<'a>,
    ) -> Boxed<'a, bool> {
        self.scan_for(frame, scan, None, sink)
    }

    /// Each row goes either to the sink or, with the same effect, straight to the grouping.
    pub(crate) fn scan_for<'a>(
        &'a self,
        frame: &'a Frame,
        scan: &'a Scan,
        grouping: Option<&'a Grouping<'a>>,
        sink: Sink<'a>,
    ) -> Boxed<'a, bool> {
        Box::pin(async move {
            if scan.mode != Mode::Shared {
                self.check_writable("SELECT FOR UPDATE")?;
            } else if scan.intent == Intent::Share {
                self.check_writable("SELECT FOR SHARE")?;
            } else if scan.intent == Intent::KeyShare {
                self.check_writable("SELECT FOR KEY SHARE")?;
            }
            let relation = self.relation(frame, scan.table)?;
            self.note_screen(frame, scan);
            if scan.declared_lock().is_some() {
                self.begin_locking_clause(relation.table.space)?;
            }
            let (table, mut reader) = (&relation.table, Reader::new(frame, &relation, scan));
            reader.declares = scan.lock_to_declare(table).map(|mode| (&self.txn, mode));
            reader.grouping = grouping;
            if scan.is_point(table) {
                let mut key = self.engine.pool().bytes();
                let wants_more = !append_key(frame, scan, &mut key)?
                    || self.read_key(&mut reader, &key, sink).await?;
                self.engine.pool().keep_bytes(key);
                return Ok(wants_more);
            }
            let Some(ranges) = self.ranges_to_read(frame, scan, table).await? else {
                let scan = Box::new(scan.without_index(table));
                return self.scan_for(frame, &scan, grouping, sink).await;
            };
            match scan.index {
                Some(index) => {
                    Box::pin(self.read_index(reader, &table.indexes[index], ranges, sink)).await
                }
                None if self.here.is_none() && table.is_reference() && !scan.locks_explicitly() => {
                    Box::pin(self.read_references(reader, ranges, sink)).await
                }
                None => Box::pin(self.read_ranges(reader, ranges, sink)).await,
            }
        })
    }

    /// From here on a block keeps its locks, whether or not the clause finds a row.
    #[inline]
    pub(crate) fn begin_locking_clause(&self, space: Space) -> Flow<()> {
        self.check_not_snapshot_table(space)?;
        if self.is_in_block() {
            self.check_can_lock()?;
            self.txn.note_locking_clause()?;
        }
        Ok(())
    }

    /// `None` if the scan is to do without its index.
    pub(super) async fn ranges_to_read(
        &self,
        frame: &Frame<'_>,
        scan: &Scan,
        table: &Table,
    ) -> Flow<Option<Vec<KeyRange>>> {
        if scan.is_inverted(table) {
            return Box::pin(self.term_ranges(frame, scan, table)).await;
        }
        let ranges = self.key_ranges(frame, scan, table)?;
        let scans = reads_local_range(scan, table)
            && Box::pin(self.is_scan_better(scan, table, &ranges)).await?;
        Ok((!scans).then_some(ranges))
    }

    /// For a piece that goes to every partition: locks the tables and ranges that it will read to
    /// their ends, in the way that holds up nobody while it waits.
    pub(crate) async fn lock_before_scans(&self, frame: &Frame<'_>, piece: &Plan) -> Flow<()> {
        for mode in SCAN_MODES {
            self.txn.lock_before_scans(&self.stretches(frame, piece, mode)?, mode).await?;
        }
        Ok(())
    }

    /// For a piece that locks listed rows in several partitions. Without an `ORDER BY`, PostgreSQL
    /// usually locks them in the order of its index.
    pub(crate) async fn lock_in_key_order(&self, frame: &Frame<'_>, piece: &Plan) -> Flow<()> {
        if self.reads.has_locked_in_order.get() {
            return Ok(());
        }
        let mut may_stop = false;
        piece.visit_certain_plans(&mut |it| may_stop |= matches!(it.operator, Operator::Order(_)));
        let Some(scan) = only_scan(piece).filter(|scan| {
            scan.locks_explicitly() && scan.wait == Wait::Block && scan.index.is_none()
        }) else {
            return Ok(());
        };
        // One that is cheap to retry is the victim of any deadlock, and no client sees that.
        if may_stop || self.modes.read_only || self.txn.is_cheap_to_retry() {
            return Ok(());
        }
        let relation = self.relation(frame, scan.table)?;
        let mut rows = self.key_ranges(frame, scan, &relation.table)?;
        if rows.len() > MOST_LOCKED_IN_ORDER || rows.iter().any(|it| it.to.is_some()) {
            return Ok(());
        }
        rows.sort_unstable_by(|one, other| one.from.cmp(&other.from));
        let mode = self.row_lock(&relation, scan, false);
        for KeyRange { from, .. } in &rows {
            let read = Spot::of_key(self, &relation, from).access(Verb::Read(mode));
            self.exchange(vec![read]).await?;
        }
        Ok(())
    }

    /// For a statement with several such pieces, as one on a partitioned table has: first lets the
    /// writers go that are there, or it would hold one table while it waited for them in the next.
    pub async fn wait_before_scans(&self, frame: &Frame<'_>, plan: &Plan) -> Flow<()> {
        let (mut pieces, mut pruned) = (Vec::new(), Vec::new());
        plan.visit_certain_plans(&mut |plan| match &plan.operator {
            Operator::Guard(conditions) if !frame.holds(conditions, &[]).unwrap_or(false) => {
                pruned.extend(only_scan(&plan.inputs[0]).map(|scan| scan.table));
            }
            Operator::Gather(gather)
                if gather.route == Route::All
                    && gather.top.is_none()
                    && only_scan(plan).is_none_or(|scan| !pruned.contains(&scan.table)) =>
            {
                let stretches =
                    |mode| self.stretches(frame, &plan.inputs[0], mode).unwrap_or_default();
                pieces.push(SCAN_MODES.map(stretches));
            }
            _ => {}
        });
        pieces.retain(|piece| piece.iter().any(|it| !it.is_empty()));
        if pieces.len() < 2 {
            return Ok(());
        }
        self.all_partitions()?;
        let by_mode =
            [0, 1, 2].map(|mode| Vec::from_iter(pieces.iter().flat_map(|it| it[mode].clone())));
        Box::pin(self.txn.wait_for_users(&by_mode.concat(), Mode::Shared)).await?;
        // Together, or it would have to outlast the blocks on each table in turn.
        if !may_skip_pieces(plan) {
            for (stretches, mode) in by_mode.iter().zip(SCAN_MODES) {
                Box::pin(self.txn.lock_before_scans(stretches, mode)).await?;
            }
        }
        Ok(())
    }

    fn stretches(&self, frame: &Frame, piece: &Plan, mode: Mode) -> Result<Vec<Stretch>> {
        let (mut scans, mut is_joined, mut may_stop) = (Vec::new(), false, false);
        piece.visit_certain_plans(&mut |plan| match &plan.operator {
            Operator::Scan(scan) if scan.mode == mode && scan.wait == Wait::Block => {
                scans.push(scan.clone())
            }
            Operator::Join(_) => is_joined = true,
            Operator::Order(order) => may_stop |= order.keys.is_empty(),
            _ => {}
        });
        let mut stretches = Vec::new();
        for scan in scans.iter().filter(|_| !may_stop && !self.modes.read_only) {
            let table = &self.relation(frame, scan.table)?.table;
            // In a join, the bounds may come from the rows.
            let is_known = !is_joined || scan.low.is_none() && scan.high.is_none();
            let is_range = scan.prefix.is_empty() && scan.index.is_none() && scan.limit.is_none();
            // Two writers of one range of a local index would otherwise each get it in some partitions.
            let is_written_index = mode.is_exclusive()
                && !is_joined
                && !scan.is_inverted(table)
                && scan.limit.is_none()
                && scan.index.is_some_and(|index| table.indexes[index].is_local());
            if is_known && (is_range || is_written_index) && !table.is_reference() {
                let ranges = self.key_ranges(frame, scan, table)?.into_iter();
                stretches.extend(ranges.filter_map(|KeyRange { from, to, .. }| {
                    Some((scan.space(table), from, Some(to?).filter(|to| *to != [AFTER_ALL])))
                }));
            }
        }
        Ok(stretches)
    }

    /// `NOWAIT`.
    pub(crate) async fn scan_at_once(
        &self,
        frame: &Frame<'_>,
        scan: &Scan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let outcome = if scan.intent == Intent::Table {
            let usual = self.txn.set_lock_timeout(Some(Duration::ZERO));
            scopeguard::defer!(_ = self.txn.set_lock_timeout(usual));
            self.scan(frame, scan, sink).await
        } else {
            let usual = self.txn.set_nowait(true);
            scopeguard::defer!(_ = self.txn.set_nowait(usual));
            self.scan(frame, scan, sink).await
        };
        match outcome {
            Err(Stop::Error(error)) if error.code == SqlState::LOCK_NOT_AVAILABLE => {
                let name = &self.relation(frame, scan.table)?.table.name;
                let message = format!("could not obtain lock on row in relation \"{name}\"");
                Err(error!(LOCK_NOT_AVAILABLE, "{message}").into())
            }
            outcome => outcome,
        }
    }

    async fn read_key(&self, reader: &mut Reader<'_>, key: &[u8], sink: Sink<'_>) -> Flow<bool> {
        let Reader { frame, relation, scan, .. } = *reader;
        self.share_references(&relation.table, scan, &[(key, None)]).await?;
        let row = self.read_row(frame, relation, scan, key).await?;
        Ok(row.map_or(Ok(true), |row| reader.read(key, &row, sink))?)
    }

    /// Locks one key of a scan, and gives the row that the statement sees.
    pub(crate) async fn read_row(
        &self,
        frame: &Frame<'_>,
        relation: &Relation,
        scan: &Scan,
        key: &[u8],
    ) -> Flow<Option<shardline_transaction::Row>> {
        let space = relation.table.space;
        if relation.table.is_reference() {
            let (_, catalog) = self.lock_references(space, &[(key, None)], scan.mode).await?;
            return Ok(catalog.rows.get(space, key).map(shardline_transaction::Row::from_slice));
        }
        let row = match self.plain_row_lock(relation, scan) {
            Some(mode) => self.get(space, key, mode).await?,
            None => Box::pin(self.read_pinning(frame, relation, scan, key)).await?,
        };
        Ok(self.visible_row(space, key, row))
    }

    /// The lock for a scan's one key, unless it is a reference table's or must come with pins.
    pub(crate) fn plain_row_lock(&self, relation: &Relation, scan: &Scan) -> Option<Mode> {
        let mode = self.row_lock(relation, scan, true);
        let needs_pins = mode == Mode::KeyShare && relation.reads_counters(scan);
        (!relation.table.is_reference() && !needs_pins).then_some(mode)
    }

    /// A reader's own lock is in one partition's copy, where other lockers would not meet it.
    async fn share_references(&self, table: &Table, scan: &Scan, spans: &[Span<'_>]) -> Flow<()> {
        if table.is_reference() && scan.locks_explicitly() && scan.mode.is_read() {
            Box::pin(self.txn.share_reference_spans(table.space, spans)).await?;
        }
        Ok(())
    }

    /// The lock for one row of a scan. `KeyShare` must come with pins on the counters that it reads.
    pub(super) fn row_lock(&self, relation: &Relation, scan: &Scan, can_pin: bool) -> Mode {
        // The write that the lock is taken for may be one that the role has no right to.
        let may_write = || {
            !self.modes.read_only
                && !self.has_unasked_snapshot()
                && self.may(relation.table.id, Privilege::AnyChange)
        };
        let is_worth_pinning = || {
            let escrowed = relation.escrowed.borrow();
            (self.script.open_statement().is_some() || !escrowed.is_empty())
                && !escrowed.iter().any(|&column| scan.wanted[column])
        };
        match scan.intent {
            _ if scan.mode != Mode::Shared || relation.table.is_reference() => scan.mode,
            Intent::Write if may_write() => Mode::Update,
            Intent::KeyShare if scan.needs_only_key(relation) => Mode::Exists,
            Intent::Read | Intent::KeyShare
                if !relation.reads_counters(scan) || can_pin && is_worth_pinning() =>
            {
                Mode::KeyShare
            }
            Intent::Read | Intent::Share | Intent::Write | Intent::KeyShare | Intent::Table => {
                Mode::Shared
            }
        }
    }

    async fn read_ranges(
        &self,
        mut reader: Reader<'_>,
        ranges: Vec<KeyRange>,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        for KeyRange { from, to, .. } in ranges.into_iter().filter(|range| self.may_hold(range)) {
            breathe!(self, 8);
            let Some(to) = to else {
                match self.read_key(&mut reader, &from, sink).await? {
                    true => continue,
                    false => return Ok(false),
                }
            };
            if !self.read_range(&mut reader, (from, to), sink).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A gateway has a reference table's rows but not their locks, so it asks for many in one round trip.
    async fn read_references(
        &self,
        mut reader: Reader<'_>,
        ranges: Vec<KeyRange>,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let space = reader.relation.table.space;
        for group in ranges.chunks(MOST_REFERENCES_A_TRIP) {
            let spans = Vec::from_iter(group.iter().map(|it| (&it.from[..], it.to.as_deref())));
            let (_, catalog) = self.lock_references(space, &spans, Mode::Shared).await?;
            for (from, to) in spans {
                breathe!(self, 8);
                let to = to.map_or_else(|| after_key(from), Vec::from);
                let rows =
                    RowCursor::over(catalog.rows.tree(space).clone(), space, from, Some(&to));
                if !self.read_cursor(&mut reader, rows, sink).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// A scan under a `LIMIT` locks only as far as the rows that it expects to need, and then further.
    async fn read_range(
        &self,
        reader: &mut Reader<'_>,
        (mut from, mut to): (Vec<u8>, Vec<u8>),
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let (table, scan) = (&reader.relation.table, reader.scan);
        if table.is_reference() {
            let spans = &[(&from[..], Some(&to[..]))];
            self.share_references(table, scan, spans).await?;
            let (_, catalog) = self.lock_references(table.space, spans, scan.mode).await?;
            let tree = catalog.rows.tree(table.space).clone();
            let rows = RowCursor::over(tree, table.space, &from, Some(&to));
            return self.read_cursor(reader, rows, sink).await;
        }
        let mut rows = reader.limit()?;
        while (1..=MOST_ROWS_LOCKED_APART).contains(&rows)
            && let Some(last) =
                self.txn.nth_key(table.space, (&from, &to), rows - 1, scan.is_backward)?
        {
            let (start, end) = match scan.is_backward {
                true => (last.clone(), std::mem::replace(&mut to, last)),
                false => (std::mem::replace(&mut from, after_key(&last)), after_key(&last)),
            };
            let cursor = self.lock_range(table.space, &start, &end, scan.mode).await?;
            if !self.read_cursor(reader, cursor, sink).await? {
                return Ok(false);
            }
            rows *= 8;
        }
        let cursor = self.lock_range(table.space, &from, &to, scan.mode).await?;
        self.read_cursor(reader, cursor, sink).await
    }

    async fn read_cursor(
        &self,
        reader: &mut Reader<'_>,
        cursor: RowCursor,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let mut cursor = cursor.backward_if(reader.scan.is_backward);
        let mut count = 0;
        while let Some(batch) = cursor.next_batch().await? {
            let mut rest = None;
            for (key, row) in batch.rows() {
                if count == ROWS_OF_A_SHORT_SCAN && reader.may_read_in_bulk() {
                    rest = Some(key.to_vec());
                    break;
                } else if !reader.read(key, row, sink)? {
                    return Ok(false);
                }
                count += 1;
                breathe!(self);
            }
            if let Some(from) = rest {
                let Reader { frame, relation, scan, grouping, .. } = *reader;
                let long = LongScan { run: self, frame, relation, scan, grouping };
                return Box::pin(long.finish(cursor, batch, from, sink)).await;
            }
        }
        Ok(true)
    }

    /// Locks a range, and opens a cursor on what the statement sees there.
    pub async fn lock_range(
        &self,
        space: Space,
        from: &[u8],
        to: &[u8],
        mode: Mode,
    ) -> Flow<RowCursor> {
        let mode = self.lock_mode(space, from, Some(to), mode);
        let to = Some(to).filter(|to| *to != [AFTER_ALL]);
        let mut cursor = self.txn.scan(space, from, to, mode).await?;
        self.txn.rewind(&mut cursor);
        Ok(cursor)
    }

    /// This partition's share of the keys that a scan lists in full.
    pub(crate) fn listed_keys(
        &self,
        frame: &Frame,
        scan: &Scan,
        table: &Table,
    ) -> Result<Vec<Vec<u8>>> {
        let ranges = self.key_ranges(frame, scan, table)?.into_iter();
        Ok(ranges.filter(|range| self.may_hold(range)).map(|range| range.from).collect())
    }

    pub(super) fn may_hold(&self, range: &KeyRange) -> bool {
        range.partition.is_none() || range.partition == self.here
    }

    async fn read_index(
        &self,
        mut reader: Reader<'_>,
        index: &Index,
        ranges: Vec<KeyRange>,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let (table, scan) = (&reader.relation.table, reader.scan);
        let can_stop = scan.limit.is_some() && !table.is_reference() && !index.is_inverted();
        let is_point = matches!(ranges[..], [KeyRange { to: None, .. }]);
        if reads_local_range(scan, table) && self.is_on_snapshot() {
            return self.read_pinned_index(reader, ranges, sink).await;
        }
        // Its ranges may have millions of entries. Under locks, the sink could change those yet to be read.
        let is_report = !can_stop
            && !table.is_reference()
            && !index.is_inverted()
            && ranges.iter().any(|it| it.to.is_some())
            && self.txn.reads_snapshot();
        let Some(space) = index.space.filter(|_| can_stop && !is_point || is_report) else {
            let keys =
                self.read_entries(table, scan, ranges, |_, to| Verb::for_entries(to)).await?;
            return self.fetch_rows(&mut reader, keys, sink).await;
        };
        let mut sources = Vec::new();
        for range in ranges {
            let to = range.to.clone().unwrap_or_else(|| after_key(&range.from));
            let places = self.places_of_entries(table, scan, &range)?.into_iter();
            sources.extend(places.map(|place| (place, range.from.clone(), to.clone())));
        }
        let mut merge =
            IndexMerge::new(space, sources, can_stop && scan.is_backward, reader.limit()?);
        loop {
            let keys =
                if can_stop { merge.next(self).await? } else { merge.next_unordered(self).await? };
            if keys.is_empty() {
                return Ok(true);
            }
            if !self.fetch_rows(&mut reader, keys, sink).await? {
                return Ok(false);
            }
            reader.frame.count_fetched(std::mem::take(&mut reader.fetched_bytes))?;
        }
    }

    /// With no locks to take, each row is read where it lies.
    async fn read_pinned_index(
        &self,
        mut reader: Reader<'_>,
        ranges: Vec<KeyRange>,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let (table, scan) = (&reader.relation.table, reader.scan);
        let rows = self.lock_range(table.space, &[], &[AFTER_ALL], Mode::Shared).await?;
        for KeyRange { from, to, .. } in ranges.into_iter().filter(|range| self.may_hold(range)) {
            let to = to.unwrap_or_else(|| after_key(&from));
            let mut entries = self.lock_range(scan.space(table), &from, &to, Mode::Shared).await?;
            while let Some(batch) = entries.next_batch().await? {
                for (_, key) in batch.rows() {
                    let row = rows.look_up(key).await?;
                    if !row.map_or(Ok(true), |row| reader.read(key, &row, sink))? {
                        return Ok(false);
                    }
                    breathe!(self, 4);
                }
            }
        }
        Ok(true)
    }

    async fn fetch_rows(
        &self,
        reader: &mut Reader<'_>,
        keys: Vec<Vec<u8>>,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let (relation, mode) =
            (reader.relation, self.row_lock(reader.relation, reader.scan, false));
        if relation.table.is_reference() && !keys.is_empty() {
            let spans = Vec::from_iter(keys.iter().map(|key| (&key[..], None)));
            self.share_references(&relation.table, reader.scan, &spans).await?;
        }
        // The lock on an entry keeps its row in being, so a row's key can be had without the row.
        let is_key_enough = mode.is_read()
            && reader.scan.intent == Intent::Read
            && !relation.stored.iter().any(|&column| reader.scan.wanted[column]);
        if !is_key_enough && reader.scan.wait == Wait::Block {
            self.wait_before_fetches(relation, &keys, mode).await?;
        }
        let verb = self.fetch_verb(&relation.table, reader.scan, mode);
        let fetches = keys.iter().map(|key| Spot::of_key(self, relation, key).access(verb.clone()));
        let rows: Vec<Option<Vec<u8>>> = match is_key_enough {
            true => vec![Some(Vec::new()); keys.len()],
            false => self
                .exchange(fetches.collect())
                .await?
                .into_iter()
                .map(|a| a.into_rows().next())
                .collect(),
        };
        // Those reads look like plain ones to their partitions.
        let declared = reader.scan.declared_lock().filter(|mode| {
            (mode.is_read() || matches!(verb, Verb::Examine(_))) && !relation.table.is_reference()
        });
        let (mut row_locks, mut wants_more) = (Vec::new(), true);
        for (key, row) in keys.iter().zip(rows) {
            reader.fetched_bytes += key.len() + row.as_ref().map_or(0, Vec::len);
            if row.map_or(Ok(false), |row| reader.accepts(key, &row))? {
                let lock = |mode| Spot::of_key(self, relation, key).access(Verb::Require(mode));
                row_locks.extend(declared.map(lock));
                wants_more = sink(&reader.values)?;
            }
            if !wants_more {
                break;
            }
            breathe!(self);
        }
        if !row_locks.is_empty() {
            self.exchange(row_locks).await?;
        }
        Ok(wants_more)
    }

    /// How a scan fetches a row. One that a unique key names is seldom rejected, so its lock
    /// counts as a row lock at once, which saves `FOR UPDATE` a round trip.
    pub(super) fn fetch_verb(&self, table: &Table, scan: &Scan, mode: Mode) -> Verb {
        let is_range = |it: &Index| !it.is_unique() || scan.prefix.len() < it.columns.len();
        let may_reject = mode.is_exclusive()
            && scan.wait == Wait::Block
            && scan.index.is_some_and(|index| is_range(&table.indexes[index]))
            && (!scan.conditions.is_empty() || scan.declared_lock().is_none())
            && !table.is_reference();
        match may_reject {
            true => Verb::Examine(mode),
            false => Verb::Read(mode),
        }
    }

    /// See [`FEWEST_AWAITED_FIRST`].
    pub(super) async fn wait_before_fetches(
        &self,
        relation: &Relation,
        keys: &[Vec<u8>],
        mode: Mode,
    ) -> Flow<()> {
        if self.script.only_reads() || keys.len() < FEWEST_AWAITED_FIRST {
            return Ok(());
        }
        for some in keys.chunks(MOST_ROWS_LOCKED_APART) {
            let placed =
                some.iter().filter_map(|key| match Spot::of_key(self, relation, key).place {
                    Place::Partition(partition) => Some((partition, &key[..])),
                    Place::Catalog => None,
                });
            Box::pin(self.txn.wait_before_reads(relation.table.space, placed, mode)).await?;
        }
        Ok(())
    }

    /// The keys of the rows that some ranges of an index lead to.
    pub(super) async fn read_entries(
        &self,
        table: &Table,
        scan: &Scan,
        ranges: Vec<KeyRange>,
        verb: impl Fn(&[u8], Option<Vec<u8>>) -> Verb,
    ) -> Flow<Vec<Vec<u8>>> {
        let space = scan.space(table);
        let mut lookups = Vec::new();
        for range in ranges {
            let places = self.places_of_entries(table, scan, &range)?;
            let verb = verb(&range.from, range.to);
            let access = Access { space, key: range.from, verb };
            lookups.extend(places.into_iter().map(|place| (place, access.clone())));
        }
        let keys = self.exchange(lookups).await?.into_iter().flat_map(|a| a.into_rows());
        // A row may have several of the terms.
        Ok(if scan.is_inverted(table) {
            BTreeSet::from_iter(keys).into_iter().collect()
        } else {
            keys.collect()
        })
    }

    pub(super) fn places_of_entries(
        &self,
        table: &Table,
        scan: &Scan,
        range: &KeyRange,
    ) -> Flow<Vec<Place>> {
        Ok(match range.partition {
            _ if table.is_reference() => vec![Place::Catalog],
            _ if !scan.is_driven_by_coordinator(table) => self
                .here
                .into_iter()
                .filter(|_| self.may_hold(range))
                .map(Place::Partition)
                .collect(),
            Some(partition) => vec![Place::Partition(partition)],
            None => {
                let partitions = self.all_partitions()?;
                // Each gets its own copy of the range's ends.
                let bytes = range.from.len() + range.to.as_ref().map_or(0, Vec::len);
                shardline_fiber::afford(2 * bytes * partitions.len());
                shardline_fiber::step(partitions.len());
                partitions.into_iter().map(Place::Partition).collect()
            }
        })
    }

    /// The ranges of keys that a scan covers, in order and without overlap.
    pub(super) fn key_ranges(
        &self,
        frame: &Frame,
        scan: &Scan,
        table: &Table,
    ) -> Result<Vec<KeyRange>> {
        self.key_ranges_in(frame, scan, table, |partition| Some(partition) == self.here)
    }

    /// A short range of the table's own keys is listed, but only for the partitions that are wanted.
    pub(super) fn key_ranges_in(
        &self,
        frame: &Frame,
        scan: &Scan,
        table: &Table,
        is_wanted: impl Fn(PartitionId) -> bool,
    ) -> Result<Vec<KeyRange>> {
        self.note_scan(scan, table);
        let index = scan.index.map(|index| &table.indexes[index]);
        let routing =
            index.map_or(table.distribution_column(), |index| table.routing_column(index));
        let columns = scan.key_columns(table);
        let mut prefixes = vec![(Vec::new(), None)];
        let mut named = 0;
        for (part, &column) in scan.prefix.iter().zip(columns) {
            let mut values = match part {
                KeyPart::Is(value) => vec![frame.eval(value, &[])?],
                KeyPart::In(array) => {
                    frame.eval(array, &[])?.as_array().unwrap_or_default().to_vec()
                }
            };
            values.retain(|value| !value.is_null());
            values.sort_unstable();
            values.dedup();
            if prefixes.len() > 1
                && values.len() > 1
                && prefixes.len() * values.len() > MOST_COMBINATIONS
            {
                break;
            }
            let longer = prefixes.iter().flat_map(|(prefix, partition)| {
                values.iter().map(|value| {
                    let routed = (Some(column) == routing)
                        .then(|| self.partition_in(table.bucket_width(column), value));
                    (extended(prefix, value, false), routed.or(*partition))
                })
            });
            prefixes = longer.collect();
            named += 1;
        }
        let bound = |bound: &Option<(_, bool)>| {
            let bound = bound.as_ref().filter(|_| named == scan.prefix.len());
            bound
                .map(|(value, inclusive)| frame.eval(value, &[]).map(|v| (v, *inclusive)))
                .transpose()
        };
        let (mut low, mut high) = (bound(&scan.low)?, bound(&scan.high)?);
        if low.iter().chain(&high).any(|(value, _)| value.is_null()) {
            return Ok(Vec::new());
        }
        if let ([(prefix, _)], Some(from), Some(to)) = (&prefixes[..], &low, &high)
            && Some(columns[named]) == routing
            && table.bucket_width(columns[named]) == BucketWidth::ONE
            && let Some(values) = few_between(from, to)
            && [true, false].iter().all(|&is_low| scan.rest_of_bound(table, is_low).is_empty())
        {
            let values = values.map(Value::Int).map(|value| (self.partition_of(&value), value));
            let wanted = values.filter(|(at, _)| index.is_some() || is_wanted(*at));
            prefixes = wanted.map(|(at, it)| (extended(prefix, &it, false), Some(at))).collect();
            (low, high, named) = (None, None, named + 1);
            if scan.is_backward {
                prefixes.reverse();
            }
        }
        let is_whole_key = named == columns.len() && index.is_none_or(Index::is_unique);
        let (start, end) = match named == scan.prefix.len() && !is_whole_key {
            true => ends_after_prefix(frame, scan, table, [low, high])?,
            false => (Vec::new(), None),
        };
        let ranges = prefixes.into_iter().map(|(mut from, partition)| {
            let to =
                (!is_whole_key).then(|| [&from, end.as_deref().unwrap_or(&[AFTER_ALL])].concat());
            from.extend_from_slice(&start);
            KeyRange { from, to, partition }
        });
        Ok(ranges.filter(|range| range.to.as_ref().is_none_or(|to| range.from < *to)).collect())
    }
}

/// Where a scan's keys start and end, among those that share a prefix.
fn ends_after_prefix(
    frame: &Frame,
    scan: &Scan,
    table: &Table,
    [low, high]: [Option<(Value, bool)>; 2],
) -> Result<(Vec<u8>, Option<Vec<u8>>)> {
    let encoded = |(value, is_inclusive): (Value, bool), is_low: bool| {
        let mut bytes = extended(&[], &value, false);
        for next in scan.rest_of_bound(table, is_low) {
            // An error is left for a row that needs the value.
            match frame.eval(&next, &[]) {
                Ok(Value::Null) | Err(_) => break,
                Ok(value) => key::encode(&value, &mut bytes),
            }
        }
        bytes.extend((is_inclusive != is_low).then_some(AFTER_ALL));
        bytes
    };
    let mut start = low.map(|it| encoded(it, true)).unwrap_or_default();
    let mut end = high.map(|it| encoded(it, false));
    if let Some(text) = scan.text_start(table)
        && let Some(text) = frame.eval(text, &[])?.as_str()
    {
        // A text's key is its bytes.
        start = start.max(text.into());
        end = end.into_iter().chain([after_prefix(text.as_bytes())]).min();
    }
    Ok((start, end.or_else(|| scan.rejects_nulls(table).then(|| vec![key::NULL]))))
}

/// A prefix and one more value; or, if `is_after`, what follows all the keys that start so.
fn extended(prefix: &[u8], value: &Value, is_after: bool) -> Vec<u8> {
    let mut bytes = prefix.to_vec();
    key::encode(value, &mut bytes);
    bytes.extend(is_after.then_some(AFTER_ALL));
    bytes
}

/// What follows all the keys that start with these values.
pub(crate) fn after_prefix(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[AFTER_ALL]].concat()
}

/// The least key that follows this one.
pub(crate) fn after_key(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
