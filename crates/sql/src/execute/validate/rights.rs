//! Whose rights a job has, and the checks against them.
//!
//! A statement is checked before it sends or locks anything. Each piece of it carries the
//! statement's needs, and is checked again where it runs.

use std::cell::Cell;
use std::rc::Rc;

use shardline_transaction::{Abort, Catalog};
use shardline_value::Result;

use crate::access::{Access, ColumnUse, Need, Privilege, SUPERUSER_ID};
use crate::cache::Database;
use crate::catalog::{CALLER, Definer, Oid, Routine, Trigger};
use crate::execute::{Flow, Run};
use crate::job::Step;
use crate::{bail, error};

/// Gives the job another role's rights for as long as it lives.
pub struct Acting<'a> {
    acting: &'a Cell<Option<Oid>>,
    before: Option<Oid>,
}

impl Drop for Acting<'_> {
    fn drop(&mut self) {
        self.acting.set(self.before);
    }
}

/// What a statement with these needs relies on.
#[inline]
pub(super) fn definers_of(role: Oid, needs: &[Need]) -> impl Iterator<Item = Definer<'static>> {
    let granted = if role == SUPERUSER_ID { &[] } else { needs };
    let rights = granted.iter().filter(|it| it.1 != Privilege::Identity);
    let rights = rights.map(move |&(object, _)| Definer::Right { object, role });
    let objects = needs.iter().map(|&(object, _)| Definer::Object(object));
    objects.chain(rights).chain(granted.first().map(|_| Definer::Object(role)))
}

impl Run {
    pub fn act_as(&self, role: Oid) -> Acting<'_> {
        Acting { acting: &self.view.acting, before: self.view.acting.replace(Some(role)) }
    }

    /// For running an owner's code on behalf of another role, as `REFRESH` does. That code must
    /// leave nothing in the session which would later run with the other's rights, or mislead it.
    pub fn restrict_to(&self, owner: Oid) -> impl Sized + use<'_> {
        let (was_restricted, settings) =
            (self.view.is_restricted.replace(true), self.session.assigned().clone());
        let cursors = self.cursors.savepoint();
        scopeguard::guard(self.act_as(owner), move |_| {
            self.view.is_restricted.set(was_restricted);
            self.cursors.roll_back_to(cursors);
            self.replace_settings(settings);
        })
    }

    /// For a call in a sweep of expired rows. No client has chosen to trust the routine, so it gets
    /// no right that its owner lacks. Nor does it gain any, unless it is `SECURITY DEFINER`.
    pub fn confine(&self, routine: &Routine) -> Result<Option<impl Sized + use<'_>>> {
        if !self.session.assigned().current.is_sweep {
            return Ok(None);
        }
        let database = self.database();
        let (access, role) = (&database.schema.access, self.current_role());
        let owner = access.owner_of(routine.id);
        if access.has_rights_of(owner, role) {
            return Ok(None);
        } else if !routine.is_definer && !access.has_rights_of(role, owner) {
            let name = &routine.name;
            return Err(error!(INSUFFICIENT_PRIVILEGE, "expiry cannot call function {name}")
                .with_detail("Its owner and its caller each have rights that the other lacks.")
                .with_hint("Change its owner, or make it SECURITY DEFINER."));
        }
        Ok(Some(self.restrict_to(owner)))
    }

    /// Whether the role that made a trigger is known, and has another's rights.
    fn has_author_rights_of(&self, trigger: &Trigger, role: Oid) -> bool {
        let schema = &self.database().schema;
        schema.author_of(trigger).is_some_and(|author| schema.access.has_rights_of(author, role))
    }

    /// Its arguments can steer a function that runs with more rights than their author has.
    pub fn check_trusts_arguments(&self, trigger: &Trigger) -> Result<()> {
        if !self.session.assigned().current.is_sweep || trigger.arguments.is_empty() {
            return Ok(());
        }
        let schema = &self.database().schema;
        let roles = [self.current_role(), schema.access.owner_of(trigger.routine)];
        if !schema.routines.get(&trigger.routine).is_some_and(|it| it.is_definer)
            && !roles.into_iter().any(|role| self.has_author_rights_of(trigger, role))
        {
            let name = &trigger.name;
            return Err(error!(INSUFFICIENT_PRIVILEGE, "expiry cannot fire trigger \"{name}\"")
                .with_detail(
                    "Its arguments were chosen by an unknown role, or one with fewer rights.",
                )
                .with_hint("Make it again as the table's owner."));
        }
        Ok(())
    }

    /// Whoever makes a trigger chooses what its `WHEN` calls.
    pub fn check_trusts_condition(&self, trigger: &Trigger) -> Result<()> {
        if !self.session.assigned().current.is_sweep {
            return Ok(());
        }
        let database = self.database();
        let (access, role) = (&database.schema.access, self.current_role());
        let is_trusted =
            |name| access.roles.get(name).is_some_and(|it| access.has_rights_of(it.id, role));
        let mut grants = access
            .grants
            .iter()
            .filter(|it| (it.object, it.privilege) == (trigger.relation, Privilege::Trigger));
        if !grants.all(|it| is_trusted(&it.role)) || !self.has_author_rights_of(trigger, role) {
            let message = "expiry cannot call functions in a trigger's WHEN condition";
            return Err(error!(INSUFFICIENT_PRIVILEGE, "{message}").with_detail(
                "Another role may have made it, or has the TRIGGER privilege on the table.",
            ));
        }
        Ok(())
    }

    /// A foreign key's action fires a table's triggers as its owner, so they must not find what the
    /// caller has made. Gives a `SET` clause if the search path could lead there.
    pub(crate) fn path_for_cascade(&self, owner: Oid, home: Oid) -> Vec<(String, String)> {
        let path =
            self.settings().search_path.is_some().then(|| self.database().lend_path(owner, home));
        let guarded = path.filter(|path| path.contains(CALLER));
        Vec::from_iter(guarded.map(|path| ("search_path".into(), path.to_string())))
    }

    /// `action` completes "cannot".
    pub fn check_unrestricted(&self, action: &str) -> Result<()> {
        if self.view.is_restricted.get() {
            bail!(INSUFFICIENT_PRIVILEGE, "cannot {action} within security-restricted operation");
        }
        Ok(())
    }

    /// Gives up borrowed rights for as long as it lives.
    pub(crate) fn act_as_session(&self) -> Acting<'_> {
        Acting { acting: &self.view.acting, before: self.view.acting.take() }
    }

    /// A snapshot keeps its schema, but not the rights that have been revoked since. Nothing restarts
    /// it, so it looks for itself at each step, and before it uses what is not in the snapshot.
    pub async fn follow_rights(&self) -> Flow<()> {
        if !self.may_have_old_rights() {
            return Ok(());
        }
        let latest = match self.engine.sessions().filter(|_| self.is_coordinator) {
            Some(sessions) => Box::pin(sessions.current_catalog()).await?,
            None => self.txn.latest_catalog(),
        };
        if latest.version > self.txn.catalog().version {
            self.view
                .latest
                .replace(Some(self.engine.database(&latest, self.settings().database)?));
            self.reload_schema()?;
        }
        Ok(())
    }

    /// Must precede the check of the right to an effect that no rollback undoes, since a step's schema
    /// is otherwise confirmed only as it ends. The statement is run again if the latest schema gives
    /// other `grounds`, or redefines what it has used. No other change can keep it from acting.
    pub async fn confirm_rights<T: PartialEq>(&self, grounds: impl Fn(&Access) -> T) -> Flow<()> {
        self.backend()?;
        if self.txn.reads_snapshot() {
            return self.follow_rights().await;
        }
        let latest = Box::pin(self.sessions()?.current_catalog()).await?;
        self.confirm_rights_under(&latest, grounds)
    }

    /// The same, for a catalog that is at hand.
    pub(crate) fn confirm_rights_under<T: PartialEq>(
        &self,
        latest: &Rc<Catalog>,
        grounds: impl Fn(&Access) -> T,
    ) -> Flow<()> {
        let (own, database) = (self.txn.committed_catalog(), self.settings().database);
        if latest.version > own.version {
            let own = &self.engine.database(&own, database)?.schema;
            let latest = &self.engine.database(latest, database)?.schema;
            let is_used = |it| it != Definer::Anything.number() && self.view.relies_on(it);
            if grounds(&own.access) != grounds(&latest.access)
                || own.redefined_by(latest).into_iter().any(is_used)
            {
                return Err(Abort::StaleCatalog.into());
            }
        }
        Ok(())
    }

    /// Whether a script only reads, among other things a table, for a user who has nothing to write to.
    pub(crate) fn reads_without_right_to_write(&self, steps: &[Step]) -> bool {
        let settings = self.settings();
        if settings.temporary.is_some() || self.view.unscoped().may_write(settings.user().id) {
            return false;
        }
        let reads_table = |step: &Step| {
            let Step::Statement { key, .. } = step else { return None };
            let planned = self.database().plan(key).ok()?;
            let only_reads = planned.plan.is_some() && !planned.footprint.writes;
            only_reads.then(|| !planned.footprint.tables.is_empty())
        };
        steps.iter().try_fold(false, |any, step| Some(any | reads_table(step)?)) == Some(true)
    }

    #[inline]
    pub(crate) fn may_have_old_rights(&self) -> bool {
        (self.session_role() != SUPERUSER_ID || crate::audit::is_on())
            && (self.txn.reads_snapshot() || self.txn.serves_snapshot())
    }

    /// A superuser has lost nothing, and keeps the roles and grants that a backup must save.
    pub(crate) fn with_latest_rights(&self, database: Rc<Database>) -> Rc<Database> {
        let role = self.session_role();
        let is_superuser = |it: &Database| it.schema.access.is_superuser(role);
        match &*self.view.latest.borrow() {
            Some(latest) if !(is_superuser(latest) && is_superuser(&database)) => {
                database.with_rights_of(latest)
            }
            Some(latest) => database.with_audit_of(latest),
            None => database,
        }
    }

    /// Acts as the built-in superuser.
    pub fn elevate(&self) -> Acting<'_> {
        self.act_as(SUPERUSER_ID)
    }

    #[inline]
    pub fn current_role(&self) -> Oid {
        self.view.acting.get().unwrap_or_else(|| self.session_role())
    }

    /// The role whose rights the client's own statements have.
    #[inline]
    pub fn session_role(&self) -> Oid {
        self.session.assigned().current.role().id
    }

    /// The database and its limit, if it has one.
    #[inline]
    pub(crate) fn max_size(&self) -> Option<(Oid, u64)> {
        let database = self.view.database.borrow();
        Some((database.schema.database, database.max_size?))
    }

    /// Fails if the role has been dropped.
    pub fn role_name(&self, role: Oid) -> Result<String> {
        match self.view.database.borrow().schema.access.role(role) {
            Some((name, _)) => Ok(name.into()),
            None => bail!(UNDEFINED_OBJECT, "invalid role OID: {}", role.0),
        }
    }

    #[inline]
    pub fn require(&self, needs: &[Need]) -> Result<()> {
        self.require_of(self.current_role(), needs)
    }

    #[inline]
    pub fn require_of(&self, role: Oid, needs: &[Need]) -> Result<()> {
        if crate::audit::is_on() {
            self.audit_uses(needs)?;
        }
        self.check_rights(role, needs)
    }

    #[inline]
    pub(crate) fn check_rights(&self, role: Oid, needs: &[Need]) -> Result<()> {
        self.rely_on(definers_of(role, needs));
        let database = self.view.database.borrow();
        if role != SUPERUSER_ID && !needs.is_empty() {
            let required = database.require(role, needs);
            required.inspect_err(|error| self.note_refused_right(role, needs, error))?;
        }
        self.check_guards(role, needs)?;
        match database.obsolete.replaced.is_empty() {
            true => Ok(()),
            false => self.check_borrowing(&database, role, needs),
        }
    }

    /// With another's rights, a snapshot uses nothing that has been replaced, unless that is its own.
    /// A view's functions run as its user, so any call that follows the use of a view may be one.
    /// The same holds for a policy's, unless that uses nothing but its own table.
    #[cold]
    fn check_borrowing(&self, database: &Database, role: Oid, needs: &[Need]) -> Result<()> {
        let (schema, obsolete) = (&database.schema, &database.obsolete);
        let is_other = |role| !schema.access.has_rights_of(self.session_role(), role);
        let lends = |&(id, privilege): &Need| {
            let is_lent = || {
                schema.views.get(&id).is_some_and(|it| !it.is_invoker)
                    && is_other(schema.owner_of(id))
            };
            let policy_may_call = || {
                let definitions = schema.policies_on(id).flat_map(|it| it.definitions());
                schema.is_policed(id, role)
                    && definitions.flat_map(|it| &it.dependencies).any(|it| it.oid() != id)
            };
            privilege != Privilege::Nothing && (is_lent() || policy_may_call())
        };
        self.view.has_used_view.update(|has| has || needs.iter().any(lends));
        let (is_acting, is_under_view) = (is_other(role), self.view.has_used_view.get());
        // A view is bound to its relations, whatever has become of their names.
        let bears_on_view =
            |id| schema.routines.contains_key(id) || obsolete.redefined.contains(id);
        let mut used = needs.iter().map(|it| &it.0).filter(|id| obsolete.replaced.contains(id));
        let refused = used.find(|&id| {
            (is_acting || is_under_view && bears_on_view(id)) && is_other(schema.owner_of(*id))
        });
        refused.map_or(Ok(()), |&id| Err(schema.obsolete(id)))
    }

    pub fn may(&self, object: Oid, privilege: Privilege) -> bool {
        self.role_has(self.current_role(), (object, privilege))
    }

    /// Whether an error may quote a table's values. It goes to the client, whoever's rights caused it.
    pub fn may_show_rows_of(&self, table: Oid) -> bool {
        let roles = [self.current_role(), self.session_role()];
        roles.into_iter().all(|role| {
            self.role_has(role, (table, Privilege::Select))
                && !self.view.unscoped().schema.hides_rows_from(table, role)
        })
    }

    fn role_has(&self, role: Oid, need: Need) -> bool {
        role == SUPERUSER_ID || self.view.database.borrow().rights(role).has(need)
    }

    /// `action` completes "permission denied to".
    pub fn require_superuser(&self, action: &str) -> Result<()> {
        if !self.view.database.borrow().schema.access.is_superuser(self.current_role()) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to {action}");
        }
        Ok(())
    }

    /// Whether it is `shardline restore`, which must make again what only a history of changes could.
    pub fn is_restoring(&self) -> bool {
        // Any role may set it, and then call a superuser's `SECURITY DEFINER` function.
        self.settings().is_restoring
            && self.view.database.borrow().schema.access.is_superuser(self.session_role())
            && self.require_superuser("").is_ok()
    }

    /// Any of the privileges will do. For a column's default, and the number that it has given, so
    /// will the right to insert into the sequence's table.
    pub fn require_on_sequence(
        &self,
        sequence: Oid,
        privileges: &[Privilege],
        is_for_insert: bool,
    ) -> Result<()> {
        let role = self.current_role();
        self.rely_on([Definer::Object(sequence), Definer::Right { object: sequence, role }]);
        let may_insert = || {
            let owner = self.view.database.borrow().schema.sequences.get(&sequence)?.owner;
            self.rely_on(owner.map(|(object, _)| Definer::Right { object, role }));
            self.rely_on(owner.map(|(table, _)| Definer::public_right(table)));
            owner.filter(|&(table, _)| self.may(table, Privilege::OnAnyColumn(ColumnUse::Insert)))
        };
        if privileges.iter().any(|&privilege| self.may(sequence, privilege))
            || is_for_insert && may_insert().is_some()
        {
            return Ok(());
        }
        self.require(&[(sequence, privileges[0])])
    }
}
