# `WHEN OTHERS` swallowed Shardline's own gaps

## How it showed

A handler caught errors that PostgreSQL never raises, and the transaction committed without the write: XX000 for a callee with its
own time zone, 55000 for a record used above its assignment, and 34000 for a cursor of the session.

## Cause

Only 0A000 was let through, and these gaps had other codes.

## Fix

No handler catches an error for which `SqlError::is_ours` holds, and `OTHERS` lets the codes of our limits pass. A callee's
settings keep its routes out of its caller's footprint. A record that is used above what fills it gets that shape in a second
pass. A statement that could not be planned is refused if its records hold other fields than were assumed, and so is the use of a
cursor that the session may have.

## Test

`sql/handlers.slt` and `what_cannot_be_done_as_in_postgresql_is_refused_and_writes_nothing`. The same statements gave wrong
answers on the release before.

## Cost

`WHEN OTHERS` no longer catches 54000, 54001 or 53200, which PostgreSQL's does. Some functions are planned twice. Not measured.

## Found later

Handlers still caught 42703 for `row.function`, and 22007 for Julian days, days of the year, a web log's timestamps and the
alternative format of ISO 8601 for intervals, all of which PostgreSQL reads. They now give 0A000. So does a function that writes in
the argument of `lag`, `first_value` or a moving aggregate, which ran another number of times than in PostgreSQL. The test is
`a_handler_hides_nothing_that_postgresql_would_have_done`; such statements were caught, or ran, without the fix.

The first fix also kept `OTHERS` from catching a `program_limit_exceeded` that a function had raised itself, which the release before
caught. `RAISE` now marks such an error in its context. The same test covers it.
