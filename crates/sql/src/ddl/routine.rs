//! Defining functions and procedures, and running `DO`.

use std::rc::Rc;

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{
    AlterFunctionStmt, CreateFunctionStmt, DefElem, DoStmt, FunctionParameter, ObjectWithArgs,
    TypeName,
};
use pg_raw_parse::raw::FunctionParameterMode::FUNC_PARAM_DEFAULT;
use pg_raw_parse::raw::FunctionParameterMode::*;
use shardline_value::{Coercion, Result, SqlState, Type};

use super::Editor;
use crate::bind::Binder;
use crate::cache::Database;
use crate::catalog::{
    Definer, Definition, Language, Object, Oid, Parameter, Returns, Routine, trace,
};
use crate::execute::{Flow, Run};
use crate::parse::lexer::Lexer;
use crate::parse::{QualifiedName, tree};
use crate::plpgsql::{self, Function};
use crate::{Column, Tag, bail, error, refuse};

pub async fn run_block(run: &Run, block: &DoStmt) -> Flow<Tag> {
    let mut routine = Routine { is_procedure: true, ..blank(Oid(0), "inline_code_block") };
    block.args().iter().try_for_each(|option| configure(run, &mut routine, option))?;
    if routine.language != Language::PlPgSql {
        bail!(FEATURE_NOT_SUPPORTED, "language \"sql\" does not support inline code execution");
    }
    let function = Rc::new(Function::compile(&run.database(), &routine)?);
    if function.footprint.needs_session && run.calls.awaits_procedure()
        || may_outlast_lock_timeout(run, &routine.body)
    {
        run.go_to_session()?;
    }
    run.plan_statements_draws(&function.footprint);
    run.invoke(function, Vec::new()).await?;
    Ok("DO".into())
}

/// If such a block then turned out to need its session, it would wait there a second time.
fn may_outlast_lock_timeout(run: &Run, body: &str) -> bool {
    let mut pairs = Lexer::new(body).zip(Lexer::new(body).skip(1));
    (run.txn.lock_timeout().is_some() || body.to_ascii_lowercase().contains("lock_timeout"))
        && pairs.any(|(first, next)| first.is("exception") && next.is("when"))
}

pub(super) fn blank(id: Oid, name: &str) -> Routine {
    Routine {
        id,
        name: name.into(),
        namespace: Oid(0),
        parameters: Vec::new(),
        returns: Returns::Nothing,
        returns_rows_of: None,
        returns_set: false,
        is_procedure: false,
        is_strict: false,
        is_stable: false,
        is_immutable: false,
        returns_table: false,
        is_definer: false,
        settings: Vec::new(),
        language: Language::PlPgSql,
        body: String::new(),
        bound_body: None,
        is_atomic: false,
        aggregate: None,
        element: None,
    }
}

fn configure(run: &Run, routine: &mut Routine, option: &DefElem) -> Result<()> {
    let first = option.arg().as_node_list().map_or(Some(option.arg()), |list| list.first());
    let text = first.and_then(tree::scalar_text).unwrap_or_default();
    match (tree::option_name(option), text.as_str()) {
        ("as", _) => routine.body = text,
        ("language", "plpgsql") => routine.language = Language::PlPgSql,
        ("language", "sql") => routine.language = Language::Sql,
        ("language", other) => refuse!("the language {other}"),
        ("strict" | "volatility" | "parallel" | "cost" | "rows" | "leakproof", _)
            if routine.is_procedure =>
        {
            bail!(INVALID_FUNCTION_DEFINITION, "invalid attribute in procedure definition")
        }
        ("strict", _) => routine.is_strict = tree::option_is_on(option)?,
        ("volatility", volatility) => {
            routine.is_stable = volatility != "volatile";
            routine.is_immutable = volatility == "immutable";
        }
        ("security", _) => routine.is_definer = tree::option_is_on(option)?,
        // These are hints to PostgreSQL's planner, or say what is so anyway.
        ("parallel" | "cost" | "rows" | "leakproof", _) => {}
        ("set", _) => super::session::edit_stored(
            run,
            run.current_role(),
            (super::session::Keeper::RoleOrRoutine, &mut routine.settings),
            option.arg(),
        )?,
        (other, _) => refuse!("the function option {other}"),
    }
    Ok(())
}

impl Editor<'_> {
    pub(super) fn create_routine(&mut self, create: &CreateFunctionStmt) -> Result<&'static str> {
        let name = tree::qualified(create.funcname())?;
        let (namespace, name) = (self.place(name)?, name.name);
        let mut routine = Routine {
            is_procedure: create.is_procedure,
            namespace,
            ..blank(self.schema.new_oid(), name)
        };
        create.options().iter().try_for_each(|option| configure(self.run, &mut routine, option))?;
        if let Node::ReturnStmt(_) = create.sql_body() {
            routine.body = format!("SELECT {}", tree::text_after(self.text, "return"));
            routine.language = Language::Sql;
        } else if !tree::is_absent(create.sql_body()) {
            (routine.body, routine.is_atomic) = (atomic_query(self.text)?, true);
            routine.language = Language::Sql;
        } else if !create.options().iter().any(|option| tree::option_name(option) == "language") {
            bail!(INVALID_FUNCTION_DEFINITION, "no language specified");
        } else if !create.options().iter().any(|option| tree::option_name(option) == "as") {
            bail!(INVALID_FUNCTION_DEFINITION, "no function body specified");
        }
        routine.parameters =
            create.parameters().iter().map(|p| self.parameter(p)).collect::<Result<_>>()?;
        if routine.arguments().skip_while(|it| !it.is_variadic).nth(1).is_some() {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "VARIADIC parameter must be the last input parameter"
            );
        }
        routine.returns_table = create.parameters().iter().any(|it| it.mode == FUNC_PARAM_TABLE);
        routine.returns_set = create.return_type().is_some_and(|name| name.setof);
        let has_outputs = routine.parameters.iter().any(|parameter| parameter.is_output);
        routine.returns_rows_of =
            self.relation_as_type(create.return_type()).filter(|_| !has_outputs);
        routine.returns = self.returns(&routine, create.return_type())?;
        check_polymorphism(&routine)?;
        if !tree::is_absent(create.sql_body()) {
            if routine.is_polymorphic() {
                bail!(
                    INVALID_FUNCTION_DEFINITION,
                    "SQL function with unquoted function body cannot have polymorphic arguments"
                );
            }
            routine.bound_body = Some(self.define_body(&routine)?);
        }

        let same = self.routine_in(namespace, name, &routine.signature());
        match same {
            None => {}
            Some(_) if !create.replace => {
                bail!(
                    DUPLICATE_FUNCTION,
                    "function \"{name}\" already exists with same argument types"
                )
            }
            Some(old) if old.is_procedure != routine.is_procedure || old.aggregate.is_some() => {
                bail!(WRONG_OBJECT_TYPE, "cannot change routine kind")
            }
            Some(old)
                if (&old.returns, old.returns_set, old.returns_rows_of)
                    != (&routine.returns, routine.returns_set, routine.returns_rows_of) =>
            {
                bail!(INVALID_FUNCTION_DEFINITION, "cannot change return type of existing function")
            }
            Some(old) => routine.id = check_replaceable(old, &routine).and(self.owned(old.id))?,
        }
        self.check_not_inlined(&routine)?;
        if self.schema.routines.insert(routine.id, routine.clone()).is_none() {
            self.adopt(routine.id, self.caller);
        }
        let tag = if create.is_procedure { "CREATE PROCEDURE" } else { "CREATE FUNCTION" };
        if self.run.settings().get("check_function_bodies") == "off" {
            return Ok(tag);
        } else if routine.returns == Returns::Trigger {
            return plpgsql::check_trigger_syntax(&routine).map(|()| tag);
        }
        if routine.is_polymorphic() {
            return plpgsql::check_syntax(&routine).map(|()| tag);
        }
        let function =
            Database::draft_for(&self.schema, &self.run.database()).function(routine.id)?;
        // PL/pgSQL may name tables that are yet to come. But what is not supported never will be,
        // so it is refused now and not in the middle of a payment.
        let is_sql = routine.language == Language::Sql;
        let checked = function.needs().filter(|_| is_sql).map(|(id, _)| id);
        self.run.rely_on(checked.chain(function.declared_by.iter().copied()).map(Definer::Object));
        match function.errors().find(|it| is_sql || it.code == SqlState::FEATURE_NOT_SUPPORTED) {
            Some(error) => Err(error.clone()),
            None => Ok(tag),
        }
    }

    fn define_body(&self, routine: &Routine) -> Result<Definition> {
        let results: Vec<Type> = routine.columns().iter().map(|column| column.ty).collect();
        let database = self.run.database();
        let binder = Binder::for_body(&database, routine);
        let context = &*self.run.context();
        Ok(binder
            .define_statement(&routine.body, context, |binder, root| binder.query(root, &results))?
            .0)
    }

    pub(super) fn routine_in(
        &self,
        namespace: Oid,
        name: &str,
        types: &[Type],
    ) -> Option<&Routine> {
        let mut routines = self.schema.routines.values();
        routines
            .find(|it| it.namespace == namespace && it.name == name && it.signature() == types)
            .inspect(|it| _ = trace::found(it.id))
    }

    /// The table or view whose name stands where a type's should.
    fn relation_as_type(&self, name: Option<&TypeName>) -> Option<Oid> {
        let id = Oid(self.scalar_type(name).ok().filter(|ty| ty.is_row())?.user_oid()?);
        self.schema.row_type(id).ok().map(|_| id)
    }

    pub(super) fn alter_routine(&mut self, alter: &AlterFunctionStmt) -> Result<&'static str> {
        let Some(wanted) = alter.func() else { bail!(SYNTAX_ERROR, "a function is missing") };
        let id = self.owned(self.find_routine("routine", wanted)?)?;
        let mut routine = self.schema.routines[&id].clone();
        alter.actions().iter().try_for_each(|option| configure(self.run, &mut routine, option))?;
        self.check_not_inlined(&routine)?;
        let tag = if routine.is_procedure { "ALTER PROCEDURE" } else { "ALTER FUNCTION" };
        self.schema.routines.insert(id, routine);
        Ok(tag)
    }

    /// Stored rows hold what the old version gave.
    fn check_not_inlined(&self, new: &Routine) -> Result<()> {
        let meaning =
            |it: &Routine| (it.body.clone(), it.is_strict, it.is_immutable, it.settings.len());
        let mut derivations = self.schema.tables.values().flat_map(|table| table.derivations());
        if self.schema.routines.get(&new.id).is_some_and(|old| meaning(old) != meaning(new))
            // A restore makes the index from the body as it was bound, and then brings back its text.
            && !self.run.is_restoring()
            && derivations.any(|it| {
                !it.inlined.is_empty() && it.dependencies.contains(&Object::Whole(new.id))
            })
        {
            refuse!(
                "changing a function that an index, a partition key or a generated column calls"
            );
        }
        Ok(())
    }

    pub(super) fn parameter(&self, parameter: &FunctionParameter) -> Result<Parameter> {
        let ty = self.scalar_type(parameter.arg_type())?;
        let is_variadic = parameter.mode == FUNC_PARAM_VARIADIC;
        if is_variadic && ty.element().is_none() {
            bail!(INVALID_FUNCTION_DEFINITION, "VARIADIC parameter must be an array");
        } else if ty.element().unwrap_or(ty) == Type::RECORD {
            refuse!("a parameter of type record");
        }
        let default = tree::present(parameter.defexpr()).map(|_| {
            let mut tokens = Lexer::from_location(self.text, parameter.location);
            tokens.find(|token| token.is_any(&["default", "="]));
            let text = tree::expression_text(self.text, tokens, usize::MAX);
            self.define(text, None, "DEFAULT expressions", |binder, value| {
                let ty = if ty.is_polymorphic() { value.ty } else { ty };
                binder.cast(value, ty, Coercion::Assignment)
            })
        });
        let default = default.transpose()?.map(|(definition, _)| definition);
        Ok(Parameter {
            name: parameter.name().unwrap_or_default().into(),
            is_input: !matches!(parameter.mode, FUNC_PARAM_OUT | FUNC_PARAM_TABLE),
            is_output: matches!(
                parameter.mode,
                FUNC_PARAM_OUT | FUNC_PARAM_INOUT | FUNC_PARAM_TABLE
            ),
            is_variadic,
            ty,
            default,
        })
    }

    /// As in PostgreSQL, a function's types lose their modifiers.
    pub(super) fn scalar_type(&self, name: Option<&TypeName>) -> Result<Type> {
        let last = name.and_then(|name| tree::type_name_parts(name).pop());
        if let Some(ty) = Type::polymorphic().into_iter().find(|ty| Some(&*ty.to_string()) == last)
        {
            return Ok(ty);
        }
        match name.filter(|name| name.pct_type).map(tree::type_name_parts).as_deref() {
            Some([table @ .., column]) => {
                Ok(self.schema.type_of_field(QualifiedName::new(table)?, column)?.1.as_parameter())
            }
            _ => self.schema.resolve_type(name).map(Type::as_parameter),
        }
    }

    fn returns(&self, routine: &Routine, declared: Option<&TypeName>) -> Result<Returns> {
        let outputs = routine.parameters.iter().filter(|parameter| parameter.is_output).zip(1..);
        let outputs = outputs.map(|(output, number)| match output.name.as_str() {
            "" => Column { name: format!("column{number}"), ty: output.ty },
            name => Column { name: name.into(), ty: output.ty },
        });
        let outputs: Vec<Column> = outputs.collect();
        let last_name =
            declared.and_then(|name| tree::type_name_parts(name).pop()).unwrap_or_default();
        let (wanted, is_as_declared) = match &outputs[..] {
            [] => (Type::RECORD, true),
            [only] => (only.ty, declared.is_none() || self.scalar_type(declared)? == only.ty),
            _ => (Type::RECORD, declared.is_none() || last_name == "record"),
        };
        if !is_as_declared {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "function result type must be {wanted} because of OUT parameters"
            );
        }
        Ok(match &outputs[..] {
            [] if routine.is_procedure => Returns::Nothing,
            [] if declared.is_none() => {
                bail!(INVALID_FUNCTION_DEFINITION, "function result type must be specified")
            }
            [] if last_name == "trigger" => match routine {
                Routine { language: Language::Sql, .. } => {
                    bail!(INVALID_FUNCTION_DEFINITION, "SQL functions cannot return type trigger")
                }
                _ if !routine.parameters.is_empty() || routine.returns_set => {
                    bail!(
                        INVALID_FUNCTION_DEFINITION,
                        "trigger functions cannot have declared arguments"
                    )
                }
                _ => Returns::Trigger,
            },
            [] if last_name == "event_trigger" => refuse!("a function that returns {last_name}"),
            [] => match (self.scalar_type(declared), routine.returns_rows_of) {
                (Ok(Type::VOID), _) => Returns::Nothing,
                (_, Some(table)) => Returns::Row(self.schema.row_type(table)?),
                (ty, _) => Returns::Scalar(ty?),
            },
            [only] if !routine.is_procedure => Returns::Scalar(only.ty),
            _ => Returns::Row(outputs),
        })
    }

    pub(super) fn find_routine(&self, kind: &str, wanted: &ObjectWithArgs) -> Result<Oid> {
        let name = tree::qualified(wanted.objname())?;
        self.schema.check_namespace(name)?;
        let types = wanted.objargs().iter().map(|node| match node {
            Node::TypeName(name) => self.scalar_type(Some(name)),
            _ => Err(error!(SYNTAX_ERROR, "a type is missing")),
        });
        let types = types.collect::<Result<Vec<_>>>()?;
        let mut routines = self.schema.routines_named(name);
        // A list without modes may be of a procedure's outputs too.
        let has_modes = wanted.objfuncargs().iter().any(|it| it.mode != FUNC_PARAM_DEFAULT);
        routines.retain(|routine| {
            let arguments = routine.arguments().map(|parameter| &parameter.ty);
            wanted.args_unspecified
                || routine.signature() == types
                || !has_modes && arguments.eq(&types)
        });
        match routines[..] {
            [] => {
                let types: Vec<String> = types.iter().map(Type::to_string).collect();
                bail!(UNDEFINED_FUNCTION, "{kind} {name}({}) does not exist", types.join(", "))
            }
            [only]
                if kind == "routine"
                    || only.is_procedure == (kind == "procedure")
                        && (kind != "aggregate" || only.aggregate.is_some()) =>
            {
                Ok(only.id)
            }
            [only] => bail!(WRONG_OBJECT_TYPE, "{} is not a {kind}", only.describe()),
            _ => bail!(AMBIGUOUS_FUNCTION, "{kind} name \"{name}\" is not unique"),
        }
    }
}

/// Calls that have been bound to a routine rely on its parameters' names and defaults.
fn check_replaceable(old: &Routine, new: &Routine) -> Result<()> {
    for (old, new) in old.arguments().zip(new.arguments()) {
        if !old.name.is_empty() && old.name != new.name {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "cannot change name of input parameter \"{}\"",
                old.name
            );
        } else if old.default.is_some() && new.default.is_none() {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "cannot remove parameter defaults from existing function"
            );
        }
    }
    Ok(())
}

/// Every polymorphic type of a routine stands for one type, which its inputs must tell.
pub(super) fn check_polymorphism(routine: &Routine) -> Result<()> {
    let inputs = routine.signature().into_iter().filter(|ty| ty.is_polymorphic());
    let families = Vec::from_iter(inputs.map(|ty| ty.element().unwrap_or(ty)));
    let state = routine.aggregate.as_ref().map(|aggregate| aggregate.state);
    let results = routine.columns().into_iter().map(|column| column.ty).chain(state);
    if results
        .filter(|ty| ty.is_polymorphic())
        .any(|ty| !families.contains(&ty.element().unwrap_or(ty)))
    {
        bail!(INVALID_FUNCTION_DEFINITION, "cannot determine result data type");
    } else if families.iter().any(|family| *family != families[0]) {
        refuse!("a routine with both anyelement and anycompatible");
    }
    Ok(())
}

/// The one statement between `BEGIN ATOMIC` and `END`.
fn atomic_query(text: &str) -> Result<String> {
    let body = tree::text_after(text, "atomic");
    let body = &body[..Lexer::new(body).last().map_or(0, |end| end.start)];
    match Vec::from_iter(crate::parse::split(body))[..] {
        [only] if Lexer::new(only).next().is_some_and(|first| first.is("return")) => {
            Ok(format!("SELECT {}", tree::text_after(only, "return")))
        }
        [only] if is_plain_query(tree::Tree::parse(only)?.root()) => Ok(only.into()),
        _ => refuse!("BEGIN ATOMIC with anything but one query"),
    }
}

fn is_plain_query(node: Node) -> bool {
    matches!(node, Node::SelectStmt(_)) && !super::view::writes_in_with(node)
}
