# The latest entry did not have the highest id

## How it showed
A ledger locks an account, reads its entry with the highest serial id, and adds one with the new balance. Through a pool of four connections, with one payment at a time,
20 of 20 balances were wrong. There was no error.

## Cause
There were three.

1. Each node drew from a block of its own, even with `CACHE 1`.
2. A last agent reused the numbers of the first run, which had not held the hot row's lock. On one hot account, 25 of 17,249 entries were lost from the balance.
3. A deferred `UPDATE` took its lock after the draws that followed it in the function.

`txid_current()` had the last two. Object ids and key spaces also come from ranges, but promise no order.

## Fix
[Ordered sequences](../ordered-sequences.md). 0.3 stored `CACHE 1` for every sequence that named none, so those become ordered with no change to the catalog.

## Tests
- The checker's `--beside sequences` finds 11,917 violations in ten seconds of 0.3. It finds none now, under the `dense` and `splits` plans and under kills, pauses, cuts and moves.
- The simulator checks the order of draws, and keeps a ledger. It catches the six mutants `draw-*`.
- `tests/counters.rs` in `transaction`, and `sequences.rs` and `hot_rows.rs` in `engine`.

## Cost
Four nodes of dev builds, before and after, in turn, with `pgbench` for 3 s. The host's 32 cores had a load of 50 to 80, so only large differences in the rates mean anything.
The counts are medians for each transaction, over all nodes. There are 64 clients, but for the first row.

| | tx/s before | after | Packets before | after | Syncs before | after | Trips |
|---|---|---|---|---|---|---|---|
| An insert, one client | 243, 182, 109 | 156, 85, 152 | 9.6 | 11.8 | 5.4 | 4.8 | 1 |
| An insert | 5,996, 5,275, 2,095 | 2,461, 4,400, 1,905 | 2.5 | 2.7 | 0.74 | 0.76 | 0.26 |
| The same with `CACHE 100` | 5,962, 5,276, 2,021 | 3,397, 4,930, 2,998 | 2.4 | 2.2 | 0.64 | 0.64 | 0.06 |
| The ledger as a function, 10,000 accounts | 6,595, 7,484, 2,357 | 4,082, 6,275, 2,744 | 2.0 | 1.8 | 0.49 | 0.40 | 0.25 |
| The same on one account | 5,774, 5,612, 5,089, all wrong | **1,861, 1,011, 1,354** | 0.6 | 6.1 | 0.16 | 0.95 | 1 |
| A hot row, then an insert on any shard | 2,486, 2,295, 1,963 | **274, 213, 191** | 1.8 | 15.5 | 0.56 | 4.6 | 1 |
| The insert first | 2,390, 2,765, 2,209 | 2,756, 2,607, 1,946 | 1.8 | 2.0 | 0.54 | 0.61 | 0.09 |

| | Seconds before | after | Trips |
|---|---|---|---|
| `INSERT … SELECT`, 100,000 rows | 1.75, 1.55, 5.95 | 0.95, 1.07, 1.30 | 103 |
| `COPY`, 100,000 rows | 1.16, 1.25, 0.90 | 0.85, 1.09, 1.17 | 28 |
| 2,000 rows, whose trigger inserts a row with a serial id | 0.29, 0.32, 0.52 | **0.52, 0.75, 0.94** | 2,000 |

In the nodes' own time, a hot row and then a draw fell from over 5 commits a round trip to 0.21. So that case of `a_hot_row_is_fast_wherever_it_is_touched_and_whatever_its_value_decides`
now draws first, and the old order of statements has a test of its own, which checks the ids.

## Attack
Ten ways to lock an account, three to make the entry and three to send both were run on a cluster. [One class was wrong](an-addition-lets-a-ledger-interleave.md).

Nine clients drew 220,000 numbers, singly and in bulk, beside `setval`, `ALTER SEQUENCE` and a `RESTART` that was rolled back. Meanwhile the nodes were killed and upgraded from 0.3 one by one, and
paused at each stage. Then came `finalize`, a new node with its splits, a drain, a backup, and a kill of all. No number came twice, and none went back once all nodes ran 0.4.
`last_value` was right, and so was the next number after a restore.
