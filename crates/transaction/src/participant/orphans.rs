//! Branches that have heard nothing for a while. One that has prepared asks for its outcome. Any
//! other asks whether its attempt still runs, and aborts if that attempt's node has failed.

use std::time::Duration;

use shardline_replication::{Replication, Time};

use super::branch::Branch;
use super::primary::Primary;
use crate::coordinator::poller::{Poller, is_only_busy};
use crate::message::{Message, ToCoordinator, ToPrimary};
use crate::state::tell;
use crate::timeouts::{FAILOVER, POLL, TIDY, crowding, fan_out};

/// A branch that holds nobody up allows its attempt this many times as long for its fan-out. Polls
/// start pings, and those of a few wide attempts can swamp a big cluster that is already slow.
const UNHURRIED: u32 = 20;

/// When a branch next asks why nothing has followed.
pub(crate) struct Watch {
    poll_at: Time,
    poller: Poller,
    breadth: u32,
}

impl Watch {
    pub fn new(now: Time) -> Watch {
        Watch { poll_at: now, poller: Poller::default(), breadth: 0 }
    }

    pub fn ask_at(&mut self, time: Time) {
        self.poll_at = time;
    }

    pub fn note_work(&mut self, breadth: u32, now: Time) {
        (self.poll_at, self.breadth) = (now + TIDY, breadth);
    }

    /// How many participants its attempt has.
    pub fn breadth(&self) -> usize {
        self.breadth as usize
    }
}

impl Branch {
    pub fn poll_delay(&self, holds_others_up: bool) -> Duration {
        fan_out(self.watch.breadth()) * if holds_others_up { 1 } else { UNHURRIED }
    }
}

impl Primary {
    pub fn poll_branches(&mut self, replication: &mut Replication) {
        let (now, mut orphans) = (replication.now(), Vec::new());
        let is_contended = self.locks.has_waiters();
        if now < self.next_poll && !is_contended {
            return;
        }
        // A branch that opens or prepares from now on is due no sooner.
        self.next_poll = now + POLL;
        for (&attempt, branch) in self.branches.iter_mut() {
            let (waited, delay) = (now - branch.since, branch.poll_delay(is_contended));
            let is_due = branch.watch.poll_at + delay <= now;
            let is_idle = || match is_contended && branch.task.is_none() {
                true => waited >= POLL / 2 + delay,
                false => waited >= TIDY + delay,
            };
            match (branch.prepared_for(), branch.sender) {
                (Some(decider), _) if is_due => {
                    branch.watch.poll_at = now + POLL;
                    if branch.watch.poller.should_ask_seldom(replication, decider) {
                        let question = ToPrimary::Ask { attempt, participant: self.partition };
                        tell(replication, decider, question);
                    }
                }
                (None, Some(sender)) if is_idle() => {
                    let is_busy = is_only_busy(replication, sender.peer.node, waited);
                    // A block's client would see the abort, so a hiccup of its node is not enough.
                    if replication.is_failed(sender.peer, branch.since)
                        || is_contended
                            && replication.is_unreachable(sender.peer.node)
                            && (!branch.is_block() || replication.is_gone(sender.peer.node))
                    {
                        orphans.push(attempt);
                    } else if is_due && !is_busy {
                        branch.watch.poll_at = now + waited.min(FAILOVER);
                        let question = ToCoordinator::IsRunning;
                        replication
                            .send(sender, &Message::About(attempt, self.partition, question));
                    } else if is_contended && !is_busy {
                        // Word of its end may have been lost, and others are paying for that.
                        let is_audible = replication.is_audible(sender.peer.node);
                        let polls = if is_audible { crowding(replication).pow(2) } else { 1 };
                        branch.watch.poll_at = branch.watch.poll_at.min(now + polls * POLL);
                    }
                }
                _ => {}
            }
            let due = match (branch.is_prepared(), branch.sender) {
                (true, _) => branch.watch.poll_at,
                (false, Some(_)) => branch.since + TIDY,
                (false, None) => Time::NEVER,
            };
            self.next_poll = self.next_poll.min(due);
        }
        for attempt in orphans {
            replication.count("orphan_aborted");
            self.abort(replication, attempt);
        }
    }
}
