# A disk that was full to its last block stopped its node, which could not start again

Found by a tester of recovery (recovery-1), and a reviewer of the known issues (listed-36).

## How it showed
Three nodes of 0.4 filled their disks with their own logs, exited with 74, and did so again at each start. A disk that other files filled, even briefly, also left its node down until an operator came.

## Cause
Any failed write was final. And only the head of a log could be freed, after a checkpoint for which there was no room.

## Fix
The log can be *thinned* in place, with no free block and in the same format (`wal/src/thinning.rs`). The spares go first, and holes are punched in the segments' unused ends.
That is room for a manifest that lets segments shrink. Each is then rewritten, oldest first, without the entries that a later snapshot of their replica has made needless (`log/sieve.rs`).
To each replica that is the same as a trim, wherever a crash stops it.

A node thins its log if it starts with under 17 MiB free, and when a write finds the disk full (`process/full_disk.rs`). It then waits for room, opens the log again, and repeats the group unless that had arrived.
To the others it is a stalled disk meanwhile. A failing disk still stops its node.

A file of ballast was rejected, since it does nothing for a disk that 0.4 has filled. So was dropping overwritten rows from records, since the archive may need those.
The first draft read the segments by their old lengths after it had cut them, and took them for damaged. The test of crashes found that.

0.4 was made to fill three disks of 1 GiB by the tester's updates. With this build each log shrank to about 500 MB in 3 s, and the cluster was whole after 7 s with every row.

## Test
`a_node_outlasts_a_full_disk` and `a_node_whose_log_has_filled_its_disk_makes_room_as_it_starts`, in `server/tests/limits.rs`;
`thinning_that_stops_anywhere_leaves_the_later_batches_whole` and `a_group_that_is_resumed_is_there_once`, in `wal`; and `a_log_that_is_thinned_up_to_any_write_gives_the_same_rows`, in `replication`.
The first two were seen to fail without compaction and waiting. The last has the mutant `sieve-keeps-snapshot`.

## Cost
A full disk has its log read three times. A node that waits does not exit, so alerts must go by its partitions or by `shardline_disk_nearly_full`.

## What no fix can do
If other files take all that the log gives up, the node stores nothing until 17 MiB are freed. One that is started then may still exit with 74.
