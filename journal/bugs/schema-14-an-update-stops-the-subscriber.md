# Two kinds of update stopped a subscriber for good

## How it showed
PostgreSQL failed on a duplicate key again and again: after a NULL was passed on under `UNIQUE NULLS NOT DISTINCT`, and after `SET u = u - 1` with `publish = 'insert, update'`.

## Cause
The test for values that pass from row to row ignored NULLs. A publication without deletes was sent the updates in the order of the scan.

## Fix
NULLs count where the index says so. A batch's updates are sorted so that each value is freed before it is taken. One row of each cycle, and rows that change together
under an exclusion constraint, are sent as a delete and an insert to every publication that has updates.

## Test
`a_subscriber_never_has_a_unique_value_twice` in `server/tests/feed.rs`. It fails without the fix.

## Cost
A subscriber that asked for no deletes can get one, with its insert in the same transaction. `Change::Withdrawal` and `Change::Return` are new, so cycles are mended from cluster version 3.
