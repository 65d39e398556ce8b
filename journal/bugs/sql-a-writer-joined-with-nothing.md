# A function wrote for a join that could have no rows

## How it showed

`SELECT * FROM (SELECT send(id) FROM p) a, (SELECT FROM p WHERE false) b` called `send`. PostgreSQL runs neither side.

## Cause

The left side of a join runs first.

## Fix

If the functions on the left of an inner join write, the conditions on its right that use only constants and parameters are tested
before the left side runs.

## Test

`sql/call_order.slt`. Its first query wrote a row without the fix.

## Cost

Not measured. Joins without such functions keep their plans.
