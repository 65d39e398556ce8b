//! The fields of a function's row and record variables, which are read where they lie.

use shardline_value::Value;

use super::{Expr, Op, Operator, Plan, Slot, Slots};

/// How a variable holds a field.
enum Holder<'a> {
    Row(&'a shardline_value::RowType),
    Record { shape: i64 },
}

impl Expr {
    #[inline(always)]
    fn as_field(&self) -> Option<(Slot, Holder<'_>, usize)> {
        let Expr::Apply(op, arguments) = self else { return None };
        match (op, &arguments[..]) {
            (&Op::Field { shape, index }, &[Expr::Variable(slot)]) => {
                Some((slot, Holder::Record { shape }, index))
            }
            (
                Op::Element,
                [Expr::Apply(Op::Fields(of), row), Expr::Constant(Value::Int(number))],
            ) if let [Expr::Variable(slot)] = row[..] => {
                Some((slot, Holder::Row(of), usize::try_from(number - 1).ok()?))
            }
            _ => None,
        }
    }

    pub fn is_field(&self) -> bool {
        self.as_field().is_some()
    }

    /// The value of a field of a variable. `None` if it is none, or if evaluating it may fail.
    #[inline]
    pub fn field_in<'v>(&self, variables: &'v [Value]) -> Option<&'v Value> {
        let (slot, holder, index) = self.as_field()?;
        match (holder, variables.get(slot.0)?) {
            (Holder::Row(of), Value::Record(row)) if row.has_types_of(of) => row.values.get(index),
            (Holder::Row(_), null @ Value::Null) => Some(null),
            (Holder::Record { shape }, Value::Array(record))
                if record.first()?.as_int() == Some(shape) =>
            {
                record.get(index + 1)
            }
            _ => None,
        }
    }
}

impl Plan {
    /// Has a piece take each field from a new variable, so that it is not sent the whole row, with the
    /// names and types of its columns. Returns those variables, each with its field.
    pub(super) fn lift_fields(&mut self, slots: &mut Slots) -> Vec<(Slot, Expr)> {
        let mut sets_variables = self.contains(&|plan| match &plan.operator {
            Operator::Write(write) => !write.triggers.is_empty() || write.leaves.is_some(),
            Operator::Values(_)
            | Operator::Scan(_)
            | Operator::Filter(_)
            | Operator::Project(_) => false,
            _ => true,
        });
        self.visit_exprs(&mut |expr| {
            sets_variables |=
                matches!(expr, Expr::Apply(op, _) if op.waits() || matches!(op, Op::Assign(_)));
        });
        let mut lifted = Vec::<(Slot, Expr)>::new();
        let mut lift = |expr: &Expr| {
            (!sets_variables && expr.is_field()).then(|| {
                let at = lifted.iter().position(|it| it.1 == *expr).unwrap_or(lifted.len());
                shardline_fiber::step(shardline_fiber::ITEM_STEPS * at);
                lifted.extend((at == lifted.len()).then(|| (slots.take(), expr.clone())));
                Expr::Variable(lifted[at].0)
            })
        };
        self.visit_plans_mut(&mut |plan| {
            plan.operator.exprs_mut().into_iter().for_each(|expr| expr.substitute(&mut lift));
            if let Operator::Write(write) = &mut plan.operator
                && let Some(escrow) = &mut write.escrow
            {
                escrow.exprs_mut().for_each(|expr| expr.substitute(&mut lift));
            }
        });
        lifted
    }
}
