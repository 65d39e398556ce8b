//! Evaluates the expressions that need not wait, which is nearly all of them.

use std::cell::{Ref, RefCell};

use shardline_fiber::step;
use shardline_value::{Context, Function, Record, Result, SqlError, Value, array, partition_hash};

use super::{Expr, Op, Setting, ShortRow, Slot};
use crate::{bail, refuse};

/// What any operation costs, beyond what is charged for the size of its values.
const OPERATION_STEPS: usize = 16;

/// The variables of one statement, or of one call of a function.
#[derive(Clone)]
pub struct Evaluator<'a> {
    /// A job may change its time zone as it runs.
    context: &'a RefCell<Context>,
    variables: RefCell<Vec<Value>>,
}

/// Walks the arguments of an operation that evaluates only those it needs. Both evaluators use it.
pub struct Lazy<'a> {
    op: &'a Op,
    count: usize,
    /// The argument to evaluate next.
    pub next: usize,
    /// The subject of a `Switch`, or what `And` and `Or` will be if nothing decides them.
    kept: Value,
}

impl<'a> Lazy<'a> {
    #[inline]
    pub fn new(op: &'a Op, count: usize) -> Lazy<'a> {
        Lazy { op, count, next: 0, kept: Value::Bool(*op == Op::And) }
    }

    /// Takes the value of argument `next`, and gives the result once it is known.
    #[inline]
    pub fn take(&mut self, value: Value) -> Option<Value> {
        let position = self.next;
        let is_last = position + 1 == self.count;
        self.next += 1;
        let is_test = match self.op {
            Op::And | Op::Or => {
                match value.as_bool() {
                    Some(decides) if decides == matches!(self.op, Op::Or) => return Some(value),
                    Some(_) => {}
                    None => self.kept = Value::Null,
                }
                return is_last.then(|| self.kept.clone());
            }
            Op::Switch if position == 0 => {
                self.kept = value;
                return None;
            }
            Op::Switch => position % 2 == 1,
            Op::Case => position.is_multiple_of(2),
            _ => return (is_last || !value.is_null()).then_some(value),
        };
        if is_last || !is_test {
            return Some(value);
        }
        let holds = match self.op {
            Op::Switch => !value.is_null() && value == self.kept,
            _ => value.as_bool() == Some(true),
        };
        self.next += usize::from(!holds);
        None
    }
}

impl<'a> Evaluator<'a> {
    pub fn variables(&self) -> Vec<Value> {
        self.variables.borrow().clone()
    }

    #[inline]
    pub fn new(context: &'a RefCell<Context>, variables: Vec<Value>) -> Evaluator<'a> {
        Evaluator { context, variables: RefCell::new(variables) }
    }

    #[inline]
    pub fn registers(&self) -> Ref<'_, Vec<Value>> {
        self.variables.borrow()
    }

    #[inline]
    pub fn registers_mut(&mut self) -> &mut Vec<Value> {
        self.variables.get_mut()
    }

    #[inline]
    pub fn into_variables(self) -> Vec<Value> {
        self.variables.into_inner()
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> Value {
        match self.variables.borrow().get(slot.0) {
            Some(value) => copy(value),
            None => Value::Null,
        }
    }

    #[inline]
    pub fn set(&self, slot: Slot, value: Value) {
        let mut variables = self.variables.borrow_mut();
        if slot.0 >= variables.len() {
            variables.resize(slot.0 + 1, Value::Null);
        }
        variables[slot.0] = value;
    }

    #[inline]
    pub fn eval(&self, expr: &Expr, row: &[Value]) -> Result<Value> {
        match expr {
            Expr::Constant(value) => Ok(copy(value)),
            Expr::Column(column) => Ok(copy(&row[*column])),
            Expr::Variable(slot) => Ok(self.get(*slot)),
            Expr::Apply(Op::Function(function), arguments)
                if let [left, right] = &arguments[..] =>
            {
                self.eval_binary(*function, [left, right], row)
            }
            Expr::Apply(op @ (Op::Element | Op::Field { .. }), arguments) => {
                self.field(expr).map_or_else(|| self.eval_operation(op, arguments, row), Ok)
            }
            Expr::Apply(op, arguments) => self.eval_operation(op, arguments, row),
        }
    }

    /// The same, into a place that likely has a value of the same type. For loops over many rows.
    #[inline(always)]
    pub fn eval_into(&self, expr: &Expr, row: &[Value], place: &mut Value) -> Result<()> {
        match (integer(expr, row), place) {
            (Some(int), Value::Int(place)) => *place = int,
            (_, place) => place.assign(self.eval(expr, row)?),
        }
        Ok(())
    }

    fn field(&self, expr: &Expr) -> Option<Value> {
        step(OPERATION_STEPS);
        expr.field_in(&self.variables.borrow()).map(copy)
    }

    /// Replaces the contents of `values`.
    pub fn eval_all(&self, exprs: &[Expr], row: &[Value], values: &mut Vec<Value>) -> Result<()> {
        values.clear();
        values.reserve(exprs.len());
        for expr in exprs {
            values.push(self.eval(expr, row)?);
        }
        Ok(())
    }

    #[inline]
    pub fn holds(&self, conditions: &[Expr], row: &[Value]) -> Result<bool> {
        for condition in conditions {
            let verdict = if let Expr::Apply(Op::Compare(comparison), sides) = condition
                && let [left, right] = &sides[..]
                && let Some((left, right)) = at_hand(left, row).zip(at_hand(right, row))
            {
                step(OPERATION_STEPS);
                comparison.between(left, right)
            } else {
                self.eval(condition, row)?.as_bool()
            };
            if verdict != Some(true) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn eval_binary(&self, function: Function, of: [&Expr; 2], row: &[Value]) -> Result<Value> {
        let values = [self.eval(of[0], row)?, self.eval(of[1], row)?];
        step(OPERATION_STEPS);
        let Some(result) = function.short_cut(&values[0], &values[1]) else {
            return function.call(&values, &self.context.borrow());
        };
        // Such numbers own no memory.
        std::mem::forget(values);
        Ok(result)
    }

    fn eval_operation(&self, op: &Op, arguments: &[Expr], row: &[Value]) -> Result<Value> {
        match arguments {
            _ if op.is_lazy() => {
                let mut lazy = Lazy::new(op, arguments.len());
                while let Some(argument) = arguments.get(lazy.next) {
                    if let Some(result) = lazy.take(self.eval(argument, row)?) {
                        return Ok(result);
                    }
                }
                Ok(lazy.kept)
            }
            [only] => self.apply(op, &[self.eval(only, row)?]),
            [left, right] => self.apply(op, &[self.eval(left, row)?, self.eval(right, row)?]),
            _ => {
                let mut values = ShortRow::new();
                for argument in arguments {
                    values.push(self.eval(argument, row)?);
                }
                self.apply(op, &values)
            }
        }
    }

    /// Applies an operation that needs all its arguments and nothing else.
    pub fn apply(&self, op: &Op, values: &[Value]) -> Result<Value> {
        step(OPERATION_STEPS);
        let known = || values.iter().filter(|value| !value.is_null());
        Ok(match (op, values) {
            (Op::Function(function), _) => function.call(values, &self.context.borrow())?,
            (Op::Compare(comparison), [left, right]) => comparison.between(left, right).into(),
            (Op::Cast(cast), [value]) => cast.apply(value.clone(), &self.context.borrow())?,
            (Op::CheckOption(_), [Value::Bool(true)]) => true.into(),
            (Op::CheckOption(view), _) => bail!(
                WITH_CHECK_OPTION_VIOLATION,
                "new row violates check option for view \"{view}\""
            ),
            (Op::Setting(setting), _) => {
                let Setting { name, may_be_missing, cast } = &**setting;
                let context = self.context.borrow();
                let all = context.parameters.as_deref().unwrap_or_default();
                match all.binary_search_by(|it| it.name.cmp(name)) {
                    Ok(at) => all[at].value(cast.as_ref(), &context)?,
                    Err(_) if *may_be_missing => Value::Null,
                    Err(_) => return Err(crate::settings::unrecognized(name)),
                }
            }
            (Op::Assign(slot), [value]) => {
                self.set(*slot, value.clone());
                value.clone()
            }
            (Op::Not, [value]) => value.as_bool().map(|truth| !truth).into(),
            (Op::IsNull, [value]) => value.is_null().into(),
            (Op::IsDistinct, [left, right]) => (left != right).into(),
            (Op::NullIf, [left, right]) if left == right => Value::Null,
            (Op::NullIf, [left, _]) => left.clone(),
            // The first of equal values wins, as 0.00 does over a later 0. `max` takes the last.
            (Op::Greatest, _) => known().rev().max().cloned().unwrap_or(Value::Null),
            (Op::Least, _) => known().min().cloned().unwrap_or(Value::Null),
            (Op::Array, _) => Value::Array(values.into()),
            (Op::Element, [array, position]) => {
                element(array, position).cloned().unwrap_or(Value::Null)
            }
            (Op::Field { shape, index }, [record]) => match record.as_array() {
                Some([Value::Int(held), fields @ ..]) if held == shape => fields[*index].clone(),
                Some(_) => refuse!("a record whose columns depend on the path taken to it"),
                None => bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "record is not assigned yet"),
            },
            (Op::Subscript, [array, subscripts @ ..]) => {
                array::element(array, subscripts).cloned().into()
            }
            (Op::Flatten, [Value::Array(elements)]) if array::is_nested(elements) => {
                array::flatten(elements).into_owned().into()
            }
            (Op::Record(of), [Value::Array(fields)]) => {
                Record::new(of.clone(), fields.clone())?.into()
            }
            (Op::Fields(expected), [Value::Record(record)]) => record.fields(expected)?,
            (Op::Flatten | Op::Record(_) | Op::Fields(_), [value]) => value.clone(),
            (Op::Read(layout), [value]) => layout.read(value, &self.context.borrow())?,
            (Op::Populate(layout), [base, json]) => {
                layout.populate(base, json, &self.context.borrow())?
            }
            (Op::Constrain(constraint), [value]) => {
                match self.eval(&constraint.condition, values)? {
                    Value::Bool(false) => return Err(constraint.violation.clone()),
                    _ => value.clone(),
                }
            }
            (Op::Spread(function), [first @ .., rest]) => match rest.as_array() {
                Some(rest) => function
                    .call(&[first, &array::flatten(rest)].concat(), &self.context.borrow())?,
                // Alone among them, it takes a NULL array for an empty one.
                None if function.name() == "format" => {
                    function.call(first, &self.context.borrow())?
                }
                None => Value::Null,
            },
            (Op::Bucket(width), [value]) => width.bucket(value).unwrap_or_else(|| value.clone()),
            (Op::PartitionHash(modulus), key) => {
                Value::Int((partition_hash(key) % u64::from(*modulus)) as i64)
            }
            (Op::Template(template) | Op::Inlined(template), _) => self.eval(template, values)?,
            (Op::InSorted, [value, array]) => {
                array.as_array().and_then(|set| is_in(value, set)).into()
            }
            (Op::Quantified { test, all }, [value, array]) => {
                let mut verdict = array.as_array().map(|_| *all);
                for element in array.as_array().unwrap_or_default() {
                    match self.apply(test, &[value.clone(), element.clone()])?.as_bool() {
                        Some(truth) if truth != *all => return Ok(truth.into()),
                        Some(_) => {}
                        None => verdict = None,
                    }
                }
                verdict.into()
            }
            _ => return Err(SqlError::internal("an expression cannot be evaluated in this place")),
        })
    }
}

/// The value of a column or a constant, which need not be copied.
#[inline(always)]
fn at_hand<'v>(expr: &'v Expr, row: &'v [Value]) -> Option<&'v Value> {
    match expr {
        Expr::Column(column) => row.get(*column),
        Expr::Constant(value) => Some(value),
        _ => None,
    }
}

/// The value of an integer that is at hand, or of arithmetic on two such that does not fail.
#[inline(always)]
fn integer(expr: &Expr, row: &[Value]) -> Option<i64> {
    match expr {
        Expr::Apply(Op::Function(function), arguments) if let [left, right] = &arguments[..] => {
            let (left, right) = (at_hand(left, row)?.as_int()?, at_hand(right, row)?.as_int()?);
            function.integer_operator()?.apply(left, right)
        }
        _ => at_hand(expr, row)?.as_int(),
    }
}

/// Most values are integers, for which this spares a call and a jump through a table.
#[inline(always)]
fn copy(value: &Value) -> Value {
    match value {
        Value::Int(integer) => Value::Int(*integer),
        other => other.clone(),
    }
}

fn element<'v>(array: &'v Value, position: &Value) -> Option<&'v Value> {
    array.as_array()?.get(usize::try_from(position.as_int()? - 1).ok()?)
}

/// NULL sorts last, and makes a miss unknown.
fn is_in(value: &Value, sorted: &[Value]) -> Option<bool> {
    let Some(last) = sorted.last() else { return Some(false) };
    let is_found = sorted.binary_search(value).is_ok();
    (!value.is_null() && (is_found || !last.is_null())).then_some(is_found)
}
