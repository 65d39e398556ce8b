//! Materialized views.
//!
//! `REFRESH` fills new spaces, as `TRUNCATE` does, so others read the old rows until it commits.
//! That is all that `CONCURRENTLY` asks for.

use pg_raw_parse::nodes::{IntoClause, RefreshMatViewStmt};
use shardline_value::Result;

use super::Editor;
use super::maintenance::{check_placement, storage_options};
use crate::bind::Binder;
use crate::catalog::{Attribute, Materialized, Oid};
use crate::execute::Flow;
use crate::parse::tree;
use crate::{Tag, bail, refuse};

/// The option by which a restore says that it is about to load a view's saved rows.
pub const RESTORED: &str = "restored";

impl Editor<'_> {
    pub(super) async fn create_materialized(
        &mut self,
        into: &IntoClause,
        source: &str,
        is_excused: bool,
    ) -> Flow<Tag> {
        const TAG: &str = "CREATE MATERIALIZED VIEW";
        self.run.check_writable(TAG)?;
        let is_restored = self.run.is_restoring()
            && tree::options(into.options()).map(tree::option_name).eq([RESTORED]);
        if !is_restored {
            storage_options(tree::options(into.options()))?;
        }
        check_placement(into.table_space_name(), into.access_method())?;
        let name = tree::relation_name(into.rel())?;
        let namespace = self.place(name)?;
        if !self.is_free(namespace, name.name, is_excused)? {
            return Ok(TAG.into());
        }
        let (query, columns) = self.define_query(source)?;
        let mut used = query.dependencies.iter().map(|it| it.oid()).chain([namespace]);
        if used.any(|id| self.schema.is_temporary(id)) {
            refuse!("a materialized view that uses temporary objects");
        }
        let (id, mut names) =
            (self.new_table(namespace, name.name), tree::names(into.col_names()).into_iter());
        for column in &columns {
            // Only its query writes it, which may give NULL for any domain.
            let name = names.next().unwrap_or(&column.name);
            self.push_column(id, Attribute::new(name, column.ty.without_domain()))?;
        }
        if names.next().is_some() {
            bail!(SYNTAX_ERROR, "too many column names were specified");
        }
        let query_names = columns.into_iter().map(|column| column.name).collect();
        self.table(id).materialized =
            Some(Materialized { query, query_names, is_populated: is_restored });
        self.lay_out(id);
        if is_restored {
            return self.install().await.map(|()| TAG.into());
        }
        Ok(self.populate(id, into.skip_data).await?.map_or(TAG.into(), Tag::Select))
    }

    pub(super) async fn refresh(&mut self, refresh: &RefreshMatViewStmt) -> Flow<Tag> {
        const TAG: &str = "REFRESH MATERIALIZED VIEW";
        self.run.check_writable(TAG)?;
        let id =
            self.owned(self.schema.relation_named(tree::relation_name(refresh.relation())?)?)?;
        if !self.schema.is_materialized(id) {
            let name = self.schema.relation_name(id).unwrap_or_default();
            bail!(FEATURE_NOT_SUPPORTED, "\"{name}\" is not a materialized view");
        }
        if refresh.concurrent && refresh.skip_data {
            bail!(SYNTAX_ERROR, "CONCURRENTLY and WITH NO DATA options cannot be used together");
        }
        self.empty(id);
        self.populate(id, refresh.skip_data).await.map(|_| TAG.into())
    }

    /// Installs the view, and runs its query with its owner's rights. Returns the count of rows.
    async fn populate(&mut self, id: Oid, skips_data: bool) -> Flow<Option<u64>> {
        self.table(id).materialized.iter_mut().for_each(|it| it.is_populated = !skips_data);
        self.install().await?;
        if skips_data {
            return Ok(None);
        }
        let _owner = self.run.restrict_to(self.schema.owner_of(id));
        let database = self.run.database();
        let mut view = database.schema.tables[&id].materialized.iter();
        view.try_for_each(|it| self.run.check_guards_in(&it.query))?;
        let mut binder = Binder::new(&database, Vec::new());
        let plan = binder.population(&database.schema.tables[&id])?;
        let plan = binder.optimize(plan)?;
        if crate::audit::is_on() {
            self.run.audit_uses(&binder.needs)?;
        }
        let frame = self.run.frame(Vec::new());
        self.run.wait_before_scans(&frame, &plan).await?;
        self.run.perform_unannounced(&frame, &plan).await.map(Some)
    }

    /// Nothing may rely on a materialized view's being written row by row.
    pub(super) fn check_materialized(&self) -> Result<()> {
        for view in self.schema.tables.values().filter(|table| table.materialized.is_some()) {
            if view.partition_of.is_some()
                || self.schema.triggers_on(view.id).next().is_some()
                || self.schema.references_to(view.id).next().is_some()
            {
                return self.schema.is_not("a table", view.id);
            }
        }
        Ok(())
    }
}
