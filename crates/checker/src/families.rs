//! Foreign keys and a unique index, whose rows and entries lie on different shards.
//!
//! A **family** is a parent, two children who refer to it and cannot wear the same badge, and a pet
//! for each child, which goes when the child does. Clients race to add and remove these. Each family
//! sees so few **deeds** that the check can try every order of them.

use serde::{Deserialize, Serialize};

use crate::client;
use crate::history::Outcome;
use crate::wire::Connection;

pub const DEEDS_A_FAMILY: i64 = 32;

pub const SCHEMA: [&str; 4] = [
    "CREATE TABLE parents (id bigint PRIMARY KEY, visits bigint NOT NULL)",
    "CREATE TABLE children (id bigint PRIMARY KEY, parent bigint NOT NULL REFERENCES parents, \
     badge bigint NOT NULL UNIQUE)",
    "CREATE INDEX children_by_parent ON children (parent)",
    // With no index, a child's removal must look for its pet on every shard.
    "CREATE TABLE pets (id bigint PRIMARY KEY, child bigint REFERENCES children ON DELETE CASCADE)",
];

/// Children and badges are 0 or 1. A write answers with its row count.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Deed {
    AddParent,
    RemoveParent,
    /// Adds to the parent's row under an escrow lock, which its children's inserts then share.
    VisitParent,
    AddChild {
        child: usize,
        badge: usize,
    },
    ChangeBadge {
        child: usize,
        badge: usize,
    },
    RemoveChild {
        child: usize,
    },
    AddPet {
        child: usize,
    },
    /// Answers with the child who wears it.
    FindBadge {
        badge: usize,
    },
    /// Answers with every member, in alphabetical order.
    Look,
    /// Overwrites the parent's row, beside the locks that its children's inserts have on its key.
    RewriteParent,
    /// Adds a child and then rewrites the parent, in one transaction.
    Adopt {
        child: usize,
        badge: usize,
    },
}

impl Deed {
    pub fn any() -> Deed {
        let (child, badge) = (fastrand::usize(..2), fastrand::usize(..2));
        match fastrand::u32(..24) {
            0..3 => Deed::AddParent,
            3..5 => Deed::RemoveParent,
            5 => Deed::VisitParent,
            6..10 => Deed::AddChild { child, badge },
            10..12 => Deed::ChangeBadge { child, badge },
            12..16 => Deed::RemoveChild { child },
            16..18 => Deed::AddPet { child },
            18 => Deed::FindBadge { badge },
            19..21 => Deed::RewriteParent,
            21..23 => Deed::Adopt { child, badge },
            _ => Deed::Look,
        }
    }

    pub(crate) fn send(self, connection: &mut Connection, family: i64) -> Result<String, Outcome> {
        let in_block = fastrand::u32(..4) == 0;
        let sequel = matches!(self, Deed::Adopt { .. }).then_some(Deed::RewriteParent);
        let parameters = &[family][..];
        let statements =
            Vec::from_iter([self].into_iter().chain(sequel).map(|it| (it.sql(), parameters)));
        let answers = client::transact(connection, in_block, |open| open.pipeline(&statements))?;
        let mut rows = answers.concat();
        rows.sort();
        let is_read = matches!(self, Deed::FindBadge { .. } | Deed::Look);
        Ok(if is_read { rows.join(";") } else { rows.len().to_string() })
    }

    /// The parameter is the family. Offsets keep its keys from falling on the same shards.
    fn sql(self) -> String {
        let id = |child| format!("$1 * 2 + 1000000 + {child}");
        let key = |badge| format!("$1 * 2 + 2000000 + {badge}");
        match self {
            Deed::AddParent => "INSERT INTO parents VALUES ($1, 0)".into(),
            Deed::RemoveParent => "DELETE FROM parents WHERE id = $1".into(),
            Deed::VisitParent => "UPDATE parents SET visits = visits + 1 WHERE id = $1".into(),
            Deed::RewriteParent => "UPDATE parents SET visits = visits / 2 WHERE id = $1".into(),
            Deed::AddChild { child, badge } | Deed::Adopt { child, badge } => {
                format!("INSERT INTO children VALUES ({}, $1, {})", id(child), key(badge))
            }
            Deed::ChangeBadge { child, badge } => {
                format!("UPDATE children SET badge = {} WHERE id = {}", key(badge), id(child))
            }
            Deed::RemoveChild { child } => format!("DELETE FROM children WHERE id = {}", id(child)),
            Deed::AddPet { child } => {
                format!("INSERT INTO pets VALUES ($1 * 2 + {child}, {})", id(child))
            }
            Deed::FindBadge { badge } => {
                format!("SELECT id % 2 FROM children WHERE badge = {}", key(badge))
            }
            Deed::Look => format!(
                "SELECT 'parent' FROM parents WHERE id = $1 UNION ALL \
                 SELECT 'child ' || id % 2 || ' wears ' || badge % 2 FROM children WHERE id IN ({}, {}) \
                 UNION ALL SELECT 'pet ' || child % 2 FROM pets WHERE id IN ($1 * 2, $1 * 2 + 1)",
                id(0),
                id(1)
            ),
        }
    }
}
