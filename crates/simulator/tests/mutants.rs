//! A mutant whose code has moved guards nothing, and running them all takes too long for every test run.

use std::process::Command;

#[test]
fn every_mutant_still_fits_the_code() {
    let run = concat!(env!("CARGO_MANIFEST_DIR"), "/mutants/run");
    let output = Command::new(run).arg("--check").output().expect("python3 is installed");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
