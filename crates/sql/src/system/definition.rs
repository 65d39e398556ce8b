//! Parts of the schema as SQL, spelled as PostgreSQL spells them, since clients parse that text.
//! Expressions are the exception: they are shown as their author wrote them.

use shardline_value::quote_identifier;

use crate::catalog::{
    Attribute, Check, Deferral, ForeignKey, Index, IndexKind, Oid, Parameter, Reaction, Returns,
    Routine, Schema, Table, View,
};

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
        let foreign_keys = table.foreign_keys.iter().map(Constraint::Foreign);
        keys.chain(checks).chain(foreign_keys).map(move |constraint| (table, constraint))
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

pub fn of_constraint(schema: &Schema, table: &Table, constraint: Constraint) -> String {
    let columns = column_list(table, constraint.columns());
    let included = match constraint {
        Constraint::Key(key) => of_included(table, key),
        Constraint::Check(_) | Constraint::Foreign(_) => String::new(),
    };
    let definition = match constraint {
        Constraint::Key(key) if key.kind == IndexKind::PrimaryKey => {
            format!("PRIMARY KEY {columns}{included}")
        }
        Constraint::Key(key) => format!("UNIQUE{} {columns}{included}", of_nulls(key)),
        Constraint::Check(check) => format!("CHECK ({})", check.condition.expression(schema)),
        Constraint::Foreign(key) => {
            let parent = &schema.tables[&key.parent];
            format!(
                "FOREIGN KEY {columns} REFERENCES {}{}{}{}",
                schema.show(parent.id),
                column_list(parent, &key.parent_columns),
                of_reaction("UPDATE", key.on_update),
                of_reaction("DELETE", key.on_delete),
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

/// `qualifies` is whether the table gets its namespace even where it does not need that.
pub fn of_index(schema: &Schema, table: &Table, index: &Index, qualifies: bool) -> String {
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
        "CREATE {}INDEX {} ON {} USING {} ({}){}{}",
        if index.kind != IndexKind::Plain { "UNIQUE " } else { "" },
        quote_identifier(&index.name),
        if qualifies {
            schema.qualify(table.namespace, &table.name)
        } else {
            schema.show(table.id)
        },
        index.method,
        columns.iter().enumerate().map(element).collect::<Vec<_>>().join(", "),
        of_included(table, index) + of_nulls(index),
        condition.map(|condition| format!(" WHERE {condition}")).unwrap_or_default(),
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
    routine.parameters.iter().map(argument).collect::<Vec<_>>().join(", ")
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
        Returns::Nothing => "void".to_owned(),
        Returns::Scalar(ty) => schema.type_name(*ty),
        Returns::Row(_) => routine.returns_rows_of.map_or("record".into(), |id| schema.show(id)),
    };
    Some(if routine.returns_set { format!("SETOF {result}") } else { result })
}

pub fn columns_of_view(view: &View) -> Vec<Attribute> {
    view.columns.iter().map(|column| Attribute::new(&column.name, column.ty)).collect()
}
