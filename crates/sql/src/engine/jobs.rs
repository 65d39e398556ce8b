//! What the transaction layer asks of the engine: to run its jobs, and to give their bytes a meaning.

use std::hash::BuildHasher;
use std::rc::Rc;

use rustc_hash::FxBuildHasher;
use shardline_fiber::{self as fiber, Interrupt, guard_future_in_group};
use shardline_store::Space;
use shardline_transaction::{Catalog, Distribution, Engine, Halt, JobClass, Task, Txn};
use shardline_value::{Result, SqlError, row};

use super::SqlEngine;
use crate::catalog::{SCHEMA_SPACE, Schema};
use crate::execute::{self, boxed};
use crate::{Reply, job};

#[cold]
fn halt_with(error: SqlError) -> Halt {
    Halt::Error(job::encode(&Reply::from(error)))
}

impl Engine for SqlEngine {
    fn run(&self, txn: Txn, job: Vec<u8>) -> Task<Result<Vec<u8>, Halt>> {
        let job = match execute::Edits::from_job(job) {
            Ok(edits) => return boxed(|| edits.serve(txn)),
            Err(job) => job,
        };
        // Simulated nodes share a thread, and must not take turns with each other's pieces.
        let group = txn.id() ^ (Rc::as_ptr(&self.0).addr() as u128) << 64;
        let (engine, own) = (self.clone(), txn.clone());
        let job = boxed(|| execute::run_job(engine, own, job));
        boxed(move || async move {
            let mut aborted = None;
            let pause = async |rest| {
                aborted = aborted.or(txn.rest(rest).await.err());
                aborted.map(|_| Interrupt::Canceled)
            };
            let mut result = fiber::run_in_group(group, guard_future_in_group(group, job), pause)
                .await
                .flatten()
                .unwrap_or_else(|failure| Err(halt_with(failure.into())));
            if result.is_ok()
                && crate::commit_room::is_in_question(&txn)
                && let Err(error) = Box::pin(crate::commit_room::check(&txn)).await
            {
                result = Err(halt_with(error));
            }
            aborted.map_or(result, |abort| Err(abort.into()))
        })
    }

    fn class_of(&self, job: &[u8]) -> JobClass {
        let (mut reader, mut script) =
            (shardline_value::codec::Reader(job), job::ScriptJob::default());
        let Some(header) = job::Header::read(&mut reader) else { return JobClass::default() };
        let keys = script.read(reader, Vec::new).into_iter().flat_map(|()| &script.steps);
        let kind = keys.fold(0, |kind, step| match step {
            job::Step::Statement { key, .. } => FxBuildHasher.hash_one((kind, key)),
            _ => kind,
        });
        let has_low_priority = self.settings(header.settings).is_ok_and(|it| it.has_low_priority);
        JobClass { kind, has_low_priority }
    }

    fn refuse_memory(&self, held_bytes: usize) -> Option<Halt> {
        let failure = fiber::Failure::Interrupted(Interrupt::OutOfMemory { held_bytes });
        (held_bytes as isize > fiber::headroom()).then(|| halt_with(failure.into()))
    }

    fn respond(&self, request: &[u8]) -> Vec<u8> {
        let request = self.sessions().zip(job::decode(request).ok());
        // Most are reports, whose failure must not end the node. The asker takes that for silence.
        let response =
            request.and_then(|(sessions, it)| fiber::guard(|| sessions.respond(it)).ok());
        response.unwrap_or_default()
    }

    fn needs_tickets(&self, catalog: &Catalog) -> bool {
        crate::catalog::SchemaRows::need_tickets(&catalog.rows)
    }

    fn topic(&self, event: &[u8]) -> Option<u32> {
        crate::feed::table_of(event).map(|table| table.0)
    }

    fn note_lost_deadlock(&self, txn: u128) {
        self.upgrades().forget_reads_of(txn);
    }

    fn distribution(&self, catalog: &Catalog, space: Space) -> Option<Distribution> {
        let hash = self.key_hash(catalog, space)?;
        Some(Box::new(move |key| hash.of(key)))
    }

    fn entry_range(
        &self,
        catalog: &Catalog,
        space: Space,
        key: &[u8],
    ) -> Option<(Vec<u8>, Vec<u8>)> {
        let first = self.key_hash(catalog, space)?.first_column_of_entry(key)?;
        Some((first.to_vec(), [first, &[crate::execute::AFTER_ALL]].concat()))
    }

    fn schema_space(&self) -> Option<Space> {
        Some(SCHEMA_SPACE)
    }

    fn spaces(&self, catalog: &Catalog) -> Option<Vec<Space>> {
        let mut spaces = vec![shardline_transaction::FIRST_ENGINE_SPACE];
        Schema::all_tables(&catalog.rows).for_each(|table| spaces.extend(table.spaces()));
        Some(spaces)
    }

    fn counter(&self, row: &[u8], column: u16) -> Option<i128> {
        row::counter(row, column)
    }

    fn add_to_counter(&self, row: &[u8], column: u16, delta: i128) -> Vec<u8> {
        row::add_to_counter(row, column, delta)
    }

    fn amend(&self, row: &[u8], patch: &[u8]) -> Vec<u8> {
        row::amend(row, patch)
    }
}
