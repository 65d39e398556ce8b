# A cursor missed changes to its tables

## How it showed
- A cursor gave rows that its transaction had deleted since, if its `FOR UPDATE` was under grouping, `DISTINCT`, a set operation or a subquery's window, or in a subquery within an expression.
  So it did under a sort, for a reference table.
- A table could be altered, indexed, emptied or dropped under an open cursor, where PostgreSQL gives `55006`.
- A `FOR` loop over a bound cursor got no `42P03` if an open cursor had that name.

## Cause
Only results that [carry their locked rows](sql-a-locking-cursor-returns-changed-rows.md) were checked, and a cursor did not know its tables.

## Fix
A cursor keeps the tables that its own query reads (`CursorTables`). `ALTER TABLE`, `CREATE INDEX`, `TRUNCATE` and `DROP TABLE` get `55006` for those.
If it has locked rows that no result carries, an update or delete in their table before its first fetch has that fetch refused with 0A000.
A subquery's window that does not sort carries the rows, as the outermost query's does. A loop looks its cursor's name up.

Partitions counted at first, but a plan has those that PostgreSQL prunes, so an old one could not be emptied under a cursor over a new one.

[A few forms are left](sql-two-differences-left.md).

## Test
`sql/busy_tables.slt`, and new cases of `a_changed_row_that_a_subquery_locks_is_refused` in `tests/sql.rs`.

## Cost
That first fetch is refused even if the write was to other rows, or has been rolled back. Until it comes, functions run on the coordinator.
Each statement looks through its session's open cursors. A script that changed a table without closing its cursor now fails, as it does in PostgreSQL.
It also fails where PostgreSQL's planner leaves the table out, as for `WHERE false` or a view's unused `LEFT JOIN`.
The known issues' cases are `some-fetches-are-needlessly-refused.py` and `session-differences.sql`.
