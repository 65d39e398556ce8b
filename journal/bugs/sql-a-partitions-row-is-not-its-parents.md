# A partition's row is not taken for its parent's

## How it showed
A trigger on a partitioned table passed `NEW` to a function that takes that table's row. Each write failed with `42883`, as in 0.2. PostgreSQL runs it.

## Cause
`NEW` has the partition's type, and it seems that nothing converts that to the parent's.

## Open
No fix has been tried. It would be an implicit cast that matches columns by name. `a-partitions-row-is-not-its-parents` in `tests/known-issues/cases/sql-differences.sql` shows it.
