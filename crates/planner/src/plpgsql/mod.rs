//! Functions and procedures, in PL/pgSQL and in plain SQL.
//!
//! A body is parsed into a `Program`: control flow, and fragments of SQL that are still text. Each
//! fragment is then planned against the schema. One that fails to plan keeps its error until it is
//! reached, as in PostgreSQL. Planning them all at once gives the function's footprint, which
//! says before a call starts where it should run.

mod ahead;
pub mod compile;
mod cursors;
mod parser;
pub mod program;
mod statements;
mod tokens;
mod trigger;

pub use compile::Function;
pub use trigger::{Firing, check_trigger_syntax};

/// For a body that cannot be planned until it is called.
pub fn check_syntax(routine: &crate::catalog::Routine) -> shardline_value::Result<()> {
    parser::parse(routine).map(drop)
}
