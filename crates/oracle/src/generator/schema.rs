//! Tables: their types, keys, constraints and placement, and changes to them.

use super::Generator;
use super::expression::{Class, Operand};

#[derive(Clone)]
pub struct Table {
    pub name: String,
    pub columns: Vec<Column>,
    /// The primary key is this many of the first columns.
    pub key_length: usize,
}

#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub sql_type: &'static str,
    pub class: Class,
    /// Whether it is, or may be, part of a unique key, an index or a foreign key.
    pub keyed: bool,
}

/// Repeated to make the commoner types commoner.
const TYPES: [(&str, Class); 28] = [
    ("smallint", Class::Int),
    ("int", Class::Int),
    ("int", Class::Int),
    ("int", Class::Int),
    ("bigint", Class::Int),
    ("bigint", Class::Int),
    ("bigint", Class::Int),
    ("numeric(10,2)", Class::Numeric),
    ("numeric(10,2)", Class::Numeric),
    ("numeric", Class::Numeric),
    ("double precision", Class::Float),
    ("text", Class::Text),
    ("text", Class::Text),
    ("varchar(8)", Class::Text),
    ("char(8)", Class::Text),
    ("boolean", Class::Bool),
    ("date", Class::Date),
    ("timestamp", Class::Timestamp),
    ("timestamptz", Class::Timestamp),
    ("interval", Class::Interval),
    ("uuid", Class::Uuid),
    ("bytea", Class::Bytes),
    ("jsonb", Class::Json),
    ("mood", Class::Enum),
    ("time", Class::Time),
    ("inet", Class::Inet),
    ("pair", Class::Composite),
    ("modest", Class::Int),
];

/// One label is added in the middle, so that the order is not that of creation.
pub const USER_TYPES: [&str; 4] = [
    "CREATE TYPE mood AS ENUM ('sad', 'fine', 'happy')",
    "ALTER TYPE mood ADD VALUE 'so so' BEFORE 'fine'",
    "CREATE TYPE pair AS (n int, mood mood)",
    "CREATE DOMAIN modest AS int DEFAULT 3 CHECK (VALUE <> 11)",
];

impl Table {
    pub fn operands(&self, alias: &str) -> Vec<Operand> {
        let operand = |(index, column): (usize, &Column)| Operand {
            sql: format!("{alias}.{}", column.name),
            class: column.class,
            padded: column.sql_type.starts_with("char"),
            keyed: column.keyed,
            in_primary_key: index < self.key_length,
        };
        self.columns.iter().enumerate().map(operand).collect()
    }

    pub fn key(&self) -> String {
        names(&self.columns[..self.key_length])
    }
}

pub fn names(columns: &[Column]) -> String {
    columns.iter().map(|column| &*column.name).collect::<Vec<_>>().join(", ")
}

/// What follows a table's definition, to partition half of those that begin with an integer.
fn partitioning(table: &Table, choice: usize) -> String {
    let (name, Column { name: key, class, .. }) = (&table.name, &table.columns[0]);
    let (method, bounds) = match choice % 6 {
        // Any other column may be dropped.
        _ if *class != Class::Int || table.key_length == 0 => return String::new(),
        0 => ("LIST", ["FOR VALUES IN (1, 4, -1)", "FOR VALUES IN (2)", "DEFAULT"]),
        1 => (
            "RANGE",
            ["FOR VALUES FROM (MINVALUE) TO (2)", "FOR VALUES FROM (2) TO (5)", "DEFAULT"],
        ),
        2 => (
            "HASH",
            [
                "FOR VALUES WITH (MODULUS 2, REMAINDER 0)",
                "FOR VALUES WITH (MODULUS 4, REMAINDER 1)",
                "FOR VALUES WITH (MODULUS 4, REMAINDER 3)",
            ],
        ),
        _ => return String::new(),
    };
    let children = bounds
        .iter()
        .enumerate()
        .map(|(n, it)| format!("; CREATE TABLE {name}_{n} PARTITION OF {name} {it}"));
    format!(" PARTITION BY {method} ({key}){}", children.collect::<String>())
}

impl Generator {
    pub fn create_table(&mut self) {
        let name = format!("t{}", self.tables.len());
        let key_length = self.pick(&[0, 1, 1, 1, 1, 2, 2, 3]);
        let (mut columns, mut parts) = (Vec::new(), Vec::new());
        for index in 0..key_length + self.rng.usize(2..=5) {
            let (mut column, definition) = self.column(index < key_length);
            column.keyed |= index < key_length;
            columns.push(column);
            parts.push(definition);
        }
        let table = Table { name: name.clone(), columns, key_length };
        parts.extend((key_length > 0).then(|| format!("PRIMARY KEY ({})", table.key())));
        let sql = format!("CREATE TABLE {name} ({})", parts.join(", "));
        let sql = sql + &partitioning(&table, self.names);
        self.emit(sql).writes = true;
        let column = self.pick(&table.columns[..key_length.max(1)]);
        self.tables.push(table);
        match self.rng.u8(..6) {
            0 => drop(self.emit(format!("SELECT 1 FROM create_reference_table('{name}')"))),
            1..4 => {
                let widths: &[&str] = match column.class {
                    Class::Int => &["", ", 2", ", 4", ", 4"],
                    Class::Date => &["", ", interval '7 days'"],
                    Class::Timestamp => &["", ", interval '1 hour'", ", interval '30 days'"],
                    _ => &[""],
                };
                let arguments = format!("'{name}', '{}'{}", column.name, self.pick(widths));
                self.emit(format!("SELECT 1 FROM create_distributed_table({arguments})"));
            }
            _ => {}
        }
        for _ in 0..self.rng.usize(..3) {
            self.add_key(self.tables.len() - 1);
        }
    }

    fn column(&mut self, in_key: bool) -> (Column, String) {
        let (sql_type, class) =
            if in_key && self.chance(50) { self.pick(&TYPES[..7]) } else { self.pick(&TYPES) };
        let name = self.name("c");
        let mut definition = format!("{name} {sql_type}");
        if !in_key && self.chance(30) {
            definition += &format!(" DEFAULT {}", self.literal(class));
            definition += if self.chance(40) { " NOT NULL" } else { "" };
        }
        if matches!(class, Class::Int | Class::Numeric) && self.chance(20) {
            definition +=
                &format!(" CHECK ({name} {})", self.pick(&[">= -2", "> -30", "< 25", "<> 7"]));
        }
        (Column { name, sql_type, class, keyed: false }, definition)
    }

    /// An index, a unique key or a foreign key.
    fn add_key(&mut self, index: usize) {
        let table = self.tables[index].clone();
        let mut positions = self.several(1..=2, |g| g.rng.usize(..table.columns.len()));
        positions.dedup();
        let columns: Vec<_> = positions.iter().map(|&i| table.columns[i].clone()).collect();
        positions.iter().for_each(|&i| self.tables[index].columns[i].keyed = true);
        let (name, list) = (&table.name, names(&columns));
        let is_parent = |parent: &&Table| {
            let [key, column] = [&parent.columns[0], &columns[0]];
            parent.key_length == 1
                && (key.sql_type == column.sql_type || [key.class, column.class] == [Class::Int; 2])
        };
        // One foreign key a table, to an earlier one: the order of several cascades would matter.
        let declared = format!("{name} ADD FOREIGN");
        let parent = self.tables[..index].iter().find(is_parent).map(|parent| parent.name.clone());
        let parent = parent.filter(|_| !self.statements.iter().any(|s| s.sql.contains(&declared)));
        let sql = match (parent, self.rng.u8(..6)) {
            (Some(parent), ..4) => {
                let actions = ["NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL"];
                let (column, delete, update) =
                    (&columns[0].name, self.pick(&actions), self.pick(&actions));
                format!(
                    "ALTER TABLE {declared} KEY ({column}) REFERENCES {parent} ON DELETE {delete} ON UPDATE {update}"
                )
            }
            (_, 0) => format!("CREATE UNIQUE INDEX {} ON {name} ({list})", self.name("i")),
            (_, 1) => {
                let (operand, unique) =
                    (&table.operands(name)[positions[0]], self.pick(&["", "UNIQUE"]));
                let (index, element) = (
                    self.name("i"),
                    self.pick(&[&*list, &format!("({0} IS NULL), {0}", operand.sql)]).to_owned(),
                );
                let condition = format!("{} > {}", operand.sql, self.literal(operand.class));
                format!("CREATE {unique} INDEX {index} ON {name} ({element}) WHERE {condition}")
            }
            (_, 4) => format!("ALTER TABLE {name} ADD UNIQUE ({list})"),
            _ => format!("CREATE INDEX {} ON {name} ({list})", self.name("i")),
        };
        self.emit(sql).writes = true;
    }

    pub fn alter_table(&mut self) {
        let index = self.rng.usize(..self.tables.len());
        let Table { name, columns, .. } = self.tables[index].clone();
        let column = self.pick(&columns);
        let change = match self.rng.u8(..9) {
            0..3 => return self.add_key(index),
            3 | 4 if !column.keyed && columns.len() > 3 => {
                self.tables[index].columns.retain(|kept| kept.name != column.name);
                format!("DROP COLUMN {}", column.name)
            }
            5 => format!("ALTER {} SET DEFAULT {}", column.name, self.literal(column.class)),
            6 => format!("ALTER {} {} NOT NULL", column.name, self.pick(&["SET", "DROP"])),
            _ => {
                let (sql_type, class) = self.pick(&TYPES);
                let name = self.name("c");
                let default = self.maybe(50, |g| format!(" DEFAULT {}", g.literal(class)));
                let change = format!("ADD COLUMN {name} {sql_type}{default}");
                self.tables[index].columns.push(Column { name, sql_type, class, keyed: false });
                change
            }
        };
        self.emit(format!("ALTER TABLE {name} {change}")).writes = true;
    }
}
