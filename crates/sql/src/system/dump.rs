//! `shardline_dump`: the SQL that makes this schema again, for `shardline backup`.
//!
//! Its rows come in the order in which a restore needs them, and `step` says what each one is:
//!
//! - `before`: a statement to run while the tables are empty;
//! - `rows`: the name of a table, with the number of partitions to read it by, if it has any;
//! - `after`: a statement to run once the rows are in;
//! - `ask`: a query for such a statement, since only a sequence's counter knows where it stands.
//!
//! Views, defaults and functions may all name each other. So tables and functions are first made
//! bare, and get their expressions and bodies once every name exists.

use std::collections::BTreeSet;

use shardline_value::{quote_identifier as name, quote_literal as literal};

use super::table::{Record, record};
use crate::access::{PUBLIC, Role, SUPERUSER};
use crate::catalog::{
    Attribute, Distribution, ForeignKey, Identity, Index, IndexKind, Language, Oid, Parameter,
    Reaction, Returns, Routine, Schema, Sequence, Table,
};
use crate::execute::{Flow, Run};
use crate::parse::lexer::Lexer;

pub fn rows(run: &Run) -> Vec<Record> {
    let database = run.database();
    let schema = &database.schema;
    let row = |step: &str, sql: String| record! { step: step, sql: sql };
    let mut rows: Vec<_> = before(schema).into_iter().map(|sql| row("before", sql)).collect();
    for table in schema.tables.values() {
        let partitions = (!table.is_reference()).then(|| run.partitions().count() as i64);
        rows.push(record! { step: "rows", sql: *name(&table.name), partitions: partitions });
    }
    for table in schema.tables.values() {
        let keys = table.foreign_keys.iter();
        rows.extend(keys.map(|key| row("after", foreign_key(schema, table, key))));
    }
    // By name, because a restore makes those of identity columns first.
    let mut sequences: Vec<_> = schema.sequences.values().collect();
    sequences.sort_by_key(|sequence| &sequence.name);
    for sequence in sequences {
        let query = format!("SELECT shardline_dump_sequence({})", relation(&sequence.name));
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
    Ok(format!("SELECT setval({}, '{number}', {is_used})", relation(&sequence.name)))
}

fn before(schema: &Schema) -> Vec<String> {
    let mut sql = Vec::new();
    for table in schema.tables.values() {
        sql.push(bare_table(schema, table));
        match table.distribution {
            Distribution::Default => {}
            Distribution::By(column) => {
                let (table, column) = (relation(&table.name), literal(&table.columns[column].name));
                sql.push(format!("SELECT create_distributed_table({table}, {column})"));
            }
            Distribution::Reference => {
                sql.push(format!("SELECT create_reference_table({})", relation(&table.name)));
            }
        }
    }
    for sequence in schema.sequences.values() {
        let owner = sequence.owner.map(|(table, column)| {
            let table = &schema.tables[&table];
            (table, &table.columns[column])
        });
        let owned_by = match owner {
            None => String::new(),
            Some((_, column)) if column.identity.is_some() => continue,
            Some((table, column)) => {
                format!(" OWNED BY {}.{}", name(&table.name), name(&column.name))
            }
        };
        let (name, options) = (name(&sequence.name), sequence_options(sequence));
        sql.push(format!("CREATE SEQUENCE {name} AS {} {options}{owned_by}", sequence.ty));
    }
    sql.extend(
        schema.routines.values().map(|r| routine(schema, r, Language::PlPgSql, "BEGIN END")),
    );
    let mut made = BTreeSet::new();
    schema.views.keys().for_each(|&id| view(schema, id, &mut made, &mut sql));
    sql.extend(schema.routines.values().map(|r| routine(schema, r, r.language, &r.body)));
    schema.tables.values().for_each(|table| finish_table(table, &mut sql));
    // Sorted, because a restore gives the subjects other numbers.
    let comments = schema.comments.iter().map(|(&subject, text)| comment(schema, subject, text));
    sql.extend(comments.collect::<BTreeSet<_>>());
    roles(schema, &mut sql);
    grants(schema, &mut sql);
    sql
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
    sql.push("REVOKE ALL ON ALL ROUTINES IN SCHEMA public FROM PUBLIC".into());
    for grant in &schema.access.grants {
        let object = match (schema.routines.get(&grant.object), schema.relation_name(grant.object))
        {
            (Some(routine), _) => {
                let types: Vec<_> = routine.signature().iter().map(ToString::to_string).collect();
                format!("ROUTINE {}({})", name(&routine.name), types.join(", "))
            }
            (None, relation) => {
                let kind =
                    if schema.sequences.contains_key(&grant.object) { "SEQUENCE" } else { "TABLE" };
                format!("{kind} {}", name(relation.unwrap_or_default()))
            }
        };
        let role = if grant.role == PUBLIC { "PUBLIC".into() } else { name(&grant.role) };
        sql.push(format!("GRANT {} ON {object} TO {role}", grant.privilege.name()));
    }
}

/// A relation's name as a function's argument.
fn relation(relation: &str) -> String {
    literal(&name(relation))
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
    let key = table.primary_key().map(|key| constraint(table, key));
    let parts: Vec<_> = table.visible_columns().map(column).chain(key).collect();
    format!("CREATE TABLE {} ({})", name(&table.name), parts.join(", "))
}

fn comment(schema: &Schema, (id, column): (Oid, Option<usize>), text: &str) -> String {
    let relation = name(schema.relation_name(id).unwrap_or_default());
    let subject = match (schema.tables.get(&id), column) {
        (Some(table), Some(column)) => {
            format!("COLUMN {relation}.{}", name(&table.columns[column].name))
        }
        (Some(_), None) => format!("TABLE {relation}"),
        _ if schema.views.contains_key(&id) => format!("VIEW {relation}"),
        _ if schema.sequences.contains_key(&id) => format!("SEQUENCE {relation}"),
        _ => format!("INDEX {relation}"),
    };
    format!("COMMENT ON {subject} IS {}", literal(text))
}

fn finish_table(table: &Table, sql: &mut Vec<String>) {
    let alter = format!("ALTER TABLE {}", name(&table.name));
    for (_, column) in table.visible_columns().filter(|(_, column)| column.identity.is_none()) {
        let set = |default| format!("{alter} ALTER {} SET DEFAULT {default}", name(&column.name));
        sql.extend(column.default.as_ref().map(set));
    }
    for check in &table.checks {
        sql.push(format!(
            "{alter} ADD CONSTRAINT {} CHECK ({})",
            name(&check.name),
            check.condition
        ));
    }
    for index in &table.indexes {
        sql.push(match index.kind {
            IndexKind::PrimaryKey => continue,
            IndexKind::UniqueConstraint => format!("{alter} ADD {}", constraint(table, index)),
            IndexKind::Unique | IndexKind::Plain => super::definition::of_index(table, index, ""),
        });
    }
}

fn constraint(table: &Table, index: &Index) -> String {
    let kind = if index.kind == IndexKind::PrimaryKey { "PRIMARY KEY" } else { "UNIQUE" };
    format!(
        "CONSTRAINT {} {kind} ({})",
        name(&index.name),
        list(table.column_names(&index.columns))
    )
}

fn foreign_key(schema: &Schema, table: &Table, key: &ForeignKey) -> String {
    let words = |reaction| match reaction {
        Reaction::NoAction => "NO ACTION",
        Reaction::Restrict => "RESTRICT",
        Reaction::Cascade => "CASCADE",
        Reaction::SetNull => "SET NULL",
        Reaction::SetDefault => "SET DEFAULT",
    };
    let parent = &schema.tables[&key.parent];
    format!(
        "ALTER TABLE {} ADD CONSTRAINT {} FOREIGN KEY ({}) REFERENCES {} ({}) ON DELETE {} ON UPDATE {}",
        name(&table.name),
        name(&key.name),
        list(table.column_names(&key.columns)),
        name(&parent.name),
        list(parent.column_names(&key.parent_columns)),
        words(key.on_delete),
        words(key.on_update),
    )
}

fn sequence_options(sequence: &Sequence) -> String {
    let Sequence { increment, min, max, start, cache, .. } = sequence;
    let cycle = if sequence.cycles { " CYCLE" } else { "" };
    format!(
        "INCREMENT {increment} MINVALUE {min} MAXVALUE {max} START {start} CACHE {cache}{cycle}"
    )
}

/// Adds a view, after the views that it reads.
fn view(schema: &Schema, id: Oid, made: &mut BTreeSet<Oid>, sql: &mut Vec<String>) {
    let Some(definition) = schema.views.get(&id).filter(|_| made.insert(id)) else { return };
    definition.reads.iter().for_each(|&read| view(schema, read, made, sql));
    let columns = list(definition.columns.iter().map(String::as_str));
    sql.push(format!("CREATE VIEW {} ({columns}) AS {}", name(&definition.name), definition.query));
}

fn routine(schema: &Schema, routine: &Routine, language: Language, body: &str) -> String {
    let mut parameters: Vec<_> = routine.parameters.iter().map(parameter).collect();
    let result = match &routine.returns {
        Returns::Nothing => "void".to_owned(),
        Returns::Scalar(ty) => ty.to_string(),
        Returns::Row(_) if routine.parameters.iter().any(|p| p.is_output) => "record".to_owned(),
        // It was declared to return a table's rows, as that table then was.
        Returns::Row(columns) => match schema.tables.values().find(|t| t.row_type() == *columns) {
            Some(table) => name(&table.name).into_owned(),
            None => {
                parameters
                    .extend(columns.iter().map(|c| format!("OUT {} {}", name(&c.name), c.ty)));
                if let [only] = &columns[..] { only.ty.to_string() } else { "record".to_owned() }
            }
        },
    };
    let mut sql = format!("{}({})", name(&routine.name), parameters.join(", "));
    sql = match (routine.is_procedure, routine.returns_set) {
        (true, _) => format!("CREATE OR REPLACE PROCEDURE {sql}"),
        (false, true) => format!("CREATE OR REPLACE FUNCTION {sql} RETURNS SETOF {result}"),
        (false, false) => format!("CREATE OR REPLACE FUNCTION {sql} RETURNS {result}"),
    };
    let options = [
        (routine.is_strict, " STRICT"),
        (routine.is_stable, " STABLE"),
        (routine.is_definer, " SECURITY DEFINER"),
    ];
    sql.extend(options.into_iter().filter_map(|(is_on, words)| is_on.then_some(words)));
    sql.extend(set_clauses(&routine.settings));
    let language = if language == Language::Sql { "sql" } else { "plpgsql" };
    format!("{sql} LANGUAGE {language} AS {}", literal(body))
}

fn parameter(parameter: &Parameter) -> String {
    let mode = match (parameter.is_input, parameter.is_output) {
        (true, true) => "INOUT",
        (true, false) => "IN",
        (false, _) => "OUT",
    };
    let name = if parameter.name.is_empty() { "".into() } else { name(&parameter.name) };
    let default = parameter.default.iter().map(|default| format!(" DEFAULT {default}"));
    format!("{mode} {name} {}{}", parameter.ty, default.collect::<String>())
}
