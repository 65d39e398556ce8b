# A disk from before the cluster grew

**The problem.** A node that restarts never trusts its disk alone: a reunion hears from every node that the disk
names. But a disk from when the cluster was one node names nobody. Put back after the cluster had grown, it served its
old rows, unless another node happened to dial it first. We knew by reasoning, and the simulator had been told not
to try it.

Nothing on that disk can tell. The node is in exactly the state of a lone node that has restarted.

| Option | |
|---|---|
| Wait a moment, for the others to dial | Enough while they are running. Not in a power cut, and a timeout must not decide an answer |
| Refuse to let a node join one that was started alone | Sound, but the usual way to make a second node would fail |
| Need a flag to restart alone | Sound until somebody leaves the flag in a unit file |
| **Believe the command line** | `--join` is not on the disk, so it is never an old copy |

We do the last, and the first as well for a node that has no `--join`
([`solitude.rs`](../crates/replication/src/old_disks/stale_disk.rs)). The price is that a cluster which has truly shrunk to one
machine waits, and says why, until the others are taken out of its `--join`.

**What failed.** The first rule was "I am the only member". With such disks allowed, the simulator lost a write in
100,000 seeds: two nodes founded a cluster on one machine, both got old disks, and they reunited with each other. What
matters is whether the disk names another *machine*.

The second rule ended the doubt for good once a member on another machine was known, and gave two more wrong answers in the
simulator. The only such member could be declared lost, and the old disk then served alone. And a new node could join through the
old disk, count as company, and reunite with it. Now company must be a member that the disk named or that holds a settled copy,
and the doubt returns if the last of them is given up. The first of those fixes in turn left one seed stuck for good, so the doubt
also ends once such a member has the same directory.

**What cannot be mended.** A cluster of one node has one disk. If that is replaced by an old copy, nothing knows.
