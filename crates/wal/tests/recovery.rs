//! What a log gives back after crashes, torn writes and damage.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use proptest::collection::vec;
use proptest::prelude::*;
use shardline_wal::{Error, Log, Route, Thinning, set_aside};
use tempfile::TempDir;

const BLOCK: usize = 4096;

type Batches = Vec<Vec<u8>>;

/// In memory where possible: these tests sync tens of thousands of times.
fn directory() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

fn open(directory: &Path) -> Result<(Log, Batches), Error> {
    let mut batches = Vec::new();
    let log = Log::open(directory, Route::Direct, |batch| batches.push(batch.to_vec()))?;
    Ok((log, batches))
}

fn replayed(directory: &Path) -> Batches {
    open(directory).unwrap().1
}

fn append(directory: &Path, group: &[Vec<u8>]) {
    open(directory).unwrap().0.append(group).unwrap();
}

#[track_caller]
fn assert_damaged(directory: &Path) {
    let result = open(directory).map(|(_, batches)| batches.len());
    assert!(matches!(result, Err(Error::Damaged { .. })), "{result:?}");
}

/// No zeros, so that every byte that a torn write misses is a difference.
fn batch(seed: usize, length: usize) -> Vec<u8> {
    (seed..seed + length).map(|number| (number % 251 + 1) as u8).collect()
}

fn segments(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> =
        paths.filter(|path| path.to_str().unwrap().contains("/segment-")).collect();
    paths.sort();
    paths
}

/// Fills several segments. Opening the log for each group makes sure that the next one is ready.
fn long_log(directory: &Path) -> Batches {
    let batches: Batches = (0..10).map(|seed| batch(seed, 100_000)).collect();
    batches.chunks(1).for_each(|group| append(directory, group));
    assert_eq!(segments(directory).len(), 4);
    batches
}

/// Runs `check` while a file has other content, or none.
fn with_content(path: &Path, content: Option<&[u8]>, check: impl FnOnce()) {
    let original = fs::read(path).unwrap();
    content.map_or_else(|| fs::remove_file(path), |content| fs::write(path, content)).unwrap();
    check();
    fs::write(path, original).unwrap();
}

#[test]
fn batches_of_any_size_come_back_in_order() {
    let directory = TempDir::new().unwrap(); // A real disk, with its rules for direct I/O.
    let path = directory.path().join("not/yet/there");
    let lengths = [0, 1, BLOCK - 45, BLOCK - 44, BLOCK - 43, 300_000, (4 << 20) - 44, 9 << 20, 7];
    let batches = lengths.map(|length| batch(length, length));
    let (mut log, none) = open(&path).unwrap();
    assert!(none.is_empty());
    for group in batches.chunks(1).chain([&[], &batches[..]]) {
        let position = log.next_position();
        assert_eq!(log.append(group).unwrap(), position);
        assert!(log.next_position() > position);
    }
    let before = (log.next_position(), log.bytes());
    drop(log);
    let (log, replayed) = open(&path).unwrap();
    assert!(replayed == [batches.clone(), batches].concat());
    assert_eq!((log.next_position(), log.bytes()), before);
}

#[test]
fn a_log_may_change_its_route_at_each_start() {
    let directory = TempDir::new().unwrap();
    let batches: Batches = (0..6).map(|seed| batch(seed, 100_000)).collect();
    for (group, route) in batches.chunks(1).zip([Route::PageCache, Route::Direct].repeat(3)) {
        Log::open(directory.path(), route, |_| ()).unwrap().append(group).unwrap();
    }
    assert!(replayed(directory.path()) == batches);
}

#[test]
fn a_group_torn_at_any_byte_is_dropped_whole() {
    let directory = directory();
    let path = directory.path();
    let (first, next) = (batch(0, 100), batch(3, 50));
    append(path, std::slice::from_ref(&first));
    let segment = &segments(path)[0];
    let before = fs::read(segment).unwrap();
    append(path, &[batch(1, 100), batch(2, BLOCK)]);
    let after = fs::read(segment).unwrap();

    let differs = |at: &usize| before[*at] != after[*at];
    let (start, end) = ((0..).find(differs).unwrap(), (0..before.len()).rfind(differs).unwrap());
    assert!(start >= BLOCK, "the synced block was rewritten");
    for cut in start + 1..=end {
        for (front, back) in [(&after, &before), (&before, &after)] {
            fs::write(segment, [&front[..cut], &back[cut..]].concat()).unwrap();
            append(path, std::slice::from_ref(&next));
            assert_eq!(replayed(path), [&first[..], &next], "cut at {cut}");
        }
    }
}

#[test]
fn two_torn_writes_do_not_add_up_to_a_dropped_group() {
    let directory = directory();
    let path = directory.path();
    append(path, &[batch(0, BLOCK)]);
    let segment = &segments(path)[0];
    let whole = fs::read(segment).unwrap();
    let set_second_block = |content: &[u8]| {
        let mut bytes = fs::read(segment).unwrap();
        bytes[BLOCK..2 * BLOCK].copy_from_slice(content);
        fs::write(segment, bytes).unwrap();
    };
    set_second_block(&[0; BLOCK]);
    assert!(replayed(path).is_empty());
    set_second_block(&whole[BLOCK..2 * BLOCK]);
    assert!(replayed(path).is_empty());
}

#[test]
fn a_flipped_bit_before_the_last_group_is_damage() {
    let directory = directory();
    let path = directory.path();
    (0..3).for_each(|seed| append(path, &[batch(seed, 10)]));
    let (manifest, segment) = (path.join("manifest"), segments(path).remove(0));
    let manifest_length = fs::read(&manifest).unwrap().len();
    for (file, bytes) in
        [(&manifest, 0..manifest_length), (&segment, 0..54), (&segment, 4096..4150)]
    {
        for bit in bytes.start * 8..bytes.end * 8 {
            let mut content = fs::read(file).unwrap();
            content[bit / 8] ^= 1 << (bit % 8);
            with_content(file, Some(&content), || assert_damaged(path));
        }
    }
    assert_eq!(replayed(path).len(), 3);
}

#[test]
fn a_sealed_log_takes_no_damage_for_its_end() {
    let directory = directory();
    let path = directory.path();
    let mut batches = long_log(path);
    batches.push(batch(0, 10));
    let (mut log, _) = open(path).unwrap();
    log.append(&batches[batches.len() - 1..]).unwrap();
    log.seal().unwrap();
    drop(log);
    for file in segments(path) {
        let mut content = fs::read(&file).unwrap();
        let Some(end) = content.iter().rposition(|&byte| byte != 0) else { continue };
        content[end] ^= 1;
        with_content(&file, Some(&content), || assert_damaged(path));
        with_content(&file, Some(&vec![0; content.len()]), || assert_damaged(path));
    }
    assert!(replayed(path) == batches);
    set_aside(path).unwrap();
    assert!(replayed(path).is_empty());
}

#[test]
fn a_power_cut_may_tear_the_seal_or_a_group_but_not_both() {
    let directory = directory();
    let path = directory.path();
    let spoil = |file: &Path| {
        let mut content = fs::read(file).unwrap();
        *content.iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 0xff;
        content
    };
    let (mut log, _) = open(path).unwrap();
    log.append(&[batch(0, 10)]).unwrap();
    log.seal().unwrap();
    drop(log);
    let (seal, segment) = (path.join("seal"), segments(path).remove(0));
    fs::write(&seal, spoil(&seal)).unwrap();
    with_content(&segment, Some(&spoil(&segment)), || assert_damaged(path));

    // One after the other.
    append(path, &[batch(1, 10)]);
    fs::write(&segment, spoil(&segment)).unwrap();
    assert_eq!(replayed(path), [batch(0, 10)]);
}

#[test]
fn a_torn_seal_is_told_from_one_that_was_wiped_with_the_last_group() {
    let directory = directory();
    let path = directory.path();
    let batches: Batches = (0..7).map(|seed| batch(seed, 10)).collect();
    let seal = path.join("seal");
    let mut done = 0;
    // So that either slot is the last to be written, before and after a repair.
    for count in [2, 3, 2] {
        let (mut log, _) = open(path).unwrap();
        let segment = segments(path).remove(0);
        let (mut old_segment, mut old_seal) = (Vec::new(), Vec::new());
        for group in batches[done..done + count].chunks(1) {
            old_segment = fs::read(&segment).unwrap();
            old_seal = fs::read(&seal).unwrap_or_default();
            log.append(group).unwrap();
            log.seal().unwrap();
        }
        drop(log);
        done += count;

        let mut torn = fs::read(&seal).unwrap();
        let written = (0..).find(|&at| torn[at] != old_seal[at]).unwrap() / BLOCK;
        torn.chunks_mut(BLOCK).nth(written).unwrap().fill(0);
        for spoilt in [&torn[..], &vec![0; torn.len()], &[]] {
            fs::write(&seal, spoilt).unwrap();
            with_content(&segment, Some(&old_segment), || assert_damaged(path));
        }
        // A power cut may tear the repair too.
        for _ in 0..2 {
            fs::write(&seal, &torn).unwrap();
            assert_eq!(replayed(path), batches[..done]);
        }
    }
}

#[test]
fn a_wiped_slot_hides_no_sealed_group_that_follows_an_unsealed_one() {
    for sealed_before in 0..3 {
        let directory = directory();
        let (path, seal) = (directory.path(), directory.path().join("seal"));
        let (mut log, _) = open(path).unwrap();
        (0..sealed_before).for_each(|_| _ = log.append_sealed(&[batch(0, 10)]).unwrap());
        log.append(&[batch(1, 10)]).unwrap();
        let segment = segments(path).remove(0);
        let shorter = fs::read(&segment).unwrap();
        log.append_sealed(&[batch(2, 10)]).unwrap();
        drop(log);
        fs::write(&segment, shorter).unwrap();
        for slot in 0..2 {
            let mut content = fs::read(&seal).unwrap();
            content.chunks_mut(BLOCK).nth(slot).unwrap().fill(0);
            with_content(&seal, Some(&content), || assert_damaged(path));
        }
    }
}

#[test]
fn a_group_may_be_torn_under_a_release_that_has_left_a_torn_seal_as_it_was() {
    let directory = directory();
    let (path, seal) = (directory.path(), directory.path().join("seal"));
    let (mut log, _) = open(path).unwrap();
    log.append_sealed(&[batch(0, 10)]).unwrap();
    // Release 0.2 knows no seal.
    log.append(&[batch(1, 10)]).unwrap();
    drop(log);
    for file in [seal, segments(path).remove(0)] {
        let mut content = fs::read(&file).unwrap();
        *content.iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 0xff;
        fs::write(&file, content).unwrap();
    }
    assert_eq!(replayed(path), [batch(0, 10)]);
}

#[test]
fn a_seal_of_one_slot_or_of_another_log_is_no_damage() {
    let (directory, other) = (directory(), directory());
    let (path, seal) = (directory.path(), directory.path().join("seal"));
    let append_sealed = |path| {
        let (mut log, _) = open(path).unwrap();
        log.append(&[batch(0, 10)]).unwrap();
        log.seal().unwrap();
    };
    append_sealed(other.path());
    fs::copy(other.path().join("seal"), &seal).unwrap();
    (0..2).for_each(|_| append_sealed(path));
    fs::write(&seal, &fs::read(&seal).unwrap()[..40]).unwrap();
    append_sealed(path);
    assert_eq!(replayed(path).len(), 3);
}

#[test]
fn a_lost_seal_is_damage_until_it_is_waived() {
    let other = directory();
    open(other.path()).unwrap().0.append_sealed(&[batch(0, 10)]).unwrap();
    let foreign = fs::read(other.path().join("seal")).unwrap();
    // Stamping begins before the seal is made, after it, or after a restart.
    for (begins_at, restarts) in [(0, false), (1, false), (1, true)] {
        let directory = directory();
        let (path, seal) = (directory.path(), directory.path().join("seal"));
        let (mut log, _) = open(path).unwrap();
        let (segment, mut shorter) = (segments(path).remove(0), Vec::new());
        for group in 0..2 {
            if restarts {
                drop(log);
                log = open(path).unwrap().0;
            }
            if group == begins_at {
                log.begin_stamping();
            }
            shorter = fs::read(&segment).unwrap();
            log.append_sealed(&[batch(group, 10)]).unwrap();
        }
        drop(log);
        fs::write(&segment, shorter).unwrap();
        with_content(&seal, Some(&foreign), || assert_damaged(path));
        fs::remove_file(&seal).unwrap();
        assert_damaged(path);

        fs::write(path.join("ignore-seal"), []).unwrap();
        (0..2).for_each(|_| assert_eq!(replayed(path), [batch(0, 10)]));
        with_content(&seal, None, || assert_damaged(path));
    }
}

#[test]
fn a_missing_or_short_file_is_damage() {
    let directory = directory();
    let path = directory.path();
    let batches = long_log(path);
    for file in segments(path).into_iter().chain([path.join("manifest")]) {
        let content = fs::read(&file).unwrap();
        with_content(&file, None, || assert_damaged(path));
        for length in [0, content.len() / 2, content.len() - 1] {
            with_content(&file, Some(&content[..length]), || assert_damaged(path));
        }
    }
    assert!(replayed(path) == batches);
}

#[test]
fn a_segment_that_lost_its_end_or_is_another_one_is_damage() {
    let directory = directory();
    let path = directory.path();
    long_log(path);
    let files = segments(path);
    for (file, next) in files[..2].iter().zip(&files[1..]) {
        let mut content = fs::read(file).unwrap();
        let end = content.iter().rposition(|&byte| byte != 0).unwrap();
        content[end] = 0;
        with_content(file, Some(&content), || assert_damaged(path));
        with_content(file, Some(&vec![0; content.len()]), || assert_damaged(path));
        with_content(file, Some(&fs::read(next).unwrap()), || assert_damaged(path));
    }
}

#[test]
fn an_old_manifest_is_damage() {
    let directory = directory();
    let (path, manifest) = (directory.path(), directory.path().join("manifest"));
    replayed(path);
    let old = fs::read(&manifest).unwrap();
    long_log(path);
    with_content(&manifest, Some(&old), || assert_damaged(path));
}

#[test]
fn a_half_made_segment_is_no_damage() {
    let directory = directory();
    let path = directory.path();
    append(path, &[batch(0, 10)]);
    fs::write(path.join("segment-0000000002"), [0; 5000]).unwrap();
    let batches = long_log(path);
    assert!(replayed(path)[1..] == batches);
}

#[test]
fn trimming_keeps_what_follows_and_recycles_the_rest() {
    let directory = TempDir::new().unwrap(); // Too much for a container's shared memory.
    let path = directory.path();
    let mut group = [batch(0, 1 << 20)];
    let mut recent = Vec::new();
    for round in 0..16 {
        let (mut log, batches) = open(path).unwrap();
        let numbers: Vec<u8> = batches.iter().map(|batch| batch[0]).collect();
        assert!(numbers.ends_with(&recent) && numbers.is_sorted_by(|a, b| a + 1 == *b));
        recent = (round * 8..round * 8 + 8).collect();
        for &number in &recent {
            group[0][0] = number;
            log.append(&group).unwrap();
        }
        log.trim(recent.len() as u64);
        assert!(log.bytes() < 40 << 20);
    }
    let lengths = segments(path).into_iter().map(|path| fs::metadata(path).unwrap().len());
    assert!(lengths.sum::<u64>() < 100 << 20);
}

#[test]
fn short_segments_are_used_again_and_not_deleted() {
    let directory = directory();
    let path = directory.path();
    let mut batches = long_log(path);
    let files = Vec::from_iter(segments(path).iter().map(|it| fs::File::open(it).unwrap()));
    open(path).unwrap().0.trim(1);
    for seed in 0..12 {
        batches.push(batch(seed, 500_000));
        append(path, &batches[batches.len() - 1..]);
    }
    assert!(files.iter().all(|file| file.metadata().unwrap().nlink() == 1));
    assert!(files[0].metadata().unwrap().len() >= 4 << 20);
    let kept = replayed(path);
    assert!(kept.len() > 12 && batches.ends_with(&kept));
}

#[test]
fn spares_that_are_not_wanted_are_freed() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    (0..40).for_each(|seed| append(path, &[batch(seed, 240_000)]));
    let before = segments(path).len();
    let (mut log, _) = open(path).unwrap();
    log.trim(1);
    let deadline = Instant::now() + Duration::from_secs(60);
    while segments(path).len() >= before {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(5));
    }
    drop(log);
    assert_eq!(replayed(path).last(), Some(&batch(39, 240_000)));
}

#[test]
fn a_failure_is_final() {
    let directory = directory();
    let path = directory.path();
    let (mut log, _) = open(path).unwrap();
    std::os::unix::fs::symlink("/dev/full", path.join("manifest.new")).unwrap();
    log.append(&[batch(0, 100_000)]).unwrap();
    let mut appended = 1;
    let error = loop {
        match log.append(&[batch(0, 1)]) {
            Ok(_) => appended += 1,
            Err(error) => break error,
        }
        std::thread::sleep(std::time::Duration::from_millis(1));
    };
    assert!(matches!(error, Error::DiskFull { .. }), "{error}");
    assert!(matches!(log.append(&[batch(0, 1)]), Err(Error::Stopped)));
    drop(log);
    assert_eq!(replayed(path).len(), appended);
}

#[test]
fn a_log_with_room_begins_though_the_disk_has_none_for_a_stamp() {
    let directory = directory();
    let path = directory.path();
    let (mut log, _) = open(path).unwrap();
    let draft = path.join("manifest.new");
    std::os::unix::fs::symlink("/dev/full", &draft).unwrap();
    log.begin_stamping();
    // The recycler takes requests in order, so the stamp has failed once it has made a segment.
    log.append(&[batch(0, 100_000)]).unwrap();
    let error = loop {
        if let Err(error) = log.append(&[batch(0, 1)]) {
            break error;
        }
        std::thread::sleep(std::time::Duration::from_millis(1));
    };
    assert!(matches!(error, Error::DiskFull { .. }), "{error}");
    assert_eq!(segments(path).len(), 2, "it stopped before it needed a segment");
}

#[test]
fn a_log_is_opened_once_at_a_time() {
    let directory = directory();
    let first = open(directory.path()).unwrap();
    assert!(matches!(open(directory.path()), Err(Error::Locked { .. })));
    assert!(matches!(set_aside(directory.path()), Err(Error::Locked { .. })));
    drop(first);
    open(directory.path()).unwrap();
}

#[test]
fn another_format_is_refused_as_such() {
    let directory = directory();
    let mut manifest = b"Shardline log\n\x63\0\0\0anything".to_vec();
    manifest.extend(crc_fast::crc32_iscsi(&manifest).to_le_bytes());
    fs::write(directory.path().join("manifest"), manifest).unwrap();
    assert!(matches!(open(directory.path()), Err(Error::Version { found: 99, supported: 4, .. })));
}

#[test]
fn a_log_set_aside_is_kept_and_leaves_an_empty_one() {
    let directory = directory();
    let path = directory.path();
    for seed in 0..2 {
        append(path, &[batch(seed, 10)]);
        let aside = set_aside(path).unwrap();
        assert!(replayed(path).is_empty());
        assert_eq!(replayed(&aside), [batch(seed, 10)]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    /// Garbage over any part of any file costs the last group at most, or else is noticed.
    #[test]
    fn garbage_is_never_replayed(
        in_manifest: bool,
        block in 0..5usize,
        offset in 0..100usize,
        garbage in vec(any::<u8>(), 0..BLOCK),
        is_cut: bool,
    ) {
        let directory = directory();
        let path = directory.path();
        let batches: Batches = (0..4).map(|seed| batch(seed, 50)).collect();
        batches.chunks(1).for_each(|group| append(path, group));
        let file = if in_manifest { path.join("manifest") } else { segments(path).remove(0) };
        let mut content = fs::read(&file).unwrap();
        let start = (block * BLOCK + offset) % content.len();
        let end = if is_cut { content.len() } else { content.len().min(start + garbage.len()) };
        // Garbage that runs on into the last group makes the one before it the last.
        let last = if start < 3 * BLOCK && end > 3 * BLOCK { 2 } else { 3 };
        content.splice(start..end, garbage);
        fs::write(&file, content).unwrap();
        match open(path) {
            Ok((_, replayed)) => assert!(replayed.len() >= last && batches.starts_with(&replayed)),
            Err(error) => assert!(matches!(error, Error::Damaged { .. }), "{error}"),
        }
    }
}

/// A panic stands for a crash.
#[test]
fn thinning_that_stops_anywhere_leaves_the_later_batches_whole() {
    for stop in 0..=10 {
        let directory = directory();
        let (path, mut seen) = (directory.path(), 0);
        let batches = long_log(path);
        let (mut log, _) = open(path).unwrap();
        log.begin_stamping();
        log.seal().unwrap();
        drop(log);
        let thinning = Thinning::read(path, |_| {}).unwrap().unwrap();
        _ = std::panic::catch_unwind(move || {
            let thin = |batch: &[u8]| {
                assert!(seen < stop);
                seen += 1;
                batch[..10].to_vec()
            };
            thinning.rewrite(thin).unwrap();
        });
        assert!(!shardline_wal::is_copied(path));
        append(path, &[batch(0, 5000)]);
        let found = replayed(path);
        let thinned = found.iter().take_while(|it| it.len() == 10).count();
        assert!(found.iter().zip(&batches).all(|(found, whole)| whole.starts_with(found)));
        assert_eq!(found[thinned..], [&batches[thinned..], &[batch(0, 5000)]].concat());
        let bytes: u64 = segments(path).iter().map(|it| it.metadata().unwrap().len()).sum();
        assert!(stop < 10 || thinned == 10 && bytes < 600_000, "{thinned} in {bytes} bytes");
    }
}

#[test]
fn a_group_that_is_resumed_is_there_once() {
    for has_arrived in [false, true] {
        let (directory, group) = (directory(), [batch(0, 100)]);
        let position = open(directory.path()).unwrap().0.next_position();
        if has_arrived {
            append(directory.path(), &group);
        }
        open(directory.path()).unwrap().0.resume(position, &group, true).unwrap();
        assert_eq!(replayed(directory.path()), group);
    }
}

#[test]
fn a_renewal_leaves_nothing_of_what_was_trimmed_in_any_file() {
    use shardline_wal::Renewal;

    let directory = directory();
    let (mut log, _) = open(directory.path()).unwrap();
    let secret = b"erased".repeat(20_000);
    // Enough for spares, and for a segment that is ready and was one.
    for _ in 0..400 {
        log.append(&[&secret]).unwrap();
        log.trim(1);
    }
    log.begin_renewal();
    let deadline = Instant::now() + Duration::from_secs(60);
    while log.renewal() != Some(Renewal::Done) {
        assert!(Instant::now() < deadline, "{:?}", log.renewal());
        log.append(&[b"kept"]).unwrap();
        log.trim(1);
        std::thread::sleep(Duration::from_millis(5));
    }
    for path in segments(directory.path()) {
        let bytes = fs::read(&path).unwrap_or_default();
        assert!(!bytes.windows(6).any(|it| it == b"erased"), "{path:?}");
    }
    drop(log);
    assert_eq!(replayed(directory.path()).last().unwrap(), b"kept");
}
