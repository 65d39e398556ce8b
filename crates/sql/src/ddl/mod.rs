//! Changes of schema.
//!
//! Each edits a copy of the schema and installs it, for its own transaction at first. Existing rows
//! are then checked, indexed or moved with ordinary reads and writes, under ordinary locks, and all
//! of it commits or rolls back with the transaction. The commit waits for those who use the tables
//! that it has altered, and for nobody else. Some statements can leave the rows for later; see `online`.

mod abandoned;
mod aggregate;
mod alter;
mod cast;
mod comment;
mod constraint;
mod database;
mod deferral;
mod distribution;
mod domain;
mod drop;
mod exclusion;
mod expiry;
mod extension;
mod generated;
mod grant;
mod index;
mod inherit;
mod like;
mod maintenance;
mod materialized;
mod namespace;
mod object;
mod online;
mod outdated;
mod owner;
mod partition;
mod placement;
mod policy;
mod provenance;
mod publication;
mod query;
mod rename;
mod retype;
mod rewrite;
mod role;
mod routine;
mod sequence;
mod session;
mod table;
mod temporary;
mod trigger;
mod types;
mod view;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

pub use abandoned::drop_abandoned_indexes_for_ever;
pub use distribution::distribute;
pub use materialized::RESTORED;
pub(crate) use online::BackfillKind;
pub use online::{Backfill, BackfillStep, BatchDone};
pub use outdated::{rebuild_outdated_tables, review_old_tables};
use pg_raw_parse::Node;
use pg_raw_parse::raw::{DiscardMode, ObjectType};
pub use sequence::set_sequence;
use shardline_store::Space;
use shardline_transaction::SchemaPriority;
use shardline_value::{Result, SqlError, SqlState};
pub use temporary::{before_commit, without_temporaries};
pub use trigger::{restore_author, restore_key};

use crate::access::Privilege;
use crate::bind::{Binder, Environment, Typed};
use crate::cache::Database;
use crate::catalog::{Definition, Locks, Oid, Returns, Schema, Subject, Table, Trace};
use crate::execute::{Boxed, Flow, Frame, Run, Stop};
use crate::parse::tree::{self, Tree};
use crate::{Severity, Tag, bail, error, refuse};

/// PostgreSQL's limit on the bytes in a name.
const LONGEST_NAME: usize = 63;

/// The parameters or variables that a statement's query may use, and their values.
type Variables<'a> = Option<(&'a Environment, &'a Frame<'a>)>;

/// Runs a statement that has no plan.
pub fn run<'a>(run: &'a Run, text: &'a str, variables: Variables<'a>) -> Boxed<'a, Tag> {
    let statement = async move {
        let (tree, is_alone) = (Tree::parse(text)?, run.script.take_right_to_backfill());
        if let Node::CheckPointStmt(_) = tree.root() {
            // Or it would be logged both here and on its session's node, where it is then run.
            run.go_to_session()?;
        }
        run.audit_definition(text)?;
        match tree.root() {
            Node::DoStmt(block) => return routine::run_block(run, block).await,
            Node::CheckPointStmt(_) => {
                return crate::session::checkpoint::checkpoint(run)
                    .await
                    .map(|()| "CHECKPOINT".into());
            }
            Node::ConstraintsSetStmt(set) => return deferral::set_constraints(run, set).await,
            node => {
                if let Some(tag) = session::run(run, node)? {
                    return Ok(tag.into());
                }
            }
        }
        run.traced(change(run, &tree, (text, variables), is_alone)).await
    };
    let with_names = |stop| match stop {
        Stop::Error(error) => {
            let error = run.database().schema.name_types_in(error);
            if error.code == SqlState::DUPLICATE_COLUMN {
                // The relation that has it is among the statement's reads.
                run.account_for(&error);
            }
            run.rely_on_error(&error, Some(text));
            error.into()
        }
        abort => abort,
    };
    Box::pin(async move {
        let tag = statement.await.map_err(with_names)?;
        run.follow_snapshot_tables().await.map(|()| tag)
    })
}

async fn change(
    run: &Run,
    tree: &Tree,
    (text, variables): (&str, Variables<'_>),
    is_alone: bool,
) -> Flow<Tag> {
    tree::check_options_differ(tree.root())?;
    // Any other reads rows to build or to check something, which must fit the current ones.
    let stores_query = matches!(
        tree.root(),
        Node::CreateTableAsStmt(_) | Node::SelectStmt(_) | Node::RefreshMatViewStmt(_)
    );
    let _current = (!stores_query).then(|| run.txn.suspend_inputs());
    let caller = run.current_role();
    let is_open = is_open_to_caller(run, tree.root());
    let priority = match tree.root() {
        Node::AlterRoleStmt(_)
        | Node::DropRoleStmt(_)
        | Node::GrantStmt(_)
        | Node::GrantRoleStmt(_)
            if run.require_superuser("").is_ok() =>
        {
            SchemaPriority::High
        }
        Node::AlterDefaultPrivilegesStmt(_) | Node::DropOwnedStmt(_)
            if run.require_superuser("").is_err() =>
        {
            SchemaPriority::Least
        }
        _ if is_open => SchemaPriority::Least,
        _ => SchemaPriority::Normal,
    };
    let _elevation = is_open.then(|| run.elevate());
    if !owner::checks_own_rights(tree.root()) {
        run.require_superuser("change the schema")?;
    }
    match tree.root() {
        Node::IndexStmt(create) => abandoned::await_builder(run, create, is_alone).await?,
        Node::AlterTableStmt(alter) => abandoned::await_new_key(run, alter, is_alone).await?,
        _ => {}
    }
    let mut editor = Editor { caller, priority, ..Editor::new(run, text) };
    if may_make_objects(tree.root()) {
        editor.lock_ids().await?;
    }
    if temporary::is_wanted(tree.root())? {
        editor.open_temporary().await?;
    }
    let tag = match tree.root() {
        Node::DiscardStmt(discard) if discard.target != DiscardMode::DISCARD_TEMP => {
            refuse!("{} in a function", text.trim())
        }
        // A pool sends it to sessions that are read-only too.
        Node::DiscardStmt(_) if run.settings().temporary.is_none() => {
            return Ok("DISCARD TEMP".into());
        }
        Node::DiscardStmt(_) => editor.close_temporary().map(|()| "DISCARD TEMP")?,
        Node::SelectStmt(select) => return editor.select_into(select, variables).await,
        Node::ReindexStmt(reindex) => {
            let tag = editor.maintain(tree.root())?;
            if !editor.rebuild_outdated(reindex).await? {
                return Ok(tag.into());
            }
            tag
        }
        Node::VacuumStmt(_) | Node::ClusterStmt(_) => {
            return Ok(editor.maintain(tree.root())?.into());
        }
        node if let Some(tag) = maintenance::about_statistics(node) => return Ok(tag.into()),
        Node::CreateTableAsStmt(create) => {
            return editor.create_table_as(create, variables).await;
        }
        Node::RefreshMatViewStmt(refresh) => return editor.refresh(refresh).await,
        Node::CreateStmt(create) => editor.create_table(create).map(|()| "CREATE TABLE")?,
        Node::IndexStmt(create) => editor.create_index(create).map(|()| "CREATE INDEX")?,
        Node::CreateExtensionStmt(it) => {
            editor.create_extension(it).map(|()| "CREATE EXTENSION")?
        }
        Node::DefineStmt(create) if create.kind == ObjectType::OBJECT_AGGREGATE => {
            editor.create_aggregate(create).map(|()| "CREATE AGGREGATE")?
        }
        Node::CreateCastStmt(create) => editor.create_cast(create).map(|()| "CREATE CAST")?,
        Node::CreateEnumStmt(create) => editor.create_enum(create).map(|()| "CREATE TYPE")?,
        Node::AlterEnumStmt(alter) => editor.alter_enum(alter).map(|()| "ALTER TYPE")?,
        Node::CompositeTypeStmt(create) => {
            editor.create_composite(create).map(|()| "CREATE TYPE")?
        }
        Node::AlterTableStmt(alter) if alter.objtype == ObjectType::OBJECT_TYPE => {
            editor.alter_composite(alter).map(|()| "ALTER TYPE")?
        }
        Node::CreateDomainStmt(create) => editor.create_domain(create).map(|()| "CREATE DOMAIN")?,
        Node::AlterDomainStmt(alter) => {
            editor.alter_domain(alter).await.map(|()| "ALTER DOMAIN")?
        }
        Node::AlterTableStmt(alter) => editor.alter_table(alter).await?,
        Node::RenameStmt(rename) => editor.rename(rename)?,
        Node::AlterObjectSchemaStmt(alter) => editor.set_schema(alter)?,
        Node::CreateSchemaStmt(create) => {
            editor.create_namespace(create).map(|()| "CREATE SCHEMA")?
        }
        Node::AlterOwnerStmt(alter) => editor.alter_owner(alter)?,
        Node::ReassignOwnedStmt(it) => editor.reassign_owned(it).map(|()| "REASSIGN OWNED")?,
        Node::DropOwnedStmt(drop) => editor.drop_owned(drop).map(|()| "DROP OWNED")?,
        Node::AlterDefaultPrivilegesStmt(alter) => {
            editor.alter_default_privileges(alter).map(|()| "ALTER DEFAULT PRIVILEGES")?
        }
        Node::CreatedbStmt(it) => editor.create_database(it).map(|()| "CREATE DATABASE")?,
        Node::DropdbStmt(drop) => editor.drop_database(drop).await.map(|()| "DROP DATABASE")?,
        Node::AlterDatabaseStmt(it) => editor.alter_database(it).map(|()| "ALTER DATABASE")?,
        Node::AlterDatabaseSetStmt(it) => editor.set_for_database(it).map(|()| "ALTER DATABASE")?,
        Node::CreateTrigStmt(create) => editor.create_trigger(create).map(|()| "CREATE TRIGGER")?,
        Node::CreatePolicyStmt(it) => editor.create_policy(it).map(|()| "CREATE POLICY")?,
        Node::AlterPolicyStmt(it) => editor.alter_policy(it).map(|()| "ALTER POLICY")?,
        Node::CreatePublicationStmt(it) => {
            editor.create_publication(it).map(|()| "CREATE PUBLICATION")?
        }
        Node::AlterPublicationStmt(it) => {
            editor.alter_publication(it).map(|()| "ALTER PUBLICATION")?
        }
        Node::ViewStmt(create) => editor.create_view(create).map(|()| "CREATE VIEW")?,
        Node::CreateSeqStmt(create) => {
            editor.create_sequence(create).map(|()| "CREATE SEQUENCE")?
        }
        Node::AlterSeqStmt(alter) => editor.alter_sequence(alter).map(|()| "ALTER SEQUENCE")?,
        Node::CreateFunctionStmt(create) => editor.create_routine(create)?,
        Node::AlterFunctionStmt(alter) => editor.alter_routine(alter)?,
        Node::CreateRoleStmt(create) => editor.create_role(create).map(|()| "CREATE ROLE")?,
        Node::AlterRoleStmt(alter) => editor.alter_role(alter).map(|()| "ALTER ROLE")?,
        Node::AlterRoleSetStmt(alter) => editor.set_for_role(alter).map(|()| "ALTER ROLE")?,
        Node::DropRoleStmt(drop) => editor.drop_roles(drop).map(|()| "DROP ROLE")?,
        Node::GrantStmt(grant) => editor.grant(grant)?,
        Node::GrantRoleStmt(grant) => editor.grant_role(grant)?,
        Node::CommentStmt(comment) => editor.comment(comment).map(|()| "COMMENT")?,
        Node::DropStmt(drop) => editor.drop(drop)?,
        Node::TruncateStmt(truncate) => return editor.truncate(truncate, is_alone).await,
        _ => refuse!("{}", tree::leading_words(text)),
    };
    run.check_writable(tag)?;
    editor.leave_backfill(tree.root(), is_alone).await?;
    editor.finish().await?;
    Ok(tag.into())
}

fn may_make_objects(statement: Node) -> bool {
    use Node::*;
    !matches!(statement, VacuumStmt(_) | ReindexStmt(_) | ClusterStmt(_))
        && !matches!(statement, AlterRoleStmt(_) | AlterRoleSetStmt(_) | DropRoleStmt(_))
        && !matches!(statement, GrantStmt(_) | GrantRoleStmt(_) | CommentStmt(_))
        && !matches!(statement, DropStmt(_) | DiscardStmt(_))
}

/// The few changes to roles that need no superuser.
fn is_open_to_caller(run: &Run, statement: Node) -> bool {
    match statement {
        Node::AlterRoleStmt(alter) => role::sets_own_password(run, alter, run.current_role()),
        Node::AlterRoleSetStmt(alter) => role::is_caller(run, alter.role(), run.current_role()),
        _ => false,
    }
}

/// A schema that is being changed.
struct Editor<'a> {
    run: &'a Run,
    /// The statement, from which expressions are cut.
    text: &'a str,
    /// Whom `CURRENT_USER` stands for.
    caller: Oid,
    priority: SchemaPriority,
    /// The statement says `ONLY`, so partitions are left as they are.
    is_only: bool,
    schema: Schema,
    subjects: RefCell<Vec<Subject>>,
    /// The spaces that have gone out of use since the schema was last installed.
    dropped: Vec<Space>,
    /// What the rows of each table must still be put through.
    pending: BTreeMap<Oid, rewrite::Pending>,
    row_locks: Cell<Option<rewrite::RowLocks>>,
    /// Each table and foreign key that has had the type of a column changed.
    retyped_keys: Vec<(Oid, Oid)>,
}

impl<'a> Editor<'a> {
    fn new(run: &'a Run, text: &'a str) -> Editor<'a> {
        let (dropped, pending, retyped_keys) = Default::default();
        Editor {
            run,
            text,
            caller: run.current_role(),
            priority: SchemaPriority::Normal,
            is_only: false,
            schema: run.database().schema.clone(),
            subjects: RefCell::default(),
            dropped,
            pending,
            row_locks: Cell::default(),
            retyped_keys,
        }
    }

    async fn install(&mut self) -> Flow<()> {
        self.replace_counters().await?;
        self.save().await
    }

    async fn save(&mut self) -> Flow<()> {
        let subjects = self.subjects.take();
        if self.dropped.is_empty() && self.run.database().schema.changes_to(&self.schema).is_empty()
        {
            let locks = Locks::of_change(&self.schema, &self.schema, &[], &subjects)?;
            return self.run.lock_schema(locks, self.priority()).await;
        }
        self.check_expiring_tables()?;
        self.check_lifetimes()?;
        self.check_materialized()?;
        self.follow_row_types()?;
        self.schema.note_last_rights(&self.run.database().schema);
        self.note_departures().await?;
        Box::pin(crate::expiry::end_permits(self.run, &mut self.schema)).await?;

        let dropped = std::mem::take(&mut self.dropped);
        self.run.change_schema(&self.schema, &subjects, &dropped, self.priority()).await
    }

    /// Locks something when the schema is next saved, even if it is as it was.
    fn lock(&self, subject: Subject) {
        self.subjects.borrow_mut().push(subject);
    }

    fn priority(&self) -> SchemaPriority {
        // No outcome depends on it.
        let _apart = Trace::open();
        let mut owned =
            self.schema.access.owners.iter().filter(|(_, owner)| **owner == self.caller);
        if self.schema.access.is_superuser(self.caller) {
            self.priority.max(SchemaPriority::Normal)
        } else if self.relies_without_rights() {
            SchemaPriority::Least
        } else if owned.any(|(&id, _)| !self.schema.is_temporary(id)) {
            self.priority
        } else {
            self.priority.min(SchemaPriority::Low)
        }
    }

    /// Anyone may define a view of a table, but must not keep its owner from changing it that way.
    fn relies_without_rights(&self) -> bool {
        let (schema, before) = (&self.schema, self.run.database());
        let is_barred = |id: Oid| {
            let mut privileges = schema.grant_kind(id).privileges().iter();
            (schema.relation_name(id).is_some() || schema.routines.contains_key(&id))
                && before.schema.contains(id)
                && !self.acts_for(schema.owner_of(id))
                && privileges.all(|&privilege| !self.run.may(id, privilege))
        };
        let mut edges = schema.dependencies().into_iter();
        edges.any(|it| schema.owner_of(it.dependent.oid()) == self.caller && is_barred(it.on.oid()))
    }

    /// Must come before any new OID or space.
    async fn lock_ids(&mut self) -> Flow<()> {
        if self.schema.locked_range.is_none() {
            self.schema.locked_range = Some(self.run.lock_id_range(self.priority()).await?);
        }
        Ok(())
    }

    /// Takes up what users' code may have done to the schema since it was installed.
    fn reload(&mut self) {
        let locked_range = self.schema.locked_range;
        self.schema = self.run.database().schema.clone();
        self.schema.locked_range = locked_range;
    }

    /// A routine that returns a table's rows returns them as they are now.
    fn follow_row_types(&mut self) -> Result<()> {
        let mut routines = std::mem::take(&mut self.schema.routines);
        for routine in routines.values_mut() {
            if let Some(relation) = routine.returns_rows_of {
                routine.returns = Returns::Row(self.schema.row_type(relation)?);
            }
        }
        self.schema.routines = routines;
        Ok(())
    }

    /// Binds an expression for keeping, over the columns of `table` if there is one.
    fn define<T>(
        &self,
        text: &str,
        table: Option<&Table>,
        clause: &'static str,
        coerce: impl FnOnce(&mut Binder, Typed) -> Result<T>,
    ) -> Result<(Definition, T)> {
        let database = Database::draft(&self.schema);
        let context = &*self.run.context();
        let mut is_corrected = false;
        let (mut definition, bound) = Binder::new(&database, Vec::new()).define_expression(
            text,
            context,
            (table, clause),
            |binder, value| {
                is_corrected = value.expr.has_corrected_function();
                coerce(binder, value)
            },
        )?;
        if is_corrected
            && [crate::bind::INDEX_EXPRESSION, crate::bind::GENERATION, crate::bind::PARTITION_KEY]
                .contains(&clause)
        {
            definition.mark_corrected();
        }
        self.require_hidden_calls(&definition).map(|()| (definition, bound))
    }

    /// The rows that are there may be put through a new definition at once.
    fn require_hidden_calls(&self, definition: &Definition) -> Result<()> {
        let calls = self.schema.hidden_calls(definition).into_iter();
        calls.filter(|_| !self.run.is_restoring()).try_for_each(|(definer, id)| {
            self.run.require_of(definer.unwrap_or(self.caller), &[(id, Privilege::Execute)])
        })
    }

    fn table(&mut self, id: Oid) -> &mut Table {
        self.schema.tables.get_mut(&id).expect("the table was found by its name")
    }

    /// Raises an error, or only mentions it if `IF EXISTS` or `IF NOT EXISTS` excuses it.
    fn object(&self, error: SqlError, is_excused: bool) -> Result<()> {
        let is_duplicate = error.message.ends_with("already exists");
        let is_missing =
            ["does not exist", "is not an identity column", "is not a stored generated column"]
                .iter()
                .any(|end| error.message.ends_with(end));
        if !is_excused || !(is_duplicate || is_missing) {
            return Err(error);
        }
        shardline_fiber::step(self.text.len());
        // A column's relation has been found, and so is relied on already.
        if !error.message.starts_with("column ") {
            self.run.rely_on_name_in(&error, Some(self.text));
        }
        let code = if is_duplicate { error.code } else { SqlState::SUCCESSFUL_COMPLETION };
        self.run
            .notify(Severity::Notice, SqlError::new(code, format!("{}, skipping", error.message)))
    }

    /// Whether a new table or view can have this name, which its row type will have too.
    fn is_free(&self, namespace: Oid, name: &str, is_excused: bool) -> Result<bool> {
        let is_free = self.is_free_of_relations(namespace, name, is_excused)?;
        if is_free {
            self.check_type_name(namespace, name)?;
        }
        Ok(is_free)
    }

    /// The same for an index or a sequence. They have no row type, so a type may share their name.
    fn is_free_of_relations(&self, namespace: Oid, name: &str, is_excused: bool) -> Result<bool> {
        let Some(existing) = self.schema.relation_in(namespace, name) else { return Ok(true) };
        // A definer would go on to take its caller's table for its own.
        if self.run.database().schema.is_untrusted(existing) {
            bail!(INSUFFICIENT_PRIVILEGE, "temporary relation \"{name}\" belongs to another role");
        }
        self.object(error!(DUPLICATE_TABLE, "relation \"{name}\" already exists"), is_excused)?;
        Ok(false)
    }

    /// Makes up a name for something of a table's, as PostgreSQL does: `wallets_balance_check`.
    fn name_for(&self, table: &Table, columns: &[usize], suffix: &str) -> String {
        let columns = columns.iter().map(|&column| &table.columns[column]);
        let parts = columns.filter(|column| !column.is_condition());
        let parts = parts.map(|column| &*column.name).collect::<Vec<_>>().join("_");
        let mut names = (0..).map(|attempt| match attempt {
            0 => joined_name(&table.name, &parts, suffix),
            _ => joined_name(&table.name, &parts, &format!("{suffix}{attempt}")),
        });
        let is_unused = |name: &String| {
            count_item();
            let has_it = |it: &&Table| it.namespace == table.namespace && it.has_constraint(name);
            let neighbour = || Some(self.schema.tables.values().find(has_it)?.id);
            let user = self.schema.relation_in(table.namespace, name).or_else(neighbour);
            self.subjects.borrow_mut().extend(user.map(Subject::Object));
            user.is_none()
        };
        names.find(is_unused).unwrap_or_default()
    }
}

/// Counts one item of a statement's lists. Most have the schema searched, so a long list must pause.
fn count_item() {
    shardline_fiber::step(256);
}

/// Shortens the longer of the first two parts until the whole fits.
fn joined_name(table: &str, columns: &str, suffix: &str) -> String {
    let room = LONGEST_NAME - suffix.len() - 1 - usize::from(!columns.is_empty());
    let first = table.len().min(room.div_ceil(2).max(room.saturating_sub(columns.len())));
    let second = columns.len().min(room - first);
    let parts = [
        &table[..table.floor_char_boundary(first)],
        &columns[..columns.floor_char_boundary(second)],
        suffix,
    ];
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("_")
}
