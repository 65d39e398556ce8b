//! `MERGE`. It joins its source with its target once, and chooses a clause for each row. Each
//! clause is then an ordinary write of the rows that chose it.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{MergeStmt, MergeWhenClause, RangeVar};
use pg_raw_parse::raw::CmdType::*;
use pg_raw_parse::raw::MergeMatchKind::*;
use shardline_value::Result;

use super::expression::all_of;
use super::scope::Name;
use super::target::Target;
use super::write::as_target;
use super::{Binder, Rows};
use crate::access::Privilege;
use crate::catalog::{Operation, PolicyCommand};
use crate::plan::{
    Action, Expr, Join, JoinKind, Op, Operator, Plan, Slot, StatementTriggers, Write,
    calls_watch_writes,
};
use crate::{bail, refuse};

impl Binder<'_> {
    pub(super) fn merge(&mut self, merge: &MergeStmt) -> Result<Rows> {
        let (id, clauses) = (self.written_relation(merge.relation())?, merge.merge_when_clauses());
        if self.database.schema.views.contains_key(&id) {
            refuse!("MERGE into a view");
        } else if merge.returning_clause().is_some()
            || clauses.iter().any(|it| it.match_kind == MERGE_WHEN_NOT_MATCHED_BY_SOURCE)
        {
            refuse!("RETURNING or NOT MATCHED BY SOURCE in MERGE");
        }
        let target = self.named_target(merge.relation(), Operation::Update)?;
        self.with(merge.with_clause(), |binder| binder.merge_into(merge, &target))
    }

    fn merge_into(&mut self, merge: &MergeStmt, target: &Target) -> Result<Rows> {
        // A joined row has the target's columns, whether they matched, the source's, and its choice.
        let width = target.columns.len();
        let is_matched = Expr::Apply(Op::IsNull, vec![Expr::Column(width)]).negated();
        let source = self.source(merge.source_relation())?;
        self.level().first_named = None;
        let theirs = Vec::from_iter(source.names.into_iter().map(|name| name.shifted(width + 1)));
        let own =
            target.names(merge.relation().and_then(RangeVar::alias).and_then(|it| it.aliasname()));
        if let Some(name) =
            theirs.iter().find(|it| own.first().is_some_and(|own| own.table == it.table))
        {
            bail!(
                DUPLICATE_ALIAS,
                "name \"{}\" specified more than once",
                name.table.as_deref().unwrap_or_default()
            );
        }
        let both = [own, theirs.clone()].concat();
        // A subquery that takes nothing from the rows runs once, when one first needs it.
        let level = self.level();
        (level.has_rows, level.is_conditional) = (true, true);
        let conditions =
            self.seeing(&both, |binder| binder.conditions("JOIN/ON", merge.join_condition()))?;
        let clauses = Vec::from_iter(merge.merge_when_clauses());
        let (slot, choice) = (self.slots.take(), width + 1 + source.plan.width);
        let (mut cases, mut writes, mut privileges) = (Vec::new(), Vec::new(), Vec::new());
        for (number, clause) in clauses.iter().enumerate() {
            let is_alike = |it: &&MergeWhenClause| it.match_kind == clause.match_kind;
            if clauses[..number]
                .iter()
                .copied()
                .filter(is_alike)
                .any(|it| matches!(it.condition(), Node::None))
            {
                bail!(
                    SYNTAX_ERROR,
                    "unreachable WHEN clause specified after unconditional WHEN clause"
                );
            }
            let (names, test): (&[Name], _) = match clause.match_kind {
                MERGE_WHEN_MATCHED => (&both, is_matched.clone()),
                _ => (&theirs, is_matched.clone().negated()),
            };
            let number = Expr::constant(number as i64);
            let chosen = Plan::leaf(Operator::CommonTable(slot), choice + 1)
                .filter(vec![Expr::equal(Expr::Column(choice), number.clone())]);
            self.seeing(names, |binder| {
                let conditions = binder.conditions("MERGE WHEN conditions", clause.condition())?;
                // `AND` would go on after a NULL, and make the calls that it was to guard.
                let holds =
                    |it| Expr::apply(Op::IsDistinct, vec![it, Expr::constant(true)]).negated();
                let conditions = [test].into_iter().chain(conditions.into_iter().map(holds));
                let (is_chosen, mut number) = (all_of(conditions.collect()), number);
                let action = binder.merge_action(target, clause, chosen)?;
                if let Some((_, write)) = &action {
                    for demand in binder.merge_demands(target, write)?.into_iter().rev() {
                        number = Expr::Apply(Op::Case, vec![demand, number, Expr::NULL]);
                    }
                }
                cases.extend([is_chosen, number]);
                writes.extend(action);
                Ok(())
            })?;
        }
        self.share_assigned_columns(target, &mut writes);
        // As in PostgreSQL, only one that reads its target is under the `SELECT` policies.
        let rows = if self.level().first_named.is_some_and(|column| column < width) {
            self.need(target, &[Privilege::Select])?;
            self.rows_of(target, PolicyCommand::Select)?
        } else {
            self.all_rows_of(target)?
        };
        let rows =
            rows.project((0..width).map(Expr::Column).chain([Expr::constant(true)]).collect());
        let joined = match clauses.iter().all(|clause| clause.match_kind == MERGE_WHEN_MATCHED) {
            true => rows.join(Join::new(JoinKind::Inner, conditions), source.plan),
            false => super::from::right_join(rows, conditions, source.plan),
        };
        cases.push(Expr::NULL);
        let exprs = (0..choice).map(Expr::Column).chain([Expr::Apply(Op::Case, cases)]);
        let mut joined = joined.project(exprs.collect());
        self.fit_write_locks(&mut joined, writes.iter().map(|(_, write)| write));

        let (mut around, mut plan) =
            (StatementTriggers::on(target.id), Plan::leaf(Operator::Values(Vec::new()), 0));
        // New rows come last, since they may take keys that the others give up.
        writes.sort_by_key(|(_, write): &(Plan, Write)| {
            (write.inserts(), write.action != Action::Delete)
        });
        let has_several = writes.len() > 1;
        for (input, write) in writes {
            privileges.push(match write.action {
                Action::Insert => Privilege::Insert,
                Action::Delete => Privilege::Delete,
                _ => Privilege::Update,
            });
            let written =
                self.written(target, input, Write { is_merge: true, ..write }, &mut around)?;
            plan = Plan {
                operator: Operator::Append,
                inputs: vec![plan, written.project(Vec::new())],
                width: 0,
            };
        }
        // Even one that does nothing locks its rows.
        if privileges.is_empty() {
            privileges.push(Privilege::Select);
        }
        self.need(target, &privileges)?;
        let mut plan =
            Plan { operator: Operator::With(slot), inputs: vec![joined, plan], width: 0 };
        if has_several && calls_watch_writes(self.database, &plan) {
            plan = row_by_row(slot, plan.inputs.remove(0), plan.inputs.remove(0));
        }
        Ok(Rows { plan: around.around(plan), columns: Vec::new() })
    }

    /// As in PostgreSQL, a trigger with `UPDATE OF` fires for every updated row if any clause assigns
    /// one of its columns. So each clause sets to themselves the columns that only others assign.
    fn share_assigned_columns(&self, target: &Target, writes: &mut [(Plan, Write)]) {
        let schema = &self.database.schema;
        let triggers = schema.triggers.values().filter(|it| !it.columns.is_empty());
        let mut tables = triggers.filter_map(|it| schema.tables.get(&it.relation));
        if !tables.any(|table| schema.ancestry(table).any(|it| it.id == target.id)) {
            return;
        }
        let assignments = writes.iter().flat_map(|(_, write)| &write.assignments);
        let columns = Vec::from_iter(assignments.map(|(column, _)| *column));
        for (_, write) in writes.iter_mut().filter(|(_, write)| write.action == Action::Update) {
            for &column in &columns {
                if !write.assigns_any(&[column]) {
                    write.assignments.push((column, Expr::Column(column)));
                }
            }
        }
    }

    /// `None` for `DO NOTHING`.
    fn merge_action(
        &mut self,
        target: &Target,
        clause: &MergeWhenClause,
        rows: Plan,
    ) -> Result<Option<(Plan, Write)>> {
        let listed = clause.target_list().iter().filter_map(as_target);
        let (input, action, assignments) = match clause.command_type {
            CMD_UPDATE => (rows, Action::Update, self.assignments(target, listed)?),
            CMD_DELETE => (rows, Action::Delete, Vec::new()),
            CMD_INSERT => {
                let listed = listed
                    .map(|column| self.target_column(target, column))
                    .collect::<Result<_>>()?;
                let mut filler = self.filler(target, listed, clause.override_)?;
                let values = self.list("VALUES", Node::NodeList(clause.values()))?;
                (rows.project(self.fill(&mut filler, values)?), Action::Insert, Vec::new())
            }
            _ => return Ok(None),
        };
        Ok(Some((input, Write::new(target.id, action, assignments))))
    }
}

/// Runs all the clauses for one joined row before the next is worked out.
fn row_by_row(slot: Slot, joined: Plan, mut clauses: Plan) -> Plan {
    clauses.visit_plans_mut(&mut |plan| {
        if plan.operator == Operator::CommonTable(slot) {
            *plan = Plan::unpack(Expr::Apply(Op::Array, vec![Expr::Variable(slot)]), plan.width);
        }
    });
    let row = Expr::Apply(Op::Array, (0..joined.width).map(Expr::Column).collect());
    let join = Join { lateral: vec![(slot, row)], ..Join::new(JoinKind::Inner, Vec::new()) };
    joined.join(join, clauses).project(Vec::new())
}
