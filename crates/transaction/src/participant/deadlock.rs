//! Distributed deadlock detection by edge chasing, after Chandy, Misra and Haas.
//!
//! A waiter sends a probe to each holder that it waits for, through that holder's coordinator, which
//! knows where it may be waiting in turn. A probe that comes back to its initiator has found a cycle.
//! Waiters probe at once, so the one that closes a cycle finds it, and then ever less often.
//!
//! The victim is the youngest in the cycle, and keeps its age, so it cannot starve. But one whose
//! retry no client would notice goes before any other.

use shardline_replication::PartitionId;

use crate::coordinator::attempt::Phase;
use crate::ids::AttemptId;
use crate::message::{Message, Probe, ToCoordinator, ToPrimary, WaitId};
use crate::state::{State, tell};

/// A reader of a hot row waits for hundreds. It probes so many, and twice as many each round.
const FIRST_FAN_OUT: usize = 8;
/// Everybody may be waiting for a wide attempt, and their probes would swamp it. Its own probes find
/// the same cycles, so theirs pass through it only from this round on.
const ROUND_OF_FULL_FAN_OUT: u8 = 6;
const MOST_PROBES_REMEMBERED: usize = 1024;

impl State {
    pub fn start_probe(&mut self, partition: PartitionId, initiator: AttemptId, round: u8) {
        let number = self.next_number();
        let Some(primary) = self.primaries.get(&partition) else { return };
        let Some(branch) = primary.branches.get(&initiator) else { return };
        let Some(victim) = branch.wait.as_ref().map(|wait| wait.id) else { return };
        let own = self.attempts.get(&initiator).filter(|_| branch.sender.is_none());
        // One that holds no lock is in no cycle.
        if own.is_some_and(|it| it.participants.is_empty())
            && primary.locks.targets_of(initiator).is_empty()
        {
            return;
        }
        let may_fan_out = round >= ROUND_OF_FULL_FAN_OUT || branch.breadth as usize > FIRST_FAN_OUT;
        self.on_probe(
            partition,
            initiator,
            Probe { initiator, number, round, may_fan_out, victim },
        );
    }

    /// Passes a probe from a branch to the holders that it waits for, if any.
    pub fn on_probe(&mut self, partition: PartitionId, attempt: AttemptId, mut probe: Probe) {
        let Some(primary) = self.primaries.get_mut(&partition) else { return };
        let branch = primary.branches.get_mut(&attempt);
        let Some(wait) = branch.and_then(|branch| branch.wait.as_mut()) else { return };
        if wait.probes.len() >= MOST_PROBES_REMEMBERED {
            wait.probes.clear();
        }
        if wait.is_victim || !wait.probes.insert((probe.initiator, probe.number)) {
            return;
        }
        probe.victim = probe.victim.max(wait.id);
        let replication = &mut self.replication;
        if primary.locks.holders_blocking(attempt).any(|holder| holder == probe.initiator) {
            return tell(replication, probe.victim.partition, ToPrimary::Victim(probe.victim));
        }
        let fan_out = FIRST_FAN_OUT << probe.round.min(20);
        for holder in primary.locks.holders_blocking(attempt).take(fan_out) {
            let branch = &primary.branches[&holder];
            let node = match (branch.sender, branch.prepared_for()) {
                (Some(sender), _) => sender.node,
                (None, Some(decider)) if !self.attempts.contains_key(&holder) => {
                    replication.route(decider).primary.node
                }
                (None, _) => replication.me().node,
            };
            replication.send(node, &Message::About(holder, partition, ToCoordinator::Probe(probe)));
        }
    }

    /// At an attempt's node: passes a probe to wherever the attempt may be waiting.
    pub fn forward_probe(&mut self, id: AttemptId, probe: Probe) {
        let Some(attempt) = self.attempts.get(&id) else { return };
        let awaited: Vec<PartitionId> = match attempt.phase {
            Phase::Running if attempt.unanswered > FIRST_FAN_OUT && !probe.may_fan_out => {
                Vec::new()
            }
            Phase::Running => attempt.awaited().collect(),
            Phase::Delegated(agent) => vec![agent],
            Phase::Idle | Phase::Aborted(_) => return,
        };
        if let Some(coordinator) = attempt.coordinator {
            self.on_probe(coordinator, id, probe);
        }
        for partition in awaited {
            tell(&mut self.replication, partition, ToPrimary::Probe(id, probe));
        }
    }

    pub fn on_victim(&mut self, partition: PartitionId, victim: WaitId) {
        if let Some(branch) = self.branch(partition, victim.owner.attempt)
            && let Some(wait) = branch.wait.as_mut().filter(|wait| wait.id == victim)
        {
            wait.is_victim = true;
            branch.wake();
        }
    }
}
