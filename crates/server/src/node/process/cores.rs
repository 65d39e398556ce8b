//! How many shards a node runs unless it is told.

use std::num::NonZero;

use rustix::process::{Resource, getrlimit};

pub const MOST: u16 = 256;
/// Each shard has its own caches, and its share of the room for big transactions.
const MEMORY_EACH: u64 = 512 << 20;
/// Its thread and its fibers reserve large stacks, which counts under `ulimit -v`.
const ADDRESS_SPACE_EACH: u64 = 16 << 30;
/// On four CPUs a third shard adds little throughput and a fourth none, while each adds wake-ups to
/// every commit. See `journal/cores-of-a-small-machine.md`.
const LEAST_SPARE: u64 = 2;

/// `sharers` is the number of nodes on the machine.
pub fn by_default(sharers: u32, memory_limit: u64) -> NonZero<u16> {
    // This heeds the affinity mask and a control group's quota.
    let cpus = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    let address_space = getrlimit(Resource::As).current.unwrap_or(u64::MAX);
    within(cpus, sharers.into(), memory_limit, address_space)
}

/// Some CPUs are left for the log, the workers and the kernel's networking. Nodes that share a
/// machine leave more, since their clients are usually there too. With nearly every CPU busy, Linux
/// stops looking for an idle one, and wakes threads behind others.
fn within(cpus: u64, sharers: u64, memory_limit: u64, address_space: u64) -> NonZero<u16> {
    let spare = (cpus / 8).max(LEAST_SPARE).min(cpus / 2);
    let own = if sharers > 1 { (cpus - cpus / 3) / sharers } else { cpus - spare };
    let count = own.min(memory_limit / MEMORY_EACH).min(address_space / ADDRESS_SPACE_EACH);
    NonZero::new(count.min(MOST.into()) as u16).unwrap_or(NonZero::<u16>::MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_divide_the_machine_and_keep_within_their_limits() {
        let among = |cpus, sharers| within(cpus, sharers, u64::MAX, u64::MAX).get();
        assert_eq!([1, 4, 16, 1000].map(|sharers| among(32, sharers)), [28, 5, 1, 1]);
        assert_eq!([1, 2, 4, 8, 1024].map(|cpus| among(cpus, 1)), [1, 1, 2, 6, MOST]);
        assert_eq!(within(32, 1, 1 << 30, u64::MAX).get(), 2);
        assert_eq!(within(32, 1, u64::MAX, 8 << 30).get(), 1);
    }
}
