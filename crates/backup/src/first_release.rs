//! What a backup from before 0.1 lacks, or would mean otherwise today. No restore can mend these.

use shardline_planner::system::is_built_in;

use crate::rehearsal::MOVING_TIMES;

/// Takes a statement of its schema.
pub fn doubt_about(sql: &str) -> Option<&'static str> {
    let lower = sql.to_ascii_lowercase();
    if let Some(routine) = sql.strip_prefix("CREATE OR REPLACE ") {
        // Each is first made with this body, and then with its own.
        let name = routine.strip_suffix(" AS 'BEGIN END'")?.split([' ', '(']).nth(1)?;
        is_built_in(name).then_some("its callers may now get the built-in function of that name")
    } else if sql.starts_with("CREATE TABLE ") && sql.ends_with(" ()") {
        Some("that release saved no rows of a table without columns")
    } else if MOVING_TIMES.iter().any(|it| lower.contains(&format!("'{it}'"))) {
        (!sql.starts_with("COMMENT ")).then_some(
            "a time such as 'now' is fixed at the restore, though that release kept it moving",
        )
    } else {
        None
    }
}
