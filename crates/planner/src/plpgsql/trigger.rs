//! A trigger's function, compiled for that trigger alone.
//!
//! It becomes an ordinary function under the trigger's OID, whose parameters are `NEW`, `OLD` and the
//! `TG_` variables. So it is planned for its table's columns, and is sent to its rows or deferred
//! like any other call.

use std::rc::Rc;
use std::sync::Arc;

use shardline_value::{Record, Result, RowType, Type, Value};

use super::compile::{Function, Unit};
use super::program::{Kind, Purpose, Target};
use crate::bind::{self, Binder, Shape, Variable};
use crate::cache::Database;
use crate::catalog::{Operation, Parameter, Returns, Routine, Timing, Trigger};
use crate::parse::lexer::{Lexer, Token};
use crate::plan::{Expr, Op, Slot, may_fail};
use crate::refuse;

const NEW: Slot = Slot(0);
const OLD: Slot = Slot(1);

/// What it takes to call a function as its trigger.
pub struct Firing {
    pub trigger: Trigger,
    /// `WHEN`, over the old row and then the new one.
    pub condition: Option<Expr>,
    /// Over the row that a `BEFORE` trigger returns: each fails if its column is outside its domain.
    pub domain_checks: Vec<(usize, Expr)>,
    row_type: RowType,
    /// Where each field of the row type is among the table's columns.
    columns: Vec<usize>,
    /// The generated ones, if they are not yet worked out when the trigger fires.
    pending: Vec<usize>,
    /// The values of the variables after `TG_OP`.
    constants: Vec<Value>,
}

impl Firing {
    pub fn new(database: &Database, trigger: &Trigger) -> Result<Firing> {
        let (schema, relation) = (&database.schema, trigger.relation);
        let (row_type, table) = (schema.fields_of(relation)?, schema.tables.get(&relation));
        let columns = match table {
            Some(table) => table.visible_columns().map(|(position, _)| position).collect(),
            None => (0..row_type.len()).collect(),
        };
        let pending = table.filter(|_| trigger.timing == Timing::Before).into_iter();
        let pending =
            pending.flat_map(|it| it.visible_columns().filter(|(_, it)| it.is_generated()));
        let condition = trigger.condition.as_ref().zip(table);
        let condition = condition.map(|(it, table)| bind::trigger_condition(database, table, it));
        let set = table.filter(|_| trigger.timing == Timing::Before).into_iter();
        let set = set.flat_map(|it| it.visible_columns().filter(|(_, it)| !it.is_generated()));
        let mut binder = Binder::new(database, Vec::new());
        let checks = set
            .map(|(position, it)| Ok((position, binder.constrain(Expr::Column(position), it.ty)?)));
        let checks = checks.filter(|check| !matches!(check, Ok((_, Expr::Column(_)))));
        let name = schema.relation_name(relation).unwrap_or_default();
        let namespace = schema.namespace_of(relation).map_or("", |it| schema.namespace_name(it));
        let arguments = Vec::from_iter(trigger.arguments.iter().map(|it| Value::from(it.as_str())));
        let names = [&trigger.name, trigger.timing.sql(), trigger.level(), name, name, namespace];
        let mut constants = Vec::from(names.map(Value::from));
        constants.extend([relation.0.into(), arguments.len() as i64].map(Value::Int));
        constants.push((!arguments.is_empty()).then_some(arguments).into());
        Ok(Firing {
            trigger: trigger.clone(),
            condition: condition.transpose()?,
            domain_checks: checks.collect::<Result<_>>()?,
            row_type,
            columns,
            pending: pending.map(|(position, _)| position).collect(),
            constants,
        })
    }

    /// Gives the parameters that stand for transition tables their columns.
    pub(super) fn declare_tables(&self, variables: &mut [Variable]) {
        for variable in &mut variables[3 + self.constants.len()..][..2] {
            variable.shape = Shape::Table(self.row_type[..].into());
        }
    }

    /// The visible columns of one of the table's rows.
    pub fn fields(&self, row: &[Value]) -> Arc<[Value]> {
        self.columns.iter().map(|&column| row[column].clone()).collect()
    }

    /// `NEW` and `OLD`.
    pub fn records(&self, new: Option<&[Value]>, old: Option<&[Value]>) -> Result<[Value; 2]> {
        let record = |row: Option<&[Value]>, unknown: &[usize]| -> Result<Value> {
            let Some(row) = row else { return Ok(Value::Null) };
            let field =
                |at: &usize| if unknown.contains(at) { Value::Null } else { row[*at].clone() };
            let fields: Arc<[Value]> = self.columns.iter().map(field).collect();
            Ok(Record::new(self.row_type.clone(), fields)?.into())
        };
        // An inserted row has NULLs there anyway, unless it comes from another table partition.
        let pending = if old.is_some() { &self.pending[..] } else { &[] };
        Ok([record(new, pending)?, record(old, &[])?])
    }

    /// Puts a row that the function has returned in place of the table's.
    pub fn unpack(&self, record: &Record, row: &mut [Value]) -> Result<()> {
        let fields = record.fields(&self.row_type)?;
        let fields = self.columns.iter().zip(fields.as_array().unwrap_or_default());
        fields
            .filter(|(at, _)| !self.pending.contains(at))
            .for_each(|(&at, it)| row[at] = it.clone());
        Ok(())
    }

    /// The function's arguments after `NEW` and `OLD`.
    pub fn variables(
        &self,
        operation: Operation,
        transition_tables: [Value; 2],
    ) -> impl Iterator<Item = Value> {
        [operation.sql().into()]
            .into_iter()
            .chain(self.constants.iter().cloned())
            .chain(transition_tables)
    }

    /// If this takes one field of `NEW` or `OLD`, which row and which column.
    fn field(&self, expr: &Expr) -> Option<(Slot, usize)> {
        let Expr::Apply(Op::Element, parts) = expr else { return None };
        let [Expr::Apply(Op::Fields(_), row), Expr::Constant(Value::Int(number))] = &parts[..]
        else {
            return None;
        };
        let [Expr::Variable(slot @ (NEW | OLD))] = row[..] else { return None };
        Some((slot, *self.columns.get(*number as usize - 1)?))
    }

    fn position(&self, field: &str) -> Option<usize> {
        self.row_type.iter().position(|column| column.name == field)
    }
}

/// Nothing else of a trigger function can be checked until it has a table.
pub fn check_trigger_syntax(function: &Routine) -> Result<()> {
    super::parser::parse(&as_routine(function, Type::RECORD, &[None, None])?).map(drop)
}

/// The routine that a trigger function is for rows of this type.
fn as_routine(
    function: &Routine,
    row: Type,
    transition_tables: &[Option<String>; 2],
) -> Result<Routine> {
    let [old_table, new_table] =
        transition_tables.each_ref().map(|it| it.as_deref().unwrap_or_default());
    let parameters = [
        ("new", row),
        ("old", row),
        ("tg_op", Type::TEXT),
        ("tg_name", Type::NAME),
        ("tg_when", Type::TEXT),
        ("tg_level", Type::TEXT),
        ("tg_relname", Type::NAME),
        ("tg_table_name", Type::NAME),
        ("tg_table_schema", Type::NAME),
        ("tg_relid", Type::OID),
        ("tg_nargs", Type::INT4),
        ("tg_argv", Type::TEXT.array()),
        (old_table, Type::TEXT),
        (new_table, Type::TEXT),
    ];
    let parameters = parameters.map(|(name, ty)| Parameter::input(name, ty)).into();
    let body = count_arguments_from_one(&function.body)?;
    Ok(Routine {
        parameters,
        returns: Returns::Scalar(row),
        is_strict: false,
        body,
        ..function.clone()
    })
}

/// `TG_ARGV` starts at 0, and no array here does.
fn count_arguments_from_one(body: &str) -> Result<String> {
    let tokens = Vec::from_iter(Lexer::new(body));
    let mut insertions = Vec::new();
    let is_array = |&at: &usize| tokens[at].name().is_some_and(|name| name == "tg_argv");
    for at in (2..tokens.len().saturating_sub(1)).filter(is_array) {
        if !ignores_bounds(&tokens[..at], &tokens[at + 1..]) && !is_harmless_copy(&tokens, at) {
            refuse!("a use of TG_ARGV that could show its lower bound");
        }
        let (mut depth, mut start) = (0, at + 1);
        for (position, token) in
            tokens.iter().enumerate().skip(at + 1).take_while(|_| tokens[at + 1].is("["))
        {
            depth += token.nesting();
            if depth == 0 || depth == 1 && token.is(":") {
                if position > start + 1 {
                    insertions.extend([(tokens[start].end(), "1 + ("), (token.start, ")::int")]);
                }
                start = position;
            }
            if depth == 0 {
                break;
            }
        }
    }
    let mut body = body.to_owned();
    insertions.sort_unstable();
    insertions.into_iter().rev().for_each(|(at, text)| body.insert_str(at, text));
    Ok(body)
}

/// Whether the array at this position is assigned to a variable of which only the elements count.
fn is_harmless_copy(tokens: &[Token], at: usize) -> bool {
    const STARTS: &[&str] = &[";", "declare", "begin", "then", "else", "loop"];
    let start = tokens[..at].iter().rposition(|it| it.is_any(STARTS)).map_or(0, |it| it + 1);
    let name = match &tokens[start..=at + 1] {
        [name, sign, _, end] if sign.is_any(&[":=", "="]) && end.is(";") => name,
        [name, .., bracket, sign, _, end]
            if bracket.is("]")
                && tokens[start + 1].is_any(&["text", "constant", "varchar", "name"])
                && sign.is_any(&[":=", "=", "default"])
                && end.is(";") =>
        {
            name
        }
        _ => return false,
    };
    let is_use =
        |it: &Token| it.text.trim_matches('"').eq_ignore_ascii_case(name.text.trim_matches('"'));
    (1..tokens.len() - 1).filter(|&it| is_use(&tokens[it])).all(|it| {
        let next = tokens[it + 1];
        let is_set = next.is(":=") || tokens[it - 1].is_any(&[";", "declare", "begin"]);
        !next.is("[") && (is_set || ignores_bounds(&tokens[..it], &tokens[it + 1..]))
    })
}

/// Whether an array between these tokens is subscripted, or else only its elements and their order count.
fn ignores_bounds(before: &[Token], after: &[Token]) -> bool {
    const OPERATORS: &[&str] = &["-", "#-", "#>", "#>>", "?|", "?&", "&&", "@>", "<@"];
    const FUNCTIONS: &[&str] = &[
        "any",
        "all",
        "some",
        "unnest",
        "array_length",
        "cardinality",
        "array_to_string",
        "array_to_json",
        "to_json",
        "to_jsonb",
    ];
    const SPREADING: &[&str] = &[
        "format",
        "concat",
        "concat_ws",
        "num_nulls",
        "num_nonnulls",
        "json_build_array",
        "jsonb_build_array",
        "json_build_object",
        "jsonb_build_object",
        "json_extract_path",
        "json_extract_path_text",
        "jsonb_extract_path",
        "jsonb_extract_path_text",
    ];
    let ([.., call, previous], [next, rest @ ..]) = (before, after) else { return false };
    // Arrays with other bounds are not equal.
    if next.is("is") && rest.iter().take(2).any(|it| it.is("distinct")) {
        return false;
    }
    next.is_any(&["[", "is"])
        || next.is_any(OPERATORS)
        || previous.is_any(OPERATORS)
        || previous.is("array")
        || previous.is("variadic") && called(before).is_some_and(|it| it.is_any(SPREADING))
        || previous.is("(") && call.is_any(FUNCTIONS)
}

/// The name before the bracket that these tokens leave open.
fn called<'a>(tokens: &[Token<'a>]) -> Option<Token<'a>> {
    let mut depth = 0;
    let bracket = tokens.iter().rposition(|token| {
        depth += token.nesting();
        depth > 0
    })?;
    tokens[..bracket].last().copied()
}

impl Function {
    pub fn compile_trigger(
        database: &Database,
        function: &Routine,
        trigger: &Trigger,
    ) -> Result<Function> {
        let routine =
            as_routine(function, Type::composite(trigger.relation.0), &trigger.transition_tables)?;
        Function::compile_for(
            database,
            &routine,
            Some(Rc::new(Firing::new(database, trigger)?)),
            None,
            Default::default(),
        )
    }

    pub fn is_all_planned(&self) -> bool {
        self.units.iter().all(|unit| matches!(unit, Ok(Unit { plan: Some(_), .. })))
    }

    /// The table's columns that a row trigger may read, if its result is ignored.
    pub fn columns_read(&self, firing: &Firing, width: usize) -> Vec<usize> {
        let (mut columns, mut rows) = (Vec::new(), 0);
        let mut note = |expr: &Expr| {
            rows += usize::from(matches!(expr, Expr::Variable(NEW | OLD)));
            columns.extend(firing.field(expr).map(|(_, column)| column));
        };
        for (unit, fragment) in self.units.iter().zip(&self.program.fragments) {
            let Ok(unit @ Unit { plan: Some(_), .. }) = unit else { return firing.columns.clone() };
            let plan = unit.plan.as_ref().filter(|plan| {
                !(matches!(fragment.purpose, Purpose::Result)
                    && matches!(plan.as_row(), Some([Expr::Variable(_)])))
            });
            plan.inspect(|plan| plan.visit_exprs(&mut note));
            unit.stores.iter().for_each(|(_, value)| value.visit(&mut note));
        }
        if rows > columns.len() {
            return firing.columns.clone();
        }
        columns
            .extend(firing.condition.iter().flat_map(Expr::columns).map(|column| column % width));
        columns
    }

    /// The table's columns to which a `BEFORE` trigger may give other values.
    pub fn columns_set(&self, firing: &Firing) -> Vec<usize> {
        let mut columns = Vec::new();
        for (unit, fragment) in self.units.iter().zip(&self.program.fragments) {
            let Ok(unit) = unit else { return firing.columns.clone() };
            let is_plain = match unit.plan.as_ref().and_then(|it| it.as_row()) {
                Some([Expr::Apply(Op::Read(_), text)]) => text[..] == [Expr::NULL],
                Some([result]) => [Expr::Variable(NEW), Expr::NULL].contains(result),
                _ => false,
            };
            let targets = match &fragment.purpose {
                Purpose::Store(targets) | Purpose::Receive(targets) => &targets[..],
                Purpose::Result if !is_plain => return firing.columns.clone(),
                _ if unit.stores.is_empty() => &[],
                _ => return firing.columns.clone(),
            };
            for Target { field, .. } in targets.iter().filter(|target| target.slot == NEW) {
                match field.as_deref().and_then(|field| firing.position(field)) {
                    Some(position) => columns.push(firing.columns[position]),
                    None => return firing.columns.clone(),
                }
            }
        }
        columns
    }

    /// If all that a `BEFORE UPDATE` trigger does is to assign to fields of `NEW`, makes those
    /// assignments part of the statement's own. `new` holds each column's value, over the old row.
    pub fn inline(&self, firing: &Firing, new: &mut [Expr]) -> Option<()> {
        let (last, assignments) = self.program.body.split_last()?;
        let value_of =
            |fragment: usize| match self.units[fragment].as_ref().ok()?.plan.as_ref()?.as_row()? {
                [value] => Some(value),
                _ => None,
            };
        let Kind::Return(Some(result)) = last.kind else { return None };
        if *value_of(result.0)? != Expr::Variable(NEW)
            || firing.condition.is_some()
            || !self.routine.settings.is_empty()
        {
            return None;
        }
        for statement in assignments {
            let Kind::Assign(fragment) = statement.kind else { return None };
            let Purpose::Store(targets) = &self.program.fragments[fragment.0].purpose else {
                return None;
            };
            let [Target { slot: NEW, field: Some(field) }] = &targets[..] else { return None };
            let [(_, Expr::Apply(Op::Record(_), row))] =
                &self.units[fragment.0].as_ref().ok()?.stores[..]
            else {
                return None;
            };
            let ([Expr::Apply(Op::Array, fields)], position) = (&row[..], firing.position(field)?)
            else {
                return None;
            };
            let given = value_of(fragment.0)?;
            let mut value = fields[position].clone().with_columns(|_| given.clone());
            let mut rows = 0;
            value.visit(&mut |part| rows += usize::from(matches!(part, Expr::Variable(_))));
            value.visit(&mut |part| rows -= usize::from(firing.field(part).is_some()));
            value.substitute(&mut |part| match firing.field(part)? {
                (NEW, column) => Some(new[column].clone()),
                (_, column) => Some(Expr::Column(column)),
            });
            let column = firing.columns[position];
            // What the statement assigns is worked out, and may fail, even if it is then replaced.
            let drops_error = may_fail(&new[column]) && !value.contains(&|it| *it == new[column]);
            (rows == 0 && !drops_error && value.is_movable() && new[column].is_movable())
                .then(|| new[column] = value)?;
        }
        Some(())
    }
}
