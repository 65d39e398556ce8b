//! Checks the feed's tickets in every order of events, within bounds.
//!
//! A ticketed commit must be stamped above every ticketed commit that precedes it by any chain of
//! conflicts and real time, through readers, snapshots and unpublished writers too. Each of those
//! carries a ghost, `after`: the highest timestamp among its predecessors.
//!
//! It runs none of the nodes' code. Each of three shards has one row, and clocks travel only with
//! tickets, votes and outcomes. Relays and the oracle's own stamps are left out.

use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::VariantArray;

const ORDERED: &str = "the feed's order fits conflicts and real time";

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
enum Rule {
    /// A writer needs a ticket that left after it began, and not one that was already under way.
    Fresh,
    /// It is stamped only in a generation that the oracle has opened.
    Opened,
    /// Whoever frees a lock without a ticket marks it.
    Marks,
    /// A vote, or a delegation to a last agent, says whether its shard is past the marks on its locks.
    Votes,
    /// An outcome brings the clock before it frees a lock.
    Outcome,
    /// A snapshot marks what it reads, and outdates the tickets of the writers that it holds up.
    Cut,
    /// A row counts as marked where it arrives without its marks: by a failover, a split or a share.
    Arrival,
    /// A new oracle starts above every generation that has been given.
    Ceiling,
    /// A deposed oracle's answer counts only for a ticket that left before it was deposed.
    Attested,
    /// An answer serves the earlier tickets too, but no later one that is under way.
    Numbered,
    /// A last agent's run without events counts as ticketed only if it has all that a writer would need.
    AtHand,
}

/// A generation, and a count within it.
type Timestamp = (u8, u8);

#[derive(Clone, Copy, Debug)]
struct Plan {
    /// If not, it is a reader or an unpublished writer.
    is_ticketed: bool,
    /// Whether it is such a one, but takes a ticketed stamp if it can without waiting.
    takes_ticket_at_hand: bool,
    /// In the order in which it locks them.
    rows: &'static [usize],
    /// The first row's shard, or for a last agent the last one's.
    decider: usize,
}

#[derive(Clone, Debug)]
struct Bounds {
    plans: Vec<Plan>,
    may_upset: bool,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
struct Clock {
    now: Timestamp,
    is_open: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Shard {
    clock: Clock,
    sent: u8,
    answered: u8,
    /// By number, from 1.
    tickets: [Ticket; 2],
    holder: Option<usize>,
    mark: u8,
    after: Timestamp,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Ticket {
    #[default]
    Idle,
    Asked {
        generation: u8,
        may_reach_deposed: bool,
    },
    Granted(u8),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Txn {
    has_begun: bool,
    locked: usize,
    ticket: u8,
    /// With whether it is covered.
    vote: Option<(Clock, bool)>,
    decided: Option<Clock>,
    has_ticketed_stamp: bool,
    after: Timestamp,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    shards: [Shard; 3],
    txns: [Txn; 3],
    opened: u8,
    /// The generation that a deposed oracle can still open below its ceiling.
    deposed: Option<u8>,
    acknowledged: Timestamp,
    has_had_upset: bool,
    is_misordered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Advance(usize),
    /// A whole trip at once, which spares most of the states. Only shard 1 takes its steps one by one.
    Fetch(usize),
    Send,
    Carry(usize),
    ReachDeposed(usize),
    Unlock(usize),
    FastClock(usize),
    Snapshot(usize),
    LoseMarks(usize),
    NewOracle,
}

impl Bounds {
    /// By shard.
    const MOST_TICKETS: [u8; 3] = [1, 2, 1];

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn advance(&self, state: &mut State, id: usize) -> Option<()> {
        let (plan, txn) = (self.plans[id], &mut state.txns[id]);
        let decider = &mut state.shards[plan.decider];
        if !txn.has_begun {
            (txn.has_begun, txn.after) = (true, state.acknowledged);
            txn.ticket = decider.sent + u8::from(self.keeps(Rule::Fresh));
        } else if let Some((clock, is_covered)) = txn.vote.take() {
            decider.clock = decider.clock.max(clock);
            if !is_covered && self.keeps(Rule::Votes) {
                txn.ticket = decider.sent + 1;
            }
        } else if let Some(&row) = plan.rows.get(txn.locked) {
            let shard = Some(&mut state.shards[row]).filter(|it| it.holder.is_none())?;
            (shard.holder, txn.locked) = (Some(id), txn.locked + 1);
            txn.after = txn.after.max(shard.after);
            match row == plan.decider {
                true => txn.ticket = txn.ticket.max(shard.mark),
                false => txn.vote = Some((shard.clock, shard.answered >= shard.mark)),
            }
        } else if txn.decided.is_none() {
            let is_open = decider.clock.is_open || !self.keeps(Rule::Opened);
            let has_ticket = decider.answered >= txn.ticket && is_open;
            (has_ticket || !plan.is_ticketed).then_some(())?;
            txn.has_ticketed_stamp = plan.is_ticketed
                || plan.takes_ticket_at_hand && (has_ticket || !self.keeps(Rule::AtHand));
            decider.clock.now.1 += u8::from(txn.has_ticketed_stamp);
            if plan.is_ticketed {
                state.is_misordered |= decider.clock.now <= txn.after;
                txn.after = decider.clock.now;
            }
            // The soonest answer is the hardest to keep in order.
            state.acknowledged = state.acknowledged.max(txn.after);
            (txn.decided, txn.ticket) = (Some(decider.clock), 0);
        }
        Some(())
    }

    /// Returns the ticket's index.
    fn send(&self, state: &mut State, at: usize) -> Option<usize> {
        let shard = Some(&mut state.shards[at]).filter(|it| it.sent < Bounds::MOST_TICKETS[at])?;
        let may_reach_deposed = state.deposed.is_none() || !self.keeps(Rule::Attested);
        let (index, generation) = (usize::from(shard.sent), shard.clock.now.0);
        shard.tickets[index] = Ticket::Asked { generation, may_reach_deposed };
        shard.sent += 1;
        Some(index)
    }

    /// To the oracle, or back.
    fn carry(&self, state: &mut State, at: usize, index: usize) -> Option<()> {
        let shard = &mut state.shards[at];
        match std::mem::take(&mut shard.tickets[index]) {
            Ticket::Idle => return None,
            Ticket::Asked { generation, .. } => {
                state.opened = state.opened.max(generation) + 1;
                shard.tickets[index] = Ticket::Granted(state.opened);
            }
            Ticket::Granted(generation) => {
                shard.clock = shard.clock.max(Clock { now: (generation, 0), is_open: true });
                let number = if self.keeps(Rule::Numbered) { index as u8 + 1 } else { shard.sent };
                shard.answered = shard.answered.max(number);
            }
        }
        Some(())
    }

    fn unlock(&self, state: &mut State, at: usize) -> Option<()> {
        let shard = &mut state.shards[at];
        let id = shard.holder.take()?;
        let clock = state.txns[id].decided?;
        shard.after = shard.after.max(state.txns[id].after);
        match state.txns[id].has_ticketed_stamp {
            true if self.keeps(Rule::Outcome) => shard.clock = shard.clock.max(clock),
            false if self.keeps(Rule::Marks) => shard.mark = shard.sent + 1,
            _ => {}
        }
        Some(())
    }

    fn snapshot(&self, state: &mut State, at: usize) {
        let writer = state.shards[at].holder.filter(|&id| state.txns[id].decided.is_none());
        state.shards[at].after = state.shards[at].after.max(state.acknowledged);
        if self.keeps(Rule::Cut) {
            state.shards[at].mark = state.shards[at].sent + 1;
        }
        if let Some(id) = writer {
            state.txns[id].after = state.txns[id].after.max(state.acknowledged);
            if self.keeps(Rule::Cut) {
                state.txns[id].ticket = state.shards[self.plans[id].decider].sent + 1;
            }
        }
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..self.plans.len()).map(Advance));
        actions.extend((0..3).map(Unlock).chain([Fetch(0), Send, Fetch(2)]));
        actions.extend((0..2).flat_map(|index| [Carry(index), ReachDeposed(index)]));
        if self.may_upset && !state.has_had_upset {
            let upsets = |at| [FastClock(at), Snapshot(at), LoseMarks(at)];
            actions.extend((0..3).flat_map(upsets).chain([NewOracle]));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        use Action::*;
        let mut state = last.clone();
        state.has_had_upset |=
            matches!(action, FastClock(_) | Snapshot(_) | LoseMarks(_) | NewOracle);
        match action {
            Advance(id) => self.advance(&mut state, id)?,
            Send => _ = self.send(&mut state, 1)?,
            Carry(index) => self.carry(&mut state, 1, index)?,
            Fetch(at) => {
                let index = self.send(&mut state, at)?;
                (0..2).try_for_each(|_| self.carry(&mut state, at, index))?;
            }
            ReachDeposed(index) => {
                let ticket = &mut state.shards[1].tickets[index];
                matches!(ticket, Ticket::Asked { may_reach_deposed: true, .. }).then_some(())?;
                *ticket = Ticket::Granted(state.deposed?);
            }
            Unlock(at) => self.unlock(&mut state, at)?,
            FastClock(at) => state.shards[at].clock = Clock { now: (10, 0), is_open: false },
            Snapshot(at) => self.snapshot(&mut state, at),
            LoseMarks(at) => {
                let shard = &mut state.shards[at];
                shard.mark = if self.keeps(Rule::Arrival) { shard.sent + 1 } else { 0 };
            }
            NewOracle => {
                state.deposed = Some(state.opened + 1);
                state.opened = if self.keeps(Rule::Ceiling) { state.opened + 1 } else { 0 }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Bounds>> {
        vec![
            Property::always(ORDERED, |_, state: &State| !state.is_misordered),
            Property::sometimes("all commit", |bounds: &Bounds, state: &State| {
                state.txns[..bounds.plans.len()].iter().all(|it| it.decided.is_some())
            }),
        ]
    }
}

/// A tap on a shard of its own; a tap, a payment or a last agent's commit; and a third that may link them.
fn all_bounds(without: Option<Rule>, upsets_all: bool) -> impl Iterator<Item = Bounds> {
    let plan = |rows, decider, is_ticketed| Plan {
        is_ticketed,
        takes_ticket_at_hand: false,
        rows,
        decider,
    };
    let rerun = |rows, decider| Plan { takes_ticket_at_hand: true, ..plan(rows, decider, false) };
    let seconds = [plan(&[1], 1, true), plan(&[1, 2], 1, true), plan(&[2, 1], 1, true)];
    let thirds = [
        plan(&[1], 1, false),
        plan(&[2], 2, false),
        plan(&[0, 2], 0, false),
        plan(&[2, 1], 2, true),
        rerun(&[1], 1),
        rerun(&[1, 2], 2),
    ];
    let bounds = |second, third: Option<Plan>, may_upset| {
        let plans = [plan(&[0], 0, true), second].into_iter().chain(third).collect();
        Bounds { plans, may_upset, without }
    };
    let mut all = Vec::from(seconds.map(|it| bounds(it, None, true)));
    all.extend(
        thirds.iter().flat_map(|&third| seconds.map(|it| bounds(it, Some(third), upsets_all))),
    );
    all.push(bounds(seconds[0], Some(thirds[0]), true));
    all.into_iter()
}

#[test]
fn no_order_of_events_misorders_the_feed() {
    check_all(false);
}

#[test]
#[ignore = "takes minutes; run it before a release"]
fn nor_does_an_upset_among_any_three_transactions() {
    check_all(true);
}

fn check_all(upsets_all: bool) {
    let mut states = 0;
    for bounds in all_bounds(None, upsets_all) {
        let checker = bounds.checker().spawn_dfs().join();
        checker.assert_properties();
        states += checker.unique_state_count();
    }
    println!("{states} states");
}

#[test]
fn every_rule_is_needed() {
    for &rule in Rule::VARIANTS {
        let path = all_bounds(Some(rule), false).find_map(|bounds| {
            let checker = bounds.checker().finish_when(HasDiscoveries::AnyFailures);
            checker.spawn_bfs().join().discovery(ORDERED)
        });
        let steps = path.unwrap_or_else(|| panic!("{rule:?} is not needed")).into_actions();
        println!("without {rule:?}, after {} steps: {steps:?}", steps.len());
    }
}
