//! How messages become bytes.
//!
//! Any message can be sent as postcard derives it. Since cluster version 4, the usual forms of the six
//! that every payment needs also have a *compact* encoding, which costs a fifth of the instructions.
//! It is only another spelling: it means the same [`Message`].

mod fields;
#[cfg(test)]
mod tests;
mod whole;

use serde::Serialize;
use shardline_replication::{
    Destination, EpochNumber, Incarnation, Packet, PartitionId, Replication,
};
use shardline_store::varint::append;

use crate::Phases;
use crate::coordinator::row_turns::FirstRow;
use crate::ids::AttemptId;
use crate::message::{
    Ack, Body, Bytes, Done, Finish, HotRows, Message, Op, Outcome, Policy, Report, Request,
    ToCoordinator, ToGateway, ToPrimary, Versions, Work,
};
use crate::snapshot::Stamp;
use fields::{And, Field, chunk, flags, put_definers, take_bytes, take_definers, unpack_flags};
pub(crate) use whole::decode;

// Above every variant of `Message`, which is what the other encoding starts with.
const REQUEST: u8 = 0x70;
const ANSWER: u8 = 0x71;
const WORK: u8 = 0x72;
const DONE: u8 = 0x73;
const COMMIT: u8 = 0x74;
const ACKS: u8 = 0x75;
/// Since cluster version 6.
const REQUEST_IN_TURN: u8 = 0x76;

/// Whether a message may go through an aggregator, where others can overtake it.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Path {
    Any,
    Unaggregated,
}

impl HotRows {
    /// An attempt that locks them may be an interactive one, whose client would see a loss.
    pub fn path(self) -> Path {
        if self.are_locked() { Path::Unaggregated } else { Path::Any }
    }
}

// Positions among those variants.
const CUT: u8 = 4;
const TICKET: u8 = 14;

/// Whether many commits wait for this one packet, as they do for the log, a ticket or the end of a cut.
pub fn is_urgent(packet: &Packet) -> bool {
    packet.is_urgent(|message| matches!(message, [CUT | TICKET, ..]))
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
    if may_be_compact(path, replication, to) {
        replication.send_directly(to, |bytes| encode(message, bytes));
    } else if path == Path::Any {
        replication.send(to, message);
    } else {
        replication.send_unaggregated(to, message);
    }
}

#[inline(always)]
fn may_be_compact(path: Path, replication: &Replication, to: Destination) -> bool {
    replication.is_direct(to.node, path == Path::Any)
}

// The next three take a message in its parts, and put it together only if it has no compact form.

#[inline(always)]
pub(crate) fn send_work(
    node: &mut Replication,
    to: Destination,
    partition: PartitionId,
    work: Work,
) {
    let path = work.policy.hot_rows.path();
    match is_plain(&work) && may_be_compact(path, node, to) {
        true => node.send_directly(to, |bytes| put_work(partition, &work, bytes)),
        false => send_by(path, node, to, &Message::For(partition, ToPrimary::Work(work))),
    }
}

#[inline(always)]
pub(crate) fn send_done(
    path: Path,
    node: &mut Replication,
    to: Destination,
    (attempt, partition): (AttemptId, PartitionId),
    done: Done,
    publishes: bool,
) {
    if let Ok(reply) = &done.result
        && may_be_compact(path, node, to)
    {
        return node.send_directly(to, |bytes| {
            put_done((attempt, partition), (&done, reply), publishes, bytes)
        });
    }
    let answer = if publishes { ToCoordinator::Published } else { ToCoordinator::Done };
    send_by(path, node, to, &Message::About(attempt, partition, answer(done)));
}

#[inline(always)]
pub(crate) fn send_outcome(
    node: &mut Replication,
    partition: PartitionId,
    (attempt, coordinator): (AttemptId, PartitionId),
    outcome: Outcome,
) {
    let to = node.primary_of(partition);
    match outcome {
        Outcome::Commit(stamp) if may_be_compact(Path::Any, node, to) => node
            .send_directly(to, |bytes| put_commit(partition, (attempt, coordinator), stamp, bytes)),
        _ => send(
            node,
            to,
            &Message::For(partition, ToPrimary::Outcome { attempt, coordinator, outcome }),
        ),
    }
}

fn encode(message: &Message, to: &mut Vec<u8>) {
    if put_compact(message, to).is_none() {
        put_derived(message, to);
    }
}

#[inline(never)]
fn put_derived(value: &impl Serialize, to: &mut Vec<u8>) {
    postcard::to_io(value, to).expect("writing to memory cannot fail");
}

/// None, with nothing written, if it has no such form.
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
        ) => put_answer((*gateway, *number), *recorded, reply, None, to),
        Message::Re(
            gateway,
            number,
            ToGateway::TimedAnswer { try_number: 1, recorded, result: Ok(reply), phases },
        ) if !phases.lacks_commit => {
            put_answer((*gateway, *number), *recorded, reply, Some(phases), to)
        }
        Message::For(partition, ToPrimary::Work(work)) if is_plain(work) => {
            put_work(*partition, work, to)
        }
        Message::About(
            attempt,
            partition,
            answer @ (ToCoordinator::Done(done) | ToCoordinator::Published(done)),
        ) => put_done(
            (*attempt, *partition),
            (done, done.result.as_ref().ok()?),
            matches!(answer, ToCoordinator::Published(_)),
            to,
        ),
        Message::For(
            partition,
            ToPrimary::Outcome { attempt, coordinator, outcome: Outcome::Commit(stamp) },
        ) => put_commit(*partition, (*attempt, *coordinator), *stamp, to),
        Message::Acks(acks) => {
            to.push(ACKS);
            for Ack { attempt, coordinator, participant } in acks {
                append::<32>(to, |head| head.and(*attempt).and(*coordinator).and(*participant));
            }
        }
        _ => return None,
    }
    Some(())
}

/// Takes a message in its parts, if it is compact.
pub(crate) trait Reader {
    fn request(&mut self, partition: PartitionId, request: Request);
    fn answer(&mut self, gateway: Incarnation, number: u64, answer: ToGateway);
    /// `read` overwrites the work that it is given, which is too large to be moved about, and returns its partition.
    fn work(&mut self, read: impl FnOnce(&mut Work) -> Option<PartitionId>) -> Option<()>;
    fn done(
        &mut self,
        attempt: AttemptId,
        partition: PartitionId,
        done: &mut Done,
        publishes: bool,
    );
    fn outcome(
        &mut self,
        partition: PartitionId,
        attempt: AttemptId,
        coordinator: PartitionId,
        outcome: Outcome,
    );
    fn ack(&mut self, ack: Ack);
    fn other(&mut self, message: Message<'static>);
}

/// None if it is malformed.
#[inline(never)]
pub(crate) fn read(bytes: &[u8], reader: &mut impl Reader) -> Option<()> {
    let (&kind, mut rest) = bytes.split_first()?;
    let from = &mut rest;
    match kind {
        REQUEST | REQUEST_IN_TURN => read_request(from, kind, reader)?,
        ANSWER => {
            let [recorded, is_timed] = unpack_flags(from)?;
            let (gateway, number, result) =
                (Field::take(from)?, Field::take(from)?, Ok(take_bytes(from)?));
            let phases = if is_timed { Some(Field::take(from)?) } else { None };
            reader.answer(gateway, number, ToGateway::answer((1, recorded), result, phases));
        }
        WORK => reader.work(|work| read_work(rest, work))?,
        DONE => read_done(from, reader)?,
        COMMIT => {
            let (attempt, outcome) = (Field::take(from)?, Outcome::Commit(Field::take(from)?));
            reader.outcome(Field::take(from)?, attempt, Field::take(from)?, outcome);
        }
        ACKS => {
            while !from.is_empty() {
                let (attempt, coordinator) = (Field::take(from)?, Field::take(from)?);
                reader.ack(Ack { attempt, coordinator, participant: Field::take(from)? });
            }
        }
        _ => read_derived(bytes, reader)?,
    }
    Some(())
}

#[inline(never)]
fn read_derived(bytes: &[u8], reader: &mut impl Reader) -> Option<()> {
    postcard::from_bytes(bytes).ok().map(|message| reader.other(message))
}

#[inline]
fn put_request(partition: PartitionId, request: &Request, to: &mut Vec<u8>) -> Option<()> {
    let Request { slot, number, try_number: 1, epoch, first_epoch, age, canceled: false, body } =
        request
    else {
        return None;
    };
    let (job, row) = match body {
        Body::Run(job) => (job, None),
        Body::RunInTurn(job, row) => (job, Some(row)),
        _ => return None,
    };
    u32::try_from(epoch.0).ok().filter(|_| epoch == first_epoch).map(|epoch| {
        append::<64>(to, |head| {
            let head = match row {
                Some(row) => head
                    .bytes([REQUEST_IN_TURN])
                    .bytes(row.hash.to_le_bytes())
                    .and(row.max_wait_millis),
                None => head.bytes([REQUEST]),
            };
            let head = head.and(*number).and(*age).and(partition);
            head.and(*slot).and(epoch).length(job.0.len())
        });
        to.extend_from_slice(&job.0);
    })
}

#[inline]
fn read_request(from: &mut &[u8], kind: u8, reader: &mut impl Reader) -> Option<()> {
    let row = match kind {
        REQUEST_IN_TURN => {
            let hash = u32::from_le_bytes(chunk(from)?);
            Some(FirstRow { hash, max_wait_millis: Field::take(from)? })
        }
        _ => None,
    };
    let (number, age) = (Field::take(from)?, Field::take(from)?);
    let (partition, slot) = (Field::take(from)?, Field::take(from)?);
    let (epoch, job) = (EpochNumber(u32::take(from)?.into()), take_bytes(from)?);
    let body = match row {
        Some(row) => Body::RunInTurn(job, row),
        None => Body::Run(job),
    };
    let (try_number, first_epoch, canceled) = (1, epoch, false);
    reader.request(
        partition,
        Request { slot, number, try_number, epoch, first_epoch, age, canceled, body },
    );
    Some(())
}

#[inline]
fn put_answer(
    (gateway, number): (Incarnation, u64),
    recorded: bool,
    Bytes(reply): &Bytes,
    phases: Option<&Phases>,
    to: &mut Vec<u8>,
) {
    append::<32>(to, |head| {
        let head = head.bytes([ANSWER, flags([recorded, phases.is_some()])]);
        head.and(gateway).and(number).length(reply.len())
    });
    to.extend_from_slice(reply);
    if let Some(&phases) = phases {
        append::<64>(to, |head| head.and(phases));
    }
}

#[inline(always)]
fn put_commit(
    partition: PartitionId,
    (attempt, coordinator): (AttemptId, PartitionId),
    stamp: Stamp,
    to: &mut Vec<u8>,
) {
    append::<48>(to, |head| {
        head.bytes([COMMIT]).and(attempt).and(stamp).and(partition).and(coordinator)
    });
}

/// Whether it has a compact form.
#[inline(always)]
fn is_plain(work: &Work) -> bool {
    work.cut.is_none()
        && work.catalog.draft.is_none()
        && !matches!(work.finish, Finish::Lend { .. })
        && work.ops.iter().all(|op| matches!(op, Op::Job(_) | Op::Assumed(_)))
}

fn put_work(partition: PartitionId, work: &Work, to: &mut Vec<u8>) {
    let Work { attempt, age, step, catalog, cut: _, policy, breadth, ops, finish, omits_read_set } =
        work;
    let Versions { base, draft: _, must_be_latest, definers } = catalog;
    let Policy {
        hot_rows,
        is_cheap_to_retry,
        is_read_only,
        is_degraded,
        holds_busy_row,
        idle_micros,
    } = *policy;
    let (finish, coordinator) = match *finish {
        Finish::Nothing => (0, None),
        Finish::Confirm => (1, None),
        Finish::Release => (2, None),
        Finish::Prepare { coordinator, early } => (3 + u8::from(early), Some(coordinator)),
        Finish::Attest => (5, None),
        Finish::PrepareWrites { coordinator } => (6, Some(coordinator)),
        Finish::Lend { .. } => unreachable!("it is plain"),
    };

    let bits = flags([
        *must_be_latest,
        is_cheap_to_retry,
        is_read_only,
        is_degraded,
        *omits_read_set,
        holds_busy_row,
    ]);
    append::<80>(to, |head| {
        let head = head.bytes([WORK, bits, hot_rows as u8, finish]).and(*attempt).and(*age);
        let head = head.and(*base).and(partition).and(coordinator.unwrap_or_default());
        head.and(*step).and(*breadth).length(definers.len())
    });
    put_definers(definers, to);
    if holds_busy_row {
        append::<8>(to, |head| head.and(idle_micros));
    }
    for op in ops {
        let (Op::Job(job) | Op::Assumed(job)) = op else { unreachable!("it is plain") };
        append::<8>(to, |head| {
            head.bytes([flags([matches!(op, Op::Assumed(_))])]).length(job.0.len())
        });
        to.extend_from_slice(&job.0);
    }
}

fn read_work(mut bytes: &[u8], work: &mut Work) -> Option<PartitionId> {
    let Work { attempt, age, step, catalog, cut, policy, breadth, ops, finish, omits_read_set } =
        work;
    let Versions { base, draft, must_be_latest, definers } = catalog;
    let Policy {
        hot_rows,
        is_cheap_to_retry,
        is_read_only,
        is_degraded,
        holds_busy_row,
        idle_micros,
    } = policy;
    let from = &mut bytes;
    (*cut, *draft) = (None, None);
    [
        *must_be_latest,
        *is_cheap_to_retry,
        *is_read_only,
        *is_degraded,
        *omits_read_set,
        *holds_busy_row,
    ] = unpack_flags(from)?;
    let kinds =
        [HotRows::Speculate, HotRows::SpeculateWithoutEscrow, HotRows::Lock, HotRows::LockForWhole];
    *hot_rows = *kinds.get(usize::from(*from.split_off_first()?))?;
    let kind_of_finish = *from.split_off_first()?;
    (*attempt, *age, *base) = (Field::take(from)?, Field::take(from)?, Field::take(from)?);
    let (partition, coordinator) = (Field::take(from)?, Field::take(from)?);
    (*step, *breadth) = (Field::take(from)?, Field::take(from)?);
    *finish = match kind_of_finish {
        0 => Finish::Nothing,
        1 => Finish::Confirm,
        2 => Finish::Release,
        3 | 4 => Finish::Prepare { coordinator, early: kind_of_finish == 4 },
        5 => Finish::Attest,
        6 => Finish::PrepareWrites { coordinator },
        _ => return None,
    };
    *definers = take_definers(Field::take(from)?, from)?;
    *idle_micros = if *holds_busy_row { Field::take(from)? } else { 0 };
    ops.clear();
    while let Some([is_assumed]) = unpack_flags(from) {
        let job = take_bytes(from)?;
        ops.push(if is_assumed { Op::Assumed(job) } else { Op::Job(job) });
    }
    Some(partition)
}

fn put_done(
    (attempt, partition): (AttemptId, PartitionId),
    (done, Bytes(reply)): (&Done, &Bytes),
    publishes: bool,
    to: &mut Vec<u8>,
) {
    let Done { step, result: _, wrote, vote, micros, report, offer, definers } = done;
    let has_more = !matches!(report, Report::Nothing) || offer.is_some();
    append::<64>(to, |head| {
        let head = head.bytes([DONE, flags([*wrote, publishes, vote.is_some(), has_more])]);
        let head = head.and(attempt).and(vote.unwrap_or_default()).and(partition).and(*step);
        head.and(*micros).length(definers.len()).length(reply.len())
    });
    if !reply.is_empty() {
        to.extend_from_slice(reply);
    }
    put_definers(definers, to);
    if has_more {
        put_derived(&(report, offer), to);
    }
}

#[inline(always)]
fn read_done(from: &mut &[u8], reader: &mut impl Reader) -> Option<()> {
    let [wrote, publishes, has_voted, has_more] = unpack_flags(from)?;
    let (attempt, vote) = (Field::take(from)?, has_voted.then_some(Field::take(from)?));
    let (partition, step, micros) = (Field::take(from)?, Field::take(from)?, Field::take(from)?);
    let (count, result) = (Field::take(from)?, Ok(take_bytes(from)?));
    let (definers, report) = (take_definers(count, from)?, Report::Nothing);
    let mut done = Done { step, result, wrote, vote, micros, report, offer: None, definers };
    if has_more {
        (done.report, done.offer) = postcard::from_bytes(from).ok()?;
    }
    reader.done(attempt, partition, &mut done, publishes);
    Some(())
}
