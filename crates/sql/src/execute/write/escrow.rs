//! Works under escrow locks: turns a plan's sums and limits into claims on one row.
//!
//! Escrow only ever says yes. If anything is out of the ordinary, or a claim is refused, the caller
//! takes an exclusive lock and goes by the exact value; so every error and every zero comes from that.

mod premises;

use shardline_transaction::{Claim, CommandId, Mode, RowHandle};
use shardline_value::{Kind, Type, Value};
use smallvec::SmallVec;

use crate::cache::Relation;
use crate::execute::{Flow, Frame, Run, nulls};
use crate::plan::{Comparison, Escrow, Expr, Limit, RowPlan, Scan, Step, Sum};

/// Counters and amounts stay within this, so that sums of many of them fit in 128 bits.
const LARGEST_COUNT: i128 = 10_i128.pow(30);

type Claims = SmallVec<[Claim; 2]>;

/// What came of trying an escrow lock.
pub enum Tried {
    Done,
    Absent,
    Refused,
}

impl Run {
    /// Makes an update's additions. The first columns of `row` get the `wanted` ones of the stored row.
    pub(super) async fn add_in_escrow(
        &self,
        frame: &Frame<'_>,
        plan: &RowPlan,
        (escrow, guards): (&Escrow, &[Expr]),
        key: &[u8],
        wanted: impl Fn(usize) -> bool,
        row: &mut [Value],
    ) -> Flow<Tried> {
        let (relation, space) = (&plan.relation, plan.relation.table.space);
        let Some((stored, lock)) = self.get_to_change(space, key, Mode::Escrow).await? else {
            return Ok(Tried::Absent);
        };
        relation.decode(key, &stored, wanted, row);
        let is_done = self.claim(frame, plan, (escrow, guards), (key, &lock), row)?;
        Ok(if is_done { Tried::Done } else { Tried::Refused })
    }

    /// The same for a row that has been read under an escrow lock. False if it needs an exclusive one.
    pub(crate) fn claim(
        &self,
        frame: &Frame<'_>,
        plan: &RowPlan,
        (escrow, guards): (&Escrow, &[Expr]),
        (key, lock): (&[u8], &RowHandle),
        row: &[Value],
    ) -> Flow<bool> {
        let space = plan.relation.table.space;
        Ok(match self.claims_of(frame, &plan.relation, (escrow, guards), row) {
            // Adding 0 records no write, which a cursor that has locked the row must see.
            Some(claims)
                if claims.iter().all(|it| it.delta == 0)
                    && self.txn.command() != CommandId::default()
                    && self.txn.is_exclusive(space, key) =>
            {
                false
            }
            Some(claims) => self.add_to_row(plan, (key, lock), &claims)?,
            None => false,
        })
    }

    /// None if escrow will not do.
    #[inline(always)]
    fn claims_of(
        &self,
        frame: &Frame<'_>,
        relation: &Relation,
        (escrow, guards): (&Escrow, &[Expr]),
        row: &[Value],
    ) -> Option<Claims> {
        for column in escrow.columns() {
            if !relation.escrowed.borrow().contains(&column) {
                relation.escrowed.borrow_mut().push(column);
            }
        }
        Claimant { frame, relation, row }.claims(escrow, guards)
    }

    /// Reads a row without holding up those that add to its other columns.
    pub(crate) async fn read_pinning(
        &self,
        frame: &Frame<'_>,
        relation: &Relation,
        scan: &Scan,
        key: &[u8],
    ) -> Flow<Option<shardline_transaction::Row>> {
        let space = relation.table.space;
        let Some(stored) = self.get(space, key, Mode::KeyShare).await? else { return Ok(None) };
        let counters = scan.wanted_columns().filter(|&column| relation.is_counter(column));
        let mut row = nulls(relation.width());
        relation.decode(key, &stored, |it| scan.wanted[it] && relation.is_counter(it), &mut row);
        match (Claimant { frame, relation, row: &row }).pinning(Claims::new(), counters) {
            Some(pins) if pins.is_empty() || self.txn.claim(space, key, &pins) => Ok(Some(stored)),
            _ => Ok(self.get(space, key, Mode::Shared).await?),
        }
    }
}

/// Works out what must be claimed of a row. `None` anywhere means that escrow will not do.
struct Claimant<'a> {
    frame: &'a Frame<'a>,
    relation: &'a Relation,
    row: &'a [Value],
}

/// `sign * counter + offset`, for the values of the counter in `min..=max`.
struct Line {
    sign: i128,
    offset: i128,
    min: i128,
    max: i128,
}

impl Line {
    /// Keeps the values of the counter for which the line lies in `low..=high`.
    #[inline(always)]
    fn confine(&mut self, low: i128, high: i128) {
        let (low, high) = (low - self.offset, high - self.offset);
        let (from, to) = if self.sign > 0 { (low, high) } else { (-high, -low) };
        (self.min, self.max) = (self.min.max(from), self.max.min(to));
    }
}

impl Claimant<'_> {
    fn claims(&self, escrow: &Escrow, guards: &[Expr]) -> Option<Claims> {
        // The guards that involve no changed counter are settled here. The others have their limits too.
        self.frame.holds(guards, self.row).ok()?.then_some(())?;
        let mut claims = Claims::new();
        for sum in &escrow.additions {
            let Line { offset: delta, min, max, .. } = self.line(sum)?;
            let mut claim = Claim {
                column: self.position(sum.column)?,
                delta,
                min: min + delta,
                max: max + delta,
            };
            for limit in escrow.limits.iter().filter(|limit| limit.sum.column == sum.column) {
                let (Line { min, max, .. }, shift) =
                    (self.allowed(limit)?, if limit.is_guard { delta } else { 0 });
                (claim.min, claim.max) = (claim.min.max(min + shift), claim.max.min(max + shift));
            }
            claims.push(claim);
        }
        for premise in &escrow.premises {
            (self.hold(premise, &mut claims)? != Some(false)).then_some(())?;
        }
        self.pinning(claims, escrow.pinned.iter().copied())
    }

    fn pinning(&self, mut claims: Claims, counters: impl Iterator<Item = usize>) -> Option<Claims> {
        // No claim can change a NULL.
        for column in counters.filter(|&column| !self.row[column].is_null()) {
            let value = self.units(&self.row[column], column)?;
            claims.push(Claim { column: self.position(column)?, delta: 0, min: value, max: value });
        }
        Some(claims)
    }

    /// A sum, for the values of its counter at which no step leaves the counter's own type.
    fn line(&self, sum: &Sum) -> Option<Line> {
        let (min, max) = range_of(self.relation.table.columns[sum.column].ty);
        self.units(&self.row[sum.column], sum.column)?;
        let mut line = Line { sign: 1, offset: 0, min, max };
        for (step, amount) in &sum.steps {
            let amount = self.amount(amount, sum.column)?;
            match step {
                Step::Add => line.offset += amount,
                Step::Subtract => line.offset -= amount,
                Step::SubtractFrom => (line.sign, line.offset) = (-line.sign, amount - line.offset),
            }
            line.confine(min, max);
        }
        Some(line)
    }

    fn allowed(&self, limit: &Limit) -> Option<Line> {
        let (mut line, bound) =
            (self.line(&limit.sum)?, self.amount(&limit.bound, limit.sum.column)?);
        match limit.comparison {
            Comparison::Less => line.confine(-LARGEST_COUNT, bound - 1),
            Comparison::LessOrEqual => line.confine(-LARGEST_COUNT, bound),
            Comparison::Equal => line.confine(bound, bound),
            Comparison::GreaterOrEqual => line.confine(bound, LARGEST_COUNT),
            Comparison::Greater => line.confine(bound + 1, LARGEST_COUNT),
            Comparison::NotEqual => return None,
        }
        Some(line)
    }

    #[inline(always)]
    fn amount(&self, expr: &Expr, column: usize) -> Option<i128> {
        match expr {
            Expr::Constant(value) => self.units(value, column),
            Expr::Variable(slot) => self.units(self.frame.registers().get(slot.0)?, column),
            _ => self.units(&self.frame.eval(expr, self.row).ok()?, column),
        }
    }

    /// A value in the units that a counter is stored in, if adding it would keep those units.
    #[inline(always)]
    fn units(&self, value: &Value, column: usize) -> Option<i128> {
        match (value, &self.row[column]) {
            (Value::Int(value), Value::Int(_)) => Some(i128::from(*value)),
            _ => self.numeric_units(value, column),
        }
    }

    fn numeric_units(&self, value: &Value, column: usize) -> Option<i128> {
        let units = match (value, &self.row[column]) {
            (Value::Numeric(value), Value::Numeric(counter)) => {
                let limits = self.relation.table.columns[column].ty.numeric_limits();
                let keeps_scale = match limits {
                    Some((_, scale)) => scale == counter.scale(),
                    None => value.scale() <= counter.scale(),
                };
                value.unscaled_at(counter.scale().try_into().ok().filter(|_| keeps_scale)?)?
            }
            _ => return None,
        };
        (units.unsigned_abs() <= LARGEST_COUNT.unsigned_abs()).then_some(units)
    }

    fn position(&self, column: usize) -> Option<u16> {
        self.relation.stored.iter().position(|&stored| stored == column)?.try_into().ok()
    }
}

#[inline(always)]
fn range_of(ty: Type) -> (i128, i128) {
    match ty.kind() {
        Kind::Int2 => (i16::MIN.into(), i16::MAX.into()),
        Kind::Int4 => (i32::MIN.into(), i32::MAX.into()),
        Kind::Int8 => (i64::MIN.into(), i64::MAX.into()),
        _ => {
            let beyond =
                ty.numeric_limits().and_then(|(digits, _)| 10_i128.checked_pow(digits as u32));
            let largest = beyond.unwrap_or(LARGEST_COUNT).min(LARGEST_COUNT) - 1;
            (-largest, largest)
        }
    }
}
