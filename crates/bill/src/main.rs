//! Counts what one payment costs a cluster, and holds that against `ceilings.toml`.
//!
//! Four real nodes run in one thread, from the client's socket to the bytes for the log and the
//! peers. They move in lockstep on a virtual clock, so the counts are the same on a busy host. Left
//! out are the kernel, the peers' sockets, the disk's thread, and a variant's reports. Its publication
//! is read through one slot, and trimmed.

mod archive;
mod client;
mod cluster;
mod consumer;
mod count;
mod heap;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use count::{Counts, PAYMENTS};
use tokio::runtime::LocalRuntime;

/// Hops and syncs are those in series, of the payment that has most. The others are means.
/// A step is one hop or sync of the whole cluster. Where commits queue for a row, those count its hold.
const ROWS: [&str; 9] = [
    "instructions",
    "allocations",
    "bytes-allocated",
    "messages",
    "bytes-sent",
    "bytes-logged",
    "hops",
    "syncs",
    "steps",
];

/// Counts what one of Kestrel's payments costs, over all nodes
#[derive(Parser)]
struct Args {
    /// Each is tap, pay, transfer, wallet, read, update, block, new-order, payment, shuffle, wholesale-order, wholesale-payment or a default,
    /// with perhaps :VARIANT, one of pgbench's protocols (+prepared, +extended or +simple), +tenant or +policies, and +archive
    #[arg(default_values = ["tap", "pay", "tap:production", "pay:production", "ledger", "ledger-serial",
        "ledger-wallet", "ledger-clock", "ledger-balance", "ledger-index", "ledger-block", "ledger-touch"])]
    cases: Vec<String>,
    /// Count instructions too, and leave a profile of each case here, for callgrind_annotate
    #[arg(long, value_name = "DIR")]
    profiles: Option<PathBuf>,
    /// Fail if a count is above its ceiling
    #[arg(long)]
    check: bool,
}

fn main() -> Result<()> {
    let Args { cases, profiles, check } = Args::parse();
    let count = |case: &String| LocalRuntime::new()?.block_on(count::count(case));
    let mut columns = cases.iter().map(count).collect::<Result<Vec<_>>>()?;
    if let Some(directory) = &profiles {
        fs::create_dir_all(directory)?;
        thread::scope(|scope| {
            let runs = cases.iter().map(|case| scope.spawn(|| instructions(case, directory)));
            for (run, counts) in Vec::from_iter(runs).into_iter().zip(&mut columns) {
                counts.insert("instructions".into(), run.join().expect("it only waits")?);
            }
            anyhow::Ok(())
        })?;
    }
    print(&cases, &columns);
    if check { check_ceilings(&cases, &columns) } else { Ok(()) }
}

/// Runs this program again under callgrind.
fn instructions(case: &str, directory: &Path) -> Result<f64> {
    let file = directory.join(case).display().to_string();
    let run = Command::new("valgrind")
        .args(["--tool=callgrind", &format!("--callgrind-out-file={file}")])
        .arg("--zero-before=shardline_bill::count::counting_begins")
        .arg("--dump-before=shardline_bill::count::counting_ends")
        .arg(env::current_exe()?)
        .arg(case)
        // Callgrind would count `rep movsb` once for each byte.
        .env("GLIBC_TUNABLES", "glibc.cpu.x86_rep_movsb_threshold=1000000000")
        .output()
        .context("could not start valgrind")?;
    ensure!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));
    fs::rename(format!("{file}.1"), &file)?;
    let profile = fs::read_to_string(&file)?;
    // With a call that began before the count, callgrind_annotate would charge all to its caller.
    fs::write(&file, profile.replace("\ncalls=0 ", "\ncalls=1 "))?;
    let total = profile.lines().find_map(|line| line.strip_prefix("totals: "));
    Ok(total.context("the profile has no total")?.parse::<f64>()? / PAYMENTS as f64)
}

fn print(cases: &[String], columns: &[Counts]) {
    let width = cases.iter().fold(16, |width, case| width.max(case.len() + 2));
    println!("{:16}{}", "", String::from_iter(cases.iter().map(|case| format!("{case:>width$}"))));
    for row in ROWS.into_iter().filter(|&row| columns.iter().any(|it| it.contains_key(row))) {
        let cell = |counts: &Counts| {
            let Some(&count) = counts.get(row) else { return " ".repeat(width) };
            let digits = usize::from(count < 100.0) + usize::from(count < 1.0);
            format!("{count:>width$.*}", if count.fract() > 0.0 { digits } else { 0 })
        };
        println!("{row:16}{}", String::from_iter(columns.iter().map(cell)));
    }
}

fn check_ceilings(cases: &[String], columns: &[Counts]) -> Result<()> {
    let ceilings: BTreeMap<String, Counts> = toml::from_str(include_str!("../ceilings.toml"))?;
    let mut excesses = Vec::new();
    for (case, counts) in cases.iter().zip(columns) {
        for (what, count) in counts {
            let ceiling = ceilings.get(case).and_then(|ceilings| ceilings.get(what));
            let ceiling = ceiling.with_context(|| format!("{case} has no ceiling for {what}"))?;
            if count > ceiling {
                excesses
                    .push(format!("{case} has {count:.2} {what}, above its ceiling of {ceiling}"));
            }
        }
    }
    ensure!(excesses.is_empty(), "{}", excesses.join("\n"));
    Ok(())
}
