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
- A sort of locked rows first locks up to 256 of them one by one, in its own order (`execute/lock_order.rs`). That covers `DESC`, a short range of keys, a `LIMIT` over a list,
  rows that an index finds, and the partitions of a table. The order comes from the primary key and from the values that the index is asked for. It takes no lock that the scan would not.

## Test
`sorted_rows_are_locked_in_their_order`, in the same file as the next two, fails without the last of those. Eight clients that mixed lists, ranges and indexes under one `ORDER BY` had 253 victims in 1,577 blocks, and then none in 1,054.
`lock_table_makes_no_deadlock_with_a_block_that_it_waits_for` and `listed_rows_are_locked_in_order`, in `server/tests/sessions.rs`. Both get `40P01` without the fix.
The loads above now have no victim, in 13,000 transactions.

## Cost
In a block, one more round trip for each listed or sorted row, and one more for an index. `LOCK TABLE` takes one more, and more if it has to give way. No format changed.
Until `cluster finalize` no scan gives way, so `LOCK TABLE` still deadlocks.

## Open
Rows are still locked all at once in a join, if there are more than 256, or if only the first part of their primary key is listed.
For up to 4,096 rows the statement first waits for their present holders, with none locked, so only a block that comes just then can deadlock with it.
If the sort is by something that is known only from the row, they are locked in the order of their keys. Two such statements agree, but a block that follows the sort does not.
An index's entries are share-locked before any row, so two blocks that find rows by a column and then change it can still deadlock, but for [a short queue](workers-of-a-queue-deadlock.md). See `some-rows-are-not-locked-in-order.py`.
