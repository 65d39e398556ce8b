# The log's files

## The problem

Every commit waits for a sync on two nodes, and a cross-shard payment for two such in a row. Sixteen
nodes may share one disk, and a thousand must be able to start on one. And a node has to know when its
disk has lost something, since a short log that looks whole could be served as the truth.

## How to sync

`crates/wal/examples/sync_methods.rs`: 4 KiB commits, ext4 on a virtual disk without FUA, in
microseconds (p50 / p99).

| Method | 16 writers | 16 writers again | 1 writer |
|---|---|---|---|
| appended, `fdatasync` | 1,460 / 4,161 | 1,175 / 3,462 | 297 / 1,203 |
| appended, `O_DIRECT`, `fdatasync` | 1,523 / 4,696 | 1,176 / 3,577 | 198 / 640 |
| `fallocate`, `O_DIRECT`, `fdatasync` | 1,559 / 4,936 | 1,116 / 3,546 | 170 / 484 |
| zeroed, `fdatasync` | 590 / 1,274 | 613 / 1,489 | 112 / 333 |
| zeroed, `O_DSYNC` | 600 / 1,601 | 594 / 1,399 | 111 / 348 |
| **zeroed, `O_DIRECT`, `fdatasync`** | 545 / 1,104 | 572 / 1,990 | 103 / 405 |
| zeroed, `O_DIRECT`, `O_DSYNC` | 543 / 1,141 | 567 / 1,258 | 103 / 311 |

What matters is to overwrite blocks that were really written; `fallocate` is no better than appending.
`O_DIRECT` gains 7% and keeps the log out of the page cache. `O_DSYNC` gains nothing, and would sync
each piece of a long group.

## Zeroing and recycling

Zeroing doubles what is written, and commits feel it even though another thread does it.
`crates/wal/examples/commits.rs`, 16 whole logs committing 8,000-byte groups flat out, in microseconds:

| Next segments are | p50 | p99 | p99.9 | Worst |
|---|---|---|---|---|
| zeroed, first 40 MB | 651 | 4,327 | 7,864 | 14,104 |
| zeroed, next 40 MB | 673 | 3,076 | 7,731 | 18,973 |
| recycled | 585 | 1,150 | 1,577 | 2,689 |

So trimmed segments are kept and used again as they are, up to 1 GB of them or so. A log that is
still growing has to zero. Pacing that was tried and not kept, because other work on the disk drowned
the difference: p99 in the first 40 MB was 3.6 and 4.7 ms with 256 KiB writes, 3.4 with 32 KiB,
3.1 and 3.4 with 64 KiB and a 1 ms pause, 3.7 with 256 KiB and a 6 ms pause, and 5.6 with 2 MiB.

A commit never waits for a segment: if none is ready it lengthens the current one. Segments double
from 256 KiB to 16 MiB, and a new log took 3 ms to create. Replay from disk ran at 1,200 to 1,500 MB/s
(275 MB/s when the log was groups of 400 MB).

## Torn or damaged

- **Each group starts a new 4 KiB block.** Filling up the last block would rewrite synced bytes, and a
  torn write could then lose an acknowledged commit. The price is 2 KiB a group on average.
- **One checksum for the whole group**, since its blocks can reach the disk in any order. With one for
  each batch, a good batch behind a bad one would prove nothing. As it is, any later header proves
  damage.
- **A manifest lists the segments.** Headers that chain segments together cannot show that the first
  or the last is missing. The background thread writes it, so it costs a commit nothing.
- **Recovery zeroes the block where the next group goes.** Otherwise a torn group could come back after
  it had been denied: its header survives one crash, and its retry writes only the missing block
  before the next.

Two things cannot be seen from the files: damage that begins in the last group, or that also wipes
every later header, looks like a torn write; and an old copy of the whole directory looks like a
shorter log. Replication therefore never trusts one restarted disk to be current. Where there is no second
disk, a [seal](bugs/lone-node-takes-a-damaged-tail-for-its-end.md) shows the first.
