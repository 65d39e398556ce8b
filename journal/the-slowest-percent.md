# Where the slowest 1% came from

**The problem.** On 16 nodes the baseline held 80,000 tx/s with a cross-shard median of 6 ms and a p99
of 50 to 100. With the logs on a RAM disk, p99 at 100,000 tx/s was 15 and 23 ms. So it was the disk, and
it took five wrong guesses to find out how. Each figure below is one run of 4 to 22 s, on a virtual
machine whose host was at times busy; only the large differences mean anything.

| Guess | Tried | Cross-shard p99 at 80,000 tx/s, ms |
|---|---|---|
| Bursts of zeroing new segments | As it was | 77, 75 |
| | Zeroing spread over a second (`0813180`, undone in `57120b8`) | 52, 107 |
| Zeroing or checkpoints at all | Logs zeroed beforehand, no checkpoints | 82 |
| The disk itself stalls | 16 bare writers for 3 s, no database | 23,000 syncs a second; p99 1.3, worst 2.3 to 18 |
| Huge pages being faulted in | Huge pages off | 99 against 105 and 83 (all payments) |
| Sleeping and waking | Spinning 100 µs, or waiting 200 µs between turns | no better, at 50,000 and 100,000 |

The clue was a run meant as a control: with no zeroing at all, so that every sync was *slower*, p99
fell to 32. Logging slow steps then showed that syncs were almost never slow. Turns were, on one node
after another.

**The cause, as far as we can tell.** This disk has one queue, and all its interrupts go to one
processor. Sixteen logs that each sync as fast as they can make 22,000 syncs a second, each of three
requests (data, inode, flush) with a thread to wake. That processor had no idle time left, and spent up
to 40% in soft interrupts. A node that is scheduled there runs at a fraction of its speed. And the extra
syncs bought nothing: at 7,600 a second a bare sync takes 0.3 ms, and at 23,000 it takes 0.65.

| All payments, 80,000 tx/s | p50 | p99 | Flat out, 256 clients |
|---|---|---|---|
| As it was | 4.1, 4.5, 5.3 | 83, 105, 42 | 66,662; 69,320; 68,831 |
| Nodes kept off that processor | 4.3 | 36 | 64,096 |
| At most one sync in 1.2 ms | 5.4, 5.1 | 68, 146 | 57,657; 65,138 |
| At most one in 2 ms | 4.0, 4.8 | 10, 16 | 64,781; 50,902 |
| **Both** | 4.2 | 15 | 54,964 |

Three more runs, while the host took a fifth to a third of our processor time, gave 113 to 1,876 ms
whatever was set.

**What we do.** Both. `cluster start` tells each node how many share its disk, and each keeps to a share
of the syncs, with unused turns saved up so that a light load never waits. A node with a disk of its own
never waits at all. Keeping off the processor is the less proven half. **The price** is the median at
moderate load: 4.7 ms at 10,000 tx/s, where the disk could do better.

**Later** we found that the disk threads themselves were part of it. Each wakes a thousand times a second, wherever the
scheduler likes, and the load generator's threads spent 3 to 10% of their time waiting for a processor. With all sixteen on two
processors of their own that fell to 1%, and the disk could be asked twice as often. Three runs each, on a quiet host:

| Disk threads; at most one sync in | Cross-shard p50 at 90,000 tx/s | p99 | Flat out, 256 clients |
|---|---|---|---|
| Anywhere; 2 ms | 7.0, 6.8, 7.5 | 15.0, 15.1, 12.7 | 68,000 each time |
| On two processors; 2 ms | 6.7, 6.5, 7.0 | 10.8, 10.6, 15.6 | 68,000 to 71,000 |
| **On two; 1 ms** | 5.8, 5.4, 6.0 | 24.2, 10.8, 13.6 | 79,000 to 80,000 |
| On three; 0.5 ms | 5.5, 5.4, 5.7 | 14.3, 15.2, 11.1 | 80,000 to 83,000 |

The median and the throughput gain. Runs of 3 s cannot tell these p99s apart. Pinning each node's own thread gained nothing.

## Three smaller causes, found by reading and counting

Their gains were not measured apart.

- **Releasing a hot row was cubic.** While the settlement reader waited, each of *n* releases looked at
  every waiter, and for each at every holder. On six machines, 17,600 hot payments a second with the
  reads had reached only 11,400; with `41c5c2b` and `93c8f3e` the rate held.
- **Asking after late answers fed the overload.** Every 40 ms each late request, branch and decision
  asked again and looked for a new primary. One overloaded node heard 9,009 outcomes twice. Now they ask
  every third time, unless a connection has broken or the primary has changed.
- **Checkpoints ran at 32 MB/s a node**, all at once. Now they write as much as the rest of the log does.

## The first second

Short pgbench runs had a p99 of 45 ms where a long one had 11. pgbench prepares each script on each
connection when it first needs it, and blocks the whole thread meanwhile. We made a round trip to a backup
for every such `Parse`, to be sure of the schema. But a client that does not ask for the types is told
nothing, and the statement is checked again where it runs. Without that trip, p99 of 6 s at 50,000 tx/s went
from 89, 59 and 104 ms to 22, 29 and 14, in alternating runs on a busy host.

## What limits throughput

The 16 node threads, all busy. At 165,000 tx/s a payment costs about 65 µs in our code and 40 in the
kernel, spread thinly: in the baseline's profile the kernel had 33% of a node's time, transactions 13%,
SQL 7%, the allocator 7%, the trees 6% and replication 5%, and no function of ours had 2%. The same `tap`
takes 10 µs in a warm loop, so we take most of it to be cache misses; the machine has no counters to show
it. Whole-program optimisation in one unit gave 9% (160,710 against 141,609; 157,004 against 149,557) for
a build of 4.5 minutes. We took only one unit a crate, and did not time that by itself.

Near the limit, waits are turns: a node writes to 15 peers each turn, a turn takes most of a millisecond,
and a cross-shard payment needs about eleven in series.

A node is always busy, since it batches more as the load grows, so the cost of a packet shows best across loads: at 4.3 packets
a transaction it costs 200 µs, and at 1.5, about 105. We tried four things on that, in one binary with a switch for each. The host
became busy during the second round, which spoilt its last runs.

| Two rounds, tx/s | Flat out, 2,048 clients | 256 clients | |
|---|---|---|---|
| As it was | 132,000; 152,000 | 69,000; 77,000 | |
| **The block freed last is used next** | 154,000; 169,000 | 78,000; 84,000 | kept |
| jemalloc, which does much the same | 137,000; 163,000 | 76,000; 84,000 | |
| Reno in place of BBR | 138,000; 160,000 | 73,000; 80,000 | kept; no gain could be seen between machines |
| A second thread sends to peers | 130,000 | 58,000; 68,000 | |
| It sends to clients too | 143,000 | 61,000 | |

**The allocator** was a surprise, because the profile gave it only 7%. mimalloc goes through all the free blocks of a page before
it reuses one, so short-lived blocks walk through megabytes and push everything else out of the cache. A stack of freed blocks in
front of it ([`allocator.rs`](../crates/server/src/tuning/allocator.rs)) is the one place where we preferred our own code to a library's.
What was added at the same time (glimpses, fibers, more watchful liveness) has since spent that gain: timed in turn
with the older commit, the peak has not moved.

**The sending thread** was our best hope, since a quarter of a node's time is in `send` and twelve cores were idle. But each hand-over
is a wake-up, the two threads were often put on one processor, and the node's own time in user code rose by a tenth or more.

[A later entry](processor-time.md) has what came next. We decided against Unix sockets or shared memory
between local nodes, since it would flatter this benchmark and do nothing for 200 machines.
