# TG_ARGV was equal to an array that starts at 1

## How it showed

Found by reading: `TG_ARGV IS DISTINCT FROM '{a}'` was accepted, though in PostgreSQL the bounds make the two differ.

## Cause

Any `IS` after the array was taken for a test for NULL.

## Fix

It is refused, like other uses that show the bounds.

## Test

`what_cannot_be_done_as_in_postgresql_is_refused_and_writes_nothing` in `tests/sql.rs`.

## Cost

None.
