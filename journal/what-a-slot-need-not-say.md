# What a slot need not say

## The problem

After [the context](the-transactions-context.md) and [the stream](the-stream-and-the-slots.md) were rebuilt, a three-shard `pay` still logged 746 bytes, against a target of 500, and both layers were over their budgets.

**The bytes are met. All four budgets of instructions are still missed.**

| | Tap before | Now | Budget | `pay` before | Now | Budget |
|---|--:|--:|--:|--:|--:|--:|
| `transaction`, without the gateway | 11,100 | 10,400 | 7,000 | 41,400 | 33,800 | 26,000 |
| `store` and `replication` | 12,600 | 10,500 | 9,000 | 34,200 | 26,400 | 25,000 |
| Bytes logged | 240 | 210 | 200 | 746 | 485 | 500 |
| With `production` | 517 | 491 | | 1,453 | 1,223 | |

These are counts of `shardline-bill` without LTO, for both replicas. Each instruction is charged to the nearest function of ours that was not inlined, so about 1,500 of `pay`'s for packets now count in the first row.
Throughput and cache misses were not measured.

## What each step gained

| Each on top of the last | Tap: `transaction`; below it | `pay` | Its bytes |
|---|---|---|--:|
| Before | 11,100; 12,600 | 41,400; 34,200 | 746 |
| A packet's header is taken once, runs are spelt by hand, replicas are found by index, entries stay in place, messages are sent in parts | 11,600; 10,500 | 40,400; 27,000 | 742 |
| The slots' new layout, and one look at the branch for each stage of a step. This also has [key locks](key-locks.md) | 10,500; 10,600 | 34,500; 26,500 | 560 |
| Decisions overwrite each other, incarnations have numbers, replies are logged from their first new byte | 10,400; 10,500 | 33,800; 26,400 | 485 |

The changes in one row were counted only together. A last step, which the table lacks, gains about 350 by its functions' counts.

## The bytes

The savings are worked out from the layouts, for both disks.

| Left out | Saves | Why it is safe |
|---|--:|---|
| An addition, which follows from its claim; the usual bounds of a claim; empty lists | 85 | The writer checks that they agree, which they do not after a savepoint's rollback, and otherwise logs both |
| A floor or a commit timestamp that is its record's clock | 48 | The store adds the clock to the slot. If that has moved by then, the record spells the timestamp out |
| A prepared branch's age | 36 | Ages order only waiters, and a restored branch takes no more locks |
| Its attempt's incarnation | 28 | One slot numbers up to 32 of them, and is cleared only while nothing is prepared. So a large cluster gains little |
| A decision's incarnation, its shard's name, and freeing its slot | 32 | It overwrites a finished decision. One that nothing overwrites goes at the next tidying, as it always did in an idle partition |
| The high bytes of a request's number, and the zeros that end its reply | 30 | The slot keeps the bytes that are the same |

Records' clocks are another 90 bytes, and could be deltas. But the archive reads each record alone. Compressing each write was not tried: at ten instructions a byte it would cost about what this work gained.

## Wrong guesses

- **A table whose entries stay in place** was to gain `pay` 1,500. A miss fell from 90 instructions to 30, but a hit rose from about 7 to 16, and a tap lost 400. It is kept because it also indexes the slots.
- **The clock was asserted not to move** between filling a decision's slot and appending it. Filing a commit's events moves it, which the first count of `production` showed.
- **A pool of lock lists** cost what it saved. **Inlining the lock's path** into its caller cost `pay` over 300, and **taking the readers of messages out of line** 200. All three were taken back.

## Not built

These are estimates from the profiles.

| Option | It would gain `pay` | Why not |
|---|--:|---|
| Cumulative acknowledgements of outcomes | 500 | They are batched already. A number for each pair of partitions would have to survive both ends' failovers |
| A step with no task | 600 | The task is also what admits new work after work that holds locks |
| One record for a partition's turn | 1,200 | Speculation and confirmation compare LSNs, and so need one for each commit |
| A short path for a free lock | 1,000 | It would state the rules of hot rows, schema changes and reads a second time |

What is left is flat. A lock takes 530, and nothing else in `transaction` has over 6%. In `store`, 430 are a `memset` that callgrind seems to count by the byte.
