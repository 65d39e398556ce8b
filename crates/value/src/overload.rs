//! Choosing among routines of one name, and finding one type for several values.
//!
//! Both follow the chapter "Type Conversion" of PostgreSQL's manual step by step, because users'
//! queries depend on its every tie-break: it is why `round(1)` is a float and `sum('1')` an error.

use crate::cast::required_coercion;
use crate::types::Category;
use crate::{Coercion, Kind, PostgresRoutine, Result, SqlError, SqlState, Type};

/// The routine that a call means.
#[derive(Clone, Debug)]
pub struct Resolved<T> {
    pub routine: T,
    /// The types to which the caller must cast the arguments, implicitly.
    pub arguments: Vec<Type>,
    pub result: Type,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum NoOverload {
    Missing,
    Ambiguous,
}

const ADD_CASTS: &str = "You might need to add explicit type casts.";

impl NoOverload {
    pub fn for_function(self, name: &str, arguments: &[Type]) -> SqlError {
        let types: Vec<_> = arguments.iter().map(|argument| argument.base().to_string()).collect();
        let call = format!("function {name}({})", types.join(", "));
        let message = match self {
            _ if self.is_unsupported(name, arguments) => return SqlError::unsupported(call),
            Self::Missing => format!("{call} does not exist"),
            Self::Ambiguous => format!("{call} is not unique"),
        };
        self.error("function", message)
    }

    pub(crate) fn for_operator(self, name: &str, left: Option<Type>, right: Type) -> SqlError {
        let prefix = left.map_or(String::new(), |left| format!("{} ", left.base()));
        if self.is_unsupported(name, &Vec::from_iter(left.into_iter().chain([right]))) {
            return SqlError::unsupported(format_args!("operator {prefix}{name} {}", right.base()));
        }
        let problem = if self == Self::Missing { "does not exist" } else { "is not unique" };
        self.error("operator", format!("operator {problem}: {prefix}{name} {}", right.base()))
    }

    /// Whether the routine is one that PostgreSQL has, and so is not misspelt.
    fn is_unsupported(self, name: &str, arguments: &[Type]) -> bool {
        // The list is of PostgreSQL 15, and a later one's dump often has these as defaults.
        let is_newer = ["uuidv4", "uuidv7"].contains(&name);
        self == Self::Missing
            && (is_newer || PostgresRoutine::named(name).is_some_and(|it| it.accepts(arguments)))
    }

    fn error(self, noun: &str, message: String) -> SqlError {
        match self {
            Self::Missing => SqlError::new(SqlState::UNDEFINED_FUNCTION, message).with_hint(
                format!("No {noun} matches the given name and argument types. {ADD_CASTS}"),
            ),
            Self::Ambiguous => SqlError::new(SqlState::AMBIGUOUS_FUNCTION, message)
                .with_hint(format!("Could not choose a best candidate {noun}. {ADD_CASTS}")),
        }
    }
}

/// What a routine accepts in one position.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Parameter {
    Of(Type),
    /// Any type, whatever the other arguments are.
    Any,
    /// The same, except arrays.
    NonArray,
    /// The call's `Element`s, and the elements of its `Array`s, are brought to one common type.
    Element,
    Array,
    /// An `Element` that must be an enum.
    Enum,
    /// A row of any type.
    Row,
}

impl Parameter {
    pub fn concrete(self) -> Option<Type> {
        if let Self::Of(concrete) = self { Some(concrete) } else { None }
    }

    fn category(self) -> Option<Category> {
        self.concrete().map(Type::category)
    }

    fn is_preferred(self) -> bool {
        self.concrete().is_some_and(Type::is_preferred)
    }

    /// The type that this stands for in a call whose polymorphic arguments share `element`.
    pub(crate) fn bind(self, argument: Type, element: Type) -> Type {
        match self {
            Self::Of(concrete) => concrete,
            Self::Any | Self::NonArray if argument == Type::UNKNOWN => Type::TEXT,
            Self::Any | Self::NonArray => argument,
            Self::Row if argument == Type::UNKNOWN => Type::RECORD,
            Self::Row => argument,
            Self::Element | Self::Enum => element,
            Self::Array => element.array(),
        }
    }
}

/// Picks the index of the candidate that `arguments` mean.
pub fn choose_overload(candidates: &[&[Type]], arguments: &[Type]) -> Result<usize, NoOverload> {
    let parameters = |types: &&[Type]| types.iter().map(|t| Parameter::Of(t.base())).collect();
    let candidates: Vec<Vec<Parameter>> = candidates.iter().map(parameters).collect();
    choose(candidates.iter().map(Vec::as_slice).enumerate().collect(), arguments)
}

pub(crate) fn choose<T: Copy>(
    mut candidates: Vec<(T, &[Parameter])>,
    arguments: &[Type],
) -> Result<T, NoOverload> {
    let arguments: Vec<Type> = arguments.iter().map(|argument| argument.base()).collect();
    candidates.retain(|(_, parameters)| accepts(parameters, &arguments));
    let known = || arguments.iter().copied().enumerate().filter(|&(_, t)| t != Type::UNKNOWN);

    // Most exact matches; then most conversions that go to a preferred type.
    keep_best(&mut candidates, |parameters| {
        let exact = known().filter(|&(i, t)| parameters[i] == Parameter::Of(t)).count();
        let preferred = known().filter(|&(i, t)| {
            parameters[i] == Parameter::Of(t)
                || parameters[i].is_preferred() && parameters[i].category() == Some(t.category())
        });
        (exact, preferred.count())
    });
    if candidates.len() > 1 {
        settle_unknowns(&mut candidates, &arguments);
    }
    // As a last resort, suppose that the unknown arguments have the type of all the others.
    if let (2.., Some((_, first))) = (candidates.len(), known().next())
        && known().all(|(_, t)| t == first)
    {
        keep_best(&mut candidates, |parameters| accepts(parameters, &vec![first; arguments.len()]));
    }
    match candidates[..] {
        [] => Err(NoOverload::Missing),
        [(chosen, _)] => Ok(chosen),
        _ => Err(NoOverload::Ambiguous),
    }
}

fn keep_best<T, Score: Ord>(
    candidates: &mut Vec<(T, &[Parameter])>,
    score: impl Fn(&[Parameter]) -> Score,
) {
    let best = candidates.iter().map(|(_, parameters)| score(parameters)).max();
    candidates.retain(|(_, parameters)| Some(score(parameters)) == best);
}

/// An unknown literal is a string if any candidate takes one there, or else of the one category
/// that they all take; within that category, the preferred type.
fn settle_unknowns<T>(candidates: &mut Vec<(T, &[Parameter])>, arguments: &[Type]) {
    let mut wanted = Vec::new();
    for position in (0..arguments.len()).filter(|&i| arguments[i] == Type::UNKNOWN) {
        let offered = || candidates.iter().map(|(_, parameters)| parameters[position]);
        let mut category = Some(Category::String);
        if offered().all(|parameter| parameter.category() != category) {
            category = candidates[0].1[position].category();
            if offered().any(|parameter| parameter.category() != category) {
                return;
            }
        }
        let preferred = offered().any(|p| p.category() == category && p.is_preferred());
        wanted.push((position, category, preferred));
    }
    keep_best(candidates, |parameters| {
        wanted.iter().all(|&(position, category, preferred)| {
            let parameter = parameters[position];
            parameter.category() == category && parameter.is_preferred() == preferred
        })
    });
}

pub(crate) fn accepts(parameters: &[Parameter], arguments: &[Type]) -> bool {
    parameters.len() == arguments.len()
        && parameters.iter().zip(arguments).all(|(parameter, &argument)| match *parameter {
            Parameter::Of(wanted) => is_implicit(argument, wanted),
            Parameter::Any => true,
            Parameter::NonArray | Parameter::Element => argument.element().is_none(),
            Parameter::Array => argument == Type::UNKNOWN || argument.element().is_some(),
            Parameter::Enum => argument == Type::UNKNOWN || argument.kind() == Kind::Enum,
            Parameter::Row => argument == Type::UNKNOWN || argument.is_row(),
        })
        && shared_element(parameters, arguments).is_some_and(|shared| {
            shared.kind() == Kind::Enum || !parameters.contains(&Parameter::Enum)
        })
}

/// The type that a call's polymorphic arguments have in common.
pub(crate) fn shared_element(parameters: &[Parameter], arguments: &[Type]) -> Option<Type> {
    let elements: Vec<Type> = (parameters.iter().zip(arguments))
        .filter(|(parameter, _)| {
            matches!(parameter, Parameter::Element | Parameter::Array | Parameter::Enum)
        })
        .map(|(_, &argument)| argument.element().unwrap_or(argument).base())
        .collect();
    common_type("array", &elements).ok()
}

fn is_implicit(from: Type, to: Type) -> bool {
    required_coercion(from, to) == Some(Coercion::Implicit)
}

/// The type of a `construct` such as `CASE` or `UNION` whose branches have these types. It keeps a
/// modifier only if they all have it.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    let mut known = types.iter().map(|t| t.base()).filter(|&t| t != Type::UNKNOWN);
    let Some(mut common) = known.next() else { return Ok(Type::TEXT) };
    for next in known {
        if next.category() != common.category() {
            let message = format!("{construct} types {common} and {next} cannot be matched");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        if common.is_row() && common != next {
            common = Type::RECORD;
        } else if !common.is_preferred() && is_implicit(common, next) && !is_implicit(next, common)
        {
            common = next;
        }
    }
    if let Some(odd) = types.iter().find(|&&t| !is_implicit(t, common)) {
        let message = format!("{construct} could not convert type {} to {common}", odd.base());
        return Err(SqlError::new(SqlState::CANNOT_COERCE, message));
    }
    // A vector is a type of its own to PostgreSQL, so a NULL beside it does not make it an array.
    let first = types.iter().copied().find(|t| t.is_vector()).unwrap_or(types[0]);
    let is_like_first = |&t: &Type| t == first || t == Type::UNKNOWN && first.is_vector();
    Ok(if types.iter().all(is_like_first) { first } else { common })
}
