# `CHECKPOINT` never ended beside a full disk, or beside later ones

## How it showed

Found by a tester of storage, storage-2 and storage-3 of 0.6. With one full disk, or a merge that did not fit, it neither ended nor failed. With a new one each second, none ended.

## Cause

Two steps said that they were working whether or not they got anywhere. And each new order threw away the work of the earlier ones.

## Fix

A step that waits for the disk is held up if writes are stuck, or if nothing is checkpointed or freed. A purge is held up from a failed job until one succeeds, and ends with its orders.
Each order has its own state. Only purges and renewals are shared: one that is under way finishes, and the next serves all who wait.

## Test

`encryption::erasure::a_checkpoint_ends_while_others_keep_beginning` and `a_checkpoint_says_so_if_it_cannot_write_cold_rows`.

## Cost

A disk that fills for a moment during the last step fails the `CHECKPOINT`.
