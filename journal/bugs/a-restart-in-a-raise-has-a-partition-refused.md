# A restart while an old cluster was being opened had a partition refused

Found by a reviewer of the known issues, listed-37.

## How it showed
A cluster of 0.2 was opened. Three partitions recovered and were checkpointed, and the nodes restarted. The fourth was then refused.

## Cause
Only the old writes show which incarnations were drawn wholly at random. They were kept until a node's first partition had recovered, and not its last. Without them the nodes passed for emptied.

## Fix
A node takes no checkpoint while any of its partitions names such an incarnation.

## Test
`a_crash_after_only_some_partitions_have_recovered_leaves_none_refused`, which was seen to fail.

## Cost
While one partition of a cluster of 0.1 or 0.2 has yet to recover, its nodes' logs grow with the others' writes.
