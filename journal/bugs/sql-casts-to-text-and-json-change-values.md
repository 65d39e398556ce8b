# PL/pgSQL still changed values in casts

## How it showed

A reader of the journal, listed-23: `RETURN QUERY` dropped trailing spaces, a repeated JSON key and all but a byte for `"char"`, and made two instants one.

## Cause

`bind/lossless.rs` exempted those types from its round trip.

## Fix

Timestamps and `"char"` make the round trip. A string must begin with its source's text, so it may gain padding but not lose any. `jsonb` must have as many strings as its source, which it has unless a key was repeated.

## Test

`return_query_casts_only_what_it_keeps_whole`.

## A mistake in the first fix

A tester of the guards, guards-7: `text[]` returned as `char(3)[]` got 42804 if an element needed padding, which falls in the middle of the array's text. Such an array is now checked against `varchar(n)[]`, which cuts the same spaces and adds none. The same test has the cases.

## Cost

A function that returns a padded `char(n)` as `text`, or changes the zone of a time in the hour in which clocks change, needs a cast, as it always does in PostgreSQL.
