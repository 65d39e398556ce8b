//! What a stream's consumer has acknowledged, and saving that in its slot.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use shardline_sql::HeldSlot;
use shardline_value::{Lsn, Result};

pub struct Acknowledged {
    position: Cell<Lsn>,
    /// That of the last message up to there, until it has been saved. Keepalives do not count, since
    /// consumers acknowledge those without storing them.
    message: Cell<Option<Lsn>>,
    /// For each chunk with messages beyond `position`: the stream's position before it, and its last message's.
    chunks: RefCell<VecDeque<[Lsn; 2]>>,
}

impl Acknowledged {
    /// A consumer has every message up to the `start` that it asks for, acknowledged or not.
    pub fn new(position: Lsn, start: Lsn) -> Acknowledged {
        let (position, message) = (position.into(), Some(start).into());
        Acknowledged { position, message, chunks: RefCell::default() }
    }

    pub fn position(&self) -> Lsn {
        self.position.get()
    }

    pub fn note_sent(&self, before: Lsn, last_message: Lsn) {
        self.chunks.borrow_mut().push_back([before, last_message]);
    }

    pub fn raise(&self, position: Lsn) {
        if position <= self.position.get() {
            return;
        }
        self.position.set(position);
        let mut chunks = self.chunks.borrow_mut();
        while let Some(&[_, last]) = chunks.front().filter(|[before, _]| *before < position) {
            // No keepalive comes within a chunk, so a position in there is a message's.
            self.message.set(Some(last.min(position)));
            if last > position {
                break;
            }
            chunks.pop_front();
        }
    }

    /// Returns the position that it has saved.
    pub async fn save(&self, slot: &HeldSlot<'_>) -> Result<Lsn> {
        let position = self.position.get();
        if let Some(message) = self.message.get()
            && slot.note_received(message).await?
        {
            self.message.update(|latest| latest.filter(|&it| it != message));
        }
        slot.advance(position).await?;
        Ok(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_acknowledged_keepalive_stands_for_the_message_before_it() {
        let acknowledged = Acknowledged::new(Lsn(5), Lsn(7));
        acknowledged.note_sent(Lsn(10), Lsn(20));
        acknowledged.note_sent(Lsn(30), Lsn(40));
        let messages = [10, 15, 30, 12, 50].map(|position| {
            acknowledged.raise(Lsn(position));
            acknowledged.message.get().map(|it| it.0)
        });
        assert_eq!(messages, [Some(7), Some(15), Some(20), Some(20), Some(40)]);
    }
}
