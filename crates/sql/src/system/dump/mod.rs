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
//! Each object is made after those that it depends on. Defaults and the bodies of functions
//! may name anything, so they are added last.

mod publications;

use std::collections::{BTreeMap, BTreeSet};

use shardline_value::{Context, Value, quote_identifier as name, quote_literal as literal};

use super::definition::{self, Constraint, constraints};
use super::table::{Record, record};
use crate::access::{
    DATABASE_ID, GrantKind, MAINTENANCE_DATABASE_ID, MONITOR, PUBLIC, Role, SUPERUSER, SUPERUSER_ID,
};
use crate::bind::{Binder, EXPIRY};
use crate::catalog::{
    Attribute, BucketWidth, Check, Database, Dependency, Distribution, Identity, IndexKind,
    Language, Object, Oid, Routine, Schema, SearchPath, Sequence, Support, Table, TriggerState,
    TypeBody, UserType, named_by, names_in,
};
use crate::execute::{Flow, Run};
use crate::{bind, ddl};

pub fn rows(run: &Run) -> Vec<Record> {
    // With no search path, every name is printed with its namespace.
    let mut schema = ddl::without_temporaries(run).with_path(SearchPath(Vec::new()));
    let (validations, schema) = (put_off_constraints(&mut schema), &schema);
    let row = |step: &str, sql: String| record! { step: step, sql: sql };
    let (statements, order) = before(schema);
    let mut rows: Vec<_> = statements.into_iter().map(|sql| row("before", sql)).collect();
    for table in
        schema.tables.values().filter(|it| it.partitioning.is_none() && it.materialized.is_none())
    {
        let partitions = (!table.is_reference()).then(|| run.partitions().count() as i64);
        let stored = table.visible_columns().filter(|(_, column)| !column.is_generated());
        let columns = list(stored.map(|(_, column)| &*column.name));
        rows.push(record! { step: "rows", sql: schema.show(table.id), partitions: partitions, columns: columns });
    }
    // A parent's constraint takes over those of its partitions that are like it.
    let mut tables = Vec::from_iter(schema.tables.values());
    tables.sort_by_key(|table| std::cmp::Reverse(schema.ancestry(table).count()));
    for table in tables {
        let checks = table.checks.iter().filter(|check| !check.is_valid).map(Constraint::Check);
        let late = checks.chain(table.foreign_keys.iter().map(Constraint::Foreign));
        rows.extend(late.map(|constraint| row("after", add_constraint(schema, table, constraint))));
    }
    for (domain, check) in definition::domain_checks(schema).filter(|(_, it)| !it.is_valid) {
        let domain = schema.qualify(domain.namespace, &domain.name);
        let check = domain_check(schema, check);
        rows.push(row("after", format!("ALTER DOMAIN {domain} ADD{check} NOT VALID")));
    }
    rows.extend(validations.into_iter().map(|sql| row("after", sql)));
    rows.extend(triggers(schema).into_iter().map(|sql| row("after", sql)));
    // As with `pg_dump`, a materialized view's rows are worked out again, which may no longer work.
    // Each is tried twice, since it may read a later one through a function.
    for table in order.iter().chain(&order).filter_map(|id| schema.tables.get(id)) {
        if table.materialized.as_ref().is_some_and(|it| it.is_populated) {
            let own = schema.show(table.id);
            let refresh = format!(
                "IF NOT relispopulated FROM pg_class WHERE oid = {}::regclass \
                 THEN REFRESH MATERIALIZED VIEW {own}; END IF",
                literal(&own)
            );
            rows.push(row("after", attempt(&refresh, "OTHERS")));
        }
    }
    rows.extend(publications::statements(schema).into_iter().map(|sql| row("after", sql)));
    // No row may expire before all of its constraints and triggers are there.
    for (table, expiry) in schema.tables.values().filter_map(|it| Some((it, it.expiry.as_ref()?))) {
        let (table, text) = (schema.show(table.id), literal(&expiry.expression.expression(schema)));
        rows.push(row("after", format!("ALTER TABLE {table} SET ({EXPIRY} = {text})")));
    }
    // By name, because a restore makes those of identity columns first.
    let mut sequences: Vec<_> = schema.sequences.values().collect();
    sequences.sort_by_key(|sequence| schema.show(sequence.id));
    for sequence in sequences {
        let query =
            format!("SELECT shardline_dump_sequence({})", literal(&schema.show(sequence.id)));
        rows.push(row("ask", query));
    }
    if schema.database != DATABASE_ID {
        return rows;
    }
    // The first database speaks for all that the cluster's databases share.
    for (database, id) in &schema.access.databases {
        rows.extend((*id != DATABASE_ID).then(|| row("database", database.clone())));
        let settings =
            schema.access.database_settings.get(id).into_iter().flat_map(|it| set_clauses(it));
        rows.extend(
            settings.map(|set| row("after", format!("ALTER DATABASE {}{set}", name(database)))),
        );
    }
    // Last of all, since until then the restore logs in with the new cluster's own password.
    rows.push(row("after", role("ALTER", SUPERUSER, &schema.access.roles[SUPERUSER])));
    rows
}

/// Rows may no longer pass a check that reads the time or calls a function, nor a foreign key that
/// was once disabled. So these are added as `NOT VALID`, and this returns what tries to validate them.
fn put_off_constraints(schema: &mut Schema) -> Vec<String> {
    let (database, mut validations) = (Database::draft(schema), Vec::new());
    for table in schema.tables.values_mut() {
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
            let validate = format!("ALTER TABLE {relation} VALIDATE CONSTRAINT {own}");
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

/// A statement whose failure does not stop the restore.
fn attempt(statement: &str, failure: &str) -> String {
    format!("DO {}", literal(&format!("BEGIN {statement}; EXCEPTION WHEN {failure} THEN END")))
}

/// They come after the rows, which must not fire them.
fn triggers(schema: &Schema) -> Vec<String> {
    let mut sql = Vec::new();
    for table in schema.tables.values().filter(|table| table.ignores_foreign_keys) {
        sql.push(format!("ALTER TABLE ONLY {} DISABLE TRIGGER ALL", schema.show(table.id)));
    }
    let mut all = Vec::from_iter(schema.triggers.values());
    all.sort_by_key(|trigger| schema.inherited.contains_key(&trigger.id));
    for trigger in all {
        let (own, relation) = (name(&trigger.name), schema.show(trigger.relation));
        if !schema.inherited.contains_key(&trigger.id) {
            sql.push(definition::of_trigger(schema, trigger, true));
        }
        let change = match trigger.state {
            TriggerState::Enabled => None,
            TriggerState::Always => Some("ENABLE ALWAYS"),
            TriggerState::Replica => Some("ENABLE REPLICA"),
            TriggerState::Disabled => Some("DISABLE"),
        };
        sql.extend(change.map(|change| format!("ALTER TABLE {relation} {change} TRIGGER {own}")));
        let comment = schema.comments.get(&(trigger.id, None));
        sql.extend(
            comment.map(|it| format!("COMMENT ON TRIGGER {own} ON {relation} IS {}", literal(it))),
        );
    }
    sql
}

/// The statement that moves a sequence past every number that any node may have drawn from it.
pub async fn sequence_position(run: &Run, sequence: &Sequence) -> Flow<String> {
    let drawn = run.txn.reserve(sequence.counter, 0).await?;
    let (number, is_used) = match sequence.number(drawn) {
        Ok(next) => (next, false),
        Err(_) => (if sequence.increment > 0 { sequence.max } else { sequence.min }, true),
    };
    let name = run.database().schema.qualify(sequence.namespace, &sequence.name);
    Ok(format!("SELECT setval({}, '{number}', {is_used})", literal(&name)))
}

/// With the objects in the order in which they are made.
fn before(schema: &Schema) -> (Vec<String>, Vec<Oid>) {
    // A body is bound by the search path of whoever calls it.
    let mut sql = vec!["SET LOCAL check_function_bodies = off".to_owned()];
    if schema.find_namespace("public").is_none() {
        sql.push("DROP SCHEMA public".into());
    }
    let namespaces = schema.namespaces.0.keys().filter(|&namespace| namespace != "public");
    sql.extend(namespaces.map(|namespace| format!("CREATE SCHEMA {}", name(namespace))));
    let (dependencies, mut made) = (schema.dependencies(), Made::default());
    let all = (schema
        .extensions
        .keys()
        .chain(schema.types.keys())
        .chain(schema.casts.keys())
        .chain(schema.tables.keys())
        .chain(schema.sequences.keys()))
    .chain(schema.routines.keys().chain(schema.views.keys()));
    all.for_each(|&id| create(schema, &dependencies, id, &mut made, &mut sql));
    let stubs = schema.routines.values().filter(|it| !it.is_immutable);
    sql.extend(stubs.map(|it| routine(schema, it)).collect::<BTreeSet<_>>());
    schema.tables.values().for_each(|table| finish_table(schema, table, &mut sql));
    for (table, of) in schema.tables.values().filter_map(|it| Some((it, it.partition_of.as_ref()?)))
    {
        let (parent, bound) = (schema.show(of.parent), of.bound.sql(&Context::default()));
        sql.push(format!(
            "ALTER TABLE {parent} ATTACH PARTITION {} {bound}",
            schema.show(table.id)
        ));
    }
    // Sorted, because a restore gives the subjects other numbers.
    let comments = schema.comments.iter().filter(|((id, _), _)| {
        !schema.triggers.contains_key(id) && !schema.feed.publications.contains_key(id)
    });
    let comments = comments.map(|(&subject, text)| comment(schema, subject, text));
    sql.extend(comments.collect::<BTreeSet<_>>());
    if schema.database == DATABASE_ID {
        roles(schema, &mut sql);
        if schema.access.databases.get("postgres") != Some(&MAINTENANCE_DATABASE_ID) {
            sql.push("DROP DATABASE postgres".into());
        }
        let is_added = |(database, id): &(&String, &Oid)| {
            **id != DATABASE_ID && (*database != "postgres" || **id != MAINTENANCE_DATABASE_ID)
        };
        let added = schema.access.databases.iter().filter(is_added);
        sql.extend(added.map(|(database, _)| format!("CREATE DATABASE {}", name(database))));
    }
    grants(schema, &mut sql);
    (sql, made.order)
}

#[derive(Default)]
struct Made {
    begun: BTreeSet<Oid>,
    order: Vec<Oid>,
}

/// Adds an object, after those that it needs.
fn create(
    schema: &Schema,
    dependencies: &[Dependency],
    id: Oid,
    made: &mut Made,
    sql: &mut Vec<String>,
) {
    if !made.begun.insert(id) {
        return;
    }
    let is_own = |object: Object| object.oid() == id && !matches!(object, Object::Default(..));
    let stub = schema.routines.get(&id).filter(|it| !it.is_immutable).map(stub_of);
    let needs = |other: Oid| {
        schema.extensions.contains_key(&other)
            || stub.as_ref().is_none_or(|stub| declares(stub, other))
    };
    for edge in dependencies.iter().filter(|edge| is_own(edge.dependent) && needs(edge.on.oid())) {
        create(schema, dependencies, edge.on.oid(), made, sql);
    }
    made.order.push(id);
    if let Some(table) = schema.tables.get(&id) {
        sql.push(bare_table(schema, table));
        let relation = literal(&schema.show(id));
        match table.distribution {
            Distribution::Default => {}
            Distribution::By(column, width) => {
                let column = &table.columns[column];
                let mut arguments = vec![relation, literal(&column.name)];
                arguments.extend((width != BucketWidth::ONE).then(|| width.argument(column.ty)));
                sql.push(format!("SELECT create_distributed_table({})", arguments.join(", ")));
            }
            Distribution::Reference => {
                sql.push(format!("SELECT create_reference_table({relation})"))
            }
        }
    } else if let Some(sequence) = schema.sequences.get(&id) {
        let owned_by = match sequence.owner.map(|(id, at)| (id, &schema.tables[&id].columns[at])) {
            None => String::new(),
            Some((_, column)) if column.identity.is_some() => return,
            Some((table, column)) => {
                format!(" OWNED BY {}.{}", schema.show(table), name(&column.name))
            }
        };
        let (name, options) = (schema.show(id), sequence_options(sequence));
        sql.push(format!("CREATE SEQUENCE {name} AS {} {options}{owned_by}", sequence.ty));
    } else if let Some(view) = schema.views.get(&id) {
        let columns = column_list(view.columns.iter().map(|column| &*column.name));
        let option = view.check_option.map(|it| format!(" WITH {} CHECK OPTION", it.sql()));
        let option = option.unwrap_or_default();
        let security = if view.is_invoker { " WITH (security_invoker)" } else { "" };
        sql.push(format!(
            "CREATE VIEW {}{columns}{security} AS {}{option}",
            schema.show(id),
            view.query.sql(schema)
        ));
    } else if let Some(function) = schema.routines.get(&id) {
        // A generated column needs the body of what it calls.
        sql.push(routine(schema, stub.as_ref().unwrap_or(function)));
    } else if let Some(extension) = schema.extensions.get(&id) {
        let namespace = name(schema.namespace_name(extension.namespace));
        sql.push(format!("CREATE EXTENSION {} SCHEMA {namespace}", name(&extension.name)));
    } else if let Some(ty) = schema.types.get(&id) {
        sql.push(user_type(schema, ty));
    } else if let Some(cast) = schema.casts.get(&id) {
        sql.push(format!("CREATE CAST {}", cast.sql(schema)));
    }
}

/// Stands for a routine until all that its body may name is there, such as a view that calls it.
fn stub_of(routine: &Routine) -> Routine {
    let (language, body) = (Language::PlPgSql, "BEGIN END".into());
    Routine { language, body, bound_body: None, ..routine.clone() }
}

/// Whether a routine's parameters or result use an object.
fn declares(routine: &Routine, object: Oid) -> bool {
    let results = routine.columns().into_iter().map(|column| column.ty);
    let mut types = routine.parameters.iter().map(|it| it.ty).chain(results);
    let mut defaults = routine.parameters.iter().filter_map(|it| it.default.as_ref());
    routine.returns_rows_of == Some(object)
        || types.any(|ty| named_by(ty) == Some(object))
        || defaults.any(|it| it.dependencies.iter().any(|used| used.oid() == object))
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
            let mut sql = format!("CREATE DOMAIN {own} AS {}", schema.type_name(domain.base));
            sql.extend(
                domain.default.iter().map(|it| format!(" DEFAULT {}", it.expression(schema))),
            );
            sql.extend(domain.not_null.then_some(" NOT NULL"));
            let valid = domain.checks.iter().filter(|check| check.is_valid);
            sql.extend(valid.map(|check| domain_check(schema, check)));
            sql
        }
    }
}

fn domain_check(schema: &Schema, check: &Check) -> String {
    format!(" CONSTRAINT {} CHECK ({})", name(&check.name), check.condition.expression(schema))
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
        .filter(|(role_name, _)| ![SUPERUSER, MONITOR].contains(&role_name.as_str()));
    sql.extend(others.map(|(role_name, other)| role("CREATE", role_name, other)));
    for (member, role) in &schema.access.roles {
        if schema.access.replicators.contains(&role.id) {
            sql.push(format!("ALTER ROLE {} REPLICATION", name(member)));
        }
        let groups = role.member_of.iter();
        sql.extend(groups.map(|group| format!("GRANT {} TO {}", name(group), name(member))));
        sql.extend(
            set_clauses(&role.settings).map(|set| format!("ALTER ROLE {}{set}", name(member))),
        );
    }
}

fn set_clauses(settings: &[(String, String)]) -> impl Iterator<Item = String> {
    settings.iter().map(|(parameter, value)| {
        let value = match parameter.as_str() {
            "search_path" if let names @ [_, ..] = &names_in(value)[..] => {
                names.iter().map(|it| literal(it)).collect::<Vec<_>>().join(", ")
            }
            "search_path" => literal(""),
            _ => literal(value),
        };
        format!(" SET {} TO {value}", name(parameter))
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
            format!("GRANT {} ON {object} TO {}", it.privilege.name(), grantee(&it.role))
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
        let types: Vec<_> = routine.signature().iter().map(|&ty| schema.type_name(ty)).collect();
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

fn bare_table(schema: &Schema, table: &Table) -> String {
    if let Some(view) = &table.materialized {
        let columns = column_list(table.visible_columns().map(|(_, column)| &*column.name));
        let (own, query) = (schema.show(table.id), view.query.sql(schema));
        return format!("CREATE MATERIALIZED VIEW {own}{columns} AS {query} WITH NO DATA");
    }
    let column = |(position, column): (usize, &Attribute)| {
        let mut sql = format!("{} {}", name(&column.name), schema.type_name(column.ty));
        if column.not_null {
            sql += " NOT NULL";
        }
        if let Some(expression) = &column.derivation {
            sql += &format!(" GENERATED ALWAYS AS ({}) STORED", expression.expression(schema));
        }
        let sequence = schema.sequences.values().find(|s| s.owner == Some((table.id, position)));
        if let (Some(identity), Some(sequence)) = (column.identity, sequence) {
            let when = if identity == Identity::Always { "ALWAYS" } else { "BY DEFAULT" };
            let (name, options) = (name(&sequence.name), sequence_options(sequence));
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

fn comment(schema: &Schema, (id, column): (Oid, Option<usize>), text: &str) -> String {
    let column = column.map(|column| match schema.tables.get(&id) {
        Some(table) => table.columns[column].name.clone(),
        None => schema.fields_of(id).map(|all| all[column].name.clone()).unwrap_or_default(),
    });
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

fn finish_table(schema: &Schema, table: &Table, sql: &mut Vec<String>) {
    let alter = format!("ALTER TABLE {}", schema.show(table.id));
    if schema.access.secured.contains(&table.id) {
        sql.push(format!("{alter} ENABLE ROW LEVEL SECURITY"));
    }
    for (_, column) in table.visible_columns() {
        let set = |default| format!("{alter} ALTER {} SET DEFAULT {default}", name(&column.name));
        sql.extend(definition::of_default(schema, column).map(set));
    }
    for check in table.checks.iter().filter(|check| check.is_valid) {
        sql.push(add_constraint(schema, table, Constraint::Check(check)));
    }
    for index in table.all_indexes().filter(|index| index.is_valid) {
        sql.push(match index.kind {
            IndexKind::PrimaryKey => continue,
            _ if index.is_constraint() => add_constraint(schema, table, Constraint::Key(index)),
            _ => definition::of_index(schema, table, index, false),
        });
    }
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
