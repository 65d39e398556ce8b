# A drain succeeded with one replica left

Found by a tester of recovery, recovery-1 of 0.6.

## How it showed
The other nodes had no room, so the drain waited. Its node stalled for a second, and the command then succeeded. Three partitions had their rows on one node only.

## Cause
After the failover no present epoch named the node. The command then waited only for copies under way, and left out those that waited for room. Nor was the draining node taken back, though it had the rows.

## Fix
`Status::exposure` is the one test of safety: in its latest epoch, every partition has a primary that serves, a complete backup and an arbiter. `drain`, `remove`, `add`, `restart`, `wait` and `status` all go by it, and give the same reasons.
A primary whose new backup has no room also offers the partition to the former holder if that is being drained, and a holder that has the rows accepts however full it is.

Nodes now report what a partition waits for: an absent node's return, room, a host or a transaction. So a grace is no longer shown as "being copied (0 B sent)". That goes beside the released fields in JSON, and needs no cluster version.

## Test
`no_command_succeeds_while_a_rebuild_waits_and_each_says_why`, and `a_draining_node_is_taken_back_after_a_stall_if_no_other_has_room`, which was seen to fail. The mutant is `draining-substitute`.

## Cost
`drain`, `remove` and `add` now also wait for partitions that lack a replica for some other reason.
