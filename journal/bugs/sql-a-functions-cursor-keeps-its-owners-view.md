# A function's cursor kept its owner's rights in dynamic SQL and the system's views, and cursors kept an old time zone

## How it showed
- The reader of a `SECURITY DEFINER` function's cursor got what a function under its query had read by `EXECUTE` with the owner's rights. It also got the owner's `information_schema` and `pg_stat_activity`.
- The cursor of a function with `SET TimeZone` chose its rows by that zone. PostgreSQL goes by the reader's.
- After a change of zone, times in JSON, after `||` or in a row's text kept the old one. So did a `FOR` loop's casts.

## Cause
Rows are worked out at the opening, and [the check at a fetch](sql-a-cursor-does-not-follow-set-role.md) went by the plan. That shows neither dynamic SQL nor the type of a printed value.
The views and the conditions had been left out, since [a refusal failed ordinary reports](sql-a-functions-cursor-is-needlessly-refused.md).

## Fix
- Dynamic SQL that runs during an opening adds its needs to the cursor's, unless it is within another definer. A reader that lacks one gets 0A000.
- If a function's cursor has read such a view as another role, or depends on a zone that the function has set, its query is run a second time as the caller would have it.
  The reader gets whichever rows suit it (`open_for_either`).
- The binder marks a printed value that holds a `timestamptz` with a cast that does nothing. A fetch is then refused after a change of zone, as for other casts.
- In a function that may change settings, an unsorted loop's rows carry the inputs of its select list, which is worked out as PostgreSQL would fetch it.

To compare the two runs and refuse a difference was tried first. It gave an error where the right rows were at hand.

## Test
`sql/cursors_for_callers.slt`, and in `tests/sql.rs` new cases of `a_definers_cursor_gives_no_rows_that_depend_on_its_owner` and
`rows_that_depend_on_the_role_or_a_setting_are_not_fetched_after_it_changes`.

## Cost
Such a function's cursor takes twice the time and memory until its statement ends, even if the function reads it itself. One that locks or draws numbers is run once,
and its caller gets 0A000 if it reads those views or prints times. A function's cursor whose conditions go by the zone is refused after a `SET TimeZone`, as a declared one is: see `some-fetches-are-needlessly-refused.py`.
In a block, a portal with a limit that prints times is coordinated by its session's node.
