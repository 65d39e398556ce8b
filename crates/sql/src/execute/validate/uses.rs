//! The definitions, names and rights that an open transaction has used.
//!
//! Each of its steps goes by the latest schema. So all that the earlier ones have relied on is validated
//! at each later step, and as it commits. Its locks on rows are not trusted for any of that.

use std::rc::Rc;

use shardline_transaction::Catalog;
use shardline_value::Result;

use super::catalog_reads::CatalogReads;
use super::objects::UsedObjects;
use crate::access::{Need, Privilege, Rights};
use crate::bail;
use crate::catalog::{Definer, LABELS, Oid};
use crate::execute::{Database, Flow, Run};

#[derive(Clone)]
pub(crate) struct Uses {
    objects: Rc<UsedObjects>,
    pub catalogs: CatalogReads,
    /// Its statements go on with the rights that are left, but it cannot commit.
    has_lost_right: bool,
    /// As the latest step has left it, with the transaction's own changes.
    pub database: Rc<Database>,
    /// What that has been made of, without those changes, which a savepoint may undo.
    committed: Rc<Catalog>,
}

/// Whether a role lacks a privilege that it had on a used object, or may no longer look that up.
fn has_lost_privilege(objects: &UsedObjects, was: &Database, is: &Database) -> bool {
    let named = objects.names.named_in(&was.schema);
    objects.rights.iter().any(|&(role, object)| match (&*was.rights(role), &*is.rights(role)) {
        (Rights::Granted(had), has) => {
            let own = had.range((object, Privilege::Select)..).take_while(|it| it.0 == object);
            let usage = named.get(&object).and_then(|it| had.get(&(it.0, Privilege::Usage)));
            own.chain(usage).any(|&need| !has.has(need))
        }
        (Rights::Superuser, has) => !matches!(has, Rights::Superuser),
    })
}

impl Run {
    /// Whether it runs a statement of an open transaction, on the gateway.
    #[inline]
    pub(super) fn is_step(&self) -> bool {
        self.script.open_statement().is_some() && self.here.is_none()
    }

    /// Notes the objects that a statement names.
    #[inline]
    pub fn note_uses(&self, needs: &[Need]) {
        if self.is_step() {
            self.note_named(needs);
        }
    }

    #[inline(never)]
    fn note_named(&self, needs: &[Need]) {
        let objects = self.with_uses(|uses| uses.objects.clone()).and_named(self, needs);
        self.with_uses(|uses| uses.objects = objects);
    }

    /// At the end of a step: notes what its functions have used too, wherever they ran.
    pub(crate) fn note_relied_on(&self, commits: bool) {
        let database = self.view.database.borrow().clone();
        let (objects, was) = self.with_uses(|uses| (uses.objects.clone(), uses.database.stamp));
        let numbers = self.txn.relied_on();
        let objects = objects.and_relied_on(self, &numbers, was != database.stamp);
        self.with_uses(|uses| {
            if numbers.contains(&Definer::Unnoted.number()) && !self.txn.reads_snapshot() {
                uses.catalogs.add_everything();
            }
            uses.objects = objects.clone();
            (uses.database, uses.committed) = (database, self.txn.committed_catalog());
        });
        // With no commit to validate its catalog reads, they must still hold after this step's last lock.
        if self.with_uses(|uses| !uses.catalogs.is_empty())
            && !self.must_validate_commit()
            && !self.txn.reads_snapshot()
        {
            self.rely_on([Definer::Anything]);
        }
        // No partition can repeat a catalog read. One that changes the catalog does so in its turn.
        let guards_reads = commits
            && self.with_uses(|uses| !uses.catalogs.is_empty())
            && self.txn.catalog_changes().0 == 0;
        let anything = guards_reads.then_some(Definer::Anything.number());
        self.txn.rely_until_commit(objects.definers.iter().copied().chain(anything));
        if guards_reads {
            self.txn.want_catalog_held();
        }
    }

    /// For a step that leaves its catalog reads to a commit, which may never come. Whether a change
    /// during it has outdated them, so that it must not show what it has read since.
    pub(crate) async fn has_outlasted_catalog_reads(&self, shows: bool) -> Flow<bool> {
        let reads = self.with_uses(|uses| uses.catalogs.clone());
        let latest = match self.txn.settled_catalog() {
            Some(settled) if !shows => settled,
            _ => self.txn.catalog_after_step().await?,
        };
        if latest.version <= self.txn.committed_catalog().version {
            return Ok(false);
        }
        let was = self.view.database.borrow().clone();
        let latest = self.txn.with_own_changes(latest)?;
        let is = self.engine.merged_database(&latest, was.schema.database)?;
        Ok(is.stamp != was.stamp && self.is_outdated(&reads, &was, &is).await?)
    }
    pub(crate) fn leaves_catalog_reads_to_commit(&self) -> bool {
        self.with_uses(|uses| !uses.catalogs.is_empty())
            && self.must_validate_commit()
            && !self.txn.reads_snapshot()
    }

    pub(super) fn with_uses<T>(&self, act: impl FnOnce(&mut Uses) -> T) -> T {
        let new = || Uses {
            objects: UsedObjects::none(),
            catalogs: CatalogReads::default(),
            has_lost_right: false,
            database: self.view.database.borrow().clone(),
            committed: self.txn.committed_catalog(),
        };
        self.with_deferred(|deferred| act(deferred.uses.get_or_insert_with(new)))
    }

    /// Fails if another transaction has revoked a right that an earlier step has used.
    pub(crate) fn check_no_right_lost(&self) -> Result<()> {
        let deferred = self.events.deferred();
        if deferred.as_ref().and_then(|it| it.uses.as_ref()).is_some_and(|it| it.has_lost_right) {
            bail!(
                SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent revocation"
            );
        }
        Ok(())
    }

    /// All that an empty script does. A commit runs one once no change of the catalog can come first.
    pub(crate) async fn validate_in_turn(&self) -> Flow<()> {
        self.resume_deferred();
        if self.rely_on_uses() {
            self.validate_uses().await?;
        }
        Ok(self.check_no_right_lost()?)
    }

    /// Has a step rely on all that the earlier ones have used. Says whether the schema has changed
    /// since, so that they must be [validated](Run::validate_uses).
    pub(crate) fn rely_on_uses(&self) -> bool {
        // One that is replaced during this step has it run again, and so comes here too.
        self.rely_on_all(self.with_uses(|uses| uses.objects.definers.clone()));
        self.with_uses(|it| it.database.stamp) != self.view.unscoped().stamp
    }

    /// Whether a last step must come before the commit. No partition can validate a catalog read.
    pub(crate) fn must_validate_commit(&self) -> bool {
        let may_have_written = self.session.backend().is_none_or(|it| it.may_have_written());
        self.with_uses(|uses| uses.has_lost_right || may_have_written && !uses.catalogs.is_empty())
    }

    /// Fails if another transaction has changed one of them since the last step.
    pub(crate) async fn validate_uses(&self) -> Flow<()> {
        let now = self.view.database.borrow().clone();
        let Some(mut used) =
            self.with_uses(|it| (it.database.stamp != now.stamp).then(|| it.clone()))
        else {
            return Ok(());
        };
        let earlier = self.txn.with_own_changes(used.committed.clone())?;
        used.database = self.engine.merged_database(&earlier, now.schema.database)?;
        if used.database.stamp == now.stamp {
            return Ok(());
        }
        // Its own changes could hide those of the others, as by dropping what it has used.
        let [before, after] = [&used.committed, &self.txn.committed_catalog()]
            .map(|it| self.engine.merged_database(it, now.schema.database));
        let (before, after, objects) = (before?, after?, &used.objects);
        let redefined = after.redefined_since(&before);
        let is_redefined = |it: Definer| redefined.contains(&it.number());
        let has_left = |&(role, object): &(Oid, Oid)| {
            is_redefined(Definer::Right { object, role })
                && before.schema.access.role(object).is_some()
        };
        let has_lost_right = has_lost_privilege(objects, &before, &after)
            || has_lost_privilege(objects, &used.database, &now)
            || objects.rights.iter().any(has_left)
            || objects.empowered.iter().any(|&role| is_redefined(Definer::Attributes(role)));
        self.with_uses(|uses| uses.has_lost_right |= has_lost_right);
        let fact = objects.facts.iter().find(|(number, _)| redefined.contains(number));
        let is_policed_otherwise = |&&(role, table): &&(Oid, Oid)| {
            !before.schema.polices_as(&after.schema, table, role)
                || !used.database.schema.polices_as(&now.schema, table, role)
        };
        let policed = || objects.rights.iter().find(is_policed_otherwise).map(|it| &it.1);
        let hidden = || {
            let names = &objects.names;
            names.changed(&before, &after).or_else(|| names.changed(&used.database, &now))
        };
        let changed = if let Some(&id) = fact.map(|it| it.1).or_else(policed) {
            let role = before.schema.access.role(id).map(|(name, _)| ("role", name));
            let (kind, name) = role.unwrap_or_else(|| before.schema.kind_and_name(id));
            if id == LABELS { "an enum's labels".into() } else { format!("{kind} \"{name}\"") }
        } else if let Some(name) = hidden() {
            format!("what \"{name}\" means")
        } else if Box::pin(self.is_outdated(&used.catalogs, &used.database, &now)).await? {
            "the system catalogs".into()
        } else {
            return Ok(());
        };
        bail!(
            SERIALIZATION_FAILURE,
            "could not serialize access due to a concurrent change of {changed}"
        )
    }
}
