//! One version of the schema, with all that a node has worked out from it.
//!
//! Nothing in it is ever invalidated. A change of schema makes a new `Database`, which starts empty.
//! Sessions to which names mean something else each get a copy, with plans of its own.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::{FxHashMap, FxHashSet};
use shardline_fiber::{self as fiber, FiberId};
use shardline_value::{DateOrder, Result, SqlError, Type};

use super::Relation;
use crate::access::{AUDITOR, Need, Obsolete, PUBLIC, Privilege, Rights, Role};
use crate::bind::{self, Planned};
use crate::cache::{self, Cache, Memo};
use crate::catalog::{DEFAULT_SEARCH_PATH, FunctionId, Oid, Schema, Scope, Stamp, Table, Trace};
use crate::code::Code;
use crate::plan::{Piece, Row, RowPlan, Write};
use crate::plpgsql::Function;
use crate::settings::Settings;
use crate::{bail, codec, parse};

/// How long a chain of functions may be while each waits for the next to be compiled. The rest
/// are compiled when they are called.
const DEEPEST_COMPILATION: usize = 100;

type Compilation = (Option<FiberId>, FunctionId);

/// Each has a copy of the schema, so there may not be one for every tenant of an application.
const MOST_SCOPES: usize = 256;

pub type CompiledPiece = Rc<(Piece, Option<Code>)>;

pub struct Database {
    /// No other in the process has had the same, not even one for another scope.
    pub number: u64,
    pub stamp: Stamp,
    pub schema: Schema,
    /// About what a copy of the schema takes.
    pub schema_bytes: usize,
    pub max_size: Option<u64>,
    scope: Scope,
    is_same_for_all_roles: bool,
    other_scopes: Memo<Scope, Rc<Database>>,
    /// Those of them that differ from the default only in their role, for a quicker look-up.
    role_scopes: RefCell<FxHashMap<Oid, Weak<Database>>>,
    /// Shared by all scopes, as are `row_plans`, `compiling` and `audited`.
    relations: Rc<RefCell<FxHashMap<Oid, Rc<Relation>>>>,
    row_plans: Rc<RefCell<FxHashMap<Oid, Rc<RowPlan>>>>,
    functions: Memo<FunctionId, Rc<Function>>,
    /// Who is compiling what. One that has been set aside is nothing to the others.
    compiling: Rc<RefCell<Vec<Compilation>>>,
    statements: Cache<Rc<Planned>>,
    /// See [`Database::plan_for_key`].
    key_statements: Cache<Rc<Planned>>,
    pieces: Cache<CompiledPiece>,
    /// By their digests.
    named_pieces: Cache<CompiledPiece>,
    rights: RefCell<FxHashMap<Oid, Rc<Rights>>>,
    audited: Rc<std::cell::OnceCell<FxHashSet<Need>>>,
    /// See [`Database::may_use_rows`].
    row_users: RefCell<FxHashMap<Oid, bool>>,
    /// See [`Database::may_write`].
    writers: RefCell<FxHashMap<Oid, bool>>,
    system_rows: Memo<Oid, Rc<[Row]>>,
    lent_paths: Memo<(Oid, Oid), Rc<str>>,
    /// See [`Database::redefined_since`].
    redefinitions: Memo<u64, Rc<BTreeSet<u32>>>,
    /// Empty, unless it is a snapshot's.
    pub obsolete: Rc<Obsolete>,
    with_later_rights: Following,
    with_later_audit: Following,
}

/// What a database was last made into for a later schema, if that made a difference, and for which.
type Following = RefCell<Option<(Stamp, Option<Rc<Database>>)>>;

impl Database {
    pub fn new(stamp: Stamp, schema: Schema, schema_bytes: usize) -> Database {
        let (relations, functions, compiling, statements, pieces, rights) = Default::default();
        let (scope, other_scopes) = Default::default();
        let is_same_for_all_roles = schema.is_same_for_all_roles();
        static MADE: AtomicU64 = AtomicU64::new(1);
        Database {
            number: MADE.fetch_add(1, Relaxed),
            stamp,
            max_size: schema.access.max_size(schema.database),
            schema,
            schema_bytes,
            scope,
            is_same_for_all_roles,
            other_scopes,
            role_scopes: RefCell::default(),
            relations,
            row_plans: Rc::default(),
            functions,
            compiling,
            statements,
            pieces,
            key_statements: Cache::default(),
            named_pieces: Cache::default(),
            rights,
            audited: Default::default(),
            obsolete: Rc::default(),
            row_users: RefCell::default(),
            writers: RefCell::default(),
            system_rows: Memo::default(),
            lent_paths: Memo::default(),
            redefinitions: Memo::default(),
            with_later_rights: RefCell::default(),
            with_later_audit: RefCell::default(),
        }
    }

    /// A use of no certain kind is, if any use of the same object is.
    #[inline]
    pub fn is_audited(&self, need: Need) -> bool {
        self.audited.get_or_init(|| self.audited_uses()).contains(&(need.0, need.1.whole()))
    }

    /// For work that uses these tables, and any views and functions.
    pub fn may_audit_use_of(&self, tables: &[Oid]) -> bool {
        let mut objects = self.audited.get_or_init(|| self.audited_uses()).iter().map(|it| &it.0);
        objects.any(|it| {
            tables.contains(it) || !self.schema.tables.contains_key(it) && self.schema.contains(*it)
        })
    }

    #[cold]
    fn audited_uses(&self) -> FxHashSet<Need> {
        let (schema, mut uses) = (&self.schema, FxHashSet::default());
        let mut roles = schema.access.inherited_by(AUDITOR);
        roles.remove(PUBLIC);
        for grant in schema.access.grants.iter().filter(|it| roles.contains(it.role.as_str())) {
            let mut kinds = vec![
                grant.privilege.whole(),
                Privilege::Nothing,
                Privilege::AnyChange,
                Privilege::AnyWrite,
            ];
            kinds.extend((grant.privilege == Privilege::Delete).then_some(Privilege::Truncate));
            // A table's rows can also be reached by the names of its partitions and its ancestors.
            let objects = schema.tables.get(&grant.object).map_or(vec![grant.object], |table| {
                schema.ancestry(table).map(|it| it.id).chain(schema.family(table.id)).collect()
            });
            uses.extend(objects.iter().flat_map(|&it| kinds.iter().map(move |&kind| (it, kind))));
        }
        uses
    }

    /// What stands for a view's own needs among those of a statement that uses it.
    pub(crate) fn audited_among(&self, needs: &[Need]) -> Vec<Need> {
        needs
            .iter()
            .filter(|&&need| self.is_audited(need))
            .map(|need| (need.0, Privilege::Nothing))
            .collect()
    }

    /// As it looks in a session, to its own role or to one that it is `acting` as.
    #[inline(always)]
    pub fn seen_by(self: &Rc<Self>, acting: Option<Oid>, settings: &Settings) -> Rc<Database> {
        let (search_path, temporary) = (&settings.search_path, settings.temporary);
        let is_plain = search_path.is_none()
            && temporary.is_none()
            && !settings.is_replica
            && settings.date_order == DateOrder::Mdy;
        if is_plain && self.is_same_for_all_roles {
            self.clone()
        } else if is_plain && !settings.refuses_policies {
            self.seen_by_role(acting.unwrap_or(settings.role().id), settings)
        } else {
            self.seen_in_scope(acting, settings)
        }
    }

    fn seen_by_role(self: &Rc<Self>, role: Oid, settings: &Settings) -> Rc<Database> {
        let known = self.role_scopes.borrow().get(&role).and_then(Weak::upgrade);
        known.unwrap_or_else(|| {
            let database = self.seen_in_scope(Some(role), settings);
            let mut all = self.role_scopes.borrow_mut();
            all.retain(|_, it| it.strong_count() > 0);
            all.insert(role, Rc::downgrade(&database));
            database
        })
    }

    /// `None` for a draft, which serves any session.
    pub fn date_order(&self) -> Option<DateOrder> {
        let order = if self.scope.is_day_first { DateOrder::Dmy } else { DateOrder::Mdy };
        (self.stamp != Stamp::default()).then_some(order)
    }

    fn seen_in_scope(self: &Rc<Self>, acting: Option<Oid>, settings: &Settings) -> Rc<Database> {
        self.in_other_scope(Scope::new(acting, settings)).unwrap_or_else(|| self.clone())
    }

    /// `None` if that is its own scope.
    fn in_other_scope(&self, mut scope: Scope) -> Option<Rc<Database>> {
        // What a definer makes of a search path depends on who has chosen it.
        if self.is_same_for_all_roles && scope.search_path.is_none() {
            scope.role = self.scope.role;
        }
        if scope == self.scope {
            return None;
        } else if let Some(known) = self.other_scopes.get(&scope) {
            return Some(known);
        }
        let database = Rc::new(Database {
            scope: scope.clone(),
            relations: self.relations.clone(),
            row_plans: self.row_plans.clone(),
            compiling: self.compiling.clone(),
            audited: self.audited.clone(),
            obsolete: self.obsolete.clone(),
            is_same_for_all_roles: self.is_same_for_all_roles,
            ..Database::new(self.stamp, self.schema.clone().in_scope(&scope), self.schema_bytes)
        });
        self.other_scopes.shrink_to(MOST_SCOPES - 1);
        let bytes = self.schema_bytes + scope.search_path.as_ref().map_or(0, |path| path.len());
        Some(self.other_scopes.keep(scope, database, bytes))
    }

    /// The same objects, with the roles and grants of a later schema.
    pub fn with_rights_of(self: &Rc<Self>, later: &Database) -> Rc<Database> {
        self.following(later, &self.with_later_rights, || {
            let obsolete = self.schema.obsolete_in(&later.schema);
            (self.schema.with_rights_of(&later.schema, &obsolete), obsolete)
        })
    }

    /// The same objects and grants, but what a later schema audits is audited too.
    pub fn with_audit_of(self: &Rc<Self>, later: &Database) -> Rc<Database> {
        self.following(later, &self.with_later_audit, Default::default)
    }

    fn following(
        self: &Rc<Self>,
        later: &Database,
        known: &Following,
        changed: impl FnOnce() -> (Option<Schema>, Obsolete),
    ) -> Rc<Database> {
        if known.borrow().as_ref().is_none_or(|it| it.0 != later.stamp) {
            let mut audited = self.audited_uses();
            let own = audited.len();
            audited.extend(later.audited_uses());
            // A table may have come to be audited before it was dropped.
            if later.schema.access.roles.contains_key(AUDITOR) {
                let dropped = self.schema.tables.keys().filter(|&&id| !later.schema.contains(id));
                audited.extend(
                    dropped.flat_map(|&id| [(id, Privilege::Select), (id, Privilege::Nothing)]),
                );
            }
            let (schema, obsolete) = changed();
            let schema = schema.or_else(|| (audited.len() > own).then(|| self.schema.clone()));
            let database = schema.map(|schema| Database {
                audited: Rc::new(audited.into()),
                is_same_for_all_roles: schema.is_same_for_all_roles()
                    && !obsolete.depends_on_role(),
                obsolete: obsolete.into(),
                ..Database::new(self.stamp, schema, self.schema_bytes)
            });
            known.replace(Some((later.stamp, database.map(Rc::new))));
        }
        let changed = known.borrow().as_ref().and_then(|it| it.1.clone());
        changed.unwrap_or_else(|| self.clone())
    }

    /// [`Schema::redefined_by`], which every open transaction asks for after a change.
    pub fn redefined_since(&self, earlier: &Database) -> Rc<BTreeSet<u32>> {
        let key = earlier.stamp.0;
        let _claim = cache::claim(&self.redefinitions, key);
        self.redefinitions.get(&key).unwrap_or_else(|| {
            let (numbers, bytes) = fiber::weigh(|| earlier.schema.redefined_by(&self.schema));
            self.redefinitions.keep(key, Rc::new(numbers), bytes)
        })
    }

    /// For trying definitions against a schema that has not been saved.
    pub fn draft(schema: &Schema) -> Database {
        Database::new(Stamp::default(), schema.clone(), 0)
    }

    /// The same, for compiling functions as the session that `like` is for would.
    pub fn draft_for(schema: &Schema, like: &Database) -> Database {
        Database { scope: like.scope.clone(), ..Database::draft(schema) }
    }

    /// Plans the statement that a job names.
    pub fn plan(&self, key: &[u8]) -> Result<Rc<Planned>> {
        self.statements.get_or_make(key, || {
            let (text, types): (&str, Vec<Type>) = codec::decode(key)?;
            Ok(Rc::new(bind::plan_statement(self, text, types, Vec::new())?))
        })
    }

    pub fn plan_text(&self, text: &str, types: &[Type]) -> Result<Rc<Planned>> {
        self.plan(&parse::statement_key(text, types))
    }

    /// Plans a foreign key's check or action on its `child` table, whose policies do not apply.
    pub fn plan_for_key(&self, child: Oid, text: &str, types: &[Type]) -> Result<Rc<Planned>> {
        self.key_statements.get_or_make(&parse::statement_key(text, types), || {
            Ok(Rc::new(bind::plan_for_key(self, child, text, types.to_vec())?))
        })
    }

    /// Plans a statement that may have more parameters than are declared.
    pub fn plan_with_inference(&self, text: &str, declared: &[Type]) -> Result<Rc<Planned>> {
        let mut types = declared.to_vec();
        types.resize(bind::count_parameters(text).max(declared.len()), Type::UNKNOWN);
        self.plan_text(text, &types)
    }

    pub fn piece(&self, bytes: &[u8]) -> Result<CompiledPiece> {
        self.pieces.get_or_make(bytes, || self.compile_piece(bytes))
    }

    pub fn named_piece(
        &self,
        digest: &[u8],
        bytes: impl FnOnce() -> Result<Rc<[u8]>>,
    ) -> Result<CompiledPiece> {
        self.named_pieces.get_or_make(digest, || self.compile_piece(&bytes()?))
    }

    fn compile_piece(&self, bytes: &[u8]) -> Result<CompiledPiece> {
        let piece: Piece = codec::decode(bytes)?;
        let code = Code::of_piece(self, &piece.plan, &piece.needs);
        Ok(Rc::new((piece, code)))
    }

    pub fn rights(&self, role: Oid) -> Rc<Rights> {
        let mut known = self.rights.borrow_mut();
        known
            .entry(role)
            .or_insert_with(|| Rc::new(self.schema.rights_without(role, &self.obsolete)))
            .clone()
    }

    /// A snapshot may be refused only because it is old, and is then told to try again.
    #[inline]
    pub fn require(&self, role: Oid, needs: &[Need]) -> Result<()> {
        self.rights(role).require(&self.schema, needs).map_err(|error| {
            let superseded = needs.iter().find(|it| self.obsolete.superseded.contains(&it.0));
            superseded.map_or(error, |it| self.schema.obsolete(it.0))
        })
    }

    /// Whether a role may come at any rows besides those of catalogs and temporary tables.
    pub fn may_use_rows(&self, role: Oid) -> bool {
        let schema = &self.schema;
        let is_of_use = |&(id, privilege): &(Oid, Privilege)| {
            (privilege == Privilege::Create
                || schema.tables.contains_key(&id)
                || schema.views.contains_key(&id)
                || schema.routines.get(&id).is_some_and(|it| it.is_definer))
                && !schema.is_temporary(id)
        };
        *self.row_users.borrow_mut().entry(role).or_insert_with(|| {
            let Rights::Granted(held) = &*self.rights(role) else { return true };
            schema.access.may_replicate(role)
                || schema.access.role(role).is_some_and(|(_, it)| !it.member_of.is_empty())
                || held.iter().any(is_of_use)
        })
    }

    /// Whether a user may change anything that lasts, as any role that it can take on or through a
    /// `SECURITY DEFINER` function.
    pub fn may_write(&self, user: Oid) -> bool {
        let (schema, access) = (&self.schema, &self.schema.access);
        let lets_write = |&(id, privilege): &(Oid, Privilege)| match privilege.whole() {
            Privilege::Select
            | Privilege::Connect
            | Privilege::Temporary
            | Privilege::Nothing
            | Privilege::Identity => false,
            Privilege::Usage => schema.sequences.contains_key(&id),
            Privilege::Execute => schema.routines.get(&id).is_some_and(|it| it.is_definer),
            _ => !schema.is_temporary(id),
        };
        let writes = |role: &Role| {
            let Rights::Granted(held) = &*self.rights(role.id) else { return true };
            let owns = |(&id, &owner): (&Oid, &Oid)| {
                owner == role.id
                    && !schema.is_temporary(id)
                    && !schema.temporaries.contains_key(&id)
            };
            role.creates_roles
                || access.may_replicate(role.id)
                || held.iter().any(lets_write)
                || access.owners.iter().any(owns)
        };
        *self.writers.borrow_mut().entry(user).or_insert_with(|| {
            let groups = access.role(user).into_iter().flat_map(|(name, _)| access.groups_of(name));
            groups.filter_map(|name| access.roles.get(name)).any(writes)
        })
    }

    /// See [`Schema::lend_path`]. The caller is the role of this scope.
    pub fn lend_path(&self, owner: Oid, home: Oid) -> Rc<str> {
        self.lent_paths.get(&(owner, home)).unwrap_or_else(|| {
            let Scope { search_path, role, .. } = &self.scope;
            let path = self.schema.lend_path(search_path.as_deref(), *role, owner, home);
            self.lent_paths.keep((owner, home), path.as_str().into(), path.len())
        })
    }

    /// The functions in a table's indexes and generated columns are never called, but only inlined. So
    /// its owner must have the right to them whenever rows are written.
    pub fn require_inlined(&self, table: &Table) -> Result<()> {
        // The rows that a restore loads were written while those rights were there.
        let mut calls = self.inlined_in(table).into_iter().filter(|_| !self.schema.is_restoring);
        calls.try_for_each(|(role, id)| {
            self.rights(role).require(&self.schema, &[(id, Privilege::Execute)])
        })
    }

    /// Those functions, each after the role that needs the right to it.
    pub fn inlined_in(&self, table: &Table) -> Vec<(Oid, Oid)> {
        let calls = table.derivations().flat_map(|it| self.schema.hidden_calls(it));
        let owner =
            |id| self.schema.routines.contains_key(&id).then(|| self.schema.owner_of(table.id));
        calls.filter_map(|(definer, id)| Some((definer.or(owner(id))?, id))).collect()
    }

    /// The rows of a system table that depends on nothing but the schema.
    pub fn system_rows(&self, table: Oid, make: impl FnOnce(&Schema) -> Rc<[Row]>) -> Rc<[Row]> {
        if let Some(rows) = self.system_rows.get(&table) {
            return rows;
        }
        let (rows, bytes) = fiber::weigh(|| make(&self.schema));
        self.system_rows.keep(table, rows, bytes)
    }

    pub fn relation(&self, table: Oid) -> Result<Rc<Relation>> {
        if let Some(relation) = self.relations.borrow().get(&table) {
            return Ok(relation.clone());
        }
        let _claim = cache::claim(&*self.relations, table);
        if let Some(relation) = self.relations.borrow().get(&table) {
            return Ok(relation.clone());
        }
        // All that it reads is a dependency of the table.
        let _apart = Trace::open();
        let definition = self.schema.tables.get(&table).ok_or_else(|| unknown(table))?;
        let relation = Rc::new(Relation::new(self, definition)?);
        Ok(self.relations.borrow_mut().entry(table).or_insert(relation).clone())
    }

    pub fn row_plan(&self, table: Oid) -> Result<Rc<RowPlan>> {
        if let Some(plan) = self.row_plans.borrow().get(&table) {
            return Ok(plan.clone());
        }
        let plan = Rc::new(RowPlan::new(self, self.relation(table)?));
        Ok(self.row_plans.borrow_mut().entry(table).or_insert(plan).clone())
    }

    /// That of a write's table, with the checks of the policies that the write is under.
    #[inline]
    pub fn row_plan_of(&self, write: &Write) -> Result<Rc<RowPlan>> {
        Ok(self.row_plan(write.table)?.under_policies_of(write))
    }

    /// A routine, or the function of a trigger.
    /// Fails if it is asked for while it is being compiled, which is how recursion shows.
    pub fn function(&self, routine: impl Into<FunctionId>) -> Result<Rc<Function>> {
        let routine = routine.into();
        if let Some(function) = self.functions.get(&routine) {
            return Ok(function);
        }
        let _claim = cache::claim(&self.functions, routine);
        if let Some(function) = self.functions.get(&routine) {
            return Ok(function);
        }
        // Each of its statements is relied on when it runs.
        let _apart = Trace::open();
        let trigger = self.schema.triggers.get(&routine.id);
        let definition = self.schema.routine(trigger.map_or(routine, |it| it.routine.into()));
        let mut definition = definition.ok_or_else(|| unknown(routine.id))?;
        if definition.is_definer && definition.settings.iter().all(|it| it.0 != "search_path") {
            let path = self.lend_path(self.schema.owner_of(definition.id), definition.namespace);
            definition.to_mut().settings.push(("search_path".into(), path.to_string()));
        }
        let definition = &*definition;
        // Its body sees what its own `SET search_path` and `SECURITY DEFINER` make it see.
        let mut scope = self.scope.clone();
        if let Some((_, path)) = definition.settings.iter().find(|(name, _)| name == "search_path")
        {
            scope.search_path = (path != DEFAULT_SEARCH_PATH).then(|| path.as_str().into());
        }
        if let Some((_, role)) =
            definition.settings.iter().find(|it| it.0 == "session_replication_role")
        {
            scope.is_replica = role.eq_ignore_ascii_case("replica");
        }
        for (name, value) in &definition.settings {
            match (name.to_ascii_lowercase().as_str(), value.as_str()) {
                ("datestyle", "ISO, DMY") => scope.is_day_first = true,
                ("datestyle", "ISO, MDY") => scope.is_day_first = false,
                ("row_security", value) => scope.refuses_policies = value == "off",
                _ => {}
            }
            if let ("role" | "session_authorization", Some(role)) =
                (name.as_str(), self.schema.access.roles.get(value))
            {
                scope.role = role.id;
            }
        }
        if definition.is_definer {
            scope.role = self.schema.owner_of(definition.id);
            let can_be_steered = scope.temporary.is_some() || scope.search_path.is_some();
            scope.borrowed = can_be_steered.then_some(scope.role);
        }
        if let Some(database) = self.in_other_scope(scope) {
            // The other scope may forget it first.
            let (function, bytes) = fiber::weigh(|| database.function(routine));
            return Ok(self.functions.keep(routine, function?, bytes));
        }
        let mine = (fiber::current(), routine);
        let chain = self.compiling.borrow().iter().filter(|(whose, _)| *whose == mine.0).count();
        if chain >= DEEPEST_COMPILATION || self.compiling.borrow().contains(&mine) {
            bail!(STATEMENT_TOO_COMPLEX, "functions are nested too deeply");
        }
        self.compiling.borrow_mut().push(mine);
        scopeguard::defer!(self.compiling.borrow_mut().retain(|entry| *entry != mine));
        let (function, bytes) = fiber::weigh(|| match trigger {
            Some(trigger) => Function::compile_trigger(self, definition, trigger),
            None => Function::compile(self, definition),
        });
        Ok(self.functions.keep(routine, Rc::new(function?), bytes))
    }
}

fn unknown(object: Oid) -> SqlError {
    crate::error!(UNDEFINED_OBJECT, "object {} has been dropped", object.0)
}
