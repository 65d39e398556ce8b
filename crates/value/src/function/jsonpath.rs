//! Evaluating a `jsonpath`. An expression gives a sequence of items, and a predicate true, false or unknown.

use std::cmp::Ordering;

use shardline_fiber::step;

use super::define::Table;
use super::{resolve_function, resolve_operator};
use crate::json::path::{Accessor, Node, Path};
use crate::json::{Json, Key, Tree};
use crate::{Cast, Coercion, Context, Numeric, Result, SqlError, SqlState, Type, Value};

pub(super) fn define(table: &mut Table) {
    macro_rules! with_options {
        ($($($flag:ident)* $name:literal -> $result:ident = $wanted:ident;)*) => {$(functions! {
            table, _, _;
            $($flag)* $name(j: jsonb, path: jsonpath) -> $result = query(j, path, Some(Json("{}")), false, Wanted::$wanted)?;
            $($flag)* $name(j: jsonb, path: jsonpath, vars: jsonb) -> $result = query(j, path, Some(vars), false, Wanted::$wanted)?;
            $($flag)* $name(j: jsonb, path: jsonpath, vars: jsonb, silent: boolean) -> $result =
                query(j, path, Some(vars), silent, Wanted::$wanted)?;
        })*};
    }
    with_options! {
        "jsonb_path_exists" -> boolean = Existence;
        "jsonb_path_match" -> boolean = Truth;
        set "jsonb_path_query" -> jsonb = Each;
        "jsonb_path_query_array" -> jsonb = Array;
        "jsonb_path_query_first" -> jsonb = First;
    }
    functions! {
        table, _, _;
        "@?"(j: jsonb, path: jsonpath) -> boolean = query(j, path, None, true, Wanted::Existence)?;
        "@@"(j: jsonb, path: jsonpath) -> boolean = query(j, path, None, true, Wanted::Truth)?;
    }
}

enum Wanted {
    Existence,
    Truth,
    Each,
    Array,
    First,
}

fn query(
    target: Json,
    path: &str,
    variables: Option<Json>,
    is_silent: bool,
    wanted: Wanted,
) -> Result<Value> {
    let (root, path) = (&Tree::parse(target)?, Path::parse(path)?);
    let variables = variables.map(Tree::parse).transpose()?;
    if variables.as_ref().is_some_and(|it| !matches!(it, Tree::Object(_))) {
        return Err(SqlError::invalid_parameter("\"vars\" argument is not an object"));
    }
    let (variables, is_lax) = (variables.as_ref(), !path.is_strict);
    let scope = Scope { root, variables, current: root, last: 0, is_lax, forgives: is_lax };
    let or_null =
        |error| if is_silent && is_about_data(&error) { Ok(Value::Null) } else { Err(error) };
    if let Wanted::Existence = wanted {
        return scope.exists(&path.root).map(Value::from).or_else(or_null);
    }
    // What was found before an error that is silenced still counts.
    let mut items = Vec::new();
    let mut keep = |item: &Tree| {
        items.push(item.clone());
        Ok(())
    };
    scope.each(&path.root, &mut keep).or_else(|error| or_null(error).map(drop))?;
    match wanted {
        Wanted::Truth | Wanted::Existence => only_truth(&items).or_else(or_null),
        Wanted::Each => items.iter().map(Tree::to_value).collect::<Result<_>>().map(Value::Array),
        Wanted::Array => Tree::Array(items).to_value(),
        Wanted::First => items.first().map_or(Ok(Value::Null), Tree::to_value),
    }
}

fn only_truth(items: &[Tree]) -> Result<Value> {
    match items {
        [Tree::Boolean(truth)] => Ok((*truth).into()),
        [Tree::Null] => Ok(Value::Null),
        _ => Err(SqlError::new(
            SqlState::SINGLETON_SQL_JSON_ITEM_REQUIRED,
            "single boolean result is expected",
        )),
    }
}

/// Only these make a predicate unknown, and can be silenced.
fn is_about_data(error: &SqlError) -> bool {
    error.code.as_str().starts_with("22") && error.code != SqlState::INVALID_REGULAR_EXPRESSION
}

fn unless_about_data<T>(result: Result<T>) -> Result<Option<T>> {
    result.map(Some).or_else(|error| if is_about_data(&error) { Ok(None) } else { Err(error) })
}

#[derive(Clone, Copy)]
struct Scope<'a> {
    root: &'a Tree,
    variables: Option<&'a Tree>,
    current: &'a Tree,
    /// The last subscript of the array that is being subscripted.
    last: i64,
    /// An array stands for its elements, and any other item for an array of itself, as suits.
    is_lax: bool,
    /// An item of the wrong shape is skipped.
    forgives: bool,
}

type Sink<'s> = &'s mut dyn FnMut(&Tree) -> Result<()>;

impl Scope<'_> {
    fn each(self, node: &Node, sink: Sink) -> Result<()> {
        step(32);
        match node {
            Node::Root => sink(self.root),
            Node::Current => sink(self.current),
            Node::Last => sink(&Tree::Number(self.last.into())),
            Node::Literal(tree) => sink(tree),
            Node::Variable(name) => match self.variables.and_then(|it| member(it, name)) {
                Some(value) => sink(value),
                None => Err(SqlError::new(
                    SqlState::UNDEFINED_OBJECT,
                    format!("could not find jsonpath variable \"{name}\""),
                )),
            },
            Node::Access(base, accessor) => {
                let scope = Scope { forgives: self.forgives || has_descendants(base), ..self };
                self.each(base, &mut |item| scope.access(item, accessor, sink))
            }
            Node::Sign(sign, operand) => {
                self.operands(operand)?.iter().try_for_each(|item| match item {
                    Tree::Number(n) => {
                        sink(&Tree::Number(if *sign == "-" { n.negated() } else { n.clone() }))
                    }
                    _ => Err(SqlError::new(
                        SqlState::SQL_JSON_NUMBER_NOT_FOUND,
                        "operand of unary jsonpath operator is not a numeric value",
                    )),
                })
            }
            Node::Binary(left, operator, right) if !node.is_predicate() => {
                let ([Tree::Number(a)], [Tree::Number(b)]) =
                    (&self.operands(left)?[..], &self.operands(right)?[..])
                else {
                    return Err(SqlError::new(
                        SqlState::SINGLETON_SQL_JSON_ITEM_REQUIRED,
                        "operand of jsonpath operator is not a single numeric value",
                    ));
                };
                let function =
                    resolve_operator(operator, Some(Type::NUMERIC), Type::NUMERIC)?.routine;
                sink(&number(
                    function.call(&[a.clone().into(), b.clone().into()], &Context::default())?,
                )?)
            }
            predicate => sink(&self.truth(predicate)?.map_or(Tree::Null, Tree::Boolean)),
        }
    }

    /// In lax mode the search ends with the first item, and a sign passes over what is no number.
    fn exists(self, node: &Node) -> Result<bool> {
        if let (Node::Sign(_, operand), true) = (node, self.is_lax) {
            return Ok(self.operands(operand)?.iter().any(|item| matches!(item, Tree::Number(_))));
        }
        let mut is_found = false;
        let outcome = self.each(node, &mut |_| {
            is_found = true;
            Ok(())
        });
        if is_found && self.is_lax { Ok(true) } else { outcome.map(|()| is_found) }
    }

    /// In lax mode, an array's elements in its place.
    fn unwrapped(self, item: &Tree) -> &[Tree] {
        match item {
            Tree::Array(elements) if self.is_lax => elements,
            item => std::slice::from_ref(item),
        }
    }

    fn operands(self, node: &Node) -> Result<Vec<Tree>> {
        let mut items = Vec::new();
        self.each(node, &mut |item| {
            items.extend_from_slice(self.unwrapped(item));
            Ok(())
        })?;
        Ok(items)
    }

    fn misfit(self, code: SqlState, message: impl Into<String>) -> Result<()> {
        if self.forgives { Ok(()) } else { Err(SqlError::new(code, message)) }
    }

    fn access(self, item: &Tree, accessor: &Accessor, sink: Sink) -> Result<()> {
        step(32);
        let mut items = self.unwrapped(item).iter();
        match accessor {
            Accessor::Member(name) => items.try_for_each(|item| match member(item, name) {
                Some(value) => sink(value),
                None => self.misfit(
                    SqlState::SQL_JSON_MEMBER_NOT_FOUND,
                    format!("JSON object does not contain key \"{name}\""),
                ),
            }),
            Accessor::Members => items.try_for_each(|item| match item {
                Tree::Object(members) => members.values().try_for_each(&mut *sink),
                _ => self.misfit(
                    SqlState::SQL_JSON_OBJECT_NOT_FOUND,
                    "jsonpath wildcard member accessor can only be applied to an object",
                ),
            }),
            Accessor::Filter(condition) => items.try_for_each(|current| {
                if (Scope { current, ..self }).truth(condition)? == Some(true) {
                    sink(current)
                } else {
                    Ok(())
                }
            }),
            Accessor::Descendants => sink(item).and_then(|()| match item {
                Tree::Array(elements) => {
                    elements.iter().try_for_each(|it| self.access(it, accessor, sink))
                }
                Tree::Object(members) => {
                    members.values().try_for_each(|it| self.access(it, accessor, sink))
                }
                _ => Ok(()),
            }),
            Accessor::Method("type") => sink(&Tree::String(item.kind().name().into())),
            Accessor::Elements | Accessor::Subscripts(_) | Accessor::Method("size") => {
                let elements = match item {
                    Tree::Array(elements) => elements,
                    _ if self.is_lax => items.as_slice(),
                    _ => {
                        return self.misfit(
                            SqlState::SQL_JSON_ARRAY_NOT_FOUND,
                            "jsonpath array accessor can only be applied to an array",
                        );
                    }
                };
                match accessor {
                    Accessor::Subscripts(all) => {
                        all.iter().try_for_each(|it| self.subscript(elements, it, sink))
                    }
                    Accessor::Elements => elements.iter().try_for_each(sink),
                    _ => sink(&Tree::Number((elements.len() as i64).into())),
                }
            }
            Accessor::Method(name) => items.try_for_each(|item| sink(&convert(name, item)?)),
        }
    }

    fn subscript(
        self,
        elements: &[Tree],
        (from, to): &(Node, Option<Node>),
        sink: Sink,
    ) -> Result<()> {
        let last = elements.len() as i64 - 1;
        let index = |node| {
            let index = match &(Scope { last, ..self }).operands(node)?[..] {
                [number @ Tree::Number(_)] => whole(&convert("trunc", number)?),
                _ => None,
            };
            index.ok_or_else(|| {
                SqlError::new(
                    SqlState::INVALID_SQL_JSON_SUBSCRIPT,
                    "jsonpath array subscript is not a single integer",
                )
            })
        };
        let (from, to) = (index(from)?, index(to.as_ref().unwrap_or(from))?);
        if from < 0 || from > to || to > last {
            self.misfit(
                SqlState::INVALID_SQL_JSON_SUBSCRIPT,
                "jsonpath array subscript is out of bounds",
            )?;
        }
        (from.max(0)..=to.min(last)).try_for_each(|index| sink(&elements[index as usize]))
    }

    fn truth(self, node: &Node) -> Result<Option<bool>> {
        Ok(match node {
            Node::Not(operand) => self.truth(operand)?.map(|truth| !truth),
            Node::IsUnknown(operand) => Some(self.truth(operand)?.is_none()),
            Node::Exists(operand) => unless_about_data(self.exists(operand))?,
            Node::Binary(left, operator @ ("&&" | "||"), right) => {
                let decisive = Some(*operator == "||");
                let left = self.truth(left)?;
                let right = if left == decisive { left } else { self.truth(right)? };
                if right == decisive { right } else { left.and(right) }
            }
            Node::Binary(left, operator, right) => {
                let sides = self.operands(left).and_then(|left| Ok((left, self.operands(right)?)));
                let Some((left, right)) = unless_about_data(sides)? else { return Ok(None) };
                self.any(
                    left.iter()
                        .flat_map(|a| right.iter().map(move |b| Ok(compare(a, operator, b)))),
                )?
            }
            Node::Matches(subject, pattern, flags) => {
                let Some(items) = unless_about_data(self.operands(subject))? else {
                    return Ok(None);
                };
                self.any(items.iter().map(|item| matches(item, pattern, flags)))?
            }
            _ => None,
        })
    }

    /// In lax mode a truth outweighs an unknown. In strict mode it is the reverse.
    fn any(self, truths: impl Iterator<Item = Result<Option<bool>>>) -> Result<Option<bool>> {
        let (mut has_true, mut has_unknown) = (false, false);
        for truth in truths {
            step(16);
            let truth = truth?;
            (has_true, has_unknown) =
                (has_true || truth == Some(true), has_unknown || truth.is_none());
        }
        Ok((!has_unknown || has_true && self.is_lax).then_some(has_true))
    }
}

fn has_descendants(node: &Node) -> bool {
    matches!(node, Node::Access(base, it) if matches!(it, Accessor::Descendants) || has_descendants(base))
}

fn member<'t>(object: &'t Tree, name: &str) -> Option<&'t Tree> {
    if let Tree::Object(members) = object { members.get(&Key(name.into())) } else { None }
}

fn number(value: Value) -> Result<Tree> {
    match value {
        Value::Numeric(number) if number.is_finite() => Ok(Tree::Number(number)),
        _ => Err(SqlError::new(
            SqlState::NON_NUMERIC_SQL_JSON_ITEM,
            "result of jsonpath item method is not a finite number",
        )),
    }
}

fn whole(item: &Tree) -> Option<i64> {
    let Tree::Number(number) = item else { return None };
    Numeric::to_int(number).filter(|&int| i32::try_from(int).is_ok())
}

/// Applies a method that is a numeric function of SQL.
fn convert(method: &str, item: &Tree) -> Result<Tree> {
    let context = &Context::default();
    let misfit = || {
        SqlError::new(
            SqlState::NON_NUMERIC_SQL_JSON_ITEM,
            format!("jsonpath item method .{method}() can only be applied to a numeric value"),
        )
    };
    match (method, item) {
        ("double", Tree::Number(n)) => {
            let fits = Value::from_text(&n.to_string(), Type::FLOAT8, context);
            fits.map(|_| item.clone()).map_err(|_| misfit())
        }
        ("double", Tree::String(text)) => {
            let float = Value::from_text(text, Type::FLOAT8, context).map_err(|_| misfit())?;
            let cast =
                Cast::find(Type::FLOAT8, Type::NUMERIC, Coercion::Explicit).ok_or_else(misfit)?;
            number(cast.apply(float, context)?)
        }
        (_, Tree::Number(n)) => number(
            resolve_function(method, &[Type::NUMERIC])?
                .routine
                .call(&[n.clone().into()], context)?,
        ),
        _ => Err(misfit()),
    }
}

fn compare(a: &Tree, operator: &str, b: &Tree) -> Option<bool> {
    let ordering = match (a, b) {
        (Tree::String(a), Tree::String(b)) if operator == "starts with" => {
            return Some(a.starts_with(b));
        }
        _ if operator == "starts with" => return None,
        (Tree::Null, Tree::Null) => Ordering::Equal,
        (Tree::Null, _) | (_, Tree::Null) => return Some(operator == "!="),
        (Tree::Boolean(a), Tree::Boolean(b)) => a.cmp(b),
        (Tree::Number(a), Tree::Number(b)) => a.cmp(b),
        (Tree::String(a), Tree::String(b)) => a.cmp(b),
        _ => return None,
    };
    Some(match operator {
        "==" => ordering.is_eq(),
        "!=" => ordering.is_ne(),
        "<" => ordering.is_lt(),
        "<=" => ordering.is_le(),
        ">" => ordering.is_gt(),
        _ => ordering.is_ge(),
    })
}

fn matches(item: &Tree, pattern: &str, flags: &str) -> Result<Option<bool>> {
    let Tree::String(subject) = item else { return Ok(None) };
    if flags.contains('x') {
        return Err(SqlError::unsupported("the flag x of like_regex"));
    }
    // XQuery's flags for newlines, as those of SQL's regular expressions.
    let lines = match (flags.contains('s'), flags.contains('m')) {
        _ if flags.contains('q') => "q",
        (true, true) => "w",
        (true, false) => "s",
        (false, true) => "n",
        (false, false) => "p",
    };
    let flags = [lines, if flags.contains('i') { "i" } else { "" }].concat();
    let function = resolve_function("regexp_like", &[Type::TEXT; 3])?.routine;
    Ok(function.call(&[subject, pattern, &flags].map(Value::from), &Context::default())?.as_bool())
}
