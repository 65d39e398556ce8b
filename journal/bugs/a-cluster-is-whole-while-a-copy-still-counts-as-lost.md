# A cluster was called whole while a node's copied files still counted as a lost disk

## How it showed

In seed 2360002111 one node's files were put back, and `cluster wait` succeeded. Then power failed, and a second disk was lost, as one may be. A partition was refused until an operator stepped in, though its backup had every row.

## Cause

Files that were [put back](two-directories-that-are-put-back-serve-old-rows.md) count as a lost disk at each start, until the node has heard from an original and recorded its place. It could take up all its roles before that.
So after the power cut, two of the epoch's three nodes seemed to have forgotten.

## Fix

From when no epoch names its earlier incarnation until its place is recorded, the node's status says that it has not caught up. So `cluster wait` waits for that.

## Test

`a_cluster_is_not_whole_until_a_log_that_was_put_back_is_recorded_as_its_nodes_own`, in `replication/tests/versions/forks.rs`, which fails without the fix.

## Cost

After a copy, `cluster wait` may take a moment longer. No format changed.
