//! Functions and procedures, in PL/pgSQL and in plain SQL.
//!
//! A body is parsed into a `Program`: control flow, and fragments of SQL that are still text. Each
//! fragment is then planned against the schema. One that fails to plan keeps its error until it is
//! reached, as in PostgreSQL. Planning them all at once gives the function's footprint, which
//! says before a call starts where it should run.

mod ahead;
pub mod compile;
mod cursors;
mod fallback;
mod parser;
pub mod program;
mod statements;
mod tokens;
mod trigger;

use shardline_value::Type;

use self::program::{Declared, Purpose, Target};
use crate::catalog::Routine;
use crate::plan::Slot;

pub use compile::Function;
pub use trigger::{Firing, check_trigger_syntax};

/// For a body that cannot be planned until it is called.
pub fn check_syntax(routine: &Routine) -> shardline_value::Result<()> {
    parser::parse(routine).map(drop)
}

/// Whether a routine assigns to a variable of a polymorphic type that `counts`.
pub(crate) fn assigns_polymorphic(routine: &Routine, counts: impl Fn(Type) -> bool) -> bool {
    let Ok(program) = parser::parse(routine) else { return false };
    let mut is_counted = Vec::new();
    for declaration in &program.declarations {
        let like = |slot: &Slot| is_counted.get(slot.0) == Some(&true);
        is_counted.push(match &declaration.ty {
            Declared::As(ty) => ty.is_polymorphic() && counts(*ty),
            Declared::Written(_, named) => named.iter().any(like),
            Declared::Alias(original) => like(original),
            Declared::Inferred => false,
        });
    }
    program.fragments.iter().any(|fragment| match &fragment.purpose {
        Purpose::Store(targets) | Purpose::Receive(targets) => {
            targets.iter().any(|Target { slot, .. }| is_counted[slot.0])
        }
        _ => false,
    })
}
