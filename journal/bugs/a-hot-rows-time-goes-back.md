# A hot row's time went back

Found by a tester of the fixes for hot rows, turns-1.

## How it showed
A payment updated a hot row, took a time from `INSERT … RETURNING` of a column that defaults to `clock_timestamp()`, and stored that in the row. The row's time went back in 1,650 of 4,800 payments.
In PostgreSQL the row's lock keeps those times in order.

## Cause
The clock was read before the lock was really held. It had nothing to do with `RETURNING`, and needed no hot row.

1. The earlier write was deferred. Only one that reads the clock itself was waited for.
2. It was an addition, whose escrow lock others share.
3. A speculative run counted if nobody had written its rows since, though another may have held their locks. This one was only read.

A `CHECK` on the times hides the first, since its failure has the transaction run again with nothing deferred. The test passed without the fix until it recorded the anomaly instead.

## Fix
The planner notes where work reads the clock among its locks, through calls, triggers and loops (`store/clock_order.rs`). A transaction joins up its statements (`transaction/counter/clock.rs`).

- One that reads the clock after a lock defers nothing but additions, and its speculative run never counts. If that was not foreseen, as under `EXECUTE`, it is run again.
- One that adds, reads the clock, and then searches or locks a row that exists takes no escrow locks. A block upgrades them instead, as [a ledger](an-addition-lets-a-ledger-interleave.md) does.

To give up escrow at any reading was rejected: a payment that adds to a busy total, and then only inserts a timed entry, would lose its shares.

## Test
`a_time_that_is_read_after_a_write_follows_the_order_of_its_lock`, in `sql/tests/engine/hot_rows.rs`. All of its 25 forms fail without the fix.

## Cost
Such a transaction waits a round trip for each write to another partition. A block of the second kind gets `40001` if it has shared an escrow lock, and additions to that row then queue for a while.
Each machine still reads its own clock, so the order is only as good as those agree.
