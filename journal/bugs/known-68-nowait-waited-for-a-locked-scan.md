# `NOWAIT` waited for a locked scan

A part of known-68 of 0.6.

## How it showed
A block had locked a table's rows by a scan. Another's `FOR UPDATE NOWAIT` on that table waited until the block ended.

## Cause
In the partitions where the scan had found no row, its lock was only a reader's, which `NOWAIT` waits for. The others failed at once, but a statement's error waits for all its partitions.

## Fix
A partition where `NOWAIT` meets a row lock tells the attempt's node, which has the others stop waiting for readers. That covers lists of keys and indexes too. It needs cluster version 7.

## Test
`nowait_fails_on_a_row_lock_though_other_partitions_are_only_read`.

## Cost
Such a failure sends one more message, and one to each partition that has yet to answer.

## What is left
The other part, `ROLLBACK TO`, stays open. The update has read the row, and its client may have acted on that, as on `UPDATE 1`. So the row keeps a shared lock.
A block that has written nothing else trades that for a snapshot. One that has written would no longer lock in two phases.
