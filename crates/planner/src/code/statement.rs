//! Compiles the plans that give at most one row: a list of values, or one key's read, update or insert.

use std::rc::Rc;

use super::builder::Builder;
use super::{Code, Instruction, Label, Lookup, Operand, Registers, write};
use crate::access::Need;
use crate::cache::{Database, Relation};
use crate::plan::{
    Action, Expr, KeyPart, Op, Operator, Plan, Route, RowPlan, Scan, Slot, Slots, Wait, Write,
};

/// What is wanted of a plan.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    Row { looks_further: bool },
    Count { is_needed: bool },
}

/// Where a plan's one row comes from.
enum Source<'p> {
    Values(&'p [Expr]),
    Read(Rc<Relation>, &'p Scan),
    Update(Rc<RowPlan>, &'p Write, &'p Scan),
    Insert(Rc<RowPlan>, &'p [Expr]),
    Upsert(Rc<RowPlan>, &'p Write, &'p [Expr]),
}

struct Point<'p> {
    route: Option<&'p Expr>,
    source: Source<'p>,
    /// Projections and filters, the outermost first.
    stages: Vec<&'p Operator>,
}

impl<'p> Point<'p> {
    fn recognize(database: &Database, mut plan: &'p Plan) -> Option<Point<'p>> {
        let (mut route, mut stages) = (None, Vec::new());
        if let Operator::Gather(gather) = &plan.operator {
            let (Route::One(value), None) = (&gather.route, &gather.top) else { return None };
            (route, plan) = (Some(value), &plan.inputs[0]);
        }
        while let Operator::Project(exprs) | Operator::Filter(exprs) = &plan.operator
            && !exprs.iter().any(Expr::waits)
        {
            stages.push(&plan.operator);
            plan = &plan.inputs[0];
        }
        let source = match (&plan.operator, &plan.inputs[..]) {
            (Operator::Scan(scan), _) => {
                let relation = database.relation(scan.table).ok()?;
                let is_for_catalog = relation.table.is_reference() && scan.locks_explicitly();
                (scan.wait == Wait::Block && scan.is_point(&relation.table) && !is_for_catalog)
                    .then_some(Source::Read(relation, scan))?
            }
            (Operator::Write(write), [input]) => Source::of_write(database, write, input)?,
            _ => {
                // A block must note a read of the system catalogs as a whole.
                let is_subquery = |it: &Expr| matches!(it, Expr::Apply(Op::Subquery(_), _));
                let row = plan.as_row()?;
                (!row.iter().any(|it| it.contains(&is_subquery))).then_some(Source::Values(row))?
            }
        };
        Some(Point { route, source, stages })
    }
}

impl<'p> Source<'p> {
    fn of_write(database: &Database, write: &'p Write, input: &'p Plan) -> Option<Source<'p>> {
        let plan = database.row_plan_of(write).ok().filter(|it| it.may_compile(write))?;
        match (&write.action, &input.operator) {
            (Action::UpdateInPlace, Operator::Scan(scan))
                if scan.is_point(&plan.relation.table) =>
            {
                Some(Source::Update(plan, write, scan))
            }
            (Action::Insert, _) => Some(Source::Insert(plan, input.as_row()?)),
            _ => {
                let values = input.as_row().filter(|it| write::may_upsert(&plan, write, it))?;
                Some(Source::Upsert(plan, write, values))
            }
        }
    }

    /// Whether a read-only transaction must refuse it.
    fn locks(&self) -> bool {
        match self {
            Source::Values(_) => false,
            Source::Read(_, scan) => scan.locks_explicitly(),
            Source::Update(..) | Source::Insert(..) | Source::Upsert(..) => true,
        }
    }
}

impl Code {
    /// `None` if all of it is for the general operators.
    pub fn of_statement(
        database: &Database,
        plan: &Plan,
        needs: &[Need],
        free_slot: Slot,
        returns_rows: bool,
    ) -> Option<Code> {
        let point = Point::recognize(database, plan)?;
        let mut builder = Builder::new(database, free_slot.0);
        builder.begin_statement(needs);
        builder.add_certain_needs(needs).then_some(())?;
        let wanted = match returns_rows {
            true => Wanted::Row { looks_further: true },
            false => Wanted::Count { is_needed: true },
        };
        let row = builder.point_or_general(0, plan.width, Some(point), wanted);
        builder.emit(Instruction::Finish(row));
        Some(builder.finish())
    }

    /// For the input of a `Gather`.
    pub fn of_piece(database: &Database, plan: &Plan, needs: &[Need]) -> Option<Code> {
        Point::recognize(database, plan)?;
        let free_slot = Slots::after(&mut plan.clone()).take();
        Code::of_statement(database, plan, needs, free_slot, true)
    }
}

impl Builder<'_> {
    /// Leaves the machine with a count. If that is not 0, the registers hold the first row.
    pub fn plan(&mut self, fragment: u32, plan: &Plan, wanted: Wanted) -> Registers {
        self.point_or_general(fragment, plan.width, Point::recognize(self.database, plan), wanted)
    }

    fn point_or_general(
        &mut self,
        fragment: u32,
        width: usize,
        point: Option<Point>,
        wanted: Wanted,
    ) -> Registers {
        let first = self.temporaries(if let Wanted::Row { .. } = wanted { width } else { 0 });
        let (otherwise, end) = (self.label(), self.label());
        let routed_insert = match &point {
            Some(Point { route: Some(_), source: Source::Insert(plan, exprs), stages })
                if matches!(wanted, Wanted::Count { .. })
                    && stages.iter().all(|it| it.exprs().is_empty()) =>
            {
                Some((plan.clone(), *exprs))
            }
            _ => None,
        };
        if let Some(point) = point {
            let is_list = matches!(point.source, Source::Values(_)) && point.stages.is_empty();
            if !is_list || point.route.is_some() {
                let route = point.route.map(|value| self.value(value, &[]));
                self.emit(Instruction::Enter { route, locks: point.source.locks(), otherwise });
            }
            let row = self.point(point, wanted, [end, otherwise]);
            for (from, to) in row.into_iter().zip(first.iter()) {
                self.emit(Instruction::Move { from, to });
            }
            self.emit(Instruction::Found(end));
        }
        self.place(otherwise);
        if let Some((plan, exprs)) = routed_insert {
            self.defer_insert(fragment, &plan, exprs, end);
        }
        self.emit(match wanted {
            Wanted::Row { looks_further } => Instruction::Query { fragment, first, looks_further },
            Wanted::Count { is_needed } => {
                Instruction::Perform { fragment, is_count_needed: is_needed }
            }
        });
        self.place(end);
        first
    }

    fn point(
        &mut self,
        point: Point,
        wanted: Wanted,
        exits @ [absent, _]: [Label; 2],
    ) -> Vec<Operand> {
        let mut row = match point.source {
            Source::Values([Expr::Apply(Op::Routine(function), arguments)])
                if point.stages.is_empty() && matches!(wanted, Wanted::Count { .. }) =>
            {
                self.call(*function, arguments, &[], None);
                Vec::new()
            }
            Source::Values(exprs) => self.values(exprs, &[]),
            Source::Read(relation, scan) => self.read(relation, scan, absent),
            Source::Update(plan, write, scan) => self.update(&plan, write, scan, absent),
            Source::Insert(plan, exprs) => self.insert(&plan, exprs),
            Source::Upsert(plan, write, exprs) => self.upsert(&plan, write, exprs, exits),
        };
        for stage in point.stages.into_iter().rev() {
            match stage {
                Operator::Project(exprs) => row = self.values(exprs, &row),
                _ => stage.exprs().into_iter().for_each(|it| self.unless_true(it, &row, absent)),
            }
        }
        row
    }

    pub(super) fn lookup(
        &mut self,
        relation: Rc<Relation>,
        scan: &Scan,
        absent: Label,
    ) -> Rc<Lookup> {
        for KeyPart::Is(part) | KeyPart::In(part) in &scan.prefix {
            let part = self.value(part, &[]);
            self.emit(Instruction::Key { part, absent });
        }
        let row = self.temporaries(relation.width());
        Lookup::new(relation, scan.clone(), row)
    }

    /// The row that has just been read, if it meets the scan's conditions.
    pub(super) fn decode(&mut self, lookup: &Rc<Lookup>, absent: Label) -> Vec<Operand> {
        self.emit(Instruction::Decode { lookup: lookup.clone(), absent });
        let columns = lookup.row.iter().zip(&lookup.scan.wanted);
        let row = columns.map(|(it, &is_wanted)| if is_wanted { it.into() } else { Operand::NULL });
        let row = Vec::from_iter(row);
        lookup.scan.conditions.iter().for_each(|it| self.unless_true(it, &row, absent));
        row
    }

    fn read(&mut self, relation: Rc<Relation>, scan: &Scan, absent: Label) -> Vec<Operand> {
        if scan.declared_lock().is_some() {
            self.emit(Instruction::KeepLocks(relation.table.space));
        }
        let lookup = self.lookup(relation, scan, absent);
        self.emit(Instruction::Read(lookup.clone()));
        let (row, table) = (self.decode(&lookup, absent), &lookup.relation.table);
        if let Some(mode) = scan.lock_to_declare(table) {
            self.emit(Instruction::DeclareRowLock { space: table.space, mode });
        }
        row
    }
}
