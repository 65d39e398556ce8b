//! What a cold row costs: `measure MILLIONS [ordered]`, with the files in memory.
//!
//! The rows resemble a ledger's: an account and a request id, then an amount, a balance and a time.
//! Under `valgrind --tool=callgrind`, each phase is a function of its own.

use std::time::Instant;

use shardline_runs::{Cache, Done, Layers, Memory, MemoryDisk, Sizes, Work, next_merge};
use shardline_store::{JobId, Run};
use xxhash_rust::xxh3::xxh3_64;

const FLUSH_BYTES: usize = 16 << 20;
const LOOKUPS: u64 = 20_000;

struct Space {
    is_ordered: bool,
    disk: MemoryDisk,
    cache: Cache,
    runs: Vec<Run>,
    written: u64,
}

impl Space {
    fn row(&self, number: u64) -> (Vec<u8>, Vec<u8>) {
        let random = xxh3_64(&number.to_le_bytes());
        let key = match self.is_ordered {
            true => [number / 16, number],
            false => [xxh3_64(&random.to_le_bytes()) % 1_000_000, random],
        };
        let value = [random % 40 * 25, (random >> 32) % 20_000, 850_000_000_000_000 + 450 * number];
        (key.map(u64::to_be_bytes).concat(), value.map(u64::to_le_bytes).concat())
    }

    fn run(&mut self, work: Work) -> Done {
        work.run(&mut self.disk, &self.cache, &Sizes::REAL).expect("nothing is damaged")
    }

    #[inline(never)]
    fn build(&mut self, first: usize, memory: Vec<Memory>) {
        let job = JobId { epoch: 1, number: self.written };
        let layers = Layers { runs: self.runs.split_off(first), memory };
        let Done::Run(run) = self.run(Work::Build { job, layers, older: self.runs.clone() }) else {
            unreachable!()
        };
        let new = run.files().iter().filter(|file| file.id.job == job);
        self.written += new.map(|file| file.bytes).sum::<u64>();
        self.runs.push(run);
        let files = self.runs.iter().flat_map(Run::files);
        self.disk.files.retain(|id, _| files.clone().any(|file| file.id == *id));
    }

    #[inline(never)]
    fn get(&mut self, keys: Vec<Vec<u8>>) {
        self.run(Work::Get { runs: self.runs.clone(), keys });
    }

    #[inline(never)]
    fn probe(&self, keys: &[Vec<u8>]) -> usize {
        keys.iter().filter(|key| self.cache.may_be_in(&self.runs, key)).count()
    }

    #[inline(never)]
    fn scan(&mut self) -> u64 {
        let (mut rest, mut rows) = (Some(Vec::new()), 0);
        while let Some(from) = rest {
            let layers = Layers { runs: self.runs.clone(), memory: Vec::new() };
            let work =
                Work::Scan { layers, from, to: None, is_backward: false, max_bytes: 1 << 20 };
            let Done::Piece(piece) = self.run(work) else { unreachable!() };
            rows += piece.rows().count() as u64;
            rest = piece.rest;
        }
        rows
    }
}

fn timed<T>(phase: &str, count: u64, work: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), work());
    println!("{phase}: {} ns each", start.elapsed().as_nanos() / u128::from(count));
    result
}

fn main() {
    let millions = std::env::args().nth(1).and_then(|it| it.parse::<u64>().ok());
    let (rows, is_ordered) = (millions.unwrap_or(1) * 1_000_000, std::env::args().len() > 2);
    let (disk, runs, written) = Default::default();
    let mut space = Space { is_ordered, disk, cache: Cache::new(usize::MAX), runs, written };
    let (mut memory, mut building) = (Memory::default(), std::time::Duration::ZERO);
    for number in 0..rows {
        let (key, value) = space.row(number);
        memory.rows.put(&key, &value);
        if memory.rows.bytes() >= FLUSH_BYTES || number == rows - 1 {
            let start = Instant::now();
            space.build(space.runs.len(), vec![std::mem::take(&mut memory)]);
            while let Some(inputs) = next_merge(&space.runs, 0) {
                space.build(inputs.start, Vec::new());
            }
            building += start.elapsed();
        }
    }
    println!("flushes and merges: {} ns each", building.as_nanos() / u128::from(rows));
    let keys = |first, step| Vec::from_iter((0..LOOKUPS).map(|n| space.row(first + n * step).0));
    let (present, absent) = (keys(0, rows / LOOKUPS), keys(rows, 1));
    timed("reads", LOOKUPS, || space.get(present));
    let passed = timed("probes of absent keys", LOOKUPS, || space.probe(&absent));
    assert_eq!(timed("scan", rows, || space.scan()), rows);
    let each = |bytes: u64| bytes as f64 / rows as f64;
    println!(
        "{} runs; bytes a row: {:.1} on disk, {:.1} written, {:.2} in memory; {passed} of {LOOKUPS} probes passed",
        space.runs.len(),
        each(space.runs.iter().map(Run::bytes).sum()),
        each(space.written),
        each(space.cache.bytes() as u64),
    );
}
