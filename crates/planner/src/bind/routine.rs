//! Calls of users' functions and procedures.

use std::borrow::Cow;

use pg_raw_parse::Node;
use pg_raw_parse::nodes::FuncCall;
use shardline_value::{
    Coercion, NoOverload, Result, Type, choose_overload, common_type, resolve_function,
};

use super::call::{Arguments, Callee, Set};
use super::row::unpack_row;
use super::{Binder, Rows, Typed};
use crate::catalog::{Binding, Definition, Parameter, Returns, Routine};
use crate::parse::tree;
use crate::plan::{DomainConstraint, Expr, Generator, Op, Plan, calls_change_rows};
use crate::system::Builtin;
use crate::{bail, refuse};

impl Arguments<'_> {
    /// The types, with their domains, of those that are for polymorphic parameters.
    fn polymorphic_types(&self, routine: &Routine, positions: &[usize]) -> Vec<Type> {
        let parameters = Vec::from_iter(routine.arguments());
        let values = self.values.iter().zip(positions);
        let values = values.filter(|(_, at)| parameters[**at].ty.is_polymorphic());
        values.map(|(it, _)| it.declared()).collect()
    }

    fn are_elements_of(&self, parameter: &Parameter) -> bool {
        parameter.is_variadic && !self.is_spread
    }

    /// The type that a value must have to be given for a parameter.
    fn type_for(&self, parameter: &Parameter) -> Type {
        parameter.ty.element().filter(|_| self.are_elements_of(parameter)).unwrap_or(parameter.ty)
    }

    /// The type that the values agree on for a routine's polymorphic parameters.
    fn element_for(&self, routine: &Routine, positions: &[usize]) -> Option<Type> {
        let declared = Vec::from_iter(routine.arguments().map(|it| self.type_for(it)));
        let (mut types, mut exact, mut must_be_equal) = (Vec::new(), Vec::new(), false);
        for (value, declared) in self.values.iter().zip(positions.iter().map(|&at| declared[at])) {
            must_be_equal |= declared.element().unwrap_or(declared) == Type::ANYELEMENT;
            if declared.is_polymorphic() && value.ty != Type::UNKNOWN {
                let element =
                    if declared.element().is_some() { value.ty.element()? } else { value.ty };
                types.push(element.base());
                exact.push(value.declared());
            }
        }
        let element = match types.first() {
            _ if !must_be_equal => common_type("argument", &types).ok()?,
            Some(first) => types.iter().all(|ty| ty == first).then_some(*first)?,
            None => Type::UNKNOWN,
        };
        // There is no array of an array type.
        let mut declared = routine
            .parameters
            .iter()
            .map(|it| it.ty)
            .chain(routine.columns().into_iter().map(|it| it.ty));
        let has_array = declared.any(|ty| ty.is_polymorphic() && ty.element().is_some());
        if let [first, others @ ..] = &exact[..]
            && first.domain().is_some()
            && others.iter().all(|it| it == first)
            && !has_array
            && routine.aggregate.is_none()
        {
            return Some(*first);
        }
        (!has_array || element.element().is_none()).then_some(element)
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
    /// The plan of a `CALL`, the columns that it returns, and the arguments that those are for.
    pub fn procedure_call<'n>(&mut self, call: &'n FuncCall) -> Result<(Rows, Vec<Node<'n>>)> {
        let (bound, _) = self.in_level(|binder| {
            binder.level().clause = Some("CALL arguments");
            let name = tree::qualified(call.funcname())?;
            let mut arguments = binder.arguments(call)?;
            let Some((routine, positions)) = binder.choose_routine(call, &arguments)? else {
                let types: Vec<_> = arguments.types().iter().map(Type::to_string).collect();
                bail!(UNDEFINED_FUNCTION, "procedure {name}({}) does not exist", types.join(", "))
            };
            if !routine.is_procedure {
                bail!(WRONG_OBJECT_TYPE, "{} is not a procedure", routine.describe());
            }
            let given = Plan::row(arguments.values.iter().map(|it| it.expr.clone()).collect());
            if calls_change_rows(binder.database, &given)
                && binder.database.function(routine.function_id()).is_ok_and(|it| it.rolls_back())
            {
                refuse!("an argument that writes, for a procedure that has ROLLBACK,");
            }
            // A variable would come back as it was rounded on its way in.
            for (value, &position) in arguments.values.iter_mut().zip(&positions) {
                if let Some(own) = routine.arguments().nth(position)
                    && binder.is_in_function
                    && own.is_input
                    && own.is_output
                    && value.ty != Type::UNKNOWN
                    && value.ty.base() != own.ty.base()
                {
                    *value = binder.lossless(value.clone(), own.ty, super::unwritable_argument)?;
                }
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
            let rows = match binder.routine_call(&routine, &positions, &arguments)? {
                Callee::Row(row, columns) => unpack_row(row, columns),
                Callee::Scalar(value) | Callee::Inlined(value, _) => {
                    Rows { plan: Plan::row(vec![value.expr]), columns: vec![] }
                }
                Callee::Set(_) => refuse!("a procedure that returns a set"),
            };
            Ok((rows, outputs))
        })?;
        Ok(bound)
    }

    /// Chooses between the best of a user's routines and the best built-in of that name.
    pub(super) fn prefers_built_in(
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
            // Its parameter takes any type, and so is never the better match.
            (_, Ok(resolved))
                if resolved.routine.is_variadic()
                    && routine.arguments().any(|it| it.is_variadic) =>
            {
                return Ok(false);
            }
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

    pub(super) fn choose_routine(
        &self,
        call: &FuncCall,
        arguments: &Arguments,
    ) -> Result<Option<Chosen<'a>>> {
        let written = tree::qualified(call.funcname())?;
        let chosen = match choose(self.routines_for(call)?, written.name, arguments)? {
            None => self.choose_for_parents(call, written.name, arguments)?,
            chosen => chosen,
        };
        if let Some((routine, positions)) = &chosen
            && self.recall(call.location).is_none()
            && let Err(error) = self.database.schema.check_unsteered(written, routine.id)
        {
            let is_hidden = self.prefers_built_in(routine, positions, arguments)?;
            return if is_hidden { Ok(None) } else { Err(error) };
        }
        Ok(chosen)
    }

    /// Chooses among the routines that take a parent's row where a partition's is given.
    fn choose_for_parents(
        &self,
        call: &FuncCall,
        name: &str,
        arguments: &Arguments,
    ) -> Result<Option<Chosen<'a>>> {
        if !arguments.values.iter().any(|it| it.ty.is_row()) {
            return Ok(None);
        }
        let (schema, mut found) = (&self.database.schema, Vec::new());
        for routine in self.routines_for(call)? {
            let Some(positions) = arguments.positions_in(routine) else { continue };
            let declared = Vec::from_iter(routine.arguments().map(|it| arguments.type_for(it)));
            let mut values = arguments.values.clone();
            for (value, &at) in values.iter_mut().zip(&positions) {
                if schema.is_row_of_partition(value.ty, declared[at]) {
                    *value = Typed::new(Expr::NULL, declared[at]);
                }
            }
            let converted = Arguments { values, names: arguments.names.clone(), ..*arguments };
            if choose(vec![routine], name, &converted)?.is_some() {
                found.push((routine, converted));
            }
        }
        // Their other arguments decide, unless they take different ancestors.
        let Some((_, first)) = found.first() else { return Ok(None) };
        if found.iter().any(|(_, it)| it.types() != first.types()) {
            return Err(NoOverload::Ambiguous.for_function(name, &arguments.types()));
        }
        self.rely_on_attachment()?;
        choose(found.iter().map(|it| it.0).collect(), name, first)
    }

    pub(super) fn routines_for(&self, call: &FuncCall) -> Result<Vec<&'a Routine>> {
        let (schema, written) = (&self.database.schema, tree::qualified(call.funcname())?);
        Ok(match self.recall(call.location) {
            Some(Some(Binding::Routine(id))) => schema.routines.get(id).into_iter().collect(),
            Some(_) => Vec::new(),
            None => {
                schema.check_namespace(written)?;
                schema.routines_named(written)
            }
        })
    }

    /// A polymorphic function that declares an array is compiled for the type beneath a domain.
    /// This is the type of its result, if that should have the domain.
    fn domain_of_result(
        &self,
        instance: &Routine,
        positions: &[usize],
        given: &Arguments,
    ) -> Option<Type> {
        instance.element.filter(|it| it.domain().is_none() && it.element().is_none())?;
        let routine = self.database.schema.routines.get(&instance.id)?;
        let (Returns::Scalar(declared), &Returns::Scalar(result)) =
            (&routine.returns, &instance.returns)
        else {
            return None;
        };
        let is_plain =
            !(routine.returns_set || routine.is_procedure) && routine.aggregate.is_none();
        (declared.is_polymorphic() && is_plain).then_some(())?;
        self.shared_domain(result, &given.polymorphic_types(routine, positions))
    }

    /// If such a function is called for a domain's values, the type of an array of those.
    fn domain_array_for(
        &self,
        instance: &Routine,
        positions: &[usize],
        given: &Arguments,
    ) -> Option<Type> {
        let element = instance.element.filter(|it| it.domain().is_none())?;
        let routine = self.database.schema.routines.get(&instance.id)?;
        self.shared_domain(element.array(), &given.polymorphic_types(routine, positions))
    }

    /// Such a function's own variables are not held to the domain. So it may assign to no polymorphic
    /// array, nor to any polymorphic variable if the domain would round the value.
    fn refuse_unchecked_arrays(
        &self,
        instance: &Routine,
        positions: &[usize],
        given: &Arguments,
    ) -> Result<()> {
        let schema = &self.database.schema;
        let (Some(array), Some(element), Some(routine)) = (
            self.domain_array_for(instance, positions, given),
            instance.element,
            schema.routines.get(&instance.id),
        ) else {
            return Ok(());
        };
        // A stored call that has always worked is left to the check of its result.
        let rounds = !self.is_replaying()
            && (self.domain_of_elements(array))
                .is_some_and(|it| it.without_domain() != it.base() && !it.is_string());
        let counts = |ty: Type| rounds || ty.element().or(element.element()).is_some();
        if !schema.is_restoring && crate::plpgsql::assigns_polymorphic(routine, counts) {
            return Err(super::unchecked_domain_array("a polymorphic function that assigns to"));
        }
        Ok(())
    }

    /// A `ROW` is cast as a part of the definition, since its type may have got more fields.
    fn default_argument(&mut self, default: &Definition, ty: Type) -> Result<Typed> {
        self.apart(default, |binder, root| {
            let value = binder.lone_expression(root, None, "DEFAULT expressions")?;
            Ok(match value.ty.base() == Type::RECORD {
                true => Typed::new(binder.cast(value, ty.base(), Coercion::Assignment)?, ty.base()),
                false => Typed { location: None, ..value },
            })
        })
    }

    pub(super) fn routine_call(
        &mut self,
        routine: &Routine,
        positions: &[usize],
        given: &Arguments,
    ) -> Result<Callee> {
        let refusal = match self.refuse_unchecked_arrays(routine, positions, given) {
            Err(refusal) if !self.is_replaying() => return Err(refusal),
            checked => checked.err(),
        };
        let (values, mut arguments) = (&given.values, Vec::new());
        let domain_array = self.domain_array_for(routine, positions, given);
        let generic = self.database.schema.routines.get(&routine.id);
        for (position, parameter) in routine.arguments().enumerate() {
            let value = match positions.iter().position(|&given| given == position) {
                Some(first) if given.are_elements_of(parameter) => {
                    let types = vec![given.type_for(parameter); values.len()];
                    let elements = self.cast_all(values[first..].to_vec(), &types)?;
                    Typed::new(Expr::apply(Op::Array, elements), parameter.ty)
                }
                Some(first) => values[first].clone(),
                None => match &parameter.default {
                    Some(default) => self.default_argument(default, parameter.ty)?,
                    None => Typed::new(Expr::NULL, Type::UNKNOWN),
                },
            };
            let is_polymorphic = || Some(generic?.arguments().nth(position)?.ty.is_polymorphic());
            let meets = domain_array
                .filter(|_| value.ty == Type::UNKNOWN && is_polymorphic() == Some(true));
            // The argument for a procedure's `OUT` parameter is checked, but not evaluated.
            let value = match parameter.ty.domain().is_some() && value.declared() == parameter.ty {
                // Nor is a domain checked again, which an outer join's NULL might fail.
                true => value.expr,
                false => self.cast(value, parameter.ty, Coercion::Assignment)?,
            };
            let value = match meets {
                Some(array) => self.held_to_elements_of(Typed::new(value, parameter.ty), array)?,
                None => value,
            };
            arguments.push(if parameter.is_input { value } else { Expr::NULL });
        }
        self.needs.push((routine.id, crate::access::Privilege::Execute));
        // A stored definition must still be bound. Unless its result is checked, it fails as it calls.
        if let (Some(violation), Some(first)) = (refusal, arguments.first_mut())
            && self.domain_of_result(routine, positions, given).is_none()
        {
            let never = Box::new(DomainConstraint { condition: Expr::constant(false), violation });
            *first = Expr::Apply(Op::Constrain(never), vec![first.clone()]);
        }
        let mut body = self.with_lazy_arguments(routine, &arguments);
        let mut call = Expr::Apply(Op::Routine(routine.function_id()), arguments);
        if let (Some(array), Some(generic)) = (domain_array, generic)
            && !routine.is_procedure
            && routine.aggregate.is_none()
        {
            match (&generic.returns, &routine.returns) {
                (Returns::Scalar(declared), &Returns::Scalar(ty)) if !routine.returns_set => {
                    if declared.is_polymorphic() && array.has_lost_domain() {
                        let result = body.unwrap_or_else(|| Typed::new(call.clone(), ty));
                        body = Some(Typed::new(self.held_to_elements_of(result, array)?, ty));
                    }
                }
                _ => call = self.with_columns_checked(call, routine, array)?,
            }
        }
        if let Some(ty) = self.domain_of_result(routine, positions, given) {
            let mut columns = routine.columns();
            let result = body.unwrap_or_else(|| Typed::new(call, columns[0].ty));
            columns[0].ty = ty;
            return Ok(Callee::Inlined(self.result_in_domain(result, ty)?, columns));
        } else if let Some(body) = body {
            return Ok(Callee::Inlined(body, routine.columns()));
        }
        Ok(match &routine.returns {
            _ if routine.aggregate.is_some() => {
                bail!(WRONG_OBJECT_TYPE, "{} is an aggregate function", routine.describe())
            }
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
}

/// A routine or an instance of one, and which of its arguments each value is for.
pub type Chosen<'a> = (Cow<'a, Routine>, Vec<usize>);

pub(super) fn choose<'a>(
    routines: Vec<&'a Routine>,
    name: &str,
    arguments: &Arguments,
) -> Result<Option<Chosen<'a>>> {
    let mut candidates: Vec<Chosen> = Vec::new();
    for routine in routines {
        let Some(positions) = arguments.positions_in(routine) else { continue };
        if !routine.is_polymorphic() {
            candidates.push((Cow::Borrowed(routine), positions));
        } else if let Some(element) = arguments.element_for(routine, &positions) {
            candidates.push((Cow::Owned(routine.instance(element)), positions));
        }
    }
    let best = |candidates: &[Chosen]| {
        let signatures = candidates.iter().map(|(routine, positions)| {
            let types: Vec<Type> = routine.arguments().map(|it| arguments.type_for(it)).collect();
            positions.iter().map(|&position| types[position]).collect::<Vec<_>>()
        });
        let signatures: Vec<_> = signatures.collect();
        choose_overload(&Vec::from_iter(signatures.iter().map(Vec::as_slice)), &arguments.types())
    };
    // A routine that is declared with the very types wins a tie with an instance.
    if best(&candidates) == Err(NoOverload::Ambiguous)
        && candidates.iter().any(|it| it.0.element.is_none())
    {
        candidates.retain(|(routine, _)| routine.element.is_none());
    }
    // And one that takes the values as they are wins a tie with one that gathers them.
    let gathers = |it: &Chosen| it.0.arguments().any(|it| arguments.are_elements_of(it));
    if best(&candidates) == Err(NoOverload::Ambiguous) && !candidates.iter().all(gathers) {
        candidates.retain(|it| !gathers(it));
    }
    match best(&candidates).map(|chosen| candidates.swap_remove(chosen)) {
        Ok((routine, _)) if routine.element == Some(Type::UNKNOWN) => bail!(
            DATATYPE_MISMATCH,
            "could not determine polymorphic type because input has type unknown"
        ),
        Ok(chosen) => Ok(Some(chosen)),
        Err(NoOverload::Missing) => Ok(None),
        Err(problem) => Err(problem.for_function(name, &arguments.types())),
    }
}
