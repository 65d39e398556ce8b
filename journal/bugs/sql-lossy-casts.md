# PL/pgSQL lost part of a value where PostgreSQL gives an error

## How it showed

`RETURN NEXT (SELECT ROW(1, 2.555))` gave 2.56, `RETURN QUERY` cut a timestamp to its date, and `CALL` turned an `INOUT` of 2.5 into 3.

## Cause

PostgreSQL allows no cast in those places. Earlier releases did, and [the check that followed](sql-return-query-rounds.md) knew only numbers, and only rows that were written out.

## Options

Refusing every cast would break functions that give right answers, such as one that returns `count(*)` as `int`. A list of lossy pairs of types would always miss some.

## Fix

`bind/lossless.rs` converts the value, converts it back and compares, a field at a time. Without a cast back it compares the texts. The error is PostgreSQL's: `42804`, and `42601` for `CALL`.
A `CALL`'s variable that differs only in its precision is rounded, as it is there.

## Test

`sql/lossy_casts.slt`.

## Cost

Two more casts and a comparison for each such value. A function that relied on the loss needs a cast, as does one that returns a long `numeric` as a float.

## Attack

`RETURN QUERY SELECT array_agg(ROW(1, 2.555))` still gave 2.56, and so did a row that was given as text. Both are now read with their fields' most exact types, before and after the conversion, and compared as `jsonb`.

Strings, JSON and time zones [followed later](sql-casts-to-text-and-json-change-values.md).
