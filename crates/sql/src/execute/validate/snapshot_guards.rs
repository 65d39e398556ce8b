//! A role chooses its snapshot tables, so nothing that binds it may go by their old rows.
//!
//! Triggers, checks and `SECURITY DEFINER` routines run by themselves, and read the current rows.
//! A policy or a view is part of the plan of the role's own statement, which is therefore refused.

use std::collections::BTreeSet;

use shardline_transaction::CurrentRows;
use shardline_value::{Result, SqlError};

use crate::access::{Need, Privilege};
use crate::cache::Database;
use crate::catalog::{Binding, Definer, Definition, Oid, PolicyCommand, Routine, View};
use crate::execute::Run;
use crate::settings::SNAPSHOT_TABLES;

/// One use of a relation or a routine.
#[derive(Clone, Copy)]
struct Use {
    /// Whose policies apply.
    reader: Oid,
    command: PolicyCommand,
    /// The table or the view whose rows it helps to withhold, if any.
    guarded: Option<Oid>,
}

struct Search<'a> {
    run: &'a Run,
    database: &'a Database,
    role: Oid,
    seen: BTreeSet<(Oid, Oid, u8, bool)>,
}

fn named_in(definition: &Definition) -> impl Iterator<Item = Oid> {
    definition.bindings.values().filter_map(|binding| match binding {
        Binding::Relation(id) | Binding::Routine(id) => Some(*id),
        _ => None,
    })
}

impl Run {
    /// Refuses a statement with these needs if a policy or another role's view would read a snapshot table.
    #[inline]
    pub(super) fn check_guards(&self, role: Oid, needs: &[Need]) -> Result<()> {
        if self.txn.inputs().is_none() {
            return Ok(());
        }
        let uses = needs.iter().filter_map(|&(id, privilege)| match privilege.whole() {
            Privilege::Select => Some((id, PolicyCommand::Select)),
            Privilege::Insert => Some((id, PolicyCommand::Insert)),
            Privilege::Update => Some((id, PolicyCommand::Update)),
            Privilege::Delete => Some((id, PolicyCommand::Delete)),
            _ => None,
        });
        self.search_guards(role, &Vec::from_iter(uses))
    }

    /// The same for a stored query.
    pub fn check_guards_in(&self, query: &Definition) -> Result<()> {
        let needs = Vec::from_iter(named_in(query).map(|id| (id, Privilege::Select)));
        self.check_guards(self.current_role(), &needs)
    }

    /// The same for the statements that are under way as tables are named. Those may have begun under
    /// any role that the session can take on.
    pub(crate) fn check_guards_in_use(&self) -> Result<()> {
        let database = self.database();
        let (schema, access) = (&database.schema, &database.schema.access);
        let relations = access.secured.iter().chain(schema.views.keys());
        let used = relations.filter(|&&id| self.view.relies_on(Definer::Object(id).number()));
        let privileges =
            [Privilege::Select, Privilege::Insert, Privilege::Update, Privilege::Delete];
        let needs =
            Vec::from_iter(used.flat_map(|&id| privileges.map(|it| access.at_least(id, it))));
        let user = access.role(self.settings().user().id);
        let groups = user.into_iter().flat_map(|(name, _)| access.groups_of(name));
        let groups = groups.filter_map(|name| Some(access.roles.get(name)?.id));
        let mut roles = groups.chain([self.session_role(), self.current_role()]);
        roles.try_for_each(|role| {
            let held = needs.iter().copied().filter(|&it| database.rights(role).has(it));
            self.check_guards(role, &Vec::from_iter(held))
        })
    }

    #[cold]
    fn search_guards(&self, role: Oid, uses: &[(Oid, PolicyCommand)]) -> Result<()> {
        let database = &*self.database();
        let mut search = Search { run: self, database, role, seen: BTreeSet::new() };
        uses.iter().try_for_each(|&(id, command)| {
            search.visit(id, Use { reader: role, command, guarded: None })
        })
    }

    /// For a call that is about to begin. A routine that names tables itself, for a transaction that
    /// has none yet, does read them from the snapshot.
    #[inline]
    pub(crate) fn current_rows_for(
        &self,
        routine: &Routine,
        is_trigger: bool,
    ) -> Option<CurrentRows<'_>> {
        let lends = || self.txn.inputs().is_some() && self.lends_to(self.current_role(), routine);
        (is_trigger || routine.is_definer && lends()).then(|| self.txn.suspend_inputs())
    }

    fn lends_to(&self, role: Oid, routine: &Routine) -> bool {
        let access = &self.database().schema.access;
        routine.is_definer && !access.has_rights_of(role, access.owner_of(routine.id))
    }
}

impl Search<'_> {
    fn visit(&mut self, id: Oid, how: Use) -> Result<()> {
        let (schema, Use { reader, command, guarded }) = (&self.database.schema, how);
        shardline_fiber::step(1);
        if !self.seen.insert((id, reader, command as u8, guarded.is_some())) {
            return Ok(());
        } else if let Some(guarded) = guarded.filter(|_| self.gives_old_rows(id)) {
            let name = schema.relation_name(guarded).unwrap_or_default();
            return Err(SqlError::unsupported(format!(
                "a table in {SNAPSHOT_TABLES} that may decide which rows of \"{name}\" a role reaches"
            ))
            .with_hint("Take the tables that its policies or its query read out of the setting."));
        }
        if let Some(view) = schema.views.get(&id) {
            let reader = if view.is_invoker { self.role } else { schema.owner_of(id) };
            let guarded = guarded.or(self.is_lent_by(view, command).then_some(id));
            for command in [PolicyCommand::Select, command] {
                let how = Use { reader, command, guarded };
                named_in(&view.query).try_for_each(|it| self.visit(it, how))?;
            }
        } else if let Some(routine) = schema.routines.get(&id) {
            // Its caller works these out, so they are not in its footprint.
            let defaults = routine.parameters.iter().flat_map(|it| &it.default);
            defaults.flat_map(named_in).try_for_each(|it| self.visit(it, how))?;
        } else if schema.is_policed(id, reader) {
            let how = Use { reader, command: PolicyCommand::Select, guarded: Some(id) };
            for policy in schema.policies_for(id, command, reader) {
                policy.definitions().flat_map(named_in).try_for_each(|it| self.visit(it, how))?;
            }
        }
        Ok(())
    }

    /// Whether it is a snapshot table, or a routine that may read one as such.
    fn gives_old_rows(&self, id: Oid) -> bool {
        let (schema, txn) = (&self.database.schema, &self.run.txn);
        let is_old = |id: &Oid| {
            schema.tables.contains_key(id) && schema.leaves(*id).any(|it| txn.is_input(it.space))
        };
        let Some(routine) = schema.routines.get(&id) else { return is_old(&id) };
        match self.database.function(id) {
            _ if self.run.lends_to(self.role, routine) => false,
            Ok(it) if !it.footprint.may_change_settings => it.footprint.tables.iter().any(is_old),
            // Its SQL cannot be looked into.
            _ => txn.inputs().is_some_and(|(_, all)| all.iter().any(|&it| txn.is_input(it))),
        }
    }

    /// Whether a view may let the role do what it could not do without it.
    fn is_lent_by(&self, view: &View, command: PolicyCommand) -> bool {
        let (schema, rights) = (&self.database.schema, self.database.rights(self.role));
        let is_open = |id| {
            schema.routines.contains_key(&id)
                || rights.has((id, Privilege::Select)) && !schema.is_policed(id, self.role)
        };
        !(view.is_invoker
            || schema.access.has_rights_of(self.role, schema.owner_of(view.id))
            || command == PolicyCommand::Select && named_in(&view.query).all(is_open))
    }
}
