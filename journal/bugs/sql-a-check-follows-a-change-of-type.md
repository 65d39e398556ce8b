# A check follows its column's change of type

## How it showed

With `v numeric CHECK (v / 100 <= 5)`, 599 is accepted after `ALTER v TYPE bigint`. PostgreSQL still refuses it. A unique index on `v / 2` can likewise fail that change with `23505`.

## Cause

The expression is bound again as it was written, so 100 is now an integer. PostgreSQL keeps the cast to `numeric` that it once put on the constant.

## Still open

No fix has been tried. It would have to store the implicit casts with each definition. Until then, write `100.0`, or add the check again after the change.
See `tests/known-issues/cases/accepted-or-fired-anyway.sql`.
