# Locking cursors returned changed rows under `UNION ALL` or a window, or after an addition of 0

## How it showed
A cursor or loop over a locking subquery gave a row that its transaction had deleted since, if `UNION ALL` or a window stood above. Any gave a row to which 0 had been added.
And one that read a locking query of `WITH` twice left out a row, the second time, that had been updated after the first.

## Cause
Only a plain `SELECT` [carried the locked rows](sql-a-locking-cursor-returns-changed-rows.md) to the recheck. An addition of 0 recorded no write. A query of `WITH` is copied for each reader, and each copy was rechecked.

## Fix
- The outermost `UNION ALL` and windows carry them too. A window that sorts or sums everything has taken its rows by the first fetch.
  Under any other, a row that has changed before its fetch is refused with 0A000, since leaving it out would change the other results.
- So is one of a query of `WITH` that has several readers, but only before its first result.
- An addition of 0 is an ordinary update if the transaction has the row's exclusive lock anyway, and has begun a command.
  At first a last agent's run on copies of rows did not know of that lock, so beside a hot row the cursor mostly gave the row all the same. It now asks the copy.

[A few forms are left](sql-two-differences-left.md).

## Test
`sql/combined_locking_cursors.slt`, and `a_changed_row_that_a_subquery_locks_is_refused` and `a_last_agent_too_leaves_out_a_locked_row_to_which_0_was_added` in `tests/sql.rs`.

## Cost
These forms pay a read for each row, and cannot move back. Such an addition of 0 is logged and replicated as a row.
