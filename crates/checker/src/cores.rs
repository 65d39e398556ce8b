//! How many cores the nodes under test get.

use std::process::Command;

const VARIABLE: &str = "SHARDLINE_CORES";

/// Gives the nodes that a command starts a few cores each, so that a restart often changes the
/// number. One that the environment or `--cores` gives is kept, and older releases ignore it.
pub fn vary(command: &mut Command) -> &mut Command {
    let drawn = || fastrand::u16(2..=4).to_string().into();
    command.env(VARIABLE, std::env::var_os(VARIABLE).unwrap_or_else(drawn))
}
