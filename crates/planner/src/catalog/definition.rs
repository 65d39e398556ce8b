//! A query or an expression that the schema keeps: a view, a default, a check, an index's element.
//!
//! It is bound once, when it is defined, and keeps what each of its names and literals then meant.
//! Planning uses only those bindings. So it cannot be changed by a rename, a new column, a new
//! overload, or the search path and time zone of whoever uses it. Plans themselves are not stored,
//! since their form changes from one release to the next.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardline_value::{Type, Value};

use super::{Object, Oid};
use crate::plan::Expr;

/// Makes a query of an expression, for the parser.
pub const EXPRESSION_PREFIX: &str = "SELECT ";

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Definition {
    /// As its author wrote it, and so perhaps with names that no longer exist. See [`Self::sql`].
    pub source: String,
    /// By offset in `source`.
    pub bindings: BTreeMap<usize, Binding>,
    /// The relations whose columns it could see, as they then were.
    pub layouts: BTreeMap<Oid, Layout>,
    pub dependencies: BTreeSet<Object>,
    /// The bodies of the functions whose calls it holds as plain expressions.
    pub inlined: BTreeMap<Oid, Definition>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Binding {
    Relation(Oid),
    Routine(Oid),
    /// A built-in function, or an operator of `citext`.
    BuiltIn,
    /// A string, with the type that it was given, spelled so that it is the same in any session.
    Literal(String, Type),
    /// A string that was read as a user's type, which keeps its meaning if labels are renamed.
    /// Or the OIDs that a string of a type such as `regtype` has named.
    Constant(Value, Type),
    Type(Oid),
    /// A string that names a relation, as in `nextval('s')`.
    RegClass(Oid),

    // The rest serve only to print it.
    /// A column of the row that an expression is over.
    Column(Oid, usize),
    /// A column that was named with its relation's namespace, which may since have changed.
    Qualified,
    /// The columns that a `*` stood for.
    Star(Vec<String>),
    /// Where an item of `FROM` has its alias, or would have.
    Alias(Alias),
    /// The fields that a `(row).*` stood for.
    Fields(Vec<String>),

    /// Since cluster version 3. No release before that has worked out a stored value of it.
    Corrected,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Alias {
    /// The relation whose rows the item gives.
    pub relation: Oid,
    /// The relation or the routine that the item names.
    pub item: Oid,
    pub name: String,
    pub columns: Vec<String>,
    pub is_written: bool,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Layout {
    pub name: String,
    /// Each one's position, which never changes, and its name.
    pub columns: Vec<(usize, String)>,
}

impl Definition {
    /// Where [`Binding::Corrected`] is, since it is about no part of the source.
    pub(super) const WHOLE: usize = usize::MAX;

    pub fn mark_corrected(&mut self) {
        self.bindings.insert(Self::WHOLE, Binding::Corrected);
    }

    /// Whether release 0.2 may have stored other values than `expr`, which it is bound to, gives now.
    pub fn is_outdated(&self, expr: &Expr) -> bool {
        !self.bindings.contains_key(&Self::WHOLE) && expr.has_corrected_function()
    }

    /// The positions of the columns of a table that it uses.
    pub fn columns_of(&self, table: Oid) -> impl Iterator<Item = usize> {
        self.dependencies.iter().filter_map(move |object| match *object {
            Object::Column(its, column) if its == table => Some(column),
            _ => None,
        })
    }
}
