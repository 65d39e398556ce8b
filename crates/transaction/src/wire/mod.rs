//! How messages become bytes.
//!
//! Any message can be sent as postcard derives it. Since cluster version 4, the usual forms of the six
//! that every payment needs also have a *compact* encoding, which costs a fifth of the instructions.
//! It is only another spelling: it decodes to the same [`Message`].

mod fields;
#[cfg(test)]
mod tests;

use std::borrow::Cow;

use serde::Serialize;
use shardline_replication::{ClusterVersion, Destination, EpochNumber, PartitionId, Replication};

use crate::ids::AttemptId;
use crate::message::{
    Ack, Body, Done, Finish, HotRows, Message, Op, Outcome, Policy, Report, Request, ToCoordinator,
    ToGateway, ToPrimary, Versions, Work,
};
use fields::{Field, flags, unpack_flags};

// Above every variant of `Message`, which is what the other encoding starts with.
const REQUEST: u8 = 0x70;
const ANSWER: u8 = 0x71;
const WORK: u8 = 0x72;
const DONE: u8 = 0x73;
const COMMIT: u8 = 0x74;
const ACKS: u8 = 0x75;

/// Whether a message may go through an aggregator, where others can overtake it.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Path {
    Any,
    Unaggregated,
}

impl HotRows {
    /// An attempt that locks them may be an interactive one, whose client would see a loss.
    pub fn path(self) -> Path {
        if self == HotRows::Lock { Path::Unaggregated } else { Path::Any }
    }
}

#[inline]
pub(crate) fn send(replication: &mut Replication, to: impl Into<Destination>, message: &Message) {
    send_by(Path::Any, replication, to.into(), message);
}

pub(crate) fn send_by(
    path: Path,
    replication: &mut Replication,
    to: Destination,
    message: &Message,
) {
    if replication.version() >= ClusterVersion::RELEASE_0_4
        && replication.is_direct(to.node, path == Path::Any)
    {
        replication.send_directly(to, |bytes| encode(message, bytes));
    } else if path == Path::Any {
        replication.send(to, message);
    } else {
        replication.send_unaggregated(to, message);
    }
}

fn encode(message: &Message, to: &mut Vec<u8>) {
    let start = to.len();
    if put_compact(message, to).is_none() {
        to.truncate(start);
        put_derived(message, to);
    }
}

#[inline(never)]
fn put_derived(value: &impl Serialize, to: &mut Vec<u8>) {
    postcard::to_io(value, to).expect("writing to memory cannot fail");
}

/// None if it has no such form.
#[inline]
fn put_compact(message: &Message, to: &mut Vec<u8>) -> Option<()> {
    match message {
        Message::For(partition, ToPrimary::Request(request)) => {
            put_request(*partition, request, to)?
        }
        Message::Re(
            gateway,
            number,
            ToGateway::Answer { try_number: 1, recorded, result: Ok(reply) },
        ) => {
            to.extend_from_slice(&[ANSWER, flags([*recorded])]);
            gateway.put(to);
            number.put(to);
            reply.put(to);
        }
        Message::For(partition, ToPrimary::Work(work)) => put_work(*partition, work, to)?,
        Message::About(
            attempt,
            partition,
            answer @ (ToCoordinator::Done(done) | ToCoordinator::Published(done)),
        ) => put_done(
            (*attempt, *partition),
            done,
            matches!(answer, ToCoordinator::Published(_)),
            to,
        )?,
        Message::For(
            partition,
            ToPrimary::Outcome { attempt, coordinator, outcome: Outcome::Commit(stamp) },
        ) => {
            to.push(COMMIT);
            partition.put(to);
            attempt.put(to);
            coordinator.put(to);
            stamp.put(to);
        }
        Message::Acks(acks) => {
            to.push(ACKS);
            for Ack { attempt, coordinator, participant } in acks {
                attempt.put(to);
                coordinator.put(to);
                participant.put(to);
            }
        }
        _ => return None,
    }
    Some(())
}

/// None if it is malformed.
#[inline]
pub(crate) fn decode(bytes: &[u8]) -> Option<Message<'static>> {
    let (&kind, mut rest) = bytes.split_first()?;
    let from = &mut rest;
    Some(match kind {
        REQUEST => {
            Message::For(Field::take(from)?, ToPrimary::Request(Cow::Owned(take_request(from)?)))
        }
        ANSWER => {
            let [recorded] = unpack_flags(from)?;
            let (gateway, number, result) =
                (Field::take(from)?, Field::take(from)?, Ok(Field::take(from)?));
            Message::Re(gateway, number, ToGateway::Answer { try_number: 1, recorded, result })
        }
        WORK => Message::For(Field::take(from)?, ToPrimary::Work(take_work(from)?)),
        DONE => Message::About(Field::take(from)?, Field::take(from)?, take_done(from)?),
        COMMIT => {
            let (partition, attempt, coordinator) =
                (Field::take(from)?, Field::take(from)?, Field::take(from)?);
            let outcome = Outcome::Commit(Field::take(from)?);
            Message::For(partition, ToPrimary::Outcome { attempt, coordinator, outcome })
        }
        ACKS => {
            let mut acks = Vec::with_capacity(from.len() / size_of::<AttemptId>());
            while !from.is_empty() {
                let (attempt, coordinator) = (Field::take(from)?, Field::take(from)?);
                acks.push(Ack { attempt, coordinator, participant: Field::take(from)? });
            }
            Message::Acks(acks)
        }
        _ => return decode_derived(bytes),
    })
}

#[inline(never)]
fn decode_derived(bytes: &[u8]) -> Option<Message<'static>> {
    postcard::from_bytes(bytes).ok()
}

#[inline]
fn put_request(partition: PartitionId, request: &Request, to: &mut Vec<u8>) -> Option<()> {
    let Request {
        slot,
        number,
        try_number: 1,
        epoch,
        first_epoch,
        age,
        canceled: false,
        body: Body::Run(job),
    } = request
    else {
        return None;
    };
    u32::try_from(epoch.0).ok().filter(|_| epoch == first_epoch).map(|epoch| {
        to.push(REQUEST);
        partition.put(to);
        slot.put(to);
        number.put(to);
        epoch.put(to);
        age.put(to);
        job.put(to);
    })
}

#[inline]
fn take_request(from: &mut &[u8]) -> Option<Request> {
    let (slot, number, epoch) =
        (Field::take(from)?, Field::take(from)?, EpochNumber(u32::take(from)?.into()));
    let (age, body) = (Field::take(from)?, Body::Run(Field::take(from)?));
    Some(Request {
        slot,
        number,
        try_number: 1,
        epoch,
        first_epoch: epoch,
        age,
        canceled: false,
        body,
    })
}

#[inline]
fn put_work(partition: PartitionId, work: &Work, to: &mut Vec<u8>) -> Option<()> {
    let Work {
        attempt,
        age,
        step,
        catalog,
        cut: None,
        policy,
        breadth,
        ops,
        finish,
        omits_read_set,
    } = work
    else {
        return None;
    };
    let Versions { base, draft: None, must_be_latest, definers } = catalog else { return None };
    let Policy { hot_rows, is_cheap_to_retry, is_read_only, is_degraded } = *policy;
    let (finish, coordinator) = match *finish {
        Finish::Nothing => (0, None),
        Finish::Confirm => (1, None),
        Finish::Release => (2, None),
        Finish::Prepare { coordinator, early } => (3 + u8::from(early), Some(coordinator)),
        Finish::Attest => (5, None),
        Finish::PrepareWrites { coordinator } => (6, Some(coordinator)),
        _ => return None,
    };
    to.push(WORK);
    partition.put(to);
    let bits =
        flags([*must_be_latest, is_cheap_to_retry, is_read_only, is_degraded, *omits_read_set]);
    to.extend_from_slice(&[bits, hot_rows as u8, finish]);
    coordinator.iter().for_each(|it| it.put(to));
    attempt.put(to);
    age.put(to);
    step.put(to);
    base.put(to);
    definers.put(to);
    breadth.put(to);
    for op in ops {
        let (Op::Job(job) | Op::Assumed(job)) = op else { return None };
        to.push(flags([matches!(op, Op::Assumed(_))]));
        job.put(to);
    }
    Some(())
}

#[inline]
fn take_work(from: &mut &[u8]) -> Option<Work> {
    let [must_be_latest, is_cheap_to_retry, is_read_only, is_degraded, omits_read_set] =
        unpack_flags(from)?;
    let kinds = [HotRows::Speculate, HotRows::SpeculateWithoutEscrow, HotRows::Lock];
    let hot_rows = *kinds.get(usize::from(*from.split_off_first()?))?;
    let finish = match *from.split_off_first()? {
        0 => Finish::Nothing,
        1 => Finish::Confirm,
        2 => Finish::Release,
        kind @ (3 | 4) => Finish::Prepare { coordinator: Field::take(from)?, early: kind == 4 },
        5 => Finish::Attest,
        6 => Finish::PrepareWrites { coordinator: Field::take(from)? },
        _ => return None,
    };
    Some(Work {
        attempt: Field::take(from)?,
        age: Field::take(from)?,
        step: Field::take(from)?,
        catalog: Versions {
            base: Field::take(from)?,
            draft: None,
            must_be_latest,
            definers: Field::take(from)?,
        },
        cut: None,
        policy: Policy { hot_rows, is_cheap_to_retry, is_read_only, is_degraded },
        breadth: Field::take(from)?,
        ops: take_jobs(from)?,
        finish,
        omits_read_set,
    })
}

#[inline]
fn take_jobs(from: &mut &[u8]) -> Option<Vec<Op>> {
    let mut ops = Vec::with_capacity(if from.is_empty() { 0 } else { 2 });
    while let Some([is_assumed]) = unpack_flags(from) {
        let job = Field::take(from)?;
        ops.push(if is_assumed { Op::Assumed(job) } else { Op::Job(job) });
    }
    Some(ops)
}

#[inline]
fn put_done(
    (attempt, partition): (AttemptId, PartitionId),
    done: &Done,
    publishes: bool,
    to: &mut Vec<u8>,
) -> Option<()> {
    let Done { step, result: Ok(reply), wrote, vote, micros, report, offer, definers } = done
    else {
        return None;
    };
    let has_more = !matches!(report, Report::Nothing) || offer.is_some();
    to.push(DONE);
    attempt.put(to);
    partition.put(to);
    to.push(flags([*wrote, publishes, vote.is_some(), has_more]));
    step.put(to);
    reply.put(to);
    vote.iter().for_each(|it| it.put(to));
    micros.put(to);
    definers.put(to);
    if has_more {
        put_derived(&(report, offer), to);
    }
    Some(())
}

#[inline]
fn take_done(from: &mut &[u8]) -> Option<ToCoordinator> {
    let [wrote, publishes, has_voted, has_more] = unpack_flags(from)?;
    let mut done = Done {
        step: Field::take(from)?,
        result: Ok(Field::take(from)?),
        wrote,
        vote: if has_voted { Some(Field::take(from)?) } else { None },
        micros: Field::take(from)?,
        report: Report::Nothing,
        offer: None,
        definers: Field::take(from)?,
    };
    if has_more {
        (done.report, done.offer) = postcard::from_bytes(from).ok()?;
    }
    Some(if publishes { ToCoordinator::Published(done) } else { ToCoordinator::Done(done) })
}
