# Bulk commits

**The problem.** A partition's share of a transaction was prepared in one record and applied in another.
`pgbench -i -s 20` failed now and then by a false failover. A million rows under one distribution value never
committed: each try stalled its node, failed over, and started again.

| Design | 1 million rows in one partition | 3 million |
|---|---|---|
| One record each | 40001 after 15 s, and 425 takeovers | |
| Applied in slices from the one prepare record; one lock a table | 6.0 s; longest wait 175 ms (debug build) | 40001: the prepare record alone took 370 ms, and then 200 |
| **Prepared in slices too** (`bulk.rs`) | 2.4 s; 16 ms | 7.7 s; 58 ms |

We also thought of refusing such transactions. But nobody chooses how rows fall: an index on a column with few
values puts most of its entries in one partition.

The second design applied its slices again from the start after a failover, and a new primary had to decode all
the writes before it served. The third is simpler. A slice is a ready-made record kept as a row, so applying it and
deleting it are one step, and a new primary decodes nothing. The price is that no work may follow, so a branch
that prepares early still saves one record. The SQL layer therefore no longer defers a big write.

## Patience

With the stalls gone we expected `pgbench -i -s 100` to pass. It failed at its commit, with no failover at all, and
so did an index on 3 million rows. An attempt gave up on a participant 30 ms after its node seemed quiet, which suits a
payment and not a minute's work. An attempt now adds to its patience all that it has run beyond a second. After that
both passed: `-s 100` on four nodes in 64 s on a quiet machine, and in 81 s on a busy one. That is two runs of two.
`-s 20` passed six times of six on the busy one, with no failover.

## One slice at a time

A `COPY` of 10 million rows stalled every node for 0.4 to 0.7 s at its commit. Each partition paced only its own slices, so a node with 64 primaries and 64 backups could have 32 MB of them on their way.
A shard now has one (`runtime/slice_gate.rs`), and a partition whose backup is away gives up its turn after 40 ms.

That cause was found by reading, and **the stall has not been measured since**. The price is that a shard commits at most 256 KiB of bulk rows in each round trip and fsync.
A partition's prepare record, and the freeing of its up to 130,000 locks, still take one turn each.
