//! From a parse tree to a plan: resolves names, works out types, and inserts casts.
//!
//! An expression is bound over the row of its query's `FROM`, which is the rows of its items end to
//! end. A reference to an outer query becomes a variable, which that query sets for each of its rows.

mod aggregate;
mod call;
mod conflict;
mod definition;
mod domain_array;
mod expiry;
mod expression;
mod factor;
mod field_probe;
mod from;
mod grouping;
mod grouping_sets;
mod inline;
mod introspection;
mod locking;
mod lossless;
mod merge;
mod operator;
mod parameters;
mod partition;
mod policy;
mod publication;
mod recheck;
pub(crate) mod references;
mod routine;
mod row;
mod scope;
mod select;
mod sets;
mod shared;
mod statement;
mod subquery;
mod subscript;
mod system;
mod target;
mod trigger;
mod types;
mod user_aggregate;
mod window;
mod with;
mod write;

use definition::Naming;
pub use definition::{
    GENERATION, INDEX_EXPRESSION, as_check, as_table_check, check, derive, derived, generate,
};
pub use expiry::{EXPIRY, as_expiry, delete_rows, expiry};
pub use expression::{column_name, numbered};
pub use lossless::{result_mismatch, unwritable_argument};
pub use partition::{
    PARTITION_KEY, has_outdated_key, partition_condition, partition_key, partition_levels,
};
use pg_raw_parse::Node;
pub use policy::{POLICY, Policed, as_policy};
pub use publication::{ROW_FILTER, as_row_filter, row_filter};
pub use recheck::streams_window;
pub use row::record;
use scope::Level;
pub use scope::{Precedence, Shape, Variable, shape_digest, without_domains};
use shardline_value::{Cast, Coercion, Result, RowType, SqlError, Type, Value};
use statement::Reading;
pub use statement::{
    Bound, Digest, Origin, Planned, count_parameters, plan_for_key, plan_statement,
};
pub use subscript::WITH_PART;
pub use system::names_for;
pub use target::Target;
pub use trigger::{TRIGGER_CONDITION, trigger_condition};
pub use types::unchecked_domain_array;
use with::CommonTable;

use crate::access::{Need, Privilege};
use crate::cache::Database;
use crate::catalog::{Attribute, Definer, Oid, Presence, Trace};
use crate::parse::tree;
use crate::plan::{self, Expr, Op, Plan, Slot, Slots};
use crate::system::Builtin;
use crate::{Column, bail, error};

/// Plans are dropped and encoded by recursion that has no checkpoint, and passes over them are
/// quadratic in their depth.
const DEEPEST_NESTING: usize = 1000;
/// What binding one node costs, in steps of a fiber.
const BINDING_STEPS: usize = 512;

pub struct Binder<'a> {
    database: &'a Database,
    naming: Naming<'a>,
    /// The client's text while that is what is being bound, for pointing at errors.
    text: Option<&'a str>,
    /// Those of unknown type get one from their first use.
    parameters: Vec<Type>,
    /// Further readings of those that arrive as text, as a literal is read anew for each use.
    readings: Vec<Reading>,
    inference: parameters::Inference,
    variables: Vec<Variable>,
    precedence: Precedence,
    slots: Slots,
    /// The queries being bound, the innermost last.
    levels: Vec<Level>,
    /// Those of the query that was finished last.
    origins: Vec<Option<(Oid, usize)>>,
    /// The types of the columns of the last query that was bound, with their domains.
    declared: Vec<Type>,
    common_tables: Vec<CommonTable>,
    /// The fields of each type of record that has been made.
    row_types: rustc_hash::FxHashMap<Type, RowType>,
    depth: usize,
    /// It binds a view only so that something which uses the view can be defined.
    is_rehearsal: bool,
    /// Its parameters are a function's arguments, and not a client's.
    is_in_function: bool,
    /// It binds a function's body, to put that in place of a call.
    is_inlining: bool,
    /// It binds an expression of a table, such as a default. Nobody is asked for what that `needs`.
    is_stored: bool,
    /// The types, without their domains, of which an `ARRAY` has been made from a domain's values.
    domain_items: Vec<Type>,
    /// It only finds the types of a new table's columns, where every element of such an array can
    /// have its domain. See [`Binder::as_element`].
    pub describes_table: bool,
    /// The strings that have been read as dates or times, each with its place and its type.
    times: Vec<(usize, String, Type)>,
    /// What the names of columns and rows have meant, if that is asked for.
    references: Option<Vec<references::Reference>>,
    /// The tables and views that have been named.
    pub reads: Vec<Oid>,
    /// The privileges that its own text needs. A view or a default acts with its owner's.
    pub needs: Vec<Need>,
    /// The record variables that have been named, even where the plan does not read them.
    pub named_records: std::cell::RefCell<std::collections::BTreeSet<Slot>>,
    /// Those of `security_invoker` views, which are the caller's even within another view.
    invoker_needs: Vec<Need>,
    policing: policy::Policing,
    lockables: Vec<locking::Lockable>,
    /// Those of the query whose `FROM` is being bound.
    locking: Vec<locking::LockingClause>,
    /// Whether other statements may run between the rows of the next query that is bound.
    pub is_fetched: bool,
    /// See [`Binder::rely_on_attachment`].
    pub relies_on_attachment: std::cell::Cell<bool>,
    /// The queries of `WITH` whose rows end with their marks, once such a query is being bound.
    marked_queries: Option<Vec<Slot>>,
    /// Whether a subquery that locks is also sorted or limited.
    has_sorted_lock: bool,
    /// When such rows are locked, if another subquery sorts them afterwards.
    inner_sort_pace: Option<crate::plan::Pace>,
    /// Whether a subquery that locks is joined to something, which may repeat its rows.
    has_joined_lock: bool,
    /// Whether a query of `WITH` that locks rows has several readers.
    has_reread_lock: bool,
    /// Whether a subquery's window goes over rows that are locked as they come.
    has_windowed_lock: bool,
    has_locking_clause: bool,
}

/// The parameters and variables that a statement can see, for one that is bound only as it runs.
#[derive(Clone)]
pub struct Environment {
    parameters: Vec<Type>,
    variables: Vec<Variable>,
    precedence: Precedence,
    pub slots: usize,
}

#[derive(Clone, Debug)]
pub struct Typed {
    pub expr: Expr,
    pub ty: Type,
    /// The same with its domain, if it is a column or a cast that has one.
    declared: Type,
    /// Where it was written, if it is a string that has yet to get a type.
    location: Option<i32>,
    /// The same for its fields, if it is a row that is written out.
    field_locations: Vec<FieldLocation>,
    /// If so, a name that two of its fields share means the first, as in PostgreSQL.
    /// In any other row such a name is ambiguous.
    is_column_or_variable: bool,
}

/// Where a field was written, where its own fields were, and its type with its domain.
#[derive(Clone, Debug)]
struct FieldLocation(Option<i32>, Vec<FieldLocation>, Type);

/// A plan with the names and types of its columns.
#[derive(Clone)]
pub struct Rows {
    pub plan: Plan,
    pub columns: Vec<Column>,
}

impl Typed {
    pub fn new(expr: Expr, ty: Type) -> Typed {
        Typed {
            expr,
            ty: ty.without_domain(),
            declared: ty,
            location: None,
            field_locations: Vec::new(),
            is_column_or_variable: false,
        }
    }

    fn declared(&self) -> Type {
        if self.declared.without_domain() == self.ty { self.declared } else { self.ty }
    }

    fn boolean(expr: Expr) -> Typed {
        Typed::new(expr, Type::BOOL)
    }
}

impl Rows {
    pub fn outputs(&self) -> impl Iterator<Item = Typed> {
        let columns = self.columns.iter().enumerate();
        columns.map(|(position, column)| Typed::new(Expr::Column(position), column.ty))
    }

    /// A literal that nothing has given a type is text.
    fn settled(mut self) -> Rows {
        let unknown = self.columns.iter_mut().filter(|column| column.ty == Type::UNKNOWN);
        unknown.for_each(|column| column.ty = Type::TEXT);
        self
    }
}

impl<'a> Binder<'a> {
    pub fn new(database: &'a Database, parameters: Vec<Type>) -> Binder<'a> {
        Binder {
            database,
            naming: Naming::Current,
            text: None,
            slots: Slots(parameters.len()),
            parameters,
            readings: Vec::new(),
            inference: Default::default(),
            variables: Vec::new(),
            precedence: Precedence::Neither,
            levels: Vec::new(),
            origins: Vec::new(),
            declared: Vec::new(),
            common_tables: Vec::new(),
            row_types: Default::default(),
            depth: 0,
            is_rehearsal: false,
            is_in_function: false,
            is_inlining: false,
            is_stored: false,
            domain_items: Vec::new(),
            describes_table: false,
            times: Vec::new(),
            references: None,
            reads: Vec::new(),
            needs: Vec::new(),
            named_records: Default::default(),
            policing: Default::default(),
            lockables: Vec::new(),
            invoker_needs: Vec::new(),
            locking: Vec::new(),
            is_fetched: false,
            relies_on_attachment: false.into(),
            marked_queries: None,
            has_sorted_lock: false,
            inner_sort_pace: None,
            has_joined_lock: false,
            has_reread_lock: false,
            has_windowed_lock: false,
            has_locking_clause: false,
        }
    }

    /// For the statements of a function, whose frame has `used` slots of its own.
    pub fn with_variables(
        self,
        variables: Vec<Variable>,
        precedence: Precedence,
        used: usize,
    ) -> Self {
        Binder { variables, precedence, slots: Slots(used), is_in_function: true, ..self }
    }

    pub fn environment(&self) -> Environment {
        let (parameters, variables) = (self.parameters.clone(), self.variables.clone());
        Environment { parameters, variables, precedence: self.precedence, slots: self.slots.0 }
    }

    pub fn within(database: &'a Database, environment: &Environment) -> Binder<'a> {
        let Environment { parameters, variables, precedence, slots } = environment.clone();
        Binder::new(database, parameters).with_variables(variables, precedence, slots)
    }

    pub fn free_slot(&self) -> Slot {
        Slot(self.slots.0)
    }

    pub fn optimize(&mut self, plan: Plan) -> Result<Plan> {
        let policies = self.policing.facts.borrow().clone();
        let mut plan = plan::optimize(self.database, &mut self.slots, plan, &policies)?;
        let mut seen = rustc_hash::FxHashSet::default();
        let travels = |&need: &Need| need.1 != Privilege::Identity && seen.insert(need);
        plan.require(&self.needs.iter().copied().filter(travels).collect());
        Ok(plan)
    }

    /// Has the statement rely on all that has been found by name while it was bound.
    pub fn need_traced(&mut self, trace: Trace) {
        let schema = &self.database.schema;
        let mut needed = rustc_hash::FxHashSet::from_iter(self.needs.iter().map(|it| it.0));
        let called = Vec::from_iter(needed.iter().filter_map(|id| schema.routines.get(id)));
        for read in trace.finish() {
            // An overload that has lost is not used, and a namespace is by way of what is in it.
            if let Definer::Object(id) = read
                && schema
                    .routines
                    .get(&id)
                    .is_none_or(|own| called.iter().all(|it| it.name != own.name))
                && schema.namespace_name(id).is_empty()
                && needed.insert(id)
            {
                self.needs.push((id, Privilege::Nothing));
            }
        }
    }

    /// Runs a step that may recurse.
    fn nested<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.depth += 1;
        shardline_fiber::step(BINDING_STEPS);
        self.check_depth(0)?;
        let bound = match self.depth {
            1 => shardline_fiber::measure(plan::LARGEST_PLAN_BYTES, || bind(self)).0,
            _ => bind(self),
        };
        self.depth -= 1;
        if self.depth == 0 {
            bound.map_err(|error| self.database.schema.name_types_in(error))
        } else {
            bound
        }
    }

    fn check_depth(&self, added: usize) -> Result<()> {
        if self.depth + added > DEEPEST_NESTING {
            bail!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
        }
        Ok(())
    }

    pub fn default_of(&mut self, column: &Attribute) -> Result<Expr> {
        // It is about to be worked out, so its domain's default must not be.
        if column.is_generated() {
            return Ok(Expr::NULL);
        }
        let mut domains = self.database.schema.domains_of(column.ty);
        let inherited = || domains.find_map(|(_, domain)| domain.default.as_ref());
        let value = match column.default.as_ref().or_else(inherited) {
            Some(default) => {
                let mut value = self.stored(default, None, "DEFAULT expressions")?;
                value.expr.visit_mut(&mut |part| {
                    if let Expr::Apply(Op::Builtin(Builtin::NextValue), arguments) = part {
                        arguments.push(Expr::constant(true));
                    }
                });
                value
            }
            None if column.presence == Presence::RowId => {
                self.scalar_function("gen_random_uuid", Vec::new())?
            }
            None => return self.constrain(Expr::NULL, column.ty),
        };
        self.assigned(value, column)
    }

    pub fn assigned(&mut self, value: Typed, column: &Attribute) -> Result<Expr> {
        self.check_deduced(&value, column.ty)?;
        // A value that has the domain already may be an outer join's NULL.
        if column.ty.domain().is_some() && value.declared() == column.ty {
            let value = self.cast(value, column.ty.without_domain(), Coercion::Assignment)?;
            return self.constrain_unless_null(value, column.ty);
        }
        let (name, wanted, found) = (&column.name, column.ty.base(), value.ty.base());
        self.try_cast(value, column.ty, Coercion::Assignment)?.ok_or_else(|| {
            error!(
                DATATYPE_MISMATCH,
                "column \"{name}\" is of type {wanted} but expression is of type {found}"
            )
            .with_hint("You will need to rewrite or cast the expression.")
        })
    }

    /// `None` if there is no such cast. It fails on a literal that the type cannot hold.
    fn try_cast(&mut self, mut value: Typed, to: Type, coercion: Coercion) -> Result<Option<Expr>> {
        if to != to.without_domain() {
            // As in PostgreSQL, a parameter that is wanted as a domain is read by the domain's fields.
            if let (&Expr::Variable(slot), Type::UNKNOWN) = (&value.expr, value.ty)
                && to.element().unwrap_or(to).has_reading_modifier()
                && let Some(declared @ &mut Type::UNKNOWN) = self.parameters.get_mut(slot.0)
            {
                (*declared, value.ty) = (to.without_domain(), to.without_domain());
            }
            let value = self.try_cast(value, to.without_domain(), coercion)?;
            return value.map(|value| self.constrain(value, to)).transpose();
        } else if self.database.schema.is_row_of_partition(value.ty, to) {
            return self.as_parent_row(value, to).map(Some);
        } else if let Some(row) = self.cast_row(&value, to, coercion)? {
            return Ok(Some(row));
        }
        if let (&Expr::Variable(slot), Type::UNKNOWN) = (&value.expr, value.ty)
            && slot.0 < self.parameters.len()
        {
            match self.check_deduced(&value, to) {
                Err(error) if !self.is_repeated(&value) => self.inference.ambiguity = Some(error),
                outcome => outcome?,
            }
            let Typed { expr, ty, .. } = self.read_parameter(slot, to);
            value = self.read_written(expr, ty)?;
            // It has been read as text only to look its names up.
            if names_for(to).is_some() {
                return self.try_cast(value, to, Coercion::Explicit);
            }
        }
        self.settle_literal(&mut value, to)?;
        let allowed = || {
            self.database.schema.find_cast(value.ty, to).filter(|(_, it)| it.coercion <= coercion)
        };
        let Some(cast) = Cast::find(value.ty, to, coercion) else {
            let Some((id, _)) = allowed() else { return Ok(None) };
            self.depend_on(crate::catalog::Object::Whole(id));
            // An explicit cast to the type itself would cut a long label short.
            let whole = self.cast(value, to.base(), Coercion::Explicit)?;
            return self.try_cast(Typed::new(whole, to.base()), to, Coercion::Assignment);
        };
        if let Some(expr) = self.system_cast(&value, to)? {
            return Ok(Some(expr));
        } else if to.element().unwrap_or(to).is_string() {
            value = self.with_names_within(value);
            if value.ty.base() != Type::TIMESTAMPTZ {
                value = self.with_moments_marked(value);
            }
        }
        // A definition's constant has been read already.
        let is_written = value.ty.is_string() || value.ty == Type::UNKNOWN && !self.is_defining();
        let expr = match value.expr {
            expr if cast.is_identity() => expr,
            Expr::Constant(Value::Null) => Expr::NULL,
            expr => {
                let constant = match (&expr, value.ty) {
                    (Expr::Constant(literal), Type::UNKNOWN) => {
                        cast.apply_in_any_zone(literal, self.date_order())?
                    }
                    _ => None,
                };
                constant.map_or_else(|| Expr::apply(Op::Cast(cast), vec![expr]), Expr::Constant)
            }
        };
        Ok(Some(match cast.is_identity() {
            true => expr,
            false if is_written && expr != Expr::NULL => self.read_written(expr, to)?.expr,
            false => self.read_input(expr, to)?.expr,
        }))
    }

    /// The session's, unless what is being bound may be kept for other sessions.
    fn date_order(&self) -> Option<shardline_value::DateOrder> {
        let is_own = matches!(self.naming, Naming::Current) && !self.is_stored && !self.is_inlining;
        self.database.date_order().filter(|_| is_own)
    }

    /// Gives a parameter of unknown type the type that a use of it wants.
    fn read_parameter(&mut self, parameter: Slot, wanted: Type) -> Typed {
        let ty = match wanted {
            _ if let Some(names) = names_for(wanted) => names,
            _ if wanted.has_reading_modifier() => wanted,
            _ => wanted.base(),
        };
        let declared = &mut self.parameters[parameter.0];
        if *declared == Type::UNKNOWN {
            *declared = ty.base();
        }
        if *declared == ty {
            return Typed::new(Expr::Variable(parameter), ty);
        }
        let slot = self.slots.take();
        self.readings.push(Reading { parameter, slot, ty });
        Typed::new(Expr::Variable(slot), ty)
    }

    pub fn cast(&mut self, value: Typed, to: Type, coercion: Coercion) -> Result<Expr> {
        let from = value.ty.base();
        let cast = self.try_cast(value, to, coercion)?;
        cast.ok_or_else(|| error!(CANNOT_COERCE, "cannot cast type {from} to {}", to.base()))
    }

    fn cast_all(&mut self, values: Vec<Typed>, types: &[Type]) -> Result<Vec<Expr>> {
        let pairs = values.into_iter().zip(types);
        pairs.map(|(value, &ty)| self.cast(value, ty, Coercion::Implicit)).collect()
    }

    /// As PL/pgSQL assigns: by a cast if there is one, else by way of text.
    pub fn convert(&mut self, value: Typed, to: Type) -> Result<Expr> {
        // It assigns the fields of a row by position, even if a cast would go by their names.
        let cast = match self.database.schema.is_row_of_partition(value.ty, to) {
            true => self.cast_row(&value, to, Coercion::Assignment)?,
            false => self.try_cast(value.clone(), to, Coercion::Assignment)?,
        };
        if let Some(cast) = cast {
            return Ok(cast);
        }
        let text = self.cast(value, Type::TEXT, Coercion::Explicit)?;
        let literal = Cast::find(Type::UNKNOWN, to, Coercion::Assignment);
        let cast = literal.ok_or_else(|| error!(CANNOT_COERCE, "cannot cast type text to {to}"))?;
        let value = self.read_input(Expr::apply(Op::Cast(cast), vec![text]), to)?;
        self.constrain(value.expr, to)
    }

    /// Casts values to the one type that suits them all. That has a domain if they all have it.
    fn unify(&mut self, construct: &str, values: Vec<Typed>) -> Result<(Vec<Expr>, Type)> {
        let types: Vec<Type> = values.iter().map(|value| value.ty).collect();
        let common = self.common_type(construct, &types)?;
        // A literal beside arrays of a domain's values is read as such an array.
        let mut known = values.iter().map(Typed::declared).filter(|&it| it != Type::UNKNOWN);
        if let Some(array) = known.next().filter(|it| it.is_domain_array())
            && array.base() == common.base()
            && known.all(|it| it == array)
        {
            let array =
                if array.has_lost_domain() { common.array_with_lost_domain(array) } else { array };
            let cast = |value: Typed| {
                let is_literal = value.ty == Type::UNKNOWN;
                let to = if is_literal { array } else { common };
                let cast = self.cast(value, to, Coercion::Implicit)?;
                match is_literal && array.has_lost_domain() {
                    true => self.held_to_elements_of(Typed::new(cast, common), array),
                    false => Ok(cast),
                }
            };
            return Ok((values.into_iter().map(cast).collect::<Result<_>>()?, array));
        }
        let shared = values.first().map(Typed::declared).filter(|&first| {
            first.without_domain() == common && values.iter().all(|it| it.declared() == first)
        });
        Ok((self.cast_all(values, &vec![common; types.len()])?, shared.unwrap_or(common)))
    }

    fn require(&mut self, value: Typed, ty: Type, construct: &str) -> Result<Expr> {
        let found = value.ty.base();
        self.try_cast(value, ty, Coercion::Assignment)?.ok_or_else(|| {
            error!(DATATYPE_MISMATCH, "argument of {construct} must be type {ty}, not type {found}")
        })
    }

    /// The conditions in a clause such as `WHERE`, which may be absent.
    fn conditions(&mut self, clause: &'static str, node: Node) -> Result<Vec<Expr>> {
        let Some(node) = tree::present(node) else { return Ok(Vec::new()) };
        let condition = self.in_clause(clause, node)?;
        let condition = self.require(condition, Type::BOOL, clause)?;
        Ok(if clause == "FILTER" { condition } else { self.factored(condition) }.into_conjuncts())
    }

    /// Points an error at the parser's byte offset, unless it already points somewhere.
    fn at<T>(&self, location: i32, result: Result<T>) -> Result<T> {
        result.map_err(|error: SqlError| {
            let before = usize::try_from(location).ok().and_then(|end| self.text?.get(..end));
            match before {
                Some(before) if error.position.is_none() => {
                    error.with_position(before.chars().count() as u32 + 1)
                }
                _ => error,
            }
        })
    }
}
