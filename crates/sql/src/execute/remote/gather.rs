//! Sending work to other partitions, and not waiting for it where that can be helped.
//!
//! A write or a call whose result nobody needs yet is deferred: the job goes on as if it had had its
//! usual result, and it travels with the prepare. If it turns out otherwise, it fails there, and the
//! whole transaction is run again with nothing deferred. So deferring never changes an answer.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::slice::Chunks;
use std::time::Duration;

use shardline_transaction::{Call, Halt, Keys, PartitionId};
use shardline_value::{Result, SqlError, Value, row};
use smallvec::SmallVec;

use crate::access::Privilege;
use crate::bail;
use crate::catalog::{BucketWidth, Definer, FunctionId, Table};
use crate::execute::{Boxed, Flow, Frame, ITEM_STEPS, Run, ShortRow, Sink, Stop, boxed, breathe};
use crate::job::{self, Header, Job};
use crate::plan::{
    Credit, Expr, Gather, Op, Operator, Parcel, Plan, Reach, Repartition, Route, Stake,
};

/// What the copies of one piece that are sent at once may weigh together, with their values.
const MOST_SCATTERED_BYTES: usize = 256 << 20;
/// A heavier piece goes in waves of this weight, unless a single copy has more.
const WAVE_BYTES: usize = 32 << 20;

/// A table is read this many partitions at a time, so that all of it need not fit on one node.
const PARTITIONS_AT_ONCE: usize = 32;

/// A name to remember under. The others are those of counters.
const KEPT_CALLS: u64 = 2;

impl Run {
    /// Groups of partitions that together hold a table.
    pub fn shares(&self, table: &Table) -> Vec<Vec<PartitionId>> {
        if table.is_reference() {
            return vec![Vec::new()];
        }
        self.partitions().collect::<Vec<_>>().chunks(PARTITIONS_AT_ONCE).map(Vec::from).collect()
    }

    pub(crate) fn gather<'a>(
        &'a self,
        frame: &'a Frame,
        gather: &'a Gather,
        input: &'a Plan,
        sink: Sink<'a>,
    ) -> Boxed<'a, bool> {
        if self.has_older_references() {
            return Box::pin(async move {
                let (gather, input) = self.with_visible_references(gather, input).await?;
                self.route(frame, &gather, &input, sink).await
            });
        }
        self.route(frame, gather, input, sink)
    }

    fn route<'a>(
        &'a self,
        frame: &'a Frame,
        gather: &'a Gather,
        input: &'a Plan,
        sink: Sink<'a>,
    ) -> Boxed<'a, bool> {
        let partitions = match &gather.route {
            Route::One(value) => {
                match frame.eval(value, &[]).map(|value| self.partition_of(&value)) {
                    Ok(partition) if Some(partition) == self.here => {
                        return self.gather_here(frame, gather, input, sink);
                    }
                    Ok(partition) if gather.top.is_none() => {
                        return boxed(move || {
                            self.gather_one(frame, (gather, input), partition, sink)
                        });
                    }
                    partition => partition.map(|partition| vec![partition]).map_err(Stop::from),
                }
            }
            Route::Several(list, width) => {
                return Box::pin(self.gather_listed(frame, gather, input, (list, *width), sink));
            }
            Route::Walk(walk) => return Box::pin(self.walk(frame, (gather, walk), input, sink)),
            Route::Range(range) if !matches!(range.listed(frame), Ok(None)) => {
                range.listed(frame).map_err(Stop::from).and_then(|it| self.partitions_of(it))
            }
            Route::Numbered(number) => frame.eval(number, &[]).map_err(Stop::from).map(|number| {
                self.partitions()
                    .filter(|partition| number.as_int() == Some(partition.0.into()))
                    .collect()
            }),
            Route::All | Route::Range(_) => {
                return Box::pin(self.gather_all(frame, gather, input, sink));
            }
        };
        Box::pin(async move { self.gather_from(frame, gather, input, &partitions?, sink).await })
    }

    pub(crate) async fn admit_as_report(&self) -> Flow<()> {
        let slot = match self.remote.report_slot.take() {
            Some(slot) => slot,
            None => Box::new(self.txn.admit_report().await?),
        };
        self.remote.report_slot.set(Some(slot));
        Ok(())
    }

    async fn gather_all(
        &self,
        frame: &Frame<'_>,
        gather: &Gather,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let partitions = self.all_partitions()?;
        let (_read, has_company) = self.engine.begin_wide_read();
        if self.txn.reads_snapshot() {
            self.admit_as_report().await?;
        }
        if gather.top.is_none() {
            self.lock_before_scans(frame, input).await?;
        }
        if input.contains(&|it| matches!(it.as_repartition(), Some(Repartition::Unpack { .. }))) {
            return Box::pin(self.gather_repartitioned(frame, gather, input, sink)).await;
        }
        let packs_under_locks = input.as_repartition().is_some() && !self.is_on_snapshot();
        if has_company && gather.top.is_none() && !input.writes() && !packs_under_locks {
            return Box::pin(self.gather_sparingly(frame, gather, input, &partitions, sink)).await;
        }
        // A piece that packs rows may hold many, and under locks a shard runs all that it is sent at once.
        let at_once = match packs_under_locks {
            true => PARTITIONS_AT_ONCE.max(partitions.len() / 8),
            false => usize::MAX,
        };
        for some in partitions.chunks(at_once) {
            if !self.gather_from(frame, gather, input, some, sink).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Nobody is charged for replies that are on their way. So a report beside others asks for only so
    /// many at once as are likely to fit its share, going by those so far.
    async fn gather_sparingly(
        &self,
        frame: &Frame<'_>,
        gather: &Gather,
        input: &Plan,
        mut rest: &[PartitionId],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let share = shardline_fiber::shard_share(shardline_fiber::memory_limit() / 128);
        let mut at_once = rest.len().div_ceil(32).max(2);
        while let Some(some @ [_, ..]) = rest.split_off(..at_once.min(rest.len())) {
            self.remote.gathered_bytes.set(0);
            if !self.gather_each(frame, gather, input, some, sink).await? {
                return Ok(false);
            }
            at_once = (share / (1 + self.remote.gathered_bytes.get() / some.len())).max(2);
        }
        Ok(true)
    }

    /// The partitions of some buckets, or all if those were too many to list.
    pub(crate) fn partitions_of(
        &self,
        buckets: Option<impl Iterator<Item = Value>>,
    ) -> Flow<Vec<PartitionId>> {
        let Some(buckets) = buckets else { return self.all_partitions() };
        let mut partitions = Vec::from_iter(buckets.map(|bucket| self.partition_of(&bucket)));
        partitions.sort_unstable();
        partitions.dedup();
        Ok(partitions)
    }

    /// A transaction that only reads is run again on a snapshot, rather than lock every partition.
    pub(crate) fn all_partitions(&self) -> Flow<Vec<PartitionId>> {
        if self.script.only_reads() {
            self.txn.require_snapshot()?;
        }
        Ok(self.partitions().collect())
    }

    pub async fn gather_from(
        &self,
        frame: &Frame<'_>,
        gather: &Gather,
        input: &Plan,
        partitions: &[PartitionId],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        match &gather.top {
            Some(top) => {
                Box::pin(self.gather_top(frame, (gather, top), input, partitions, sink)).await
            }
            None => self.gather_each(frame, gather, input, partitions, sink).await,
        }
    }

    pub(crate) async fn gather_each(
        &self,
        frame: &Frame<'_>,
        gather: &Gather,
        input: &Plan,
        partitions: &[PartitionId],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        if let [partition] = *partitions
            && Some(partition) != self.here
        {
            return self.gather_one(frame, (gather, input), partition, sink).await;
        }
        let job = self.piece_job(frame, gather, input, false)?;
        let mut wants_more = true;
        for wave in in_waves(partitions, &job)? {
            let calls = self.send_to_each(wave, &job)?;
            let includes_here = calls.len() < wave.len();
            if wants_more {
                wants_more = self.gather_replies(frame, input, includes_here, calls, sink).await?;
            } else {
                // As with one wave, every partition does its part.
                let ignore = &mut |_: &[Value]| Ok(true);
                Box::pin(self.gather_replies(frame, input, includes_here, calls, ignore)).await?;
            }
        }
        Ok(wants_more)
    }

    /// For a partition other than this one.
    #[inline(always)]
    async fn gather_one(
        &self,
        frame: &Frame<'_>,
        (gather, input): (&Gather, &Plan),
        partition: PartitionId,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let job = self.piece_job(frame, gather, input, false)?;
        let call = match input.writes() {
            true => self.send_write(partition, &job, &gather.finality)?,
            false => self.send(partition, &job)?,
        };
        let reply = call.await.map_err(stop)?;
        shardline_fiber::adopt(reply.len());
        shardline_fiber::step(reply.len());
        self.unpack(self.take_events(&reply)?, input.width, sink).await
    }

    /// Leaves out this partition.
    pub(crate) fn send_to_each(&self, partitions: &[PartitionId], job: &Job) -> Result<Vec<Call>> {
        if partitions.len() > 1 {
            // However many partitions there are, a full node must let a table be read and emptied.
            const CALL_BYTES: usize = 2 << 10;
            shardline_fiber::allow(CALL_BYTES * partitions.len());
        }
        let remote = partitions.iter().filter(|&&partition| Some(partition) != self.here);
        remote.map(|&partition| self.send(partition, job)).collect()
    }

    async fn gather_listed(
        &self,
        frame: &Frame<'_>,
        gather: &Gather,
        input: &Plan,
        (list, width): (&Expr, BucketWidth),
        sink: Sink<'_>,
    ) -> Flow<bool> {
        self.check_plan_current(frame, input)?;
        let mut shares = BTreeMap::<PartitionId, Vec<Value>>::new();
        for value in frame.eval(list, &[])?.as_array().unwrap_or_default() {
            shardline_fiber::step(ITEM_STEPS);
            shares.entry(self.partition_in(width, value)).or_default().push(value.clone());
        }
        if shares.len() > 1 {
            self.lock_in_key_order(frame, input).await?;
        }
        let includes_here = self.here.is_some_and(|here| shares.remove(&here).is_some());
        let parcel = self.parcel(frame, gather, input)?;
        check_scatter(parcel.bytes.len(), shares.len())?;
        let calls = shares.into_iter().map(|(partition, mut share)| {
            share.sort_unstable();
            let value_of = |&slot| match Some(slot) == parcel.share {
                true => share.clone().into(),
                false => frame.get(slot),
            };
            let values = parcel.variables.iter().map(value_of).collect();
            self.send(partition, &Job::Piece { piece: &parcel.bytes, values, must_find_one: false })
        });
        let calls = calls.collect::<Result<_>>()?;
        self.gather_replies(frame, input, includes_here, calls, sink).await
    }

    pub(super) async fn gather_replies(
        &self,
        frame: &Frame<'_>,
        input: &Plan,
        includes_here: bool,
        calls: Vec<Call>,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let own = match includes_here {
            true => self.stream(frame, input, sink).await,
            false => Ok(true),
        };
        let mut wants_more = matches!(own, Ok(true));
        for reply in self.finish_calls(calls, own.map(drop)).await? {
            let rows = self.take_events(&reply)?;
            wants_more = wants_more && self.unpack(rows, input.width, sink).await?;
        }
        Ok(wants_more)
    }

    pub(crate) async fn unpack(&self, reply: &[u8], width: usize, sink: Sink<'_>) -> Flow<bool> {
        let (mut reader, mut values) = (row::Reader::new(reply), ShortRow::new());
        // A row of no columns is sent as one NULL.
        while !reader.rest().is_empty() {
            values.clear();
            reader.by_ref().take(width.max(1)).for_each(|value| values.push(value));
            if !sink(&values[..width])? {
                return Ok(false);
            }
            breathe!(self);
        }
        Ok(true)
    }

    /// The partition that a whole plan would be sent to, if that is another one.
    pub fn only_remote_partition(&self, frame: &Frame, plan: &Plan) -> Option<PartitionId> {
        let Operator::Gather(gather) = &plan.operator else { return None };
        let Route::One(value) = &gather.route else { return None };
        let partition = self.partition_of(&frame.eval(value, &[]).ok()?);
        (Some(partition) != self.here && !self.has_older_references()).then_some(partition)
    }

    /// Starts such a plan, for [`Run::receive`] to finish.
    pub fn send_ahead(&self, frame: &Frame, plan: &Plan, partition: PartitionId) -> Result<Call> {
        let Operator::Gather(gather) = &plan.operator else {
            return Err(SqlError::internal("only a whole piece can be sent ahead"));
        };
        self.send(partition, &self.piece_job(frame, gather, &plan.inputs[0], false)?)
    }

    pub async fn receive(&self, call: Call, width: usize, sink: Sink<'_>) -> Flow<bool> {
        self.unpack(self.take_events(&call.await.map_err(stop)?)?, width, sink).await
    }

    /// Runs a plan whose rows are not needed, and counts them. If `is_count_needed` is false the
    /// count may be wrong.
    pub async fn perform(
        &self,
        frame: &Frame<'_>,
        mut plan: &Plan,
        is_count_needed: bool,
    ) -> Flow<u64> {
        if plan.operator == Operator::Command {
            return self.perform_command(frame, &plan.inputs[0], is_count_needed).await;
        }
        while let Operator::Let(variables) = &plan.operator {
            plan = &plan.inputs[0];
            if let Some(changed) = Box::pin(self.set_variables(frame, variables, plan)).await? {
                return Box::pin(self.perform(frame, &changed, is_count_needed)).await;
            }
        }
        if let Some([Expr::Apply(Op::Routine(routine), arguments)]) = plan.as_row() {
            let arguments = self.evaluate_all(frame, arguments, &[]).await?;
            return Box::pin(self.call(*routine, arguments, false)).await.map(|_| 1);
        }
        if self.try_to_defer(frame, plan, is_count_needed)? {
            return Ok(1);
        }
        self.perform_now(frame, plan, is_count_needed).await
    }

    /// The same, for a plan that could not be deferred.
    pub async fn perform_now(
        &self,
        frame: &Frame<'_>,
        plan: &Plan,
        is_count_needed: bool,
    ) -> Flow<u64> {
        let credit = self.remote_write(frame, plan)?.map(|(gather, _)| &gather.credit);
        let mut count = 0;
        let mut tally = |_: &[Value]| {
            count += 1;
            Ok(true)
        };
        let events = self.events.count();
        let outcome = self.stream(frame, plan, &mut tally).await;
        if let (Some(credit), Ok(_) | Err(Stop::Error(_))) = (credit, &outcome) {
            credit.record(
                outcome.is_ok()
                    && self.events.count() == events
                    && (count == 1 || !is_count_needed),
            );
        }
        outcome.map(|_| count)
    }

    /// If a whole plan is a write for one other partition: its seam, and the hash that it goes by.
    #[inline(always)]
    fn remote_write<'p>(&self, frame: &Frame, plan: &'p Plan) -> Result<Option<(&'p Gather, u64)>> {
        if let Operator::Gather(gather) = &plan.operator
            && let Route::One(value) = &gather.route
            && self.is_coordinator
            && let hash = shardline_value::key::distribution_hash(&frame.eval(value, &[])?)
            && Some(self.map.partition_of(hash)) != self.here
            && (matches!(plan.inputs[0].operator, Operator::Write(_)) || plan.writes())
            && !self.has_older_references()
        {
            return Ok(Some((gather, hash)));
        }
        Ok(None)
    }

    /// Defers a plan whose rows are not needed, if that can be done. It then counts as one row.
    pub(crate) fn try_to_defer(
        &self,
        frame: &Frame,
        plan: &Plan,
        must_find_one: bool,
    ) -> Result<bool> {
        let Some((gather, hash)) = self.remote_write(frame, plan)? else { return Ok(false) };
        let (partition, input) = (self.map.partition_of(hash), &plan.inputs[0]);
        let parcel = self.parcel(frame, gather, input)?;
        if gather.reads_clock || !self.may_defer_write(&gather.credit, gather.only_adds) {
            parcel.naming.doubt(partition);
            return Ok(false);
        }
        let piece = &parcel.bytes[..];
        let name = match parcel.naming.defer(piece, partition) {
            None => (None, piece),
            Some((digest, true)) => (Some(&digest[..]), &[][..]),
            Some((digest, false)) => {
                // Another's copy may come here by a failover, or to be run in a share of its counter.
                self.engine.piece_named(digest, piece)?;
                (Some(&digest[..]), piece)
            }
        };
        let (mut job, registers) = (self.header(&self.context().fork(), true), frame.registers());
        job::write_piece(&mut job, name, parcel.values(&registers), must_find_one);
        self.defer_encoded(partition, Keys::Hash(hash), job);
        gather.credit.record(true);
        Ok(true)
    }

    fn perform_command<'a>(
        &'a self,
        frame: &'a Frame,
        plan: &'a Plan,
        is_count_needed: bool,
    ) -> Boxed<'a, u64> {
        Box::pin(self.in_command(async move || self.perform(frame, plan, is_count_needed).await))
    }

    /// Calls a function: on another partition, if that holds all the rows that it needs.
    pub async fn call(
        &self,
        routine: FunctionId,
        arguments: Vec<Value>,
        is_result_needed: bool,
    ) -> Flow<Value> {
        let function = self.database().function(routine)?;
        // The right to a trigger's function is checked when the trigger is made.
        let _in_trigger = function.firing.as_ref().map(|_| self.enter_trigger());
        if function.firing.is_none() {
            self.require(&[(routine.id, Privilege::Execute)])?;
        } else {
            self.rely_on([Definer::Object(function.routine.id)]);
        }
        let _current = self.current_rows_for(&function.routine, function.firing.is_some());
        let confined = self.confine(&function.routine)?;
        // Its names then mean what they do to its owner.
        let function =
            if confined.is_some() { self.database().function(routine)? } else { function };
        let owner = || self.view.unscoped().schema.access.owner_of(function.routine.id);
        let _acting = function.routine.is_definer.then(|| (self.act_as(owner()), self.look_away()));
        if function.routine.is_strict && arguments.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        let overridden = self.override_settings(&function.routine)?;
        // Or a routine that it calls would be the first to take a clause's tables up, as its own choice.
        if overridden.is_some() && self.has_snapshot_tables() {
            Box::pin(self.follow_snapshot_tables_within(true)).await?;
        }
        // Only now is it certain what names mean to it, as after `SET role = none`.
        let function = match function.routine.settings.is_empty() {
            true => function.clone(),
            false => self.database().function(routine)?,
        };
        let _latest = (!function.routine.is_stable).then(|| self.see_latest());
        let frame = self.frame(arguments);
        // If the place cannot be worked out, the function will meet that error at its proper time.
        let partition = match function.footprint.reach() {
            Reach::One(place)
                if self.is_coordinator
                    // Another partition would not know of the restriction.
                    && !self.view.is_restricted()
                    // Nor would it check what reads the snapshot tables.
                    && self.txn.inputs().is_none()
                    && !self.cursors.is_ahead()
                    && !self.opens_as_another()
                    && !self.has_reads_ahead()
                    && !self.has_older_references()
                    && !self.has_constraint_modes()
                    && !self.may_be_audited(&function) =>
            {
                frame.eval(place, &[]).ok()
            }
            Reach::One(_) | Reach::Nowhere | Reach::Many => None,
        };
        let partition = partition.map(|value| self.partition_of(&value));
        let Some(partition) = partition.filter(|&partition| Some(partition) != self.here) else {
            return self.invoke(function.clone(), frame.into_variables()).await;
        };
        // If its result needs no answer from that partition, its writes can be deferred one by one.
        if is_result_needed
            && function.footprint.coordinator().is_some_and(|(_, stake)| stake != Stake::Answer)
            && self.keeps_call(&function.deferral)
        {
            let calls = self.remote.calls.get();
            let result = self.invoke(function.clone(), frame.into_variables()).await;
            if self.txn.may_defer() {
                function.deferral.record(self.remote.calls.get() == calls);
            }
            return result;
        }
        self.note_sent_work(&function.footprint);
        self.note_unscreened(&function.footprint.tables);
        self.note_settings_of(&function.footprint);
        let job = Job::Call { function: routine, arguments: frame.into_variables() };
        let only_adds = !function.footprint.clock_order().locks;
        if !is_result_needed
            && !function.footprint.reads_clock
            && self.may_defer_write(&function.credit, only_adds)
        {
            self.defer(partition, None, &job);
            function.credit.record(true);
            return Ok(Value::Null);
        }
        let reply = match function.footprint.writes {
            true => self.send_write(partition, &job, &function.finality)?.await,
            false => self.send(partition, &job)?.await,
        };
        let reply = reply.map_err(stop).inspect_err(|stop| {
            if matches!(stop, Stop::Error(_)) {
                function.credit.record(false);
            }
        })?;
        // The function has handled all its events but those that are deferred.
        let (result, events) = Run::split_events(&reply)?;
        function.credit.record(events.is_empty());
        events.into_iter().try_for_each(|event| self.defer_event(event))?;
        Ok(job::decode(result)?)
    }

    /// Whether to run such a function here. A last agent does as the first run did, or the function
    /// would draw other random numbers.
    fn keeps_call(&self, deferral: &Credit) -> bool {
        let keeps = self.txn.recall(KEPT_CALLS).map_or(self.may_defer(deferral), |it| it != 0);
        self.txn.remember(KEPT_CALLS, keeps.into());
        keeps
    }

    pub(crate) fn piece_job<'a>(
        &self,
        frame: &Frame,
        gather: &'a Gather,
        input: &Plan,
        must_find_one: bool,
    ) -> Result<Job<'a>> {
        let parcel = self.parcel(frame, gather, input)?;
        Ok(Job::Piece { piece: &parcel.bytes, values: values_of(parcel, frame), must_find_one })
    }

    /// For a piece that is about to be sent.
    #[inline(always)]
    fn parcel<'a>(&self, frame: &Frame, gather: &'a Gather, input: &Plan) -> Result<&'a Parcel> {
        self.check_plan_current(frame, input)?;
        self.note_sent_piece(gather, input);
        self.note_screens(frame, input);
        Ok(gather.parcel(&self.view.unscoped().schema, input, &frame.registers()))
    }

    pub(super) fn send(&self, partition: PartitionId, job: &Job) -> Result<Call> {
        if !self.is_coordinator {
            return Err(SqlError::internal("work that was sent to one partition needs another"));
        }
        self.note_finality(false);
        Ok(self.txn.call(partition, self.encode(job, false)))
    }

    /// Sends a write whose result is needed. If it has usually been its transaction's last work, the
    /// prepares go with it, so that it costs no round trip of its own.
    fn send_write(&self, partition: PartitionId, job: &Job, finality: &Rc<Credit>) -> Result<Call> {
        self.note_finality(false);
        let call = match finality.is_earned() && self.remote.deferrals_left.get() > 0 {
            true => self.txn.call_last(partition, self.encode(job, false)),
            false => self.send(partition, job)?,
        };
        // In a block, each step's last write would pass for the transaction's.
        self.remote.latest_write.set(self.here.map(|_| finality.clone()));
        Ok(call)
    }

    #[inline]
    pub(crate) fn note_finality(&self, was_last: bool) {
        self.remote.latest_write.take().inspect(|finality| finality.record(was_last));
    }

    /// Awaits all the calls, even after an error, so that none is running when that is caught.
    pub(crate) async fn finish_calls(
        &self,
        calls: Vec<Call>,
        mut outcome: Flow<()>,
    ) -> Flow<Vec<Vec<u8>>> {
        let mut replies = Vec::with_capacity(calls.len());
        for call in calls {
            if matches!(outcome, Err(Stop::Abort(_))) {
                break;
            }
            match call.await.map_err(stop) {
                Err(Stop::Abort(abort)) => outcome = Err(abort.into()),
                _ if outcome.is_err() => {}
                Err(error) => outcome = Err(error),
                Ok(reply) => replies.push(self.adopt_reply(reply)),
            }
        }
        outcome.map(|()| replies)
    }

    /// Counts it as this job's memory and work.
    pub(crate) fn adopt_reply(&self, reply: Vec<u8>) -> Vec<u8> {
        shardline_fiber::adopt(reply.len());
        shardline_fiber::step(reply.len());
        self.remote.gathered_bytes.update(|bytes| bytes + reply.len());
        reply
    }

    pub(crate) fn may_defer(&self, credit: &Credit) -> bool {
        self.may_defer_write(credit, false)
    }

    fn may_defer_write(&self, credit: &Credit, only_adds: bool) -> bool {
        self.remote.deferrals_left.get() > 0
            && credit.is_good()
            && self.txn.may_defer()
            && (only_adds || !self.txn.reads_clock_under_lock())
    }

    pub(crate) fn defer(&self, partition: PartitionId, hash: Option<u64>, job: &Job) {
        self.defer_encoded(partition, hash.map_or(Keys::Any, Keys::Hash), self.encode(job, true));
    }

    #[inline]
    pub(crate) fn defer_encoded(&self, partition: PartitionId, keys: Keys, job: Vec<u8>) {
        self.note_finality(false);
        self.remote.deferrals_left.update(|left| left.saturating_sub(1));
        self.txn.defer_by(partition, keys, job);
    }

    fn encode(&self, job: &Job, is_assumed: bool) -> Vec<u8> {
        let mut bytes = match job {
            // Another run may send these as edits, or in other batches, and must draw the same numbers.
            Job::Accesses { .. } => self.header(&self.context(), is_assumed),
            _ => self.header(&self.context().fork(), is_assumed),
        };
        job.write(&mut bytes);
        bytes
    }

    fn header(&self, context: &shardline_value::Context, is_assumed: bool) -> Vec<u8> {
        self.remote.calls.update(|count| count + u64::from(!is_assumed));
        let settings = self.settings();
        let header = Header {
            acting: self.view.acting(),
            command: self.txn.command(),
            is_assumed,
            order: self.order_for_job(),
            open_statement: self.script.open_statement(),
            is_nowait: self.txn.lock_timeout() == Some(Duration::ZERO),
            ..Header::new(context, &settings, self.modes)
        };
        header.encode()
    }
}

#[inline]
fn values_of(parcel: &Parcel, frame: &Frame) -> SmallVec<[Value; 4]> {
    let mut values = SmallVec::new();
    parcel.values(&frame.registers()).for_each(|value| values.push(value.clone()));
    values
}

/// The partitions that can be sent a job at once.
pub(crate) fn in_waves<'a>(all: &'a [PartitionId], job: &Job) -> Result<Chunks<'a, PartitionId>> {
    let bytes = if all.len() > 1 { job::encode(job).len() } else { 0 };
    if bytes > WAVE_BYTES {
        check_scatter(bytes, all.len())?;
    }
    let is_heavy = bytes * all.len() > MOST_SCATTERED_BYTES;
    Ok(all.chunks(if is_heavy { WAVE_BYTES / bytes } else { usize::MAX }))
}

fn check_scatter(bytes: usize, partitions: usize) -> Result<()> {
    if bytes * partitions > MOST_SCATTERED_BYTES {
        bail!(PROGRAM_LIMIT_EXCEEDED, "statement is too big to send to every partition");
    }
    Ok(())
}

pub fn stop(halt: Halt) -> Stop {
    match halt {
        Halt::Abort(abort) => Stop::Abort(abort),
        Halt::Error(bytes) => {
            let error = crate::Reply::decode(&bytes).error;
            Stop::Error(error.unwrap_or_else(|| SqlError::internal("a failure without an error")))
        }
    }
}
