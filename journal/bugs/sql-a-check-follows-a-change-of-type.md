# A check follows its column's change of type

## How it showed

With `v numeric CHECK (v / 100 <= 5)`, 599 was accepted after `ALTER v TYPE bigint`. PostgreSQL still refuses it. A unique index on `v / 2` could likewise fail that change with `23505`.

## Cause

The expression is bound again as it was written, so 100 is now an integer. PostgreSQL keeps the cast to `numeric` that it once put on the constant.

## Fix

The change gets `0A000` if a check or an index would then have more divisions of integers that depend on the column than it had. To give PostgreSQL's answer, each definition would have to store its implicit casts.
The type of a column that a generated one uses could never be changed.

## Test

`a_change_of_type_that_would_make_a_division_drop_its_fraction_is_refused`.

## Cost

That refusal. Drop the check or the index first, and add it again: for a check, one `ALTER TABLE` can do all three.
It is refused too where one statement makes integers of both operands, though PostgreSQL would then also divide integers.

## What is left

A change from a float [followed later](sql-a-check-rounds-otherwise-after-a-float.md).
A table whose type was changed earlier keeps the integer division.
