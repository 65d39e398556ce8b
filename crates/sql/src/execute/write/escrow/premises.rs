//! Claims that keep a condition as it is now, whichever of a row's pending additions commit first.

use shardline_transaction::{Claim, Slack, Term};
use shardline_value::Value;
use smallvec::SmallVec;

use super::{Claimant, Claims, LARGEST_COUNT, range_of};
use crate::plan::{Comparison, Expr, Op, summands};

/// Counters, each with whether it is subtracted.
type Signed = SmallVec<[(usize, bool); 4]>;

impl Claimant<'_> {
    /// Gives the value of the condition, which may be NULL.
    pub(super) fn hold(&self, condition: &Expr, claims: &mut Claims) -> Option<Option<bool>> {
        match condition {
            Expr::Apply(op @ (Op::And | Op::Or), parts) => {
                // One part that decides the whole is enough, if those before it cannot fail.
                let decisive = Some(*op == Op::Or);
                let decider = parts.iter().position(|it| self.truth(it) == Some(decisive));
                for (at, part) in parts.iter().enumerate() {
                    match (decider, part) {
                        (Some(decider), _) if at > decider => break,
                        (Some(decider), Expr::Apply(Op::Compare(_), sides)) if at < decider => {
                            self.difference(sides, claims)?;
                        }
                        _ => _ = self.hold(part, claims)?,
                    }
                }
                if decider.is_some() {
                    return Some(decisive);
                }
            }
            Expr::Apply(Op::Not, negated) => {
                return Some(self.hold(&negated[0], claims)?.map(|it| !it));
            }
            Expr::Apply(Op::Case, parts) => {
                for arm in parts.chunks(2) {
                    if arm.len() == 1 || self.hold(&arm[0], claims)? == Some(true) {
                        return self.hold(arm.last()?, claims);
                    }
                }
            }
            Expr::Apply(Op::IsNull, tested) if tested[0].as_column().is_some() => {}
            Expr::Apply(Op::Compare(comparison), sides) => {
                return self.hold_comparison(*comparison, sides, claims);
            }
            other => self.pin(other, claims)?,
        }
        self.truth(condition)
    }

    fn truth(&self, condition: &Expr) -> Option<Option<bool>> {
        Some(self.frame.eval(condition, self.row).ok()?.as_bool())
    }

    fn hold_comparison(
        &self,
        comparison: Comparison,
        sides: &[Expr],
        claims: &mut Claims,
    ) -> Option<Option<bool>> {
        let (counters, [left, right]) = self.difference(sides, claims)?;
        let truth = comparison.between(&left, &right);
        if counters.is_empty() || truth.is_none() {
            return Some(truth);
        }
        let scale = scale_of(&left).max(scale_of(&right));
        let gap = unscaled(&left, scale)? - unscaled(&right, scale)?;
        // The answer can change only as the gap comes to one of these.
        let answer = |gap: i128| comparison.holds(gap.cmp(&0));
        let turns = || [-1, 0, 1].into_iter().filter(|&it| answer(it) != answer(gap));
        let fall = turns().rfind(|&it| it < gap).map(|it| gap - it - 1);
        let rise = turns().find(|&it| it > gap).map(|it| it - gap - 1);
        let is_busy = |column| self.relation.escrowed.borrow().contains(&column);
        self.confine(&counters, (Slack { fall, rise }, scale), is_busy, claims).map(|()| truth)
    }

    /// The counters in one side less the other, and the values of the sides.
    fn difference(&self, sides: &[Expr], claims: &mut Claims) -> Option<(Signed, [Value; 2])> {
        let mut counters = Signed::new();
        self.list_counters((&sides[0], false), &mut counters, claims)?;
        self.list_counters((&sides[1], true), &mut counters, claims)?;
        let value = |side| self.frame.eval(side, self.row).ok();
        Some((counters, [value(&sides[0])?, value(&sides[1])?]))
    }

    /// Also claims that no step of the sum overflows, and pins the counters that it uses otherwise.
    fn list_counters(
        &self,
        (sum, is_subtracted): (&Expr, bool),
        counters: &mut Signed,
        claims: &mut Claims,
    ) -> Option<()> {
        if let Some(column) = sum.as_column() {
            counters.extend(self.may_change(column).then_some((column, is_subtracted)));
            return Some(());
        }
        let Some(mut operands) = summands(sum) else { return self.pin(sum, claims) };
        let mut own = Signed::new();
        operands.try_for_each(|operand| self.list_counters(operand, &mut own, claims))?;
        // Its type is at least as wide as that of any counter in it.
        let ranges =
            own.iter().map(|&(column, _)| range_of(self.relation.table.columns[column].ty));
        if let Some((min, max)) = ranges.min() {
            let stored = |column: usize| self.row[column].as_int().map_or(0, i128::from);
            let signed = own.iter().map(|it| if it.1 { -stored(it.0) } else { stored(it.0) });
            let value = self.frame.eval(sum, self.row).ok()?;
            // The counters share the range that the other terms leave.
            let others = value.as_int().map_or(0, i128::from) - signed.sum::<i128>();
            let part = (max - others.abs()).div_euclid(own.len() as i128);
            match value {
                // Shares and last agents need the same bounds from each reading of the row.
                Value::Int(_) if own.iter().all(|it| stored(it.0).abs() <= part) => {
                    for &(column, _) in &own {
                        let column = self.position(column)?;
                        add_bounds(claims, Claim { column, delta: 0, min: -part, max: part });
                    }
                }
                Value::Int(value) => {
                    let [fall, rise] = [i128::from(value) - min, max - i128::from(value)].map(Some);
                    (fall.min(rise) >= Some(0)).then_some(())?;
                    self.confine(&own, (Slack { fall, rise }, 0), |_| true, claims)?;
                }
                Value::Numeric(_) | Value::Null => {}
                _ => return None,
            }
        }
        counters.extend(own.into_iter().map(|(column, sign)| (column, sign != is_subtracted)));
        Some(())
    }

    /// The slack is in units of 10 to the minus `scale`.
    fn confine(
        &self,
        counters: &Signed,
        (slack, scale): (Slack, i32),
        is_busy: impl Fn(usize) -> bool,
        claims: &mut Claims,
    ) -> Option<()> {
        let mut terms = SmallVec::<[Term; 4]>::new();
        for &(column, is_subtracted) in counters {
            let stored = &self.row[column];
            let unit = 10_i128.checked_pow((scale - scale_of(stored)).try_into().ok()?)?;
            terms.push(Term {
                column: self.position(column)?,
                value: self.units(stored, column)?,
                weight: if is_subtracted { -unit } else { unit },
                is_busy: counters.len() == 1 || is_busy(column),
            });
        }
        slack.divide(&terms).for_each(|bounds| add_bounds(claims, bounds));
        Some(())
    }

    fn pin(&self, expr: &Expr, claims: &mut Claims) -> Option<()> {
        if let Expr::Constant(_) | Expr::Variable(_) = expr {
            return Some(());
        }
        let counters = expr.columns().into_iter().filter(|&column| self.may_change(column));
        *claims = self.pinning(std::mem::take(claims), counters)?;
        Some(())
    }

    /// The row of an upsert goes on with the values that it would have inserted.
    fn may_change(&self, column: usize) -> bool {
        column < self.relation.width()
            && self.relation.is_counter(column)
            && !self.row[column].is_null()
    }
}

fn add_bounds(claims: &mut Claims, bounds: Claim) {
    match claims.iter_mut().find(|claim| claim.column == bounds.column) {
        Some(claim) => claim.tighten(bounds),
        None => claims.push(bounds),
    }
}

fn scale_of(value: &Value) -> i32 {
    if let Value::Numeric(value) = value { value.scale() } else { 0 }
}

fn unscaled(value: &Value, scale: i32) -> Option<i128> {
    let units = match value {
        Value::Int(value) => {
            i128::from(*value).checked_mul(10_i128.checked_pow(scale.try_into().ok()?)?)?
        }
        Value::Numeric(value) => value.unscaled_at(scale.try_into().ok()?)?,
        _ => return None,
    };
    (units.unsigned_abs() <= LARGEST_COUNT.unsigned_abs()).then_some(units)
}
