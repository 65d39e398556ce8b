//! Commit latency of whole logs that grow and are trimmed, and the speed of replay:
//! `cargo run --release -p shardline-wal --example commits -- DIRECTORY WRITERS GROUP_BYTES`.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use shardline_wal::{Error, Log, Route};

const PHASES: [&str; 4] = ["zeroing", "zeroing", "both", "recycling"];
const PHASE_BYTES: usize = 40 << 20;

fn main() -> Result<(), Error> {
    let arguments: Vec<String> = std::env::args().collect();
    let number = |index: usize| arguments[index].parse::<usize>().expect("a number");
    let path = |writer| Path::new(&arguments[1]).join(format!("writer-{writer}"));
    let group = [vec![1; number(3)]];

    let start = Instant::now();
    let opened = (0..number(2)).map(|writer| Log::open(&path(writer), Route::Direct, |_| ()));
    let mut logs = opened.collect::<Result<Vec<_>, _>>()?;
    println!("creating a log: {:?}", start.elapsed() / logs.len() as u32);

    for phase in PHASES {
        let mut waits: Vec<Duration> = thread::scope(|scope| {
            let threads: Vec<_> =
                logs.iter_mut().map(|log| scope.spawn(|| fill_and_trim(log, &group))).collect();
            threads.into_iter().flat_map(|thread| thread.join().expect("no panic")).collect()
        });
        waits.sort();
        let at = |permille: usize| waits[(waits.len() - 1) * permille / 1000].as_micros();
        let (p50, p99, p999, max) = (at(500), at(990), at(999), at(1000));
        println!("{phase:12} p50 {p50:5}  p99 {p99:6}  p99.9 {p999:6}  max {max:6} µs");
    }

    drop(logs);
    let start = Instant::now();
    let megabytes = Log::open(&path(0), Route::Direct, |_| ())?.bytes() as f64 / 1e6;
    println!("replay: {:.0} MB/s", megabytes / start.elapsed().as_secs_f64());
    Ok(())
}

fn fill_and_trim(log: &mut Log, group: &[Vec<u8>; 1]) -> Vec<Duration> {
    let time = |_| {
        let begun = Instant::now();
        log.append(group).expect("a working disk");
        begun.elapsed()
    };
    let waits: Vec<_> = (0..PHASE_BYTES.div_ceil(group[0].len())).map(time).collect();
    log.trim(waits.len() as u64);
    waits
}
