//! Running functions and procedures, as [`shardline_planner::plpgsql`] has compiled them.

mod ahead;
mod commit;
mod dynamic;
mod interpreter;
mod loops;
mod raise;

use std::cell::Cell;

pub use commit::Procedure;
pub use interpreter::invoke;
pub use shardline_planner::plpgsql::{Firing, Function, check_syntax, check_trigger_syntax};
use shardline_planner::plpgsql::{compile, program};

/// What decides whether a procedure that a job calls may commit.
pub struct Calls {
    /// Whether a procedure that starts now is the one that the client's statement calls.
    awaits_procedure: Cell<bool>,
    /// How many calls and blocks it is in, within which PostgreSQL lets no procedure commit.
    atomic_depth: Cell<u32>,
}

impl Calls {
    pub fn new(is_coordinator: bool) -> Calls {
        let atomic_depth = Cell::new(u32::from(!is_coordinator));
        Calls { awaits_procedure: Cell::default(), atomic_depth }
    }

    pub fn begin_statement(&self, may_call: bool) {
        self.awaits_procedure.set(may_call);
    }

    pub fn awaits_procedure(&self) -> bool {
        self.awaits_procedure.get()
    }
}
