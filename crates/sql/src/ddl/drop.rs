//! `DROP` and `TRUNCATE`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{DropStmt, TruncateStmt};
use pg_raw_parse::raw::DropBehavior;
use pg_raw_parse::raw::ObjectType;
use shardline_value::Result;

use super::Editor;
use super::constraint::Consequence;
use crate::access::Privilege;
use crate::catalog::{
    Distribution, IndexKind, Object, Oid, Operation, PLPGSQL, SYSTEM_NAMESPACES, Table, Timing,
    TypeBody, named_by,
};
use crate::execute::Flow;
use crate::feed::Event;
use crate::parse::tree;
use crate::plan::StatementTriggers;
use crate::{Severity, Tag, bail, error, refuse};

impl Editor<'_> {
    pub(super) fn drop(&mut self, statement: &DropStmt) -> Result<&'static str> {
        let (kind, mut targets) = (self.kind(statement.remove_type)?, Vec::new());
        for object in statement.objects() {
            match self.find(kind, object) {
                Ok(id) if let Some(trigger) = self.schema.triggers.get(&id) => {
                    targets.push(self.owned(trigger.relation).map(|_| Object::Whole(id))?);
                    if self.is_fixed_copy(id) {
                        let name = &trigger.name;
                        bail!(
                            DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop inherited trigger \"{name}\""
                        );
                    }
                }
                Ok(id)
                    if kind.noun == "function"
                        && self
                            .schema
                            .routines
                            .get(&id)
                            .is_some_and(|it| it.aggregate.is_some()) =>
                {
                    let name = &self.schema.routines[&id].name;
                    bail!(WRONG_OBJECT_TYPE, "\"{name}\" is an aggregate function");
                }
                Ok(id) if let Some(policy) = self.schema.security.policies.get(&id) => {
                    targets.push(self.owned(policy.table).map(|_| Object::Whole(id))?);
                }
                Ok(id) if let Some(cast) = self.schema.casts.get(&id) => {
                    targets.push(self.owned_cast(cast).map(|()| Object::Whole(id))?);
                }
                Ok(id) => {
                    // The owner of a namespace may drop anything in it.
                    let namespace = self.schema.namespace_of(id);
                    if namespace.is_none_or(|namespace| self.owned(namespace).is_err()) {
                        self.owned(id)?;
                    }
                    self.check_independent(id)?;
                    targets.push(Object::Whole(id));
                }
                Err(error) => self.object(error, statement.missing_ok)?,
            }
        }
        if statement.remove_type == ObjectType::OBJECT_TABLE {
            for table in targets.iter().map(|it| it.oid()) {
                self.run.check_no_cursor_over(table, kind.drop)?;
            }
        }
        self.drop_all(&targets, statement.behavior == DropBehavior::DROP_CASCADE)?;
        Ok(kind.drop)
    }

    /// Some objects are only how another is implemented, and not even `CASCADE` drops them alone.
    fn check_independent(&self, id: Oid) -> Result<()> {
        let schema = &self.schema;
        let column = schema.sequences.get(&id).and_then(|sequence| sequence.owner);
        let whole = match (schema.index(id), column) {
            (Some((_, index)), _) if index.is_constraint() => schema.describe(Object::Whole(id)),
            (_, Some((table, column)))
                if self.identity_sequence(table, column).ok() == Some(id) =>
            {
                schema.describe(Object::Column(table, column))
            }
            _ if let Some(&original) = schema.inherited.get(&id) => {
                schema.describe(Object::Whole(original))
            }
            _ if id == PLPGSQL || SYSTEM_NAMESPACES.iter().any(|&(system, _)| system == id) => {
                Some("the database system".into())
            }
            _ => None,
        };
        let Some(whole) = whole else { return Ok(()) };
        let name = schema.relation_name(id).unwrap_or(schema.namespace_name(id));
        bail!(DEPENDENT_OBJECTS_STILL_EXIST, "cannot drop {name} because {whole} requires it")
    }

    /// Drops some objects and all that belongs to them. What else needs them goes only by `CASCADE`.
    pub(super) fn drop_all(&mut self, targets: &[Object], cascades: bool) -> Result<()> {
        let doomed = self.schema.doomed_by(targets);
        let describe = |object| self.schema.describe(object).unwrap_or_default();
        let others = doomed.iter().filter_map(|&(object, needed)| Some((object, needed?)));
        let lines = others.map(|(object, needed)| match cascades {
            true => format!("drop cascades to {}", describe(object)),
            false => format!("{} depends on {}", describe(object), describe(needed)),
        });
        match (&lines.collect::<Vec<_>>()[..], cascades) {
            ([], _) => {}
            ([only], true) => {
                self.run.notify(Severity::Notice, error!(SUCCESSFUL_COMPLETION, "{only}"))?
            }
            (lines, true) => {
                let count = lines.len();
                let notice =
                    error!(SUCCESSFUL_COMPLETION, "drop cascades to {count} other objects");
                self.run.notify(Severity::Notice, notice.with_detail(lines.join("\n")))?
            }
            (lines, false) => {
                let (what, it) = match *targets {
                    [only] => (describe(only), "it"),
                    _ => ("desired object(s)".into(), "them"),
                };
                return Err(error!(
                    DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop {what} because other objects depend on {it}"
                )
                .with_detail(lines.join("\n"))
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
            }
        }
        for &(object, needed) in &doomed {
            needed.map_or(Ok(()), |needed| self.check_goes_whole(object, needed))?;
        }
        doomed.iter().for_each(|&(object, _)| self.remove(object));
        let columns = doomed.iter().filter(|it| matches!(it.0, Object::Column(..)));
        let tables = columns.map(|it| it.0.oid()).filter(|&id| self.schema.contains(id));
        self.schema.check_may_lose_fields(&tables.collect())
    }

    /// PostgreSQL would drop only a field or a check of a type. All of it would take columns along.
    fn check_goes_whole(&self, object: Object, needed: Object) -> Result<()> {
        let Some(ty) = self.schema.types.get(&object.oid()) else { return Ok(()) };
        let is_part = match &ty.body {
            TypeBody::Domain(domain) => {
                named_by(domain.base) != Some(needed.oid())
                    && domain.checks.iter().any(|it| it.condition.dependencies.contains(&needed))
            }
            _ => needed.oid() != ty.namespace,
        };
        if is_part && !self.columns_made_of(ty.id).is_empty() {
            refuse!("dropping a part of type {}, which a table uses,", ty.name);
        }
        Ok(())
    }

    /// Takes one object out of the schema, if it is still there, whatever depends on it.
    pub(super) fn remove(&mut self, object: Object) {
        super::count_item();
        let schema = &mut self.schema;
        let is_gone = |id, column: Option<usize>| {
            object.contains(column.map_or(Object::Whole(id), |column| Object::Column(id, column)))
        };
        schema.comments.retain(|&(id, column), _| !is_gone(id, column));
        match object {
            Object::Default(table, column) => {
                let column = &mut self.table(table).columns[column];
                (column.default, column.identity) = (None, None);
            }
            Object::Column(id, column) => {
                schema
                    .access
                    .grants
                    .retain(|it| (it.object, it.privilege.column()) != (id, Some(column)));
                let table = self.table(id);
                table.columns[column].retire();
                if matches!(table.distribution, Distribution::By(own, _) if own == column) {
                    table.distribution = Distribution::Default;
                }
                if table.key.contains(&column) {
                    self.require(id, Consequence::Rewrite);
                }
            }
            Object::Whole(id) => {
                schema.access.forget(id);
                schema.security.forget(id);
                schema.inherited.remove(&id);
                schema.builders.remove(&id);
                schema.key_generations.remove(&id);
                schema.temporaries.remove(&id);
                schema.namespaces.0.retain(|_, own| *own != id);
                schema.views.remove(&id);
                schema.sequences.remove(&id);
                schema.routines.remove(&id);
                schema.triggers.remove(&id);
                schema.authors.remove(&id);
                schema.enabled_keys.remove(&id);
                schema.types.remove(&id);
                schema.casts.remove(&id);
                schema.feed.forget(id);
                schema.extensions.remove(&id);
                self.dropped.extend(schema.tables.remove(&id).iter().flat_map(|it| it.spaces()));
                let has_it = |table: &Table| {
                    table.expiry.iter().any(|it| it.id == id)
                        || table.checks.iter().any(|it| it.id == id)
                        || table.foreign_keys.iter().any(|it| it.id == id)
                };
                for table in schema.tables.edit_where(has_it) {
                    table.expiry.take_if(|expiry| expiry.id == id);
                    table.checks.retain(|check| check.id != id);
                    table.foreign_keys.retain(|key| key.id != id);
                }
                if let Some((table, _)) = self.schema.index(id) {
                    self.remove_index(table.id, id);
                }
            }
        }
    }

    fn remove_index(&mut self, table: Oid, id: Oid) {
        let Table { indexes, unused_indexes, .. } = self.table(table);
        let removed = [indexes, unused_indexes]
            .into_iter()
            .flat_map(|all| all.extract_if(.., |index| index.id == id));
        let removed: Vec<_> = removed.collect();
        for index in removed {
            let columns = &mut self.table(table).columns;
            for column in index.columns {
                if columns[column].is_derived() {
                    columns[column].retire();
                }
            }
            self.dropped.extend(index.space);
            if index.kind == IndexKind::PrimaryKey {
                self.require(table, Consequence::Rewrite);
            }
        }
    }

    pub(super) async fn truncate(self, statement: &TruncateStmt, is_alone: bool) -> Flow<Tag> {
        const TAG: &str = "TRUNCATE TABLE";
        let (run, tables) = (self.run, self.truncated(statement, is_alone).await?);
        run.check_writable(TAG)?;
        if crate::audit::is_on() {
            run.audit_uses(&Vec::from_iter(tables.iter().map(|&it| (it, Privilege::Truncate))))?;
        }
        tables.iter().try_for_each(|&table| run.check_no_cursor_over(table, "TRUNCATE"))?;
        let triggers = tables.iter().map(|&table| {
            let mut own = StatementTriggers::on(table);
            for trigger in self.schema.triggers_for(table, Operation::Truncate, |_| false) {
                let list =
                    if trigger.timing == Timing::Before { &mut own.before } else { &mut own.after };
                list.push((Operation::Truncate, trigger.id));
            }
            own
        });
        let triggers = Vec::from_iter(triggers);
        run.with_events(async || {
            for triggers in &triggers {
                run.before_statement(triggers).await?;
            }
            // A trigger may have changed the schema.
            let mut editor = Editor::new(run, self.text);
            editor.lock_ids().await?;
            editor.empty_all(&tables, statement)?;
            editor.finish().await?;
            let schema = &editor.schema;
            if tables
                .iter()
                .filter_map(|id| schema.tables.get(id))
                .any(|it| schema.is_published(it))
            {
                if run.settings().deletes_as_expiry {
                    // Its user expects an archive to keep the rows, and this would empty it.
                    refuse!("TRUNCATE of a published table under {}", crate::settings::AS_EXPIRY);
                }
                crate::feed::check_truncate(&run.database(), &tables)?;
                let (tables, restarts_sequences) = (tables.clone(), statement.restart_seqs);
                let cascades = statement.behavior == DropBehavior::DROP_CASCADE;
                let event = match cascades {
                    true => Event::CascadingTruncate { tables, restarts_sequences },
                    false => Event::Truncate { tables, restarts_sequences },
                };
                run.publish(&event).await?;
            }
            for triggers in &triggers {
                run.after_statement(triggers).await?;
            }
            Ok(TAG.into())
        })
        .await
    }

    async fn truncated(&self, statement: &TruncateStmt, is_alone: bool) -> Flow<Vec<Oid>> {
        let mut tables = Vec::new();
        for relation in statement.relations() {
            if let Node::RangeVar(relation) = relation {
                let table = self.schema.table_named(tree::relation_name(Some(relation))?)?;
                if table.materialized.is_some() {
                    return Ok(self.schema.is_not("a table", table.id)?);
                } else if table.partitioning.is_some() && !relation.inh {
                    bail!(WRONG_OBJECT_TYPE, "cannot truncate only a partitioned table");
                }
                self.require_privilege(table.id, Privilege::Truncate)?;
                tables.extend(self.schema.family(table.id));
            }
        }
        while let Some((child, key)) = tables
            .iter()
            .flat_map(|&table| self.schema.references_to(table))
            .inspect(|_| super::count_item())
            .find(|(child, _)| !tables.contains(&child.id))
        {
            super::abandoned::await_key(self.run, key, is_alone).await?;
            if statement.behavior != DropBehavior::DROP_CASCADE {
                return Err(error!(
                    FEATURE_NOT_SUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint"
                )
                .with_hint(format!(
                    "Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                    child.name
                ))
                .into());
            }
            self.require_privilege(child.id, Privilege::Truncate)?;
            tables.push(child.id);
        }
        Ok(tables)
    }

    /// A table is emptied by giving it new spaces.
    pub(super) fn empty(&mut self, table: Oid) {
        self.dropped.extend(self.schema.tables[&table].spaces());
        self.lay_out(table);
    }

    fn empty_all(&mut self, tables: &[Oid], statement: &TruncateStmt) -> Result<()> {
        for &table in tables {
            self.schema.table(table)?;
            super::count_item();
            if statement.restart_seqs
                && self
                    .schema
                    .sequences
                    .values()
                    .any(|it| it.owner.is_some_and(|(own, _)| own == table))
            {
                self.owned(table)?;
            }
            self.empty(table);
            let owned = self
                .schema
                .sequences
                .values_mut()
                .filter(|s| s.owner.is_some_and(|(own, _)| own == table));
            owned.filter(|_| statement.restart_seqs).for_each(|sequence| {
                sequence.restart(self.run.unused_counter(), sequence.start.into())
            });
        }
        Ok(())
    }
}
