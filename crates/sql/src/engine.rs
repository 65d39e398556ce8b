//! One node's engine: its caches, and the entry points for connections and for jobs.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::rc::{Rc, Weak};

use pg_raw_parse::Node;
use rustc_hash::FxBuildHasher;
use shardline_fiber::{self as fiber, Interrupt, guard, guard_future_in_group};
use shardline_store::{Space, Tree};
use shardline_transaction::{
    Catalog, CatalogVersion, Distribution, Engine, Halt, JobClass, PartitionId, PartitionMap, Task,
    Txn,
};
use shardline_value::{Context, Result, SqlError, Type, Value, key, row};

use crate::access::{DATABASE_ID, Privilege};
use crate::bind::Planned;
use crate::cache::{self, Cache, Database};
use crate::catalog::{KeyHash, KeyHashes, Load, Oid, SCHEMA_SPACE, Schema, Scope, Stamp};
use crate::execute::{
    self, Amendments, Frame, Pool, SequenceBlocks, TermCounts, Turns, Upgrades, UsedObjects, boxed,
};
use crate::plan::{Expr, Routing, Slot, Stake};
use crate::script::Entry;
use crate::statistics::Statistics;
use crate::{
    Assignment, FeedMetrics, Outcome, Prepared, Query, Reply, Role, Script, Sessions, Settings,
    SettingsUse, Statement, Sweeps, Tag, error, job, parse,
};

/// How many schemas keep their plans. Each open change of the schema has its own.
const SCHEMAS_KEPT: usize = 8;
const STAMPS_KEPT: usize = 64;
/// About how much bigger a schema is in memory than it is stored.
const SCHEMA_EXPANSION: usize = 3;

/// How many versions of something there is room for, given their sizes, the latest first.
fn room_for(sizes: impl Iterator<Item = usize>) -> usize {
    let left = sizes.scan(cache::allowance(), |left, size| {
        *left = left.checked_sub(size)?;
        Some(())
    });
    // A change of the schema needs its draft beside what everyone uses.
    left.count().max(2)
}

/// Cheap to clone. Jobs run on fibers. Call the rest on one too, or long text holds up the thread.
/// Whatever parses, plans or runs does so under a guard, so a panic in it is only an error.
#[derive(Clone, Default)]
pub struct SqlEngine(Rc<Caches>);

#[derive(Default)]
struct Caches {
    statements: Cache<Statement>,
    /// See [`parse::Outline::lift`].
    outlines: Cache<Option<Rc<Query>>>,
    /// Connections that prepare the same statement share its text, which then stays in the CPU cache.
    prepared: Cache<Query>,
    databases: RefCell<Vec<Rc<Database>>>,
    loads: RefCell<Vec<Weak<SharedLoad>>>,
    /// The last catalog seen and its stamp, which spares each job a lookup.
    latest: Cell<Option<(CatalogVersion, Stamp)>>,
    /// The stored schemas that were last seen, the latest first.
    stamps: RefCell<Vec<(Tree, Stamp)>>,
    stamps_made: Cell<u64>,
    /// For the schema that a split last asked about.
    key_hashes: RefCell<(Stamp, KeyHashes)>,
    sequence_blocks: SequenceBlocks,
    /// Encoded pieces by their digests. Unlike their code, they outlast a change of the schema.
    pieces: Cache<Rc<[u8]>>,
    pool: Pool,
    upgrades: Upgrades,
    amendments: Amendments,
    used_objects: Cache<Rc<UsedObjects>>,
    term_counts: TermCounts,
    turns: Turns,
    sweeps: Sweeps,
    size_limits: crate::size_limit::SizeLimits,
    wide_reads: Rc<()>,
    statistics: Statistics,
    feed_metrics: Cell<FeedMetrics>,
    settings: Cache<Rc<Settings>>,
    /// Those of the last job, which the next is likely to have too.
    latest_settings: RefCell<Option<Rc<Settings>>>,
    sessions: RefCell<Weak<Sessions>>,
}

/// It lasts for as long as any job is carrying it on.
struct SharedLoad {
    of: (Stamp, Oid),
    load: Load,
    loaded: OnceCell<Rc<Database>>,
}

/// Where a whole transaction is best run.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Coordinator {
    /// With a hash of the first row that it needs there, as far as that is known, and that row's table.
    /// A row that it only reads has none: a queue there would hold up transactions that do not conflict.
    Partition(PartitionId, Option<u64>, Option<Oid>),
    Any,
    /// It may need its session. Anywhere else it would be run in vain, and skip serial numbers.
    Gateway,
}

impl Coordinator {
    pub fn first_row(self) -> Option<u64> {
        if let Coordinator::Partition(_, row, _) = self { row } else { None }
    }

    pub fn partition(self) -> Option<PartitionId> {
        if let Coordinator::Partition(partition, ..) = self { Some(partition) } else { None }
    }
}

impl SqlEngine {
    pub fn new() -> SqlEngine {
        SqlEngine::default()
    }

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
        let (planned, mut declared, database) = guard(|| -> Result<_> {
            let database = self.database_for(catalog, settings)?;
            let resolved = declared.iter().map(|ty| match ty.unresolved_oid() {
                Some(oid) => (database.schema.type_with_oid(oid))
                    .ok_or_else(|| error!(UNDEFINED_OBJECT, "type with OID {oid} does not exist")),
                None => Ok(*ty),
            });
            let declared = resolved.collect::<Result<Vec<_>>>()?;
            let planned = database.plan_with_inference(query.text(), &declared)?;
            Ok((planned.ambiguity.clone().map_or(Ok(planned), Err)?, declared, database.number))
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
        let mut context = Context::default();
        settings.configure(&mut context);
        let zoned = guard(|| planned.text_with_offsets(&context))?.map(|text| {
            (
                (context.time_zone.name().into(), context.date_order),
                Query::new(&text, &planned.parameters),
            )
        });
        Ok(Prepared {
            query,
            database,
            zoned,
            parameters: parameters.into(),
            columns,
            origins,
            shape,
            copied_columns,
            declared: declared.into(),
            calls_for_each_row: planned.calls_for_each_row,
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

    /// The partition of the first row that a script must wait for, or else of one that it writes.
    /// The catalog may be stale.
    pub fn coordinator(
        &self,
        catalog: &Catalog,
        map: PartitionMap,
        script: &Script,
    ) -> Coordinator {
        let found = guard(|| self.find_coordinator(catalog, map, script));
        found.ok().flatten().unwrap_or(Coordinator::Any)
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

    fn find_coordinator(
        &self,
        catalog: &Catalog,
        map: PartitionMap,
        script: &Script,
    ) -> Option<Coordinator> {
        let database = self.database_for(catalog, &script.session.settings).ok()?;
        let mut best: Option<(Stake, Coordinator)> = None;
        for entry in &script.entries {
            let Entry::Statement { query, values, .. } = entry else { continue };
            let Ok(planned) = database.plan(&query.source.key) else { break };
            if planned.footprint.needs_session {
                return Some(Coordinator::Gateway);
            }
            let is_better = |it: &&Routing| best.is_none_or(|(stake, _)| it.stake < stake);
            if let Some(Routing { stake, place, table, parts, only_reads }) =
                planned.routing.as_ref().filter(is_better)
            {
                let hash_of = |expr: &Expr| match expr {
                    Expr::Variable(slot) if let Some(value) = planned.argument(values, *slot) => {
                        Some(key::distribution_hash(value))
                    }
                    _ => hash_of_any(expr, (&planned, values), &script.session.context),
                };
                let (hash, stake, table) = (hash_of(place)?, *stake, *table);
                let parts = parts.iter().filter_map(hash_of);
                let row = parts.fold(FxBuildHasher.hash_one((hash, table)), |row, part| {
                    FxBuildHasher.hash_one((row, part))
                });
                let row = (!only_reads).then_some(row);
                best = Some((stake, Coordinator::Partition(map.partition_of(hash), row, table)));
            }
        }
        best.map(|(_, coordinator)| coordinator)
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

    /// Checks a value for a parameter that [depends on roles](Assignment::depends_on_roles).
    pub fn assignment(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        name: &str,
        value: Option<&str>,
    ) -> Result<Assignment> {
        settings.assignment(&self.database(catalog, DATABASE_ID)?.schema.access, name, value)
    }

    /// Puts a session that is logging in into a database, and gives that one's own settings.
    pub fn enter(
        &self,
        catalog: &Catalog,
        settings: &mut Settings,
        database: &str,
    ) -> Result<Vec<(String, String)>> {
        let first = self.database(catalog, DATABASE_ID)?;
        let (schema, id) = (&first.schema, first.schema.access.database_named(database)?);
        first.rights(settings.user().id).require(schema, &[(id, Privilege::Connect)])?;
        settings.enter(id);
        let stored = schema.access.database_settings.get(&id).into_iter().flatten();
        // A limit is read from the catalog, and need not travel with each of the session's jobs.
        Ok(stored.filter(|it| it.0 != crate::settings::MAX_SIZE).cloned().collect())
    }

    /// Counts a new session for its role and its database, unless that would pass a `CONNECTION LIMIT`.
    pub fn count_session(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        seat: &mut crate::Seat,
    ) -> Result<()> {
        let (schema, login) = (&self.database(catalog, DATABASE_ID)?.schema, settings.login());
        let database = schema.kind_and_name(settings.database).1;
        for (kind, name, id) in
            [("role", &*login.name, login.id), ("database", database, settings.database)]
        {
            let limit = schema.connection_limits.get(&id).copied();
            if !seat.count_for(id, limit.filter(|_| !schema.access.is_superuser(login.id))) {
                crate::bail!(TOO_MANY_CONNECTIONS, "too many connections for {kind} \"{name}\"");
            }
        }
        Ok(())
    }

    pub fn role(&self, catalog: &Catalog, name: &str) -> Result<Option<Role>> {
        Ok(self.database(catalog, DATABASE_ID)?.schema.access.roles.get(name).cloned())
    }

    /// A role and all that it belongs to. A superuser too belongs only to those that it was granted.
    pub fn groups_of(&self, catalog: &Catalog, name: &str) -> Result<BTreeSet<String>> {
        let access = &self.database(catalog, DATABASE_ID)?.schema.access;
        let groups = access.groups_of(name).into_iter();
        Ok(groups.filter(|&it| access.roles.contains_key(it)).map(String::from).collect())
    }

    pub fn database_name(&self, catalog: &Catalog, settings: &Settings) -> Result<String> {
        Ok(self.database(catalog, settings.database)?.schema.database_name().into())
    }

    /// Fails unless a session may use slots.
    pub fn require_replication(&self, catalog: &Catalog, settings: &Settings) -> Result<()> {
        self.database(catalog, DATABASE_ID)?.schema.access.require_replication(settings.user().id)
    }

    /// The feed applies no policies. So this fails if any would hide rows of these tables from a
    /// session's user. Each comes with whether it had row security when its rows were changed.
    pub fn require_all_rows(
        &self,
        catalog: &Catalog,
        settings: &Settings,
        tables: impl IntoIterator<Item = (u32, bool)>,
    ) -> Result<()> {
        let (schema, user) = (&self.database(catalog, settings.database)?.schema, settings.user());
        for (id, was_secured) in tables {
            let is_hidden = match schema.tables.contains_key(&Oid(id)) {
                true => schema.hides_rows_from(Oid(id), user.id),
                false => was_secured && !schema.bypasses_policies(user.id),
            };
            if is_hidden {
                let table = schema.describe(crate::catalog::Object::Whole(Oid(id)));
                let table = table.unwrap_or_else(|| "a dropped table".into());
                return Err(crate::error!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied to read the changes of {table}, which has row-level security"
                )
                .with_hint(format!(
                    "The change feed applies no policies. Give role \"{}\" BYPASSRLS.",
                    user.name
                )));
            }
        }
        Ok(())
    }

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

    fn database_with(&self, catalog: &Catalog, space: Space) -> Option<Rc<Database>> {
        let first = self.database(catalog, DATABASE_ID).ok()?;
        let ids = first.schema.access.databases.values();
        let mut all = ids.filter_map(|&id| self.database(catalog, id).ok());
        all.find(|it| it.schema.table_with_space(space).is_some())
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

    fn database_for(&self, catalog: &Catalog, settings: &Settings) -> Result<Rc<Database>> {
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
            let bytes = SCHEMA_EXPANSION * Schema::stored_in(&catalog.rows).bytes();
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
        database
    }

    fn key_hash(&self, catalog: &Catalog, space: Space) -> Option<KeyHash> {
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

    /// Sessions with equal settings share one copy, which then stays in the CPU cache.
    pub fn share_settings(&self, own: Rc<Settings>) -> Rc<Settings> {
        self.0.settings.get_or_make(own.bytes(), || Ok(own.clone())).unwrap_or(own)
    }

    #[inline(always)]
    pub(crate) fn settings(&self, bytes: &[u8]) -> Result<Rc<Settings>> {
        if let Some(latest) = &*self.0.latest_settings.borrow()
            && latest.bytes() == bytes
        {
            return Ok(latest.clone());
        }
        self.other_settings(bytes)
    }

    fn other_settings(&self, bytes: &[u8]) -> Result<Rc<Settings>> {
        let settings = self.0.settings.get_or_make(bytes, || job::decode(bytes).map(Rc::new))?;
        // That also encodes them, which may pause, and so cannot be left until they are borrowed.
        if settings.bytes().len() <= 4096 {
            self.0.latest_settings.replace(Some(settings.clone()));
        }
        Ok(settings)
    }

    /// The piece that has a digest. If its bytes are given, they are remembered.
    pub(crate) fn piece_named(&self, digest: &[u8], bytes: &[u8]) -> Result<Rc<[u8]>> {
        self.0.pieces.get_or_make(digest, || match bytes {
            [] => Err(SqlError::internal("a piece has been named that this node lacks")),
            _ => Ok(bytes.into()),
        })
    }

    pub(crate) fn serve_sessions(&self, sessions: &Rc<Sessions>) {
        self.0.sessions.replace(Rc::downgrade(sessions));
    }

    /// `None` on a node that takes no connections.
    pub(crate) fn sessions(&self) -> Option<Rc<Sessions>> {
        self.0.sessions.borrow().upgrade()
    }

    #[inline]
    pub fn statistics(&self) -> &Statistics {
        &self.0.statistics
    }

    pub fn sweeps(&self) -> &Sweeps {
        &self.0.sweeps
    }

    pub(crate) fn size_limits(&self) -> &crate::size_limit::SizeLimits {
        &self.0.size_limits
    }

    /// To be held while every partition is read. Also says whether this shard has another such read.
    pub(crate) fn begin_wide_read(&self) -> (Rc<()>, bool) {
        (self.0.wide_reads.clone(), Rc::strong_count(&self.0.wide_reads) > 2)
    }

    pub fn feed_metrics(&self) -> &Cell<FeedMetrics> {
        &self.0.feed_metrics
    }

    #[inline]
    pub(crate) fn pool(&self) -> &Pool {
        &self.0.pool
    }

    pub(crate) fn used_objects(&self) -> &Cache<Rc<UsedObjects>> {
        &self.0.used_objects
    }

    pub(crate) fn amendments(&self) -> &Amendments {
        &self.0.amendments
    }

    pub(crate) fn upgrades(&self) -> &Upgrades {
        &self.0.upgrades
    }

    pub(crate) fn turns(&self) -> &Turns {
        &self.0.turns
    }

    pub(crate) fn term_counts(&self) -> &TermCounts {
        &self.0.term_counts
    }

    pub(crate) fn sequence_blocks(&self) -> &SequenceBlocks {
        &self.0.sequence_blocks
    }
}

/// The distribution hash of an expression over a statement's parameters.
fn hash_of_any(
    expr: &Expr,
    (planned, values): (&Planned, &[Value]),
    context: &Context,
) -> Option<u64> {
    if let &Expr::Variable(slot) = expr
        && let Some(value) = planned.read_argument(values, slot, context)
    {
        return Some(key::distribution_hash(&value));
    }
    let arguments = planned.arguments(values.to_vec(), context).ok()?;
    let context = RefCell::new(context.clone());
    let value = Frame::new(&context, arguments).eval(expr, &[]).ok()?;
    Some(key::distribution_hash(&value))
}

#[cold]
fn halt_with(error: SqlError) -> Halt {
    Halt::Error(job::encode(&Reply::from(error)))
}

impl Engine for SqlEngine {
    fn run(&self, txn: Txn, job: Vec<u8>) -> Task<Result<Vec<u8>, Halt>> {
        let job = match execute::Edits::from_job(job) {
            Ok(edits) => return boxed(|| edits.serve(txn)),
            Err(job) => job,
        };
        // Simulated nodes share a thread, and must not take turns with each other's pieces.
        let group = txn.id() ^ (Rc::as_ptr(&self.0).addr() as u128) << 64;
        let (engine, own) = (self.clone(), txn.clone());
        let job = boxed(|| execute::run_job(engine, own, job));
        boxed(move || async move {
            let mut aborted = None;
            let pause = async |rest| {
                aborted = aborted.or(txn.rest(rest).await.err());
                aborted.map(|_| Interrupt::Canceled)
            };
            let mut result = fiber::run_in_group(group, guard_future_in_group(group, job), pause)
                .await
                .flatten()
                .unwrap_or_else(|failure| Err(halt_with(failure.into())));
            if result.is_ok()
                && crate::commit_room::is_in_question(&txn)
                && let Err(error) = Box::pin(crate::commit_room::check(&txn)).await
            {
                result = Err(halt_with(error));
            }
            aborted.map_or(result, |abort| Err(abort.into()))
        })
    }

    fn class_of(&self, job: &[u8]) -> JobClass {
        let (mut reader, mut script) =
            (shardline_value::codec::Reader(job), job::ScriptJob::default());
        let Some(header) = job::Header::read(&mut reader) else { return JobClass::default() };
        let keys = script.read(reader, Vec::new).into_iter().flat_map(|()| &script.steps);
        let kind = keys.fold(0, |kind, step| match step {
            job::Step::Statement { key, .. } => FxBuildHasher.hash_one((kind, key)),
            _ => kind,
        });
        let has_low_priority = self.settings(header.settings).is_ok_and(|it| it.has_low_priority);
        JobClass { kind, has_low_priority }
    }

    fn refuse_memory(&self, held_bytes: usize) -> Option<Halt> {
        let failure = fiber::Failure::Interrupted(Interrupt::OutOfMemory { held_bytes });
        (held_bytes as isize > fiber::headroom()).then(|| halt_with(failure.into()))
    }

    fn respond(&self, request: &[u8]) -> Vec<u8> {
        let request = self.sessions().zip(job::decode(request).ok());
        // Most are reports, whose failure must not end the node. The asker takes that for silence.
        let response =
            request.and_then(|(sessions, it)| fiber::guard(|| sessions.respond(it)).ok());
        response.unwrap_or_default()
    }

    fn needs_tickets(&self, catalog: &Catalog) -> bool {
        crate::catalog::SchemaRows::need_tickets(&catalog.rows)
    }

    fn topic(&self, event: &[u8]) -> Option<u32> {
        crate::feed::table_of(event).map(|table| table.0)
    }

    fn distribution(&self, catalog: &Catalog, space: Space) -> Option<Distribution> {
        let hash = self.key_hash(catalog, space)?;
        Some(Box::new(move |key| hash.of(key)))
    }

    fn entry_range(
        &self,
        catalog: &Catalog,
        space: Space,
        key: &[u8],
    ) -> Option<(Vec<u8>, Vec<u8>)> {
        let first = self.key_hash(catalog, space)?.first_column_of_entry(key)?;
        Some((first.to_vec(), [first, &[crate::execute::AFTER_ALL]].concat()))
    }

    fn schema_space(&self) -> Option<Space> {
        Some(SCHEMA_SPACE)
    }

    fn spaces(&self, catalog: &Catalog) -> Option<Vec<Space>> {
        let mut spaces = vec![shardline_transaction::FIRST_ENGINE_SPACE];
        Schema::all_tables(&catalog.rows).for_each(|table| spaces.extend(table.spaces()));
        Some(spaces)
    }

    fn counter(&self, row: &[u8], column: u16) -> Option<i128> {
        row::counter(row, column)
    }

    fn add_to_counter(&self, row: &[u8], column: u16, delta: i128) -> Vec<u8> {
        row::add_to_counter(row, column, delta)
    }

    fn amend(&self, row: &[u8], patch: &[u8]) -> Vec<u8> {
        row::amend(row, patch)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::{Context, Poll, Waker};

    use shardline_store::Batch;

    use super::*;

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
