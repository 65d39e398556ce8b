# A node that had been away raised the version early

Found by a tester of upgrades, upgrade-4 of 0.6.

## How it showed
In an upgrade all at once, three nodes raised the version though the fourth had never run the new release. There was no way back.

## Cause
A waiting node took in nothing, so one that had been down when the fourth was added waited only for the members that it knew. The others adopted its version.

## Fix
Before it raises, a node asks each member for the entries that it lacks, keeps the answers in memory, and waits for those members too. It asks again while one is missing, so a `forget` elsewhere reaches it.
Only releases from 0.7 on are asked.

Comparing digests was dropped: after a kill each of two nodes can have an entry that the other lacks, and neither would raise.

## Test
`a_node_that_has_missed_a_new_member_waits_for_it_too`, seen to fail. The mutant is `raise-asks-for-members`.

## Cost
Two new messages, and up to 0.6 s before a raise.
