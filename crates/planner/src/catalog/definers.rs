//! The facts about a schema that work relies on.
//!
//! A statement that is under way is run again if a change [redefines](super::Schema::redefined_by) one
//! of its own, and an open transaction fails. Each is a number, and two that happen to share one cost
//! only a needless restart.

use shardline_value::{Value, key};

use super::Oid;
use crate::access::GrantKind;

/// The numbers go between nodes, so they must not change while a cluster has two releases.
#[derive(Clone, Copy)]
pub enum Definer<'a> {
    /// For a role, its attributes and all that it has from its groups.
    Object(Oid),
    /// The same, but only what it is and is made of. An open transaction relies on this instead, and
    /// on the rights that it has used. Since cluster version 7, as are the next three.
    Definition(Oid),
    /// That a role keeps the attributes that let it do more, such as `SUPERUSER`.
    Attributes(Oid),
    /// That a namespace gains no object of some kind.
    Contents { namespace: Oid, kind: GrantKind },
    /// The privileges that a role's new objects get in a namespace or a database.
    DefaultGrants { within: Oid, creator: Oid },
    /// What a role may do with an object, or its membership of another.
    Right { object: Oid, role: Oid },
    /// That a namespace of this name has nothing which hides what a bare name has meant.
    OnPath(&'a str),
    /// The same for one name. With none, that the namespace stays, and hides no built-in. An open
    /// transaction relies on these instead, since its client would see a needless abort.
    Name { namespace: &'a str, name: Option<&'a str> },
    /// For a statement that has read the catalog, or found that something is missing or forbidden.
    Anything,
    /// Never redefined. It tells an open transaction that a partition has relied on `Anything` for it.
    Unnoted,
    /// Never redefined. It tells an open transaction that its statement has had a value refused.
    Refusal,
    /// Never redefined. It tells an open transaction that it has gone by the first namespace on its path.
    CurrentNamespace,
}

/// Stands for the lists of all enums' labels, as `pg_enum` does. Only that list is changed by a new label.
pub const LABELS: Oid = Oid(3501);
/// The functions that read it.
pub const LABEL_FUNCTIONS: [&str; 3] = ["enum_first", "enum_last", "enum_range"];

impl Definer<'_> {
    /// What every role may do with an object, apart from what the object is.
    pub fn public_right(object: Oid) -> Self {
        Definer::Right { object, role: Oid(0) }
    }

    #[inline]
    pub fn number(self) -> u32 {
        const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
        // No OID has the top two bits.
        let pair =
            |tag: u64, one: Oid, other: u32| tag << 62 | u64::from(one.0) << 32 | u64::from(other);
        let hash = match self {
            Definer::Object(id) => return id.0,
            Definer::Anything => return 0,
            Definer::Unnoted => return u32::MAX >> 1,
            Definer::Refusal => return (u32::MAX >> 1) - 1,
            Definer::CurrentNamespace => return (u32::MAX >> 1) - 2,
            Definer::Right { object, role } => pair(0, object, role.0),
            Definer::Definition(id) => pair(1, id, 0),
            Definer::Attributes(role) => pair(1, role, 1),
            Definer::Contents { namespace, kind } => pair(2, namespace, kind as u32),
            Definer::DefaultGrants { within, creator } => pair(3, within, creator.0),
            Definer::OnPath(name) => key::distribution_hash(&Value::from(name)),
            Definer::Name { namespace, name } => {
                let hash = |text: &str| key::distribution_hash(&Value::from(text));
                hash(namespace).wrapping_mul(ODD) ^ hash(name.unwrap_or_default())
            }
        };
        ((hash ^ hash >> 29).wrapping_mul(ODD) >> 33) as u32
    }
}
