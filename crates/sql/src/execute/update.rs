//! Updates one row in place: under an escrow lock if the plan allows and the row's counters do,
//! else under an exclusive one. Escrow only ever says yes; every refusal comes from the exact value.

use shardline_transaction::{Claim, Mode, Row};
use shardline_value::{Kind, Result, Type, Value};
use smallvec::SmallVec;

use super::scan::append_key;
use super::{Flow, Frame, Run, Sink, nulls};
use crate::catalog::Relation;
use crate::plan::{Comparison, Escrow, Expr, Limit, Scan, Term, Write};

/// Counters and amounts stay within this, so that sums of many of them fit in 128 bits.
const LARGEST_COUNT: i128 = 10_i128.pow(30);

type Claims = SmallVec<[Claim; 2]>;

impl Run {
    /// Reads a row without holding up those that add to its other columns. `None` if nobody does,
    /// or if this cannot be done; otherwise what an ordinary read would give.
    pub(super) async fn read_beside_escrow(
        &self,
        frame: &Frame<'_>,
        relation: &Relation,
        scan: &Scan,
        key: &[u8],
    ) -> Flow<Option<Option<Row>>> {
        if relation.escrowed.borrow().iter().any(|&column| scan.wanted[column]) {
            return Ok(None);
        }
        let space = relation.table.space;
        let Some(stored) = self.txn.get(space, key, Mode::Escrow).await? else {
            return Ok(Some(None));
        };
        let row = relation.decode_whole(key, &stored);
        let counters = scan.wanted_columns().filter(|&column| relation.is_counter(column));
        let pins = Claimant { frame, relation, row: &row }.pinning(Claims::new(), counters);
        let is_pinned =
            pins.is_some_and(|pins| pins.is_empty() || self.txn.claim(space, key, &pins));
        Ok(is_pinned.then_some(Some(stored)))
    }
    pub(super) async fn update_in_place(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        scan: &Scan,
        escrow: Option<&Escrow>,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        self.check_writable("UPDATE")?;
        let relation = self.relation(frame, write.table)?;
        let space = relation.table.space;
        let mut bytes = self.take_scratch();
        if !append_key(frame, scan, &mut bytes)? {
            return Ok(true);
        }
        let mut row = nulls(relation.width());
        if let Some(escrow) = escrow {
            note_counters(&relation, escrow);
            let Some(stored) = self.txn.get(space, &bytes, Mode::Escrow).await? else {
                return Ok(true);
            };
            relation.decode(&bytes, &stored, |column| scan.wanted[column], &mut row);
            let claimant = Claimant { frame, relation: &relation, row: &row };
            if claimant.claims(escrow).is_some_and(|claims| self.txn.claim(space, &bytes, &claims))
            {
                return Ok(sink(&row)?);
            }
        }
        let Some(stored) = self.txn.get(space, &bytes, Mode::Exclusive).await? else {
            return Ok(true);
        };
        relation.decode(&bytes, &stored, |column| scan.wanted[column], &mut row);
        if !frame.holds(&scan.conditions, &row)? {
            return Ok(true);
        }
        let is_allowed = assign(frame, &relation, write, &mut row)?;
        let key_length = bytes.len();
        relation.append_changed(&stored, |column| write.assigns_any(&[column]), &row, &mut bytes);
        let (key, updated) = bytes.split_at(key_length);
        if !is_allowed {
            self.check_row(frame, &relation, &relation.decode_whole(key, updated))?;
        }
        self.txn.put(space, key, updated);
        self.scratch.set(bytes);
        Ok(sink(&row)?)
    }
}

/// Changes a row of which only the columns that matter are known. Says whether the constraints on
/// the changed columns hold.
fn assign(frame: &Frame, relation: &Relation, write: &Write, row: &mut [Value]) -> Result<bool> {
    let mut values = SmallVec::<[Value; 4]>::new();
    for (_, value) in &write.assignments {
        values.push(frame.eval(value, row)?);
    }
    let mut is_allowed = true;
    for ((column, _), value) in write.assignments.iter().zip(&mut values) {
        is_allowed &= !(value.is_null() && relation.table.columns[*column].not_null);
        std::mem::swap(&mut row[*column], value);
    }
    let mut checks = relation.checks_concerning(write);
    Ok(is_allowed
        && checks.all(|check| frame.eval(check, row).is_ok_and(|v| v.as_bool() != Some(false))))
}

fn note_counters(relation: &Relation, escrow: &Escrow) {
    let mut known = relation.escrowed.borrow_mut();
    for (column, _) in &escrow.additions {
        if !known.contains(column) {
            known.push(*column);
        }
    }
}

/// Works out what an update must claim of a row. `None` anywhere means that escrow will not do.
struct Claimant<'a> {
    frame: &'a Frame<'a>,
    relation: &'a Relation,
    row: &'a [Value],
}

impl Claimant<'_> {
    fn claims(&self, escrow: &Escrow) -> Option<Claims> {
        self.frame.holds(&escrow.conditions, self.row).ok()?.then_some(())?;
        let mut claims = Claims::new();
        for (column, term) in &escrow.additions {
            let (min, max) = range_of(self.relation.table.columns[*column].ty);
            let delta = self.term(term, *column)?;
            let mut claim = Claim { column: self.position(*column)?, delta, min, max };
            for limit in escrow.limits.iter().filter(|limit| limit.column == *column) {
                let (low, high) = self.allowed(limit, (min, max))?;
                let shift = if limit.is_guard { delta } else { 0 };
                (claim.min, claim.max) = (claim.min.max(low + shift), claim.max.min(high + shift));
            }
            claims.push(claim);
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

    /// The values of its column for which a limit holds, and is computed without overflow.
    fn allowed(&self, limit: &Limit, (min, max): (i128, i128)) -> Option<(i128, i128)> {
        let bound = self.amount(&limit.bound, limit.column)?;
        let offset = limit.offset.as_ref().map_or(Some(0), |term| self.term(term, limit.column))?;
        let (low, high) = match limit.comparison {
            Comparison::Less => (min, bound - 1),
            Comparison::LessOrEqual => (min, bound),
            Comparison::Equal => (bound, bound),
            Comparison::GreaterOrEqual => (bound, max),
            Comparison::Greater => (bound + 1, max),
            Comparison::NotEqual => return None,
        };
        let (low, high) = (low.max(min) - offset, high.min(max) - offset);
        Some(if limit.is_negated { (-high, -low) } else { (low, high) })
    }

    fn term(&self, term: &Term, column: usize) -> Option<i128> {
        self.amount(&term.amount, column)
            .map(|amount| if term.is_negated { -amount } else { amount })
    }

    fn amount(&self, expr: &Expr, column: usize) -> Option<i128> {
        self.units(&self.frame.eval(expr, self.row).ok()?, column)
    }

    /// A value in the units that a counter is stored in, if adding it would keep those units.
    fn units(&self, value: &Value, column: usize) -> Option<i128> {
        let units = match (value, &self.row[column]) {
            (Value::Int(value), Value::Int(_)) => i128::from(*value),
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
