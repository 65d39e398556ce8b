//! Where a job comes in and its answer goes out.

use shardline_fiber::step;
use shardline_transaction::{Halt, Txn};
use shardline_value::codec::{Put, Reader, malformed};
use shardline_value::{Result, SqlError, Value, row};

use super::machine::{Calls, Machine};
use super::remote::RemoteState;
use super::remote::access::Answer;
use super::script::ScriptState;
use super::session::SessionState;
use super::validate::SchemaView;
use super::write::WriteState;
use super::{Flow, Run, Stop, boxed};
use crate::cache::CompiledPiece;
use crate::feed::Order;
use crate::job::{self, Header, Job, ScriptJob};
use crate::plan::Plan;
use crate::{Reply, SqlEngine};

#[inline(always)]
pub async fn run_job(engine: SqlEngine, txn: Txn, bytes: Vec<u8>) -> Result<Vec<u8>, Halt> {
    step(bytes.len());
    let (header, body) = {
        let mut reader = Reader(&bytes);
        (Header::read(&mut reader).ok_or_else(|| halt(malformed()))?, reader)
    };
    let Header { context, settings, acting, modes, is_assumed, order, .. } = header;
    let is_coordinator = body.0.first() == Some(&job::SCRIPT);
    let settings = engine.settings(settings).map_err(halt)?;
    txn.set_command(header.command);
    txn.set_lock_timeout(settings.lock_timeout);
    txn.set_low_priority(settings.has_low_priority);
    txn.set_nowait(header.is_nowait);
    let database = engine.database(&txn.catalog(), settings.database).map_err(halt)?;
    let mut run = Run {
        here: txn.here(),
        modes,
        map: txn.partition_map(),
        session: SessionState::new(context.into_owned(), settings),
        script: ScriptState::new(header.open_statement),
        view: SchemaView::new(database, acting),
        pacing: Default::default(),
        reads: Default::default(),
        writes: WriteState::new(Order(order.unwrap_or_default(), 0)),
        remote: RemoteState::new(is_coordinator),
        events: Default::default(),
        calls: Calls::new(is_coordinator),
        cursors: Default::default(),
        draws: Default::default(),
        is_coordinator,
        audit: Default::default(),
        txn,
        engine,
    };
    if is_coordinator {
        let mut script = ScriptJob::default();
        let read = script.read(body, || run.engine.pool().registers());
        read.ok_or_else(|| halt(malformed()))?;
        let find = || run.engine.sessions()?.find(script.pid);
        run.session.identify(script.pid, run.here.is_none().then(find).flatten());
        run.script(&mut script).await
    } else {
        run.serve(body, is_assumed).await.map_err(halt)
    }
}

#[cold]
pub(super) fn halt(stop: impl Into<Stop>) -> Halt {
    match stop.into() {
        Stop::Error(error) => Reply::from(error).to_halt(),
        Stop::Abort(abort) => Halt::Abort(abort),
    }
}

/// No client sees this, since it makes the transaction run again.
#[cold]
fn misjudged() -> Stop {
    SqlError::internal("deferred work did not go as assumed").into()
}

impl Run {
    /// Runs any job but a script.
    #[inline(always)]
    async fn serve(&self, mut job: Reader<'_>, is_assumed: bool) -> Flow<Vec<u8>> {
        if self.may_have_old_rights() {
            Box::pin(self.follow_rights()).await?;
        }
        if self.may_have_screens() {
            self.txn.expect_screens();
        }
        let (mut reply, mut has_events) = (Vec::new(), true);
        if let Some(&(job::PIECE | job::NAMED_PIECE | job::AMENDING_PIECE)) = job.0.first() {
            self.check_room_to_hold(self.txn.bytes_held_by_big_transactions())?;
            let compiled = self.find_piece(&mut job)?;
            let (piece, code) = &*compiled;
            let code = code.as_ref();
            let settled = self.admit(code, &piece.needs)?;
            let mut variables = match code {
                Some(code) => self.engine.pool().registers_for(code),
                None => Vec::new(),
            };
            let must_find_one = job::read_rest_of_piece(job, &piece.variables, &mut variables)
                .ok_or_else(malformed)?;
            let rows = (!is_assumed).then_some(&mut reply);
            let count = if let Some(code) = code {
                let mut machine =
                    Machine::for_statement(self, (code, &piece.plan), settled, variables);
                let end = machine.finish().await?;
                let row = machine.row(end);
                row.zip(rows).into_iter().for_each(|(row, rows)| append_row(row, rows));
                row.iter().len()
            } else {
                Box::pin(self.stream_piece(&piece.plan, variables, rows)).await?
            };
            if must_find_one && count != 1 {
                return Err(misjudged());
            }
        } else if job.0.first() == Some(&job::CALL) {
            self.check_room_to_hold(self.txn.bytes_held_by_big_transactions())?;
            let mut arguments = self.engine.pool().registers();
            let function = job::read_call(job, &mut arguments).ok_or_else(malformed)?;
            let result = boxed(|| self.call(function, arguments, true)).await?;
            reply.reserve(64);
            reply.put_value(&result);
        } else {
            (reply, has_events) = boxed(|| self.serve_other(job.0, is_assumed)).await?;
        }
        self.make_room_for_writes().await?;
        if self.events.may_have_any() {
            let mut events = self.events.take_queue();
            events.extend(self.take_deferred());
            if is_assumed && !events.is_empty() {
                return Err(misjudged());
            } else if has_events {
                Run::append_events(&events, &mut reply);
            }
        } else if has_events && !reply.is_empty() {
            Run::append_events(&[], &mut reply);
        }
        Ok(reply)
    }

    #[inline]
    fn find_piece(&self, job: &mut Reader) -> Result<CompiledPiece> {
        match job::read_piece(job).ok_or_else(malformed)? {
            (None, piece) => self.view.unscoped().piece(piece),
            (Some(digest), piece) => {
                self.view.unscoped().named_piece(digest, || self.engine.piece_named(digest, piece))
            }
        }
    }

    /// For a piece that has no code. Returns the count of its rows.
    async fn stream_piece(
        &self,
        plan: &Plan,
        variables: Vec<Value>,
        mut rows: Option<&mut Vec<u8>>,
    ) -> Flow<usize> {
        let mut count = 0;
        let mut append = |row: &[Value]| {
            count += 1;
            rows.iter_mut().for_each(|rows| append_row(row, rows));
            Ok(true)
        };
        self.stream(&self.frame(variables), plan, &mut append).await?;
        Ok(count)
    }

    /// Also says whether events are to follow its answer.
    async fn serve_other(&self, job: &[u8], is_assumed: bool) -> Flow<(Vec<u8>, bool)> {
        let job: Job = job::decode(job)?;
        let has_events = !matches!(job, Job::Accesses { .. });
        if !has_events {
            self.check_room_to_hold(self.txn.bytes_held_by_big_transactions())?;
        }
        let answer = match job {
            Job::Script { .. }
            | Job::Piece { .. }
            | Job::NamedPiece { .. }
            | Job::AmendingPiece { .. }
            | Job::Call { .. } => Err(malformed())?,
            Job::Session(operation) => Box::pin(operation.run(&self.txn, &self.engine)).await?,
            Job::Feed(operation) => Box::pin(operation.run(&self.txn)).await?,
            Job::Accesses { accesses } => match Box::pin(self.access_here(accesses)).await? {
                answers if is_assumed && answers.contains(&Answer::Failed) => Err(misjudged())?,
                _ if is_assumed => Vec::new(),
                answers => job::encode(&answers),
            },
        };
        Ok((answer, has_events))
    }
}

fn append_row(values: &[Value], rows: &mut Vec<u8>) {
    job::make_room(rows, 1 << 20);
    rows.reserve(64);
    let before = rows.len();
    let values = if values.is_empty() { &[Value::Null] } else { values };
    values.iter().for_each(|value| row::push(value, rows));
    step(rows.len() - before);
}
