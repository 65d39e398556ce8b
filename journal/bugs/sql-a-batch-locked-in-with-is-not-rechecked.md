# A cursor over a batch that `WITH` locks returned changed rows

## How it showed
- A cursor or loop over `WITH batch AS (SELECT ... LIMIT 10 FOR UPDATE) TABLE batch` gave a row that its transaction had deleted since an earlier fetch.
  And its first fetch [was refused](sql-a-cursor-misses-changes-to-its-tables.md) after a write to any row of the table.
- That refusal was lost after `MOVE 0`, and at the commit of a held cursor. The deleted rows were then counted.

## Cause
A query of `WITH` that has a limit is put in the place of its only reader, but only after the marks of locked rows have been collected. So it had none.
Any move counted as the first fetch, and a commit forgot all that a held cursor knew of its tables.

## Fix
For a cursor, such a query is marked and stays where it is, as one with `SKIP LOCKED` does. A move of no rows starts nothing, and a held cursor stays outdated.

## Test
`sql/cursors_left_alone.slt`, and new cases of `a_changed_row_that_a_subquery_locks_is_refused` in `tests/sql.rs`.

## Cost
The fetch of such a row gets 0A000, where PostgreSQL takes the next one in its place.
