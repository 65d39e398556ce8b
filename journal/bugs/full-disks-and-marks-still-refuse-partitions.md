# Full disks and old marks kept partitions from serving

Found by a tester of the fixes for marks and full disks, seals-1 to seals-3.

## How it showed
1. A node that was rebuilt under bulk updates filled its disk of 300 or 400 MiB with its own log, and waited for good, in 4 of 9 runs. With 1 GiB it recovered.
2. Two marked nodes crashed, went back to 0.4 and served. After the next upgrade every partition was refused.
3. With the third machine drained, a node that got SIGTERM on a full disk left no seal, and exited with 0. Its partitions were then refused.

## Cause
1. A checkpoint logs its replica's uncommitted records again, and a replica that awaits its rows has only such records. Nothing counted them. And checkpoints went on while an older replica was being copied, though they freed nothing.
   Compaction then ran once, and kept every replica, even after its partition had moved away.
   The first guess was that `on_chunk` ignores a full log. But those rows are bounded, and two nodes that refused each other's would wait for ever.
2. 0.4 leaves `log/unwitnessed` alone, and nothing showed it to be stale.
3. `seal_and_exit` ignored that `awaiting-third-machine` could not be written. Nor could a mark be.

## Fix
1. Those records count twice towards a full log. While it is full, only the node's oldest replica is checkpointed, and retired ones go after a second. The room is judged whenever a shard has logged a 64th of the disk (`log/checkpoint.rs`).
   If the disk fills all the same, the partitions fail over, and the node retires its replicas. It then compacts its log again, without them, though the entries that drop them are not written yet. Compaction also takes out copies that were cut short (`log/sieve.rs`).
2. The log lists the release of each start. A mark lapses if its partition's epoch names a start of 0.4 on this node.
3. A list that cannot be written is replaced by an empty file, which needs no block and stands for every partition. If that fails too, SIGTERM ends the node with 74.

## Test
`a_rebuild_under_bulk_updates_stays_within_the_disk` saw logs of 106 and 111 MiB where 96 are allowed, and now 62 and 66.
`a_log_that_takes_no_more_writes_gives_up_the_replicas_that_have_moved`, `thinning_takes_out_the_rows_of_copies_that_were_cut_short` and `marks_lapse_once_an_earlier_release_has_recovered_their_partitions` have mutants.
`a_disk_without_a_free_block_is_sealed_all_the_same` and `a_node_on_a_full_disk_frees_the_room_of_the_partitions_that_have_left_it` use real processes, and were seen to fail.

## Cost
Writers wait sooner during a rebuild on a small disk. A full log is checkpointed by one shard at a time.

## What no fix can do
If other files take all that a log gives up, its node stores nothing until 17 MiB are freed. With fewer than three machines its partitions have nowhere to move, so it gives up no replica.
