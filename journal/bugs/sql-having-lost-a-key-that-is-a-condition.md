# `HAVING` no longer found a key that is a condition

## How it showed

`GROUP BY (a AND f()) OR (b AND f())` gave 42803 if the same condition stood in `HAVING`, and `f` was volatile.

## Cause

The [common term was taken out](sql-equal-terms-and-the-order-of-calls.md) before the condition was compared with the keys.

## Fix

It is taken out afterwards.

## Test

The last query of `sql/volatile_terms_and_order.slt`.

## Cost

Equal aggregates of a volatile call, in the arms of such an `OR`, are each worked out, as they were before.
