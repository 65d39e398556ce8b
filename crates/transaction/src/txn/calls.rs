//! The part of a transaction that reaches other partitions.

use std::pin::Pin;
use std::task::{Context, Poll};

use shardline_replication::PartitionId;

use crate::coordinator::attempt::Attempt;
use crate::message::{Bytes, Finish, Op};
use crate::{Abort, Halt, Task, Txn};

/// The result of [`Txn::call`].
pub struct Call(Called);

enum Called {
    Here(Task<Result<Vec<u8>, Halt>>),
    There(Txn, PartitionId, u32),
}

impl Call {
    /// For an op that has no reply, and no error of the engine's.
    pub(crate) async fn done(self) -> Result<(), Abort> {
        match self.await {
            Err(Halt::Abort(abort)) => Err(abort),
            Ok(_) | Err(Halt::Error(_)) => Ok(()),
        }
    }
}

impl Future for Call {
    type Output = Result<Vec<u8>, Halt>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        match &mut self.get_mut().0 {
            Called::Here(task) => task.as_mut().poll(cx),
            Called::There(txn, partition, step) => txn.with_attempt(|attempt, _| {
                let Some(reply) = attempt.participants.take_reply(*partition, *step) else {
                    attempt.waker = Some(cx.waker().clone());
                    return Poll::Pending;
                };
                txn.note_observation();
                Poll::Ready(reply)
            })?,
        }
    }
}

impl Txn {
    /// Sends a job to another partition at once; await it later to overlap several. Jobs for one
    /// partition run in order. The job that is sent on can reach only its own partition.
    pub fn call(&self, partition: PartitionId, job: Vec<u8>) -> Call {
        match &self.rerun {
            Some(rerun) if Some(partition) != self.here() => {
                Call(Called::Here(rerun.call(self, partition, job)))
            }
            None if self.here.is_none() => self.call_from_gateway(partition, job),
            Some(_) | None => self.do_op(partition, Op::Job(Bytes(job))),
        }
    }

    fn call_from_gateway(&self, partition: PartitionId, job: Vec<u8>) -> Call {
        if let Err(why) = self.check_not_interrupted() {
            return Call(Called::Here(Box::pin(async move { Err(why.into()) })));
        }
        self.send_inputs_to(partition);
        self.send_op(partition, Op::Job(Bytes(job)), None)
    }

    /// Like `call`, for a job that writes and is probably the last to be sent anywhere. The prepares
    /// go with it, which saves a round trip; if more work follows after all, they are made again.
    pub fn call_last(&self, partition: PartitionId, job: Vec<u8>) -> Call {
        let Some(coordinator) = self.here().filter(|&here| here != partition && self.may_defer())
        else {
            return self.call(partition, job);
        };
        let prepare = Finish::Prepare { coordinator, early: true };
        _ = self.with_attempt(|attempt, _| attempt.participants.enlist(partition).is_ready = false);
        self.choose_read_sets();
        let call = self.send_op(partition, Op::Job(Bytes(job)), Some(prepare));
        let _ = self.with_attempt(|attempt, replication| {
            replication.count("prepare_with_last_call");
            attempt
                .send_to(replication, prepare, |_, it| !it.is_ready && it.registration.is_none());
        });
        call
    }

    pub(crate) fn do_op(&self, partition: PartitionId, op: Op) -> Call {
        let txn = match (Some(partition) == self.here(), &self.rerun, &op) {
            (true, None, _) | (true, _, Op::Job(_)) => self.clone(),
            (false, None, _) => return self.send_op(partition, op, None),
            (_, Some(_), _) => {
                return Call(Called::Here(Box::pin(async { Err(Abort::Diverged.into()) })));
            }
        };
        Call(Called::Here(Box::pin(async move {
            txn.run_deferred_here().await?;
            txn.apply(op).await
        })))
    }

    pub(crate) fn send_op(&self, partition: PartitionId, op: Op, finish: Option<Finish>) -> Call {
        let step = self.with_attempt(|attempt, replication| {
            attempt.queue(partition, op);
            let count = attempt.participants.len();
            let confirms = attempt.coordinator.is_none()
                && !attempt.is_snapshot()
                && attempt.make_rare().confirmations.go_with_work(count);
            let finish = finish.unwrap_or(if confirms { Finish::Confirm } else { Finish::Nothing });
            let step = attempt.send(replication, partition, finish);
            attempt.participants.expect_reply(partition, step);
            step
        });
        self.shared.state().nudge();
        Call(Called::There(self.clone(), partition, step.unwrap_or_default()))
    }

    /// For an interactive transaction that needs some partition, and is best off with no new one.
    pub(crate) fn any_participant(&self) -> Result<PartitionId, Abort> {
        let known = self.with_attempt(|attempt, _| attempt.participants.partitions().next())?;
        Ok(known.unwrap_or_else(|| self.shared.state().nearby()))
    }

    /// Whether it would be a deadlock's victim before others, as it is for its first few.
    pub fn is_cheap_to_retry(&self) -> bool {
        self.with_attempt(|attempt, _| attempt.policy.is_cheap_to_retry).unwrap_or(false)
    }

    pub(crate) async fn all_answered(&self) -> Result<(), Abort> {
        self.until_answered(|_| false).await
    }

    /// Waits until all work has been answered, or enough.
    pub(crate) async fn until_answered(
        &self,
        is_enough: impl Fn(&Attempt) -> bool,
    ) -> Result<(), Abort> {
        let answered = self.shared.until(|state, waker| {
            let Some(attempt) = state.attempts.get_mut(&self.attempt) else {
                return Some(Err(Abort::Canceled));
            };
            if attempt.check_alive().is_ok()
                && attempt.participants.unanswered() > 0
                && !is_enough(attempt)
            {
                attempt.waker = Some(waker.clone());
                return None;
            }
            Some(attempt.check_alive())
        });
        answered.await
    }
}
