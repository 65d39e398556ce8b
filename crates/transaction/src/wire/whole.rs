//! Puts a compact message together, for traces and tests.

use std::borrow::Cow;

use shardline_replication::{Incarnation, PartitionId};

use super::{Reader, read};
use crate::ids::AttemptId;
use crate::message::{
    Ack, Done, Message, Outcome, Request, ToCoordinator, ToGateway, ToPrimary, Work,
};

pub(crate) fn decode(bytes: &[u8]) -> Option<Message<'static>> {
    let mut message = Message::Acks(Vec::new());
    read(bytes, &mut message).map(|()| message)
}

impl Reader for Message<'static> {
    fn request(&mut self, partition: PartitionId, request: Request) {
        *self = Message::For(partition, ToPrimary::Request(Cow::Owned(request)));
    }

    fn answer(&mut self, gateway: Incarnation, number: u64, answer: ToGateway) {
        *self = Message::Re(gateway, number, answer);
    }

    fn work(&mut self, read: impl FnOnce(&mut Work) -> Option<PartitionId>) -> Option<()> {
        let mut work = Work::blank();
        *self = Message::For(read(&mut work)?, ToPrimary::Work(work));
        Some(())
    }

    fn done(
        &mut self,
        attempt: AttemptId,
        partition: PartitionId,
        done: &mut Done,
        publishes: bool,
    ) {
        let answer = if publishes { ToCoordinator::Published } else { ToCoordinator::Done };
        *self = Message::About(attempt, partition, answer(done.clone()));
    }

    fn outcome(
        &mut self,
        partition: PartitionId,
        attempt: AttemptId,
        coordinator: PartitionId,
        outcome: Outcome,
    ) {
        *self = Message::For(partition, ToPrimary::Outcome { attempt, coordinator, outcome });
    }

    fn ack(&mut self, ack: Ack) {
        if let Message::Acks(acks) = self {
            acks.push(ack);
        }
    }

    fn other(&mut self, message: Message<'static>) {
        *self = message;
    }
}
