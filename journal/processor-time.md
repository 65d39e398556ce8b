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
kernel's 24 to 45 µs did not move. [`benchmarks.md`](../docs/reference/benchmarks.md) has the result on a quiet machine.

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

## After the transaction layer was rewritten

A payment then took 10 to 19% more user time than at `ddbd910`, and no function had grown much. We suspect that unwinding, which
isolates a statement's panic, costs a little everywhere: the hot code grew from 2.2 MB to 3.4. We did not prove it.

[`scripts/compare`](../scripts/compare) runs builds in turn, 0.2 s each. These are three runs with 16 nodes on 32 quiet cores. `indexed` is not in the training.

| User µs a payment | Kestrel | `indexed` |
|---|---|---|
| `391520a` | 65.2; 67.7; 63.5 | 119; 100; 119 |
| Backups that apply in batches, wakers without atomics, shared prepared statements | 60.7; 61.9; 60.2 | 114; 92; 109 |
| Those, and cold blocks split from their functions | 59.1; 62.7; 57.7 | 109; 91; 106 |
| Those, and more inlining instead | 60.3; 61.8; 59.2 | 110; 91; 109 |
| Those, for x86-64-v3 instead, with the same profile | 62.6; 64.8; 62.1 | 116; 97; 115 |

The build now splits and inlines. We did not time the three changes of the second row apart, and the first was taken out again.
With all that has been added since, a payment [still takes a fifth more user time](benchmarks-until-0.3.md#plain-kestrel) than at `ddbd910`.

### A backup that applies in batches

Nobody reads a backup's rows. So in `9949d0dc` it logged each record, and applied them 16 kB at a time once they were committed: with no undo
data, with rows prefetched, and without the rows that came and went, such as those of prepared transactions.

It was taken out, and should come back. It changes when checkpoints fall, and with that seed 100000000158 keeps a client waiting for 845 ms, against a limit of 500.
Its trace shows no backup at fault. It shows a few rows, many interactive transactions and one deadlock after another, and 500 ms have passed before the move begins.
That wait must be mended first.

### Sending

In `7dc2a3f7` a turn's writes to sockets were gathered, and sent with one io_uring call or by a second thread. Each line is three runs, flat out.

| | Thousands of tx/s | User + system µs | Cross-shard p99 at 120,000 |
|---|---|---|---|
| **One `send` each** | 181; 175; 181 | 57+36; 59+37; 57+36 | 11; 12; 11 |
| io_uring | 178; 180; 177 | 59+36; 58+36; 60+36 | |
| A send thread, for 8 sockets or more | 184; 185; 191 | 67+46; 66+45; 64+44 | 117; 59; 28 |
| The same, for 3 or more | 172; 180; 192 | 71+51; 68+49; 66+48 | |

Entering the kernel is about 1% of a node's time; the cost is TCP's own. The thread takes a quarter of the node's work away, and we expected as much more throughput.
It gave 3%, for a fifth more CPU time. We take it that the 32 virtual CPUs share fewer cores. Both were removed.

### What a node with several cores could gain

Four separate clusters of four nodes, run at once, have about the packets that four processes of four threads would, and none of the cost of passing work between threads.
So they give an upper bound. With logs in memory they did 215,000, 192,000 and 223,000 tx/s together, where 16 nodes did 178,000, 170,000 and 207,000: **8 to 21% more**.
System time fell from 32 to 36 µs to 22 to 27. It was not built.

### Packets and bytes

Flat out on 16 nodes a payment is 1.7 packets and 720 bytes between nodes, and 525 bytes in two logs, besides its client's two packets. On four nodes it is 0.35 packets,
since a turn sends one to each peer however much it has to say. `indexed` is 2.9 packets, 1,350 bytes and 1,040 logged: an index entry lives where its value hashes to, so
even a tap needs two-phase commit. To reach 0.8 of plain Kestrel it probably needs indexes that stay with their rows.

## What is left

The kernel has 42% of a node's time, and most of that is in `send`. Of ours, the largest piece is 3% in a primary's waiting for leaves. Every vote carries its
read set in case a last agent needs it, about 1% of the instructions. Running SQL, with its locks, is under a third of the instructions, so compiling functions could not
halve a payment's cost; that was not built.
