//! What fails a run even if every answer was right: an internal error, a panic or a missing vote.

use std::fs;
use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Result, bail};

/// A node logs one of these for each panic, and for each commit that lacked a writer's vote.
const LOGGED_SIGNS: [&str; 2] = ["panicked at", "failed on a bug"];

static FIRST_INTERNAL_ERROR: OnceLock<String> = OnceLock::new();

/// Sees every error that any client gets, whether or not it is recorded.
pub fn note_error(code: &str, message: &str) {
    if code == "XX000" {
        FIRST_INTERNAL_ERROR.get_or_init(|| message.into());
    }
}

pub fn check_clients() -> Result<()> {
    match FIRST_INTERNAL_ERROR.get() {
        Some(message) => bail!("a client got XX000: {message}"),
        None => Ok(()),
    }
}

/// Reads the nodes' messages in every cluster under a trial's directory.
pub fn check_logs(trial: &Path) -> Result<()> {
    for cluster in fs::read_dir(trial)? {
        let logs = cluster?.path().join("logs");
        for log in logs.is_dir().then(|| fs::read_dir(logs)).transpose()?.into_iter().flatten() {
            let path = log?.path();
            let text = String::from_utf8_lossy(&fs::read(&path)?).into_owned();
            let is_sign = |line: &&str| LOGGED_SIGNS.iter().any(|sign| line.contains(sign));
            if let Some(line) = text.lines().find(is_sign) {
                bail!("{}: {line}", path.display());
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_contained_panic_or_an_internal_error_fails_the_run() {
        let trial = tempfile::tempdir().unwrap();
        let logs = trial.path().join("standby/logs");
        fs::create_dir_all(&logs).unwrap();
        fs::write(logs.join("node-0.log"), "INFO listening\n").unwrap();
        note_error("40001", "try again");
        check_logs(trial.path()).and(check_clients()).unwrap();

        fs::write(logs.join("node-1.log"), "ERROR a commit failed on a bug\n").unwrap();
        note_error("XX000", "oops");
        assert!(check_logs(trial.path()).is_err() && check_clients().is_err());
    }
}
