//! `shardline_dump`: the SQL that makes this schema again, for `shardline backup`.
//!
//! Its rows come in the order in which a restore needs them, and `step` says what each one is:
//!
//! - `before`: a statement to run while the tables are empty;
//! - `rows`: the name of a table, with the `columns` to copy, and any `partitions` to read it by;
//! - `after`: a statement to run once the rows are in;
//! - `database`: the name of another database, which has a dump of its own;
//! - `ask`: a query for such a statement, since only a sequence's counter knows where it stands.
//!
//! A restore puts off the privileges on tables, and then the validations, until the policies and the
//! triggers are there.
//!
//! Each object is made after those that it depends on. Defaults and the bodies of functions
//! may name anything, so they are added last. All is for an empty search path, on which no role's
//! function can stand in for a built-in one.

mod objects;
mod policies;
mod publications;

use std::collections::{BTreeMap, BTreeSet};

use shardline_value::{Context, Value, quote_identifier as name, quote_literal as literal};

pub use self::objects::needs_itself;
use super::definition::{self, Constraint, constraints};
use super::table::{Record, record};
use crate::access::{
    DATABASE_ID, GrantKind, MAINTENANCE_DATABASE_ID, PUBLIC, Privilege, Role, SUPERUSER,
    SUPERUSER_ID, is_predefined,
};
use crate::bind::{Binder, EXPIRY};
use crate::cache::Database;
use crate::catalog::{
    Attribute, Check, Definition, Identity, KeyEnd, Language, Oid, Routine, Schema, SearchPath,
    Sequence, Support, Table, Trigger, TriggerState, TypeBody, UserType, names_in,
};
use crate::execute::{Flow, Run};
use crate::{bind, ddl};

/// The expiry of the `held` tables comes back paused.
pub fn rows(run: &Run, held: &[Oid]) -> Vec<Record> {
    // With no search path, every name is printed with its namespace.
    let mut schema = ddl::without_temporaries(run).with_path(SearchPath::of_backup());
    schema.is_restoring = run.is_restoring();
    let stand_ins = schema.add_stand_ins_for_roles();
    disable_misread_views(&run.database(), &mut schema);
    let (validations, schema) = (put_off_constraints(&mut schema), &schema);
    let row = |step: &str, sql: String| record! { step: step, sql: sql };
    let (statements, order) = before(schema, &stand_ins);
    let mut rows: Vec<_> = statements.into_iter().map(|sql| row("before", sql)).collect();
    let loans = rights_for_loading(schema);
    rows.extend(
        loans.iter().map(|(right, role)| row("before", format!("GRANT {right} TO {role}"))),
    );
    let is_routed_anew = |table: &&Table| {
        schema.is_routed_by_oids(table)
            || bind::has_outdated_key(&run.database(), table).unwrap_or(false)
    };
    let is_saved = |table: &&Table| match &table.materialized {
        Some(view) => view.is_populated && schema.is_restoring,
        None => match schema.ancestry(table).filter(is_routed_anew).last() {
            // Its rows may belong in other partitions after a restore.
            Some(top) => top.id == table.id,
            None => table.partitioning.is_none(),
        },
    };
    let mut saved = Vec::from_iter(schema.tables.values().filter(is_saved));
    // Views come last and by name, because a restore makes them in another order.
    saved.sort_by_cached_key(|it| it.materialized.as_ref().map(|_| schema.show(it.id)));
    for table in saved {
        let is_leaf = table.partitioning.is_none();
        let partitions =
            (is_leaf && !table.is_reference()).then(|| run.partitions().count() as i64);
        let stored = table.visible_columns().filter(|(_, column)| !column.is_generated());
        let mut derived =
            if schema.is_restoring && is_leaf { table.saved_derivations() } else { Vec::new() };
        // A restore would trust these, so it must work them out anew.
        derived.retain(|it| {
            !run.database().relation(table.id).is_ok_and(|own| own.may_be_stale(it.0))
        });
        let columns = list(stored.map(|it| &*it.1.name).chain(derived.iter().map(|it| &*it.1)));
        rows.push(record! { step: "rows", sql: schema.show(table.id), partitions: partitions, columns: columns });
    }
    rows.extend(
        loans.iter().map(|(right, role)| row("after", format!("REVOKE {right} FROM {role}"))),
    );
    for (own, _) in objects::homes_for_strays(schema) {
        let removal = format!("IF NOT EXISTS (SELECT FROM {own}) THEN DROP TABLE {own}; END IF");
        rows.push(row("after", attempt(&removal, "undefined_table")));
    }
    // A parent's constraint takes over those of its partitions that are like it.
    let mut tables = Vec::from_iter(schema.tables.values());
    tables.sort_by_key(|table| std::cmp::Reverse(schema.ancestry(table).count()));
    let mut keys = Vec::new();
    for table in tables {
        let checks = table.checks.iter().filter(|check| !check.is_valid);
        let checks = checks.flat_map(|check| objects::add_check(schema, table, check));
        rows.extend(checks.map(|sql| row("after", sql)));
        keys.extend(table.foreign_keys.iter().map(|key| (table, key)));
    }
    // The oldest key acts first, so they keep their order. A copy still comes before its original.
    keys.sort_by_key(|(_, key)| {
        let originals = std::iter::successors(Some(key.id), |id| schema.inherited.get(id).copied());
        originals.map(|id| schema.key_age(id)).min()
    });
    for (table, key) in keys {
        rows.push(row("after", add_constraint(schema, table, Constraint::Foreign(key))));
    }
    rows.extend(domain_constraints(schema).into_iter().map(|sql| row("after", sql)));
    rows.extend(comments(schema, true).into_iter().map(|sql| row("after", sql)));
    rows.extend(validations.into_iter().map(|sql| row("after", sql)));
    rows.extend(triggers(schema).into_iter().map(|sql| row("after", sql)));
    rows.extend(policies::statements(schema).into_iter().map(|sql| row("after", sql)));
    // A materialized view whose rows are not saved is refreshed, which may no longer work.
    // Each is tried twice, since it may read a later one through a function.
    for table in order.iter().chain(&order).filter_map(|id| schema.tables.get(id)) {
        if table.materialized.as_ref().is_some_and(|it| it.is_populated) && !is_saved(&table) {
            let own = schema.show(table.id);
            let refresh = format!(
                "IF NOT relispopulated FROM pg_class WHERE oid = {}::regclass \
                 THEN {}; REFRESH MATERIALIZED VIEW {own}; END IF",
                literal(&own),
                set_owners_path(schema, table)
            );
            rows.push(row("after", attempt(&refresh, "OTHERS")));
        }
    }
    rows.extend(publications::statements(schema).into_iter().map(|sql| row("after", sql)));
    let held = held.iter().filter(|id| schema.tables.contains_key(id));
    for table in BTreeSet::from_iter(held.map(|&id| literal(&schema.show(id)))) {
        rows.push(row("after", format!("SELECT pg_catalog.shardline_pause_expiry({table})")));
    }
    // No row may expire before all of its constraints and triggers are there.
    for (table, expiry) in schema.tables.values().filter_map(|it| Some((it, it.expiry.as_ref()?))) {
        let (table, text) = (schema.show(table.id), literal(&expiry.expression.expression(schema)));
        rows.push(row("after", format!("ALTER TABLE {table} SET ({EXPIRY} = {text})")));
    }
    // By name, because a restore makes those of identity columns first.
    let mut sequences: Vec<_> = schema.sequences.values().collect();
    sequences.sort_by_key(|sequence| schema.show(sequence.id));
    for sequence in sequences {
        let query = format!(
            "SELECT pg_catalog.shardline_dump_sequence({})",
            literal(&schema.show(sequence.id))
        );
        rows.push(row("ask", query));
    }
    if schema.database != DATABASE_ID {
        return rows;
    }
    // The first database speaks for all that the cluster's databases share.
    for (database, id) in &schema.access.databases {
        rows.extend((*id != DATABASE_ID).then(|| row("database", database.clone())));
        let settings = schema.access.database_settings.get(id).into_iter();
        let settings = settings.flat_map(|it| login_clauses(schema, it));
        rows.extend(
            settings.map(|set| row("after", format!("ALTER DATABASE {}{set}", name(database)))),
        );
    }
    // Last of all, since until then the restore logs in with the new cluster's own password.
    rows.push(row("after", role("ALTER", SUPERUSER, &schema.access.roles[SUPERUSER])));
    rows
}

/// The rights, with their roles, that tables' owners have lost since the rows were written.
fn rights_for_loading(schema: &Schema) -> BTreeSet<(String, String)> {
    let (database, mut loans) = (Database::draft(schema), BTreeSet::new());
    for table in schema.tables.values() {
        for (owner, id) in database.inlined_in(table) {
            let role = name(schema.access.role(owner).map_or("", |(name, _)| name));
            let is_revoked =
                database.rights(owner).require(schema, &[(id, Privilege::Execute)]).is_err();
            if is_revoked && schema.routines.contains_key(&id) {
                loans.insert((format!("EXECUTE ON {}", subject(schema, id)), role.to_string()));
            }
        }
    }
    loans
}

/// Rows may no longer pass a check that reads the time or calls a function, nor a foreign key that
/// was once disabled. So these are added as `NOT VALID`, and this returns what tries to validate them.
fn put_off_constraints(schema: &mut Schema) -> Vec<String> {
    let (database, mut validations) = (Database::draft(schema), Vec::new());
    for table in schema.tables.edit_where(|_| true) {
        let original = &database.schema.tables[&table.id];
        let checks = table.checks.iter_mut().filter(|check| {
            !bind::check(&database, original, &check.condition).is_ok_and(|it| it.is_immutable())
        });
        let checks = checks.map(|it| (&it.name, &mut it.is_valid, "OTHERS"));
        let keys = table.foreign_keys.iter_mut();
        let keys = keys.map(|it| (&it.name, &mut it.is_valid, "foreign_key_violation"));
        for (own, is_valid, failure) in checks.chain(keys).filter(|(_, is_valid, _)| **is_valid) {
            *is_valid = false;
            let (relation, own) = (database.schema.show(table.id), name(own));
            let path = set_owners_path(&database.schema, original);
            let validate = format!("{path}; ALTER TABLE {relation} VALIDATE CONSTRAINT {own}");
            validations.push(attempt(&validate, failure));
        }
    }
    for ty in schema.types.values_mut() {
        let TypeBody::Domain(domain) = &mut ty.body else { continue };
        let (base, own) = (domain.base, database.schema.qualify(ty.namespace, &ty.name));
        for check in domain.checks.iter_mut().filter(|check| check.is_valid) {
            let condition = Binder::new(&database, Vec::new()).domain_check(&check.condition, base);
            check.is_valid = condition.is_ok_and(|it| it.is_immutable());
            let validate = format!("ALTER DOMAIN {own} VALIDATE CONSTRAINT {}", name(&check.name));
            validations.extend((!check.is_valid).then(|| attempt(&validate, "OTHERS")));
        }
    }
    validations.sort();
    validations
}

/// The bodies of the functions that a check or a materialized view calls are bound by the search path.
fn set_owners_path(schema: &Schema, table: &Table) -> String {
    let mut path = names_in(schema.search_path_of(schema.owner_of(table.id)));
    path.push(schema.namespace_name(table.namespace).into());
    let path = list(path.iter().map(String::as_str));
    format!("PERFORM pg_catalog.set_config('search_path', {}, true)", literal(&path))
}

/// A statement whose failure does not stop the restore.
fn attempt(statement: &str, failure: &str) -> String {
    format!("DO {}", literal(&format!("BEGIN {statement}; EXCEPTION WHEN {failure} THEN END")))
}

/// They come after the rows, which must not fire them.
fn triggers(schema: &Schema) -> Vec<String> {
    let mut sql = Vec::new();
    for table in schema.tables.values().filter(|table| table.ignores_foreign_keys) {
        sql.push(format!("ALTER TABLE ONLY {} DISABLE TRIGGER ALL", schema.show(table.id)));
        // A copy goes by its original's name, since a restore may give it another.
        let ends = schema.enabled_keys.get(&table.id).into_iter().flatten();
        // A referenced table checks only originals, whatever state is left for a copy.
        let ends = ends
            .filter(|end| !matches!(end, KeyEnd::Parent(id) if schema.inherited.contains_key(id)));
        let originals = ends.filter_map(|&end| {
            let (KeyEnd::Child(id) | KeyEnd::Parent(id)) = end;
            let lineage = std::iter::successors(Some(id), |id| schema.inherited.get(id).copied());
            let (child, key) = schema.foreign_key(lineage.last()?)?;
            let names = [&schema.show(table.id), &schema.show(child.id), &key.name];
            Some((names.map(|it| literal(it)).join(", "), end == KeyEnd::Parent(id)))
        });
        for (names, is_parent) in BTreeSet::from_iter(originals) {
            sql.push(format!("SELECT pg_catalog.shardline_restore_key({names}, {is_parent})"));
        }
    }
    let mut all = Vec::from_iter(schema.triggers.values());
    let original_of = |trigger: &Trigger| {
        schema.triggers.get(schema.inherited.get(&trigger.id)?).filter(|it| it.is_for_each_row)
    };
    // A change to a parent's trigger is handed down, so each partition's own state comes after it.
    all.sort_by_key(|trigger| {
        let depth = schema.tables.get(&trigger.relation).map(|it| schema.ancestry(it).count());
        (depth.unwrap_or(1), original_of(trigger).is_none())
    });
    for trigger in all {
        let (own, relation) = (name(&trigger.name), schema.show(trigger.relation));
        // An earlier release has let a partition's copy be renamed, replaced or dropped.
        let verb = match original_of(trigger) {
            None => Some("CREATE"),
            Some(original) => {
                if original.name != trigger.name {
                    let old = name(&original.name);
                    sql.push(format!("ALTER TRIGGER {old} ON {relation} RENAME TO {own}"));
                }
                let is_replaced = outline(schema, original) != outline(schema, trigger);
                is_replaced.then_some("CREATE OR REPLACE")
            }
        };
        if let Some(verb) = verb {
            let create = |schema: &Schema| {
                definition::of_trigger(schema, trigger, true).replacen("CREATE", verb, 1)
            };
            let rivals = objects::rivals(schema, &trigger.condition);
            sql.extend(objects::without(schema, rivals, create));
        }
        if let Some(&author) = schema.authors.get(&trigger.id).filter(|_| trigger.has_choices()) {
            let author = schema.access.role(author).map_or("", |(name, _)| name);
            let arguments = [&relation, &trigger.name, author].map(literal).join(", ");
            sql.push(format!("SELECT pg_catalog.shardline_restore_author({arguments})"));
        }
        let change = match trigger.state {
            TriggerState::Enabled => original_of(trigger).map(|_| "ENABLE"),
            TriggerState::Always => Some("ENABLE ALWAYS"),
            TriggerState::Replica => Some("ENABLE REPLICA"),
            TriggerState::Disabled => Some("DISABLE"),
        };
        sql.extend(change.map(|change| format!("ALTER TABLE {relation} {change} TRIGGER {own}")));
        let comment = schema.comments.get(&(trigger.id, None));
        sql.extend(
            comment.map(|it| format!("COMMENT ON TRIGGER {own} ON {relation} IS {}", literal(it))),
        );
        let partitions = schema.partitions_of(trigger.relation).filter(|_| trigger.is_for_each_row);
        for (partition, _) in partitions {
            if !schema.triggers_on(partition.id).any(|it| schema.is_copy_of(it.id, trigger.id)) {
                sql.push(format!("DROP TRIGGER {own} ON {}", schema.show(partition.id)));
            }
        }
    }
    sql
}

/// What a trigger has in common with a partition's copy of it.
fn outline<'a>(schema: &'a Schema, it: &'a Trigger) -> impl PartialEq + use<'a> {
    let columns = schema.tables.get(&it.relation).map(|table| table.column_names(&it.columns));
    let condition = it.condition.as_ref().map(|it| it.expression(schema));
    (it.timing, &it.operations, columns, it.is_for_each_row, condition, it.routine, &it.arguments)
}

/// The statement that moves a sequence past every number that any node may have drawn from it.
pub async fn sequence_position(run: &Run, sequence: &Sequence) -> Flow<String> {
    let (number, is_used) = run.sequence_state(sequence).await?;
    let name = run.database().schema.qualify(sequence.namespace, &sequence.name);
    Ok(format!("SELECT pg_catalog.setval({}, '{number}', {is_used})", literal(&name)))
}

/// With the objects in the order in which they are made.
fn before(schema: &Schema, stand_ins: &BTreeSet<String>) -> (Vec<String>, Vec<Oid>) {
    // A body is bound by the search path of whoever calls it.
    let settings = ["SET LOCAL search_path = ''", "SET LOCAL check_function_bodies = off"];
    let mut sql = Vec::from(settings.map(String::from));
    if schema.database == DATABASE_ID {
        roles(schema, &mut sql);
        databases(schema, &mut sql);
    } else {
        // The first database knows nothing of this one's policies, and may not be in the backup.
        let create = |role| attempt(&format!("CREATE ROLE {role}"), "duplicate_object");
        sql.extend(stand_ins.iter().map(create));
    }
    if schema.find_namespace("public").is_none() {
        sql.push("DROP SCHEMA public".into());
    }
    let namespaces = schema.namespaces.0.keys().filter(|&namespace| namespace != "public");
    sql.extend(namespaces.map(|namespace| format!("CREATE SCHEMA {}", name(namespace))));
    let (mut sql, order) = objects::create_all(schema, sql);
    // With the setting on, they would not get their parents' indexes.
    sql.extend(objects::homes_for_strays(schema).iter().map(|(own, parent)| {
        let owner = name(schema.access.role(schema.owner_of(*parent)).map_or("", |it| it.0));
        let create = format!(
            "SET LOCAL shardline.restoring = off; CREATE TABLE {own} PARTITION OF {} DEFAULT; \
             ALTER TABLE {own} OWNER TO {owner}; SET LOCAL shardline.restoring = on",
            schema.show(*parent)
        );
        attempt(&create, "OTHERS")
    }));
    sql.extend(comments(schema, false));
    grants(schema, &mut sql);
    (sql, order)
}

fn databases(schema: &Schema, sql: &mut Vec<String>) {
    if schema.access.databases.get("postgres") != Some(&MAINTENANCE_DATABASE_ID) {
        sql.push("DROP DATABASE postgres".into());
    }
    let is_added = |(database, id): &(&String, &Oid)| {
        **id != DATABASE_ID && (*database != "postgres" || **id != MAINTENANCE_DATABASE_ID)
    };
    let added = schema.access.databases.iter().filter(is_added);
    sql.extend(added.map(|(database, _)| format!("CREATE DATABASE {}", name(database))));
    for (database, id) in &schema.access.databases {
        let limit = schema.connection_limits.get(id);
        sql.extend(
            limit.map(|it| format!("ALTER DATABASE {} CONNECTION LIMIT {it}", name(database))),
        );
    }
}

/// Those on the constraints that are added after the rows, or else those on what is made before them.
/// Sorted, because a restore gives the subjects other numbers.
fn comments(schema: &Schema, is_late: bool) -> BTreeSet<String> {
    let constraints = BTreeMap::from_iter(constraints(schema).map(|(_, it)| (it.id(), it)));
    let is_due = |id: Oid| match constraints.get(&id) {
        _ if schema.index(id).is_some_and(|(_, index)| !index.is_valid) => false,
        Some(Constraint::Foreign(_)) => is_late,
        Some(Constraint::Check(check)) => check.is_valid != is_late,
        Some(Constraint::Key(_)) => !is_late,
        // The first three have theirs beside them. A database may have been dropped from another.
        None => {
            !is_late
                && !["trigger", "policy", "publication", ""].contains(&schema.kind_and_name(id).0)
        }
    };
    let due = schema.comments.iter().filter(|((id, _), _)| is_due(*id));
    due.map(|(&subject, text)| comment(schema, subject, text)).collect()
}

fn user_type(schema: &Schema, ty: &UserType) -> String {
    let own = schema.qualify(ty.namespace, &ty.name);
    match &ty.body {
        TypeBody::Enum(labels) => {
            let labels: Vec<_> = labels.iter().map(|label| literal(&label.name)).collect();
            format!("CREATE TYPE {own} AS ENUM ({})", labels.join(", "))
        }
        TypeBody::Composite(fields) => {
            let fields =
                fields.iter().map(|it| format!("{} {}", name(&it.name), schema.type_name(it.ty)));
            format!("CREATE TYPE {own} AS ({})", fields.collect::<Vec<_>>().join(", "))
        }
        TypeBody::Domain(domain) => {
            format!("CREATE DOMAIN {own} AS {}", schema.type_name(domain.base))
        }
    }
}

/// They come after the rows, since an outer join can put a NULL in a column of any domain.
fn domain_constraints(schema: &Schema) -> BTreeSet<String> {
    let mut sql = BTreeSet::new();
    for ty in schema.types.values() {
        let TypeBody::Domain(domain) = &ty.body else { continue };
        let alter = format!("ALTER DOMAIN {}", schema.qualify(ty.namespace, &ty.name));
        sql.extend(domain.not_null.then(|| format!("{alter} SET NOT NULL")));
        for Check { name: own, condition, is_valid, .. } in &domain.checks {
            let (condition, state) =
                (condition.expression(schema), if *is_valid { "" } else { " NOT VALID" });
            sql.insert(format!("{alter} ADD CONSTRAINT {} CHECK ({condition}){state}", name(own)));
        }
    }
    sql
}

fn role(verb: &str, role_name: &str, role: &Role) -> String {
    let mut sql = format!("{verb} ROLE {}", name(role_name));
    let options = [
        (role.superuser, " SUPERUSER"),
        (role.can_login, " LOGIN"),
        (role.creates_databases, " CREATEDB"),
        (role.creates_roles, " CREATEROLE"),
        (!role.inherits, " NOINHERIT"),
    ];
    sql.extend(options.into_iter().filter_map(|(is_on, word)| is_on.then_some(word)));
    let until = role.valid_until.map(|at| Value::TimestampTz(at).to_text(&Context::default()));
    sql.extend(until.map(|until| format!(" VALID UNTIL '{until}'")));
    sql.extend(role.verifier.iter().map(|kept| format!(" PASSWORD '{}'", kept.spell())));
    sql
}

fn roles(schema: &Schema, sql: &mut Vec<String>) {
    let others = schema
        .access
        .roles
        .iter()
        .filter(|(role_name, _)| *role_name != SUPERUSER && !is_predefined(role_name));
    sql.extend(others.map(|(role_name, other)| role("CREATE", role_name, other)));
    for (member, role) in &schema.access.roles {
        if schema.access.replicators.contains(&role.id) {
            sql.push(format!("ALTER ROLE {} REPLICATION", name(member)));
        }
        if schema.security.bypassers.contains(&role.id) {
            sql.push(format!("ALTER ROLE {} BYPASSRLS", name(member)));
        }
        let limit = schema.connection_limits.get(&role.id);
        sql.extend(limit.map(|it| format!("ALTER ROLE {} CONNECTION LIMIT {it}", name(member))));
        let groups = role.member_of.iter();
        sql.extend(groups.map(|group| format!("GRANT {} TO {}", name(group), name(member))));
        sql.extend(
            login_clauses(schema, &role.settings)
                .map(|set| format!("ALTER ROLE {}{set}", name(member))),
        );
    }
}

/// Leaves out a role that has been dropped, as a login does.
fn login_clauses(schema: &Schema, settings: &[(String, String)]) -> impl Iterator<Item = String> {
    set_clauses(settings.iter().filter(|(parameter, value)| {
        !["role", "session_authorization"].contains(&parameter.as_str())
            || value == "none"
            || schema.access.roles.contains_key(value)
    }))
}

fn set_clauses<'a>(
    settings: impl IntoIterator<Item = &'a (String, String)>,
) -> impl Iterator<Item = String> {
    settings.into_iter().map(|(parameter, value)| {
        let value = match parameter.as_str() {
            "search_path" if let names @ [_, ..] = &names_in(value)[..] => {
                names.iter().map(|it| literal(it)).collect::<Vec<_>>().join(", ")
            }
            "search_path" => literal(""),
            _ => literal(value),
        };
        // Each part may be as long as a name may be.
        let parts = Vec::from_iter(parameter.split('.').map(name));
        let is_plain = !parameter.split('.').any(str::is_empty);
        format!(
            " SET {} TO {value}",
            if is_plain { parts.join(".").into() } else { name(parameter) }
        )
    })
}

/// Each object's owner, then its privileges from nothing.
fn grants(schema: &Schema, sql: &mut Vec<String>) {
    let access = &schema.access;
    let role_name = |role| name(access.role(role).map_or("", |(name, _)| name));
    let grantee =
        |role: &str| if role == PUBLIC { "PUBLIC".into() } else { name(role).into_owned() };
    let objects =
        (schema.namespaces.0.values().chain(schema.tables.keys()).chain(schema.types.keys()))
            .chain(
                schema.views.keys().chain(schema.sequences.keys()).chain(schema.routines.keys()),
            );
    // Sorted by name, because a restore gives the objects other numbers.
    let objects: BTreeMap<_, _> = objects.map(|&id| (subject(schema, id), id)).collect();
    let databases = access.databases.values().filter(|_| schema.database == DATABASE_ID);
    let objects = databases.map(|&id| (subject(schema, id), id)).chain(objects);
    let mut privileges = Vec::new();
    for (object, id) in objects {
        let (owner, is_part) =
            (schema.owner_of(id), schema.sequences.get(&id).is_some_and(|it| it.owner.is_some()));
        if !is_part && (owner != SUPERUSER_ID || schema.find_namespace("public") == Some(id)) {
            sql.push(format!("ALTER {object} OWNER TO {}", role_name(owner)));
        }
        if schema.types.contains_key(&id) {
            continue;
        }
        let object = object.trim_start_matches("MATERIALIZED ").trim_start_matches("VIEW ");
        privileges.push(format!("REVOKE ALL ON {object} FROM PUBLIC, {}", role_name(owner)));
        let grants = access.grants.iter().filter(|grant| grant.object == id);
        privileges.extend(grants.map(|it| {
            let column = it
                .privilege
                .column()
                .map(|at| format!(" ({})", name(&column_name(schema, id, at))));
            let (privilege, column) = (it.privilege.name(), column.unwrap_or_default());
            format!("GRANT {privilege}{column} ON {object} TO {}", grantee(&it.role))
        }));
    }
    sql.extend(privileges);
    let defaults = access.default_grants.iter().filter(|default| schema.contains(default.within));
    let defaults = defaults.map(|default| {
        let place = match schema.namespace_name(default.within) {
            "" => String::new(),
            namespace => format!(" IN SCHEMA {}", name(namespace)),
        };
        let kinds = match default.kind {
            GrantKind::Table => "TABLES",
            GrantKind::Sequence => "SEQUENCES",
            GrantKind::Routine => "ROUTINES",
            GrantKind::Type => "TYPES",
            GrantKind::Namespace | GrantKind::Database => "SCHEMAS",
        };
        let (verb, to) = if default.is_granted { ("GRANT", "TO") } else { ("REVOKE", "FROM") };
        format!(
            "ALTER DEFAULT PRIVILEGES FOR ROLE {}{place} {verb} {} ON {kinds} {to} {}",
            role_name(default.creator),
            default.privilege.name(),
            grantee(&default.role)
        )
    });
    sql.extend(defaults.collect::<BTreeSet<_>>());
}

/// An object with its kind, as `COMMENT` and `GRANT` name it.
fn subject(schema: &Schema, id: Oid) -> String {
    let constraint = constraints(schema).find(|(_, constraint)| constraint.id() == id);
    if let Some((table, constraint)) = constraint {
        return format!("CONSTRAINT {} ON {}", name(constraint.name()), schema.show(table.id));
    } else if let Some(routine) = schema.routines.get(&id) {
        // Without a mode, a procedure's list could also be another's inputs and outputs.
        let mode = if routine.is_procedure { "IN " } else { "" };
        let types =
            routine.signature().into_iter().map(|ty| format!("{mode}{}", schema.type_name(ty)));
        let types = Vec::from_iter(types);
        return format!("ROUTINE {}({})", schema.show(id), types.join(", "));
    } else if let Some(cast) = schema.casts.get(&id) {
        return format!("CAST ({} AS {})", schema.type_name(cast.from), schema.type_name(cast.to));
    } else if let ("extension", extension) = schema.kind_and_name(id) {
        return format!("EXTENSION {}", name(extension));
    } else if let Some(ty) = schema.types.get(&id) {
        return format!("TYPE {}", schema.qualify(ty.namespace, &ty.name));
    }
    match schema.kind_and_name(id) {
        (kind, _) if schema.namespace_of(id).is_some() => {
            format!("{} {}", kind.to_uppercase(), schema.show(id))
        }
        (kind, own) => format!("{} {}", kind.to_uppercase(), name(own)),
    }
}

fn list<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    names.into_iter().map(name).collect::<Vec<_>>().join(", ")
}

/// SQL has no empty list of columns.
fn column_list<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    let names = list(names);
    if names.is_empty() { names } else { format!(" ({names})") }
}

fn disable_misread_views(database: &Database, schema: &mut Schema) {
    let materialized = schema.tables.values().filter_map(Table::as_view);
    for view in Vec::from_iter(schema.views.values().cloned().chain(materialized)) {
        let mut binder = Binder::new(database, Vec::new());
        let Some(source) = binder.if_misread(&view.query, || view.query.sql(schema)) else {
            continue;
        };
        let query = Definition { source, bindings: BTreeMap::new(), ..view.query };
        if let Some(own) = schema.views.get_mut(&view.id) {
            (own.query, own.check_option) = (query, None);
        } else if let Some(own) = schema.tables.get_mut(&view.id) {
            own.materialized.as_mut().expect("it is materialized").query = query;
        }
    }
}

fn identity_sequence<'a>(schema: &'a Schema, column: &Attribute) -> Option<&'a Sequence> {
    let default = column.default.as_ref().filter(|_| column.identity.is_some())?;
    default.dependencies.iter().find_map(|it| schema.sequences.get(&it.oid()))
}

fn bare_table(schema: &Schema, table: &Table) -> String {
    if let Some(view) = &table.materialized {
        let columns = column_list(table.visible_columns().map(|(_, column)| &*column.name));
        let (own, query) = (schema.show(table.id), view.query.sql(schema));
        let is_saved = view.is_populated && schema.is_restoring;
        let option = if is_saved { format!(" WITH ({})", ddl::RESTORED) } else { String::new() };
        return format!("CREATE MATERIALIZED VIEW {own}{columns}{option} AS {query} WITH NO DATA");
    }
    let column = |(_, column): (usize, &Attribute)| {
        let mut sql = format!("{} {}", name(&column.name), schema.type_name(column.ty));
        if column.not_null {
            sql += " NOT NULL";
        }
        if let Some(expression) = &column.derivation {
            sql += &format!(" GENERATED ALWAYS AS ({}) STORED", expression.expression(schema));
        }
        if let Some((identity, sequence)) = column.identity.zip(identity_sequence(schema, column)) {
            let when = if identity == Identity::Always { "ALWAYS" } else { "BY DEFAULT" };
            let options = (sequence.ty == column.ty.base()).then(|| sequence_options(sequence));
            let (name, options) = (name(&sequence.name), options.unwrap_or_default());
            sql += &format!(" GENERATED {when} AS IDENTITY (SEQUENCE NAME {name} {options})");
        }
        sql
    };
    let key = table.primary_key().map(|key| constraint(schema, table, Constraint::Key(key)));
    let parts: Vec<_> = table.visible_columns().map(column).chain(key).collect();
    let by = table.partitioning.as_ref().map(|it| format!(" PARTITION BY {}", it.sql(schema)));
    format!(
        "CREATE TABLE {} ({}){}",
        schema.show(table.id),
        parts.join(", "),
        by.unwrap_or_default()
    )
}

fn column_name(schema: &Schema, id: Oid, position: usize) -> String {
    match schema.tables.get(&id) {
        Some(table) => table.columns[position].name.clone(),
        None => schema.fields_of(id).map(|all| all[position].name.clone()).unwrap_or_default(),
    }
}

fn comment(schema: &Schema, (id, column): (Oid, Option<usize>), text: &str) -> String {
    let column = column.map(|position| column_name(schema, id, position));
    let relation = schema
        .types
        .get(&id)
        .map_or_else(|| schema.show(id), |it| schema.qualify(it.namespace, &it.name));
    let subject = match column {
        Some(column) => format!("COLUMN {relation}.{}", name(&column)),
        None => subject(schema, id),
    };
    format!("COMMENT ON {subject} IS {}", literal(text))
}

fn constraint(schema: &Schema, table: &Table, constraint: Constraint) -> String {
    format!(
        "CONSTRAINT {} {}",
        name(constraint.name()),
        definition::of_constraint(schema, table, constraint, true)
    )
}

fn add_constraint(schema: &Schema, table: &Table, added: Constraint) -> String {
    format!("ALTER TABLE {} ADD {}", schema.show(table.id), constraint(schema, table, added))
}

fn sequence_options(sequence: &Sequence) -> String {
    let Sequence { increment, min, max, start, cache, .. } = sequence;
    let cycle = if sequence.cycles { " CYCLE" } else { "" };
    format!(
        "INCREMENT {increment} MINVALUE {min} MAXVALUE {max} START {start} CACHE {cache}{cycle}"
    )
}

fn routine(schema: &Schema, routine: &Routine) -> String {
    let parameters = definition::of_arguments(schema, routine, true);
    let mut sql = format!("{}({parameters})", schema.show(routine.id));
    if let Some(aggregate) = &routine.aggregate {
        let function = |support: &Support| match support {
            Support::BuiltIn(own) => format!("pg_catalog.{}", name(own)),
            Support::Routine(id) => schema.show(*id),
        };
        let (step, state) = (function(&aggregate.step), schema.type_name(aggregate.state));
        let parameters = if parameters.is_empty() { "*" } else { &parameters };
        let own = schema.show(routine.id);
        sql = format!("CREATE AGGREGATE {own}({parameters}) (SFUNC = {step}, STYPE = {state}");
        sql.extend(aggregate.initial.iter().map(|it| format!(", INITCOND = {}", literal(it))));
        sql.extend(aggregate.finish.iter().map(|it| format!(", FINALFUNC = {}", function(it))));
        return sql + ")";
    }
    sql = match definition::of_result(schema, routine) {
        None => format!("CREATE OR REPLACE PROCEDURE {sql}"),
        Some(result) => format!("CREATE OR REPLACE FUNCTION {sql} RETURNS {result}"),
    };
    let options = [
        (routine.is_strict, " STRICT"),
        (routine.is_immutable, " IMMUTABLE"),
        (routine.is_stable && !routine.is_immutable, " STABLE"),
        (routine.is_definer, " SECURITY DEFINER"),
    ];
    sql.extend(options.into_iter().filter_map(|(is_on, words)| is_on.then_some(words)));
    sql.extend(set_clauses(&routine.settings));
    if let Some(body) = definition::of_bound_body(schema, routine) {
        return format!("{sql} {body}");
    }
    let language = if routine.language == Language::Sql { "sql" } else { "plpgsql" };
    format!("{sql} LANGUAGE {language} AS {}", literal(&routine.body))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_database_makes_the_stand_ins_that_it_names() {
        for database in [DATABASE_ID, Oid(20_002)] {
            let mut schema = Schema::default();
            schema.database = database;
            schema.access.owners.insert(Oid(20_000), Oid(20_001));
            let stand_ins = schema.add_stand_ins_for_roles();
            let (sql, _) = before(&schema, &stand_ins);
            assert!(sql.iter().any(|it| it.contains("CREATE ROLE dropped_role_20001")), "{sql:?}");
        }
    }
}
