//! Running functions and procedures, as [`shardline_planner::plpgsql`] has compiled them.

mod ahead;
mod commit;
mod dynamic;
mod interpreter;
mod loops;
mod raise;

pub use commit::Procedure;
pub use interpreter::invoke;
pub use shardline_planner::plpgsql::{Firing, Function, check_syntax, check_trigger_syntax};
use shardline_planner::plpgsql::{compile, program};
