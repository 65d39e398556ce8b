//! Views. One is kept as its text, so every change of schema is checked for leaving its meaning alone.

use pg_raw_parse::nodes::ViewStmt;
use pg_raw_parse::raw::ViewCheckOption;
use shardline_value::Result;

use super::Editor;
use crate::bind::Binder;
use crate::catalog::{Database, Oid, Schema, View};
use crate::parse::tree::{self, Tree};
use crate::{Column, Tag, bail, refuse};

impl Editor<'_> {
    pub(super) fn create_view(&mut self, create: &ViewStmt) -> Result<()> {
        if create.with_check_option != ViewCheckOption::NO_CHECK_OPTION
            || !create.options().is_empty()
        {
            refuse!("a view with options");
        }
        let (name, query) =
            (tree::relation_name(create.view())?, tree::text_after(self.text, "as"));
        let (outputs, reads) = describe(&self.run.database(), query)?;
        let mut aliases = tree::names(create.aliases()).into_iter();
        let columns: Vec<String> =
            outputs.iter().map(|c| aliases.next().unwrap_or(&c.name).into()).collect();
        if aliases.next().is_some() {
            bail!(SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
        }
        if let Some((_, twice)) =
            columns.iter().enumerate().find(|(i, name)| columns[..*i].contains(name))
        {
            bail!(DUPLICATE_COLUMN, "column \"{twice}\" specified more than once");
        }
        let id = match self.schema.find_view(name).filter(|_| create.replace) {
            Some(old) if columns.starts_with(&old.columns) => old.id,
            Some(_) => bail!(INVALID_TABLE_DEFINITION, "cannot drop or rename columns of a view"),
            None => self.is_free(name, false).map(|_| self.schema.new_oid())?,
        };
        let view = View { id, name: name.into(), columns, outputs, query: query.into(), reads };
        self.schema.views.insert(id, view);
        Ok(())
    }
}

/// The columns of a view's query, and the relations that it names.
fn describe(database: &Database, query: &str) -> Result<(Vec<Column>, Vec<Oid>)> {
    let mut binder = Binder::new(database, Vec::new());
    match binder.statement(Tree::parse(query)?.root())? {
        Some(bound) if bound.tag == Tag::Select(0) => Ok((bound.rows.columns, binder.reads)),
        _ => bail!(SYNTAX_ERROR, "a view must be a query"),
    }
}

pub fn check_views(schema: &Schema) -> Result<()> {
    let database = Database::draft(schema);
    for view in schema.views.values() {
        let described = describe(&database, &view.query);
        if !described
            .is_ok_and(|(outputs, reads)| outputs.starts_with(&view.outputs) && reads == view.reads)
        {
            bail!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot make this change because view {} depends on it",
                view.name
            );
        }
    }
    Ok(())
}
