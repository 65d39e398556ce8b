//! Keeps the replies that jobs have yet to await within the node's memory.
//!
//! A job pays for a reply when it takes it. But replies come whether or not it is looking, as while it
//! waits for an earlier one, or for its turn. So they are weighed as they arrive, and when they no longer
//! fit, the attempts that have most get an error in their place.

use std::cmp::Reverse;

use super::participants::{Participant, Participants};
use crate::Halt;
use crate::state::State;

/// Only a job's reply is longer, and any job may fail.
const SMALL_REPLY_BYTES: usize = 1 << 10;
const BYTES_BETWEEN_LOOKS: usize = 1 << 20;
/// So much is allowed even on a full node, whose rows must still be read.
const ALLOWED_BYTES: usize = 2 << 20;

impl Participant {
    fn unread_bytes(&self) -> usize {
        let whole = self.replies.iter().filter_map(|(_, reply)| reply.as_ref().ok()).map(Vec::len);
        whole.filter(|&bytes| bytes > SMALL_REPLY_BYTES).sum::<usize>() + self.reply_parts.len()
    }

    /// The error that is to stand for the reply to a step that has not been answered yet.
    #[inline]
    pub fn refusal_of(&self, step: u32, bytes: usize) -> Option<Halt> {
        let place = (bytes > SMALL_REPLY_BYTES).then(|| self.place_of_reply(step))??;
        self.replies[place].1.as_ref().err().cloned()
    }
}

impl Participants {
    /// Both those that have come, and those that are due.
    fn refuse_replies(&mut self, error: &Halt) {
        for (_, participant) in self.iter_mut() {
            for (step, reply) in &mut participant.replies {
                let is_due = *step >= participant.answered;
                if is_due || reply.as_ref().is_ok_and(|it| it.len() > SMALL_REPLY_BYTES) {
                    *reply = Err(error.clone());
                }
            }
            if participant.refusal_of(participant.answered, participant.reply_parts.len()).is_some()
            {
                participant.reply_parts = Vec::new();
            }
        }
    }
}

impl State {
    /// Comes before a reply, or a part of one, is kept.
    #[inline]
    pub fn make_room_for_reply(&mut self, bytes: usize) {
        if bytes > SMALL_REPLY_BYTES {
            self.memory.unweighed_replies += bytes;
            if self.memory.unweighed_replies >= BYTES_BETWEEN_LOOKS {
                self.memory.unweighed_replies = 0;
                self.shed_replies();
            }
        }
    }

    #[cold]
    fn shed_replies(&mut self) {
        let weigh = |all: &Participants| all.values().map(Participant::unread_bytes).sum::<usize>();
        let mut holders =
            Vec::from_iter(self.attempts.values().map(|it| (weigh(&it.participants), it.id)));
        holders.sort_unstable_by_key(|&holder| Reverse(holder));
        let mut total: usize = holders.iter().map(|&(bytes, _)| bytes).sum();
        for (bytes, id) in holders {
            let error = (total > ALLOWED_BYTES).then(|| self.engine.refuse_memory(total)).flatten();
            let Some((error, attempt)) = error.zip(self.attempts.get_mut(&id)) else { return };
            attempt.participants.refuse_replies(&error);
            self.replication.count("replies_refused");
            total -= bytes;
        }
    }
}
