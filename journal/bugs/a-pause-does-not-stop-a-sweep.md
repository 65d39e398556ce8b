# A sweep deleted rows that were written after their table's pause

Found by a tester of clients, clients-1 of 0.6.

## How it showed

A published table expired, and cascaded to one that was not published. That one was paused during a sweep, and then written. 5,009 of its 5,096 new rows were deleted.

## Cause

For tables that were never published, the sweep looked at the pauses, and not the transaction that deletes. It did not look at all for batches that it had held for a slot.
Where it did, a pause could still come between the look and the delete.

## Options

- **Read the pauses at every delete,** as is done for published tables. A cascade deletes row by row, so that is a round trip to partition 0 for each.
- **Read them once, as the transaction ends.** Its cascades and deferred triggers have locked every row by then. This was chosen.

## Fix

Each delete is checked against the pauses that its sweep knew at the start. `check_no_new_pause` then fails the transaction if its database has any other, and the next sweep knows that one.
The sweep's own look is gone.

## Test

`a_transaction_of_a_sweep_spares_the_rows_of_a_table_that_is_paused_as_it_runs`.

## Cost

One read of partition 0 for each batch, as before, but now with the batch's locks held. A new pause ends the current sweep of its database's other tables too.
