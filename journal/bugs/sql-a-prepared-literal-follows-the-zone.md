# A prepared statement's literal followed a change of time zone

## How it showed

`timestamptz '2030-01-01'` in a prepared statement meant another moment after `SET TIME ZONE`.

## Cause

Sessions share plans, so such a literal is read at each execution.

## Fix

Preparing also makes a text in which those literals have their offsets. It runs in place of the first if the zone may have changed.
To run it always would store other text if a column became `text` meanwhile. Still open: literals in a function's body, whose plan
is not a session's own, strings with escapes or tagged quotes, a row's text, an untyped string in a `UNION`, one in a `DECLARE`, and `'now'` and the like.

## Test

`sql/kept_types.slt`. The cases `arguments-and-literals.sql` and `a-prepared-cursor-follows-the-time-zone` show what is open.

## Cost

Such a statement keeps its text twice, and its Parse waits for earlier statements that may change a setting.
