//! How a system table is written down: its columns, and a function or a query for its rows.
//!
//! PostgreSQL's catalog has many columns for features that this engine lacks. Clients ask for them
//! all the same, so a row names only the columns that matter, and the rest take their defaults.

use std::rc::Rc;

use shardline_value::{Context, Interval, Type, Value};

use super::postgres::PostgresRelation;
use crate::catalog::{Oid, Schema};
use crate::plan::Row;

pub struct SystemTable {
    pub schema: &'static str,
    pub name: &'static str,
    pub id: Oid,
    /// Empty for a view that only other views use, whose query gives its columns.
    pub columns: Vec<(&'static str, Type)>,
    /// Whether every partition is asked for rows, and not just the coordinator.
    pub is_per_partition: bool,
    /// Whether only superusers may read it, since it shows keys or password verifiers.
    pub is_restricted: bool,
    /// Whether the members of `pg_monitor` may, all the same.
    pub is_for_monitors: bool,
    defaults: Vec<Value>,
    pub source: Source,
}

pub type Record = Vec<(&'static str, Value)>;

pub enum Source {
    /// Its rows are kept until the schema changes.
    Schema(fn(&Schema) -> Vec<Record>),
    Live(Live),
    /// It is bound in place of the table. The columns that it does not name are NULL.
    Query(&'static str),
}

/// A table whose rows the executor works out at each read.
#[derive(Clone, Copy)]
pub enum Live {
    Distributions,
    UnusedIndexes,
    Dump,
    Nodes,
    Partitions,
    LockWaits,
    InDoubt,
    HotRows,
    Expiry,
    Slots,
    Settings,
    TimeZones,
    Activity,
    Locks,
    IndexProgress,
    PartitionSizes,
    Statements,
    Databases,
    TableRows,
}

impl SystemTable {
    /// Those that a sequence has when it is read as a table.
    pub const SEQUENCE_COLUMNS: [(&str, Type); 3] =
        [("last_value", Type::INT8), ("log_cnt", Type::INT8), ("is_called", Type::BOOL)];

    /// `columns` is a list of `name type` or `name type default`. Without a default, a boolean is
    /// false, a number 0, a `char` empty, and anything else NULL.
    pub fn new(name: &'static str, columns: &'static str, source: Live) -> Self {
        let (columns, defaults) = columns.split(',').map(column).unzip();
        SystemTable { columns, defaults, ..SystemTable::named(name, Source::Live(source)) }
    }

    /// One with PostgreSQL's columns. `defaults` is a list of `name=value`.
    pub fn catalog(name: &'static str, defaults: &str, source: fn(&Schema) -> Vec<Record>) -> Self {
        let mut table = SystemTable::named(name, Source::Schema(source));
        for (name, text) in defaults.split_whitespace().filter_map(|pair| pair.split_once('=')) {
            let position = table.position(name);
            table.defaults[position] = default_value(table.columns[position].1, Some(text));
        }
        table
    }

    /// The same, but its rows are worked out at each read.
    pub fn live_catalog(name: &'static str, defaults: &str, source: Live) -> Self {
        SystemTable {
            source: Source::Live(source),
            ..Self::catalog(name, defaults, |_| Vec::new())
        }
    }

    pub fn view(name: &'static str, query: &'static str) -> Self {
        SystemTable::named(name, Source::Query(query))
    }

    fn named(name: &'static str, source: Source) -> Self {
        let (schema, name) = name.split_once('.').unwrap_or(("pg_catalog", name));
        let known = PostgresRelation::find(schema, name);
        let columns: Vec<_> = known.into_iter().flat_map(PostgresRelation::columns).collect();
        SystemTable {
            schema,
            name,
            id: known.map(|it| it.id).unwrap_or_default(),
            defaults: columns.iter().map(|&(_, ty)| default_value(ty, None)).collect(),
            columns,
            is_per_partition: false,
            is_restricted: false,
            is_for_monitors: false,
            source,
        }
    }

    pub fn per_partition(self) -> SystemTable {
        SystemTable { is_per_partition: true, ..self }
    }

    pub fn restricted(self) -> SystemTable {
        SystemTable { is_restricted: true, ..self }
    }

    pub fn for_monitors(self) -> SystemTable {
        SystemTable { is_for_monitors: true, ..self.restricted() }
    }

    pub fn query(&self) -> Option<&'static str> {
        let Source::Query(query) = self.source else { return None };
        Some(query)
    }

    /// Whether its rows follow from the schema alone.
    pub fn shows_schema(&self) -> bool {
        matches!(self.source, Source::Schema(_))
    }

    pub fn filled(&self, records: Vec<Record>) -> Rc<[Row]> {
        let rows = records.into_iter().map(|record| {
            shardline_fiber::step(size_of_val(&self.defaults[..]));
            let mut row = self.defaults.clone();
            record.into_iter().for_each(|(name, value)| row[self.position(name)] = value);
            row
        });
        rows.collect()
    }

    fn position(&self, name: &str) -> usize {
        let position = self.columns.iter().position(|(column, _)| *column == name);
        position.unwrap_or_else(|| panic!("{} has no column {name}", self.name))
    }
}

fn column(definition: &'static str) -> ((&'static str, Type), Value) {
    let mut words = definition.split_whitespace();
    let (name, type_name) = words.next().zip(words.next()).expect("a column has a name and a type");
    let ty = Type::from_name(type_name, &[]).expect("the type is one of ours");
    ((name, ty), default_value(ty, words.next()))
}

fn default_value(ty: Type, text: Option<&str>) -> Value {
    let text = text.or(match ty {
        Type::BOOL => Some("false"),
        Type::CHAR => Some(""),
        _ => (ty.is_integer() || ty.is_oid()).then_some("0"),
    });
    let value = text.filter(|&text| text != "null").map(|text| {
        Value::from_text(text, ty, &Context::default()).expect("the default is of its type")
    });
    value.into()
}

/// Builds a [`Record`] from `column: value` pairs.
#[macro_export]
macro_rules! record {
    ($($column:ident: $value:expr),* $(,)?) => {
        vec![$((stringify!($column), $crate::system::table::Cell::value(&$value))),*]
    };
}
pub use record;

/// What may stand for a value in a record.
pub trait Cell {
    fn value(&self) -> Value;
}

macro_rules! cells {
    ($($($rust:ty),+ => |$it:ident| $value:expr;)*) => {$($(
        impl Cell for $rust {
            fn value(&self) -> Value {
                let $it = self;
                Value::from($value)
            }
        }
    )+)*};
}

cells! {
    Value => |it| it.clone();
    bool, i64 => |it| *it;
    i16, i32, u32, u64, usize => |it| *it as i64;
    str, String => |it| AsRef::<str>::as_ref(it);
    Interval => |it| Value::Interval(*it);
    Oid => |it| i64::from(it.0);
    Type => |it| i64::from(it.declared_oid());
}

impl<T: Cell + ?Sized> Cell for &T {
    fn value(&self) -> Value {
        T::value(self)
    }
}

impl<T: Cell> Cell for Option<T> {
    fn value(&self) -> Value {
        self.as_ref().map_or(Value::Null, T::value)
    }
}

impl<T: Cell> Cell for Vec<T> {
    fn value(&self) -> Value {
        Value::Array(self.iter().map(T::value).collect())
    }
}
