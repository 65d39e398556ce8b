# An old transaction waited behind chains of younger ones

## How it showed

At 337ed92 seed 4733 waited 505 ms with no fault, where 500 are allowed, so `make test` failed on 48 cores or more.

## Cause

Eight clients locked ranges in any order, and one truncated their table. It lost five deadlocks. Its last attempt then took 227 ms, though it was the oldest by then:
age orders a queue, but does nothing about the holders. Those were younger, and mostly waiting themselves, for others who were waiting.

## Fix

Once a transaction is older than four commit times, and 160 ms, its deadlock probe aborts the first younger *whole* transaction that it finds waiting. That is retried unseen, and keeps its age.
A block is never aborted so, nor is one that is running.

## Test

`an_overdue_waiter_passes_a_waiting_whole_transaction_but_ends_no_block`, in `transaction/src/tests/waits.rs`, which fails without the fix.

A seed that passes may only have been redrawn. So about 50 plans with the longest waits, most of them out of 12,000 seeds, were each run with 50 new sets of draws:

| Longest wait in a kill or in moves | Cases | p99 | Over 300 ms | Over 400 | Over 500 |
|---|---:|---:|---:|---:|---:|
| Before | 2,283 | 457 ms | 279 | 51 | 9 |
| After | 2,282 | 406 ms | 178 | 28 | 5 |

So such waits are about half as frequent. [They are not gone](two-stalls-passed-for-lock-queues.md).

## Cost

7% more retries in those seeds, and up to five times as many in an overloaded cluster. A statement may be run again for an older transaction, if it waits for a lock just then; [only in its first 1.28 s](a-stuck-waiter-restarts-a-statement-for-ever.md), which came after these measurements.
No format changed; it needs cluster version 3, whose probes say whether a transaction is whole.

Eight pairs of runs of the scale simulator, on six nodes, showed no loss. Two without a backlog were identical. With 60 riders and a power loss, the last second had 3,790 commits where it had 643.

## What failed

Each was tried on 636 such cases, of which 16 had waited over 400 ms.

| | Over 400 ms |
|---|---:|
| An old waiter holds up the queue for longer before it yields | 17 |
| A victim always backs off for 20 to 40 ms | 14 |
| Probes every 5 ms | 10 |
| Only those are aborted that have lost deadlocks already | 8 |
| **The fix** | 5 |
| A block's first step is aborted too, and after 100 ms | 2 |

The last was left out, since a mistake in it would show clients a deadlock where there is none.
