# `LOCK TABLE` and `ORDER BY … FOR UPDATE` made deadlocks

## How it showed
Ten clients updated two of twelve rows, in order. Beside a session that ran `LOCK TABLE` again and again, up to 6% of them got `40P01`.
So did a few beside `SELECT … WHERE id IN (2, 5, 9) ORDER BY id FOR UPDATE`, which is how applications avoid deadlocks. PostgreSQL has none in either case.

## Cause
Both asked all their partitions at once, and kept what they got while they waited for a block in another. That block then needed one of those rows.
A scan of a whole table [gives way](schema-deadlocks-beside-a-change.md) in such a cycle, but not under a `LIMIT`, and `LOCK TABLE` is planned as one with `LIMIT 1`.

## Fix
- `LOCK TABLE` takes its rows as a whole scan does, before its own scan.
- A locking read of up to 64 listed primary keys in several partitions first locks them one by one, in ascending order (`lock_in_key_order`).
  A transaction that is cheap to retry does not, since it is the victim of any deadlock, unseen.

## Test
`lock_table_makes_no_deadlock_with_a_block_that_it_waits_for` and `listed_rows_are_locked_in_order`, in `server/tests/sessions.rs`. Both get `40P01` without the fix.
The loads above now have no victim, in 13,000 transactions.

## Cost
In a block, one more round trip for each listed row. `LOCK TABLE` takes one more, and more if it has to give way. No format changed.
Until `cluster finalize` no scan gives way, so `LOCK TABLE` still deadlocks.

## Open
Rows are still locked all at once if they are found through an index, under a `LIMIT` or in a join, or if more than 64 are listed. `DESC` is not followed.
Rows in different partitions of a partitioned table are not put in order. See `some-rows-are-not-locked-in-order.py`.
