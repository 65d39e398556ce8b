//! Keeps the node's busy thread off a processor that takes all of its disk's interrupts.
//!
//! A virtual disk often has one queue, so one processor wakes every thread that waits for it. With
//! many nodes on a machine that takes most of its time, yet the scheduler sees it as free. A node
//! that lands there runs at a fraction of its speed, and every cross-shard payment feels it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{major, minor};
use rustix::thread::{sched_getaffinity, sched_setaffinity};

/// Applies to the calling thread. It does nothing unless there are processors to spare.
pub fn keep_away_from(data: &Path) {
    let (Some(busy), Ok(mut allowed)) = (processors_of(data), sched_getaffinity(None)) else {
        return;
    };
    if !busy.is_empty() && busy.len() * 8 <= allowed.count() as usize {
        busy.iter().for_each(|&processor| allowed.unset(processor));
        if sched_setaffinity(None, &allowed).is_ok() {
            tracing::debug!(?busy, "keeping off the processors that serve the disk");
        }
    }
}

fn processors_of(data: &Path) -> Option<Vec<usize>> {
    let device = fs::metadata(data).ok()?.dev();
    let disk =
        fs::canonicalize(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
    let interrupts = disk.ancestors().find_map(|bus| fs::read_dir(bus.join("msi_irqs")).ok())?;
    let processors = interrupts.flatten().filter_map(|interrupt| {
        let list =
            Path::new("/proc/irq").join(interrupt.file_name()).join("effective_affinity_list");
        fs::read_to_string(list).ok()?.trim().parse().ok()
    });
    Some(processors.filter(|&processor| processor < rustix::thread::CpuSet::MAX_CPU).collect())
}
