//! `CREATE TABLE AS` and `SELECT INTO`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{CreateTableAsStmt, IntoClause, SelectStmt};
use pg_raw_parse::raw::ObjectType;

use super::maintenance::check_placement;
use super::{Editor, Variables};
use crate::bind::{Binder, unchecked_domain_array};
use crate::cache::Database;
use crate::catalog::Attribute;
use crate::execute::Flow;
use crate::parse::lexer::Lexer;
use crate::parse::tree::{self, Tree};
use crate::plan::Slot;
use crate::{Tag, bail, refuse};

impl Editor<'_> {
    pub(super) async fn create_table_as(
        &mut self,
        create: &CreateTableAsStmt,
        variables: Variables<'_>,
    ) -> Flow<Tag> {
        let Some(into) = create.into() else { bail!(SYNTAX_ERROR, "a name is missing") };
        if matches!(create.query(), Node::ExecuteStmt(_)) {
            refuse!("CREATE TABLE AS EXECUTE");
        }
        let query = without_closing_clause(tree::text_after(self.text, "as"));
        if create.objtype == ObjectType::OBJECT_MATVIEW {
            return self.create_materialized(into, query.trim_end(), create.if_not_exists).await;
        }
        self.create_from_query(into, query, create.if_not_exists, variables).await
    }

    pub(super) async fn select_into(
        &mut self,
        select: &SelectStmt,
        variables: Variables<'_>,
    ) -> Flow<Tag> {
        let into = tree::into_clause(select).expect("any other query has a plan");
        let name = into.rel().map_or(0, |relation| relation.location);
        let before = Lexer::new(self.text).take_while(|token| token.start < name as usize);
        let start = before.filter(|token| token.is("into")).last().map_or(0, |token| token.start);
        let mut parts = Lexer::from_location(self.text, name).peekable();
        let mut last = parts.next();
        while parts.next_if(|token| token.is(".")).is_some() {
            last = parts.next();
        }
        let rest = &self.text[last.map_or(0, |token| token.end())..];
        self.create_from_query(into, &format!("{} {rest}", &self.text[..start]), false, variables)
            .await
    }

    async fn create_from_query(
        &mut self,
        into: &IntoClause,
        query: &str,
        is_excused: bool,
        variables: Variables<'_>,
    ) -> Flow<Tag> {
        check_placement(into.table_space_name(), into.access_method())?;
        let name = tree::relation_name(into.rel())?;
        let namespace = self.place(name)?;
        if !self.is_free(namespace, name.name, is_excused)? {
            return Ok("CREATE TABLE AS".into());
        }
        let before = self.run.database();
        let mut describer = binder(&before, variables);
        describer.describes_table = true;
        let bound = describer.statement(Tree::parse(query)?.root())?;
        let columns = bound.map_or_else(Vec::new, |it| describer.with_domains(it.rows).columns);
        if columns.iter().any(|column| column.ty.is_domain_array()) {
            return Err(unchecked_domain_array("a column that is").into());
        }
        let (id, mut names) =
            (self.new_table(namespace, name.name), tree::names(into.col_names()).into_iter());
        for column in &columns {
            let name = names.next().unwrap_or(&column.name);
            self.push_column(id, Attribute::new(name, column.ty.without_domain()))?;
        }
        if names.next().is_some() {
            bail!(SYNTAX_ERROR, "too many column names were specified");
        }
        self.set_on_commit(id, into.on_commit)?;
        self.lay_out(id);
        // The query is bound before the table has its name, which may hide one that the query reads.
        self.table(id).name = format!("{} {}", name.name, id.0);
        self.install().await?;
        let mut tag = "CREATE TABLE AS".into();
        if !into.skip_data {
            let (database, tree) =
                (self.run.database(), Tree::parse(&insertion(&self.schema.show(id), query))?);
            let mut binder = binder(&database, variables);
            let insert = binder.statement(tree.root())?.expect("an INSERT has a plan");
            let plan = binder.optimize(insert.rows.plan)?;
            self.run.require(&binder.needs)?;
            // Its rows are written under its real name, which the change feed sends them with.
            self.table(id).name = name.name.into();
            self.install().await?;
            let values = variables.into_iter().flat_map(|(environment, frame)| {
                (0..environment.slots).map(|slot| frame.get(Slot(slot)))
            });
            let frame = self.run.frame(values.collect());
            self.run.wait_before_scans(&frame, &plan).await?;
            tag = Tag::Select(self.run.perform_unannounced(&frame, &plan).await?);
            self.reload();
        }
        self.table(id).name = name.name.into();
        // As in PostgreSQL, the query's own rows are not held to the domains: an outer join has NULLs.
        self.table(id).columns.iter_mut().zip(&columns).for_each(|(own, it)| own.ty = it.ty);
        self.set_storage(id, tree::options(into.options()), false)?;
        self.install().await.map(|()| tag)
    }
}

/// A `WITH` that writes must stay at the top of the statement.
fn insertion(table: &str, query: &str) -> String {
    let mut depth = 0;
    let mut outermost = Lexer::new(query).filter(|token| {
        depth += token.nesting();
        depth == 0
    });
    let has_with = outermost.next().is_some_and(|first| first.is("with"));
    let body =
        outermost.find(|token| token.is_any(&["select", "values", "table"])).filter(|_| has_with);
    let (with, body) = query.split_at(body.map_or(0, |token| token.start));
    format!("{with} INSERT INTO {table} ({body})")
}

fn binder<'a>(database: &'a Database, variables: Variables) -> Binder<'a> {
    match variables {
        Some((environment, _)) => Binder::within(database, environment),
        None => Binder::new(database, Vec::new()),
    }
}

/// A query without the `WITH [NO] DATA` that may follow it.
fn without_closing_clause(query: &str) -> &str {
    let tokens: Vec<_> = Lexer::new(query).collect();
    match tokens[..] {
        [.., with, data] if with.is("with") && data.is("data") => &query[..with.start],
        [.., with, no, data] if with.is("with") && no.is("no") && data.is("data") => {
            &query[..with.start]
        }
        _ => query,
    }
}
