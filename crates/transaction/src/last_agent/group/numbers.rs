//! The numbers that a group draws from sequences.
//!
//! The first member to draw takes numbers for those behind it too. All of them had their locks before
//! that trip left, so each number is above those that the rows' earlier holders drew. The numbers are
//! *spoilt* when any run locks a row that it did not hold by then: the row may have a later number, and
//! that run could pass it on to the members behind.

use std::ops::Range;

use crate::counter::Source;
use crate::counter::draw::MOST_AT_ONCE;
use crate::counter::trips::Taken;
use crate::ids::AttemptId;
use crate::message::Body;
use crate::timeouts::FAILOVER;
use crate::{Abort, Txn};

/// By counter: how many numbers each member of a queue's last group drew, if that was several.
pub(super) type Appetite = Vec<(u64, u64)>;

#[derive(Default)]
pub(super) struct Numbers {
    stocks: Vec<Stock>,
    expected: Appetite,
    /// How many members have begun to run, and how many have not.
    begun: u64,
    behind: u64,
    /// How many trips' numbers have been spoilt.
    spoilt: u64,
    pub has_run_drawn: bool,
}

/// What is left of one counter's last trip.
struct Stock {
    source: Source,
    left: Result<(Range<u64>, AttemptId), Abort>,
    is_spoilt: bool,
    /// By the whole group.
    drawn: u64,
}

impl Numbers {
    pub fn expecting(expected: Appetite) -> Numbers {
        Numbers { expected, ..Numbers::default() }
    }

    pub fn appetite(&self) -> Appetite {
        let each = self.stocks.iter().map(|it| (it.source.counter, it.drawn / self.begun));
        each.filter(|it| it.1 > 1).collect()
    }

    pub fn begin_run(&mut self, behind: usize) {
        (self.begun, self.behind, self.has_run_drawn) = (self.begun + 1, behind as u64, false);
    }

    pub fn spoil(&mut self) {
        self.spoilt += u64::from(self.stocks.iter().any(|it| !it.is_spoilt));
        self.stocks.iter_mut().for_each(|it| it.is_spoilt = true);
    }

    /// None if that takes a trip.
    fn next(&mut self, source: Source) -> Option<Result<u64, Abort>> {
        let stock = self.stocks.iter_mut().find(|it| it.source.counter == source.counter)?;
        match &mut stock.left {
            // The counter has checked the rights under one catalog only.
            Ok(_) if stock.source != source && source.checked_under.is_some() => None,
            Ok(_) if stock.is_spoilt => None,
            Ok((left, _)) => left.next().inspect(|_| stock.drawn += 1).map(Ok),
            Err(why) => (stock.source == source).then_some(Err(*why)),
        }
    }

    /// How many to ask for. What is left over may become a gap.
    fn wanted(&self, counter: u64, drawn: u64) -> u64 {
        // A few times as many members as have lately come between two spoilings.
        let members =
            (8 * self.begun).checked_div(self.spoilt).unwrap_or(u64::MAX).min(self.behind);
        let expected = self.expected.iter().find(|it| it.0 == counter).map_or(1, |it| it.1);
        ((1 + members) * (drawn / self.begun).max(expected)).min(MOST_AT_ONCE)
    }
}

impl Txn {
    /// [`Txn::draw`] in a last agent's run.
    pub(crate) async fn draw_in_group(&self, source: Source) -> Result<u64, Abort> {
        let group = self.group().ok_or_else(|| self.leave_to_group())?;
        self.upgrade_before_draw().await?;
        group.numbers.borrow_mut().has_run_drawn = true;
        if let Some(number) = group.numbers.borrow_mut().next(source) {
            return number;
        }
        let is_its = |it: &mut Stock| it.source.counter == source.counter;
        let old = group.numbers.borrow_mut().stocks.extract_if(.., is_its).next();
        let drawn = old.as_ref().map_or(0, |it| it.drawn);
        old.into_iter().for_each(|it| self.give_back_stock(it));
        let (partition, count) = (
            self.partition_of_counter(source.counter),
            group.numbers.borrow().wanted(source.counter, drawn),
        );
        self.shared.state().replication.count("drawn_for_group");
        let trip = self.shared.take_by_next_trip(partition, source, count);
        let left = match self.shared.timeout(FAILOVER, trip).await {
            Some(Ok(Taken { first, taker })) => Ok((first..first.saturating_add(count), taker)),
            // The counter is being closed, and a group waits for no other transaction.
            Some(Err(Abort::LockTimeout)) => Err(Abort::Diverged),
            Some(Err(why)) => Err(why),
            None => Err(Abort::Lost(partition)),
        };
        group.running_since.set(self.shared.state().now());
        let numbers = &mut *group.numbers.borrow_mut();
        numbers.stocks.push(Stock { source, left, is_spoilt: false, drawn });
        numbers.next(source).unwrap_or(Err(Abort::Diverged))
    }

    /// A member that sleeps draws afterwards, as it would by itself.
    pub(crate) fn spoil_numbers_of_group(&self) {
        self.group().into_iter().for_each(|it| it.numbers.borrow_mut().spoil());
    }

    pub(super) fn give_back_numbers(&self, numbers: Numbers) {
        numbers.stocks.into_iter().for_each(|it| self.give_back_stock(it));
    }

    /// It does not wait for the answer, since the hot row is locked.
    fn give_back_stock(&self, Stock { source: Source { counter, .. }, left, .. }: Stock) {
        let Some((unused, taker)) = left.ok().filter(|it| !it.0.is_empty()) else { return };
        let (shared, partition) = (self.shared.clone(), self.partition_of_counter(counter));
        self.shared.state().scheduler.spawn(Box::pin(async move {
            let request = shared.request(partition, Body::GiveBack { counter, taker, unused });
            _ = shared.timeout(FAILOVER, request).await;
        }));
    }
}
