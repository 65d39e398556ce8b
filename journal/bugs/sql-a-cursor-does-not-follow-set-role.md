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

## A definer's cursor, the time zone and loops

A cursor that a `SECURITY DEFINER` function returned had been worked out as its owner, so its reader got what functions had read with the owner's rights.
Now a cursor notes who opened it, and which rights the functions under its query need (`execute::presumed`). Another role's fetch gets 0A000 if it lacks one of them,
or if the query asks about `current_user`. The usual report goes on: its own tables are checked at the opening, as are those of a function that PostgreSQL inlines,
and `session_user` does not change. The test is `a_definers_cursor_gives_no_rows_that_depend_on_its_owner`.

A cast to or from `timestamptz`, and `to_char`, `date_trunc`, `extract` and the like of one, now count as asking for `TimeZone`.
Literals, comparisons and adding an interval do not, so [most cursors go on](sql-a-locking-cursor-is-refused-after-a-write.md) after a change of zone.

A `FOR` loop whose unsorted query shows the role or a setting now asks for it as it fetches, as PostgreSQL does (`sql/loop_settings.slt`).

The cost: such a loop takes a snapshot, and opening a cursor looks through the functions that it calls.
In a block, a portal with a limit over such a cast is coordinated by its session's node.

That refused [too much](sql-a-functions-cursor-is-needlessly-refused.md) at first.

[Dynamic SQL, the system's views and printed times](sql-a-functions-cursor-keeps-its-owners-view.md) came later.

## Still open

- A loop's conditions keep the settings of its opening. PostgreSQL's do too if its plan sorts, so a refusal would fail loops that work there.
  A loop that would get more rows in another time zone is [refused](remainders-that-gave-other-answers.md#time-zones-in-loops) since 0.6, unless its query sorts.
- A cursor that locks or draws numbers cannot be run twice, so its conditions keep the zone of a function that has its own. Since 0.4 a fetch in another zone is [refused](sql-two-cursors-that-are-refused.md).
