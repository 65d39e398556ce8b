# A partition's row was not taken for its parent's

## How it showed
A trigger on a partitioned table passed `NEW` to a function that takes that table's row. Each write failed with `42883`, as in 0.2. PostgreSQL runs it.
Worse, `NEW::parent` went by position, and so swapped fields if the partition had its columns in another order. So did the result of a function in SQL, and a `UNION` or `coalesce` of the two rows.

## Cause
`NEW` has the partition's type, and nothing converted that to the parent's.

## Fix
An implicit cast to any ancestor's row matches columns by name. If no routine takes the arguments as they are, those that take an ancestor's row are tried.
PL/pgSQL still assigns and returns by position, as in PostgreSQL.

## Test
`sql/partition_rows.slt`, and `what_would_mean_something_else_after_a_detach_is_not_stored` in `tests/sql.rs`.

## Cost
A stored definition is bound again at each use, and after a `DETACH` it would fail or swap fields. So such a call, or a cast that reorders columns, gets 0A000
in a view, a `RETURN` body, or the `WHEN` of a partition's own trigger. A parent's trigger may have it, since its copies go with the `DETACH`.
