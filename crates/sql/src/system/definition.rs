//! Parts of the schema as SQL, spelled as PostgreSQL spells them, since clients parse that text.
//! Expressions are the exception: they are shown as their author wrote them.

use shardline_value::Type;

use crate::catalog::{
    Attribute, Check, Database, ForeignKey, Index, IndexKind, Oid, Parameter, Reaction, Returns,
    Routine, Schema, Table, View,
};
use crate::parse::lexer::quote_if_needed;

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

    pub fn columns(self) -> &'a [usize] {
        self.parts().2
    }
}

pub fn of_constraint(schema: &Schema, table: &Table, constraint: Constraint) -> String {
    let columns = column_list(table, constraint.columns());
    match constraint {
        Constraint::Key(key) if key.kind == IndexKind::PrimaryKey => {
            format!("PRIMARY KEY {columns}")
        }
        Constraint::Key(_) => format!("UNIQUE {columns}"),
        Constraint::Check(check) => format!("CHECK ({})", check.condition),
        Constraint::Foreign(key) => {
            let parent = &schema.tables[&key.parent];
            format!(
                "FOREIGN KEY {columns} REFERENCES {}{}{}{}",
                quote_if_needed(&parent.name),
                column_list(parent, &key.parent_columns),
                of_reaction("UPDATE", key.on_update),
                of_reaction("DELETE", key.on_delete),
            )
        }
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

/// `qualifier` goes before the table's name.
pub fn of_index(table: &Table, index: &Index, qualifier: &str) -> String {
    let (columns, condition) = table.index_parts(index);
    let condition = condition.map(|column| format!(" WHERE {}", table.columns[column].name));
    format!(
        "CREATE {}INDEX {} ON {qualifier}{} USING btree {}{}",
        if index.is_unique() { "UNIQUE " } else { "" },
        quote_if_needed(&index.name),
        quote_if_needed(&table.name),
        column_list(table, columns),
        condition.unwrap_or_default(),
    )
}

/// A column or an expression of an index.
pub fn of_element(column: &Attribute) -> String {
    if column.is_derived() { column.name.clone() } else { quote_if_needed(&column.name) }
}

fn column_list(table: &Table, columns: &[usize]) -> String {
    let names: Vec<_> = columns.iter().map(|&column| of_element(&table.columns[column])).collect();
    format!("({})", names.join(", "))
}

/// An identity column has a default here, but not in PostgreSQL.
pub fn of_default(column: &Attribute) -> Option<&str> {
    column.default.as_deref().filter(|_| column.identity.is_none())
}

pub fn of_arguments(routine: &Routine, with_defaults: bool) -> String {
    let argument = |parameter: &Parameter| {
        let mode = match (parameter.is_input, parameter.is_output) {
            (true, true) => "INOUT ",
            (false, _) => "OUT ",
            (true, false) if routine.is_procedure => "IN ",
            (true, false) => "",
        };
        let default = parameter.default.as_ref().filter(|_| with_defaults);
        let default = default.map(|text| format!(" DEFAULT {text}")).unwrap_or_default();
        format!("{mode}{}{default}", named_type(&parameter.name, parameter.ty))
    };
    routine.parameters.iter().map(argument).collect::<Vec<_>>().join(", ")
}

fn named_type(name: &str, ty: Type) -> String {
    match name {
        "" => ty.base().to_string(),
        _ => format!("{} {}", quote_if_needed(name), ty.base()),
    }
}

pub fn of_result(routine: &Routine) -> Option<String> {
    let result = match &routine.returns {
        _ if routine.is_procedure => return None,
        Returns::Nothing => "void".to_owned(),
        Returns::Scalar(ty) => ty.base().to_string(),
        Returns::Row(_) => "record".to_owned(),
    };
    Some(if routine.returns_set { format!("SETOF {result}") } else { result })
}

/// A view keeps only the names of its columns. The types come from planning its query.
pub fn columns_of_view(database: &Database, view: &View) -> Vec<Attribute> {
    let planned = database.plan_text(&view.query, &[]).ok();
    let columns = planned.and_then(|planned| planned.columns.clone()).unwrap_or_default();
    view.columns
        .iter()
        .zip(&*columns)
        .map(|(name, column)| Attribute::new(name, column.ty))
        .collect()
}
