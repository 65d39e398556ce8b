# Rows that are restored into their table expire again

Found by a tester of the known issues, listed-5 of 0.6.

## How it showed
`pg_restore --data-only` said nothing, and 15 s later its rows were gone.

## Cause
Only a restore of the table's definition paused it.

## Fix
A `COPY` tests its rows, and warns if some have expired in a table that is not paused. That was tried first, and the case still showed: `pg_restore` prints no warning without `--verbose`.
So in a dump's session, known by the empty `search_path` and `check_function_bodies = off` that every dump sets, it pauses the table in the same transaction. A role that may not pause it is refused.
That guess was [rejected before](../expiry-permission.md#rows-that-arrive-expired) as the only defence. Beside the warning it costs nothing where it misses.
A dump's `INSERT` pauses the table whatever its rows are, since a single row takes the same shortcuts as a payment.

## Tests
`a_copy_warns_of_rows_that_the_next_sweep_will_delete` and `a_dump_that_brings_expired_rows_pauses_their_table_or_is_refused`.

## Cost
One evaluation for each row that is copied into an expiring table, and a look at the pauses for each `INSERT` of a dump into one.
