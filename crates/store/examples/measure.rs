//! The figures in `journal/row-storage.md`: `cargo run --release -p shardline-store --example
//! measure -- random|ascending|uuid [btreemap]`. One case a run, so that memory is measured afresh.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Instant;

use shardline_store::{Image, Rows, Space, Tree};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROWS: u64 = 4_000_000;
const VALUE: [u8; 35] = [7; 35];

fn main() {
    let mut arguments = std::env::args().skip(1);
    let (shape, is_btreemap) = (arguments.next().unwrap_or_default(), arguments.next().is_some());
    match shape.as_str() {
        "ascending" => measure(is_btreemap, |row| (row * 256).to_be_bytes()),
        "uuid" => measure(is_btreemap, |row| (u128::from(scramble(row)) << 64 | 1).to_be_bytes()),
        _ => measure(is_btreemap, |row| scramble(row).to_be_bytes()),
    }
}

fn measure<const N: usize>(is_btreemap: bool, key: impl Fn(u64) -> [u8; N]) {
    // Each lookup depends on the last one's result, or the processor would overlap their misses.
    let any_key = |row: u64, seen: u8| key(scramble(row + u64::from(seen)) % ROWS);
    let mut seen = 0;
    let before = resident_bytes();
    let report_memory = || println!("bytes a row  {}", (resident_bytes() - before) / ROWS);
    if is_btreemap {
        let mut map = BTreeMap::<Box<[u8]>, Box<[u8]>>::new();
        time("insert", |row| drop(map.insert(key(row).into(), VALUE.into())));
        report_memory();
        time("get", |row| seen = map[&any_key(row, seen)[..]][0]);
        return;
    }
    let mut tree = Tree::new();
    time("insert", |row| tree.put(&key(row), &VALUE));
    report_memory();
    time("get", |row| seen = tree.get(&any_key(row, seen)).expect("every row is there")[0]);
    time("update", |row| tree.put(&any_key(row, 0), &VALUE));
    let mut scan = tree.range(&[], None);
    time("scan", |_| _ = black_box(scan.next()));
    measure_image(&tree);
    time("remove", |row| tree.remove(&key(row)));
}

fn measure_image(tree: &Tree) {
    let (mut rows, mut rebuilt) = (Rows::default(), Rows::default());
    rows.set_tree(Space(1), tree.clone());
    let mut image = Image::new(rows);
    let start = Instant::now();
    let chunks: Vec<_> =
        std::iter::from_fn(|| (!image.is_finished()).then(|| image.next_chunk(1 << 20))).collect();
    let made = start.elapsed().as_secs_f64();
    chunks.iter().for_each(|chunk| rebuilt.apply(chunk));
    let applied = start.elapsed().as_secs_f64() - made;
    let megabytes = chunks.iter().map(Vec::len).sum::<usize>() as f64 / 1e6;
    println!("image        {:.0} MB/s made, {:.0} applied", megabytes / made, megabytes / applied);
}

fn time(name: &str, operation: impl FnMut(u64)) {
    let start = Instant::now();
    (0..ROWS).for_each(operation);
    println!("{name:12} {} ns", start.elapsed().as_nanos() / u128::from(ROWS));
}

fn scramble(number: u64) -> u64 {
    let mixed = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn resident_bytes() -> u64 {
    let sizes = std::fs::read_to_string("/proc/self/statm").expect("Linux");
    sizes.split(' ').nth(1).and_then(|pages| pages.parse::<u64>().ok()).expect("a count") * 4096
}
