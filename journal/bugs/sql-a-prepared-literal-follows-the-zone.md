# A prepared statement's literal followed a change of time zone

## How it showed

`timestamptz '2030-01-01'` in a prepared statement meant another moment after `SET TIME ZONE`.

## Cause

Sessions share plans, so such a literal is read at each execution.

## Fix

Preparing also makes a text in which those literals have their offsets. It runs in place of the first if the zone may have changed.
To run it always would store other text if a column became `text` meanwhile.

At first that missed strings with escapes or tagged quotes, a row's text, a `DECLARE`, and an untyped string in a `UNION`. A whole token is now replaced,
whatever its quotes. A set operation settles its strings as any cast does, which also mends **a view** with such a `UNION`: it had followed each reader's zone.
A view that was made earlier still does, since its author's zone was not kept.

A function's body, whose plan is not a session's own, and `'now'` and the like are read at each execution, as [the documents](../../docs/using/sql.md) say.

The text of a row that also has a `regclass` was missed as well, since its name could not be read as a number. It is now read and written back as a name.

## Test

`sql/kept_types.slt`, `sql/prepared_rows_with_names.slt`, and `protocol/prepared_times.txt`, which was recorded from PostgreSQL.

## Cost

Such a statement keeps its text twice, and its Parse waits for earlier statements that may change a setting.
