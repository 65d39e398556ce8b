//! CPU affinity for a node's threads, where one CPU takes all of a disk's interrupts.
//!
//! A virtual disk often has one queue, so one CPU wakes every thread that waits for it. With
//! many nodes on a machine that takes most of its time, yet the scheduler sees it as free. A node
//! that lands there runs at a fraction of its speed, and every cross-shard payment feels it.
//!
//! The disk threads of those nodes wake tens of thousands of times a second, each for microseconds.
//! Left to roam they interrupt whatever is running, so they share a few CPUs of their own.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use rustix::fs::{major, minor};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Fewer nodes on a disk than this do not wake often enough to matter.
const MANY_SHARERS: u32 = 8;
/// One CPU in this many is for the disk threads.
const DISK_THREADS_SHARE: u32 = 16;

/// None for a thread that may run anywhere.
#[derive(Clone, Copy, Default)]
pub struct Affinity {
    pub node: Option<CpuSet>,
    pub disk: Option<CpuSet>,
}

impl Affinity {
    /// Leaves both threads free unless there are CPUs to spare.
    pub fn choose(data: &Path, sharers: u32) -> Affinity {
        let (Some(busy), Ok(mut node)) = (interrupt_cpus(data), sched_getaffinity(None)) else {
            return Affinity::default();
        };
        let count = node.count();
        if busy.is_empty() || busy.len() * 8 > count as usize {
            return Affinity::default();
        }
        busy.iter().for_each(|&cpu| node.unset(cpu));
        let mut disk = CpuSet::new();
        if (MANY_SHARERS..count).contains(&sharers) {
            let last_first = (0..CpuSet::MAX_CPU).rev().filter(|&cpu| node.is_set(cpu));
            for cpu in last_first.take((count / DISK_THREADS_SHARE) as usize).collect::<Vec<_>>() {
                node.unset(cpu);
                disk.set(cpu);
            }
        }
        Affinity { node: Some(node), disk: Some(disk).filter(|disk| disk.count() > 0) }
    }
}

/// A schema change wakes every node of a machine at once. Its coordinator then gets no larger a share
/// of the CPUs than any of them, and among a thousand its turn takes most of a second.
pub fn longest_queue(sharers: u32) -> Duration {
    Duration::from_millis(1) * sharers.saturating_sub(32)
}

/// Applies to the calling thread. It is only for speed, so a refusal is ignored.
pub fn pin_to(cpus: Option<CpuSet>) {
    cpus.inspect(|cpus| _ = sched_setaffinity(None, cpus));
}

/// For a thread that runs for microseconds at a time. Since Linux 6.12, one that has asked for a short
/// time slice preempts others when it wakes, instead of waiting for the rest of theirs. It gets no
/// larger a share, so this needs no privilege.
#[expect(unsafe_code, reason = "rustix does not offer sched_setattr")]
pub fn ask_for_short_slices() {
    const SLICE_NANOS: u64 = 100_000;
    let Ok(sched_nice) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice,
        sched_priority: 0,
        sched_runtime: SLICE_NANOS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads only as many bytes as `size` says.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

fn interrupt_cpus(data: &Path) -> Option<Vec<usize>> {
    let device = fs::metadata(data).ok()?.dev();
    let disk =
        fs::canonicalize(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
    let interrupts = disk.ancestors().find_map(|bus| fs::read_dir(bus.join("msi_irqs")).ok())?;
    let cpus = interrupts.flatten().filter_map(|interrupt| {
        let folder = Path::new("/proc/irq").join(interrupt.file_name());
        // A virtio device has one more, which only announces changes to its configuration.
        let mut handlers = fs::read_dir(&folder).ok()?.flatten().map(|it| it.file_name());
        handlers.all(|name| !name.to_string_lossy().ends_with("-config")).then_some(())?;
        fs::read_to_string(folder.join("effective_affinity_list")).ok()?.trim().parse().ok()
    });
    Some(cpus.filter(|&cpu| cpu < CpuSet::MAX_CPU).collect())
}
