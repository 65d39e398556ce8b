//! The names of PostgreSQL 15's own functions, operators and types, from its catalog.
//!
//! They tell what we lack, which is refused with 0A000, from what is misspelt. Each list is made by
//! the query beside it, and a test keeps it true.

use std::collections::HashMap;
use std::sync::LazyLock;

use crate::Type;
use crate::overload::{Parameter, accepts};
use crate::types::Category;

/// A line is a name, its first OID, and its signatures. In those, `?` marks a parameter with a
/// default, and `*` one that may be repeated.
static ROUTINES: LazyLock<HashMap<&str, PostgresRoutine>> = LazyLock::new(|| {
    let routine = |line: &'static str| {
        let (name, rest) = line.split_once(' ')?;
        let (oid, signatures) = rest.split_once(' ')?;
        Some((name, PostgresRoutine { name, oid: oid.parse().ok()?, signatures }))
    };
    include_str!("routines.txt").lines().filter_map(routine).collect()
});

/// The functions, or the operators, that share a name.
#[derive(Clone, Copy)]
pub struct PostgresRoutine {
    pub name: &'static str,
    pub oid: u32,
    signatures: &'static str,
}

impl PostgresRoutine {
    pub fn named(name: &str) -> Option<Self> {
        ROUTINES.get(name).copied()
    }

    pub fn with_oid(oid: u32) -> Option<Self> {
        ROUTINES.values().find(|routine| routine.oid == oid).copied()
    }

    pub fn is_overloaded(self) -> bool {
        self.signatures.contains(' ')
    }

    /// Whether PostgreSQL has an overload for these arguments.
    pub(crate) fn accepts(self, arguments: &[Type]) -> bool {
        let arguments: Vec<Type> = arguments.iter().map(|argument| argument.base()).collect();
        self.signatures.split(' ').any(|signature| {
            parameters(signature, &arguments).is_some_and(|all| accepts(&all, &arguments))
        })
    }
}

/// The parameters that a call with these arguments would fill.
fn parameters(signature: &str, arguments: &[Type]) -> Option<Vec<Parameter>> {
    let (count, range) =
        (arguments.len(), arguments.iter().copied().find(|ty| ty.category() == Category::Range));
    let mut names: Vec<&str> = signature.trim_matches(['(', ')']).split_terminator(',').collect();
    while names.len() > count {
        names.pop().filter(|omitted| omitted.ends_with('?'))?;
    }
    if names.len() < count {
        names.resize(count, names.last().filter(|last| last.contains('*'))?);
    }
    Some(
        names.into_iter().map(|name| parameter(name.trim_end_matches(['*', '?']), range)).collect(),
    )
}

fn parameter(name: &str, range: Option<Type>) -> Parameter {
    match name {
        "any" => Parameter::Any,
        "anyelement" | "anycompatible" => Parameter::Element,
        "anyarray" | "anycompatiblearray" => Parameter::Array,
        "anyenum" => Parameter::Enum,
        "record" => Parameter::Row,
        "anyrange" if let Some(range) = range => Parameter::Of(range),
        "anynonarray" => Parameter::NonArray,
        // Only a literal can stand for a type that we lack.
        _ => Parameter::Of(Type::from_name(name, &[]).unwrap_or(Type::UNKNOWN)),
    }
}

pub(crate) fn has_type(name: &str) -> bool {
    include_str!("types.txt").lines().any(|known| known == name)
}
