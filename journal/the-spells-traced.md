# `live`'s spells, traced

## The problem
At 170,000 to 180,000 tx/s, [`live`](live-at-the-peak.md) had spells of seconds with a p99 of hundreds of ms. Nobody knew why.
**The long spells are the disk's, and are not fixed.** Shorter stalls came from the process's lock on its mappings, and are now rarer. **No gain in p99 was shown.**

[A patch](patches/live-stalls.patch) samples the counters each second, and reads the kernel's stack of any shard or disk thread that has made no turn for 15 ms.
All runs have four nodes, a million riders, 32 CPUs and one disk. *Wait* is the seconds for which the CPUs waited for their host. The books were right in all.

## The runs
One guided binary ran at 170,000 for 170 s, in this order. Each run had memory that the machine had mostly never used. *After* has the four changes below.

| | Wait | p50 / p99 / p99.9, ms | Spells, at seconds | Fsyncs over 12 ms | Shards' phases over 12 ms | Shards seen waiting for the mappings |
|---|--:|---|---|--:|--:|--:|
| After | 7.2 | 5.2 / 381 / 532 | 95 to 97, 124 to 133 | 419 | 25 | 1 |
| Before | 3.6 | 4.7 / 26 / 61 | 32 to 33 | 30 | 61 | 17 |
| After | 30 | 5.5 / 182 / 248 | 112 to 119 | 121 | 18 | 5 |
| After | 5.7 | 4.6 / 30 / 108 | 130 to 132 | 135 | 24 | 2 |

The one run of the old code had no spell of the disk's, and the best tail. We take that for chance, since no change alters what is written or when, and the old code had such spells before. These runs cannot prove it.

## The long spells
In each of the three runs, all four nodes' fsyncs became slow at the same instants, and took 15 to 97 ms. Their threads were in the device's flush, or waiting for a write.
Idle CPUs rose from 6 to as many as 13, and the host took none. Commits fell to 131,000 a second, and the backlog then drained at 195,000.

| Suspect | Evidence |
|---|---|
| Checkpoints' bytes | Not directly. The worst seconds wrote 111 to 128 MB, and calm ones up to 384. But each long spell came during a wave of checkpoints or within 20 s of its end, after 17 GB or more |
| The virtual disk's host, writing back what it had cached | That would fit, but cannot be seen from inside |
| The archive on the log's disk | Not ruled out. It wrote evenly |
| Capacity sinks with age | A little. Flat out for 130 s, with no profile and a wait of 119 s in four runs, it went from 175,000 to 161,000. Trees, the report, checkpoints and copied leaves each took about 1 µs more |
| The load generator | The old code's spell at 32 s had one of its threads at 99%, and no slow fsync or phase |
| Splits, moves, bases, reclaim and compaction of memory | None was among the counters that told slow seconds from calm ones |

## The short stalls
The prefaulting thread asked for up to 64 MiB in one call, which holds the lock on the process's mappings. In fresh memory that takes tens of ms.
A report pauses a piece for each partition, and a shard kept only four stacks. So each report mapped stacks, which waited for that lock. Other shards' page faults then waited behind them.

| Change | Its own gain |
|---|---|
| Prefault one huge page in each call | With the next, shards were seen at that lock 1 to 5 times against 17. They were not timed apart |
| A shard with a large heap keeps 32 stacks | See above |
| The log's encryption reuses its buffer | The disk threads' page faults fell from about 5 a second to under 0.5. In a profile, half of the samples in stalls had been there |
| [No spare thread](long-scans.md#the-spare-thread-was-deleted) | Late in a run, a typical second's p99 fell by 1.6 and 3.6 ms. Early on it did not fall |

On another machine, 147,000 for three minutes gave 4.1 / 18 / 44 ms in fresh memory. It then gave 3.5 / 11 / 18 in used memory, with the buffer reused. The wait was 27 for both and a short run flat out.

## Where the time goes
At 170,000, after the changes, in the last run. Shards poll, so their time includes waiting.

| A payment's µs | User | System |
|---|--:|--:|
| Shards | 74.5 | 40.1 |
| The log's threads | 2.3 | 4.0 |
| The archive | 1.5 | 0.4 |
| The feed | 1.2 | 0.1 |
| Prefaulting | 0 | 1.1 |

In a calm second, a cross-shard payment spends about eight times as long in its prepare and commit as in transit. In a spell all three double or treble.

## Expiry
Each row is one guided run flat out for 60 s, with `-Dkeep=1`. It sets the last 30 s, which hold two sweeps, against its own first 12, which have no deletes. The wait was 14 for these and the next three.

| | Thousand tx/s | Thousand deletes a second | Ratio |
|---|---|--:|--:|
| As it is | 234, then 198 | 264 | 0.85 |
| Batches of up to 2,048 rows, not 256, and so fewer bindings and commits | 236, then 181 | 249 | 0.77 |
| No second test of a row whose digest is unchanged | 237, then 159 | 259 | 0.67 |

Neither was kept. The third only removes work, so **the noise is larger than the gap to 0.8,** and that target is not shown to be met. At the height of a sweep the first run served 145,000.
In a profile, a payment's shards took 35 µs more than their 116. The `DELETE` had 9.5, backups and participants 6.4, commits 4.8, locking and testing 2.0, and binding 0.5.

## A node killed, rebuilt and added
One guided run each, at 103,000 for 36 s. No later second had a p99 over 25 ms in any, but this is under half of the target's rate, and too short.

| | The kill's second, p99 in ms | The worst later second | Seconds to add a node |
|---|--:|--:|--:|
| As it is | 228 | 11 | 15 |
| Rebuilds at 25 MB a second, not 100 | 307 | 17 | 16 |
| A window of 128 KiB for each shard, not 512 | 274 | 10 | 15 |

Neither was kept.

## Each missed target
| Target | Reached | Roofline | Designs that were built and measured |
|---|---|---|---|
| Plain at 220,000: p99 5, p99.9 10 | 4.9 to 6.0; 8.3 to 12.4 | None was measured for latency. The median is 2.5 | [A budget for checkpoints; that with an earlier start](background-bytes.md). Files of their own were not built |
| `live` at 220,000: 10 and 25 | 30 to 381 and 108 to 532, at 170,000 | Flat out is 225,000 to 269,000, so the queue alone is near 25 ms | [A cheaper scan; a spare thread](long-scans.md); [fewer slices; a longer lead](live-at-the-peak.md); the changes above |
| With faults: 25 after the first second | Met only at 103,000; 26 to 130 at 130,000 | Three nodes have at most three quarters of four's rate, or 190,000. That is under the load | A lower rate for rebuilds; a narrower window |
| Plain flat out: 450,000 | 352,000 to 384,000 | 525,000, measured with the same messages and syncs and no engine | [Six and seven shards a node](live-at-the-peak.md#what-the-tail-is-made-of); [prefetching](cold-lines.md); [io_uring](shard-threads.md) |
| `live` flat out: 360,000 | 225,000 to 269,000 | [385,000](live-at-the-peak.md#where-the-time-goes), estimated from its instructions | [Fewer partitions; pinned shards; the binary on huge pages](live-at-the-peak.md#where-the-time-goes) |
| Expiry: 0.8 | 0.62 to 0.85 | About 0.83, estimated, if SQL's 12 of the 35 µs cost nothing | Larger batches; no second test. Deleting by ranges was not built |

## What stands in the way
- Four logs and the archive share one virtual disk, whose slow seconds hit both copies of every commit. A disk for each node, and an archive elsewhere, were not tried at this rate.
- A payment costs 100 µs on its shards, spread thinly. With little to spare, a stall of one second takes several to drain.
- The allocator's own calls still sometimes wait for the lock on mappings.
