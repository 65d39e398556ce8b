use std::borrow::Cow;

use fastrand::Rng;
use shardline_replication::{EpochNumber, Incarnation};
use shardline_store::Space;

use super::*;
use crate::catalog::{CatalogVersion, Definers};
use crate::feed::Timestamp;
use crate::message::Bytes;
use crate::snapshot::Stamp;
use crate::{Abort, Age, Failure};

/// Makes the messages that may be compact, now and then with something that has no such form.
struct Dice(Rng);

impl Dice {
    fn rarely(&mut self) -> bool {
        self.0.u8(..12) == 0
    }

    fn small(&mut self) -> u32 {
        self.0.u32(..) >> self.0.u8(..32)
    }

    fn partition(&mut self) -> PartitionId {
        PartitionId(self.small())
    }

    fn bytes(&mut self) -> Bytes {
        Bytes((0..self.0.u8(..) >> self.0.u8(..8)).map(|_| self.0.u8(..)).collect())
    }

    fn attempt(&mut self) -> AttemptId {
        AttemptId::new(Incarnation(self.0.u64(..)), self.0.u64(..))
    }

    fn age(&mut self) -> Age {
        Age { micros: self.0.u64(..), tie: self.0.u32(..) }
    }

    fn definers(&mut self) -> Definers {
        (0..self.0.u8(..16)).map(|_| Space(self.small())).collect()
    }

    fn request(&mut self) -> Request {
        let epoch = EpochNumber(u64::from(self.small()) * 3);
        Request {
            slot: self.small(),
            number: self.0.u64(..),
            try_number: 1 + u32::from(self.rarely()),
            epoch,
            first_epoch: if self.rarely() {
                EpochNumber(u64::from(self.small()) * 3)
            } else {
                epoch
            },
            age: self.age(),
            canceled: self.rarely(),
            body: match (self.rarely(), self.0.bool()) {
                (true, _) => Body::Ready,
                (false, true) => Body::Run(self.bytes()),
                (false, false) => {
                    let row = FirstRow { hash: self.0.u32(..), max_wait_millis: self.small() };
                    Body::RunInTurn(self.bytes(), row)
                }
            },
        }
    }

    fn work(&mut self) -> Work {
        let base = CatalogVersion {
            sequence: self.0.u64(..),
            nonce: self.0.u64(..),
            splits: self.small(),
        };
        let [must_be_latest, is_cheap_to_retry, is_read_only, is_degraded, early] =
            [(); 5].map(|()| self.0.bool());
        let prepare = Finish::Prepare { coordinator: self.partition(), early };
        let writes = Finish::PrepareWrites { coordinator: self.partition() };
        let kinds = [
            HotRows::Speculate,
            HotRows::SpeculateWithoutEscrow,
            HotRows::Lock,
            HotRows::LockForWhole,
        ];
        let hot_rows = self.0.choice(kinds).unwrap();
        let op = |it: &mut Dice| match it.0.bool() {
            _ if it.rarely() => Op::Unlock,
            true => Op::Job(it.bytes()),
            false => Op::Assumed(it.bytes()),
        };
        Work {
            attempt: self.attempt(),
            age: self.age(),
            step: self.small(),
            catalog: Versions {
                base,
                draft: self.rarely().then_some(base),
                must_be_latest,
                definers: self.definers(),
            },
            cut: None,
            policy: Policy {
                hot_rows,
                is_cheap_to_retry,
                is_read_only,
                is_degraded,
                ..Policy::default()
            },
            breadth: self.small(),
            ops: (0..self.0.u8(..4)).map(|_| op(self)).collect(),
            finish: self
                .0
                .choice([
                    Finish::Nothing,
                    Finish::Confirm,
                    Finish::Release,
                    Finish::Attest,
                    prepare,
                    writes,
                ])
                .unwrap(),
            omits_read_set: false,
        }
    }

    fn done(&mut self) -> Done {
        Done {
            step: self.small(),
            result: if self.rarely() { Err(Abort::Deadlock.into()) } else { Ok(self.bytes()) },
            wrote: self.0.bool(),
            vote: self.0.bool().then(|| Timestamp(self.0.u64(..))),
            micros: self.small(),
            report: match self.0.bool() {
                _ if self.rarely() => Report::Bulky,
                true => Report::ReadSet(self.bytes()),
                false => Report::Nothing,
            },
            offer: None,
            definers: self.definers(),
        }
    }

    fn message(&mut self) -> Message<'static> {
        let (attempt, partition, node) =
            (self.attempt(), self.partition(), Incarnation(self.0.u64(..)));
        match self.0.u8(..7) {
            0 => Message::For(partition, ToPrimary::Request(Cow::Owned(self.request()))),
            1 => Message::For(partition, ToPrimary::Work(self.work())),
            2 => Message::About(attempt, partition, ToCoordinator::Done(self.done())),
            3 => Message::About(attempt, partition, ToCoordinator::Published(self.done())),
            4 => {
                let stamp = Stamp { node, timestamp: Timestamp(self.0.u64(..)) };
                let outcome = if self.rarely() { Outcome::Abort } else { Outcome::Commit(stamp) };
                Message::For(
                    partition,
                    ToPrimary::Outcome { attempt, coordinator: self.partition(), outcome },
                )
            }
            5 => {
                let ack = |it: &mut Dice| Ack {
                    attempt: it.attempt(),
                    coordinator: it.partition(),
                    participant: partition,
                };
                Message::Acks((0..self.0.u8(..4)).map(|_| ack(self)).collect())
            }
            _ => {
                let result = if self.rarely() {
                    Err(Failure::Unknown { partition, id: None })
                } else {
                    Ok(self.bytes())
                };
                let (try_number, recorded) = (1 + u32::from(self.rarely()), self.0.bool());
                let mut phases = crate::Phases::default();
                phases.lacks_commit = self.rarely();
                for phase in crate::Phases::among(self.0.u8(..)) {
                    phases.add(phase, self.0.u64(..) >> self.0.u8(..64));
                }
                let phases = self.0.bool().then_some(phases);
                Message::Re(
                    node,
                    self.0.u64(..),
                    ToGateway::answer((try_number, recorded), result, phases),
                )
            }
        }
    }
}

#[test]
fn a_compact_message_says_what_the_derived_one_does() {
    let (mut dice, mut kinds) = (Dice(Rng::with_seed(0)), std::collections::BTreeSet::new());
    for _ in 0..20_000 {
        let (message, mut packet) = (dice.message(), vec![7]);
        encode(&message, &mut packet);
        kinds.insert(packet[1]);
        let derived = crate::message::encode(&message);
        for bytes in [&packet[1..], &derived] {
            assert_eq!(crate::message::encode(&decode(bytes).unwrap()), derived, "{message:?}");
        }
    }
    assert!(kinds.into_iter().eq((0..3).chain(REQUEST..=REQUEST_IN_TURN)));
}

#[test]
fn work_keeps_nothing_of_the_work_that_it_is_decoded_into() {
    let mut dice = Dice(Rng::with_seed(0));
    for _ in 0..2000 {
        let (sent, partition, mut bytes) = (dice.work(), dice.partition(), Vec::new());
        let mut used = Work { omits_read_set: true, ..dice.work() };
        if is_plain(&sent) {
            put_work(partition, &sent, &mut bytes);
            assert_eq!(read_work(&bytes[1..], &mut used), Some(partition));
            assert_eq!(format!("{used:?}"), format!("{sent:?}"));
        }
    }
}

#[test]
fn no_derived_message_starts_as_a_compact_one_does() {
    for kind in REQUEST..=ACKS {
        assert!(postcard::from_bytes::<Message>(&[&[kind], &[0; 100][..]].concat()).is_err());
    }
}

#[test]
fn the_messages_of_tickets_and_cuts_start_as_is_urgent_expects() {
    use crate::feed::exchange::TicketMessage;
    use crate::snapshot::CutMessage;

    let first_byte = |message| {
        let mut bytes = Vec::new();
        encode(&message, &mut bytes);
        bytes[0]
    };
    assert_eq!(first_byte(Message::Ticket(1, TicketMessage::AskRelay)), TICKET);
    assert_eq!(first_byte(Message::Cut(CutMessage::LastStamps(Vec::new()))), CUT);
}
