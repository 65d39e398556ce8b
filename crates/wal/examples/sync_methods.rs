//! Compares ways to make a small write durable, for `journal/log-files.md`:
//! `cargo run --release -p shardline-wal --example sync_methods -- DIRECTORY WRITERS`.
//!
//! The methods take turns, so that a disk whose speed drifts treats them alike.

use std::fs::{self, File};
use std::io::Result;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use libc::{O_DIRECT, O_DSYNC};
use rustix::fs::{FallocateFlags, fallocate};

const BLOCK: usize = 4096;
const COMMITS: usize = 100;
const ROUNDS: usize = 6;

#[derive(Clone, Copy)]
enum Room {
    Appended,
    Allocated,
    Zeroed,
}

const METHODS: [(&str, Room, i32); 7] = [
    ("appended, fdatasync", Room::Appended, 0),
    ("appended, O_DIRECT, fdatasync", Room::Appended, O_DIRECT),
    ("fallocate, O_DIRECT, fdatasync", Room::Allocated, O_DIRECT),
    ("zeroed, fdatasync", Room::Zeroed, 0),
    ("zeroed, O_DSYNC", Room::Zeroed, O_DSYNC),
    ("zeroed, O_DIRECT, fdatasync", Room::Zeroed, O_DIRECT),
    ("zeroed, O_DIRECT, O_DSYNC", Room::Zeroed, O_DIRECT | O_DSYNC),
];

#[repr(align(4096))]
struct Block([u8; BLOCK]);

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let directory = Path::new(&arguments[1]);
    let writers = arguments[2].parse().expect("a number of writers");
    let mut waits = METHODS.map(|_| Vec::new());
    for method in (0..METHODS.len()).cycle().take(METHODS.len() * ROUNDS) {
        let (_, room, flags) = METHODS[method];
        let start = &Barrier::new(writers);
        thread::scope(|scope| {
            let spawn = |writer| {
                let path = directory.join(format!("writer-{writer}"));
                scope.spawn(move || commit(&path, room, flags, start).expect("a working disk"))
            };
            for thread in (0..writers).map(spawn).collect::<Vec<_>>() {
                waits[method].extend(thread.join().expect("no panic"));
            }
        });
    }
    for ((name, ..), mut waits) in METHODS.into_iter().zip(waits) {
        waits.sort();
        let at = |percent: usize| waits[waits.len() * percent / 100].as_micros();
        println!("{name:32} p50 {:5} µs   p99 {:6} µs", at(50), at(99));
    }
}

fn commit(path: &Path, room: Room, flags: i32, start: &Barrier) -> Result<Vec<Duration>> {
    let file = File::create(path)?;
    match room {
        Room::Appended => {}
        Room::Allocated => fallocate(&file, FallocateFlags::empty(), 0, (COMMITS * BLOCK) as u64)?,
        Room::Zeroed => file.write_all_at(&vec![0; COMMITS * BLOCK], 0)?,
    }
    file.sync_all()?;
    let file = File::options().write(true).custom_flags(flags).open(path)?;
    let block = Block([1; BLOCK]);
    start.wait();
    let time = |commit| {
        let begun = Instant::now();
        file.write_all_at(&block.0, (commit * BLOCK) as u64)?;
        if flags & O_DSYNC == 0 {
            file.sync_data()?;
        }
        Ok(begun.elapsed())
    };
    let waits = (0..COMMITS).map(time).collect();
    start.wait();
    fs::remove_file(path)?;
    waits
}
