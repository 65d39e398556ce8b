//! The storage parameter `ttl_expiration_expression`, which is spelled as in CockroachDB.
//!
//! PostgreSQL rejects it, so `pg_dump` gets it as it does a table's distribution: in a comment.

use pg_raw_parse::nodes::DefElem;
use shardline_value::Result;

use super::maintenance::{storage_kind, storage_option};
use super::{Editor, provenance};
use crate::cache::Database;
use crate::catalog::hint::{PAUSED, hinted_expression};
use crate::catalog::{Expiry, Oid};
use crate::execute::Flow;
use crate::expiry::set_paused;
use crate::parse::lexer::Lexer;
use crate::parse::tree::{self, Tree};
use crate::{bail, bind, error, refuse};

impl Editor<'_> {
    /// Sets or resets the storage parameters of a relation that has all its columns.
    pub(super) fn set_storage<'n>(
        &mut self,
        id: Oid,
        options: impl Iterator<Item = &'n DefElem>,
        resets: bool,
    ) -> Result<()> {
        for option in if resets { options.collect() } else { tree::distinct_parameters(options)? } {
            match (&*tree::parameter_name(option), resets) {
                (_, true) if !tree::is_absent(option.arg()) => {
                    bail!(SYNTAX_ERROR, "RESET must not include values for parameters")
                }
                (bind::EXPIRY, false) => self.set_expiry(id, &tree::option_text(option)?)?,
                (bind::EXPIRY | "ttl", true) => {
                    self.schema.table(id)?;
                    self.table(id).expiry = None;
                }
                (name, true) => _ = storage_kind(name)?,
                (_, false) => storage_option(option)?,
            }
        }
        Ok(())
    }

    pub(super) async fn follow_expiry_hint(&mut self, id: Oid) -> Flow<()> {
        match hinted_expression(self.text) {
            Some(text) => self.set_expiry(id, &text)?,
            None if self.text.contains(PAUSED) => {}
            None => return Ok(()),
        }
        // A dump's rows, foreign keys and publications come later, and nothing marks its end.
        Box::pin(set_paused(self.run, id, true)).await
    }

    fn set_expiry(&mut self, id: Oid, text: &str) -> Result<()> {
        let mut depth = 0;
        let is_enclosed = Lexer::new(text).all(|token| {
            depth += token.nesting();
            depth >= 0
        });
        if !is_enclosed || Tree::parse(&format!("SELECT CAST({text}\n AS text)")).is_err() {
            bail!(INVALID_PARAMETER_VALUE, "{} must be one expression", bind::EXPIRY);
        }
        let table = Some(self.schema.table(id)?);
        let (expression, _) = self.define(text, table, bind::EXPIRY, bind::as_expiry)?;
        self.check_authors_known(id)?;
        self.table(id).expiry = Some(Expiry { id: self.schema.new_oid(), expression });
        Ok(())
    }

    fn check_authors_known(&self, id: Oid) -> Result<()> {
        // A restore only resumes the sweeps that ran before.
        if self.run.is_restoring() {
            return Ok(());
        }
        let database = Database::draft(&self.schema);
        let triggers = provenance::unattributed_triggers(&database, id);
        triggers.first().map_or(Ok(()), |trigger| {
            let subject = provenance::describe(&self.schema, trigger);
            Err(error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "expiry could fire {subject}")
                .with_hint(provenance::remedy(&self.schema, trigger)))
        })
    }

    pub(super) fn check_expiring_tables(&self) -> Result<()> {
        for table in self.schema.tables.values().filter(|table| table.expiry.is_some()) {
            if table.is_reference() || self.schema.is_temporary(table.id) {
                refuse!("expiry of the rows of a reference table or a temporary table");
            } else if table.materialized.is_some() {
                return self.schema.is_not("a table", table.id);
            } else if table.partitioning.is_some() {
                let name = &table.name;
                return Err(error!(WRONG_OBJECT_TYPE, "\"{name}\" is a partitioned table")
                    .with_hint(format!("Set {} on each of its partitions.", bind::EXPIRY)));
            }
        }
        Ok(())
    }
}
