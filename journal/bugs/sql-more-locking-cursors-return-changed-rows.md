# More locking cursors returned rows that their transaction had changed

## How it showed

After [the first fix](sql-a-locking-cursor-returns-changed-rows.md), a cursor, portal or loop still gave such a row under `FOR KEY SHARE`, after an update that
left the same values, or if the clause was in a query of `WITH` or in a subquery that is sorted or joined.

## Cause

The recheck compared values, which `FOR KEY SHARE` does not lock. And PostgreSQL locks a subquery's rows when its plan pulls them, which we cannot know.

## Fix

- The opening takes a command id, and later writes get higher ones. The recheck also asks the partition whether the row has been written since.
  Under `FOR KEY SHARE` it asks only that, and whether the row is there.
- Marks now pass through `WITH` and locking subqueries, with a `Pace`. Where PostgreSQL must sort them all at the first fetch, later changes leave nothing out.
  Where its answer could depend on its plan, a row that has changed before its first result is refused with 0A000. So a loop may still change its current row, even if a join repeats it.

[A few forms are left](sql-two-differences-left.md).

## Test

The last two parts of `sql/locking_cursors.slt`, and `a_changed_row_that_a_subquery_locks_is_refused` in `tests/sql.rs`.

## Cost

These forms now pay a read for each row, as the others do, and cannot move back. A loop over a locking subquery that changes rows ahead of itself is refused,
also where PostgreSQL's plan would have given them. No message has changed: `ChangedBy` takes a weaker lock, and a node that runs 0.2 takes an exclusive one for it,
so until it is upgraded a cursor over `FOR SHARE` holds up readers there.
