# A subquery ran for each row of a set, and numbers were drawn early or not skipped

## How it showed, and why

- `SELECT (SELECT nextval('batches')), unnest($1)` gave each row another number, and so did `(SELECT gen_random_uuid())`. A query without
  `FROM` was taken to have one row, so its subqueries were not hoisted.
- A cursor with a conditional `(SELECT nextval(…))` drew all its numbers as it was opened, since a subquery's value could not outlast a fetch.
  So did every cursor that PL/pgSQL opened.
- Beside bare sets, PostgreSQL draws once more after their last row. We did not, so later rows had other numbers.

## Fix

Such a subquery runs once, when a row first needs it. A suspended cursor keeps those values, and a function's cursor is suspended if it draws.
Beside bare sets, each input row gets one more row, which draws and is dropped. Later that was extended to nested sets, sets of rows, `DISTINCT` with `ORDER BY`, and limited series.

## Still open

See [`volatile-calls.sql`](../../tests/known-issues/cases/volatile-calls.sql). No number is given twice.

- None is skipped beside sets that are nested to different depths, or beside a series under its own `LIMIT` in a query that reads a table.
  The latter was built and undone: the draws came between the limit and the table, all of which was then read.
  PostgreSQL promises nothing of gaps: it skips none either for
  `generate_series(1, 2) + 0`.
- A cursor whose calls cannot wait for their rows, as under `UNION` or `OFFSET`, draws early. It would take plans that can be suspended anywhere.
  Refusing it would break queries that only want distinct numbers.
  For `UNION ALL` it was built and undone. Each arm was cut, the sources' rows were tagged with their arm, and the numbers were PostgreSQL's.
  But the cursor then met the refusals of a suspended one: a fetch after `SET TIME ZONE`, which works, got `0A000`.

## Test

`sql/draws.slt` and `sql/draws_beside_sets.slt`, recorded from PostgreSQL.

## Cost

A `generate_series` beside `nextval` was made whole, which [has been mended](sql-a-long-series-beside-a-draw-runs-out-of-memory.md).
