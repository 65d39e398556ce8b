//! Expressions, apart from operators, calls and subqueries.

use pg_raw_parse::nodes::{
    A_Const, BoolExpr, BooleanTest, CaseExpr, NullTest, SQLValueFunction, TypeCast,
};
use pg_raw_parse::raw::{BoolExprType, BoolTestType, MinMaxOp, NullTestType, SQLValueFunctionOp};
use pg_raw_parse::{ConstValue, Node};
use shardline_value::{Coercion, Result, Type, Value};

use super::operator::Binary;
use super::row::record;
use super::{Binder, FieldLocation, Typed};
use crate::parse::tree;
use crate::plan::{Expr, Op, Slot};
use crate::system::Builtin;
use crate::{bail, error, refuse};

/// Some of the planner's work grows with the square of this.
const MOST_CONDITIONS: usize = 20_000;

impl Binder<'_> {
    pub(super) fn expression(&mut self, node: Node) -> Result<Typed> {
        let value = self.nested(|binder| binder.any_expression(node))?;
        self.remember_fields(&value);
        Ok(value)
    }

    pub(super) fn expressions<'n>(
        &mut self,
        nodes: impl IntoIterator<Item = Node<'n>>,
    ) -> Result<Vec<Typed>> {
        nodes.into_iter().map(|node| self.expression(node)).collect()
    }

    /// Binds an expression that may never be evaluated, so that nothing in it may be run ahead.
    fn lazily(&mut self, node: Node) -> Result<Typed> {
        let outer = std::mem::replace(&mut self.level().is_conditional, true);
        let bound = self.expression(node)?;
        self.level().is_conditional = outer;
        if self.level().allows_sets && super::sets::has_set(&bound.expr) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "set-returning functions are not allowed in CASE or COALESCE"
            );
        }
        Ok(bound)
    }

    fn any_expression(&mut self, node: Node) -> Result<Typed> {
        let (location, bound) = match node {
            Node::A_Const(constant) => match self.recall_literal(constant.location)? {
                Some(value) => return Ok(value),
                None => (constant.location, literal(constant)),
            },
            Node::ColumnRef(reference) => (reference.location, self.column_reference(reference)),
            Node::ParamRef(parameter) => {
                (parameter.location, self.parameter(parameter.number, parameter.location))
            }
            Node::A_Expr(operation) => (operation.location, self.operation(operation)),
            Node::FuncCall(call) => (call.location, self.call(call)),
            Node::SubLink(link) => (link.location, self.sublink(link)),
            Node::TypeCast(cast) => (cast.location, self.type_cast(cast)),
            Node::BoolExpr(logic) => (logic.location, self.logic(logic)),
            Node::NullTest(test) => (test.location, self.null_test(test)),
            Node::BooleanTest(test) => (test.location, self.boolean_test(test)),
            Node::CaseExpr(case) => (case.location, self.case(case)),
            Node::SQLValueFunction(function) => (function.location, self.value_function(function)),
            Node::A_Indirection(indirection) => return self.indirection(indirection),
            Node::CoalesceExpr(coalesce) => {
                let choices = coalesce.args().iter().enumerate().map(|(position, node)| {
                    if position == 0 { self.expression(node) } else { self.lazily(node) }
                });
                let choices = choices.collect::<Result<_>>()?;
                (coalesce.location, self.uniform("COALESCE", Op::Coalesce, choices))
            }
            Node::MinMaxExpr(extreme) => {
                let values = self.expressions(extreme.args())?;
                match extreme.op {
                    MinMaxOp::IS_GREATEST => return self.uniform("GREATEST", Op::Greatest, values),
                    _ => return self.uniform("LEAST", Op::Least, values),
                }
            }
            Node::A_ArrayExpr(array) => (array.location, self.array(array, None)),
            Node::CollateClause(collate) => {
                tree::check_collation(collate)?;
                return self.expression(collate.arg());
            }
            Node::GroupingFunc(grouping) => (grouping.location, self.grouping(grouping)),
            Node::SetToDefault(_) => bail!(SYNTAX_ERROR, "DEFAULT is not allowed in this context"),
            Node::RowExpr(row) => {
                let fields = self.written_row(node)?.unwrap_or_default();
                let location = |it: &Typed| {
                    FieldLocation(it.location, it.field_locations.clone(), it.declared())
                };
                let field_locations = fields.iter().map(|(_, it)| location(it)).collect();
                (row.location, Ok(Typed { field_locations, ..record(fields) }))
            }
            _ => refuse!("this kind of expression"),
        };
        self.at(location, bound)
    }

    fn parameter(&mut self, number: i32, location: i32) -> Result<Typed> {
        let slot = usize::try_from(number - 1).unwrap_or(usize::MAX);
        self.name_parameter(slot, location);
        match self.parameters.get(slot) {
            // A function's argument has been checked, and its fields may be an outer join's NULLs.
            Some(&ty) if self.is_in_function && self.is_relation_row(ty) => {
                Ok(self.relabeled(Typed::new(Expr::Variable(Slot(slot)), ty)))
            }
            Some(&ty) => self.read_input(Expr::Variable(Slot(slot)), ty),
            None if let Some(variable) = self.find_variable(None, &numbered(number as usize)) => {
                variable.value()
            }
            None => bail!(UNDEFINED_PARAMETER, "there is no parameter ${number}"),
        }
    }

    /// An operation whose arguments and result are all of one type.
    pub(super) fn uniform(&mut self, construct: &str, op: Op, values: Vec<Typed>) -> Result<Typed> {
        if matches!(op, Op::Greatest | Op::Least) {
            values.windows(2).try_for_each(|pair| self.check_alike(pair[0].ty, pair[1].ty))?;
        }
        let (arguments, ty) = self.unify(construct, values)?;
        Ok(Typed::new(Expr::apply(op, arguments), ty))
    }

    fn type_cast(&mut self, cast: &TypeCast) -> Result<Typed> {
        let ty = self.resolve_type(cast.type_name())?;
        let value = match cast.arg() {
            Node::A_ArrayExpr(array) if ty.element().is_some() => {
                self.array(array, Some(ty.without_domain()))?
            }
            other => self.expression(other)?,
        };
        let from = value.ty;
        if self.level().allows_sets && value.declared() != ty && super::sets::has_set(&value.expr) {
            self.level().has_cast_set = true;
        }
        // A column that has the domain already may hold an outer join's NULL.
        let is_checked = value.declared() == ty && value.expr.as_column().is_some();
        let to = if is_checked { ty.without_domain() } else { ty };
        Ok(Typed::new(self.cast(value, to, Coercion::Explicit)?, ty.cast_from(from)))
    }

    fn logic(&mut self, logic: &BoolExpr) -> Result<Typed> {
        let (name, op) = match logic.boolop {
            BoolExprType::AND_EXPR => ("AND", Op::And),
            BoolExprType::OR_EXPR => ("OR", Op::Or),
            _ => ("NOT", Op::Not),
        };
        if logic.args().len() > MOST_CONDITIONS {
            let error = error!(STATEMENT_TOO_COMPLEX, "{name} has too many operands");
            return Err(error
                .with_detail(format!("The limit is {MOST_CONDITIONS}."))
                .with_hint("Use IN, or join with a list of values."));
        }
        let operands = logic.args().iter().map(|node| {
            let operand = self.expression(node)?;
            self.require(operand, Type::BOOL, name)
        });
        Ok(Typed::boolean(Expr::apply(op, operands.collect::<Result<_>>()?)))
    }

    fn null_test(&mut self, test: &NullTest) -> Result<Typed> {
        let fields = self.fields(test.arg())?;
        let is_null = test.nulltesttype == NullTestType::IS_NULL;
        // A relation's row is one value, since in a definition it has the columns that are added later.
        if !matches!(test.arg(), Node::RowExpr(_)) && fields[0].ty.is_row() {
            return self
                .scalar_function(if is_null { "[is null]" } else { "[is not null]" }, fields);
        }
        let tests = fields.into_iter().map(|field| {
            let test = Expr::apply(Op::IsNull, vec![field.expr]);
            if is_null { test } else { test.negated() }
        });
        Ok(Typed::boolean(all_of(tests.collect())))
    }

    fn boolean_test(&mut self, test: &BooleanTest) -> Result<Typed> {
        use BoolTestType::{IS_FALSE, IS_NOT_FALSE, IS_NOT_TRUE, IS_TRUE, IS_UNKNOWN};
        let value = self.expression(test.arg())?;
        let value = self.require(value, Type::BOOL, "IS")?;
        let wanted = match test.booltesttype {
            IS_TRUE | IS_NOT_TRUE => Expr::constant(true),
            IS_FALSE | IS_NOT_FALSE => Expr::constant(false),
            _ => Expr::NULL,
        };
        let differs = Expr::apply(Op::IsDistinct, vec![value, wanted]);
        let is_positive = matches!(test.booltesttype, IS_TRUE | IS_FALSE | IS_UNKNOWN);
        Ok(Typed::boolean(if is_positive { differs.negated() } else { differs }))
    }

    fn case(&mut self, case: &CaseExpr) -> Result<Typed> {
        let subject = tree::present(case.arg()).map(|node| self.expression(node)).transpose()?;
        let subject = subject.map(|subject| self.settle(subject)).transpose()?;
        let (mut tests, mut results) = (Vec::new(), Vec::new());
        for branch in case.args() {
            if let Node::CaseWhen(branch) = branch {
                let test = self.lazily(branch.expr())?;
                if self.untyped_parameter(&test).is_some() {
                    let equals = subject.as_ref().map(|it| Binary::resolve("=", it.ty, test.ty));
                    self.deduce(&test, equals.transpose()?.map_or(Type::BOOL, |it| it.right));
                }
                tests.push(test);
                results.push(self.lazily(branch.result())?);
            }
        }
        let otherwise = match tree::present(case.defresult()) {
            Some(node) => self.lazily(node)?,
            None => Typed::new(Expr::NULL, Type::UNKNOWN),
        };
        // PostgreSQL gives ELSE the first say in the type.
        results.insert(0, otherwise);
        let (mut results, ty) = self.unify("CASE", results)?;
        let otherwise = results.remove(0);
        let mut has_subject = false;
        if let Some(subject) = subject {
            self.record_comparison(case.location, tests.iter().chain([&subject]));
            has_subject = is_compared_alike(subject.ty, &tests)?;
            if has_subject {
                tests.insert(0, subject);
            } else if subject.expr.is_volatile() || !subject.expr.may_be_copied() {
                refuse!("a volatile or large subject of CASE that is compared as several types");
            } else {
                let compared = tests.into_iter().map(|it| self.binary("=", subject.clone(), it));
                tests = compared.collect::<Result<_>>()?;
            }
        }
        let mut tests = match has_subject {
            true => self.comparable(tests)?,
            false => {
                let tests =
                    tests.into_iter().map(|test| self.require(test, Type::BOOL, "CASE/WHEN"));
                tests.collect::<Result<_>>()?
            }
        };
        let mut arguments: Vec<Expr> = tests.drain(..usize::from(has_subject)).collect();
        arguments.extend(tests.into_iter().zip(results).flat_map(<[Expr; 2]>::from));
        arguments.push(otherwise);
        Ok(Typed::new(Expr::apply(if has_subject { Op::Switch } else { Op::Case }, arguments), ty))
    }

    /// A literal that nothing has given a type is text.
    fn settle(&mut self, value: Typed) -> Result<Typed> {
        let ty = if value.ty == Type::UNKNOWN { Type::TEXT } else { value.ty };
        Ok(Typed::new(self.cast(value, ty, Coercion::Implicit)?, ty))
    }

    fn value_function(&mut self, function: &SQLValueFunction) -> Result<Typed> {
        use SQLValueFunctionOp::*;
        use shardline_value::Type;
        let precision = [function.typmod];
        let ty = match function.op {
            SVFOP_CURRENT_DATE => Type::DATE,
            SVFOP_CURRENT_TIMESTAMP => Type::TIMESTAMPTZ,
            SVFOP_CURRENT_TIMESTAMP_N => Type::from_name("timestamptz", &precision)?,
            SVFOP_LOCALTIMESTAMP => Type::TIMESTAMP,
            SVFOP_LOCALTIMESTAMP_N => Type::from_name("timestamp", &precision)?,
            SVFOP_CURRENT_ROLE | SVFOP_CURRENT_USER | SVFOP_USER | SVFOP_SESSION_USER => {
                let is_session = function.op == SVFOP_SESSION_USER;
                let builtin = if is_session { Builtin::SessionUser } else { Builtin::CurrentUser };
                let user = self.in_policy(Expr::Apply(Op::Builtin(builtin), vec![]));
                return Ok(Typed::new(user, Type::NAME));
            }
            SVFOP_CURRENT_CATALOG => {
                return self.scalar_function("current_database", Vec::new());
            }
            SVFOP_CURRENT_SCHEMA => return self.scalar_function("current_schema", Vec::new()),
            SVFOP_CURRENT_TIME => Type::TIMETZ,
            SVFOP_CURRENT_TIME_N => Type::from_name("timetz", &precision)?,
            SVFOP_LOCALTIME => Type::TIME,
            _ => Type::from_name("time", &precision)?,
        };
        let now = self.scalar_function("now", Vec::new())?;
        Ok(Typed::new(self.cast(now, ty, Coercion::Explicit)?, ty))
    }
}

/// Whether `=` brings a subject to the same type for each of some values.
fn is_compared_alike(subject: Type, values: &[Typed]) -> Result<bool> {
    let types = values.iter().map(|value| Ok(Binary::resolve("=", subject, value.ty)?.left));
    let types = types.collect::<Result<Vec<_>>>()?;
    Ok(types.iter().all(|ty| ty.is_integer()) || types.windows(2).all(|pair| pair[0] == pair[1]))
}

/// The name of a variable that stands for `$n`, where that is not in the nth slot.
pub fn numbered(number: usize) -> String {
    format!("parameter {number}")
}

pub fn all_of(mut conditions: Vec<Expr>) -> Expr {
    if conditions.len() == 1 { conditions.remove(0) } else { Expr::apply(Op::And, conditions) }
}

fn literal(constant: &A_Const) -> Result<Typed> {
    let (value, ty) = match constant.val() {
        None => (Value::Null, Type::UNKNOWN),
        Some(ConstValue::Integer(integer)) => (Value::Int(integer.into()), Type::INT4),
        Some(ConstValue::Float(digits)) => Value::number_literal(digits)?,
        Some(ConstValue::Boolean(boolean)) => (boolean.into(), Type::BOOL),
        Some(ConstValue::String(text)) => (text.into(), Type::UNKNOWN),
        Some(bits) => {
            (Value::from_text(&bits.to_string(), Type::BIT, &Default::default())?, Type::BIT)
        }
    };
    let location = (ty == Type::UNKNOWN).then_some(constant.location);
    Ok(Typed { location, ..Typed::new(Expr::Constant(value), ty) })
}

/// The name that PostgreSQL gives a column which has no `AS`.
pub fn column_name<'n>(node: Node<'n>) -> Option<&'n str> {
    own_name(node).or_else(|| match node {
        Node::TypeCast(cast) => tree::type_name_parts(cast.type_name()?).pop(),
        Node::CaseExpr(_) => Some("case"),
        _ => None,
    })
}

/// A name that survives a cast.
fn own_name<'n>(node: Node<'n>) -> Option<&'n str> {
    use SQLValueFunctionOp::*;
    use pg_raw_parse::raw::{A_Expr_Kind, SubLinkType};
    Some(match node {
        Node::ColumnRef(reference) => tree::names(reference.fields()).pop()?,
        Node::FuncCall(call) => tree::names(call.funcname()).pop()?,
        Node::TypeCast(cast) => own_name(cast.arg())?,
        Node::CollateClause(collate) => column_name(collate.arg())?,
        Node::A_Indirection(indirection) => tree::names(indirection.indirection())
            .pop()
            .or_else(|| column_name(indirection.arg()))?,
        Node::CaseExpr(case) => own_name(case.defresult())?,
        Node::A_Expr(operation) if operation.kind == A_Expr_Kind::AEXPR_NULLIF => "nullif",
        Node::A_ArrayExpr(_) => "array",
        Node::GroupingFunc(_) => "grouping",
        Node::RowExpr(_) => "row",
        Node::CoalesceExpr(_) => "coalesce",
        Node::MinMaxExpr(extreme) if extreme.op == MinMaxOp::IS_GREATEST => "greatest",
        Node::MinMaxExpr(_) => "least",
        Node::SubLink(link) => match (link.sub_link_type, link.subselect()) {
            (SubLinkType::EXISTS_SUBLINK, _) => "exists",
            (SubLinkType::ARRAY_SUBLINK, _) => "array",
            (SubLinkType::EXPR_SUBLINK, Node::SelectStmt(select)) => {
                let target = select.target_list().first()?;
                target.name().or_else(|| column_name(target.val()))?
            }
            _ => return None,
        },
        Node::SQLValueFunction(function) => match function.op {
            SVFOP_CURRENT_DATE => "current_date",
            SVFOP_CURRENT_TIMESTAMP | SVFOP_CURRENT_TIMESTAMP_N => "current_timestamp",
            SVFOP_LOCALTIMESTAMP | SVFOP_LOCALTIMESTAMP_N => "localtimestamp",
            SVFOP_CURRENT_TIME | SVFOP_CURRENT_TIME_N => "current_time",
            SVFOP_LOCALTIME | SVFOP_LOCALTIME_N => "localtime",
            SVFOP_CURRENT_ROLE => "current_role",
            SVFOP_SESSION_USER => "session_user",
            SVFOP_USER => "user",
            SVFOP_CURRENT_CATALOG => "current_catalog",
            SVFOP_CURRENT_SCHEMA => "current_schema",
            _ => "current_user",
        },
        _ => return None,
    })
}
