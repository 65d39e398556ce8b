# A standby keeps rows that `CHECKPOINT` has erased

Found by a reviewer of the known issues, known-33 of 0.6.

## How it showed

After `DELETE` and `CHECKPOINT` on the original, the row's bytes were still in the standby's log. Only a promotion or new directories removed them.

## Cause

A standby has no SQL port, and nothing told it of the order. It reuses its log's files only as they fill.

## Fix

The last record that a primary logs for the order leaves its clock in a row, if the partition is archived. That reaches the standby after all the deletes and merges, however long the standby has been away.
A node that applies a newer mark moves its log to new files, checkpoints everything there, and deletes the old ones (`standby/erasure.rs`). It notes the mark only then, so a crash begins the work again.

An object in the store would need a rule for when the rows have caught up with it. And `CHECKPOINT` cannot wait for a standby, since the original does not know of any.

## Test and cost

`a_standby_takes_erased_rows_off_its_disks_and_keeps_the_others`. Each standby node writes its rows again after a `CHECKPOINT`, at up to 32 MB a second, and twice if the partitions' marks come far apart. It needs cluster version 7.
