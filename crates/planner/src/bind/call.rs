//! Calls: what a name means, and those of built-in functions and of generators of sets.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::FuncCall;
use shardline_value::{
    Coercion, Extension, NoOverload, PostgresRoutine, Result, Type, choose_overload, is_aggregate,
    resolve_function, resolve_operator,
};

use super::aggregate::INSIDE;
use super::row::{packed, unpack_row};
use super::system::prints_names;
use super::window::is_window_function;
use super::{Binder, Rows, Typed};
use crate::access::Privilege;
use crate::catalog::{Binding, Object, Oid, PG_CATALOG, Routine, SYSTEM_NAMESPACES};
use crate::parse::{QualifiedName, tree};
use crate::plan::{Expr, Generator, Op, Plan, has_volatile_call};
use crate::system::{self, Builtin};
use crate::{Column, bail, error, refuse};

/// In PostgreSQL these ignore the case of a `citext`. Ours would not.
const SEARCHES: &str = "regexp_match regexp_matches regexp_replace regexp_split_to_array \
    regexp_split_to_table replace split_part strpos translate";

pub(super) struct Arguments<'n> {
    pub values: Vec<Typed>,
    /// One for each value, if it was given as `name => value`.
    pub names: Vec<Option<&'n str>>,
    /// The last value is an array, after `VARIADIC`.
    pub is_spread: bool,
}

/// A function that returns a set, with the arguments that it is given.
pub struct Set {
    pub generator: Generator,
    pub arguments: Vec<Expr>,
    pub(super) columns: Vec<Column>,
}

pub(super) enum Callee {
    Scalar(Typed),
    /// The body of a function, and the column that it gives in `FROM`.
    Inlined(Typed, Vec<Column>),
    /// An array of these columns.
    Row(Expr, Vec<Column>),
    Set(Set),
}

impl Arguments<'_> {
    pub fn types(&self) -> Vec<Type> {
        self.values.iter().map(|value| value.ty).collect()
    }
}

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &FuncCall) -> Result<Typed> {
        match self.callee(call)? {
            Callee::Scalar(value) | Callee::Inlined(value, _) => {
                let call = self.in_policy(value.expr);
                Ok(Typed { expr: self.hoist_if_stable(call), location: None, ..value })
            }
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
                if let [Expr::Apply(Op::Routine(id), _)] = &set.arguments[..]
                    && set.generator == Generator::Rows
                    && self
                        .database
                        .function(*id)
                        .is_ok_and(|it| it.writes_for_each_row(self.database))
                {
                    // Here PostgreSQL runs it a row at a time, and we would run it to its end.
                    refuse!("in a select list, a SQL function that writes for each row of its set");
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
            Callee::Set(_) | Callee::Scalar(_) | Callee::Inlined(..) => None,
        };
        let returned = match (call, call.and_then(|call| self.table_returned_by(call))) {
            (Some(Expr::Apply(Op::Routine(routine), _)), Some(table)) => Some([routine.id, table]),
            _ => None,
        };
        let has_values = match &callee {
            Callee::Set(set) => {
                set.generator == Generator::Elements || set.columns.len() == 1 && returned.is_none()
            }
            other => matches!(other, Callee::Scalar(_) | Callee::Inlined(..)),
        };
        let mut rows = match callee {
            Callee::Scalar(value) => {
                let routine = match &value.expr {
                    Expr::Apply(Op::Routine(id), _) => self.database.schema.routine(*id),
                    _ => None,
                };
                let plain = || vec![Column { name: name.clone(), ty: value.ty }];
                let columns = routine.as_deref().map_or_else(plain, Routine::columns);
                Rows { plan: Plan::row(vec![value.expr]), columns }
            }
            Callee::Inlined(value, columns) => Rows { plan: Plan::row(vec![value.expr]), columns },
            Callee::Row(row, columns) => unpack_row(row, columns),
            Callee::Set(Set { generator, arguments, columns }) => Rows {
                plan: Plan::row(vec![]).expand(generator, arguments, columns.len()),
                columns,
            },
        };
        // By this the planner tells a call in `FROM` that it may have to keep from running again.
        if self.levels.len() > 2 && has_volatile_call(self.database, &rows.plan) {
            rows.plan = rows.plan.fenced();
        }
        if has_values {
            rows = self.spread_columns(rows)?;
        }
        let is_nameless = matches!(&rows.columns[..], [column] if column.name == name);
        Ok((rows, is_nameless && returned.is_none(), returned))
    }

    pub(super) fn table_returned_by(&self, call: &Expr) -> Option<Oid> {
        let Expr::Apply(Op::Routine(id), _) = call else { return None };
        self.database.schema.routines.get(&id.id)?.returns_rows_of
    }

    pub(super) fn arguments<'n>(&mut self, call: &'n FuncCall) -> Result<Arguments<'n>> {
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
            // In PostgreSQL `citext` has these in its own namespace, and a dump names that.
            None if matches!(name, "min" | "max") && self.is_in_namespace_of_citext(written) => {
                true
            }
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
        let is_special = call.agg_within_group || call.over().is_some();
        if is_special && !may_be_built_in && self.routines_for(call)?.is_empty() {
            bail!(UNDEFINED_FUNCTION, "function {written} does not exist");
        } else if call.agg_within_group {
            return self.ordered_set(name, call).map(Callee::Scalar);
        }
        if let Some(over) = call.over() {
            return self.window_call(name, call, over).map(Callee::Scalar);
        }
        if may_be_built_in && is_aggregate(name) || self.names_aggregate(call)? {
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
            && !(may_be_built_in && self.prefers_built_in(&routine, &positions, &arguments)?)
        {
            self.record(call.location, Binding::Routine(routine.id));
            if routine.is_procedure {
                return Err(error!(WRONG_OBJECT_TYPE, "{} is a procedure", routine.describe())
                    .with_hint("To call a procedure, use CALL."));
            }
            return self.routine_call(&routine, &positions, &arguments);
        }
        if types.len() == 1
            && !system::is_built_in(name)
            && self
                .database
                .schema
                .find_type(written)
                .is_some_and(|id| self.database.schema.types.contains_key(&id))
        {
            refuse!("a cast to {written} that is written as a call");
        } else if !may_be_built_in {
            return Err(NoOverload::Missing.for_function(&written.to_string(), &types));
        }
        if let Some(extension) = extension.filter(|_| is_hidden) {
            self.depend_on(Object::Whole(extension));
            let is_closed = self.database.schema.access.is_closed(extension);
            self.needs
                .push((extension, if is_closed { Privilege::Execute } else { Privilege::Nothing }));
            if !system::is_built_in(name) {
                refuse!("function {name}");
            }
        }
        if types.first() == Some(&Type::CITEXT) && SEARCHES.split(' ').any(|search| search == name)
        {
            refuse!("{name} of a citext");
        } else if name == "make_interval" {
            arguments = interval_arguments(arguments);
        }
        // These two are often given their last argument by name.
        if let ("jsonb_set", [.., flag @ Some("create_if_missing")])
        | ("jsonb_insert", [.., flag @ Some("insert_after")]) = (name, &mut arguments.names[..])
        {
            *flag = None;
        }
        if arguments.names.iter().any(Option::is_some) {
            return Err(NoOverload::Missing.for_function(name, &types));
        }
        if arguments.is_spread {
            return self.spread_call(name, arguments.values).map(Callee::Scalar);
        } else if let Some(value) = self.enum_function(name, &arguments.values)? {
            return Ok(Callee::Scalar(value));
        } else if let Some(mut rows) = self.populate(name, &arguments.values)? {
            if let Some(domain) = self.domain_of(call.args().first(), &arguments.values[0])? {
                if rows.ty.element().is_some() {
                    refuse!("{name} of a domain");
                }
                rows.expr = self.constrain(rows.expr, domain)?;
            }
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
        if let Some(set) = self.introspection(name, &arguments.values)? {
            return Ok(Callee::Set(set));
        }
        match name {
            "generate_series" => self.series(arguments.values).map(Callee::Set),
            "pg_typeof" if types.len() == 1 => {
                // The argument stays, since it may be an aggregate or have an effect.
                let argument = arguments.values.remove(0);
                let oid = Expr::constant(argument.declared().declared_oid());
                let argument = argument.expr;
                let always = Expr::apply(
                    Op::Case,
                    vec![Expr::apply(Op::IsNull, vec![argument]), oid.clone(), oid],
                );
                Ok(Callee::Scalar(Typed::new(always, Type::REGTYPE)))
            }
            "unnest" => {
                // A function's result has no precision or length.
                let columns = arguments.values.iter().map(|array| {
                    let ty = self.with_domain_of(array.ty.element()?.base(), array.declared());
                    let ty = self.regained_domain(array.declared()).unwrap_or(ty);
                    Some(Column { name: name.into(), ty })
                });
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
            "array_append" | "array_prepend" | "array_cat" | "array_remove" | "array_replace" => {
                let given = Vec::from_iter(arguments.values.iter().map(Typed::declared));
                let array = self.scalar_function(name, arguments.values)?;
                self.combined(array, &given).map(Callee::Scalar)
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

    /// An expression has the type beneath its domain, but a cast or a column tells which that was.
    fn domain_of(&mut self, node: Option<Node>, value: &Typed) -> Result<Option<Type>> {
        let tables = &self.database.schema.tables;
        let ty = match node {
            Some(Node::TypeCast(cast)) => Some(self.resolve_type(cast.type_name())?),
            _ => {
                let name = self.level().names.iter().find(|it| it.value.expr == value.expr);
                let origin = name.and_then(|name| name.origin);
                origin.and_then(|(table, column)| Some(tables.get(&table)?.columns[column].ty))
            }
        };
        Ok(ty.filter(|ty| ty.domain().is_some()))
    }

    fn is_in_namespace_of_citext(&self, function: QualifiedName) -> bool {
        let schema = &self.database.schema;
        let own = schema.extension_of(Type::CITEXT).and_then(|it| schema.namespace_of(it));
        own.is_some() && own == function.namespace.and_then(|it| schema.find_namespace(it))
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
            (Ok(resolved), _)
                if prints_names(&resolved.arguments, resolved.result)
                    && prints_names(&types, resolved.result) =>
            {
                let values = self.as_printed(values, resolved.result)?;
                self.scalar_function(name, values)
            }
            (Ok(resolved), _) => {
                let values = self.rows_as_printed(values, resolved.result);
                let arguments = self.cast_all(values, &resolved.arguments)?;
                Ok(Typed::new(
                    Expr::apply(Op::Function(resolved.routine), arguments),
                    resolved.result,
                ))
            }
            // `name(row)` is `row.name`, and never a cast.
            (Err(error), _) if matches!(types[..], [ty] if ty.is_row()) => {
                let field = self.field_of(values.remove(0), name);
                field.map_err(|own| {
                    let is_ambiguous = own.code == shardline_value::SqlState::AMBIGUOUS_COLUMN;
                    if is_ambiguous || super::field_probe::is_blank(name) { own } else { error }
                })
            }
            (_, Ok(ty)) if values.len() == 1 => {
                Ok(Typed::new(self.cast(values.remove(0), ty, Coercion::Explicit)?, ty))
            }
            (Err(error), _) => Err(error),
        }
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
