//! What a connection can learn of a statement without a transaction: its syntax, its types, and what it may do.

use std::cell::RefCell;
use std::rc::Rc;

use pg_raw_parse::Node;
use shardline_fiber::guard;
use shardline_transaction::Catalog;
use shardline_value::{Context, Result, SqlError, Type, Value};

use super::SqlEngine;
use super::zoned::Zoned;
use crate::execute::Frame;
use crate::plan::{Expr, Op, Slot};
use crate::script::Entry;
use crate::session::{Backend, Effect};
use crate::system::{Builtin, SessionFunction as Function};
use crate::{
    Outcome, Prepared, Query, Script, Settings, SettingsUse, Statement, Tag, error, parse,
};

impl SqlEngine {
    /// Splits text into statements, checks their syntax and tells what kind each is.
    pub fn parse(&self, text: &str) -> Result<Vec<Statement>> {
        guard(|| parse::split(text).map(|text| self.classify(text, &[])).collect())?
    }

    /// Like `parse`, but makes hidden parameters of literals, so that statements which differ only
    /// in those share a plan. The results are for [`Script::push`].
    pub fn parse_simple(&self, text: &str) -> Result<Vec<Statement>> {
        // One word, such as `BEGIN`, has nothing to split or lift.
        let word = text.strip_suffix(';').unwrap_or(text);
        if (1..=16).contains(&word.len()) && word.bytes().all(|it| it.is_ascii_alphabetic()) {
            return Ok(vec![guard(|| self.classify(word, &[]))??]);
        }
        if let Some(query) = guard(|| self.query_by_outline(text))? {
            return Ok(vec![Statement::Query(query)]);
        }
        let statements = parse::split(text).map(|text| {
            if let Some(lifted) = parse::lift_literals(text)
                && let Ok(Statement::Query(query)) = self.classify(&lifted.text, &lifted.types)
            {
                return Ok(Statement::Query(Query { literals: lifted.values, ..query }));
            }
            self.classify(text, &[])
        });
        guard(|| statements.collect())?
    }

    fn query_by_outline(&self, text: &str) -> Option<Query> {
        let outline = parse::Outline::of(text)?;
        let lift = || {
            let Some(lifted) = outline.lift() else { return Ok(None) };
            let Ok(Statement::Query(query)) = self.classify(&lifted.text, &lifted.types) else {
                return Ok(None);
            };
            Ok(Some(Rc::new(Query { literals: lifted.values, ..query })))
        };
        let shared = self.0.outlines.get_or_make(&outline.key, lift).ok()??;
        Some(Query {
            source: shared.source.clone(),
            literals: outline.into_literals(&shared.literals),
        })
    }

    fn classify(&self, text: &str, types: &[Type]) -> Result<Statement> {
        let key = parse::statement_key(text, types);
        self.0.statements.get_or_make(&key, || parse::classify(text, types))
    }

    /// Finds the types of a statement's columns, and of the parameters that are not `declared`.
    pub fn prepare(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        query: &Query,
        declared: &[Type],
    ) -> Result<Prepared> {
        let (planned, mut declared, database, has_pages) = guard(|| -> Result<_> {
            let database = self.database_for(catalog, settings)?;
            let resolved = declared.iter().map(|ty| match ty.unresolved_oid() {
                Some(oid) => (database.schema.type_with_oid(oid))
                    .ok_or_else(|| error!(UNDEFINED_OBJECT, "type with OID {oid} does not exist")),
                None => Ok(*ty),
            });
            let declared = resolved.collect::<Result<Vec<_>>>()?;
            let planned = database.plan_with_inference(query.text(), &declared)?;
            let has_pages = crate::execute::portal_has_pages(&database, &planned);
            Ok((planned.ambiguity.clone().map_or(Ok(planned), Err)?, declared, database, has_pages))
        })??;
        declared.resize(planned.parameters.len(), Type::UNKNOWN);
        let query = Query::new(query.text(), &planned.parameters);
        let query = self.0.prepared.get_or_make(&query.source.key, || Ok(query.clone()))?;
        let (columns, shape) = (planned.columns.clone(), planned.shape);
        let origins = planned.origins.clone();
        let (copied_columns, parameters): (_, Vec<_>) = match &planned.copied {
            Some(copied) => copied.iter().map(|column| (column.name.clone(), column.ty)).unzip(),
            None => (Vec::new(), planned.parameters.clone()),
        };
        let types = planned.parameters[..].into();
        let zoned = guard(|| Zoned::new(&database, &planned, types, settings))?;
        Ok(Prepared {
            query,
            database: database.number,
            zoned: zoned.map(|it| Rc::new(it.into())),
            parameters: parameters.into(),
            columns,
            origins,
            shape,
            copied_columns,
            declared: declared.into(),
            calls_for_each_row: planned.calls_for_each_row,
            has_pages,
            tag: planned.tag.with_count(0),
            uses_session: (!planned.footprint.session_use.is_empty()
                || planned.footprint.reads_zone)
                && planned.plan.as_ref().is_some_and(|it| it.as_row().is_none()),
        })
    }

    /// Whether preparing the same text, with the same types, would give the same again.
    pub fn is_current(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        prepared: &Prepared,
    ) -> Result<bool> {
        let database = guard(|| self.database_for(catalog, settings))??;
        Ok(database.number == prepared.database && prepared.zoned.is_none())
    }

    /// The types that a `PREPARE` statement lists.
    pub fn declared_types(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        text: &str,
    ) -> Result<Vec<Type>> {
        guard(|| {
            let (database, tree) =
                (self.database_for(catalog, settings)?, parse::tree::Tree::parse(text)?);
            let Node::PrepareStmt(prepare) = tree.root() else { return Ok(Vec::new()) };
            let types =
                prepare.argtypes().iter().map(|name| database.schema.resolve_type(Some(name)));
            types.map(|ty| Ok(ty?.as_parameter())).collect()
        })?
    }

    /// The catalog may be stale. A statement that cannot be planned by it is taken to use none.
    pub fn settings_use(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        query: &Query,
    ) -> SettingsUse {
        let plan = || self.database_for(catalog, settings)?.plan(&query.source.key);
        let Ok(Ok(planned)) = guard(plan) else { return SettingsUse::default() };
        let mut columns = planned.columns.iter().flat_map(|columns| columns.iter());
        SettingsUse {
            changes: planned.footprint.changes_settings,
            may_change: planned.footprint.changes_settings || planned.footprint.may_change_settings,
            shows: columns.any(|column| column.ty.depends_on_settings()),
            sets_encoding: (planned.footprint.settings_changed.iter().flatten())
                .any(|name| name.eq_ignore_ascii_case("client_encoding")),
        }
    }

    /// Whether a query is known to change neither rows nor settings. The catalog may be stale.
    pub fn only_reads(&self, catalog: &Catalog, settings: &Settings, query: &Query) -> bool {
        let plan = || self.database_for(catalog, settings)?.plan(&query.source.key);
        matches!(guard(plan), Ok(Ok(planned)) if !planned.footprint.writes)
    }

    /// The catalog may be stale.
    pub fn may_change_rows(&self, catalog: &Catalog, settings: &Settings, query: &Query) -> bool {
        let plan = || self.database_for(catalog, settings)?.plan(&query.source.key);
        !matches!(guard(plan), Ok(Ok(it)) if it.plan.is_some() && !it.footprint.changes_rows)
    }

    /// For the last statement of a simple query that commits it. The catalog may be stale.
    #[inline]
    pub fn check_last_statement(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        query: &Query,
    ) -> Result<()> {
        let is_unseen = || {
            let database = self.database_for(catalog, settings).ok()?;
            database.schema.triggers.first_key_value().filter(|_| !settings.is_replica)?;
            Some(database.plan(&query.source.key).ok()?.has_stable_deferred_reader)
        };
        if let Ok(Some(true)) = guard(is_unseen) {
            let what =
                "a write outside a transaction block, if a stable deferred trigger reads its table";
            return Err(SqlError::unsupported(what)
                .with_detail("PostgreSQL would hide the statement's rows from the trigger.")
                .with_hint("Make the trigger's function VOLATILE, or use BEGIN and COMMIT."));
        }
        Ok(())
    }

    /// Whether a portal over a query reads tables as they were at its Bind, as in PostgreSQL all do
    /// that have no INSERT, UPDATE or DELETE of their own. The catalog may be stale.
    pub fn reads_as_of_bind(&self, catalog: &Catalog, settings: &Settings, query: &Query) -> bool {
        let reads = || -> Result<bool> {
            let database = self.database_for(catalog, settings)?;
            let planned = database.plan(&query.source.key)?;
            Ok(planned
                .plan
                .as_ref()
                .is_some_and(|it| !it.writes_anywhere() && it.reads_tables(&database)))
        };
        matches!(guard(reads), Ok(Ok(true)))
    }

    /// Whether a query uses a parameter only where an array's lower bounds make no difference.
    pub fn ignores_bounds(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        query: &Query,
        parameter: usize,
    ) -> bool {
        let plan = || self.database_for(catalog, settings)?.plan(&query.source.key);
        let Ok(Ok(planned)) = guard(plan) else { return false };
        planned.domain_checks.is_none()
            && planned.plan.as_ref().is_some_and(|plan| plan.ignores_bounds_of(Slot(parameter)))
    }

    /// Whether a script is one query that reads every partition, and changes no row.
    pub fn is_report(&self, catalog: &Catalog, script: &Script) -> bool {
        let [Entry::Statement { query, .. }] = &script.entries[..] else { return false };
        let found = guard(|| {
            let database = self.database_for(catalog, &script.session.settings).ok()?;
            let footprint = &database.plan(&query.source.key).ok()?.footprint;
            Some(footprint.scatters && !footprint.changes_rows)
        });
        found.ok().flatten().unwrap_or(false)
    }

    /// Whether a script only gives back its session's locks, channels or temporary tables, or with `may_set`
    /// changes its settings. The catalog may be stale.
    pub fn only_tidies(&self, catalog: &Catalog, script: &Script, may_set: bool) -> bool {
        let tidies = |expr: &Expr| {
            let Expr::Apply(Op::Builtin(builtin), arguments) = expr else { return false };
            let is_allowed = match builtin {
                Builtin::Session(Function::Unlock { .. } | Function::UnlockAll) => true,
                Builtin::SetConfig => may_set,
                _ => false,
            };
            is_allowed && !arguments.iter().any(Expr::waits)
        };
        let calls_only_those = |query: &Query| {
            let database = self.database_for(catalog, &script.session.settings).ok()?;
            let planned = database.plan(&query.source.key).ok()?;
            Some(planned.plan.as_ref()?.as_row()?.iter().all(tidies))
        };
        let is_tidying = |query: &Query| {
            query.is_unlisten() || query.is_discard_temp() || calls_only_those(query) == Some(true)
        };
        guard(|| script.queries(0).all(is_tidying)).unwrap_or(false)
    }

    /// Runs a script that only gives back all of a session's locks or channels, which needs no partition.
    /// It does nothing of any other script. The channels go when the transaction commits.
    pub fn tidy_at_once(
        &self,
        catalog: &Catalog,
        script: &Script,
        backend: &Backend,
    ) -> Option<Vec<Outcome>> {
        let outcome = |entry: &Entry| {
            let Entry::Statement { query, shape, .. } = entry else { return None };
            if query.is_unlisten_all() {
                return Some(Outcome::of("UNLISTEN".into()));
            }
            let database = self.database_for(catalog, &script.session.settings).ok()?;
            let planned = database.plan(&query.source.key).ok()?;
            let [Expr::Apply(Op::Builtin(Builtin::Session(Function::UnlockAll)), _)] =
                planned.plan.as_ref()?.as_row()?
            else {
                return None;
            };
            let (columns, rows) =
                (planned.columns.clone().filter(|_| shape.is_none()), vec![vec!["".into()]]);
            Some(Outcome { columns, rows, ..Outcome::of(Tag::Select(1)) })
        };
        let outcomes: Option<_> = guard(|| script.entries.iter().map(outcome).collect()).ok()?;
        for query in script.queries(0).filter(|_| outcomes.is_some()) {
            if !query.is_unlisten() {
                backend.unlock_advisory();
            } else if backend.listens() && !backend.changes_channels() {
                backend.add_effect(Effect::Unlisten(None));
            }
        }
        outcomes
    }

    /// The one row of a query that needs neither a table nor a transaction, if it is such a query.
    pub fn constant_row(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        query: &Query,
        context: &Context,
    ) -> Option<Vec<(Value, Type)>> {
        guard(|| {
            let planned =
                self.database_for(catalog, settings).ok()?.plan(&query.source.key).ok()?;
            planned.needs.is_empty().then_some(())?;
            let exprs =
                planned.plan.as_ref()?.as_row().filter(|row| !row.iter().any(Expr::waits))?;
            let context = RefCell::new(context.clone());
            let frame = Frame::new(&context, Vec::new());
            let row = exprs.iter().zip(planned.columns.as_deref()?);
            row.map(|(expr, column)| Some((frame.eval(expr, &[]).ok()?, column.ty))).collect()
        })
        .ok()?
    }

    /// The settings after a script's first statements, and their outcomes, for as long as those only
    /// call `set_config` with known values.
    pub fn foresee(
        &self,
        catalog: &Catalog,
        script: &Script,
        most: usize,
    ) -> (Settings, Vec<Outcome>) {
        let mut settings = Settings::clone(&script.session.settings);
        let context = RefCell::new(script.session.context.clone());
        let mut outcome = |entry: &Entry| {
            let Entry::Statement { query, values, shape, .. } = entry else { return None };
            // Another path may lead to a user's function of the same name.
            let database = self.database_for(catalog, &settings).ok()?;
            let planned = database.plan(&query.source.key).ok()?;
            let (frame, mut row) = (Frame::new(&context, values.clone()), Vec::new());
            for arguments in planned.set_config_calls()? {
                let name = frame.eval(&arguments[0], &[]).ok()?;
                let value = frame.eval(&arguments[1], &[]).ok()?;
                let name = name.as_str()?;
                settings.apply(
                    &settings.assignment(&database.schema.access, name, value.as_str()).ok()?,
                );
                let shown = settings.show(name, script.session.modes);
                row.push(shown.map_or("", |(_, value)| value).into());
            }
            let columns = planned.columns.clone().filter(|_| shape.is_none());
            Some(Outcome { tag: Tag::Select(1), columns, rows: vec![row], notices: Vec::new() })
        };
        let outcomes =
            script.entries.iter().take(most).map_while(|it| guard(|| outcome(it)).ok()?).collect();
        (settings, outcomes)
    }
}
