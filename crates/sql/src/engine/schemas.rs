//! Decodes each version of the schema once, and keeps the latest few with their plans.

use std::cell::OnceCell;
use std::rc::{Rc, Weak};

use shardline_fiber as fiber;
use shardline_store::{Space, Tree};
use shardline_transaction::Catalog;
use shardline_value::Result;

use super::SqlEngine;
use crate::Settings;
use crate::cache::{self, Database};
use crate::catalog::{KeyHash, Load, Oid, Overview, Schema, Scope, Stamp};

/// How many schemas keep their plans. Each open change of the schema has its own.
const SCHEMAS_KEPT: usize = 8;
const STAMPS_KEPT: usize = 64;
/// About how much bigger a schema is in memory than it is stored.
const SCHEMA_EXPANSION: usize = 3;
/// What each of its rows takes besides.
const ROW_BYTES: usize = 64;
/// However large: a draft, and what a few applications use.
const LEAST_DATABASES: usize = 4;

/// How many versions of something there is room for, given their sizes, the latest first.
fn room_for(sizes: impl Iterator<Item = usize>) -> usize {
    let left = sizes.scan(cache::allowance(), |left, size| {
        *left = left.checked_sub(size)?;
        Some(())
    });
    // A change of the schema needs its draft beside what everyone uses.
    left.count().max(2)
}

/// It lasts for as long as any job is carrying it on.
pub(super) struct SharedLoad {
    of: (Stamp, Oid),
    load: Load,
    loaded: OnceCell<Rc<Database>>,
}

impl SqlEngine {
    pub(super) fn database_for(
        &self,
        catalog: &Catalog,
        settings: &Settings,
    ) -> Result<Rc<Database>> {
        Ok(self.database(catalog, settings.database)?.seen_by(None, settings))
    }

    #[inline(always)]
    pub(crate) fn database(&self, catalog: &Catalog, id: Oid) -> Result<Rc<Database>> {
        self.stamped_database(catalog, self.stamp(catalog), id)
    }

    #[inline(always)]
    fn stamp(&self, catalog: &Catalog) -> Stamp {
        let stamp = match self.0.latest.get() {
            Some((version, stamp)) if version == catalog.version => return stamp,
            _ => self.stamp_of(Schema::stored_in(&catalog.rows)),
        };
        self.0.latest.set(Some((catalog.version, stamp)));
        stamp
    }

    /// For a catalog that a lock has returned, which has a draft's version but later rows.
    pub(crate) fn merged_database(&self, catalog: &Catalog, id: Oid) -> Result<Rc<Database>> {
        self.stamped_database(catalog, self.stamp_of(Schema::stored_in(&catalog.rows)), id)
    }

    #[inline(always)]
    fn stamped_database(&self, catalog: &Catalog, stamp: Stamp, id: Oid) -> Result<Rc<Database>> {
        if let Some(latest) = self.0.databases.borrow().first()
            && (latest.stamp, latest.schema.database) == (stamp, id)
        {
            return Ok(latest.clone());
        }
        self.other_database(catalog, stamp, id)
    }

    #[inline(never)]
    fn other_database(&self, catalog: &Catalog, stamp: Stamp, id: Oid) -> Result<Rc<Database>> {
        if let Some(database) = self.known_database(stamp, id) {
            return Ok(database);
        }
        let shared = self.join_load(catalog, stamp, id);
        shared.load.advance()?;
        let finish = || {
            let stored = Schema::stored_in(&catalog.rows);
            let bytes = SCHEMA_EXPANSION * stored.bytes() + ROW_BYTES * stored.len();
            let schema = shared.load.take().in_scope(&Scope::default());
            self.keep_database(Rc::new(Database::new(stamp, schema, bytes)))
        };
        Ok(shared.loaded.get_or_init(|| fiber::unbroken(finish)).clone())
    }

    /// Begins one, unless another job has.
    fn join_load(&self, catalog: &Catalog, stamp: Stamp, id: Oid) -> Rc<SharedLoad> {
        let mut loads = self.0.loads.borrow_mut();
        loads.retain(|it| it.strong_count() > 0);
        let known = loads.iter().filter_map(Weak::upgrade).find(|it| it.of == (stamp, id));
        known.unwrap_or_else(|| {
            let load = fiber::unbroken(|| Load::new(&catalog.rows, id));
            let shared = Rc::new(SharedLoad { of: (stamp, id), load, loaded: OnceCell::new() });
            loads.push(Rc::downgrade(&shared));
            shared
        })
    }

    fn keep_database(&self, database: Rc<Database>) -> Rc<Database> {
        let mut databases = self.0.databases.borrow_mut();
        databases.insert(0, database.clone());
        let mut versions = Vec::from_iter(databases.iter().map(|it| (it.stamp, it.schema_bytes)));
        versions.dedup();
        versions.truncate(SCHEMAS_KEPT.min(room_for(versions.iter().map(|(_, bytes)| *bytes))));
        databases.retain(|database| versions.iter().any(|(kept, _)| *kept == database.stamp));
        // Each has a copy of the whole cluster's schema.
        let room = room_for(databases.iter().map(|it| it.schema_bytes));
        databases.truncate(room.max(LEAST_DATABASES));
        database
    }

    pub(crate) fn overview(&self, catalog: &Catalog) -> Result<Rc<Overview>> {
        let (stamp, known) = (self.stamp(catalog), self.0.overview.borrow().clone());
        if known.0 == stamp {
            return Ok(known.1);
        }
        let overview = Rc::new(Schema::overview(&catalog.rows)?);
        self.0.overview.replace((stamp, overview.clone()));
        Ok(overview)
    }

    pub(super) fn key_hash(&self, catalog: &Catalog, space: Space) -> Option<KeyHash> {
        let (stamp, mut known) =
            (self.stamp_of(Schema::stored_in(&catalog.rows)), self.0.key_hashes.borrow_mut());
        if known.0 != stamp {
            *known = (stamp, KeyHash::all_in(&catalog.rows));
        }
        known.1.get(&space).cloned()
    }

    fn stamp_of(&self, stored: &Tree) -> Stamp {
        let mut stamps = self.0.stamps.borrow_mut();
        let stamp = match stamps.iter().position(|(known, _)| known == stored) {
            Some(position) => stamps.remove(position).1,
            None => Stamp(self.0.stamps_made.replace(self.0.stamps_made.get() + 1) + 1),
        };
        stamps.insert(0, (stored.clone(), stamp));
        let count = STAMPS_KEPT.min(room_for(stamps.iter().map(|(stored, _)| stored.bytes())));
        stamps.truncate(count);
        stamp
    }

    /// Moves it to the front, so that drafts do not push out the schema that everyone uses.
    fn known_database(&self, stamp: Stamp, id: Oid) -> Option<Rc<Database>> {
        let mut databases = self.0.databases.borrow_mut();
        let at = databases.iter().position(|it| it.stamp == stamp && it.schema.database == id)?;
        if at > 0 {
            databases[..=at].rotate_right(1);
        }
        Some(databases[0].clone())
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::{Context, Poll, Waker};

    use shardline_fiber::guard;
    use shardline_store::Batch;

    use super::*;
    use crate::access::DATABASE_ID;

    /// Has some jobs ask for a new schema at once, and drops the first after so many turns.
    /// Counts the turns that they all take.
    fn turns_of_load(jobs: usize, first_lasts: usize) -> usize {
        const COMMENTS: usize = 200;
        let mut catalog = Catalog::default();
        let old = Schema::load(&catalog.rows, DATABASE_ID).unwrap();
        let (mut new, mut batch) = (old.clone(), Batch::new());
        // Each is heavy enough to yield for in any build.
        new.comments.extend((0..COMMENTS).map(|n| ((DATABASE_ID, Some(n)), "x".repeat(128 << 10))));
        Schema::save(&old.changes_to(&new), &mut batch);
        catalog.rows.apply(batch.as_bytes());

        let (engine, catalog) = (SqlEngine::new(), Rc::new(catalog));
        let mut running = Vec::from_iter((0..jobs).map(|_| {
            let (engine, catalog) = (engine.clone(), catalog.clone());
            let job = Box::pin(async move {
                guard(|| engine.database(&catalog, DATABASE_ID).unwrap().schema.comments.len())
            });
            Box::pin(fiber::run(job, async |_| {
                let mut has_waited = false;
                poll_fn(|_| match std::mem::replace(&mut has_waited, true) {
                    true => Poll::Ready(None),
                    false => Poll::Pending,
                })
                .await
            }))
        }));
        let mut turns = 0;
        while !running.is_empty() {
            if turns == first_lasts {
                drop(running.remove(0));
            }
            running.retain_mut(|job| {
                turns += 1;
                let polled = job.as_mut().poll(&mut Context::from_waker(Waker::noop()));
                polled.map(|comments| assert_eq!(comments, Ok(Ok(COMMENTS)))).is_pending()
            });
        }
        turns
    }

    #[test]
    fn jobs_that_need_a_new_schema_share_one_load_even_if_the_first_is_canceled() {
        let alone = turns_of_load(1, usize::MAX);
        assert!(turns_of_load(10, usize::MAX) < 2 * alone);
        assert!(turns_of_load(10, 50) < 2 * alone);
    }
}
