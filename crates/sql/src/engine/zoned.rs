//! A prepared statement's literals that are read by the time zone or the `DateStyle`.
//!
//! As in PostgreSQL they keep their meaning under other settings, until the search path or something that the
//! statement uses has changed. Its next execution then reads them anew.

use std::hash::BuildHasher;
use std::rc::Rc;

use rustc_hash::FxBuildHasher;
use shardline_fiber::guard;
use shardline_transaction::Catalog;
use shardline_value::{Context, DateOrder, Type};

use super::SqlEngine;
use crate::bind::Planned;
use crate::cache::Database;
use crate::{Prepared, Query, Settings, job};

#[derive(Clone, Debug)]
pub(crate) struct Zoned {
    /// Those by which the literals were read.
    pub settings: (Rc<str>, DateOrder),
    /// In this they mean the same under any others.
    pub query: Query,
    types: Rc<[Type]>,
    /// The number of the schema for which `uses` was last confirmed.
    database: u64,
    uses: u64,
}

impl Zoned {
    pub fn new(
        database: &Database,
        planned: &Planned,
        types: Rc<[Type]>,
        settings: &Settings,
    ) -> Option<Zoned> {
        Zoned::or_as_written(database, planned, types, settings, None)
    }

    /// `written` serves if the plan has no such literal.
    fn or_as_written(
        database: &Database,
        planned: &Planned,
        types: Rc<[Type]>,
        settings: &Settings,
        written: Option<&Query>,
    ) -> Option<Zoned> {
        let mut context = Context::default();
        settings.configure(&mut context);
        let query = planned.text_with_offsets(&context).map(|text| Query::new(&text, &types));
        let query = query.or_else(|| written.cloned())?;
        let uses = digest_of_uses(database, planned, settings);
        let settings = (context.time_zone.name().into(), context.date_order);
        Some(Zoned { settings, query, types, database: database.number, uses })
    }

    pub fn with_types(&self, types: Rc<[Type]>) -> Zoned {
        Zoned { query: Query::new(self.query.text(), &types), types, ..self.clone() }
    }
}

fn digest_of_uses(database: &Database, planned: &Planned, settings: &Settings) -> u64 {
    let schema = &database.schema;
    let uses = planned.needs.iter().map(|(id, _)| {
        let triggers = Vec::from_iter(schema.triggers_on(*id));
        (schema.tables.get(id), schema.views.get(id), schema.routines.get(id), triggers)
    });
    FxBuildHasher.hash_one((job::encode(&Vec::from_iter(uses)), &settings.search_path))
}

impl SqlEngine {
    /// Comes before each execution. One that cannot be planned will fail where it runs.
    pub fn renew_literals(&self, catalog: &Catalog, settings: &Settings, prepared: &Prepared) {
        let Some(zoned) = &prepared.zoned else { return };
        _ = guard(|| {
            let database = self.database_for(catalog, settings).ok()?;
            if database.number != zoned.borrow().database {
                let planned = database.plan(&prepared.query.source.key).ok()?;
                let old = zoned.borrow().clone();
                let (types, written) = (old.types.clone(), Some(&prepared.query));
                let new = Zoned::or_as_written(&database, &planned, types, settings, written)?;
                let is_same = new.uses == old.uses;
                zoned.replace(if is_same { Zoned { database: new.database, ..old } } else { new });
            }
            Some(())
        });
    }
}
