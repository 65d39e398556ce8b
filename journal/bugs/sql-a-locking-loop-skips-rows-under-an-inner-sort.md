# A locking loop skipped rows under an inner sort, and two portals were refused

All three came with [the recheck of locking cursors](sql-more-locking-cursors-return-changed-rows.md) and [of settings](sql-a-cursor-does-not-follow-set-role.md). 0.2 gave PostgreSQL's rows.

## How it showed

- A loop over `SELECT * FROM (SELECT * FROM (SELECT ... FOR UPDATE) x ORDER BY id) y` silently left out the rows that it had changed. PostgreSQL has locked them all for the sort, and gives them.
- A portal's second fetch got 0A000 if its own query had called `set_config` for a setting that it reads.
- So did that of a write with `RETURNING` after a `SET`, though PostgreSQL too has run the write to its end.

## Cause

The `Pace` went by the outermost `ORDER BY` alone. A portal noted its settings before its query ran, and for writes too.

## Fix

A subquery's sort of rows that are locked below it sets the pace as an outer sort does. Settings are noted after the query has run, and not for a write.

## Test

The last part of `sql/locking_cursors.slt`, and `a_portal_goes_on_after_a_change_of_setting_that_cannot_alter_its_rows` in `tests/sql.rs`.

## Cost

If the locking subquery sorts too, and is nested twice, a row that has changed ahead of the loop gets 0A000.
