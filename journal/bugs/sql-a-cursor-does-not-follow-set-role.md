# Open: a cursor does not follow `SET ROLE`

PostgreSQL checks the rights to a cursor's tables as it is opened, and works out each row at its fetch. So after `SET ROLE`, `current_user` changes, and a function
that reads a table needs the new role's rights. Here such rows are worked out at the opening, with the rights of the role that opened it. 0.2 is the same.
Calls that write or draw numbers wait for their fetch, and have the new role's rights. No role gets a row that its session could not have fetched before the change.

A stable function must read as of the opening, so it cannot wait. Refusing every fetch after a `SET` would refuse cursors that do not depend on it,
and nothing records which settings a query's functions have read. No fix has been built.

The case is in [`sql-differences.sql`](../../tests/known-issues/cases/sql-differences.sql).
