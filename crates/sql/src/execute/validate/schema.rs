//! Changing the schema from a job. See `catalog::locks` for what keeps two changes apart.

use std::future::poll_fn;

use shardline_store::{Batch, Space};
use shardline_transaction::replication::ClusterVersion;
use shardline_transaction::{SchemaLocks, SchemaPriority};
use shardline_value::{SqlError, SqlState};
use smallvec::SmallVec;

use super::rights::definers_of;
use crate::access::Privilege;
use crate::bail;
use crate::catalog::{Definer, IdRange, Locks, Oid, RowChange, Schema, Subject, Trace};
use crate::execute::{Flow, Run};
use crate::feed::Event;

/// Whether a column's type or constraint can give it before the statement has locked any row.
fn may_precede_locks(error: &SqlError) -> bool {
    error.code.as_str().starts_with("22")
        || [SqlState::NOT_NULL_VIOLATION, SqlState::CHECK_VIOLATION].contains(&error.code)
}

impl Run {
    /// For a statement that may make objects.
    pub async fn lock_id_range(&self, priority: SchemaPriority) -> Flow<IdRange> {
        let ranges = self.database().schema.id_ranges();
        if self.modes.read_only {
            // Whatever it makes will be refused.
            return Ok(IdRange::default());
        } else if ranges.is_empty() {
            bail!(PROGRAM_LIMIT_EXCEEDED, "the cluster has run out of object identifiers");
        }
        let choices = SchemaLocks { parts: Locks::of_id_ranges(&ranges).parts(), priority };
        let (chosen, latest) = self.txn.lock_any_of(choices).await?;
        let latest = self.engine.merged_database(&latest, self.settings().database)?;
        Ok(latest.schema.id_range(ranges[chosen]))
    }

    /// Has the statement run again if what it has seen of these parts is out of date.
    pub async fn lock_schema(&self, locks: Locks, priority: SchemaPriority) -> Flow<()> {
        if locks.is_empty() || self.modes.read_only {
            return Ok(());
        }
        let planned = self.database();
        let latest = self.txn.lock_schema(SchemaLocks { parts: locks.parts(), priority }).await?;
        let latest = self.engine.merged_database(&latest, planned.schema.database)?;
        if latest.stamp != planned.stamp {
            let others = Locks::of_changes_between(&planned.schema, &latest.schema)?;
            let contended = locks.conflicting_with(&others);
            if !contended.is_empty() {
                return Err(self
                    .txn
                    .plan_again(SchemaLocks { parts: contended.parts(), priority })
                    .into());
            }
        }
        Ok(())
    }

    /// Replaces the schema for the rest of the transaction, and for everyone once that commits.
    pub async fn change_schema(
        &self,
        schema: &Schema,
        subjects: &[Subject],
        dropped: &[Space],
        priority: SchemaPriority,
    ) -> Flow<()> {
        let old = &self.database().schema;
        self.save_schema(schema, subjects, dropped, priority).await?;
        self.txn.redefine(old.redefined_by(schema))?;
        let altered = old.tables_altered_by(schema);
        if !altered.is_empty()
            && altered.iter().all(|&id| self.is_private(old, id) || self.is_private(schema, id))
        {
            return Ok(());
        }
        self.txn.alter_spaces(old.spaces_altered_by(schema))?;
        Ok(self.txn.retire_spaces(old.spaces_retired_by(schema))?)
    }

    /// Whether only this session can use a table. Partitions need not hear of changes to it.
    pub fn is_private(&self, schema: &Schema, table: Oid) -> bool {
        let namespace = schema.tables.get(&table).map(|table| table.namespace);
        namespace.and_then(|it| schema.temporaries.get(&it)) == Some(&self.session.pid())
    }

    /// Runs work that has no plan to say what it needs, and relies on all that it reads of the schema.
    pub fn traced<'a, T>(
        &'a self,
        work: impl Future<Output = T> + 'a,
    ) -> impl Future<Output = T> + 'a {
        let (mut work, caller) = (Box::pin(work), self.current_role());
        poll_fn(move |context| {
            let trace = Trace::open();
            let outcome = work.as_mut().poll(context);
            self.rely_on(trace.finish().flat_map(|read| {
                // An open transaction tells a fact by the object and the role that it is about.
                let (object, role) = match read {
                    Definer::Object(object) | Definer::Contents { namespace: object, .. } => {
                        (object, caller)
                    }
                    Definer::Right { object, role }
                    | Definer::DefaultGrants { within: object, creator: role } => (object, role),
                    Definer::Attributes(role) => (role, role),
                    _ => (caller, caller),
                };
                let needs = [(object, Privilege::Nothing)];
                Vec::from_iter(definers_of(role, &needs).chain([read, Definer::Object(role)]))
            }));
            outcome
        })
    }

    /// Has the statement run again if one of these is redefined before it ends.
    #[inline]
    pub fn rely_on<'a>(&self, definers: impl IntoIterator<Item = Definer<'a>>) {
        let mut new = SmallVec::new();
        for number in definers.into_iter().map(Definer::number) {
            if !self.view.relies_on(number) {
                new.push(number);
            }
        }
        if !new.is_empty() {
            self.rely_on_new(&mut new);
        }
    }

    pub(super) fn rely_on_numbers(&self, numbers: &[u32]) {
        let mut new = SmallVec::new();
        for &number in numbers.iter().filter(|&&number| !self.view.relies_on(number)) {
            new.push(number);
        }
        if !new.is_empty() {
            self.rely_on_new(&mut new);
        }
    }

    fn rely_on_new(&self, new: &mut SmallVec<[u32; 16]>) {
        let mut known = self.view.relied_on.borrow_mut();
        if self.is_away_from_block() && new.contains(&Definer::Anything.number()) {
            new.push(Definer::Unnoted.number());
        }
        if !new.is_sorted_by(|one, next| one < next) {
            new.sort_unstable();
            new.dedup();
        }
        self.txn.rely_on(new);
        if known.is_empty() {
            std::mem::swap(&mut *known, new);
        } else {
            for &number in new.iter() {
                let position = known.partition_point(|&it| it < number);
                known.insert(position, number);
            }
        }
    }

    fn is_away_from_block(&self) -> bool {
        self.script.open_statement().is_some() && self.here.is_some()
    }

    /// What every statement of the session relies on, as its settings are now.
    pub(crate) fn rely_on_scope(&self) {
        self.rely_on_numbers(&self.settings().definers_as(self.current_role()));
    }

    /// That something is missing, or forbidden, is a fact about the schema like any other.
    pub fn rely_on_error(&self, error: &SqlError, statement: Option<&str>) {
        let is_same = |it: &SqlError| it.code == error.code && it.message == error.message;
        if self.view.accounted_error.borrow().as_ref().is_some_and(is_same) {
            return;
        }
        // A setting is the session's, and audit triggers often catch the error for one that is unset.
        if error.message.starts_with("unrecognized configuration parameter") {
            return;
        }
        // A setting's value may be a name, as in `SET ROLE`.
        let is_of_name = [SqlState::INVALID_SCHEMA_NAME, SqlState::INVALID_CATALOG_NAME]
            .contains(&error.code)
            || error.code == SqlState::INVALID_PARAMETER_VALUE
                && error.message.ends_with("does not exist");
        if error.code.as_str().starts_with("42") || is_of_name {
            self.rely_on_name_in(error, statement);
        } else if self.script.open_statement().is_some() && may_precede_locks(error) {
            self.rely_on([Definer::Refusal]);
        }
    }

    /// For an error that is about to be raised, and shows nothing of the schema that has not been noted.
    pub fn account_for(&self, error: &SqlError) {
        self.view.accounted_error.replace(Some(error.clone()));
    }

    /// The same error could next come of the schema.
    pub fn rely_on_caught_error(&self, error: &SqlError) {
        self.rely_on_error(error, None);
        self.view.accounted_error.take();
    }

    /// A statement that could not be planned has not said what it uses, whatever its error.
    pub fn rely_on_failed_plan(&self, error: &SqlError) {
        self.rely_on_name_in(error, None);
    }

    /// The same, for a change under which the plans that are in use stay right.
    pub async fn save_schema(
        &self,
        schema: &Schema,
        subjects: &[Subject],
        dropped: &[Space],
        priority: SchemaPriority,
    ) -> Flow<()> {
        self.check_writable("a change of schema")?;
        self.check_no_events(schema)?;
        self.check_commit_can_time_out()?;
        let old = &self.database().schema;
        self.check_keeps_snapshot_tables(old, schema)?;
        let rows = old.changes_to(schema);
        let mut locks = Locks::of_change(old, schema, &rows, subjects)?;
        if self.txn.cluster_version() < ClusterVersion::RELEASE_0_7 {
            locks.add_those_of_release_0_6();
        }
        self.lock_schema(locks, priority).await?;
        let mut changes = Batch::new();
        Schema::save(&rows, &mut changes);
        // The space may have been a reference table's.
        dropped.iter().for_each(|&space| changes.clear_space(space));
        self.txn.change_schema(changes, dropped)?;
        self.reload_schema()?;
        if !schema.feed.history.is_empty() {
            // Any role can make many changes, or big ones, that no reader needs.
            let is_needed = |row: &RowChange| !row.is_comment() && row.bears_on_feed([old, schema]);
            let rows = Vec::from_iter(rows.into_iter().filter(is_needed));
            if !rows.is_empty() {
                self.publish(&Event::Schema(rows)).await?;
            }
        }
        Ok(())
    }
}
