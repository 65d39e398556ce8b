//! Calls: of built-in functions, of aggregates, of generators of sets, and of users' routines.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::FuncCall;
use shardline_value::{
    Coercion, Extension, NoOverload, PostgresRoutine, Result, Type, choose_overload, is_aggregate,
    is_function, resolve_aggregate, resolve_function, resolve_operator,
};

use super::row::{packed, unpack_row};
use super::scope::Level;
use super::select::sort_key;
use super::system::prints_names;
use super::window::is_window_function;
use super::{Binder, Rows, Typed};
use crate::catalog::{
    Binding, Object, Oid, PG_CATALOG, Parameter, Returns, Routine, SYSTEM_NAMESPACES,
};
use crate::parse::{QualifiedName, tree};
use crate::plan::{AggregateCall, Expr, Generator, Op, Plan};
use crate::system::{self, Builtin};
use crate::{Column, bail, error, refuse};

const INSIDE: &str = "the arguments of an aggregate";

struct Arguments<'n> {
    values: Vec<Typed>,
    /// One for each value, if it was given as `name => value`.
    names: Vec<Option<&'n str>>,
    /// The last value is an array, after `VARIADIC`.
    is_spread: bool,
}

/// A function that returns a set, with the arguments that it is given.
pub struct Set {
    pub generator: Generator,
    pub arguments: Vec<Expr>,
    columns: Vec<Column>,
}

enum Callee {
    Scalar(Typed),
    /// An array of these columns.
    Row(Expr, Vec<Column>),
    Set(Set),
}

impl Arguments<'_> {
    fn types(&self) -> Vec<Type> {
        self.values.iter().map(|value| value.ty).collect()
    }

    fn are_elements_of(&self, parameter: &Parameter) -> bool {
        parameter.is_variadic && !self.is_spread
    }

    /// The type that a value must have to be given for a parameter.
    fn type_for(&self, parameter: &Parameter) -> Type {
        parameter.ty.element().filter(|_| self.are_elements_of(parameter)).unwrap_or(parameter.ty)
    }

    /// Which of the routine's arguments each value is for, if that leaves only ones with defaults.
    fn positions_in(&self, routine: &Routine) -> Option<Vec<usize>> {
        let parameters: Vec<&Parameter> = routine.arguments().collect();
        let positions = self.names.iter().enumerate().map(|(position, name)| match name {
            None if position < parameters.len() => Some(position),
            None => parameters.iter().position(|it| self.are_elements_of(it)),
            Some(name) => parameters.iter().position(|parameter| parameter.name == *name),
        });
        let positions = positions.collect::<Option<Vec<_>>>()?;
        let is_supplied =
            |position: usize| match positions.iter().filter(|&&p| p == position).count() {
                0 => parameters[position].default.is_some(),
                count => count == 1 || self.are_elements_of(parameters[position]),
            };
        (0..parameters.len()).all(is_supplied).then_some(positions)
    }
}

impl<'a> Binder<'a> {
    pub(super) fn call(&mut self, call: &FuncCall) -> Result<Typed> {
        match self.callee(call)? {
            Callee::Scalar(value) => Ok(Typed::new(self.hoist_if_stable(value.expr), value.ty)),
            Callee::Row(row, columns) => Ok(self.returned_row(&row.clone(), row, columns)),
            Callee::Set(set) => {
                let level = self.level();
                if level.clause == Some(INSIDE) {
                    bail!(
                        FEATURE_NOT_SUPPORTED,
                        "aggregate function calls cannot contain set-returning function calls"
                    );
                } else if !level.allows_sets {
                    let clause = level.clause.unwrap_or("this clause");
                    bail!(
                        FEATURE_NOT_SUPPORTED,
                        "set-returning functions are not allowed in {clause}"
                    )
                }
                match &set.columns[..] {
                    [column] => Ok(Typed::new(
                        Expr::Apply(Op::Set(set.generator), set.arguments),
                        column.ty,
                    )),
                    _ if set.generator == Generator::Rows => {
                        let call = set.arguments[0].clone();
                        let row = Expr::Apply(Op::Set(Generator::Elements), set.arguments);
                        Ok(self.returned_row(&call, row, set.columns))
                    }
                    _ => bail!(UNDEFINED_FUNCTION, "unnest of several arrays belongs in FROM"),
                }
            }
        }
    }

    fn returned_row(&self, call: &Expr, row: Expr, columns: Vec<Column>) -> Typed {
        let row = packed(row, columns);
        Typed::new(
            row.expr,
            self.table_returned_by(call).map_or(row.ty, |id| Type::composite(id.0)),
        )
    }

    /// The rows of a call in `FROM`, and whether its one column goes by the item's alias. If they
    /// are a table's rows, also the routine and that table.
    pub(super) fn call_in_from(&mut self, node: Node) -> Result<(Rows, bool, Option<[Oid; 2]>)> {
        self.level().clause = Some("functions in FROM");
        let name = super::expression::column_name(node).unwrap_or("?column?").to_string();
        let callee = match node {
            Node::FuncCall(call) => self.callee(call)?,
            other => Callee::Scalar(self.expression(other)?),
        };
        let call = match &callee {
            Callee::Row(call, _) => Some(call),
            Callee::Set(set) if set.generator == Generator::Rows => set.arguments.first(),
            Callee::Set(_) | Callee::Scalar(_) => None,
        };
        let returned = match (call, call.and_then(|call| self.table_returned_by(call))) {
            (Some(Expr::Apply(Op::Routine(routine), _)), Some(table)) => Some([*routine, table]),
            _ => None,
        };
        let has_values = match &callee {
            Callee::Set(set) => {
                set.generator == Generator::Elements || set.columns.len() == 1 && returned.is_none()
            }
            other => matches!(other, Callee::Scalar(_)),
        };
        let mut rows = match callee {
            Callee::Scalar(value) => {
                let routine = match &value.expr {
                    Expr::Apply(Op::Routine(id), _) => self.database.schema.routines.get(id),
                    _ => None,
                };
                let plain = || vec![Column { name: name.clone(), ty: value.ty }];
                let columns = routine.map_or_else(plain, Routine::columns);
                Rows { plan: Plan::row(vec![value.expr]), columns }
            }
            Callee::Row(row, columns) => unpack_row(row, columns),
            Callee::Set(Set { generator, arguments, columns }) => Rows {
                plan: Plan::row(vec![]).expand(generator, arguments, columns.len()),
                columns,
            },
        };
        if has_values {
            rows = self.spread_columns(rows)?;
        }
        let is_nameless = matches!(&rows.columns[..], [column] if column.name == name);
        Ok((rows, is_nameless && returned.is_none(), returned))
    }

    pub(super) fn table_returned_by(&self, call: &Expr) -> Option<Oid> {
        let Expr::Apply(Op::Routine(id), _) = call else { return None };
        self.database.schema.routines.get(id)?.returns_rows_of
    }

    /// The plan of a `CALL`, the columns that it returns, and the arguments that those are for.
    pub fn procedure_call<'n>(&mut self, call: &'n FuncCall) -> Result<(Rows, Vec<Node<'n>>)> {
        let (bound, _) = self.in_level(|binder| {
            binder.level().clause = Some("CALL arguments");
            let name = tree::qualified(call.funcname())?;
            let arguments = binder.arguments(call)?;
            let Some((routine, positions)) = binder.choose_routine(call, &arguments)? else {
                let types: Vec<_> = arguments.types().iter().map(Type::to_string).collect();
                bail!(UNDEFINED_FUNCTION, "procedure {name}({}) does not exist", types.join(", "))
            };
            if !routine.is_procedure {
                bail!(WRONG_OBJECT_TYPE, "{} is not a procedure", routine.describe());
            }
            let outputs = routine.arguments().enumerate().filter(|(_, p)| p.is_output);
            let outputs = outputs.map(|(position, _)| {
                match positions.iter().position(|&p| p == position).and_then(|p| call.args().get(p))
                {
                    Some(Node::NamedArgExpr(named)) => named.arg(),
                    other => other.unwrap_or(Node::None),
                }
            });
            let outputs = outputs.collect();
            let rows = match binder.routine_call(routine, &positions, &arguments)? {
                Callee::Row(row, columns) => unpack_row(row, columns),
                Callee::Scalar(value) => {
                    Rows { plan: Plan::row(vec![value.expr]), columns: vec![] }
                }
                Callee::Set(_) => refuse!("a procedure that returns a set"),
            };
            Ok((rows, outputs))
        })?;
        Ok(bound)
    }

    fn arguments<'n>(&mut self, call: &'n FuncCall) -> Result<Arguments<'n>> {
        let mut arguments =
            Arguments { values: Vec::new(), names: Vec::new(), is_spread: call.func_variadic };
        for node in call.args() {
            let (name, node) = match node {
                Node::NamedArgExpr(named) => (named.name(), named.arg()),
                other => (None, other),
            };
            arguments.names.push(name);
            arguments.values.push(self.expression(node)?);
        }
        Ok(arguments)
    }

    fn callee(&mut self, call: &FuncCall) -> Result<Callee> {
        let written = tree::qualified(call.funcname())?;
        let name = written.name;
        let may_be_built_in = match self.recall(call.location) {
            // The functions behind subscripts trust the binder for the shapes of their arguments.
            _ if name.starts_with('[') => false,
            Some(binding) => !matches!(binding, Some(Binding::Routine(_))),
            None => written
                .namespace
                .is_none_or(|it| SYSTEM_NAMESPACES.iter().any(|(_, own)| *own == it)),
        };
        let extension = self.extension_with(written, call.location);
        let is_hidden =
            Extension::with_function(name).is_some() && PostgresRoutine::named(name).is_none();
        let may_be_built_in = extension.is_some() || may_be_built_in && !is_hidden;
        if written.namespace.is_none() {
            self.record(call.location, Binding::BuiltIn);
        }
        if call.agg_within_group {
            return self.ordered_set(name, call).map(Callee::Scalar);
        }
        if let Some(over) = call.over() {
            return self.window_call(name, call, over).map(Callee::Scalar);
        }
        if may_be_built_in && is_aggregate(name) {
            return self.aggregate(name, call).map(Callee::Scalar);
        }
        let is_filtered = !tree::is_absent(call.agg_filter());
        if call.agg_star || call.agg_distinct || is_filtered || !call.agg_order().is_empty() {
            bail!(WRONG_OBJECT_TYPE, "{name} is not an aggregate function");
        }
        if name == super::WITH_PART {
            return self
                .call_with_part(&call.args().iter().collect::<Vec<_>>())
                .map(Callee::Scalar);
        }
        let mut arguments = self.arguments(call)?;
        let types = arguments.types();
        if let Some((routine, positions)) = self.choose_routine(call, &arguments)?
            && !(may_be_built_in && self.prefers_built_in(routine, &positions, &arguments)?)
        {
            self.record(call.location, Binding::Routine(routine.id));
            if routine.is_procedure {
                return Err(error!(WRONG_OBJECT_TYPE, "{} is a procedure", routine.describe())
                    .with_hint("To call a procedure, use CALL."));
            }
            return self.routine_call(routine, &positions, &arguments);
        }
        if !may_be_built_in {
            return Err(NoOverload::Missing.for_function(&written.to_string(), &types));
        }
        if let Some(extension) = extension.filter(|_| is_hidden) {
            self.depend_on(Object::Whole(extension));
            if !is_function(name) {
                refuse!("function {name}");
            }
        }
        if name == "make_interval" {
            arguments = interval_arguments(arguments);
        }
        if arguments.names.iter().any(Option::is_some) {
            return Err(NoOverload::Missing.for_function(name, &types));
        }
        if arguments.is_spread {
            return self.spread_call(name, arguments.values).map(Callee::Scalar);
        } else if let Some(value) = self.enum_function(name, &arguments.values)? {
            return Ok(Callee::Scalar(value));
        } else if let Some(rows) = self.populate(name, &arguments.values)? {
            let Some(ty) = rows.ty.element() else { return Ok(Callee::Scalar(rows)) };
            let (arguments, columns) = (vec![rows.expr], vec![Column { name: name.into(), ty }]);
            return Ok(Callee::Set(Set { generator: Generator::Elements, arguments, columns }));
        } else if let Ok(resolved) = resolve_function(name, &types)
            && let Some(names) = resolved.routine.set_columns()
        {
            let arguments = self.cast_all(arguments.values, &resolved.arguments)?;
            let arguments = vec![Expr::Apply(Op::Function(resolved.routine), arguments)];
            let (generator, types) = match names {
                [_] => (Generator::Elements, vec![resolved.result]),
                _ => (Generator::Rows, vec![Type::TEXT, resolved.result]),
            };
            let columns =
                names.iter().zip(types).map(|(&name, ty)| Column { name: name.into(), ty });
            return Ok(Callee::Set(Set { generator, arguments, columns: columns.collect() }));
        }
        if let Some(Typed { expr, ty, .. }) = self.introspection(name, &arguments.values)? {
            let (arguments, columns) = (vec![expr], vec![Column { name: name.into(), ty }]);
            return Ok(Callee::Set(Set { generator: Generator::Elements, arguments, columns }));
        }
        match name {
            "generate_series" => self.series(arguments.values).map(Callee::Set),
            "pg_typeof" if types.len() == 1 => {
                // The argument stays, since it may be an aggregate or have an effect.
                let (argument, oid) =
                    (arguments.values.remove(0).expr, Expr::constant(types[0].oid()));
                let always = Expr::apply(
                    Op::Case,
                    vec![Expr::apply(Op::IsNull, vec![argument]), oid.clone(), oid],
                );
                Ok(Callee::Scalar(Typed::new(always, Type::REGTYPE)))
            }
            "unnest" => {
                let columns =
                    types.iter().map(|ty| Some(Column { name: name.into(), ty: ty.element()? }));
                let columns =
                    columns.collect::<Option<Vec<_>>>().filter(|columns| !columns.is_empty());
                let columns =
                    columns.ok_or_else(|| NoOverload::Missing.for_function(name, &types))?;
                let flatten = |array: Typed| Expr::apply(Op::Flatten, vec![array.expr]);
                let arguments = arguments.values.into_iter().map(flatten).collect();
                Ok(Callee::Set(Set { generator: Generator::Elements, arguments, columns }))
            }
            "array_lower" | "array_upper" | "array_position"
                if types.first().is_some_and(|ty| ty.counts_from_zero()) =>
            {
                let position = self.scalar_function(name, arguments.values)?;
                self.plus(position, -1).map(Callee::Scalar)
            }
            _ if let Some(columns) = system::set_columns(name) => {
                let arguments = vec![self.scalar_function(name, arguments.values)?.expr];
                Ok(Callee::Set(Set { generator: Generator::Rows, arguments, columns }))
            }
            _ if is_window_function(name) => {
                bail!(WRONG_OBJECT_TYPE, "window function {name} requires an OVER clause")
            }
            _ => self.scalar_function(name, arguments.values).map(Callee::Scalar),
        }
    }

    /// The extension that a call may be for. Once created it is visible on any search path.
    fn extension_with(&self, function: QualifiedName, location: i32) -> Option<Oid> {
        let schema = &self.database.schema;
        let id = schema.find_extension(Extension::with_function(function.name)?.name)?;
        let is_meant = match self.recall(location) {
            Some(binding) => !matches!(binding, Some(Binding::Routine(_))),
            None => function.namespace.is_none_or(|it| {
                it == PG_CATALOG || schema.find_namespace(it) == schema.namespace_of(id)
            }),
        };
        is_meant.then_some(id)
    }

    /// `mode` or a percentile, which is a function of the array of its values in their order.
    fn ordered_set(&mut self, name: &str, call: &FuncCall) -> Result<Typed> {
        let function = format!("[{name}]");
        if !is_function(&function) || call.agg_order().len() != 1 || call.over().is_some() {
            refuse!("this use of {name} as an ordered-set aggregate");
        }
        let mut values = vec![self.aggregate("array_agg", call)?];
        values.extend(self.expressions(call.args())?);
        self.scalar_function(&function, values)
    }

    /// A call of a built-in function whose last arguments are the elements of an array.
    fn spread_call(&mut self, name: &str, mut values: Vec<Typed>) -> Result<Typed> {
        let mut types: Vec<Type> = values.iter().map(|value| value.ty).collect();
        let array = values.pop().zip(types.pop().and_then(Type::element));
        let Some((array, element)) = array else {
            bail!(DATATYPE_MISMATCH, "VARIADIC argument must be an array")
        };
        types.push(element);
        let resolved = resolve_function(name, &types)?;
        if !resolved.routine.is_variadic() {
            bail!(UNDEFINED_FUNCTION, "function {name} is not variadic");
        }
        let mut arguments = self.cast_all(values, &resolved.arguments)?;
        arguments.push(self.cast(
            array,
            resolved.arguments[types.len() - 1].array(),
            Coercion::Implicit,
        )?);
        Ok(Typed::new(Expr::apply(Op::Spread(resolved.routine), arguments), resolved.result))
    }

    pub(super) fn scalar_function(&mut self, name: &str, mut values: Vec<Typed>) -> Result<Typed> {
        let types: Vec<Type> = values.iter().map(|value| value.ty).collect();
        let builtins = Builtin::named(name);
        let signatures: Vec<_> = builtins.iter().map(|builtin| builtin.arguments).collect();
        if let Ok(chosen) = choose_overload(&signatures, &types).map(|chosen| builtins[chosen]) {
            let arguments = self.cast_all(values, chosen.arguments)?;
            return Ok(Typed::new(
                Expr::Apply(Op::Builtin(chosen.builtin), arguments),
                chosen.result,
            ));
        }
        match (resolve_function(name, &types), Type::from_name(name, &[])) {
            (Ok(resolved), _) if prints_names(&resolved.arguments, resolved.result) => {
                let values = values.into_iter().map(|value| self.as_shown(value));
                let values = values.collect::<Result<_>>()?;
                self.scalar_function(name, values)
            }
            (Ok(resolved), _) => {
                let arguments = self.cast_all(values, &resolved.arguments)?;
                Ok(Typed::new(
                    Expr::apply(Op::Function(resolved.routine), arguments),
                    resolved.result,
                ))
            }
            (_, Ok(ty)) if values.len() == 1 => {
                Ok(Typed::new(self.cast(values.remove(0), ty, Coercion::Explicit)?, ty))
            }
            (Err(error), _) => Err(error),
        }
    }

    /// Chooses between the best of a user's routines and the best built-in of that name.
    fn prefers_built_in(
        &self,
        routine: &Routine,
        positions: &[usize],
        arguments: &Arguments,
    ) -> Result<bool> {
        let (name, types) = (&routine.name, arguments.types());
        let signatures: Vec<_> = Builtin::named(name).iter().map(|it| it.arguments).collect();
        let built_in = match (choose_overload(&signatures, &types), resolve_function(name, &types))
        {
            _ if arguments.names.iter().any(Option::is_some) => return Ok(false),
            (Ok(chosen), _) => signatures[chosen].to_vec(),
            (_, Ok(resolved)) => resolved.arguments.to_vec(),
            (Err(_), Err(_)) => return Ok(false),
        };
        let own: Vec<Type> = routine.arguments().take(positions.len()).map(|it| it.ty).collect();
        if own == built_in {
            return Ok(!self.database.schema.precedes_built_ins(routine.namespace));
        }
        let chosen = choose_overload(&[&built_in, &own], &types);
        Ok(chosen.map_err(|problem| problem.for_function(name, &types))? == 0)
    }

    fn choose_routine(
        &self,
        call: &FuncCall,
        arguments: &Arguments,
    ) -> Result<Option<(&'a Routine, Vec<usize>)>> {
        let (schema, written) = (&self.database.schema, tree::qualified(call.funcname())?);
        let name = written.name;
        let routines = match self.recall(call.location) {
            Some(Some(Binding::Routine(id))) => schema.routines.get(id).into_iter().collect(),
            Some(_) => Vec::new(),
            None => {
                schema.check_namespace(written)?;
                schema.routines_named(written)
            }
        };
        let routines = routines.into_iter();
        let mut candidates: Vec<_> = routines
            .filter_map(|routine| Some((routine, arguments.positions_in(routine)?)))
            .collect();
        let signatures = candidates.iter().map(|(routine, positions)| {
            let types: Vec<Type> = routine.arguments().map(|it| arguments.type_for(it)).collect();
            positions.iter().map(|&position| types[position]).collect::<Vec<_>>()
        });
        let signatures: Vec<_> = signatures.collect();
        let signatures: Vec<_> = signatures.iter().map(Vec::as_slice).collect();
        match choose_overload(&signatures, &arguments.types()) {
            Ok(chosen) => Ok(Some(candidates.swap_remove(chosen))),
            Err(NoOverload::Missing) => Ok(None),
            Err(problem) => Err(problem.for_function(name, &arguments.types())),
        }
    }

    fn routine_call(
        &mut self,
        routine: &Routine,
        positions: &[usize],
        given: &Arguments,
    ) -> Result<Callee> {
        let (values, mut arguments) = (&given.values, Vec::new());
        for (position, parameter) in routine.arguments().enumerate() {
            let value = match positions.iter().position(|&given| given == position) {
                Some(first) if given.are_elements_of(parameter) => {
                    let types = vec![given.type_for(parameter); values.len()];
                    let elements = self.cast_all(values[first..].to_vec(), &types)?;
                    Typed::new(Expr::apply(Op::Array, elements), parameter.ty)
                }
                Some(first) => values[first].clone(),
                None => match &parameter.default {
                    Some(default) => self.stored(default, None, "DEFAULT expressions")?,
                    None => Typed::new(Expr::NULL, Type::UNKNOWN),
                },
            };
            // The argument for a procedure's `OUT` parameter is checked, but not evaluated.
            let value = self.cast(value, parameter.ty, Coercion::Assignment)?;
            arguments.push(if parameter.is_input { value } else { Expr::NULL });
        }
        self.needs.push((routine.id, crate::access::Privilege::Execute));
        let call = Expr::Apply(Op::Routine(routine.id), arguments);
        Ok(match &routine.returns {
            _ if routine.returns_set => {
                let (arguments, columns) = (vec![call], routine.columns());
                Callee::Set(Set { generator: Generator::Rows, arguments, columns })
            }
            Returns::Trigger => {
                bail!(FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers")
            }
            Returns::Nothing => Callee::Scalar(Typed::new(call, Type::VOID)),
            Returns::Scalar(ty) => Callee::Scalar(Typed::new(call, *ty)),
            Returns::Row(columns) => Callee::Row(call, columns.clone()),
        })
    }

    pub(super) fn series(&mut self, mut values: Vec<Typed>) -> Result<Set> {
        let types: Vec<Type> = values.iter().map(|value| value.ty).collect();
        let signatures: [&[Type]; 8] = [
            &[Type::INT4; 2],
            &[Type::INT4; 3],
            &[Type::INT8; 2],
            &[Type::INT8; 3],
            &[Type::NUMERIC; 2],
            &[Type::NUMERIC; 3],
            &[Type::TIMESTAMP, Type::TIMESTAMP, Type::INTERVAL],
            &[Type::TIMESTAMPTZ, Type::TIMESTAMPTZ, Type::INTERVAL],
        ];
        let chosen = choose_overload(&signatures, &types);
        let signature =
            signatures[chosen.map_err(|p| p.for_function("generate_series", &types))?];
        let (ty, step) = (signature[0], signature[signature.len() - 1]);
        values.resize(3, Typed::new(Expr::constant(1), Type::INT4));
        let generator = Generator::Series(resolve_operator("+", Some(ty), step)?.routine);
        let arguments = self.cast_all(values, &[ty, ty, step])?;
        Ok(Set {
            generator,
            arguments,
            columns: vec![Column { name: "generate_series".into(), ty }],
        })
    }

    /// An aggregate is over the rows of the innermost query whose columns it names. That is known
    /// only once it is bound, so one that belongs to an outer query is bound again there.
    fn aggregate(&mut self, name: &str, call: &FuncCall) -> Result<Typed> {
        let mark = |level: &Level| (level.references, level.captures.len(), level.hoisted.len());
        let before: Vec<_> = self.levels.iter().map(mark).collect();
        let bound = self.aggregate_here(name, call)?;
        let mut levels = self.levels.iter().zip(&before);
        let owner = levels.rposition(|(level, before)| level.references > before.0);
        let Some(depth) = owner.filter(|depth| depth + 1 < self.levels.len()) else {
            return match self.level().clause {
                None => Ok(bound),
                Some(INSIDE) => bail!(GROUPING_ERROR, "aggregate function calls cannot be nested"),
                Some(clause) => {
                    bail!(GROUPING_ERROR, "aggregate functions are not allowed in {clause}")
                }
            };
        };
        for (level, (_, captures, hoisted)) in self.levels.iter_mut().zip(before) {
            level.captures.truncate(captures);
            level.hoisted.truncate(hoisted);
        }
        let inner_levels = self.levels.split_off(depth + 1);
        let inner_tables = self.common_tables.split_off(inner_levels[0].outer_common_tables);
        let bound = self.aggregate(name, call);
        self.levels.extend(inner_levels);
        self.common_tables.extend(inner_tables);
        Ok(self.taken_from(depth, bound?))
    }

    fn aggregate_here(&mut self, name: &str, call: &FuncCall) -> Result<Typed> {
        let nodes: Vec<Node> = match call.agg_within_group {
            true => call.agg_order().iter().map(|item| item.node()).collect(),
            false => call.args().iter().collect(),
        };
        let values = nodes.into_iter().map(|node| self.in_clause(INSIDE, node));
        let values = values.collect::<Result<Vec<_>>>()?;
        if call.agg_within_group && values[0].ty.element().is_some() {
            refuse!("an ordered-set aggregate of arrays");
        }
        let types: Vec<Type> = values.iter().map(|value| value.ty).collect();
        if values.is_empty() && !call.agg_star {
            bail!(
                WRONG_OBJECT_TYPE,
                "{name}(*) must be used to call a parameterless aggregate function"
            );
        }
        let resolved = resolve_aggregate(name, &types)?;
        let mut inputs = self.cast_all(values, &resolved.arguments)?;
        let arguments = 0..inputs.len();
        let mut order = Vec::new();
        for item in call.agg_order() {
            order.push(sort_key(item, inputs.len())?);
            inputs.push(self.in_clause(INSIDE, item.node())?.expr);
        }
        let filter = self.filter_inputs(call, &mut inputs)?;
        let is_distinct = call.agg_distinct;
        let call =
            AggregateCall { aggregate: resolved.routine, arguments, filter, is_distinct, order };
        Ok(Typed::new(Expr::Apply(Op::Aggregate(Box::new(call)), inputs), resolved.result))
    }

    /// Adds a call's `FILTER` to its inputs, and gives its position.
    pub(super) fn filter_inputs(
        &mut self,
        call: &FuncCall,
        inputs: &mut Vec<Expr>,
    ) -> Result<Option<usize>> {
        let conditions = self.conditions("FILTER", call.agg_filter())?;
        Ok((!conditions.is_empty()).then(|| {
            // The arguments of a row that is left out are not evaluated, so they raise no errors.
            let mut condition = super::expression::all_of(conditions);
            for input in inputs.iter_mut().filter(|input| matches!(input, Expr::Apply(..))) {
                let test = match condition.is_volatile() {
                    true => {
                        let slot = self.slots.take();
                        let first = std::mem::replace(&mut condition, Expr::Variable(slot));
                        Expr::Apply(Op::Assign(slot), vec![first])
                    }
                    false => condition.clone(),
                };
                *input = Expr::Apply(Op::Case, vec![test, input.clone(), Expr::NULL]);
            }
            inputs.push(condition);
            inputs.len() - 1
        }))
    }
}

/// `make_interval` is the one built-in that is usually called by name, with the rest left at zero.
fn interval_arguments(given: Arguments) -> Arguments {
    const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
    let mut values = vec![Typed::new(Expr::constant(0), Type::INT4); NAMES.len()];
    for (position, (name, value)) in given.names.iter().zip(&given.values).enumerate() {
        let position = name.map_or(Some(position), |name| NAMES.iter().position(|&n| n == name));
        let Some(slot) = position.and_then(|position| values.get_mut(position)) else {
            return given;
        };
        *slot = value.clone();
    }
    Arguments { values, names: vec![None; NAMES.len()], is_spread: false }
}
