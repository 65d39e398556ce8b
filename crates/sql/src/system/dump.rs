//! `shardline_dump`: the SQL that makes this schema again, for `shardline backup`.
//!
//! Its rows come in the order in which a restore needs them, and `step` says what each one is:
//!
//! - `before`: a statement to run while the tables are empty;
//! - `rows`: the name of a table, with the number of partitions to read it by, if it has any;
//! - `after`: a statement to run once the rows are in;
//! - `ask`: a query for such a statement, since only a sequence's counter knows where it stands.
//!
//! Each object is made after those that it depends on. Defaults and the quoted bodies of functions
//! may name anything, so they are added last.

use std::collections::BTreeSet;

use shardline_value::{quote_identifier as name, quote_literal as literal};

use super::definition::{self, Constraint, constraints};
use super::table::{Record, record};
use crate::access::{PUBLIC, Role, SUPERUSER};
use crate::catalog::{
    Attribute, Dependency, Distribution, Identity, IndexKind, Language, Object, Oid, Routine,
    Schema, SearchPath, Sequence, Table,
};
use crate::execute::{Flow, Run};
use crate::parse::lexer::Lexer;

pub fn rows(run: &Run) -> Vec<Record> {
    // With no search path, every name is printed with its namespace.
    let schema = &run.database().schema.with_path(SearchPath(Vec::new()));
    let row = |step: &str, sql: String| record! { step: step, sql: sql };
    let mut rows: Vec<_> = before(schema).into_iter().map(|sql| row("before", sql)).collect();
    for table in schema.tables.values() {
        let partitions = (!table.is_reference()).then(|| run.partitions().count() as i64);
        rows.push(record! { step: "rows", sql: schema.show(table.id), partitions: partitions });
    }
    for table in schema.tables.values() {
        let keys = table.foreign_keys.iter();
        rows.extend(
            keys.map(|key| row("after", add_constraint(schema, table, Constraint::Foreign(key)))),
        );
    }
    // By name, because a restore makes those of identity columns first.
    let mut sequences: Vec<_> = schema.sequences.values().collect();
    sequences.sort_by_key(|sequence| schema.show(sequence.id));
    for sequence in sequences {
        let query =
            format!("SELECT shardline_dump_sequence({})", literal(&schema.show(sequence.id)));
        rows.push(row("ask", query));
    }
    // Last of all, since until then the restore logs in with the new cluster's own password.
    rows.push(row("after", role("ALTER", SUPERUSER, &schema.access.roles[SUPERUSER])));
    rows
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

fn before(schema: &Schema) -> Vec<String> {
    let mut sql = Vec::new();
    if schema.find_namespace("public").is_none() {
        sql.push("DROP SCHEMA public".into());
    }
    let namespaces = schema.namespaces.0.keys().filter(|&namespace| namespace != "public");
    sql.extend(namespaces.map(|namespace| format!("CREATE SCHEMA {}", name(namespace))));
    let (dependencies, mut made) = (schema.dependencies(), BTreeSet::new());
    let all = (schema.tables.keys().chain(schema.sequences.keys()))
        .chain(schema.routines.keys().chain(schema.views.keys()));
    all.for_each(|&id| create(schema, &dependencies, id, &mut made, &mut sql));
    let quoted = schema.routines.values().filter(|routine| routine.bound_body.is_none());
    sql.extend(quoted.map(|it| routine(schema, it, it.language, &it.body)));
    schema.tables.values().for_each(|table| finish_table(schema, table, &mut sql));
    // Sorted, because a restore gives the subjects other numbers.
    let comments = schema.comments.iter().map(|(&subject, text)| comment(schema, subject, text));
    sql.extend(comments.collect::<BTreeSet<_>>());
    roles(schema, &mut sql);
    grants(schema, &mut sql);
    sql
}

/// Adds an object, after those that it needs.
fn create(
    schema: &Schema,
    dependencies: &[Dependency],
    id: Oid,
    made: &mut BTreeSet<Oid>,
    sql: &mut Vec<String>,
) {
    if !made.insert(id) {
        return;
    }
    let is_own = |object: Object| object.oid() == id && !matches!(object, Object::Default(..));
    for edge in dependencies.iter().filter(|edge| is_own(edge.dependent)) {
        create(schema, dependencies, edge.on.oid(), made, sql);
    }
    if let Some(table) = schema.tables.get(&id) {
        sql.push(bare_table(schema, table));
        let relation = literal(&schema.show(id));
        match table.distribution {
            Distribution::Default => {}
            Distribution::By(column) => {
                let column = literal(&table.columns[column].name);
                sql.push(format!("SELECT create_distributed_table({relation}, {column})"));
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
        let columns = list(view.columns.iter().map(|column| &*column.name));
        sql.push(format!(
            "CREATE VIEW {} ({columns}) AS {}",
            schema.show(id),
            view.query.sql(schema)
        ));
    } else if let Some(function) = schema.routines.get(&id) {
        sql.push(routine(schema, function, Language::PlPgSql, "BEGIN END"));
    }
}

fn role(verb: &str, role_name: &str, role: &Role) -> String {
    let mut sql = format!("{verb} ROLE {}", name(role_name));
    let options = [
        (role.superuser, " SUPERUSER"),
        (role.can_login, " LOGIN"),
        (!role.inherits, " NOINHERIT"),
    ];
    sql.extend(options.into_iter().filter_map(|(is_on, word)| is_on.then_some(word)));
    sql.extend(role.verifier.iter().map(|kept| format!(" PASSWORD '{}'", kept.spell())));
    sql
}

fn roles(schema: &Schema, sql: &mut Vec<String>) {
    let others = schema.access.roles.iter().filter(|(role_name, _)| *role_name != SUPERUSER);
    sql.extend(others.map(|(role_name, other)| role("CREATE", role_name, other)));
    for (member, role) in &schema.access.roles {
        let groups = role.member_of.iter();
        sql.extend(groups.map(|group| format!("GRANT {} TO {}", name(group), name(member))));
        sql.extend(
            set_clauses(&role.settings).map(|set| format!("ALTER ROLE {}{set}", name(member))),
        );
    }
}

fn set_clauses(settings: &[(String, String)]) -> impl Iterator<Item = String> {
    settings.iter().map(|(parameter, value)| {
        let schema =
            |item: &str| literal(&Lexer::new(item).find_map(|it| it.name()).unwrap_or_default());
        let value = match parameter.as_str() {
            "search_path" => value.split(',').map(schema).collect::<Vec<_>>().join(", "),
            _ => literal(value),
        };
        format!(" SET {} TO {value}", name(parameter))
    })
}

fn grants(schema: &Schema, sql: &mut Vec<String>) {
    for namespace in schema.namespaces.0.keys() {
        sql.push(format!("REVOKE ALL ON ALL ROUTINES IN SCHEMA {} FROM PUBLIC", name(namespace)));
    }
    for grant in &schema.access.grants {
        let object = subject(schema, grant.object).replacen(
            "VIEW ",
            "TABLE ",
            usize::from(schema.views.contains_key(&grant.object)),
        );
        let role = if grant.role == PUBLIC { "PUBLIC".into() } else { name(&grant.role) };
        sql.push(format!("GRANT {} ON {object} TO {role}", grant.privilege.name()));
    }
}

/// An object with its kind, as `COMMENT` and `GRANT` name it.
fn subject(schema: &Schema, id: Oid) -> String {
    let constraint = constraints(schema).find(|(_, constraint)| constraint.id() == id);
    if let Some((table, constraint)) = constraint {
        return format!("CONSTRAINT {} ON {}", name(constraint.name()), schema.show(table.id));
    } else if let Some(routine) = schema.routines.get(&id) {
        let types: Vec<_> = routine.signature().iter().map(ToString::to_string).collect();
        return format!("ROUTINE {}({})", schema.show(id), types.join(", "));
    }
    let kind = match () {
        _ if schema.tables.contains_key(&id) => "TABLE",
        _ if schema.views.contains_key(&id) => "VIEW",
        _ if schema.sequences.contains_key(&id) => "SEQUENCE",
        _ if schema.index(id).is_some() => "INDEX",
        _ => return format!("SCHEMA {}", name(schema.namespace_name(id))),
    };
    format!("{kind} {}", schema.show(id))
}

fn list<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    names.into_iter().map(name).collect::<Vec<_>>().join(", ")
}

fn bare_table(schema: &Schema, table: &Table) -> String {
    let column = |(position, column): (usize, &Attribute)| {
        let mut sql = format!("{} {}", name(&column.name), column.ty);
        if column.not_null {
            sql += " NOT NULL";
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
    format!("CREATE TABLE {} ({})", schema.show(table.id), parts.join(", "))
}

fn comment(schema: &Schema, (id, column): (Oid, Option<usize>), text: &str) -> String {
    let column = column.map(|column| match schema.views.get(&id) {
        Some(view) => &view.columns[column].name,
        None => &schema.tables[&id].columns[column].name,
    });
    let subject = match column {
        Some(column) => format!("COLUMN {}.{}", schema.show(id), name(column)),
        None => subject(schema, id),
    };
    format!("COMMENT ON {subject} IS {}", literal(text))
}

fn finish_table(schema: &Schema, table: &Table, sql: &mut Vec<String>) {
    let alter = format!("ALTER TABLE {}", schema.show(table.id));
    for (_, column) in table.visible_columns() {
        let set = |default| format!("{alter} ALTER {} SET DEFAULT {default}", name(&column.name));
        sql.extend(definition::of_default(schema, column).map(set));
    }
    for check in &table.checks {
        sql.push(add_constraint(schema, table, Constraint::Check(check)));
    }
    for index in &table.indexes {
        sql.push(match index.kind {
            IndexKind::PrimaryKey => continue,
            IndexKind::UniqueConstraint => add_constraint(schema, table, Constraint::Key(index)),
            IndexKind::Unique | IndexKind::Plain => {
                definition::of_index(schema, table, index, true)
            }
        });
    }
}

fn constraint(schema: &Schema, table: &Table, constraint: Constraint) -> String {
    format!(
        "CONSTRAINT {} {}",
        name(constraint.name()),
        definition::of_constraint(schema, table, constraint)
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

fn routine(schema: &Schema, routine: &Routine, language: Language, body: &str) -> String {
    let parameters = definition::of_arguments(schema, routine, true);
    let mut sql = format!("{}({parameters})", schema.show(routine.id));
    sql = match definition::of_result(schema, routine) {
        None => format!("CREATE OR REPLACE PROCEDURE {sql}"),
        Some(result) => format!("CREATE OR REPLACE FUNCTION {sql} RETURNS {result}"),
    };
    let options = [
        (routine.is_strict, " STRICT"),
        (routine.is_stable, " STABLE"),
        (routine.is_definer, " SECURITY DEFINER"),
    ];
    sql.extend(options.into_iter().filter_map(|(is_on, words)| is_on.then_some(words)));
    sql.extend(set_clauses(&routine.settings));
    if let Some(body) = &routine.bound_body {
        return format!("{sql} RETURN {}", body.expression(schema));
    }
    let language = if language == Language::Sql { "sql" } else { "plpgsql" };
    format!("{sql} LANGUAGE {language} AS {}", literal(body))
}
