# A reader hid every job from `SKIP LOCKED`

## How it showed

A monitor counted a queue's jobs in a transaction that its driver left open. With 100 jobs waiting and none taken, a worker's `FOR UPDATE SKIP LOCKED` found none. `NOWAIT` got `55P03`.
An `UPDATE` that scanned the table and changed nothing did the same.

## Cause

Both asked whether the lock would have to be waited for. Under two-phase locking that is also so for a plain read, and for the rows that a scan rejects.

## Options

- Go by the mode, and wait for any shared lock. That waits for `FOR SHARE` too, and still skips all rows under an exclusive range.
- New lock modes. They are in messages and in the log, and a range would still not say which of its rows it stands for.
- **Keep the difference beside the locks**, in each branch and only in memory. It decides nothing but whether to wait.

## Fix

`participant/row_locks.rs` tells the locks that PostgreSQL would hold. An exclusive or escrow lock on one key is one, so a payment's updates record nothing.
Scans declare the rows that meet their conditions, and foreign keys their parents. A read that has learnt to lock exclusively says that it is only a read.

Three rules keep workers apart:

- A row that another is queued to lock counts as taken, so each worker waits for a row of its own.
- A waiter leaves the queue when a reader takes the row.
- Two blocks that have both read the queue cannot both claim from it. One gives way in the deadlock and skips the other's rows, as both did before. A whole transaction is retried instead.

`LOCK TABLE … NOWAIT` still fails on a reader, as in PostgreSQL. Plans tell it and `FOR KEY SHARE` from a plain read by two new variants of `Intent`, so all this starts with cluster version 4.

## Test

Five tests of `sql/tests/engine/queues.rs`, from `workers_wait_side_by_side_for_rows_that_were_only_read` on. In `skipping_goes_through_joins_views_and_offsets`, a row that had only been joined was expected to be skipped. It is now waited for, and skipped once it is locked `FOR SHARE`.

## Cost

Workers wait for an idle reader. A foreign key's check adds an entry to a map. `FOR SHARE` through an index takes one more round trip, and `FOR KEY SHARE` up to two. None of that was timed.

## Attack

Seventeen statements were each held open beside a worker, with and without an index, and compared with PostgreSQL. Three kinds of ordinary housekeeping still hid every job:

| Statement | Fix |
|---|---|
| `UPDATE … WHERE state = 'new' AND tries > 5`, through an index on `state` | Rows that an index's range leads to are fetched by `Verb::Examine`, whose lock is no row lock. A locking clause then declares those that it keeps, in one more round trip. |
| `DELETE … USING users`, or `WHERE NOT EXISTS (…)` | The scan of a write declares nothing, since what it writes counts anyway. `FOR UPDATE` is told from it by `Intent::Write`. |
| Locking over 4,096 finished jobs in a partition | Where row locks cannot be listed, `SKIP LOCKED` now waits. `NOWAIT` still fails. The same goes for a commit whose writes are sealed. |

Disowning the rejected rows afterwards would have saved the round trip, but left them hidden while the statement runs. The tests are the three that follow those above.

A cluster with one, two and three nodes upgraded from 0.3 ran each locking clause and `LOCK TABLE` without a malformed plan. It skips a reader's rows until `cluster finalize`.

## What is left

Of two blocks that have both read the queue, one gets no job: it cannot take one while the other's read stands.

These still count as row locks, though PostgreSQL has none or a weaker one:

- rows that a statement names by a unique key and then rejects, as `ON CONFLICT DO NOTHING` does;
- rows that a locking clause without `SKIP LOCKED` joins, or sorts under a `LIMIT`;
- a foreign key's lock, against `FOR NO KEY UPDATE`, and any write, against `FOR KEY SHARE`;
- for `NOWAIT`, a read of a reference table.
