# Checkpoints must not hold up commits

## The problem
At 220,000 transactions a second, 0.5's cross-shard p99 was 23 to 111 ms, where 0.4 had 5. Runs of 5 s hid that, since no checkpoint falls in them.

Once the log was 4 MiB past its limit, a shard owed all of its overdue replicas at once. It paid 1 MiB every 0.5 ms, and could queue 32 MiB. Commits waited behind those bytes in
the same log. The catch-up could not just be removed, since it [keeps bulk updates from filling a disk](bugs/updates-outrun-checkpoints-and-rebuilds.md).

Steady traffic got there too. A shard began a checkpoint when the log would be too long by the end of its *own* replicas, but seven other shards write theirs meanwhile.

## The options
One guided binary, with the three behind a switch (the commit "Try three ways to pace checkpoints"). Four nodes and their clients share 32 cores of an AMD EPYC and one disk.
Plain Kestrel has a million riders, 2,048 clients and 220,000 offered for 60 s. They ran in turn, three times, and the CPUs waited 0.3 to 1.1 s for their host in a run. The books were right in all.

| | Cross-shard p99, ms | p99.9 | Seconds with a p99 over 10 ms | One node's checkpoints, MB |
|---|---|---|---|---|
| 0.5's rule | 86; 77; 108 | 154; 157; 164 | 7; 8; 12 | 260 to 270 |
| The same debt, under a budget | 4.4; 4.9; 4.5 | 6.8; 8.8; 6.6 | 1; 2; 0 | 275 to 277 |
| **The budget, an earlier start, and no lump of debt** | 4.3; 4.5; 4.1 | 6.8; 7.2; 6.1 | 1; 1; 1 | 377 to 381 |

**The budget gives nearly all of the gain.** A node may have 128 KiB of checkpoints awaiting the disk, and twice as much again as its other unsynced bytes (`log/budget.rs`).
An fsync frees it, so it follows the disk's speed with nothing to measure. A bulk writer's own fsyncs carry its share, which slows that writer and nobody else for long.

The third row is within the second's noise, and writes more in the first minute, since it begins its checkpoints sooner. It was kept because it also bounds the *rate*.
The second sends 128 KiB with every fsync until it has caught up, which a disk with a quota of bytes would answer with a stall. The third goes at the pace of other writes, or up to
three times that as the log passes its limit. It goes flat out only when nothing else has been written for 10 ms, or writers already wait for room. No disk with a quota was tried.

## Three minutes, at 91a6e4b3
The same load ran for 180 s, three times, on another machine whose host was busy at first. None failed a payment, and the books were right.

| The CPUs' wait for their host, s | p50 | p99 | p99.9 | Seconds with a p99 over 10 ms, and over 50 |
|--:|--:|--:|--:|---|
| 827 | 2,572 | 7,832 | 8,225 | 177 and 175 |
| 231 | 3.5 | 1,286 | 1,425 | 95 and 32 |
| 2.1 | 2.5 | 5.3 | 87 | 3 and 1 |

The first two probably lacked the CPU for that rate, but 0.5 did not run beside them. The third had one stall, which is not traced. So 5 and 10 ms over three minutes is **not met**.

## What was not built
- **A budget from measured fsync times.** A shared disk's fsyncs vary more by themselves than 128 KiB changes them, so it would have sat at its floor.
- **Files of their own** for checkpoints. [The reasons against them](checkpoints-in-the-log.md) still hold, but they have not been measured.
- **Rebuilds, splits and the archive's bases** are not under the budget. Their chunks count as other writes, and keep their own windows.

## The guard
`versions/background.rs` counts the checkpoint bytes ahead of each commit, after a bulk update. With 0.5's rule they are 1 to 2 MB, and 16 MB behind a stalled fsync. The limit is about 0.3 MB.
Its second test first failed on 0.5's rule for the wrong reason: the checkpoint had ended before the disk stalled.
