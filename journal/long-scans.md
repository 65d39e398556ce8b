# Long scans

## The problem
`live`'s report sums a ledger that only grows, on the shards that serve payments. That was [the likely cause](live-at-the-peak.md#the-spells) of its slow spells.
A row of a plain sum took 85 ns, and one with a filter or a grouping over 200. Each row worked out again which columns to decode, copied each operand, and evaluated `now() - interval` anew.

**Scans are now two to six times cheaper. [The spells had other causes.](the-spells-traced.md)**

## Options

| Option | Verdict |
|---|---|
| **One loop over a leaf's rows,** with constants settled and columns decoded only when needed | Built ([`sieve.rs`](../crates/sql/src/execute/read/sieve.rs)). It uses the same evaluator and accumulators as every other operator |
| **That loop on a thread that gets only idle CPUs** | Built, and [later deleted](#the-spare-thread-was-deleted) |
| Typed columns, a batch at a time | Not built. It is a second evaluator, and would serve only integers without NULLs. We estimate another factor of two for those |
| Keep the sums of unchanged subtrees | Not built. The ledger's keys are random, so at the peak every branch and a large part of the leaves change between two reports |
| Scan at the backups | Not built. They are on the same shards |
| The workers of `aside` | They have the shards' priority, and a long scan would hold up the parser's calls |
| A pin that keeps old rows instead of old leaves | Not built. Copying shared leaves had about 0.1% of the shards' samples, with a small ledger. A pin that lasts for seconds still costs a leaf for each write |

A thread with `SCHED_IDLE` cannot raise its priority again, and on a full machine it gets next to nothing. So it works on a copy of the position, a portion at a time.
If it has had under a tenth of a CPU for 100 ms, the shard does the work itself for a second. On a machine with five times its load, the shard did half to nearly all of it.
Scans under locks stay on the shard, and so do those that yield over an eighth of what they read. That includes a sort's input, even under a `LIMIT`, and the input of a join.

## What a row costs
`scripts/measure-scans`, on a quiet AMD EPYC with 2 or 3 million rows of about 50 bytes. Each figure is the mean of three scans in one run. The last two columns are of a guided build on another such machine.

| ns a row | Before | The loop | Of that, on the shard | And groups by their stored bytes, and arguments in place | On the shard |
|---|--:|--:|--:|--:|--:|
| `count(*)` | 47 | 12 | 0.7 | 16 | 0.9 |
| A sum of differences | 85 | 31 | 1.4 | 30 | 1.4 |
| `min`, `max` and a numeric sum | 252 | 101 | 3.1 | 55 | 2.6 |
| A sum with two conditions | 279 | 63 | 1.9 | 50 | 1.6 |
| Three groups, by a text | 240 | 168 | 6.6 | 75 | 2.4 |
| 10,000 uneven groups | 220 | 128 | 21 | 116 | 25 |
| A search for a few rows | 180 | 22 | 1.3 | 28 | 1.4 |

| Instructions a row, in that order | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|
| The old loop | 417 | 746 | 1,227 | 2,038 | 1,907 | 2,385 | 1,324 |
| The new | 157 | 373 | 642 | 508 | 740 | 1,735 | 269 |

Those are of one guided binary with only 60,000 rows, so they include each statement's fixed work and the node's idle turns under callgrind.
That build's training had few long scans, and its sum took 46 ns beside two other runs. The training's ledger now starts fifty times larger.

**The limit** is a row's 50 bytes, or 0.8 cache lines. At an assumed 10 GB/s for one core that is 5 ns. The machines have no counters, so misses were not measured.
A sum is at six times that. What stands in the way is the row's format: each tag must be read before the next column can be found.

A checkpoint reads its rows by the same walk over leaves. Its gain was not measured.

## What payments gained
One cluster changed between three ways every 8 s, in this order. It ran `live` at 130,000 for 126 s, with a ledger that began at 4 million rows. The build had no profile, and its CPUs waited 3.0 s for the host.
Each row is of 30 seconds, leaving out the two after each change.

| Cross-shard, ms | A typical second's p50 | Its p99 | The worst second's p99 |
|---|--:|--:|--:|
| On the spare thread | 4.9 | 12.5 | 24 |
| The new loop, on the shard | 4.5 | 11.5 | 15 |
| The old loop | 5.3 | 14.9 | 29 |

**The gain is the loop's. The spare thread added nothing at this size, and may cost 1 ms.** Its CPUs probably share cores with the shards'.
It was kept because a shard's part of a scan is then a twentieth, which should matter for tables far larger than this. That was not measured.

## The spare thread was deleted
A guided build changed between the two ways every 5 s, in two runs of `live` at 147,000 for about three minutes. Each cell is the median of 32 to 36 seconds. The CPUs waited 27 s for the host in all.

| A second's cross-shard p99, ms | On the spare thread | On the shard | A report's ms: spare; shard |
|---|--:|--:|---|
| The first run's first half | 12.7 | 13.8 | 18; 20 |
| Its second half | 14.8 | 11.2 | 81; 70 |
| The second run's first half | 9.5 | 9.5 | 24; 21 |
| Its second half | 10.9 | 9.3 | 63; 52 |

The larger the ledger, the worse the spare thread did, for payments and for the report. So it is gone, with the merging of its groups. Larger tables, and machines with many idle cores, were not measured.
