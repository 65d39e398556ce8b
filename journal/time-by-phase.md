# A transaction's time, by phase

**The problem.** The only latency that a node reported was the whole, at the gateway. On many machines nobody could say whether a cross-shard payment's p99 was queues, locks, votes or disks,
and a slow statement's line had no more than its text.

## Options

| Option | For | Against |
|---|---|---|
| Each node keeps histograms of its own phases | No message changes | A payment that was slow for its client cannot be picked out: the coordinator does not know the whole, and percentiles of parts do not add up |
| Trace a sample | Any detail | The slowest 1% of a 1% sample is too few, and the slow line needs every statement's |
| **The answer carries the coordinator's phases** | The gateway has all the parts of every transaction, and what is left over is the transit | A few bytes on each answer, and cluster version 6 |

A phase ends where the coordinator already waits, and reads the turn's clock, so there is no system call. A phase of no time costs one comparison.
Waits for locks were already reported to the attempt for `pg_stat_statements`. They are taken out of the phase that they fell in, and capped by it, since partitions wait side by side.

The gateway sums the parts by the doubling that the whole falls in. That gives "the slowest 1%, by phase" from counters, with no percentile of a part.

## Cost

By `shardline-bill`, in a build without LTO:

| | Tap, before | After | `pay`, before | After |
|---|---|---|---|---|
| Instructions | 50,517 | 51,460 | 97,902 | 98,807 |
| Bytes sent | 286 | 289 | 844 | 847 |
| Bytes allocated | 7,411 | 7,504 | 16,365 | 16,461 |

Messages and allocations are the same. The 940 instructions are spread thin: 230 to encode and decode, 200 for the histograms, 130 in larger copies, and 50 for the backups' acknowledgments.

## What it cannot see

- When the backup answers the gateway directly, the answer leaves before the commit is durable. The commit and the trips are then one part, `commit_and_transit`.
- Work within one turn takes no time on that clock, and lands in the next wait.
- The time that a statement lies in the gateway's socket.
- After a failover only the last try is timed, and the earlier ones count as transit.

**Found on the way.** A simple query waits for admission before it is parsed, and its transaction began only after that. So the latency histogram left out the very queue that overload makes.
