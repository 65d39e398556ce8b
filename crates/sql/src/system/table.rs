//! How a system table is written down: its columns in a line of text, and its rows by column name.
//!
//! PostgreSQL's catalog has many columns for features that this engine lacks. Clients ask for them
//! all the same, so a row names only the columns that matter, and the rest take their defaults.

use shardline_value::{Context, Interval, Type, Value};

use crate::catalog::Oid;
use crate::execute::{Boxed, Flow, Run};

pub struct SystemTable {
    pub schema: &'static str,
    pub name: &'static str,
    pub columns: Vec<(&'static str, Type)>,
    /// Whether every partition is asked for rows, and not just the coordinator.
    pub is_per_partition: bool,
    /// Whether only superusers may read it, since it shows keys or password verifiers.
    is_restricted: bool,
    defaults: Vec<Value>,
    source: Source,
    remote_source: Option<RemoteSource>,
}

pub type Record = Vec<(&'static str, Value)>;
type Source = fn(&Run) -> Vec<Record>;
type RemoteSource = for<'a> fn(&'a Run) -> Boxed<'a, Vec<Record>>;

impl SystemTable {
    /// `columns` is a list of `name type` or `name type default`. Without a default, a boolean is
    /// false, a number 0, a `char` empty, and anything else NULL.
    pub fn new(name: &'static str, columns: &'static str, source: Source) -> SystemTable {
        let (schema, name) = name.split_once('.').unwrap_or(("pg_catalog", name));
        let (columns, defaults) = columns.split(',').map(column).unzip();
        let (is_per_partition, is_restricted) = (false, false);
        SystemTable {
            schema,
            name,
            columns,
            is_per_partition,
            is_restricted,
            defaults,
            source,
            remote_source: None,
        }
    }

    /// One for something that cannot exist here.
    pub fn empty(name: &'static str, columns: &'static str) -> SystemTable {
        SystemTable::new(name, columns, |_| Vec::new())
    }

    /// One whose rows must be asked of other nodes.
    pub fn remote(name: &'static str, columns: &'static str, source: RemoteSource) -> SystemTable {
        SystemTable { remote_source: Some(source), ..SystemTable::empty(name, columns) }
    }

    pub fn per_partition(self) -> SystemTable {
        SystemTable { is_per_partition: true, ..self }
    }

    pub fn restricted(self) -> SystemTable {
        SystemTable { is_restricted: true, ..self }
    }

    pub async fn rows(&self, run: &Run) -> Flow<Vec<Vec<Value>>> {
        if self.is_restricted {
            run.require_superuser(&format!("read {}", self.name))?;
        }
        let records = match self.remote_source {
            Some(source) => source(run).await?,
            None => (self.source)(run),
        };
        let rows = records.into_iter().map(|record| {
            let mut row = self.defaults.clone();
            for (name, value) in record {
                let position = self.columns.iter().position(|(column, _)| *column == name);
                row[position.expect("a record names only its table's columns")] = value;
            }
            row
        });
        Ok(rows.collect())
    }
}

fn column(definition: &'static str) -> ((&'static str, Type), Value) {
    let mut words = definition.split_whitespace();
    let (name, type_name) = words.next().zip(words.next()).expect("a column has a name and a type");
    let ty = Type::from_name(type_name, &[]).expect("the type is one of ours");
    let default = words.next().or(match ty {
        Type::BOOL => Some("false"),
        Type::CHAR => Some(""),
        _ => (ty.is_integer() || ty.is_oid()).then_some("0"),
    });
    let default = default.filter(|&text| text != "null").map(|text| {
        Value::from_text(text, ty, &Context::default()).expect("the default is of its type")
    });
    ((name, ty), default.into())
}

/// Builds a [`Record`] from `column: value` pairs.
macro_rules! record {
    ($($column:ident: $value:expr),* $(,)?) => {
        vec![$((stringify!($column), $crate::system::table::Cell::value(&$value))),*]
    };
}
pub(super) use record;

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
