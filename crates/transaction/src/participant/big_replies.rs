//! A big reply goes in parts, at the pace at which they are taken.
//!
//! In one message it would be copied whole several times within a turn, and would keep the heartbeats
//! behind it on its link. Either node could then be taken for dead. The acknowledgements only set the
//! pace: if a part is lost, the reply is too short when its end comes, and the attempt is given up.

use std::collections::VecDeque;
use std::time::Duration;

use shardline_replication::{Address, Config, PartitionId};

use crate::ids::AttemptId;
use crate::message::{Bytes, Done, Message, Part, ToCoordinator};
use crate::state::State;
use crate::timeouts::FAILOVER;
use crate::{Abort, Rpc, Txn};

const PARTS_IN_FLIGHT: usize = 4;

/// What one turn copies at most, which is 1 MiB.
pub(crate) fn part_bytes(config: &Config) -> usize {
    16 * config.chunk_bytes
}

impl Txn {
    /// Takes the reply out of an answer and sends it ahead, if it is big. Returns its length if so.
    pub(super) async fn send_reply_ahead(&self, to: Address, done: &mut Done) -> Option<u64> {
        let size = part_bytes(self.shared.state().replication.config());
        let reply = done.result.as_mut().ok().filter(|reply| reply.0.len() > size)?;
        let (reply, mut untaken) = (std::mem::take(&mut reply.0), VecDeque::<Rpc>::new());
        let (step, length) = (done.step, reply.len() as u64);
        for (bytes, offset) in reply.chunks(size).zip((0..).step_by(size)) {
            if untaken.len() == PARTS_IN_FLIGHT {
                Box::pin(untaken.pop_front()?.response(FAILOVER)).await;
            }
            // A node takes its own parts at once, so their acknowledgements would not end the turn.
            if Box::pin(self.take_turn(Duration::ZERO)).await.is_err() {
                break;
            }
            let taken = self.shared.expect_response();
            let part =
                Part { step, length, offset, bytes: Bytes(bytes.to_vec()), ack: taken.number };
            let message = Message::About(self.attempt, self.partition(), ToCoordinator::Part(part));
            let replication = &mut self.shared.state().replication;
            replication.count("reply_part_sent");
            replication.send_unaggregated(to, &message);
            untaken.push_back(taken);
        }
        Some(length)
    }
}

impl State {
    pub fn on_part(&mut self, from: Address, id: AttemptId, partition: PartitionId, part: Part) {
        let (Part { step, length, offset, bytes, ack }, now) = (part, self.now());
        self.send(from, &Message::RpcResponse(from.peer.incarnation, ack, Bytes::default()));
        self.make_room_for_reply(bytes.0.len());
        let attempt = self.attempts.get_mut(&id);
        let participant = attempt.and_then(|it| it.participants.get_mut(&partition));
        let Some(participant) = participant.filter(|it| it.answered == step) else { return };
        if participant.refusal_of(step, length as usize).is_some() {
            participant.heard_at = now;
            return;
        }
        let reply = &mut participant.reply_parts;
        // Growing a big buffer is one long copy.
        if offset == reply.len() as u64
            && reply.try_reserve_exact(length.saturating_sub(offset) as usize).is_ok()
        {
            reply.extend_from_slice(&bytes.0);
            participant.heard_at = now;
        }
    }

    /// Puts the parts back into their answer.
    pub fn on_last_part(
        &mut self,
        from: Address,
        (id, partition): (AttemptId, PartitionId),
        (length, mut done): (u64, Done),
        publishes: bool,
    ) {
        let attempt = self.attempts.get_mut(&id);
        let participant = attempt.and_then(|it| it.participants.get_mut(&partition));
        let Some(participant) = participant.filter(|it| it.answered <= done.step) else { return };
        let reply = std::mem::take(&mut participant.reply_parts);
        let refusal = participant.refusal_of(done.step, length as usize);
        done.result = match reply.len() as u64 == length {
            true => Ok(Bytes(reply)),
            false => Err(refusal.unwrap_or(Abort::Lost(partition).into())),
        };
        let answer =
            if publishes { ToCoordinator::Published(done) } else { ToCoordinator::Done(done) };
        self.on_coordinator_message(from, id, partition, answer);
    }
}
