//! A space of runs against a `BTreeMap`, damage to every byte, and a stored sample of the format.

use std::collections::BTreeMap;
use std::ops::Range;

use proptest::collection::vec;
use proptest::prelude::*;
use shardline_runs::{
    Cache, Done, FileError, Layers, Memory, MemoryDisk, Sizes, Work, is_intact, next_merge,
};
use shardline_store::{FileId, JobId, Run};

type Bytes = Vec<u8>;
const JOB: JobId = JobId { epoch: 3, number: 300 };

struct Space {
    disk: MemoryDisk,
    cache: Cache,
    sizes: Sizes,
    runs: Vec<Run>,
    memory: Memory,
    model: BTreeMap<Bytes, Bytes>,
}

impl Space {
    fn new(sizes: Sizes, cache_bytes: usize) -> Space {
        let (disk, runs, memory, model) = Default::default();
        Space { disk, cache: Cache::new(cache_bytes), sizes, runs, memory, model }
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.memory.rows.put(key, value);
        self.model.insert(key.to_vec(), value.to_vec());
    }

    fn delete(&mut self, key: &[u8]) {
        self.memory.rows.remove(key);
        self.memory.tombstones.put(key, &[]);
        self.model.remove(key);
    }

    fn run(&mut self, work: Work) -> Result<Done, FileError> {
        work.run(&mut self.disk, &self.cache, &self.sizes)
    }

    /// Replaces some runs, and deletes their files.
    fn build(&mut self, inputs: Range<usize>, memory: Vec<Memory>) -> Result<(), FileError> {
        let layers = Layers { runs: self.runs[inputs.clone()].to_vec(), memory };
        let work = Work::Build { job: JOB, layers, older: self.runs[..inputs.start].to_vec() };
        let Done::Run(run) = self.run(work)? else { panic!() };
        self.runs.splice(inputs, (!run.is_empty()).then_some(run));
        let named = Vec::from_iter(self.runs.iter().flat_map(Run::files).map(|file| file.id));
        self.disk.files.retain(|id, _| named.contains(id));
        Ok(())
    }

    fn flush(&mut self) {
        let memory = std::mem::take(&mut self.memory);
        self.build(self.runs.len()..self.runs.len(), vec![memory]).unwrap();
    }

    fn flush_and_merge(&mut self) {
        self.flush();
        while let Some(inputs) = next_merge(&self.runs, 0) {
            self.build(inputs, Vec::new()).unwrap();
        }
    }

    /// From the runs alone.
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, FileError> {
        let may_be_there = self.cache.may_be_in(&self.runs, key);
        let work = Work::Get { runs: self.runs.clone(), keys: vec![key.to_vec()] };
        let Done::Values(mut values) = self.run(work)? else { panic!() };
        assert!(may_be_there || values == [None]);
        Ok(values.remove(0))
    }

    /// In key order.
    fn scan(
        &mut self,
        (mut from, mut to): (Bytes, Option<Bytes>),
        is_backward: bool,
        max_bytes: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, FileError> {
        let mut rows = Vec::new();
        loop {
            let layers = Layers { runs: self.runs.clone(), memory: vec![self.memory.clone()] };
            let work =
                Work::Scan { layers, from: from.clone(), to: to.clone(), is_backward, max_bytes };
            let Done::Piece(piece) = self.run(work)? else { panic!() };
            rows.extend(piece.rows().map(|(key, value)| (key.to_vec(), value.to_vec())));
            match (piece.rest, is_backward) {
                (None, true) => return Ok(rows.into_iter().rev().collect()),
                (None, false) => return Ok(rows),
                (rest, true) => to = rest,
                (Some(rest), false) => from = rest,
            }
        }
    }

    fn expected(&self) -> Vec<(Bytes, Bytes)> {
        self.model.clone().into_iter().collect()
    }
}

#[derive(Clone, Debug)]
enum Step {
    Put(Bytes, Bytes),
    /// Many keys with one prefix, which make files that overlap no others.
    Fill(Bytes),
    Delete(Bytes),
    Flush,
    FlushAndMerge,
    Merge(usize, usize),
    Scan(Bytes, Option<Bytes>, bool, usize),
}

/// Few and short, so that they repeat and are prefixes of each other. One is empty.
fn key() -> impl Strategy<Value = Bytes> {
    vec(prop::sample::select(&[0, 1, 7, 255][..]), 0..4)
}

fn step() -> impl Strategy<Value = Step> {
    let value = prop_oneof![20 => vec(any::<u8>(), 0..20), 1 => vec(any::<u8>(), 120..600)];
    prop_oneof![
        24 => (key(), value).prop_map(|(key, value)| Step::Put(key, value)),
        1 => key().prop_map(Step::Fill),
        10 => key().prop_map(Step::Delete),
        2 => Just(Step::Flush),
        1 => Just(Step::FlushAndMerge),
        1 => (0..6usize, 1..5usize).prop_map(|(first, count)| Step::Merge(first, count)),
        4 => (key(), prop::option::of(key()), any::<bool>(), 0..900usize)
            .prop_map(|(from, to, is_backward, max)| Step::Scan(from, to, is_backward, max)),
    ]
}

proptest! {
    #[test]
    fn layers_read_as_one_map(
        steps in vec(step(), 1..250),
        has_filters in any::<bool>(),
        cache_bytes in prop::sample::select(&[0, 400, usize::MAX][..]),
    ) {
        let mut space = Space::new(Sizes { has_filters, ..Sizes::TINY }, cache_bytes);
        let mut keys = Vec::new();
        for step in steps {
            match step {
                Step::Put(key, value) => space.put(&key, &value),
                Step::Fill(key) => (0..40).for_each(|n| space.put(&[&key, &[3, n][..]].concat(), &[n; 9])),
                Step::Delete(key) => {
                    space.delete(&key);
                    keys.push(key);
                }
                Step::Flush => space.flush(),
                Step::FlushAndMerge => space.flush_and_merge(),
                Step::Merge(first, count) => {
                    let within = |at: usize| at.min(space.runs.len());
                    space.build(within(first)..within(first + count), Vec::new()).unwrap();
                }
                Step::Scan(from, to, is_backward, max_bytes) => {
                    let mut expected = space.expected();
                    expected.retain(|(key, _)| *key >= from && to.as_ref().is_none_or(|to| key < to));
                    prop_assert_eq!(space.scan((from, to), is_backward, max_bytes).unwrap(), expected);
                }
            }
        }
        space.flush();
        // Twice, since the first round loads the filters.
        keys.extend(space.model.keys().cloned());
        for key in keys.iter().chain(&keys) {
            prop_assert_eq!(space.get(key).unwrap(), space.model.get(key).cloned());
        }
        prop_assert!(space.cache.bytes() <= cache_bytes);
        for run in &space.runs {
            let mut encoded = Vec::new();
            run.encode(&mut encoded);
            prop_assert_eq!(&Run::decode(&encoded).unwrap(), run);
            prop_assert!(run.files().iter().all(|it| is_intact(it, space.disk.files[&it.id].clone())));
        }
        space.build(0..space.runs.len(), Vec::new()).unwrap();
        let count = |of: fn(&Run) -> u64| space.runs.iter().map(of).sum::<u64>();
        prop_assert_eq!((count(Run::rows), count(Run::tombstones)), (space.model.len() as u64, 0));
    }
}

/// Two runs, of which the newer overwrites some of the older's rows and deletes others.
fn sample() -> Space {
    let mut space = Space::new(Sizes::TINY, 0);
    let key = |number: u8| format!("card {number:03}").into_bytes();
    (0..30).for_each(|n| space.put(&key(n), format!("4111 5678 9012 {n:04}").as_bytes()));
    space.put(b"", b"");
    space.flush();
    (0..30).step_by(4).for_each(|n| space.delete(&key(n)));
    (1..40).step_by(7).for_each(|n| space.put(&key(n), &vec![n; 9 * usize::from(n)]));
    space.flush();
    space
}

#[test]
fn damage_gives_an_error_and_never_another_answer() {
    let mut space = sample();
    let (intact, expected) = (space.disk.files.clone(), space.expected());
    let files = Vec::from_iter(space.runs.iter().flat_map(Run::files).cloned());
    for file in &files {
        let bytes = &intact[&file.id];
        let flips = (0..bytes.len()).map(|at| {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << (at % 8);
            flipped
        });
        let cuts = (0..bytes.len()).step_by(5).map(|length| bytes[..length].to_vec());
        let others = intact.values().filter(|other| *other != bytes).cloned();
        for damaged in
            flips.chain(cuts).chain(others).chain([vec![0; bytes.len()]]).map(Some).chain([None])
        {
            (space.disk.files, space.cache) = (intact.clone(), Cache::new(usize::MAX));
            space.disk.files.remove(&file.id);
            assert!(damaged.as_ref().is_none_or(|it| !is_intact(file, it.clone())));
            space.disk.files.extend(damaged.map(|it| (file.id, it)));
            let mut errors = Vec::new();
            for key in (0..40).map(|n| format!("card {n:03}").into_bytes()).chain([vec![]]) {
                let check = |value: Option<Bytes>| value.as_ref() == space.model.get(&key);
                let work = Work::Get { runs: space.runs.clone(), keys: vec![key.clone()] };
                match work.run(&mut space.disk, &space.cache, &space.sizes) {
                    Ok(Done::Values(mut values)) => assert!(check(values.remove(0))),
                    other => errors.push(other.unwrap_err()),
                }
            }
            for is_backward in [false, true] {
                match space.scan((vec![], None), is_backward, 200) {
                    Ok(rows) => assert_eq!(rows, expected),
                    Err(error) => errors.push(error),
                }
            }
            assert!(!errors.is_empty());
            assert!(
                errors
                    .iter()
                    .all(|it| matches!(it, FileError::Unreadable(id, _) if *id == file.id))
            );
        }
    }
}

#[test]
fn a_merge_of_a_damaged_file_fails() {
    let mut space = sample();
    let file = space.runs[1].files()[0].id;
    space.disk.files.get_mut(&file).unwrap()[3] ^= 1;
    assert!(matches!(space.build(0..2, vec![]), Err(FileError::Unreadable(id, _)) if id == file));
}

#[test]
fn a_full_disk_fails_the_build() {
    let mut space = sample();
    space.disk.limit = Some(0);
    assert_eq!(space.build(0..2, vec![]), Err(FileError::DiskFull));
}

#[test]
fn no_key_or_value_is_stored_in_the_clear() {
    for bytes in sample().disk.files.values() {
        assert!(!bytes.windows(4).any(|it| it == b"card" || it == b"4111"));
    }
}

/// Flushes 256 times, and returns the write amplification and the most runs that there were.
fn grow(key: impl Fn(u64) -> u64) -> (Space, f64, usize) {
    let sizes = Sizes { block_bytes: 1024, file_bytes: 8192, has_filters: true };
    let (mut space, mut written, mut most_runs) =
        (Space::new(sizes, usize::MAX), BTreeMap::new(), 0);
    for flush in 0..256 {
        for number in 200 * flush..200 * (flush + 1) {
            space.put(&key(number).to_be_bytes(), &scatter(number).to_le_bytes());
        }
        space.flush();
        written.extend(space.runs.last().unwrap().files().iter().map(|it| (it.id, it.bytes)));
        space.flush_and_merge();
        written.extend(space.runs.last().unwrap().files().iter().map(|it| (it.id, it.bytes)));
        most_runs = most_runs.max(space.runs.len());
    }
    let stored: u64 = space.runs.iter().map(Run::bytes).sum();
    (space, written.values().sum::<u64>() as f64 / stored as f64, most_runs)
}

fn scatter(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
}

#[test]
fn random_keys_are_rewritten_a_few_times_and_filters_spare_nearly_all_reads() {
    let (mut space, amplification, most_runs) = grow(scatter);
    assert!(amplification < 5.5 && most_runs <= 13, "{amplification}, {most_runs}");
    let absent = || (1..=10_000).map(|number| scatter(!number).to_be_bytes());
    absent().for_each(|key| assert_eq!(space.get(&key), Ok(None)));
    let passed = absent().filter(|key| space.cache.may_be_in(&space.runs, key)).count();
    assert!(passed < 200, "{passed}");
    assert!(space.cache.bytes() < 2 * space.model.len(), "{}", space.cache.bytes());
    space.cache.retain(|_| false);
    assert_eq!(space.cache.bytes(), 0);
}

#[test]
fn rising_keys_are_rewritten_once() {
    let (_, amplification, _) = grow(|number| number);
    assert!(amplification < 2.3, "{amplification}");
}

#[test]
fn deleted_rows_leave_the_disk() {
    let (mut space, ..) = grow(scatter);
    let (keys, before) = (Vec::from_iter(space.model.keys().cloned()), space.disk.files.len());
    keys[..keys.len() / 2].iter().for_each(|key| space.delete(key));
    space.flush();
    assert!(next_merge(&space.runs, 1).is_none_or(|inputs| inputs.start > 0));
    space.flush_and_merge();
    assert!(space.disk.files.len() < before * 6 / 10);
}

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/version-6.sample");

/// Files are never migrated, so every release must read this one. It has each run's encoding, and then its files.
#[test]
fn the_stored_sample_is_still_read() {
    let (stored, mut space) = (std::fs::read(SAMPLE).unwrap(), sample());
    (space.runs, space.disk, space.cache) = (vec![], MemoryDisk::default(), Cache::new(usize::MAX));
    let mut rest = &stored[..];
    while let Some((run, after)) = shardline_store::varint::split_field(rest) {
        let run = Run::decode(run).unwrap();
        rest = after;
        for file in run.files() {
            let bytes = rest.split_off(..file.bytes as usize).unwrap();
            assert!(is_intact(file, bytes.to_vec()) && file.id.job == JOB);
            assert_eq!(FileId::parse(&format!("3-12c-{:016x}", file.id.tag)), Some(file.id));
            space.disk.files.insert(file.id, bytes.to_vec());
        }
        space.runs.push(run);
    }
    assert_eq!(space.scan((vec![], None), false, usize::MAX).unwrap(), space.expected());
    for (key, value) in space.expected() {
        assert_eq!(space.get(&key), Ok(Some(value)));
    }
    assert_eq!(space.get(b"card 004"), Ok(None));
    assert!(!space.cache.may_be_in(&space.runs, b"card 004 and a half"));
}

#[test]
#[ignore = "writes the sample, which must not change once it has been released"]
fn store_the_sample() {
    let (space, mut stored) = (sample(), Vec::new());
    for run in &space.runs {
        let mut encoded = Vec::new();
        run.encode(&mut encoded);
        shardline_store::varint::push_field(&mut stored, &encoded);
        run.files().iter().for_each(|file| stored.extend(&space.disk.files[&file.id]));
    }
    std::fs::write(SAMPLE, stored).unwrap();
}
