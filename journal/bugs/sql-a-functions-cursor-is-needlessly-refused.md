# Ordinary cursors that functions return were refused

## How it showed
[The check of a cursor's role and zone](sql-a-cursor-does-not-follow-set-role.md) gave 0A000 for fetches that had worked, and that work in PostgreSQL:

- A `SECURITY DEFINER` function's cursor over `information_schema`, or over a function that only logs its errors, or names `current_user` only in a message that it never raises.
- The cursor of a function with `SET TimeZone`, if it compared a moment with a date, or if the session had another name for UTC. So did one that called a function with a zone of its own.

It also missed a cursor without rows: `WHERE holder = current_user` silently gave none.

## Cause
It went by all that the plans mention, and looked only if rows were left.

## Fix
While a function opens a cursor, the job notes the rights that are used and whether the role is asked for. Only those count. Those of `information_schema` do not.
At first that went for every question by OID, so `has_table_privilege('t'::regclass, …)` silently answered for the owner. Now those views name their role with `_pg_viewer()`.
Such a cursor depends on the zone only by its values, and not by its conditions. The names of UTC are one zone. A first fetch is always checked.

A sorted `UNION ALL` of sorted locking queries was refused after a write, too. It now counts as having taken its rows by the first fetch.

## Test
`a_definers_cursor_gives_no_rows_that_depend_on_its_owner` in `tests/sql.rs`, `sql/zoned_cursors.slt` and `sql/combined_locking_cursors.slt`.

## Cost
Functions under a definer's cursor run on the coordinator. Two differences are silent again, since they alter few answers and a refusal fails them all:
conditions keep the function's zone, and `information_schema` shows what the owner may see, which `pg_catalog` shows to anyone.

A definer's cursor over `pg_sequences` is refused even if it selects only names, which PostgreSQL gives: the view asks for the role's rights, for `last_value`. `pg_class` has the names too.

A fetch is still refused where PostgreSQL had sorted the rows before the role or the zone changed. It sorts at the first fetch, so that takes a fetch or a `MOVE` before the change,
and a query that shows the role or the zone. A definer's cursor with `ORDER BY` is not refused for that alone. To allow the rest would give wrong rows wherever PostgreSQL has the order from an index.
