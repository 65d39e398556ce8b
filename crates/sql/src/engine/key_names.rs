//! Names the tables and rows that locks are about, for errors, views and the node's messages.

use std::rc::Rc;

use shardline_fiber::guard;
use shardline_store::Space;
use shardline_transaction::Catalog;

use super::{Coordinator, SqlEngine};
use crate::Settings;
use crate::access::Privilege;
use crate::cache::Database;
use crate::catalog::Oid;

impl SqlEngine {
    /// The table or index that a locked key belongs to, and the key as a condition: `id = 7`.
    pub fn describe_key(
        &self,
        catalog: &Catalog,
        space: Space,
        key: &[u8],
    ) -> Option<(String, String)> {
        self.database_with(catalog, space)?.schema.describe_key(space, key)
    }

    /// The same, with the database and the schema before the name.
    pub fn describe_key_in_full(
        &self,
        catalog: &Catalog,
        space: Space,
        key: &[u8],
    ) -> Option<(String, String)> {
        let schema = &self.database_with(catalog, space)?.schema;
        let namespace = schema.namespace_name(schema.table_with_space(space)?.namespace);
        let (name, key) = schema.describe_key(space, key)?;
        Some((format!("{}.{namespace}.{name}", schema.database_name()), key))
    }

    /// The table of the row that a transaction begins with, after its database and its schema.
    pub fn describe_first_table(
        &self,
        catalog: &Catalog,
        database: Oid,
        coordinator: Coordinator,
    ) -> Option<String> {
        let Coordinator::Partition(_, _, Some(table)) = coordinator else { return None };
        let schema = &guard(|| self.database(catalog, database)).ok()?.ok()?.schema;
        let table = schema.tables.get(&table)?;
        let namespace = schema.namespace_name(table.namespace);
        Some(format!("{}.{namespace}.{}", schema.database_name(), table.name))
    }

    pub(crate) fn database_with(&self, catalog: &Catalog, space: Space) -> Option<Rc<Database>> {
        let overview = self.overview(catalog).ok()?;
        let mut all = overview.iter();
        let (&id, _) = all.find(|(_, it)| {
            it.other_spaces.contains(&space) || it.reference_spaces.contains(&space)
        })?;
        self.database(catalog, id).ok()
    }

    #[inline(always)]
    /// Names the rows that a session may read, and only the tables of the others.
    pub fn describe_deadlock(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        rows: &shardline_transaction::DeadlockRows,
    ) -> Option<String> {
        let database = self.database(catalog, settings.database).ok()?;
        let describe = |(space, key): &(Space, Vec<u8>)| {
            let (table, (name, key)) = (
                database.schema.table_with_space(*space)?,
                database.schema.describe_key(*space, key)?,
            );
            let may_see = database.rights(settings.role().id).has((table.id, Privilege::Select))
                && !database.schema.hides_rows_from(table.id, settings.role().id)
                && !key.is_empty();
            Some(if may_see { format!("({key}) in {name}") } else { format!("rows in {name}") })
        };
        let mut detail = format!("The transaction waited for {}", describe(rows.wanted.as_ref()?)?);
        let held = Vec::from_iter(rows.held.iter().filter_map(describe));
        if !held.is_empty() {
            detail += &format!(", while others waited for its {}", held.join(" and "));
        }
        Some(detail + ".")
    }
}
