# A rehearsal's disk without replicas stops a partition

Found by a tester of marked disks, marks-7. 0.4 has it too.

## How it showed
A node joined a rehearsal late and empty, and ended without a role. Its disk was then started in the real cluster, which let it in. After a crash of all nodes, partitions were refused until an operator vouched, though that disk had been emptied.

If a real node had restarted just before, the partition stopped at once, and neither emptying, restarting nor vouching mended it. No wrong rows were seen.

## Cause
The disk was disowned, and so ignored all messages about partitions. But it answered pings, so the real cluster made it an arbiter, and then had no witness.

## Fix
A disowned node that has met a running primary answers no pings, and so costs what a dead one does.

## Test
`a_disowned_disk_leaves_no_partition_without_a_witness`, which was seen to fail.

## Cost
None.

## After a real replica's restart
That fix left the second case. The disk's node had been the real arbiter, and died together with the backup. So the primary had proposed another arbiter, which nobody could accept.
It then no longer named its epoch as its last, since only a promise to replace a *replica* on the asker's node was excused. The disk was not disowned, and the real nodes took on an epoch of which none had the records.

There are two fixes. A node that joins is now [given every ancestor](a-disk-that-missed-its-rehearsals-start-overwrites-rows.md#no-gaps-in-the-ancestry), so this disk differs from its peers like any rehearsal's.
And for a disk that joined under 0.4, any one promise of a running node is excused.

The tests are `a_latecomers_disk_does_no_harm_beside_nodes_that_restart`, which was seen to fail, and `a_disk_is_disowned_by_a_primary_that_has_tried_to_replace_its_arbiter`, with the mutant `promise-excused`.
