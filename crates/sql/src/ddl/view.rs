//! `CREATE VIEW`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{DefElem, ViewStmt};
use pg_raw_parse::raw::ViewCheckOption;
use shardline_value::{Result, quote_identifier};

use super::Editor;
use crate::bind::Binder;
use crate::catalog::{CheckOption, Definition, Oid, View};
use crate::parse::lexer::Lexer;
use crate::parse::tree;
use crate::{Column, Severity, Tag, bail, error, refuse};

impl Editor<'_> {
    pub(super) fn create_view(&mut self, create: &ViewStmt) -> Result<()> {
        let written = tree::relation_name(create.view())?;
        let name = written.name;
        let mut source = without_check_option(tree::text_after(self.text, "as")).to_owned();
        if Lexer::new(self.text).take_while(|word| !word.is("view")).any(|it| it.is("recursive")) {
            let columns: Vec<_> =
                tree::names(create.aliases()).into_iter().map(quote_identifier).collect();
            let (name, columns) = (quote_identifier(name), columns.join(", "));
            source = format!(
                "WITH RECURSIVE {name}({columns}) AS ({source}) SELECT {columns} FROM {name}"
            );
        }
        let (query, mut columns) = self.define_query(&source)?;
        let needs_temporary =
            query.dependencies.iter().any(|it| self.schema.is_temporary(it.oid()));
        let namespace = match self
            .schema
            .temporary
            .filter(|_| needs_temporary && written.namespace.is_none())
        {
            Some(temporary) => {
                let notice =
                    error!(SUCCESSFUL_COMPLETION, "view \"{name}\" will be a temporary view");
                self.run.notify(Severity::Notice, notice).map(|()| temporary)?
            }
            None => self.place(written)?,
        };
        let query_names = columns.iter().map(|column| column.name.clone()).collect();
        let aliases = tree::names(create.aliases());
        if aliases.len() > columns.len() {
            bail!(SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
        }
        columns.iter_mut().zip(aliases).for_each(|(column, alias)| column.name = alias.into());
        for (position, Column { name, .. }) in columns.iter().enumerate() {
            if columns[..position].iter().any(|earlier| earlier.name == *name) {
                bail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
            }
        }
        // An earlier release left out the length of a domain whose values came by way of an array.
        let keeps = |(new, old): (&Column, &Column)| {
            let may_lack_length = new.ty.domain().is_some() || new.ty.element().is_some();
            new.name == old.name
                && (new.ty.without_domain() == old.ty.without_domain()
                    || may_lack_length && new.ty.base() == old.ty)
        };
        let extends =
            |old: &[Column]| columns.len() >= old.len() && columns.iter().zip(old).all(keeps);
        let id = match self.schema.relation_in(namespace, name).filter(|_| create.replace) {
            None => self.is_free(namespace, name, false).map(|_| self.schema.new_oid())?,
            Some(id) => match self.schema.views.get(&id) {
                Some(old) if extends(&old.columns) => self.owned(id)?,
                Some(_) => bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot drop, rename or change the type of a view's columns"
                ),
                None => self.schema.is_not("a view", id)?,
            },
        };
        let check_option = match create.with_check_option {
            ViewCheckOption::NO_CHECK_OPTION => None,
            ViewCheckOption::LOCAL_CHECK_OPTION => Some(CheckOption::Local),
            _ => Some(CheckOption::Cascaded),
        };
        let (name, is_invoker) = (name.into(), false);
        let view =
            View { id, name, namespace, columns, query, query_names, check_option, is_invoker };
        if self.schema.views.insert(id, view).is_none() {
            self.adopt(id, self.caller);
        }
        self.schema.security.barriers.remove(&id);
        self.set_view_options(id, tree::options(create.options()), false)
    }

    pub(super) fn set_view_options<'n>(
        &mut self,
        id: Oid,
        options: impl Iterator<Item = &'n DefElem>,
        resets: bool,
    ) -> Result<()> {
        let view = self.schema.views.get_mut(&id).expect("the view was found by its name");
        for option in if resets { options.collect() } else { tree::distinct_parameters(options)? } {
            let value = tree::scalar_text(option.arg());
            match (&*tree::parameter_name(option), value.as_deref()) {
                ("check_option", _) if resets => view.check_option = None,
                ("check_option", Some("local")) => view.check_option = Some(CheckOption::Local),
                ("check_option", Some("cascaded")) => {
                    view.check_option = Some(CheckOption::Cascaded)
                }
                ("security_invoker", _) => {
                    view.is_invoker = !resets && tree::parameter_is_on(option)?
                }
                ("security_barrier", _) if resets || !tree::parameter_is_on(option)? => {
                    self.schema.security.barriers.remove(&id);
                }
                ("security_barrier", _) => {
                    self.schema.security.barriers.insert(id);
                }
                (other, _) => refuse!("the view option {other}"),
            }
        }
        let database = self.run.database();
        if view.check_option.is_some() && !Binder::new(&database, Vec::new()).is_simple(view)? {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "WITH CHECK OPTION is supported only on automatically updatable views"
            );
        }
        Ok(())
    }

    pub(super) fn define_query(&self, source: &str) -> Result<(Definition, Vec<Column>)> {
        let database = self.run.database();
        let context = &*self.run.context();
        Binder::new(&database, Vec::new()).define_statement(source, context, |binder, root| {
            match binder.statement(root)? {
                _ if writes_in_with(root) => bail!(
                    FEATURE_NOT_SUPPORTED,
                    "views must not contain data-modifying statements in WITH"
                ),
                Some(bound) if bound.tag == Tag::Select(0) => {
                    let mut columns = binder.with_domains(bound.rows).columns;
                    columns.iter_mut().for_each(|it| it.ty = it.ty.as_stored());
                    Ok(columns)
                }
                _ => bail!(SYNTAX_ERROR, "a view must be a query"),
            }
        })
    }
}

pub(super) fn writes_in_with(query: Node) -> bool {
    let Node::SelectStmt(select) = query else { return false };
    let mut tables = select.with_clause().into_iter().flat_map(|clause| clause.ctes());
    tables.any(|table| !matches!(table.ctequery(), Node::SelectStmt(_)))
}

fn without_check_option(query: &str) -> &str {
    let tokens = Vec::from_iter(Lexer::new(query));
    match &tokens[..] {
        [before @ .., check, option] if check.is("check") && option.is("option") => before
            .iter()
            .rfind(|token| token.is("with"))
            .map_or(query, |with| query[..with.start].trim_end()),
        _ => query,
    }
}
