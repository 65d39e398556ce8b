//! Sums up what no copy of a log's files keeps, and what no change of owner or mode alters: when each was
//! born, and when the last, the manifest, was written. Where the file system has no times of birth, the
//! inodes' numbers and generations stand in for them.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

/// Since cluster version 3.
pub type Stamp = [u8; 4];

/// Begins a stamp of generations. Only its other half is a checksum.
const OF_GENERATIONS: [u8; 2] = *b"gn";

/// None if the file system tells neither.
pub fn of(files: &[PathBuf]) -> Option<Stamp> {
    sum_up(files, birth).or_else(|| of_generations(files))
}

/// One of the same kind, since another kernel may tell more of the births, or less.
pub fn to_compare_with(recorded: Option<Stamp>, files: &[PathBuf]) -> Option<Stamp> {
    let of_births = sum_up(files, birth);
    match recorded {
        None => of(files),
        Some(it) if it.starts_with(&OF_GENERATIONS) && of_births != recorded => {
            of_generations(files)
        }
        Some(_) => of_births,
    }
}

fn of_generations(files: &[PathBuf]) -> Option<Stamp> {
    let mut stamp = sum_up(files, generation)?;
    stamp[..2].copy_from_slice(&OF_GENERATIONS);
    Some(stamp)
}

fn sum_up(files: &[PathBuf], identity: fn(&Path) -> Option<u128>) -> Option<Stamp> {
    let written = nanoseconds(fs::metadata(files.last()?).ok()?.modified().ok()?);
    let parts = files.iter().map(|it| identity(it)).chain([written]);
    let parts: Option<Vec<_>> = parts.map(|it| it.map(u128::to_le_bytes)).collect();
    Some(crc_fast::crc32_iscsi(parts?.as_flattened()).to_le_bytes())
}

/// A time of zero is unknown too: Btrfs on older kernels resets the births of new files in a power cut.
fn nanoseconds(time: SystemTime) -> Option<u128> {
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_nanos()).filter(|&it| it > 0)
}

fn birth(path: &Path) -> Option<u128> {
    nanoseconds(fs::metadata(path).ok()?.created().ok()?)
}

/// An inode's number is soon used again, but then with another generation.
fn generation(path: &Path) -> Option<u128> {
    let (file, mut generation) = (File::open(path).ok()?, 0_u64);
    // SAFETY: the descriptor is open, and the kernel writes no more than a `long`.
    #[expect(unsafe_code, reason = "no library wraps this request")]
    let status =
        unsafe { libc::ioctl(file.as_raw_fd(), libc::FS_IOC_GETVERSION, &raw mut generation) };
    let number = file.metadata().ok()?.ino();
    (status == 0).then_some(u128::from(number) << 64 | u128::from(generation))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_birth_that_the_file_system_has_lost_gives_no_stamp() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let files = [file.path().to_owned()];
        assert!(sum_up(&files, |_| nanoseconds(SystemTime::now())).is_some());
        assert_eq!(
            [sum_up(&files, |_| None), sum_up(&files, |_| nanoseconds(UNIX_EPOCH))],
            [None; 2]
        );
    }
}
