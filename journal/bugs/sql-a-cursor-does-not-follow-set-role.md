# Partly open: a cursor does not follow `SET ROLE`

PostgreSQL checks the rights to a cursor's tables as it is opened, and works out each row at its fetch. So after `SET ROLE`, `current_user` changes, and a function
that reads a table needs the new role's rights. Here such rows are worked out at the opening, with the rights of the role that opened it. 0.2 is the same.
Calls that write or draw numbers wait for their fetch, and have the new role's rights. No role gets a row that its session could not have fetched before the change.

## Fix

A stable function must read as of the opening, so it cannot wait. Instead a footprint says whether a plan asks for the role, calls a function that uses its caller's
rights, or names settings (`SessionUse`). A cursor or portal keeps that for the part that it has run ahead, and a fetch gets 0A000 if any of those has changed.
The test is `rows_that_depend_on_the_role_or_a_setting_are_not_fetched_after_it_changes` in `tests/sql.rs`.

## Cost

The fetch is refused even if the new role has the rights, unless it is a superuser, and even if PostgreSQL had sorted the rows before the change.

## Still open

- Casts and functions go by the time zone of the opening. Nearly any expression on times could, and [cursors must go on](sql-a-locking-cursor-is-refused-after-a-write.md) after such a change.
- A cursor that a `SECURITY DEFINER` function returns was worked out as its owner. Refusing that would refuse the usual report, whose query calls a function that its reader may call too.
- A `FOR` loop whose body changes the role or a setting is not checked, and neither is a `current_user` within dynamic SQL.

The cases are in [`sql-differences.sql`](../../tests/known-issues/cases/sql-differences.sql).
