//! The tests that run real nodes. They are one program, so the harness is compiled and linked once.
//!
//! `cargo test --test cluster restarts::` runs those of one file.

mod harness;
mod wire;

mod access;
mod anomalies;
mod applications;
mod archive;
mod backup;
mod bad_clients;
mod bench;
mod blocks;
mod budget;
mod by_address;
mod catalog;
mod certificates;
mod clients;
mod cold_files;
mod cold_rows;
mod console;
mod cores;
mod cut_off;
mod databases;
mod encodings;
mod encryption;
mod expiry;
mod exported_snapshots;
mod feed;
mod fuzz;
mod growth;
mod health;
mod hot_rows;
mod kept;
mod kestrel;
mod late_advisory_locks;
mod limits;
mod lock_waits;
mod locking_clauses;
mod logins;
mod long_scans;
mod membership;
mod metrics;
mod old_rows;
mod outcomes;
mod overload;
mod pages;
mod pairs;
mod postgres_tools;
mod procedures;
mod protocol;
mod readers;
mod requests;
mod restarts;
mod routes;
mod schema_changes;
mod schema_races;
mod sessions;
mod size_limit;
mod sql;
mod statistics;
mod types;
mod unchanged_values;
mod zones;

/// Cargo does not look for tests in this folder, so a file that nothing names would never run.
#[test]
fn every_file_of_tests_is_built() {
    let (modules, manifest) = (include_str!("main.rs"), include_str!("../Cargo.toml"));
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests")).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().display();
        let is_rust = path.extension().is_some_and(|extension| extension == "rs")
            || ["mod.rs", "main.rs"].iter().any(|root| path.join(root).exists());
        let is_built = modules.contains(&format!("mod {name};"))
            || [".rs", "/main.rs"]
                .iter()
                .any(|end| manifest.contains(&format!("tests/{name}{end}")));
        assert!(is_built || !is_rust, "add `mod {name};` to tests/main.rs");
    }
}
