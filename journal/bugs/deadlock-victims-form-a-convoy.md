# Deadlock victims formed a convoy at hot rows

## How it showed

The checker's ledger waited for seconds with no fault, and longer after one. Postings ended one at a time.

## Cause

A whole transaction that has lost two deadlocks, or six if it speculates, locks its hot rows and is no longer the victim of choice. That is so that it does not starve. But most of its losses are to older transactions,
against which it would lose anyway. Each that locks makes others lose, and lock in turn. One whose hot row was at its own coordinator did not even count as speculating.

## Options

A model of the ledger: 36 clients on three hot rows, with 16 seeds of 10 s, and then a paused node. Each figure is the worst of the seeds, in seconds.

| | One link in three slow: p99 | Longest | After the pause | All links slow: p99 | Longest | After the pause |
|---|---|---|---|---|---|---|
| Before | 3.1 | 4.0 | 2.9 | 8.4 | 8.9 | 10.9 |
| A row with four waiters is hot at once | 3.1 | 3.7 | 4.0 | 6.8 | 7.1 | 6.9 |
| That, and a speculation's losses to older ones do not count | 2.4 | 2.8 | 4.5 | 4.2 | 5.2 | 7.1 |
| **Nobody's losses to older ones count** | 1.5 | 2.2 | 2.4 | 6.2 | 6.3 | 7.4 |
| That, and four waiters | 1.8 | 2.5 | 2.5 | 4.6 | 6.3 | 7.2 |

We had also guessed that rows cool during a stall. Keeping them hot for 2 s changed nothing, and nor did more patience with divergences. Without wounds the tail was no better.

## Fix

Only losses to younger transactions count, up to 16 deadlocks in all (`coordinator/retry.rs`). The pause between tries, which that row of the table left out, was kept.

## Test

`a_backlog_at_hot_rows_does_not_turn_into_a_convoy`, in `transaction/src/tests/convoys.rs`, which was seen to fail.

## What is left

The convoy explains the tail, but **not the mean**: throughput rose by only 4 to 5%. One posting in 25 is a block, or takes its keys from a hot row, and holds such rows for about ten round trips.
That alone allows about two commits a round trip, which is what the model gets. So where a round trip takes 40 ms, as on a starved host, this ledger still waits for seconds.
