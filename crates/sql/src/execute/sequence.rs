//! Drawing numbers from sequences.
//!
//! By default each draw goes to the sequence's counter, so a later draw gets a later number; see
//! [`shardline_transaction::Txn::draw`]. With `CACHE n` a node takes blocks instead, of `n` numbers or
//! more if it is busy. A session's statements run on many nodes, so it passes over a block that is
//! behind its last number. Each role has blocks of its own, since a right is confirmed only as a block is
//! taken: a node that has missed a `REVOKE` lets that role use up no other role's numbers.
//!
//! `setval` replaces the counter, and a rollback brings the old one back. So that one is moved past
//! the new one's numbers, whenever those are shown without a commit.

use std::cell::{Cell, RefCell, RefMut};
use std::mem;
use std::ops::Range;

use rustc_hash::FxHashMap;
use shardline_transaction::{Abort, CatalogVersion, Drawer, Source};
use shardline_value::Result;

use super::{Flow, Run};
use crate::access::{Privilege, SUPERUSER_ID};
use crate::bail;
use crate::catalog::{Definer, Oid, Sequence};
use crate::plan::{Expr, Op, Operator, Plan};
use crate::session::{DrawnAhead, Sequences};
use crate::system::Builtin;

/// A block is this many times smaller than all that the node has drawn, which bounds the gaps.
const DRAWN_FOR_EACH_RESERVED: u64 = 64;
const LARGEST_BLOCK: u64 = 4096;
/// Of the counters that one transaction's `setval`s replace, the first and the latest are kept up.
const MOST_REPLACED: usize = 4;
/// Each `setval` leaves one behind. To forget a block only makes a gap.
const MOST_BLOCKS: usize = 1 << 16;

/// `txid_current()` counts like a sequence. Those of users have random counters.
const TRANSACTION_COUNTER: u64 = 1;
/// As in PostgreSQL.
const FIRST_TRANSACTION_ID: i64 = 3;
/// Among a session's numbers, these say which transaction last drew an id, and which id.
const TRANSACTION_START: Oid = Oid(1);
const TRANSACTION_ID: Oid = Oid(2);

#[derive(Default)]
pub struct SequenceBlocks {
    counters: RefCell<FxHashMap<u64, Counter>>,
    counters_made: Cell<u64>,
}

/// A session's role, and the one that its function runs as.
type Roles = (Oid, Oid);

#[derive(Default)]
struct Counter {
    blocks: FxHashMap<Roles, Block>,
    /// The transaction whose `setval` made it, and the sequence as a rollback may leave it.
    replaces: Option<(u128, Vec<Sequence>)>,
}

#[derive(Default)]
struct Block {
    left: Range<u64>,
    /// Since a session last passed over it.
    drawn: u64,
    /// Once one has, `CACHE` would only waste numbers.
    was_passed_over: bool,
}

/// What one job has drawn.
#[derive(Default)]
pub struct Draws {
    /// The session's, which go back to it with the reply.
    last_numbers: RefCell<Sequences>,
    by_counter: RefCell<FxHashMap<u64, Draw>>,
    /// Of the batch that it is working through, the current row included.
    rows_left: Cell<usize>,
    /// Whether all those will draw as the current row does.
    is_certain: Cell<bool>,
    /// Sequences that `setval` has replaced, each with a number that it must be moved past.
    owed: RefCell<Vec<(Sequence, i64)>>,
}

#[derive(Default)]
struct Draw {
    count: u64,
    last: Option<i64>,
    /// Where the positions begin, after the last, that others may draw.
    end: u64,
    /// With `CACHE`, a job that draws many keeps its own block, which no other session can throw away.
    left: Range<u64>,
    /// Those that took it.
    roles: Option<Roles>,
    /// Without `CACHE`.
    ordered: Drawer,
    /// The latest catalog under which the job has confirmed its rights.
    confirmed_under: Option<CatalogVersion>,
}

impl Draws {
    /// Goes through rows for which expressions are evaluated, so that their draws can share a trip.
    pub fn batch<T>(&self, count: usize, rows: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        rows.enumerate().map(move |(done, row)| {
            // A lone row is most likely a function's or a subquery's, within a larger batch.
            if count > 1 {
                self.rows_left.set(count - done);
            }
            row
        })
    }

    /// For a plan that is about to be read to its end, for as long as the result is kept. If it is a
    /// list of rows that all draw, the first can take the numbers of the rest, and leave no gap.
    pub(super) fn expect(&self, plan: &Plan) -> impl Sized + use<'_> {
        let outer = self.is_certain.replace(draws_evenly(plan));
        scopeguard::guard(&self.is_certain, move |it| it.set(outer))
    }

    fn with<T>(&self, sequence: &Sequence, change: impl FnOnce(&mut Draw) -> T) -> T {
        change(self.by_counter.borrow_mut().entry(sequence.counter).or_default())
    }

    #[inline]
    pub(super) fn are_unfinished(&self) -> bool {
        !self.by_counter.borrow().is_empty() || !self.owed.borrow().is_empty()
    }

    pub(super) fn last_numbers(&self) -> RefMut<'_, Sequences> {
        self.last_numbers.borrow_mut()
    }
}

impl SequenceBlocks {
    fn with<T>(&self, sequence: &Sequence, change: impl FnOnce(&mut Counter) -> T) -> T {
        change(self.counters.borrow_mut().entry(sequence.counter).or_default())
    }
}

impl Run {
    /// The last number that any node may have handed out, or else the next one, and which it is.
    pub async fn sequence_state(&self, sequence: &Sequence) -> Flow<(i64, bool)> {
        self.rely_on([Definer::Object(sequence.id)]);
        self.settle_counter(sequence).await?;
        let taken = self.txn.reserve(sequence.counter, 0).await?;
        let (last, is_called) = sequence.state_after(taken);
        // A `setval` may skip ahead of this too.
        self.draws.with(sequence, |own| {
            if own.last.is_none() && is_called {
                (own.last, own.end) = (Some(last), taken);
            }
        });
        Ok((last, is_called))
    }

    /// For a change that replaces a sequence's counter. Returns how many numbers that has given.
    pub async fn close_counter(&self, sequence: &Sequence) -> Flow<u64> {
        self.settle_counter(sequence).await?;
        Ok(self.txn.close_counter(sequence.counter).await?)
    }

    /// Makes a sequence's counter stand where this job's draws have left it.
    async fn settle_counter(&self, sequence: &Sequence) -> Flow<()> {
        let mut drawer = self.draws.with(sequence, |own| mem::take(&mut own.ordered));
        Box::pin(self.txn.give_back(sequence.counter, &mut drawer)).await;
        self.pay_owed(|it| it.counter == sequence.counter).await
    }

    /// Where `setval` is to leave a sequence whose counter has given `taken` numbers. A job that
    /// skips ahead of its own last number does not mean to go back over what others have drawn since.
    pub fn position_for_setval(&self, sequence: &Sequence, taken: u64, value: i64) -> Option<i64> {
        let (last, end) = self.draws.with(sequence, |own| (own.last, own.end));
        if sequence.cycles || sequence.is_before(value, last?) {
            return None;
        }
        // Others could draw the rest of a block until this commits, so it is given up.
        self.draws.with(sequence, |own| own.left = 0..0);
        let blocks = self.engine.sequence_blocks().with(sequence, |it| mem::take(&mut it.blocks));
        let last = blocks.values().find(|it| it.left.end == taken);
        let drawn = last.map_or(taken, |it| it.left.start);
        let (latest, _) = sequence.state_after(drawn);
        (drawn > end && sequence.is_before(value, latest)).then_some(latest)
    }

    /// After a `setval`, or an `ALTER SEQUENCE` that goes on from the last number.
    pub fn note_replacement(&self, old: &Sequence, new: &Sequence) {
        let mut replaced = self.replaced_by(old);
        let counters = &self.engine.sequence_blocks().counters;
        if counters.borrow().len() > MOST_BLOCKS {
            counters.take();
        }
        if replaced.len() == MOST_REPLACED {
            replaced.remove(1);
        }
        replaced.push(old.clone());
        let replaces = Some((self.txn.id(), replaced));
        self.engine.sequence_blocks().with(new, |counter| counter.replaces = replaces);
        // New rules skip nothing until a number is drawn.
        if new.counts_like(old)
            && let Ok(last) = i64::try_from(new.first - i128::from(new.increment))
        {
            self.owe(new, last);
        }
    }

    fn replaced_by(&self, sequence: &Sequence) -> Vec<Sequence> {
        self.engine.sequence_blocks().with(sequence, |counter| match &counter.replaces {
            Some((by, replaced)) if *by == self.txn.id() => replaced.clone(),
            _ => Vec::new(),
        })
    }

    fn owe(&self, sequence: &Sequence, number: i64) {
        let could_repeat = |old: &Sequence| (old.min..=old.max).contains(&number);
        for old in self.replaced_by(sequence).into_iter().filter(could_repeat) {
            let mut owed = self.draws.owed.borrow_mut();
            match owed.iter_mut().rfind(|(it, _)| it.counter == old.counter) {
                Some((_, last)) if old.is_before(*last, number) => *last = number,
                Some(_) => {}
                None => owed.push((old, number)),
            }
        }
    }

    async fn pay_owed(&self, is_due: impl Fn(&Sequence) -> bool) -> Flow<()> {
        let due = Vec::from_iter(self.draws.owed.borrow_mut().extract_if(.., |it| is_due(&it.0)));
        for (sequence, last) in due {
            // The transaction still has the counter's lock, so nobody comes between the two.
            let taken = Box::pin(self.txn.reserve(sequence.counter, 0)).await?;
            let missing = sequence.count_through(last).saturating_sub(taken);
            if missing > 0 {
                Box::pin(self.txn.reserve(sequence.counter, missing)).await?;
            }
        }
        Ok(())
    }

    /// At the end of a script. If that `commits`, only what it has undone itself is owed: it may yet be
    /// run again unseen, and must then find the sequence where it was.
    pub(super) async fn finish_draws(&self, commits: bool) -> Flow<()> {
        for (counter, mut own) in self.draws.by_counter.take() {
            Box::pin(self.txn.give_back(counter, &mut own.ordered)).await;
            let mut counters = self.engine.sequence_blocks().counters.borrow_mut();
            let block = counters.get_mut(&counter).and_then(|it| it.blocks.get_mut(&own.roles?));
            if let Some(block) = block.filter(|it| it.left.is_empty()) {
                block.left = own.left;
            }
        }
        let is_back = |old: &Sequence| {
            let sequences = &self.view.unscoped().schema.sequences;
            sequences.get(&old.id).is_some_and(|it| it.counter == old.counter)
        };
        self.pay_owed(|old| !commits || is_back(old)).await
    }

    /// A second attempt at a transaction draws the same random numbers, but must not get the counter
    /// that the first has drawn from, wherever that ran.
    pub fn unused_counter(&self) -> u64 {
        let made = &self.engine.sequence_blocks().counters_made;
        let client = self.txn.client();
        let own = client.node().0 ^ u64::from(client.shard().0) << 40;
        self.context().random().wrapping_add(own).wrapping_add(made.replace(made.get() + 1))
    }

    pub async fn next_value(&self, sequence: &Sequence, is_default: bool) -> Flow<i64> {
        self.check_writable("nextval()")?;
        self.require_on_sequence(sequence.id, &[Privilege::Usage, Privilege::Update], is_default)?;
        if let Some(number) = self.txn.recall(sequence.counter) {
            self.note_draw(sequence);
            self.remember(sequence, number);
            return Ok(number);
        }
        self.pay_owed(|it| it.counter == sequence.counter).await?;
        let number = sequence.number(match sequence.cache {
            1 => self.draw_in_order(sequence).await?,
            _ => self.draw_from_block(sequence).await?,
        })?;
        self.draws.with(sequence, |own| own.last = Some(number));
        self.note_draw(sequence);
        self.owe(sequence, number);
        self.txn.remember(sequence.counter, number);
        self.remember(sequence, number);
        Ok(number)
    }

    /// Takes numbers from a sequence's counter, unless the job has lost its right to them. Its node may
    /// have missed a `REVOKE`, but the counter has not, and refuses a job that may be behind it.
    async fn take_by_right(
        &self,
        sequence: &Sequence,
        mut take: impl AsyncFnMut(Source) -> Result<u64, Abort>,
    ) -> Flow<u64> {
        let counter = sequence.counter;
        if self.session_role() != SUPERUSER_ID
            && let Some(sessions) = self.engine.sessions()
        {
            let known = self.txn.latest_catalog();
            let confirmed =
                self.draws.with(sequence, |own| own.confirmed_under.replace(known.version));
            if confirmed != Some(known.version) {
                self.confirm_rights_under(&known, |_| ())?;
            }
            match take(Source { counter, checked_under: Some(known.version) }).await {
                Err(Abort::StaleCatalog) => {}
                taken => return Ok(taken?),
            }
            self.confirm_rights_under(&Box::pin(sessions.current_catalog()).await?, |_| ())?;
        }
        Ok(take(counter.into()).await?)
    }

    /// Takes the next position in the sequence.
    async fn draw_in_order(&self, sequence: &Sequence) -> Flow<u64> {
        let mut drawer = self.draws.with(sequence, |own| mem::take(&mut own.ordered));
        let rows_left = self.draws.rows_left.get() as u64;
        drawer.set_certain(self.draws.is_certain.get());
        let draw = async |source| self.txn.draw(source, &mut drawer, rows_left).await;
        let count = self.take_by_right(sequence, draw).await?;
        self.draws.with(sequence, |own| (own.ordered, own.end) = (drawer, count.saturating_add(1)));
        Ok(count)
    }

    /// Takes a position in the sequence: from the job's own block, the node's, or the counter.
    async fn draw_from_block(&self, sequence: &Sequence) -> Flow<u64> {
        let (blocks, roles) =
            (self.engine.sequence_blocks(), (self.session_role(), self.current_role()));
        let (own, own_size) = self.draws.with(sequence, |own| {
            own.count += 1;
            (own.left.next(), own.count / DRAWN_FOR_EACH_RESERVED)
        });
        let last =
            self.draws.last_numbers.borrow().0.iter().find(|it| it.0 == sequence.id).map(|it| it.1);
        let is_behind = |count| {
            let next = sequence.number(count).ok().filter(|_| !sequence.cycles);
            last.zip(next).is_some_and(|(last, next)| !sequence.is_before(last, next))
        };
        let (shared, size) = blocks.with(sequence, |counter| {
            let block = counter.blocks.entry(roles).or_default();
            block.drawn += 1;
            if own.is_some() {
                return (None, 1);
            } else if !block.left.is_empty() && is_behind(block.left.start) {
                (block.left, block.drawn, block.was_passed_over) = (0..0, 0, true);
            }
            let least = if block.was_passed_over { 1 } else { sequence.cache };
            let size = (block.drawn / DRAWN_FOR_EACH_RESERVED).min(LARGEST_BLOCK).max(least);
            (block.left.next(), size)
        });
        let (count, end) = match (own, shared) {
            (Some(count), _) => return Ok(count),
            (None, Some(count)) => (count, count + 1),
            (None, None) => {
                let size = size.max(own_size.min(LARGEST_BLOCK));
                let reserve = async |source| self.txn.reserve(source, size).await;
                let first = self.take_by_right(sequence, reserve).await?;
                let left = first.saturating_add(1)..first.saturating_add(size);
                match own_size > 1 {
                    true => self
                        .draws
                        .with(sequence, |own| (own.left, own.roles) = (left.clone(), Some(roles))),
                    false if left.is_empty() => {}
                    false => blocks.with(sequence, |it| {
                        it.blocks.entry(roles).or_default().left = left.clone()
                    }),
                }
                (first, if own_size > 1 { left.end } else { left.start })
            }
        };
        self.draws.with(sequence, |own| own.end = end);
        Ok(count)
    }

    /// Drawn when the transaction first asks, and kept with the session, which no rollback changes.
    pub async fn transaction_id(&self) -> Flow<i64> {
        let began = (TRANSACTION_START, self.context().now);
        if let [first, (TRANSACTION_ID, id), ..] = self.draws.last_numbers.borrow().0[..]
            && first == began
        {
            return Ok(id);
        }
        let id = match self.txn.recall(TRANSACTION_COUNTER) {
            Some(id) => id,
            None => {
                let count =
                    self.txn.draw(TRANSACTION_COUNTER, &mut Drawer::out_of_turn(), 0).await?;
                count as i64 + FIRST_TRANSACTION_ID
            }
        };
        self.txn.remember(TRANSACTION_COUNTER, id);
        self.txn.note_draw(TRANSACTION_ID.0);
        let drawn = &mut self.draws.last_numbers.borrow_mut().0;
        drawn.retain(|(id, _)| !is_of_transaction(*id));
        drawn.splice(0..0, [began, (TRANSACTION_ID, id)]);
        Ok(id)
    }

    pub fn remember(&self, sequence: &Sequence, number: i64) {
        self.draws.last_numbers.borrow_mut().remember(sequence.id, number);
    }

    /// Notes the numbers that are new since `known`, as drawn for the row of this count.
    pub(super) fn note_drawn(&self, known: &mut Sequences, rows: usize, drawn: &mut DrawnAhead) {
        let now = self.draws.last_numbers.borrow();
        if *now != *known {
            let new = now.0.iter().filter(|it| !is_of_transaction(it.0) && !known.0.contains(it));
            drawn.numbers.extend(new.map(|&(id, number)| (rows, id, number)));
            known.0.clone_from(&now.0);
        }
    }

    /// Goes back to earlier numbers, but for the transaction's id.
    pub(super) fn forget_drawn_since(&self, before: Sequences) {
        let now = &mut self.draws.last_numbers.borrow_mut().0;
        now.retain(|(id, _)| is_of_transaction(*id));
        now.extend(before.0.into_iter().filter(|(id, _)| !is_of_transaction(*id)));
    }

    /// The same for `setval`, which does not change which sequence `lastval` is about.
    pub fn remember_set(&self, sequence: &Sequence, number: i64) {
        let sequences = &mut self.draws.last_numbers.borrow_mut().0;
        match sequences.iter_mut().find(|(known, _)| *known == sequence.id) {
            Some((_, last)) => *last = number,
            None => sequences.insert(sequences.len().saturating_sub(1), (sequence.id, number)),
        }
    }

    /// The number that the session last drew from a sequence, or from any.
    pub fn current_value(&self, wanted: Option<&Sequence>) -> Result<i64> {
        let database = self.database();
        let name = wanted.map(|sequence| &sequence.name);
        let drawn = &self.draws.last_numbers.borrow().0;
        let last = drawn.iter().rfind(|(id, _)| wanted.is_none_or(|wanted| wanted.id == *id));
        let last = last.filter(|(id, _)| database.schema.sequences.contains_key(id));
        if let Some(id) = wanted.map(|wanted| wanted.id).or(last.map(|(id, _)| *id)) {
            self.require_on_sequence(id, &[Privilege::Usage, Privilege::Select], true)?;
        }
        match (last, name) {
            (Some((_, number)), _) => Ok(*number),
            (None, Some(name)) => bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "currval of sequence \"{name}\" is not yet defined in this session"
            ),
            (None, None) => bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "lastval is not yet defined in this session"
            ),
        }
    }
}

/// Whether a plan lists several rows, which make the same draws and wait for nothing else.
fn draws_evenly(plan: &Plan) -> bool {
    fn is_draw(expr: &Expr) -> bool {
        match expr {
            Expr::Apply(Op::Cast(_), arguments) => arguments.iter().all(is_draw),
            Expr::Apply(Op::Builtin(Builtin::NextValue), arguments) => {
                matches!(arguments[..], [Expr::Constant(_), ..])
            }
            _ => false,
        }
    }
    fn waiting(exprs: &[Expr]) -> impl Iterator<Item = &Expr> {
        exprs.iter().filter(|it| it.waits())
    }
    match &plan.operator {
        Operator::Project(exprs) => draws_evenly(&plan.inputs[0]) && waiting(exprs).all(is_draw),
        Operator::Values(rows) => {
            rows.len() > 1
                && waiting(&rows[0]).all(is_draw)
                && rows.iter().all(|row| waiting(row).eq(waiting(&rows[0])))
        }
        _ => false,
    }
}

fn is_of_transaction(id: Oid) -> bool {
    [TRANSACTION_START, TRANSACTION_ID].contains(&id)
}
