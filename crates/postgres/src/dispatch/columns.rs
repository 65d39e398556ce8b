//! Parse holds no lock, so a statement's columns may change before it runs. PostgreSQL never fails
//! one for that in the transaction that parsed it. So it is run again, if its client knows nothing yet.

use shardline_sql::{Reply, Script};
use shardline_value::{Result, SqlError};

use super::script::{Dispatch, Then};
use crate::batch::{Description, Waiting};
use crate::refusal::schema_changed;
use crate::results::{Shape, Sink};

impl Dispatch<'_, '_> {
    /// After a script has failed. `is_first` says that it was the first of its transaction.
    pub async fn follow_columns(
        &mut self,
        (script, reply): (&mut Script, &mut Reply),
        waiting: &mut [Waiting],
        then: Then,
        is_first: bool,
    ) {
        while reply.error.as_ref().is_some_and(SqlError::is_result_type_changed) {
            let failed = reply.outcomes.len();
            match waiting.get(failed).map(|it| &it.description) {
                None | Some(Description::Fixed) => return,
                Some(Description::Sent) => return reply.error = Some(schema_changed()),
                Some(Description::Unsent | Description::Revised(_)) => {}
            }
            match self.revise(script, waiting, failed).await {
                Ok(false) => return,
                Ok(true) if is_first || failed == 0 => {}
                // The statements before it cannot be undone apart from the rest of their block.
                Ok(true) => return reply.error = Some(schema_changed()),
                Err(error) => return reply.error = Some(error),
            }
            if is_first {
                (self.session.transaction.block, self.session.transaction.has_run) = (None, false);
            }
            reply.clear();
            self.run_transaction(script, then, reply).await;
        }
    }

    /// Describes the statements again, from the one that failed. False if that makes no difference to it.
    async fn revise(
        &mut self,
        script: &mut Script,
        waiting: &mut [Waiting],
        failed: usize,
    ) -> Result<bool> {
        let (catalog, engine) = (self.current_catalog().await?, &self.session.frontend.engine);
        for (position, Waiting { sink, description, .. }) in
            waiting.iter_mut().enumerate().skip(failed)
        {
            let (Sink::Rows(shape), Description::Unsent | Description::Revised(_)) =
                (sink, &*description)
            else {
                continue;
            };
            let fits = |shape: &Shape, count| shape.limit.is_none() && shape.formats.fits(count);
            match self.session.timed(|| script.prepare_again(engine, &catalog, position)) {
                Ok(new) if position == failed && new.columns() == shape.described.as_ref() => {
                    return Ok(false);
                }
                Ok(new) if new.columns().is_some_and(|all| fits(shape, all.len())) => {
                    script.expect_columns(position, &new);
                    shape.described = new.columns().cloned();
                    *description = Description::Revised(Box::new(new));
                }
                other if position == failed => {
                    return Err(other.err().unwrap_or_else(schema_changed));
                }
                // It will fail in its turn.
                _ => {}
            }
        }
        Ok(true)
    }
}
