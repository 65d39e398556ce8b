//! Chooses each lock of a function with an eye to its other statements.
//!
//! Two transactions that both read a row and then write it deadlock, and one must start again. So a
//! row that will need an exclusive lock gets it at once.
//!
//! Rows are matched by how their keys are written. A wrong match costs speed and nothing else.

use shardline_store::Mode;

use super::{Action, Expr, Intent, KeyPart, Obstacle, Operator, Plan};
use crate::catalog::{Oid, Schema};

/// One statement's use of a row that it names by key.
#[derive(Clone, Debug, PartialEq)]
pub struct Touch {
    pub table: Oid,
    pub key: Vec<Expr>,
    manner: Manner,
}

#[derive(Clone, Debug, PartialEq)]
enum Manner {
    Reads(Vec<usize>),
    AddsTo(Vec<usize>),
    Writes,
}

impl Touch {
    /// What this operator does to one row, if it names one. The input of an update in place is part of it.
    pub fn of(schema: &Schema, plan: &Plan) -> Option<Touch> {
        let (scan, manner) =
            match (&plan.operator, plan.inputs.first().map(|input| &input.operator)) {
                (Operator::Write(write), Some(Operator::Scan(scan)))
                    if write.action == Action::UpdateInPlace =>
                {
                    let added = write.escrow.as_ref().map(|escrow| escrow.columns().collect());
                    (scan, added.map_or(Manner::Writes, Manner::AddsTo))
                }
                (Operator::Scan(scan), _) if scan.mode == Mode::Shared => {
                    (scan, Manner::Reads(scan.wanted_columns().collect()))
                }
                (Operator::Scan(scan), _) => (scan, Manner::Writes),
                _ => return None,
            };
        let table = &schema.tables[&scan.table];
        let key = scan.prefix.iter().map(|(KeyPart::Is(part) | KeyPart::In(part))| part.clone());
        let is_one_row = scan.is_point(table) && !table.is_reference();
        is_one_row.then(|| Touch { table: table.id, key: key.collect(), manner })
    }

    pub fn with_key(&self, key: Vec<Expr>) -> Touch {
        Touch { table: self.table, key, manner: self.manner.clone() }
    }

    /// Whether it reads its row, and a shared lock will do beside all these.
    pub(super) fn is_only_read(&self, touches: &[Touch]) -> bool {
        matches!(self.manner, Manner::Reads(_)) && !touches.iter().any(|it| self.clashes_with(it))
    }

    /// Whether the two together need an exclusive lock.
    fn clashes_with(&self, other: &Touch) -> bool {
        let clashes = match (&self.manner, &other.manner) {
            (Manner::Writes, _) | (_, Manner::Writes) => true,
            (Manner::Reads(read), Manner::AddsTo(added))
            | (Manner::AddsTo(added), Manner::Reads(read)) => {
                read.iter().any(|column| added.contains(column))
            }
            (Manner::Reads(_), Manner::Reads(_)) | (Manner::AddsTo(_), Manner::AddsTo(_)) => false,
        };
        clashes && self.table == other.table && self.key == other.key
    }
}

/// Fits the locks of one statement to the `touches` of all of a function that writes.
pub fn fit_locks(schema: &Schema, plan: &mut Plan, touches: &[Touch]) {
    let touch = Touch::of(schema, plan);
    let clashes =
        touch.as_ref().is_some_and(|own| touches.iter().any(|other| own.clashes_with(other)));
    match &mut plan.operator {
        Operator::Scan(scan) if clashes && scan.mode == Mode::Shared => scan.intent = Intent::Write,
        Operator::Write(write) if clashes && write.escrow.is_some() => {
            write.set_escrow(Err(Obstacle::OtherStatement))
        }
        Operator::Write(_) if clashes => {}
        _ => plan.inputs.iter_mut().for_each(|input| fit_locks(schema, input, touches)),
    }
}
