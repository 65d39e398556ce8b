//! Queries: `SELECT`, `VALUES`, and set operations between them.

use pg_raw_parse::nodes::{ResTarget, SelectStmt, SortBy};
use pg_raw_parse::raw::{LimitOption, SetOperation, SortByDir, SortByNulls};
use pg_raw_parse::{ConstValue, Node};
use shardline_value::{Result, Type};

use super::expression::column_name;
use super::grouping::{group, has_aggregate};
use super::grouping_sets::{add_groupings, by_sets};
use super::recheck::may_be_suspended;
use super::scope::Name;
use super::sets::{has_set, is_bare_set};
use super::window::{has_window, rank_by};
use super::{Binder, Rows, Typed};
use crate::catalog::Binding;
use crate::parse::tree;
use crate::plan::{
    Expr, Op, Operator, Order, Plan, SortKey, calls_change_rows, has_volatile_call, only_draws,
    only_reads,
};
use crate::{Column, bail, refuse};

/// As in PostgreSQL, for the select list and for each clause that groups or sorts.
const MOST_ENTRIES: usize = 1664;

/// A select list, or the list of `RETURNING`.
pub type Targets = Vec<(String, Typed)>;

/// The clauses that arrange a query's rows. Their expressions are over the same row as its targets.
struct Arrangement {
    /// The columns of its keys are positions in `exprs`.
    order: Order,
    /// Positions in `exprs`.
    distinct_on: Vec<usize>,
    /// For `WITH TIES`, in place of the order's count. They are over a row's rank.
    tie: Vec<Expr>,
    exprs: Vec<Expr>,
}

impl Binder<'_> {
    /// A target of unknown type takes the type that is `expected` of its column, if one is.
    pub fn query(&mut self, node: Node, expected: &[Type]) -> Result<Rows> {
        let Node::SelectStmt(select) = node else { bail!(SYNTAX_ERROR, "expected a query") };
        if select.into_clause().is_some() {
            bail!(SYNTAX_ERROR, "SELECT ... INTO is not allowed here");
        }
        check_entries(select.group_clause().len())?;
        check_entries(select.sort_clause().len().max(select.distinct_clause().len()))?;
        let is_fetched = std::mem::take(&mut self.is_fetched) && may_be_suspended(select);
        let is_operand = std::mem::take(&mut self.inference.is_operand);
        if is_fetched {
            self.marked_queries = Some(Vec::new());
        }
        self.with(select.with_clause(), |binder| {
            binder.level().has_rows = !select.from_clause().is_empty();
            let mut rows = match select.op {
                SetOperation::SETOP_NONE if select.values_lists().is_empty() => {
                    return binder.select(select, expected, is_fetched, is_operand);
                }
                SetOperation::SETOP_NONE => binder.values(select)?,
                _ => binder.set_operation(select, expected).map(|it| binder.with_domains(it))?,
            };
            let names = rows.columns.iter().map(|column| column.name.clone());
            let targets: Targets = names.zip(rows.outputs()).collect();
            let names = targets.iter().map(|(name, value)| Name::new(None, name, value.clone()));
            binder.level().names = names.collect();
            binder.level().clause = Some("ORDER BY");
            let mut arrangement = binder.arrangement(select, &targets)?;
            binder.limit(select, &targets, &mut arrangement)?;
            let rechecked =
                is_fetched.then(|| binder.mark_for_recheck(select, &mut rows.plan, &[])).flatten();
            Ok(match rechecked {
                Some(marks) => {
                    binder.arrange_and_recheck(rows.plan, (targets, marks), arrangement, Vec::new())
                }
                None => binder.arrange(rows.plan, targets, arrangement, Vec::new()),
            })
        })
    }

    /// Gives the columns of the query that has just been bound their domains, for a relation that is
    /// made of it. An expression has only the type beneath.
    pub fn with_domains(&self, mut rows: Rows) -> Rows {
        self.add_domains(&mut rows.columns);
        rows
    }

    pub(super) fn add_domains(&self, columns: &mut [Column]) {
        for (column, &declared) in columns.iter_mut().zip(&self.declared) {
            if declared.without_domain() == column.ty {
                column.ty = declared;
            }
        }
    }

    fn select(
        &mut self,
        select: &SelectStmt,
        expected: &[Type],
        is_fetched: bool,
        is_operand: bool,
    ) -> Result<Rows> {
        let (source, marks) = self.locked_sources(select)?;
        let mut plan = source.plan;
        self.level().names = source.names;
        let hoisted = self.level().hoisted.len();

        let keys = select.group_clause().len()
            + select.sort_clause().len()
            + select.distinct_clause().len();
        self.level().has_keys = keys > 0;
        self.name_windows(select)?;
        self.level().allows_sets = true;
        // This order of clauses decides the types of parameters.
        let mut targets = self.unsettled_targets(select.target_list())?;
        self.level().allows_sets = false;
        let filter = |binder: &mut Self| binder.conditions("WHERE", select.where_clause());
        plan = plan.filter(self.running_earlier(hoisted, filter)?);
        let having = tree::present(select.having_clause()).map(|node| {
            let condition = self.expression(node)?;
            self.require(condition, Type::BOOL, "HAVING")
        });
        let mut having = having.transpose()?;
        let open = self.settle_targets(&mut targets, expected, is_operand)?;
        self.level().allows_sets = true;
        let has_twin_sets = self.tell_twins_apart(select, &mut targets);
        let mut arrangement = self.arrangement(select, &targets)?;
        self.level().allows_sets = false;
        if !select.locking_clause().is_empty()
            && targets.iter().any(|(_, value)| has_aggregate(&value.expr))
        {
            bail!(FEATURE_NOT_SUPPORTED, "FOR UPDATE is not allowed with aggregate functions");
        }
        if select.from_clause().is_empty() && targets.is_empty() && !select.target_list().is_empty()
        {
            bail!(SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
        }

        let (mut keys, mut sets) = self.group_keys(select, &targets)?;
        self.distinct_on(select, &targets, &mut arrangement)?;
        if has_twin_sets {
            share_keyed_sets(&mut targets, &mut arrangement.exprs, &keys)?;
        }
        self.limit(select, &targets, &mut arrangement)?;
        self.settle_windows()?;
        self.inference.open_columns = open;
        let is_grouped = !select.group_clause().is_empty() || having.is_some();
        // A key that repeats a target is that target, and must not become a second volatile call.
        let repeats = Vec::from_iter(arrangement.exprs.iter_mut().map(|key| {
            let is_it = |(_, it): &(String, Typed)| it.expr == *key;
            let target = ((has_aggregate(key) || has_window(key)) && key.is_volatile())
                .then(|| targets.iter().position(is_it))??;
            *key = Expr::NULL;
            Some(target)
        }));
        let exprs = targets.iter_mut().map(|(_, value)| &mut value.expr);
        let exprs: Vec<&mut Expr> =
            exprs.chain(&mut arrangement.exprs).chain(&mut having).collect();
        let is_aggregated = exprs.iter().any(|expr| has_aggregate(expr));
        if is_aggregated && self.level().is_recursive_term {
            bail!(
                INVALID_RECURSION,
                "aggregate functions are not allowed in a recursive query's recursive term"
            );
        }
        let is_combined = is_grouped || is_aggregated || !select.distinct_clause().is_empty();
        if !marks.is_empty() && (is_combined || exprs.iter().any(|expr| has_window(expr))) {
            refuse!("SKIP LOCKED over rows that are grouped or combined");
        }
        let is_one_for_one = !is_combined && !exprs.iter().any(|it| has_set(it));
        let rechecked = (is_fetched && is_one_for_one)
            .then(|| self.mark_for_recheck(select, &mut plan, &exprs))
            .flatten();
        if is_grouped || is_aggregated {
            let count = keys.len();
            let mut all: Vec<&mut Expr> = keys.iter_mut().chain(exprs).collect();
            plan = self.expand_sets(plan, &mut all, count);
            let mut keys = all.drain(..count).map(|key| key.clone()).collect();
            if let [only] = &mut sets[..] {
                self.add_determined(&mut keys, &all);
                only.extend(count..keys.len());
                all.iter_mut().try_for_each(|it| self.give_twins_a_row(it, &keys))?;
            }
            add_groupings(&mut keys, &all);
            plan = group(plan, keys.clone(), all, &self.level().names)?;
            if sets.len() > 1 || sets[0].len() < keys.len() {
                plan = by_sets(self.database, plan, &keys, &sets)?;
            }
        }
        let repeat = |keys: &mut [Expr], targets: &Targets| {
            for (key, target) in keys.iter_mut().zip(&repeats) {
                target.inspect(|&target| *key = targets[target].1.expr.clone());
            }
        };
        repeat(&mut arrangement.exprs, &targets);
        plan = plan.filter(having.map(|it| self.factored(it).into_conjuncts()).unwrap_or_default());
        let pinned = self.outputs_to_pin(&targets, &arrangement);
        let exprs = targets.iter_mut().map(|(_, value)| &mut value.expr);
        let own_keys = arrangement.exprs.iter_mut().zip(&repeats).filter(|it| it.1.is_none());
        plan = self.compute_windows(plan, exprs.chain(own_keys.map(|it| it.0)));
        repeat(&mut arrangement.exprs, &targets);

        self.check_calls_beside_sets(&targets)?;
        self.hoist_beside_sets(&mut targets, &mut arrangement.exprs);
        let is_distinct = select.distinct_clause().first().is_some_and(tree::is_absent);
        // As in PostgreSQL, sets are expanded after the sort, unless it or `DISTINCT` needs them.
        if is_distinct || arrangement.order.keys.is_empty() || arrangement.exprs.iter().any(has_set)
        {
            // The keys of `DISTINCT` are among its targets.
            let target = |key: &Expr| targets.iter().position(|(_, it)| it.expr == *key);
            let keyed: Option<Vec<_>> = arrangement.exprs.iter().map(target).collect();
            let exprs = targets.iter_mut().map(|(_, value)| &mut value.expr);
            if let Some(keyed) = keyed.filter(|it| is_distinct || it.is_empty()) {
                plan = self.expand_targets(
                    plan,
                    &mut Vec::from_iter(exprs),
                    arrangement.order.is_limited(),
                );
                arrangement.exprs =
                    keyed.into_iter().map(|at| targets[at].1.expr.clone()).collect();
            } else {
                let mut exprs: Vec<_> = exprs.chain(&mut arrangement.exprs).collect();
                let count = exprs.len();
                plan = self.expand_sets(plan, &mut exprs, count);
            }
        }
        if is_distinct {
            plan = distinct(plan, &mut targets, &mut arrangement)?;
        }
        let Some(rechecked) = rechecked else {
            let rows = self.arrange(plan, targets, arrangement, marks);
            return Ok(Rows { plan: self.pin_outputs(rows.plan, &pinned), ..rows });
        };
        Ok(self.arrange_and_recheck(plan, (targets, rechecked), arrangement, marks))
    }

    fn arrange_and_recheck(
        &mut self,
        plan: Plan,
        (mut targets, rechecked): (Targets, Expr),
        arrangement: Arrangement,
        marks: Vec<usize>,
    ) -> Rows {
        targets.push((String::new(), Typed::new(rechecked, Type::TEXT)));
        let Rows { plan, mut columns } = self.arrange(plan, targets, arrangement, marks);
        columns.pop();
        self.declared.pop();
        Rows { plan: self.recheck(plan), columns }
    }

    /// Equal expressions are later taken for one. This marks those volatile targets that PostgreSQL
    /// calls separately all the same, and says whether any is a set.
    fn tell_twins_apart(&mut self, select: &SelectStmt, targets: &mut Targets) -> bool {
        let position = |node| target_position(node, targets);
        let keys = select.sort_clause().iter().map(|item| item.node());
        let sorted = Vec::from_iter(keys.chain(select.distinct_clause()).filter_map(position));
        let grouped = Vec::from_iter(select.group_clause().iter().filter_map(position));
        // If any set is within an expression, PostgreSQL too calls equal sets once.
        let are_bare =
            !targets.iter().any(|(_, it)| is_wrapped_set(&it.expr)) && !self.level().has_cast_set;
        let is_never_shared = |it: &Expr| {
            matches!(it, Expr::Apply(Op::Aggregate(_) | Op::Window(_) | Op::Subquery(_), _))
        };
        let mut has_sets = false;
        for at in 1..targets.len() {
            let (earlier, rest) = targets.split_at_mut(at);
            let expr = &mut rest[0].1.expr;
            if !expr.is_volatile()
                || earlier.iter().all(|(_, it)| it.expr != *expr)
                || self.has_only_stable_calls(expr)
            {
                continue;
            }
            let is_twin = |&key: &usize| key < at && earlier[key].1.expr == *expr;
            let named = if grouped.contains(&at) { &grouped } else { &sorted };
            let are_two_keys = named.contains(&at) && named.iter().any(is_twin);
            let slot = self.slots.take();
            let mark = |it: &mut Expr| *it = Expr::Apply(Op::Assign(slot), vec![it.clone()]);
            if has_set(expr) && grouped.contains(&at) && !are_two_keys {
                // The grouping expands it, for both.
                continue;
            } else if are_bare && has_set(expr) {
                has_sets = true;
                expr.visit_mut(&mut |part| {
                    if let Expr::Apply(Op::Set(_), arguments) = part {
                        mark(&mut arguments[0]);
                    }
                });
            } else if are_two_keys || expr.contains(&is_never_shared) {
                mark(expr);
            }
        }
        has_sets
    }

    /// Whether one evaluation is as good as two.
    pub(super) fn has_only_stable_calls(&self, expr: &Expr) -> bool {
        let (database, plan) = (self.database, Plan::row(vec![expr.clone()]));
        !has_volatile_call(database, &plan)
            && !only_draws(database, &plan)
            && !calls_change_rows(database, &plan)
    }

    /// Binds a key of a sort or a grouping.
    fn key(&mut self, node: Node) -> Result<Expr> {
        self.level().is_subquery_a_key = matches!(node, Node::SubLink(_));
        let key = self.expression(node)?.expr;
        self.level().is_subquery_a_key = false;
        Ok(key)
    }

    /// A select list with effects is worked out last, so an outer query's conditions could be tested
    /// before it. PostgreSQL does not do that with these of its outputs.
    fn outputs_to_pin(&self, targets: &Targets, arrangement: &Arrangement) -> Vec<usize> {
        let Arrangement { order, distinct_on, tie, exprs: keys } = arrangement;
        let exprs = || targets.iter().map(|(_, value)| &value.expr);
        let has_effects = |it: &Expr| {
            it.is_volatile() && !only_reads(self.database, &Plan::row(vec![it.clone()]))
        };
        if !exprs().any(has_effects) {
            return Vec::new();
        }
        let are_all = order.is_limited() || !tie.is_empty() || exprs().chain(keys).any(has_window);
        let is_key = |it: &Expr| distinct_on.iter().any(|&key| keys[key] == *it);
        let is_pinned =
            |it: &Expr| are_all || has_set(it) || !distinct_on.is_empty() && !is_key(it);
        exprs().zip(0..).filter(|(it, _)| is_pinned(it)).map(|(_, at)| at).collect()
    }

    fn pin_outputs(&mut self, mut plan: Plan, pinned: &[usize]) -> Plan {
        if !pinned.is_empty() && !matches!(plan.operator, Operator::Project(_)) {
            let columns = (0..plan.width).map(Expr::Column).collect();
            plan = plan.then(Operator::Project(columns));
        }
        if let Operator::Project(exprs) = &mut plan.operator {
            pinned.iter().for_each(|&at| exprs[at] = self.pinned(exprs[at].clone()));
        }
        plan
    }

    /// The same value, but no condition on it can be moved beneath the operator that works it out.
    pub(super) fn pinned(&mut self, expr: Expr) -> Expr {
        if expr.is_movable() {
            Expr::Apply(Op::Assign(self.slots.take()), vec![expr])
        } else {
            expr
        }
    }

    pub(super) fn targets<'n>(
        &mut self,
        list: impl IntoIterator<Item = &'n ResTarget>,
    ) -> Result<Targets> {
        let mut targets = self.unsettled_targets(list)?;
        self.settle_targets(&mut targets, &[], false)?;
        Ok(targets)
    }

    /// The same, with no type yet for a parameter or a string that stands alone.
    pub(super) fn unsettled_targets<'n>(
        &mut self,
        list: impl IntoIterator<Item = &'n ResTarget>,
    ) -> Result<Targets> {
        let mut targets = Vec::new();
        for target in list {
            check_entries(targets.len() + 1)?;
            if let Some(columns) = self.star(target.val())? {
                if matches!(target.val(), Node::A_Indirection(_)) && self.is_defining() {
                    let names = columns.iter().map(|(name, _)| name.clone());
                    self.record(target.location, Binding::Fields(names.collect()));
                }
                targets.extend(columns);
                continue;
            }
            let value = self.expression(target.val())?;
            let name = target.name().or_else(|| column_name(target.val())).unwrap_or("?column?");
            targets.push((name.to_string(), value));
        }
        let level = self.level();
        let origin = |value: &Typed| {
            let is_it = |name: &&Name| name.value.expr == value.expr && name.value.ty == value.ty;
            level.names.iter().find(is_it)?.origin
        };
        level.origins = targets.iter().map(|(_, value)| origin(value)).collect();
        Ok(targets)
    }

    /// The values in a list, in which `record.*` stands for several.
    pub(super) fn list(&mut self, clause: &'static str, node: Node) -> Result<Vec<Option<Typed>>> {
        self.values_of(clause, tree::members(node))
    }

    pub(super) fn values_of<'n>(
        &mut self,
        clause: &'static str,
        nodes: impl IntoIterator<Item = Node<'n>>,
    ) -> Result<Vec<Option<Typed>>> {
        let mut values = Vec::new();
        for node in nodes {
            match (node, self.star(node)?) {
                (Node::SetToDefault(_), _) => values.push(None),
                (_, Some(fields)) => {
                    values.extend(fields.into_iter().map(|(_, value)| Some(value)))
                }
                (_, None) => values.push(Some(self.in_clause(clause, node)?)),
            }
        }
        Ok(values)
    }

    fn values(&mut self, select: &SelectStmt) -> Result<Rows> {
        let mut by_column: Vec<Vec<Typed>> = Vec::new();
        for (position, list) in select.values_lists().iter().enumerate() {
            let Some(row) = self.list("VALUES", list)?.into_iter().collect::<Option<Vec<_>>>()
            else {
                bail!(SYNTAX_ERROR, "DEFAULT is not allowed in this context")
            };
            if position == 0 {
                by_column.resize(row.len(), Vec::new());
            } else if row.len() != by_column.len() {
                bail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
            }
            by_column.iter_mut().zip(row).for_each(|(column, value)| column.push(value));
        }
        let mut rows = vec![Vec::new(); select.values_lists().len()];
        let mut columns = Vec::new();
        for values in by_column {
            let (exprs, ty) = self.unify("VALUES", values)?;
            rows.iter_mut().zip(exprs).for_each(|(row, expr)| row.push(expr));
            columns.push(Column { name: format!("column{}", columns.len() + 1), ty });
        }
        Ok(Rows { plan: Plan::leaf(Operator::Values(rows), columns.len()), columns })
    }

    fn set_operation(&mut self, select: &SelectStmt, expected: &[Type]) -> Result<Rows> {
        let (name, operator) = match select.op {
            SetOperation::SETOP_UNION => ("UNION", Operator::Append),
            SetOperation::SETOP_INTERSECT => ("INTERSECT", Operator::Intersect { all: select.all }),
            _ => ("EXCEPT", Operator::Except { all: select.all }),
        };
        if !select.locking_clause().is_empty() {
            bail!(FEATURE_NOT_SUPPORTED, "FOR UPDATE is not allowed with UNION/INTERSECT/EXCEPT");
        }
        let is_difference = select.op == SetOperation::SETOP_EXCEPT;
        let counts_rows = select.all && select.op != SetOperation::SETOP_UNION;
        let mut side = |query: Option<&SelectStmt>, is_barred: bool| {
            let query = query.map_or(Node::None, Node::SelectStmt);
            let place = if is_difference { "EXCEPT" } else { "INTERSECT" };
            self.inference.is_operand = true;
            self.barring_recursion(is_barred.then_some(place), |it| it.query(query, expected)).map(
                |rows| {
                    (rows, std::mem::take(&mut self.inference.open_columns), self.declared.clone())
                },
            )
        };
        let (mut left, open_left, of_left) = side(select.larg(), counts_rows)?;
        let (mut right, open_right, _) = side(select.rarg(), counts_rows || is_difference)?;
        if left.columns.len() != right.columns.len() {
            bail!(SYNTAX_ERROR, "each {name} query must have the same number of columns");
        }
        let columns = left.columns.iter().zip(&right.columns).map(|(left, right)| {
            Ok(Column {
                name: left.name.clone(),
                ty: self.common_type(name, &[left.ty, right.ty])?,
            })
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        self.settle_operand(&mut left, open_left, &columns)?;
        self.settle_operand(&mut right, open_right, &columns)?;
        self.settle_strings(select.larg(), &left, &columns)?;
        self.settle_strings(select.rarg(), &right, &columns)?;
        let inputs = vec![self.retyped(left, &columns)?, self.retyped(right, &columns)?];
        let mut plan = Plan { operator, inputs, width: columns.len() };
        if select.op == SetOperation::SETOP_UNION && !select.all {
            plan = plan.then(Operator::Distinct((0..columns.len()).collect()));
        }
        self.share_domains_with(of_left);
        Ok(Rows { plan, columns })
    }

    /// Settles the strings in a side of a set operation that the other side has given a type, if their
    /// meaning could change: times, labels and names.
    fn settle_strings(
        &mut self,
        side: Option<&SelectStmt>,
        own: &Rows,
        to: &[Column],
    ) -> Result<()> {
        let targets = side.into_iter().flat_map(|side| side.target_list());
        // A star may stand for any number of columns, but for none without a type.
        let untyped = Vec::from_iter(targets.filter_map(|target| match target.val() {
            Node::A_Const(it) if matches!(it.val(), None | Some(ConstValue::String(_))) => Some(it),
            _ => None,
        }));
        let types = own.columns.iter().zip(to).filter(|(own, _)| own.ty == Type::UNKNOWN);
        // A backup has a cast on each that was settled. An earlier release's may not be fit for it.
        if types.clone().count() != untyped.len() || self.database.schema.is_restoring {
            return Ok(());
        }
        for (constant, (_, to)) in untyped.into_iter().zip(types) {
            if to.ty.depends_on_settings() || to.ty.user_oid().is_some() || to.ty.is_oid() {
                let mut literal = self.expression(Node::A_Const(constant))?;
                self.settle_literal(&mut literal, to.ty)?;
            }
        }
        Ok(())
    }

    /// Leaves the last query only those domains which the columns of an earlier one have too.
    pub(super) fn share_domains_with(&mut self, earlier: Vec<Type>) {
        let both = earlier.into_iter().zip(&self.declared);
        self.declared = both.map(|(a, &b)| if a == b { a } else { Type::UNKNOWN }).collect();
    }

    pub(super) fn retyped(&mut self, rows: Rows, columns: &[Column]) -> Result<Plan> {
        let types: Vec<Type> = columns.iter().map(|column| column.ty).collect();
        let exprs = self.cast_all(rows.outputs().collect(), &types)?;
        Ok(rows.plan.project(exprs))
    }

    pub(super) fn group_key(&mut self, node: Node, targets: &Targets) -> Result<Expr> {
        let is_input = bare_name(node).is_some_and(|name| self.has_own_column(name));
        let target = if is_input { None } else { target_meant(node, targets, "GROUP BY")? };
        self.level().allows_sets = true;
        let key = target.map_or_else(|| self.key(node), Ok)?;
        self.level().allows_sets = false;
        if has_aggregate(&key) {
            bail!(GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
        } else if has_window(&key) {
            bail!(WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
        }
        Ok(key)
    }

    fn arrangement(&mut self, select: &SelectStmt, targets: &Targets) -> Result<Arrangement> {
        let mut exprs: Vec<Expr> = Vec::new();
        let mut keys = Vec::new();
        for item in select.sort_clause() {
            let target = target_meant(item.node(), targets, "ORDER BY")?;
            let key = target.map_or_else(|| self.key(item.node()), Ok)?;
            keys.push(sort_key(item, position_in(&mut exprs, key))?);
        }
        let order = Order { keys, count: Expr::NULL, offset: Expr::NULL, is_partial: false };
        Ok(Arrangement { tie: Vec::new(), order, distinct_on: Vec::new(), exprs })
    }

    /// Adds `DISTINCT ON`.
    fn distinct_on(
        &mut self,
        select: &SelectStmt,
        targets: &Targets,
        Arrangement { order: Order { keys, .. }, distinct_on, exprs, .. }: &mut Arrangement,
    ) -> Result<()> {
        self.level().allows_sets = true;
        for node in select.distinct_clause().iter().filter_map(tree::present) {
            let target = target_meant(node, targets, "DISTINCT ON")?;
            distinct_on.push(position_in(exprs, target.map_or_else(|| self.key(node), Ok)?));
        }
        self.level().allows_sets = false;
        let leading = keys.iter().take_while(|key| distinct_on.contains(&key.column)).count();
        let is_led = |&column: &usize| keys[..leading].iter().any(|key| key.column == column);
        if leading < keys.len() && !distinct_on.iter().all(is_led) {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
            );
        }
        Ok(())
    }

    /// Adds `OFFSET` and `LIMIT`.
    fn limit(
        &mut self,
        select: &SelectStmt,
        targets: &Targets,
        Arrangement { order, distinct_on, tie, .. }: &mut Arrangement,
    ) -> Result<()> {
        let offset = self.bound("OFFSET", select.limit_offset())?;
        let mut count = self.bound("LIMIT", select.limit_count())?;
        if select.limit_option == LimitOption::LIMIT_OPTION_WITH_TIES {
            let has_sets = targets.iter().any(|(_, value)| has_set(&value.expr));
            if !distinct_on.is_empty() || has_sets || count.is_volatile() || offset.is_volatile() {
                refuse!("WITH TIES beside DISTINCT ON, sets or a volatile limit");
            }
            *tie = self.within_limit(std::mem::replace(&mut count, Expr::NULL), &offset)?;
        }
        (order.count, order.offset) = (count, offset);
        Ok(())
    }

    /// The conditions on a row's rank under which `WITH TIES` keeps it.
    fn within_limit(&mut self, count: Expr, offset: &Expr) -> Result<Vec<Expr>> {
        let number = |expr| Typed::new(expr, Type::INT8);
        let or = |expr, default: i64| {
            number(Expr::apply(Op::Coalesce, vec![expr, Expr::constant(default)]))
        };
        let count = or(count, i64::MAX);
        let place = self.binary("-", number(Expr::Column(0)), or(offset.clone(), 0))?;
        let is_some = self.binary(">", count.clone(), number(Expr::constant(0)))?;
        Ok(vec![is_some.expr, self.binary("<=", place, count)?.expr])
    }

    fn bound(&mut self, clause: &'static str, node: Node) -> Result<Expr> {
        let Some(node) = tree::present(node) else { return Ok(Expr::NULL) };
        let value = self.in_clause(clause, node)?;
        if !value.expr.columns().is_empty() {
            bail!(INVALID_COLUMN_REFERENCE, "argument of {clause} must not contain variables");
        }
        self.require(value, Type::INT8, clause)
    }
}

fn check_entries(count: usize) -> Result<()> {
    if count > MOST_ENTRIES {
        bail!(TOO_MANY_COLUMNS, "target lists can have at most {MOST_ENTRIES} entries");
    }
    Ok(())
}

pub fn sort_key(item: &SortBy, column: usize) -> Result<SortKey> {
    if item.sortby_dir == SortByDir::SORTBY_USING {
        refuse!("ORDER BY with USING");
    }
    let is_descending = item.sortby_dir == SortByDir::SORTBY_DESC;
    let nulls_first = match item.sortby_nulls {
        SortByNulls::SORTBY_NULLS_DEFAULT => is_descending,
        other => other == SortByNulls::SORTBY_NULLS_FIRST,
    };
    Ok(SortKey { column, is_descending, nulls_first })
}

/// Finds an expression in a list, adding it if need be.
pub fn position_in(exprs: &mut Vec<Expr>, expr: Expr) -> usize {
    exprs.iter().position(|known| *known == expr).unwrap_or_else(|| {
        exprs.push(expr);
        exprs.len() - 1
    })
}

fn bare_name(node: Node<'_>) -> Option<&str> {
    match node {
        Node::ColumnRef(reference) if reference.fields().len() == 1 => {
            reference.fields().first()?.as_str()
        }
        _ => None,
    }
}

/// The first target that a node could name by its number or its name.
pub(super) fn target_position(node: Node, targets: &Targets) -> Option<usize> {
    match tree::constant(node) {
        Some(ConstValue::Integer(number)) => usize::try_from(number - 1).ok(),
        _ => targets.iter().position(|(name, _)| Some(name.as_str()) == bare_name(node)),
    }
}

/// The target that a node names by its number or its name, if it does.
fn target_meant(node: Node, targets: &Targets, clause: &str) -> Result<Option<Expr>> {
    if let Node::A_Const(constant) = node {
        let Some(ConstValue::Integer(number)) = constant.val() else {
            bail!(SYNTAX_ERROR, "non-integer constant in {clause}")
        };
        return match usize::try_from(number - 1).ok().and_then(|position| targets.get(position)) {
            Some((_, value)) => Ok(Some(value.expr.clone())),
            None => {
                bail!(INVALID_COLUMN_REFERENCE, "{clause} position {number} is not in select list")
            }
        };
    }
    let Some(name) = bare_name(node) else { return Ok(None) };
    let mut found =
        targets.iter().filter(|(target, _)| target == name).map(|(_, value)| &value.expr);
    let first = found.next();
    let is_other = |it: &Expr| first.is_some_and(|first| unmarked(it) != unmarked(first));
    if found.any(is_other) {
        bail!(AMBIGUOUS_COLUMN, "{clause} \"{name}\" is ambiguous");
    }
    Ok(first.cloned())
}

fn is_wrapped_set(expr: &Expr) -> bool {
    has_set(expr) && !is_bare_set(expr)
}

/// As it was written, before [`Binder::tell_twins_apart`].
fn unmarked(expr: &Expr) -> Expr {
    let mut expr = expr.clone();
    expr.visit_mut(&mut |part| {
        if let Expr::Apply(Op::Assign(_), value) = part {
            *part = value.remove(0);
        }
    });
    expr
}

/// Makes equal sets one again if one of them is grouped by, or a sort key is an expression over a set.
fn share_keyed_sets(targets: &mut Targets, sorted: &mut [Expr], grouped: &[Expr]) -> Result<()> {
    if grouped.iter().any(is_wrapped_set) {
        refuse!("grouping by an expression over a set, beside two equal calls that return sets,");
    }
    let mut keys = grouped.to_vec();
    keys.extend(sorted.iter().filter(|it| sorted.contains(&unmarked(it))).cloned());
    let are_all = sorted.iter().any(is_wrapped_set);
    let is_grouped = |it: &Expr| !grouped.contains(it) && grouped.contains(&unmarked(it));
    for expr in targets.iter_mut().map(|(_, it)| &mut it.expr).chain(sorted) {
        if has_set(expr) && (are_all && !keys.contains(expr) || is_grouped(expr)) {
            *expr = unmarked(expr);
        }
    }
    Ok(())
}

/// Computes the targets and drops repeated rows. Afterwards everything refers to the result.
fn distinct(plan: Plan, targets: &mut Targets, arrangement: &mut Arrangement) -> Result<Plan> {
    let values = targets.iter_mut().enumerate();
    let exprs = values.map(|(i, (_, value))| std::mem::replace(&mut value.expr, Expr::Column(i)));
    let exprs: Vec<Expr> = exprs.collect();
    for key in &mut arrangement.exprs {
        let Some(position) = exprs.iter().position(|expr| expr == key) else {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
            )
        };
        *key = Expr::Column(position);
    }
    Ok(plan.project(exprs).then(Operator::Distinct((0..targets.len()).collect())))
}

impl Binder<'_> {
    /// Sorts and limits before computing the targets, so that a function in them runs only for the
    /// rows that are returned.
    fn arrange(
        &mut self,
        mut plan: Plan,
        targets: Targets,
        arrangement: Arrangement,
        marks: Vec<usize>,
    ) -> Rows {
        self.declared = targets.iter().map(|(_, value)| value.declared()).collect();
        let Arrangement { mut order, distinct_on, tie, exprs } = arrangement;
        let mut row: Vec<Expr> = (0..plan.width).map(Expr::Column).collect();
        // Calls are made in the order of the select list, not that of the keys.
        for (_, it) in targets.iter().filter(|(_, it)| it.expr.is_volatile()) {
            if exprs.contains(&it.expr) {
                position_in(&mut row, it.expr.clone());
            }
        }
        let positions: Vec<_> = exprs.into_iter().map(|expr| position_in(&mut row, expr)).collect();
        order.keys.iter_mut().for_each(|key| key.column = positions[key.column]);
        let columns =
            targets.iter().map(|(name, value)| Column { name: name.clone(), ty: value.ty });
        let columns = columns.collect();
        let is_subquery = |it: &Expr| matches!(it, Expr::Apply(Op::Subquery(_), _));
        // As in PostgreSQL, a volatile key is not worked out again within a target.
        let shared =
            row.iter().zip(0..).filter(|(it, _)| it.is_volatile() && !it.contains(&is_subquery));
        let shared = Vec::from_iter(shared);
        let outputs = targets.into_iter().map(|(_, mut value)| {
            value.expr.replace_all(&shared);
            row.iter().position(|known| *known == value.expr).map_or(value.expr, Expr::Column)
        });
        let mut outputs: Vec<Expr> = outputs.collect();
        plan = plan.project(row);
        if !tie.is_empty() {
            let mut rank = rank_by(&order.keys);
            plan = self.compute_windows(plan, [&mut rank].into_iter());
            plan =
                plan.filter(tie.into_iter().map(|it| it.with_columns(|_| rank.clone())).collect());
        }
        if !marks.is_empty() {
            let (count, offset) = (Expr::NULL, Expr::NULL);
            let mut first = Order { keys: std::mem::take(&mut order.keys), count, offset, ..order };
            if !outputs.iter().any(has_set) {
                std::mem::swap(&mut first.count, &mut order.count);
                std::mem::swap(&mut first.offset, &mut order.offset);
            }
            plan = self.lock_rows(plan, marks, first);
        }
        let ordered = |plan: Plan, order: Order| match order.keys.is_empty() && !order.is_limited()
        {
            true => plan,
            false => plan.then(Operator::Order(Box::new(order))),
        };
        if !distinct_on.is_empty() || outputs.iter().any(has_set) {
            let (keys, count, offset) = (std::mem::take(&mut order.keys), Expr::NULL, Expr::NULL);
            plan = ordered(plan, Order { keys, count, offset, is_partial: false });
            if !distinct_on.is_empty() {
                let columns = distinct_on.iter().map(|&key| positions[key]).collect();
                plan = plan.then(Operator::Distinct(columns));
            }
            plan = self.expand_targets(plan, &mut Vec::from_iter(&mut outputs), order.is_limited());
        }
        // As in PostgreSQL, functions are called for the rows that `OFFSET` skips too.
        if order.offset != Expr::NULL && outputs.iter().any(Expr::is_volatile) {
            let (keys, count, offset) = (std::mem::take(&mut order.keys), Expr::NULL, Expr::NULL);
            plan = ordered(plan, Order { keys, count, offset, is_partial: false });
            return Rows { plan: ordered(plan.project(outputs), order), columns };
        }
        Rows { plan: ordered(plan, order).project(outputs), columns }
    }
}
