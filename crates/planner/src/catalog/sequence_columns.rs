//! Which columns hold a sequence's numbers: its owner, those whose defaults are its numbers, and all that refer to those.

use std::collections::{BTreeMap, BTreeSet};

use shardline_value::Type;

use super::definition::EXPRESSION_PREFIX;
use super::{Object, Oid, Sequence, Table};

/// For every database, whose OID comes first in each key.
#[derive(Default)]
pub(super) struct SequenceColumns {
    types: BTreeMap<(Oid, Object), Type>,
    /// The columns that take their values from a sequence or a column.
    takers: BTreeMap<(Oid, Object), Vec<Object>>,
}

/// Whether a default is a sequence's number, at most cast. One that computes from it may fit any column.
fn is_bare_number(source: &str) -> bool {
    let text = source.trim_start_matches(EXPRESSION_PREFIX).trim();
    let code = String::from_iter(text.split('\'').step_by(2)).to_ascii_lowercase();
    let call = code.trim_start_matches(['(', ' ']).trim_start_matches("pg_catalog.");
    (call.starts_with("nextval") || call.starts_with("currval"))
        && call.chars().all(|it| it.is_alphanumeric() || " ():_".contains(it))
}

impl SequenceColumns {
    pub fn add(&mut self, database: Oid, table: &Table) {
        let mut takes = |position, from| {
            let takers = self.takers.entry((database, from)).or_default();
            takers.push(Object::Column(table.id, position));
        };
        for (position, column) in table.visible_columns() {
            let id = Object::Column(table.id, position);
            self.types.insert((database, id), column.ty.without_domain());
            column
                .default
                .iter()
                .filter(|it| is_bare_number(&it.source))
                .flat_map(|it| &it.dependencies)
                .for_each(|&on| takes(position, on));
        }
        for key in &table.foreign_keys {
            for (&position, &parent) in key.columns.iter().zip(&key.parent_columns) {
                takes(position, Object::Column(key.parent, parent));
            }
        }
    }

    /// The narrowest of their types below `bigint`, or else the owner's.
    pub fn narrowest(&self, database: Oid, sequence: &Sequence) -> Option<Type> {
        let owner = sequence.owner.map(|(table, position)| Object::Column(table, position));
        let (mut seen, mut next) = (BTreeSet::new(), vec![Object::Whole(sequence.id)]);
        next.extend(owner);
        while let Some(holder) = next.pop() {
            if seen.insert(holder) {
                next.extend(self.takers.get(&(database, holder)).into_iter().flatten());
            }
        }
        let type_of = |column: Object| self.types.get(&(database, column)).copied();
        let is_held_in = |ty: &Type| seen.iter().any(|&it| type_of(it) == Some(*ty));
        [Type::INT2, Type::INT4].into_iter().find(is_held_in).or_else(|| type_of(owner?))
    }
}
