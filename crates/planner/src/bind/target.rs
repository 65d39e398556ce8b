//! What a write is aimed at: a table, a view with `INSTEAD OF` triggers, or a simple view of either.
//!
//! A write through a simple view is bound as one of the relation beneath it, whose columns go by the
//! view's names and whose rows must meet the view's conditions.

use std::borrow::Cow;
use std::cell::Cell;
use std::ops::Deref;

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{RangeVar, SelectStmt};
use pg_raw_parse::raw::SetOperation;
use shardline_store::Mode;
use shardline_value::Result;

use super::grouping::has_aggregate;
use super::policy::Policed;
use super::scope::{Name, table_names};
use super::sets::has_set;
use super::window::has_window;
use super::{Binder, Typed};
use crate::access::{ColumnUse, Privilege};
use crate::catalog::{
    CheckOption, Oid, Operation, PolicyCommand, Table, Timing, View, no_such_relation,
};
use crate::parse::tree;
use crate::plan::{Expr, Op, Operator, Plan};
use crate::{bail, error, system};

/// It dereferences to the relation that is really written.
pub struct Target<'a> {
    /// For a view with `INSTEAD OF` triggers, a table with its columns.
    table: Cow<'a, Table>,
    pub is_view: bool,
    /// It was named with `ONLY`, so its partitions' rows are not meant.
    is_only: bool,
    /// The relation that the statement names, and then each one beneath it.
    pub relations: Vec<Oid>,
    /// The columns of the one that it names, over the row of the last.
    exposed: Vec<Name>,
    /// Of each view on the way, the innermost first, with whether that is a barrier.
    conditions: Vec<(Vec<Expr>, bool)>,
    /// Those that a new row must meet, each with its view.
    checks: Vec<(String, Expr)>,
    /// Present if the write is under the table's policies.
    pub(super) policed: Option<Policed>,
    /// Whether the statement needs `SELECT` on it.
    pub(super) is_read: Cell<bool>,
}

/// A simple view, over the row of the one relation in its `FROM`.
struct Projection {
    base: Oid,
    is_only: bool,
    columns: Vec<Expr>,
    conditions: Vec<Expr>,
}

impl Deref for Target<'_> {
    type Target = Table;

    fn deref(&self) -> &Table {
        &self.table
    }
}

impl<'a> Target<'a> {
    fn new(table: Cow<'a, Table>, is_view: bool) -> Target<'a> {
        let (relations, mut exposed) = (vec![table.id], table_names(&table, &table.name));
        for name in &mut exposed {
            name.origin = name.value.expr.as_column().map(|position| (table.id, position));
        }
        Target {
            table,
            is_view,
            is_only: false,
            relations,
            exposed,
            conditions: Vec::new(),
            checks: Vec::new(),
            policed: None,
            is_read: Cell::new(false),
        }
    }

    /// For the engine's own writes, which no policy binds. A statement's come from [`Binder::target`].
    pub fn of_table(table: &'a Table) -> Target<'a> {
        Target::new(Cow::Borrowed(table), false)
    }

    pub fn names(&self, alias: Option<&str>) -> Vec<Name> {
        let renamed = |name: &Name| Name {
            table: alias.map(Into::into).or(name.table.clone()),
            relation: name.relation.filter(|_| alias.is_none()),
            ..name.clone()
        };
        self.exposed.iter().map(renamed).collect()
    }

    /// The position that a value for this column goes to.
    pub fn column_named(&self, name: &str) -> Result<usize> {
        let Some(column) = self.exposed.iter().find(|column| column.name == name) else {
            let relation =
                self.exposed.first().and_then(|it| it.table.as_ref()).unwrap_or(&self.name);
            bail!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{relation}\" does not exist")
        };
        column.value.expr.as_column().ok_or_else(|| {
            error!(FEATURE_NOT_SUPPORTED, "cannot write to column \"{name}\" of a view")
                .with_detail(
                    "View columns that are not columns of their base relation are not updatable.",
                )
        })
    }

    /// Those that values go to if none are listed.
    pub fn first_columns(&self) -> Vec<usize> {
        self.exposed.iter().map_while(|column| column.value.expr.as_column()).collect()
    }

    /// Has the rows that a write yields pass the views' `CHECK OPTION`s.
    pub fn checked(&self, written: Plan) -> Plan {
        let checks = self
            .checks
            .iter()
            .map(|(view, it)| Expr::Apply(Op::CheckOption(view.clone()), vec![it.clone()]));
        written.filter(checks.collect())
    }
}

impl<'a> Binder<'a> {
    pub(super) fn written_relation(&self, relation: Option<&RangeVar>) -> Result<Oid> {
        let (name, schema) = (tree::relation_name(relation)?, &self.database.schema);
        schema.check_usage(name)?;
        let found = match schema.relation_to_use(name)? {
            None if system::find_table(name.namespace, name.name).is_some() => {
                bail!(INSUFFICIENT_PRIVILEGE, "permission denied for table {}", name.name)
            }
            found => found.ok_or_else(|| no_such_relation(name)),
        };
        self.at(relation.map_or(-1, |relation| relation.location), found)
    }

    pub fn target(&mut self, id: Oid, operation: Operation) -> Result<Target<'a>> {
        self.target_named((id, false), operation)
    }

    pub(super) fn named_target(
        &mut self,
        relation: Option<&RangeVar>,
        operation: Operation,
    ) -> Result<Target<'a>> {
        let is_only = relation.is_some_and(|relation| !relation.inh);
        self.target_named((self.written_relation(relation)?, is_only), operation)
    }

    fn target_named(
        &mut self,
        (id, is_only): (Oid, bool),
        operation: Operation,
    ) -> Result<Target<'a>> {
        self.target_beneath((id, is_only, self.policing.reader), operation, false)
    }

    /// Notes a use of some columns of the table that a write is aimed at.
    pub(super) fn need_columns(&mut self, target: &Target, how: ColumnUse, columns: &[usize]) {
        let is_used =
            |it: &&Name| it.value.expr.as_column().is_some_and(|at| columns.contains(&at));
        let need = |it: &Name| it.need(&self.database.schema.access, how);
        self.needs.extend(target.exposed.iter().filter(is_used).filter_map(need));
    }

    fn target_beneath(
        &mut self,
        (id, is_only, reader): (Oid, bool, Option<Oid>),
        operation: Operation,
        is_checked: bool,
    ) -> Result<Target<'a>> {
        let schema = &self.database.schema;
        if schema.is_materialized(id) {
            let name = &schema.tables[&id].name;
            bail!(WRONG_OBJECT_TYPE, "cannot change materialized view \"{name}\"");
        }
        let Some(view) = schema.views.get(&id) else {
            let (table, policed) = (schema.table_to_use(id)?, self.policed(id, reader)?);
            return Ok(Target { is_only, policed, ..Target::of_table(table) });
        };
        if schema
            .triggers_for(id, operation, |_| true)
            .iter()
            .any(|it| it.timing == Timing::InsteadOf)
        {
            return Ok(Target::new(Cow::Owned(Table::standing_for(view)), true));
        }
        let Some(Projection { base, is_only, columns, conditions }) = self.projection(view)? else {
            let verb = operation.sql();
            return Err(error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot {} view \"{}\"",
                verb.to_lowercase(),
                view.name
            )
            .with_detail(
                "Only views that select rows of one table or view are automatically updatable.",
            )
            .with_hint(format!("Provide an INSTEAD OF {verb} trigger.")));
        };
        let cascades = is_checked || view.check_option == Some(CheckOption::Cascaded);
        let reader = (!view.is_invoker).then(|| schema.access.owner_of(id));
        let mut target = self
            .nested(|binder| binder.target_beneath((base, is_only, reader), operation, cascades))?;
        let beneath = std::mem::take(&mut target.exposed);
        let lowered = |expr: Expr| match schema.views.contains_key(&base) {
            true => expr.with_columns(|column| beneath[column].value.expr.clone()),
            false => expr,
        };
        for (position, (column, value)) in view.columns.iter().zip(columns).enumerate() {
            let value = Typed::new(lowered(value), column.ty);
            let name = Name::new(Some(&view.name), &column.name, value);
            target.exposed.push(name.in_relation(id, position));
        }
        let conditions = Vec::from_iter(conditions.into_iter().map(lowered));
        if (is_checked || view.check_option.is_some()) && operation != Operation::Delete {
            target.checks.extend(conditions.iter().map(|it| (view.name.clone(), it.clone())));
        }
        target.conditions.push((conditions, self.is_barrier(view)));
        target.relations.insert(0, id);
        Ok(target)
    }

    pub fn is_simple(&mut self, view: &View) -> Result<bool> {
        Ok(self.projection(view)?.is_some())
    }

    /// `None` unless each of the view's rows stands for one row of one relation.
    fn projection(&mut self, view: &View) -> Result<Option<Projection>> {
        self.in_view(view, |binder, root| match root {
            Node::SelectStmt(select) => Ok(binder.in_level(|binder| binder.project(select))?.0),
            _ => Ok(None),
        })
    }

    fn project(&mut self, select: &SelectStmt) -> Result<Option<Projection>> {
        let is_plain = select.op == SetOperation::SETOP_NONE
            && select.with_clause().is_none()
            && select.distinct_clause().is_empty()
            && select.group_clause().is_empty()
            && select.window_clause().is_empty()
            && [select.having_clause(), select.limit_count(), select.limit_offset()]
                .into_iter()
                .all(tree::is_absent);
        let (true, [Node::RangeVar(relation)]) =
            (is_plain, &Vec::from_iter(select.from_clause())[..])
        else {
            return Ok(None);
        };
        self.level().names = self.sources(None, select.from_clause())?.names;
        // What the owner needs of the relation itself depends on the write.
        let Some(&base) = self.reads.last() else { return Ok(None) };
        self.needs.retain(|need| (need.0, need.1.whole()) != (base, Privilege::Select));
        let conditions = self.conditions("WHERE", select.where_clause())?;
        let columns = self.targets(select.target_list())?.into_iter();
        let columns = Vec::from_iter(columns.map(|(_, value)| value.expr));
        let is_by_row =
            !columns.iter().any(|it| has_aggregate(it) || has_window(it) || has_set(it));
        Ok(is_by_row.then_some(Projection { base, is_only: !relation.inh, columns, conditions }))
    }

    /// The rows that an update or a delete can reach.
    pub(super) fn rows_of(&mut self, target: &Target, command: PolicyCommand) -> Result<Plan> {
        let mut rows = match self.database.schema.views.get(&target.id) {
            Some(view) => self.view_rows(view)?.plan,
            None => self.visible_rows(
                (target, target.is_only),
                target.policed,
                command,
                Mode::Exclusive,
            )?,
        };
        let mut pending = Vec::new();
        for (conditions, is_barrier) in &target.conditions {
            pending.extend_from_slice(conditions);
            if *is_barrier {
                rows = rows.filter(std::mem::take(&mut pending)).then(Operator::Barrier(None));
            }
        }
        Ok(rows.filter(pending))
    }

    /// Those of a table, whatever its policies are.
    pub(super) fn all_rows_of(&mut self, table: &Target) -> Result<Plan> {
        self.visible_rows((table, table.is_only), None, PolicyCommand::Select, Mode::Exclusive)
    }

    /// The caller needs these on the relation that it names, and each view's owner on the next.
    pub(super) fn need(&mut self, target: &Target, privileges: &[Privilege]) -> Result<()> {
        let (schema, on) =
            (&self.database.schema, |id| Vec::from_iter(privileges.iter().map(|&it| (id, it))));
        let named = target.relations[0];
        self.needs.extend(privileges.iter().map(|&it| schema.access.at_least(named, it)));
        target.is_read.update(|is_read| is_read || privileges.contains(&Privilege::Select));
        if let Some(table) = target.relations.last().and_then(|id| schema.tables.get(id))
            && privileges.iter().any(|it| matches!(it, Privilege::Insert | Privilege::Update))
        {
            for table in schema.family(table.id).iter().map(|id| &schema.tables[id]) {
                self.database.require_inlined(table)?;
                let checks = table.checks.iter().map(|it| &it.condition);
                table.derivations().chain(checks).for_each(|it| self.need_extensions(it));
            }
        }
        for pair in target.relations.windows(2) {
            let (owner, needs) = (schema.access.owner_of(pair[0]), on(pair[1]));
            match schema.views.get(&pair[0]).is_some_and(|view| view.is_invoker) {
                true => self.needs.extend(needs),
                false => {
                    self.database.rights(owner).require(schema, &needs)?;
                    self.needs.extend(self.database.audited_among(&needs));
                }
            }
        }
        Ok(())
    }
}
