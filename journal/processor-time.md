# What a payment costs the processor

**The problem.** Sixteen nodes on 32 cores stopped at 165,000 tx/s, with every node's thread busy and no function of
ours above 5%. Callgrind counts about 100,000 instructions in a payment, and they took 40 to 65 µs: under one a cycle.

**How it was measured.** One binary cost 30 µs of user time a payment in one minute and 67 in the one before, as other
work came and went on the machine. Running two clusters side by side still left 4% of noise. What worked was to start
up to four clusters of 16 nodes, with their logs in memory, and to stop and continue their load generators in turn
every 0.2 s. All then meet the same weather. Compare only within a row.

| User µs a payment | `369e08f` | Huge pages | And fewer cold lines | Only a profile | All three |
|---|---|---|---|---|---|
| Quiet machine | 39.5 | 39.0 | 38.6 | 32.2 | |
| | 53.1 | 51.5 | 48.6 | | |
| Busy | 82.4 | | 77.7 | 67.0 | 61.9 |
| | 71.4 | | | | 56.6 |

The second and third columns were built in 16 units a crate and the first in one, so they understate their gain. The
kernel's 24 to 45 µs did not move. [`benchmarks.md`](../docs/benchmarks.md) has the result on a quiet machine.

## A guided build

A profile gave 18%, more than all our changes to the code together. The question was how a user gets it.

- **A profile in the repository** would cost no time. But it names functions by hashes that change with the compiler and
  with any dependency, so it would stop applying, and nothing would say so.
- **Training in every build**, which we chose ([`scripts/build`](../scripts/build)). It compiles twice, so we gave up the
  single unit a crate, which a profile seems to make needless. On 32 cores it took 176 s, beside a plain build that took 178.
  With under four cores, or without `llvm-profdata`, it says so and makes the plain build.

The risk is that code which the training missed is taken for cold and made slow. So the profile is *sparse*: it says
nothing of functions that never ran. Seven statements over 300,000 rows that are like nothing in the training (a sort, a join,
a grouping, `LIKE`, bulk changes) took from 41% less time to 14% more, in two noisy rounds.

## Huge pages

Here a cache miss costs 360 to 420 ns on a small page, and 190 to 200 on a huge one. We believed that a grown node was on
huge pages, but only 4 of its 77 MB were: they are allowed from 48 MB on, and the busiest memory is the first to be touched.
Now the heap is moved. Side by side, that took user time from 78 to 68 µs, and from 75 to 67.

The first touch of a huge page was seen to stop a node for 4 to 5 ms, so another thread keeps ahead of the allocator
([`huge_pages.rs`](../crates/server/src/tuning/huge_pages.rs)). The node's own samples in that code fell from 65 to 17, and a
node of 90 MB grew by 28.

## Fewer cold lines

Each connection walked through an 8 kB buffer of its own, the allocator's stacks were chained through cold blocks, and a
write to a tree read one key too many and took an atomic operation at each level. Those gave 1 to 6% together. Closing the gaps in a
leaf at once, instead of repacking it row by row, took `pack` from 2,200 instructions a payment to 860, and gained no time
that we could measure. It left cells out of order, which slowed scans from 29 ns a row to 42 until they fetched each leaf whole
(23). Removing a random row from a big tree is a fifth slower than it was.

## What failed

| Guess | Result |
|---|---|
| Keys of a fixed size, copied and hashed without a call | The same share of the profile. Dropped |
| The busy code on huge pages, as a private copy | 78 and 75 µs, against 66 and 71 |
| BOLT after the guided build | 3 to 4% of user time. Not worth a third stage, and the loss of line numbers |
| 64 partitions in place of 256 | 48.1 µs against 48.6 |

**Sending a few packets each turn** was the best idea, and is worse. A hop costs about one whole turn, and a turn is long
because it writes to 15 peers. So we let a turn send only the packets whose messages had waited longest, and look at its sockets
again. With the same packets a second, a hop should have cost half as much. Three runs each on a quiet machine, without a profile:

| A turn sends | Flat out, tx/s | Cross-shard p50 at 100,000 | p99 |
|---|---|---|---|
| **All** | 171,000; 166,000; 157,000 | 7.0; 6.9; 7.3 | 11; 12; 12 |
| A third | 160,000; 162,000; 164,000 | 7.2; 7.4; 6.6 | 14; 13; 17 |
| A sixth | 162,000; 155,000; 157,000 | 7.8; 8.0; 7.1 | 13; 18; 12 |

User time rose by 4 to 10%. We take it that a turn's first payment fetches the code, and the rest of its batch rides free.

## What is left

The kernel has 42% of a node's time, three quarters of it in `send`. Of ours, the largest piece is 5% in waiting for leaves
of the trees. A backup could apply its records in batches, with their leaves fetched ahead, and might save half of that.
