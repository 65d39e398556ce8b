# A fast clock, or a time zone, expired live rows

## How it showed
With one node two days fast, 30 of 100 live request ids were deleted, and their resent payments were made twice. West of Greenwich, rows with a
`timestamp` went hours early. Also known-1 and schema-2.

## Cause
The sweeper judged by its own node's clock, and evaluated the expression in UTC.

## Fix
Each sweep asks every node for its time and goes by the earliest. It does not start unless the backups of its partitions have answered.

A slow clock could do the same harm, by writing `DEFAULT now()` in the past. So each node notes the median of all clocks every 15 s and carries it on by its monotonic clock.
If its own time is over a second behind that, it uses the median for `now()` in databases that have an expiry. For a node that has just started, see
`a-node-starts-with-a-slow-clock.md`.

An expression that is not immutable must say "expired" in each whole-hour zone from -14 to +14, and in each zone that the database or a role has stored.
The database's zone alone would not do, since drivers set their own. Refusing such expressions would have broken `timestamp` and `date` columns.

## Test
`a_fast_clock_deletes_nothing_early`, `a_slow_clock_writes_no_row_that_expires_early` and `no_time_zone_deletes_a_row_early`, in `server/tests/expiry.rs`. All fail without the fix.
The checker's rows now expire a second ago or in an hour, so that a fast clock would show.

## Cost
A slow clock on any node delays all expiry. Each node sends two messages to every other in 15 s. Rows with a `timestamp` or a `date` live up to 14 hours longer,
and such an expression is evaluated 30 times for a row that has expired (not measured). `Request::Time` is new, so until the cluster is at version 3 each node goes by its own clock.
