//! Parts of the schema as SQL, spelled as PostgreSQL spells them, since clients parse that text.
//! Expressions are the exception: they are shown as their author wrote them.

use shardline_value::{quote_identifier, quote_literal};

use crate::catalog::{
    Attribute, Check, Deferral, ForeignKey, Index, IndexKind, Language, Oid, Operation, Parameter,
    Reaction, Returns, Routine, Schema, Table, Trigger, TypeBody, UserType, names_in,
};
use crate::parse::lexer::Lexer;

#[derive(Clone, Copy)]
pub enum Constraint<'a> {
    Key(&'a Index),
    Check(&'a Check),
    Foreign(&'a ForeignKey),
}

pub fn constraints(schema: &Schema) -> impl Iterator<Item = (&Table, Constraint<'_>)> {
    schema.tables.values().flat_map(|table| {
        let keys = table.indexes.iter().filter(|index| index.is_constraint()).map(Constraint::Key);
        let checks = table.checks.iter().map(Constraint::Check);
        let foreign_keys = schema.shown_keys(table).map(Constraint::Foreign);
        keys.chain(checks).chain(foreign_keys).map(move |constraint| (table, constraint))
    })
}

pub fn domain_checks(schema: &Schema) -> impl Iterator<Item = (&UserType, &Check)> {
    schema.types.values().flat_map(|ty| {
        let checks = if let TypeBody::Domain(domain) = &ty.body { &domain.checks[..] } else { &[] };
        checks.iter().map(move |check| (ty, check))
    })
}

impl<'a> Constraint<'a> {
    fn parts(self) -> (Oid, &'a str, &'a [usize]) {
        match self {
            Constraint::Key(Index { id, name, columns, .. })
            | Constraint::Check(Check { id, name, columns, .. })
            | Constraint::Foreign(ForeignKey { id, name, columns, .. }) => (*id, name, columns),
        }
    }

    pub fn id(self) -> Oid {
        self.parts().0
    }

    pub fn name(self) -> &'a str {
        self.parts().1
    }

    pub fn deferral(self) -> Deferral {
        match self {
            Constraint::Key(Index { deferral, .. })
            | Constraint::Foreign(ForeignKey { deferral, .. }) => *deferral,
            Constraint::Check(_) => Deferral::Never,
        }
    }

    pub fn columns(self) -> &'a [usize] {
        self.parts().2
    }
}

pub fn of_constraint(
    schema: &Schema,
    table: &Table,
    constraint: Constraint,
    is_pretty: bool,
) -> String {
    let columns = column_list(table, constraint.columns());
    let included = match constraint {
        Constraint::Key(key) => of_included(table, key),
        Constraint::Check(_) | Constraint::Foreign(_) => String::new(),
    };
    let definition = match constraint {
        Constraint::Key(key) if key.kind == IndexKind::PrimaryKey => {
            format!("PRIMARY KEY {columns}{included}")
        }
        Constraint::Key(index) if index.excludes() => {
            let (elements, condition) = table.index_parts(index);
            let sql = |column: usize| of_element(schema, &table.columns[column]);
            let elements = elements.iter().zip(&index.exclusion);
            let elements = Vec::from_iter(
                elements.map(|(&at, operator)| format!("{} WITH {operator}", sql(at))),
            );
            let condition =
                condition.map(|at| format!(" WHERE ({})", of_condition(&sql(at), is_pretty)));
            let (method, condition) = (&index.method, condition.unwrap_or_default());
            format!("EXCLUDE USING {method} ({}){included}{condition}", elements.join(", "))
        }
        Constraint::Key(key) => format!("UNIQUE{} {columns}{included}", of_nulls(key)),
        Constraint::Check(check) => of_check(schema, check, is_pretty),
        Constraint::Foreign(key) => {
            let parent = &schema.tables[&key.parent];
            let set = Vec::from_iter(key.set_on_delete.iter().map(|&at| key.columns[at]));
            format!(
                "FOREIGN KEY {columns} REFERENCES {}{}{}{}{}{}",
                schema.show(parent.id),
                column_list(parent, &key.parent_columns),
                if key.matches_full { " MATCH FULL" } else { "" },
                of_reaction("UPDATE", key.on_update),
                of_reaction("DELETE", key.on_delete),
                if set.is_empty() {
                    String::new()
                } else {
                    format!(" {}", column_list(table, &set))
                },
            )
        }
    };
    definition
        + constraint.deferral().sql()
        + if table.is_valid(constraint.id()) { "" } else { " NOT VALID" }
}

fn of_nulls(index: &Index) -> &'static str {
    if index.clashing_nulls > 0 { " NULLS NOT DISTINCT" } else { "" }
}

pub fn of_check(schema: &Schema, check: &Check, is_pretty: bool) -> String {
    format!("CHECK ({})", of_condition(&check.condition.expression(schema), is_pretty))
}

/// A condition has one pair of parentheses around it, unless it is one name or call, or is to be pretty.
pub fn of_condition(sql: &str, is_pretty: bool) -> String {
    let bare = without_parentheses(sql);
    let after_name = Lexer::new(bare).nth(1).map(|token| &bare[token.start..]);
    let is_operation = after_name.is_some_and(|rest| without_parentheses(rest) == rest);
    if is_pretty || !is_operation { bare.into() } else { format!("({bare})") }
}

pub fn without_parentheses(sql: &str) -> &str {
    let mut depth = 0;
    let closing = Lexer::new(sql).find(|token| {
        depth += token.nesting();
        depth == 0
    });
    match closing {
        Some(last) if last.is(")") && last.end() == sql.len() => sql[1..last.start].trim_start(),
        _ => sql,
    }
}

fn of_reaction(event: &str, reaction: Reaction) -> String {
    let action = match reaction {
        Reaction::NoAction => return String::new(),
        Reaction::Restrict => "RESTRICT",
        Reaction::Cascade => "CASCADE",
        Reaction::SetNull => "SET NULL",
        Reaction::SetDefault => "SET DEFAULT",
    };
    format!(" ON {event} {action}")
}

/// Unless it is to be pretty, the table gets its namespace even where it does not need that.
pub fn of_index(schema: &Schema, table: &Table, index: &Index, is_pretty: bool) -> String {
    let (columns, condition) = table.index_parts(index);
    let element = |(at, &column): (usize, &usize)| {
        let mut sql = of_element(schema, &table.columns[column]);
        let options = index.options.get(at).cloned().unwrap_or_default();
        sql.extend(options.collation.map(|name| format!(" COLLATE {}", quote_identifier(&name))));
        sql.extend(options.operator_class.map(|name| format!(" {name}")));
        sql + match (options.is_descending, options.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        }
    };
    let condition = condition.map(|column| of_element(schema, &table.columns[column]));
    format!(
        "CREATE {}INDEX {} ON {}{}{}USING {} ({}){}{}",
        if !index.kind.allows_duplicates() { "UNIQUE " } else { "" },
        quote_identifier(&index.name),
        if table.partitioning.is_some() { "ONLY " } else { "" },
        if !is_pretty {
            schema.qualify(table.namespace, &table.name)
        } else {
            schema.show(table.id)
        },
        crate::catalog::hint::placement_hint(schema, table, index),
        index.method,
        columns.iter().enumerate().map(element).collect::<Vec<_>>().join(", "),
        of_included(table, index) + of_nulls(index),
        condition
            .map(|condition| format!(" WHERE {}", of_condition(&condition, is_pretty)))
            .unwrap_or_default(),
    )
}

fn of_included(table: &Table, index: &Index) -> String {
    match &index.included[..] {
        [] => String::new(),
        included => format!(" INCLUDE {}", column_list(table, included)),
    }
}

/// A column or an expression of an index.
pub fn of_element(schema: &Schema, column: &Attribute) -> String {
    let expression = column.index_expression().map(|it| it.expression(schema));
    expression.unwrap_or_else(|| quote_identifier(&column.name).into_owned())
}

fn column_list(table: &Table, columns: &[usize]) -> String {
    let names: Vec<_> = table.column_names(columns).into_iter().map(quote_identifier).collect();
    format!("({})", names.join(", "))
}

pub fn of_trigger(schema: &Schema, trigger: &Trigger, qualifies: bool) -> String {
    let operation = |operation: &Operation| match (operation, schema.tables.get(&trigger.relation))
    {
        (Operation::Update, Some(table)) if !trigger.columns.is_empty() => {
            format!("UPDATE OF {}", column_list(table, &trigger.columns).trim_matches(['(', ')']))
        }
        _ => operation.sql().to_owned(),
    };
    let relation =
        match (schema.namespace_of(trigger.relation), schema.relation_name(trigger.relation)) {
            (Some(namespace), Some(name)) if qualifies => schema.qualify(namespace, name),
            _ => schema.show(trigger.relation),
        };
    let mut sql = format!(
        "CREATE {}TRIGGER {} {} {} ON {relation}",
        if trigger.deferral.is_some() { "CONSTRAINT " } else { "" },
        quote_identifier(&trigger.name),
        trigger.timing.sql(),
        trigger.operations.iter().map(operation).collect::<Vec<_>>().join(" OR "),
    );
    sql += match trigger.deferral {
        None => "",
        Some(Deferral::Never) => " NOT DEFERRABLE INITIALLY IMMEDIATE",
        Some(Deferral::InitiallyImmediate) => " DEFERRABLE INITIALLY IMMEDIATE",
        Some(deferred) => deferred.sql(),
    };
    sql.extend(trigger.has_transition_tables().then_some(" REFERENCING"));
    for (side, name) in ["OLD", "NEW"].iter().zip(&trigger.transition_tables) {
        sql.extend(name.iter().map(|name| format!(" {side} TABLE AS {}", quote_identifier(name))));
    }
    let condition =
        trigger.condition.as_ref().map(|it| format!(" WHEN ({})", it.expression(schema)));
    let arguments = Vec::from_iter(trigger.arguments.iter().map(|it| quote_literal(it)));
    let (level, function) = (trigger.level(), schema.show(trigger.routine));
    format!(
        "{sql} FOR EACH {level}{} EXECUTE FUNCTION {function}({})",
        condition.unwrap_or_default(),
        arguments.join(", ")
    )
}

/// An identity column has a default here, but not in PostgreSQL.
pub fn of_default(schema: &Schema, column: &Attribute) -> Option<String> {
    column.default.as_ref().filter(|_| column.identity.is_none()).map(|it| it.expression(schema))
}

pub fn of_arguments(schema: &Schema, routine: &Routine, with_defaults: bool) -> String {
    let argument = |parameter: &Parameter| {
        let mode = match (parameter.is_input, parameter.is_output) {
            _ if parameter.is_variadic => "VARIADIC ",
            (true, true) => "INOUT ",
            (false, _) => "OUT ",
            (true, false) if routine.is_procedure => "IN ",
            (true, false) => "",
        };
        let default = parameter.default.as_ref().filter(|_| with_defaults);
        let default =
            default.map(|it| format!(" DEFAULT {}", it.expression(schema))).unwrap_or_default();
        format!("{mode}{}{default}", named_type(&parameter.name, schema.type_name(parameter.ty)))
    };
    let listed = routine.parameters.iter().filter(|it| it.is_input || !routine.returns_table);
    listed.map(argument).collect::<Vec<_>>().join(", ")
}

fn named_type(name: &str, ty: String) -> String {
    match name {
        "" => ty,
        _ => format!("{} {ty}", quote_identifier(name)),
    }
}

pub fn of_result(schema: &Schema, routine: &Routine) -> Option<String> {
    let result = match &routine.returns {
        _ if routine.is_procedure => return None,
        _ if routine.returns_table => {
            let columns = routine
                .columns()
                .into_iter()
                .map(|it| named_type(&it.name, schema.type_name(it.ty)));
            return Some(format!("TABLE({})", columns.collect::<Vec<_>>().join(", ")));
        }
        Returns::Nothing => "void".to_owned(),
        Returns::Trigger => "trigger".to_owned(),
        Returns::Scalar(ty) => schema.type_name(*ty),
        Returns::Row(_) => routine.returns_rows_of.map_or("record".into(), |id| schema.show(id)),
    };
    Some(if routine.returns_set { format!("SETOF {result}") } else { result })
}

/// A body that was not written in quotes.
pub fn of_bound_body(schema: &Schema, routine: &Routine) -> Option<String> {
    let body = routine.bound_body.as_ref()?;
    let sql = match routine.is_atomic {
        true => format!("BEGIN ATOMIC\n {};\nEND", body.sql(schema)),
        false => format!("RETURN {}", body.expression(schema)),
    };
    Some(routine.with_own_label(sql, schema))
}

pub fn of_routine(schema: &Schema, routine: &Routine) -> String {
    let kind = if routine.is_procedure { "procedure" } else { "function" };
    let mut lines = vec![format!(
        "CREATE OR REPLACE {} {}({})",
        kind.to_uppercase(),
        schema.qualify(routine.namespace, &routine.name),
        of_arguments(schema, routine, true)
    )];
    lines.extend(of_result(schema, routine).map(|result| format!(" RETURNS {result}")));
    lines.push(format!(
        " LANGUAGE {}",
        if routine.language == Language::Sql { "sql" } else { "plpgsql" }
    ));
    let options = [
        (routine.is_immutable, " IMMUTABLE"),
        (routine.is_stable && !routine.is_immutable, " STABLE"),
        (routine.is_strict, " STRICT"),
        (routine.is_definer, " SECURITY DEFINER"),
    ];
    let options =
        String::from_iter(options.into_iter().filter_map(|(is_on, it)| is_on.then_some(it)));
    lines.extend(Some(options).filter(|options| !options.is_empty()));
    for (name, value) in &routine.settings {
        let parts = if name == "search_path" { names_in(value) } else { vec![value.clone()] };
        let parts: Vec<_> = parts.iter().map(|part| quote_literal(part)).collect();
        let value = if parts.is_empty() { "''".into() } else { parts.join(", ") };
        lines.push(format!(" SET {name} TO {value}"));
    }
    let mut tag = format!("${kind}");
    while routine.body.contains(&tag) {
        tag.push('x');
    }
    let quoted = || format!("AS {tag}${}{tag}$", routine.body);
    lines.push(of_bound_body(schema, routine).unwrap_or_else(quoted));
    lines.join("\n") + "\n"
}
