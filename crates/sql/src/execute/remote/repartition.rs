//! Moving rows to the partitions of their keys; see `plan::repartition`.
//!
//! No partition keeps anything between two pieces, so this needs nothing of the transaction layer: it
//! works under locks or on a snapshot, and a failure is handled as for any other piece.

use std::mem::take;

use shardline_fiber::ITEM_STEPS;
use shardline_transaction::{Call, PartitionId};
use shardline_value::{Result, Value, row};

use crate::execute::{Boxed, Bulk, Flow, Frame, Run, Sink};
use crate::plan::{Gather, Hashing, Plan, Repartition, Route, samples_for, source_of};

/// The usual plan of a join looks up the matches of up to about so many rows, and so locks less.
const FEWEST_MOVED_ROWS: usize = 64_000;
/// What the coordinator holds in one pass, at most.
const PASS_BYTES: usize = 256 << 20;
/// What a partition is sent in one pass, if the hashes are even. It travels as one message.
const SHARE_BYTES: usize = 3 << 20;
/// A larger message would keep a link silent for too long. Such a share, which comes of a very
/// common key, is worked on at the coordinator.
const MOST_SENT_BYTES: usize = 8 << 20;
/// A parcel is copied in one step.
const PARCEL_BYTES: usize = 256 << 10;

/// Which of the hashes a pass is for.
struct Pass {
    number: u64,
    count: u64,
    /// The partition whose share the coordinator is working on, if it is not its own.
    on_behalf_of: Option<PartitionId>,
}

impl Pass {
    fn of(frame: &Frame, hashing: &Hashing) -> Pass {
        let value = frame.get(hashing.pass);
        let part = |at: usize| value.as_array()?.get(at)?.as_int();
        Pass {
            number: part(0).unwrap_or(0) as u64,
            count: part(1).unwrap_or(1) as u64,
            on_behalf_of: part(2).map(|it| PartitionId(it as u32)),
        }
    }

    /// Starts each part of a plan with one pass for all hashes, which a piece that is sent no parcels
    /// keeps. An earlier statement may have left anything in those variables.
    fn reset_all(frame: &Frame, plan: &Plan) {
        let whole = Pass { number: 0, count: 1, on_behalf_of: None }.to_value();
        plan.visit_plans(&mut |part| {
            if let Some(Repartition::Pack(hashing) | Repartition::Keep { hashing, .. }) =
                part.as_repartition()
            {
                frame.set(hashing.pass, whole.clone());
            }
        });
    }

    fn to_value(&self) -> Value {
        let partition = self.on_behalf_of.map(|it| i64::from(it.0));
        vec![Value::Int(self.number as i64), Value::Int(self.count as i64), partition.into()].into()
    }

    /// A row's hash, if that is one of its own. The low bits choose the partition.
    #[inline]
    fn hash(&self, frame: &Frame, hashing: &Hashing, row: &[Value]) -> Result<Option<u64>> {
        let mut hash = 0_u64;
        for key in &hashing.keys {
            hash = hash.rotate_left(23) ^ hashing.width.hash(&frame.eval(key, row)?);
        }
        Ok(((hash >> 32).wrapping_mul(self.count) >> 32 == self.number).then_some(hash))
    }
}

/// The `Keep`s and `Unpack`s of one piece.
fn ends_of<'a>(piece: &'a Plan, ends: &mut Vec<&'a Plan>) {
    if let Some(Repartition::Unpack { .. } | Repartition::Keep { .. }) = piece.as_repartition() {
        ends.push(piece);
    }
    if !matches!(piece.as_repartition(), Some(Repartition::Unpack { .. })) {
        piece.inputs.iter().for_each(|input| ends_of(input, ends));
    }
}

fn bytes_of(parcel: &Value) -> &[u8] {
    if let Value::Bytes(bytes) = parcel { bytes } else { &[] }
}

/// In the form that [`Run::unpack`] reads.
#[inline]
fn append_row(row: &[Value], bytes: &mut Vec<u8>) {
    let row = if row.is_empty() { &[Value::Null] } else { row };
    row.iter().for_each(|value| row::push(value, bytes));
}

impl Run {
    pub(crate) fn repartition<'a>(
        &'a self,
        frame: &'a Frame,
        role: &'a Repartition,
        plan: &'a Plan,
        sink: Sink<'a>,
    ) -> Boxed<'a, bool> {
        Box::pin(async move {
            match role {
                Repartition::IfLarge(large) if self.is_large(frame, large).await? => {
                    Pass::reset_all(frame, large);
                    self.stream(frame, large, sink).await
                }
                Repartition::IfLarge(_) => self.stream(frame, &plan.inputs[0], sink).await,
                Repartition::Pack(hashing) => {
                    self.pack(frame, hashing, &plan.inputs[0], sink).await
                }
                Repartition::Unpack { parcels, .. } => {
                    for parcel in frame.get(*parcels).as_array().unwrap_or_default() {
                        if !self.unpack(bytes_of(parcel), plan.width, sink).await? {
                            return Ok(false);
                        }
                    }
                    Ok(true)
                }
                Repartition::Keep { hashing, .. } => {
                    let (pass, input) = (Pass::of(frame, hashing), &plan.inputs[0]);
                    let mut keep =
                        |row: &[Value]| Ok(pass.hash(frame, hashing, row)?.is_none() || sink(row)?);
                    match pass.on_behalf_of.filter(|_| !input.is_repartitioned()) {
                        Some(partition) => self.run_in(frame, input, partition, &mut keep).await,
                        None => self.stream(frame, input, &mut keep).await,
                    }
                }
                Repartition::Weigh => {
                    let (mut rows, mut total, mut bytes) = (0, 0, Vec::new());
                    let mut add = |row: &[Value]| {
                        bytes.clear();
                        append_row(row, &mut bytes);
                        (rows, total) = (rows + 1, total + bytes.len() as i64);
                        Ok(true)
                    };
                    self.stream(frame, &plan.inputs[0], &mut add).await?;
                    Ok(sink(&[Value::Int(rows), Value::Int(total)])?)
                }
            }
        })
    }

    async fn run_in(
        &self,
        frame: &Frame<'_>,
        piece: &Plan,
        partition: PartitionId,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        self.gather_each(frame, &Gather::new(Route::All), piece, &[partition], sink).await
    }

    async fn is_large(&self, frame: &Frame<'_>, large: &Plan) -> Flow<bool> {
        if self.map.count() == 1 || self.has_older_references() {
            return Ok(false);
        }
        // Tests compare this route with the others on small tables.
        let is_forced =
            cfg!(debug_assertions) && std::env::var_os("SHARDLINE_REPARTITION").is_some();
        let fewest = if is_forced { 0 } else { FEWEST_MOVED_ROWS + 1 };
        for source in samples_for(large) {
            if self.estimate(frame, source).await?.0 >= fewest {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The rows and bytes that a piece yields in all, going by one partition.
    async fn estimate(
        &self,
        frame: &Frame<'_>,
        (piece, route): (&Plan, &Route),
    ) -> Flow<(usize, usize)> {
        if matches!(route, Route::Range(range) if !matches!(range.listed(frame), Ok(None))) {
            return Ok((0, 0));
        }
        let partitions = self.all_partitions()?;
        // Or it would hold this partition's rows while it waited for another's.
        self.lock_before_scans(frame, piece).await?;
        let mut totals = (0, 0);
        let mut scale = |row: &[Value]| {
            let total = |at: usize| row[at].as_int().unwrap_or(0) as usize * partitions.len();
            totals = (total(0), total(1));
            Ok(true)
        };
        let weighed = Repartition::Weigh.over(piece.clone());
        self.run_in(frame, &weighed, self.here.unwrap_or(partitions[0]), &mut scale).await?;
        Ok(totals)
    }

    async fn pack(
        &self,
        frame: &Frame<'_>,
        hashing: &Hashing,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let (pass, mut parcels) =
            (Pass::of(frame, hashing), vec![Vec::new(); self.map.count() as usize]);
        let mut seal = |partition: usize, parcel: &mut Vec<u8>| {
            shardline_fiber::step(parcel.len() / 8 + ITEM_STEPS);
            sink(&[Value::Int(partition as i64), Value::Bytes(take(parcel).into())])
        };
        let mut add = |row: &[Value]| {
            let Some(hash) = pass.hash(frame, hashing, row)? else { return Ok(true) };
            let partition = self.map.partition_of(hash).index();
            let parcel = &mut parcels[partition];
            append_row(row, parcel);
            if parcel.len() < PARCEL_BYTES { Ok(true) } else { seal(partition, parcel) }
        };
        let mut wants_more = self.stream(frame, input, &mut add).await?;
        for (partition, parcel) in parcels.iter_mut().enumerate().filter(|it| !it.1.is_empty()) {
            wants_more = wants_more && seal(partition, parcel)?;
        }
        Ok(wants_more)
    }

    /// Runs a piece in every partition, each time with the parcels that are for that one.
    pub(super) async fn gather_repartitioned(
        &self,
        frame: &Frame<'_>,
        gather: &Gather,
        piece: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let (mut ends, mut unpacks, mut slots, mut bytes) = (Vec::new(), Vec::new(), Vec::new(), 0);
        ends_of(piece, &mut ends);
        for end in ends {
            match end.as_repartition() {
                Some(Repartition::Keep { hashing, .. }) => slots.push(hashing.pass),
                Some(&Repartition::Unpack { parcels, pass, .. }) => {
                    slots.push(pass);
                    unpacks.push((parcels, &end.inputs[0]));
                    if let Some(source) = source_of(end) {
                        bytes += self.estimate(frame, source).await?.1;
                    }
                }
                _ => {}
            }
        }
        let partitions = self.map.count() as usize;
        let room =
            PASS_BYTES.min(shardline_fiber::memory_limit() / 16).min(SHARE_BYTES * partitions);
        let count = bytes.div_ceil(room.max(PARCEL_BYTES)).max(1) as u64;
        for number in 0..count {
            let begin = |on_behalf_of| {
                let pass = Pass { number, count, on_behalf_of }.to_value();
                slots.iter().for_each(|&slot| frame.set(slot, pass.clone()));
            };
            begin(None);
            let mut shares = Bulk(vec![vec![Vec::new(); unpacks.len()]; partitions]);
            for (side, (_, input)) in unpacks.iter().enumerate() {
                let mut file = |row: &[Value]| {
                    shares[row[0].as_int().unwrap_or(0) as usize][side].push(row[1].clone());
                    shardline_fiber::step(bytes_of(&row[1]).len() / 8);
                    Ok(true)
                };
                self.stream(frame, input, &mut file).await?;
            }
            let (mut calls, mut in_flight, mut own) = (Vec::new(), 0, Vec::new());
            let load = |share: Vec<Vec<Value>>| {
                unpacks.iter().zip(share).for_each(|((slot, _), it)| frame.set(*slot, it.into()));
            };
            for partition in self.partitions() {
                let share = take(&mut shares[partition.index()]);
                let bytes: usize = share.iter().flatten().map(|it| bytes_of(it).len()).sum();
                if Some(partition) == self.here || bytes > MOST_SENT_BYTES {
                    own.push((partition, share));
                    continue;
                } else if in_flight + bytes > 2 * MOST_SENT_BYTES {
                    if !self.take_replies(frame, piece, take(&mut calls), sink).await? {
                        return Ok(false);
                    }
                    in_flight = 0;
                }
                load(share);
                calls.push(self.send(partition, &self.piece_job(frame, gather, piece, false)?)?);
                in_flight += bytes;
                // The network frees the message, so it would count against the statement for good.
                shardline_fiber::disown(bytes);
                shardline_fiber::step(bytes);
            }
            let mut wants_more = self.take_replies(frame, piece, calls, sink).await?;
            for (partition, share) in own {
                begin(Some(partition).filter(|&it| Some(it) != self.here));
                load(share);
                wants_more = wants_more && self.stream(frame, piece, sink).await?;
            }
            load(vec![Vec::new(); unpacks.len()]);
            if !wants_more {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn take_replies(
        &self,
        frame: &Frame<'_>,
        piece: &Plan,
        calls: Vec<Call>,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        self.gather_replies(frame, piece, false, calls, sink).await
    }
}
