//! Privileges on columns. They are grants like any other, so they are revoked and followed in the same ways.

use serde::{Deserialize, Serialize};

use super::{Access, Grant, Need, Privilege};
use crate::catalog::Oid;

/// Since cluster version 6.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum ColumnUse {
    Select,
    Insert,
    Update,
    References,
}

impl ColumnUse {
    pub const ALL: [ColumnUse; 4] = [Self::Select, Self::Insert, Self::Update, Self::References];

    pub fn of(privilege: Privilege) -> Option<ColumnUse> {
        ColumnUse::ALL.into_iter().find(|it| it.on_table() == privilege)
    }

    pub fn on_table(self) -> Privilege {
        use Privilege::*;
        [Select, Insert, Update, References][self as usize]
    }

    pub fn on(self, position: usize) -> Privilege {
        match position.try_into() {
            Ok(position) => Privilege::OnColumn(self, position),
            Err(_) => self.on_table(),
        }
    }
}

impl Privilege {
    /// The same on a whole table.
    pub fn whole(self) -> Privilege {
        match self {
            Privilege::OnColumn(how, _) | Privilege::OnAnyColumn(how) => how.on_table(),
            other => other,
        }
    }

    /// The position of the column that it is on.
    pub fn column(self) -> Option<usize> {
        match self {
            Privilege::OnColumn(_, position) => Some(position.into()),
            _ => None,
        }
    }
}

impl Access {
    /// Unless a relation has some, statements need their privileges on all of it.
    pub fn has_column_grants(&self, object: Oid) -> bool {
        let first = Grant { object, privilege: ColumnUse::Select.on(0), role: String::new() };
        self.grants.range(first..).next().is_some_and(|it| it.object == object)
    }

    /// What a statement needs for one use of a column, besides [`Access::at_least`].
    pub fn on_column(&self, object: Oid, how: ColumnUse, position: usize) -> Option<Need> {
        self.has_column_grants(object).then(|| (object, how.on(position)))
    }

    /// What a statement needs of a relation besides its needs on the columns that it uses.
    pub fn at_least(&self, object: Oid, privilege: Privilege) -> (Oid, Privilege) {
        let how = ColumnUse::of(privilege).filter(|_| self.has_column_grants(object));
        (object, how.map_or(privilege, Privilege::OnAnyColumn))
    }
}
