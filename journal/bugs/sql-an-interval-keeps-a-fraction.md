# An interval kept a fraction that PostgreSQL drops

## How it showed

`interval '1:00 2.5 days'` was 12 hours longer than in PostgreSQL 15.

## Cause

That reads from the right, and lets the time overwrite what the fraction has given. We added them.

## Fix

It is refused with 0A000. To copy it would lose the hours.

## Test

`a_fraction_that_postgresql_drops_from_an_interval_is_refused`.

## Cost

The days must be written first.
