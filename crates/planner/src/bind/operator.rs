//! Operators, and the syntax that stands for them: `IN`, `BETWEEN`, `ANY`, `IS DISTINCT FROM`.

use pg_raw_parse::Node;
use pg_raw_parse::list::NodeList;
use pg_raw_parse::nodes::A_Expr;
use pg_raw_parse::raw::A_Expr_Kind::*;
use pg_raw_parse::raw::SubLinkType;
use shardline_value::{Coercion, Result, Type, Value, common_type, resolve_operator};

use super::expression::all_of;
use super::shared::Shared;
use super::system::has_names;
use super::{Binder, Typed};
use crate::catalog::{Binding, PG_CATALOG};
use crate::parse::tree;
use crate::plan::{Comparison, Expr, Op};
use crate::{bail, refuse};

/// An operator that has been chosen for two types.
pub struct Binary {
    pub op: Op,
    pub left: Type,
    pub right: Type,
    pub result: Type,
}

impl Binary {
    pub fn resolve(symbol: &str, left: Type, right: Type) -> Result<Binary> {
        // A list or a CASE calls it for each of its values.
        shardline_fiber::step(super::BINDING_STEPS);
        let resolved = resolve_operator(symbol, Some(left), right)?;
        let op =
            Comparison::from_symbol(symbol).map_or(Op::Function(resolved.routine), Op::Compare);
        let (left, right) = (resolved.arguments[0], resolved.arguments[1]);
        Ok(Binary { op, left, right, result: resolved.result })
    }

    /// Tests a value against each element of an array.
    pub fn quantified(self, all: bool, value: Expr, array: Expr) -> Result<Typed> {
        if self.result != Type::BOOL {
            bail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
        }
        let expr = match (&array, self.is_membership(all)) {
            (Expr::Constant(Value::Array(elements)), true) => {
                let mut sorted = elements.to_vec();
                sorted.sort();
                membership(all, value, Expr::Constant(Value::Array(sorted.into())))
            }
            _ => Expr::apply(Op::Quantified { test: Box::new(self.op), all }, vec![value, array]),
        };
        Ok(Typed::boolean(expr))
    }

    /// Whether, so quantified, it is `IN` or `NOT IN`.
    pub fn is_membership(&self, all: bool) -> bool {
        self.op == Op::Compare(if all { Comparison::NotEqual } else { Comparison::Equal })
    }
}

pub fn membership(is_negated: bool, value: Expr, sorted: Expr) -> Expr {
    let is_in = Expr::apply(Op::InSorted, vec![value, sorted]);
    if is_negated { is_in.negated() } else { is_in }
}

impl Binder<'_> {
    pub(super) fn operation(&mut self, operation: &A_Expr) -> Result<Typed> {
        let symbol = self.operator_named(operation.name())?;
        let (left, right) = (operation.lexpr(), operation.rexpr());
        match operation.kind {
            AEXPR_OP if tree::is_absent(left) => {
                let operand = self.expression(right)?;
                let resolved = resolve_operator(symbol, None, operand.ty)?;
                let arguments = self.cast_all(vec![operand], &resolved.arguments)?;
                Ok(Typed::new(
                    Expr::apply(Op::Function(resolved.routine), arguments),
                    resolved.result,
                ))
            }
            AEXPR_OP
                if let (Node::RowExpr(_), Node::SubLink(link)) = (left, right)
                    && link.sub_link_type == SubLinkType::EXPR_SUBLINK =>
            {
                self.compare_with_subquery(symbol, left, link)
            }
            AEXPR_OP if matches!((left, right), (Node::RowExpr(_), Node::RowExpr(_))) => {
                let (left, right) = (self.fields(left)?, self.fields(right)?);
                self.compare_rows(symbol, left, right)
            }
            AEXPR_OP | AEXPR_LIKE | AEXPR_ILIKE | AEXPR_SIMILAR => {
                let (left, right) = (self.expression(left)?, self.expression(right)?);
                self.record_operator(operation.location, symbol, left.ty, right.ty);
                self.binary(symbol, left, right)
            }
            AEXPR_OP_ANY | AEXPR_OP_ALL => {
                let (value, array) = (self.expression(left)?, self.expression(right)?);
                let untyped = (array.ty == Type::UNKNOWN).then_some(Type::UNKNOWN);
                let Some(element) = array.ty.element().or(untyped) else {
                    bail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side")
                };
                self.check_alike(value.ty, element)?;
                self.record_operator(operation.location, symbol, value.ty, element);
                let binary = Binary::resolve(symbol, value.ty, element)?;
                let value = self.cast(value, binary.left, Coercion::Implicit)?;
                let array = match self.cast(array, binary.right.array(), Coercion::Implicit)? {
                    listed @ Expr::Apply(Op::Array, _) => listed,
                    array => Expr::apply(Op::Flatten, vec![array]),
                };
                binary.quantified(operation.kind == AEXPR_OP_ALL, value, array)
            }
            AEXPR_DISTINCT | AEXPR_NOT_DISTINCT => {
                let (left, right) = (self.fields(left)?, self.fields(right)?);
                if let ([left], [right]) = (&left[..], &right[..]) {
                    self.record_comparison(operation.location, [left, right]);
                }
                let pairs = paired(left, right)?.map(|(left, right)| {
                    let sides = self.comparable(vec![left, right])?;
                    Ok(Expr::apply(Op::IsDistinct, sides).negated())
                });
                let same = all_of(pairs.collect::<Result<_>>()?);
                Ok(Typed::boolean(if operation.kind == AEXPR_DISTINCT {
                    same.negated()
                } else {
                    same
                }))
            }
            AEXPR_NULLIF => {
                let (left, right) = (self.expression(left)?, self.expression(right)?);
                let Binary { left: compared, .. } = Binary::resolve("=", left.ty, right.ty)?;
                // PostgreSQL has operators that compare these with wider types as they are.
                let is_kept = [Type::DATE, Type::TIMESTAMP, Type::FLOAT4, Type::NAME]
                    .contains(&left.ty.base());
                if is_kept && left.ty.base() != compared {
                    let mut shared = Shared::default();
                    let left = shared.single(&mut self.slots, left);
                    let same = self.binary("=", left.clone(), right)?.expr;
                    let kept = Expr::apply(Op::Case, vec![same, Expr::NULL, left.expr]);
                    return Ok(Typed::new(shared.finish(kept), left.ty));
                }
                let is_same =
                    left.ty.base() == compared || left.ty.is_integer() && compared.is_integer();
                let ty = if is_same { left.ty } else { compared };
                Ok(Typed::new(Expr::apply(Op::NullIf, self.comparable(vec![left, right])?), ty))
            }
            AEXPR_IN => self.in_list(operation, symbol, tree::members(right)),
            AEXPR_BETWEEN | AEXPR_NOT_BETWEEN | AEXPR_BETWEEN_SYM | AEXPR_NOT_BETWEEN_SYM => {
                let (value, mut shared) = (self.expression(left)?, Shared::default());
                let value = shared.operand(&mut self.slots, value);
                let nodes = tree::members(right);
                let low = self.expression(nodes[0])?;
                // The first comparison gives its parameters their types before the second is bound.
                if let Ok(above) = Binary::resolve(">=", value.ty, low.ty) {
                    self.deduce(&value, above.left);
                    self.deduce(&low, above.right);
                }
                let high = self.expression(nodes[1])?;
                self.deduce_alike(&high, &value);
                let value = self.with_deduced_type(value)?;
                let bounds = vec![self.with_deduced_type(low)?, high];
                self.record_comparison(operation.location, bounds.iter().chain([&value]));
                let bounds = shared.operands(&mut self.slots, bounds);
                let mut within = self.between(&value, &bounds[0], &bounds[1])?;
                if matches!(operation.kind, AEXPR_BETWEEN_SYM | AEXPR_NOT_BETWEEN_SYM) {
                    let swapped = self.between(&value, &bounds[1], &bounds[0])?;
                    within = Expr::apply(Op::Or, vec![within, swapped]);
                }
                let within = shared.finish(within);
                let is_negated =
                    matches!(operation.kind, AEXPR_NOT_BETWEEN | AEXPR_NOT_BETWEEN_SYM);
                Ok(Typed::boolean(if is_negated { within.negated() } else { within }))
            }
            _ => refuse!("this kind of operator"),
        }
    }

    /// Every operator is built in, or comes with an extension.
    pub(super) fn operator_named<'n>(&self, parts: &'n NodeList) -> Result<&'n str> {
        let written = tree::qualified(parts)?;
        let schema = &self.database.schema;
        let is_there = |namespace| {
            let place = schema.find_namespace(namespace);
            namespace == PG_CATALOG
                || schema.extensions.keys().any(|&it| schema.namespace_of(it) == place)
        };
        if !self.is_replaying() && !written.namespace.is_none_or(is_there) {
            schema.check_namespace(written)?;
            bail!(UNDEFINED_FUNCTION, "operator does not exist: {written}");
        }
        Ok(written.name)
    }

    pub(super) fn binary(&mut self, symbol: &str, left: Typed, right: Typed) -> Result<Typed> {
        let is_printed =
            |it: &Typed, other: &Typed| has_names(it.ty) && other.ty.element().is_none();
        if symbol == "||" && (is_printed(&left, &right) || is_printed(&right, &left)) {
            let (left, right) = (self.as_shown(left)?, self.as_shown(right)?);
            return self.binary(symbol, left, right);
        }
        let is_text = |it: &Typed| it.ty.is_string() || it.ty == Type::UNKNOWN;
        let mut sides = match symbol {
            "||" if left.ty.is_row() && is_text(&right) => {
                vec![self.with_names_within(left), right]
            }
            "||" if right.ty.is_row() && is_text(&left) => {
                vec![left, self.with_names_within(right)]
            }
            _ => vec![left, right],
        };
        if Comparison::from_symbol(symbol).is_some() {
            self.align_rows(&mut sides)?;
        }
        let binary = Binary::resolve(symbol, sides[0].ty, sides[1].ty)?;
        let given = [sides[0].declared(), sides[1].declared()];
        if symbol == "||" && binary.result.is_string() {
            sides = sides.into_iter().map(|it| self.with_moments_marked(it)).collect();
        }
        let mut sides = self.cast_all(sides, &[binary.left, binary.right])?;
        // A literal that is compared with an array of a domain's values is read as such an array.
        for (at, ty) in [binary.left, binary.right].into_iter().enumerate() {
            if given[at] == Type::UNKNOWN && given[1 - at].is_domain_array() && symbol != "||" {
                let literal = Typed::new(sides[at].clone(), ty);
                sides[at] = self.held_to_elements_of(literal, given[1 - at])?;
            }
        }
        let result = Typed::new(Expr::apply(binary.op, sides), binary.result);
        if symbol == "||" { self.combined(result, &given) } else { Ok(result) }
    }

    /// Notes an operator that in PostgreSQL is `citext`'s own, and so must be printed with its namespace.
    pub(super) fn record_operator(&mut self, location: i32, symbol: &str, left: Type, right: Type) {
        if self.is_defining()
            && Binary::resolve(symbol, left, right).is_ok_and(|it| it.left == Type::CITEXT)
        {
            self.record(location, Binding::BuiltIn);
        }
    }

    /// The same for a construct that compares some values with each other.
    pub(super) fn record_comparison<'v>(
        &mut self,
        location: i32,
        values: impl IntoIterator<Item = &'v Typed>,
    ) {
        let mut types = values.into_iter().map(|it| it.ty.base()).filter(|&ty| ty != Type::UNKNOWN);
        if types.next() == Some(Type::CITEXT) && types.all(|ty| ty == Type::CITEXT) {
            self.record(location, Binding::BuiltIn);
        }
    }

    /// Casts values so that the first can be compared with each of the others.
    pub(super) fn comparable(&mut self, mut values: Vec<Typed>) -> Result<Vec<Expr>> {
        if values[0].ty.is_row() {
            self.align_rows(&mut values)?;
            values[0].ty = Type::RECORD;
        }
        let mut ty = values[0].ty;
        let known = values[1..].iter().filter(|value| value.ty != Type::UNKNOWN);
        for other in known.chain(&values[1..]) {
            ty = Binary::resolve("=", ty, other.ty)?.left;
        }
        let types: Vec<Type> = values.iter().map(|value| value.ty).chain([ty]).collect();
        // Integers of different widths compare as they are, so no one operator names the widest.
        let widest = common_type("IN", &types).ok().filter(|_| ty.is_integer());
        self.cast_all(values, &vec![widest.unwrap_or(ty); types.len()])
    }

    fn between(&mut self, value: &Typed, low: &Typed, high: &Typed) -> Result<Expr> {
        // PostgreSQL names each operand anew, so a parameter is converted from its first type.
        let is_scalar = [value, low, high].iter().all(|it| !it.ty.is_row());
        let ambiguity = self.inference.ambiguity.clone();
        let above = self.binary(">=", value.clone(), low.clone())?;
        let below = self.binary("<=", value.clone(), high.clone())?;
        if is_scalar {
            self.inference.ambiguity = ambiguity;
        }
        Ok(all_of(vec![above.expr, below.expr]))
    }

    /// Applies an operator to two rows. A plain value is a row of one field.
    pub(super) fn compare_rows(
        &mut self,
        symbol: &str,
        left: Vec<Typed>,
        right: Vec<Typed>,
    ) -> Result<Typed> {
        let mut pairs: Vec<_> = paired(left, right)?.collect();
        self.check_depth(2 * pairs.len())?;
        let Some((left, right)) = pairs.pop() else { refuse!("comparing rows of no fields") };
        let mut result = self.binary(symbol, left, right)?;
        // Working back from the last field: each earlier one decides, unless it is equal.
        let mut shared = Shared::default();
        while let Some((left, right)) = pairs.pop() {
            let is_volatile =
                [&left.expr, &right.expr, &result.expr].into_iter().any(Expr::is_volatile);
            if is_volatile && matches!(symbol, "<" | "<=" | ">" | ">=") {
                result.expr = self.decided_by(&symbol[..1], [left, right], result.expr)?;
                continue;
            }
            let [left, right] = [left, right].map(|side| shared.operand(&mut self.slots, side));
            let equal = self.binary("=", left.clone(), right.clone())?.expr;
            result.expr = match symbol {
                "=" => all_of(vec![equal, result.expr]),
                "<>" => Expr::apply(Op::Or, vec![equal.negated(), result.expr]),
                "<" | "<=" | ">" | ">=" => {
                    let (strict, weak) =
                        if symbol.starts_with('<') { ("<", "<=") } else { (">", ">=") };
                    let decides = self.binary(strict, left.clone(), right.clone())?.expr;
                    let either =
                        Expr::apply(Op::Or, vec![decides, all_of(vec![equal, result.expr])]);
                    // The first condition adds nothing, but a scan can start from it.
                    all_of(vec![self.binary(weak, left, right)?.expr, either])
                }
                _ => refuse!("the operator {symbol} between rows"),
            };
        }
        Ok(Typed::new(shared.finish(result.expr), result.ty))
    }

    /// Compares two fields, each evaluated once, and evaluates `rest` only if they are equal.
    fn decided_by(&mut self, symbol: &str, sides: [Typed; 2], rest: Expr) -> Result<Expr> {
        let mut shared = Shared::default();
        let [left, right] = sides.map(|side| shared.single(&mut self.slots, side));
        let equal = self.binary("=", left.clone(), right.clone())?.expr;
        let holds = self.binary(symbol, left, right)?.expr;
        let [tie, yes, no] = [0, 1, 2].map(Expr::constant);
        let cases = vec![
            equal,
            tie.clone(),
            holds.clone(),
            yes.clone(),
            holds.negated(),
            no.clone(),
            Expr::NULL,
        ];
        let verdict = shared.finish(Expr::Apply(Op::Case, cases));
        let (truth, falsehood) = (Expr::constant(true), Expr::constant(false));
        Ok(Expr::Apply(Op::Switch, vec![verdict, tie, rest, yes, truth, no, falsehood, Expr::NULL]))
    }

    /// As in PostgreSQL, the choices that need no row are brought to one type with the value, if
    /// there is one, and tested as an array. The others are compared one by one.
    fn in_list(&mut self, operation: &A_Expr, symbol: &str, list: Vec<Node>) -> Result<Typed> {
        let is_negated = symbol == "<>";
        let (value, mut shared) = (self.fields(operation.lexpr())?, Shared::default());
        let value = shared.operands(&mut self.slots, value);
        let mut choices =
            list.into_iter().map(|node| self.fields(node)).collect::<Result<Vec<_>>>()?;
        if let [value] = &value[..] {
            self.record_comparison(operation.location, choices.iter().flatten().chain([value]));
        }
        let is_listed =
            |choice: &[Typed]| matches!(choice, [only] if only.expr.uses_only(|_| false));
        let listed = choices.iter().filter(|choice| is_listed(choice)).flatten();
        let types: Vec<Type> = value.iter().chain(listed).map(|value| value.ty.base()).collect();
        let mut tests = Vec::new();
        if let ([value], 3.., Ok(ty)) = (&value[..], types.len(), common_type("IN", &types)) {
            let listed = choices.extract_if(.., |choice| is_listed(choice)).flatten().collect();
            let elements = self.cast_all(listed, &vec![ty; types.len()])?;
            let array = Typed::new(Expr::apply(Op::Array, elements), ty.array());
            let binary = Binary::resolve(symbol, value.ty, ty)?;
            let sides =
                self.cast_all(vec![value.clone(), array], &[binary.left, binary.right.array()])?;
            tests.push(binary.quantified(is_negated, sides[0].clone(), sides[1].clone())?.expr);
        }
        for choice in choices {
            tests.push(self.compare_rows(symbol, value.clone(), choice)?.expr);
        }
        let is_conjunction = is_negated || tests.len() == 1;
        let test = if is_conjunction { all_of(tests) } else { Expr::apply(Op::Or, tests) };
        Ok(Typed::boolean(shared.finish(test)))
    }
}

fn paired(
    mut left: Vec<Typed>,
    mut right: Vec<Typed>,
) -> Result<impl Iterator<Item = (Typed, Typed)>> {
    let is_whole = |side: &[Typed]| matches!(side, [row] if row.ty.is_row());
    if is_whole(&left) != is_whole(&right) && left.len() != right.len() {
        let written = if is_whole(&left) { &mut right } else { &mut left };
        *written =
            vec![super::row::record(written.drain(..).map(|it| (String::new(), it)).collect())];
    }
    if left.len() != right.len() {
        bail!(SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    Ok(left.into_iter().zip(right))
}
