//! `CREATE AGGREGATE`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{DefElem, DefineStmt};
use shardline_value::{Result, Type};

use super::Editor;
use super::routine::{blank, check_polymorphism};
use crate::bind::Binder;
use crate::cache::Database;
use crate::catalog::{Returns, Routine, Support, UserAggregate};
use crate::parse::{QualifiedName, tree};
use crate::plan::Expr;
use crate::{bail, refuse};

/// These are for parallel plans and moving frames, and change no answer.
const SHORTCUTS: &str = "combinefunc deserialfunc finalfunc_modify mfinalfunc mfinalfunc_extra \
    mfinalfunc_modify minitcond minvfunc msfunc msspace mstype parallel serialfunc sortop sspace";

impl Editor<'_> {
    pub(super) fn create_aggregate(&mut self, create: &DefineStmt) -> Result<()> {
        let parts = Vec::from_iter(create.defnames().iter().filter_map(|part| part.sval()));
        let name = QualifiedName::new(&parts)?;
        let mut routine = Routine {
            namespace: self.place(name)?,
            is_stable: true,
            is_immutable: true,
            ..blank(self.schema.new_oid(), name.name)
        };
        // The list of parameters comes with a count of those before `ORDER BY`, if there is one.
        let (Some(parameters), Some("-1")) =
            (create.args().first(), create.args().get(1).and_then(tree::scalar_text).as_deref())
        else {
            refuse!("an ordered-set aggregate, or one with BASETYPE")
        };
        for parameter in tree::members(parameters) {
            let Node::FunctionParameter(parameter) = parameter else { continue };
            routine.parameters.push(self.parameter(parameter)?);
        }
        if routine.parameters.iter().any(|parameter| parameter.is_variadic) {
            refuse!("a variadic aggregate");
        }
        let [mut step, mut state, mut finish, mut initial] = [None; 4];
        for option in create.definition() {
            match tree::option_name(option) {
                "sfunc" => step = Some(option),
                "stype" => state = Some(option),
                "finalfunc" => finish = Some(option),
                "initcond" => initial = Some(option),
                other if SHORTCUTS.split(' ').any(|shortcut| shortcut == other) => {}
                other => refuse!("the aggregate option {other}"),
            }
        }
        let (Some(step), Some(Node::TypeName(state))) = (step, state.map(DefElem::arg)) else {
            bail!(INVALID_FUNCTION_DEFINITION, "aggregate sfunc and stype must be specified")
        };
        let state = self.scalar_type(Some(state))?.base();
        routine.aggregate = Some(UserAggregate {
            state,
            initial: initial.map(tree::option_text).transpose()?,
            step: self.support(step, &[vec![state], routine.signature()].concat())?,
            finish: finish.map(|option| self.support(option, &[state])).transpose()?,
        });
        check_polymorphism(&routine)?;
        let database = Database::draft(&self.schema);
        routine.returns =
            Returns::Scalar(Binder::new(&database, Vec::new()).fold(&routine, Expr::NULL)?.ty);
        match self.routine_in(routine.namespace, name.name, &routine.signature()) {
            None => {}
            Some(_) if !create.replace => bail!(
                DUPLICATE_FUNCTION,
                "function \"{}\" already exists with same argument types",
                name.name
            ),
            Some(old) if old.aggregate.is_none() => {
                bail!(WRONG_OBJECT_TYPE, "cannot change routine kind")
            }
            Some(old) if old.returns != routine.returns => {
                bail!(INVALID_FUNCTION_DEFINITION, "cannot change return type of existing function")
            }
            Some(old) => routine.id = self.owned(old.id)?,
        }
        let id = routine.id;
        if self.schema.routines.insert(id, routine).is_none() {
            self.adopt(id, self.caller);
        }
        Ok(())
    }

    fn support(&self, option: &DefElem, types: &[Type]) -> Result<Support> {
        let text = tree::scalar_text(option.arg());
        let parts = match option.arg() {
            Node::TypeName(name) => tree::type_name_parts(name),
            _ => Vec::from_iter(text.as_deref()),
        };
        let name = QualifiedName::new(&parts)?;
        self.schema.check_usage(name)?;
        let routines = self.schema.routines_named(name);
        routines.iter().try_for_each(|it| self.schema.check_unsteered(name, it.id))?;
        Binder::choose_support(routines, name.name, types)
    }
}
