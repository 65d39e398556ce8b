# A write that went row by row changed a row twice, and left a stale entry in an index

Found by a tester of the fixes, again-1 and again-3 of the third tests of 0.7. The form with `currval` is in 0.6. The one with settings came with fe4a8132, and was never released.

## How it showed

`UPDATE accounts a SET batch = nextval('s') FROM trips t WHERE t.account = a.id RETURNING currval('s')` said `UPDATE 2` for one row with two trips.
Its unique index kept the first value's entry, so a query by that value gave the row, and the emptied table gave `23505`. Triggers fired twice, and an upsert missed its `21000`.

## Cause

A write drops the repeats within one batch, and looks for its own earlier changes only if it `is_shared`. Two reasons for going row by row did not make it so, and each row is then a batch.

## Fix

Whatever goes row by row is shared (`order_effects` in `planner/src/plan/command.rs`).

## Test

`a_write_that_goes_row_by_row_changes_no_row_twice`.

## Cost

One lookup for each row of such a write.
