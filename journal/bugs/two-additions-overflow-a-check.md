# Two additions together overflowed the sum in a check

## How it showed

Under `CHECK (a + b + 2000000000 > 0)` on `int` columns, two open transactions each added 100,000,000, and both committed. In either order the second must get `22003`. No release had this.

## Cause

The bounds against overflow divided the type's whole range among a sum's counters, and left nothing for its other terms.

## Fix

Those terms are subtracted first. They do not depend on the counters, so two readings of a row still give the same claims, as shares and last agents need.

## Test

`two_additions_do_not_overflow_a_checks_sum_together`, in `sql/tests/engine/escrow.rs`, which was seen to fail without the fix.

## Cost

A few additions for each step of a sum.
