# A zone that could not hear kept its partitions

Found by a tester of recovery, recovery-8 of 0.6.

## How it showed
One of three zones got no inbound packets. Four to eight of 48 partitions never failed over.

## Cause
A primary there found its arbiter silent, and replaced it by the only node that it still heard, in its own zone. The proposal got out. Its backup was then alone against two nodes that could not hear it.

## Fix
A primary replaces its arbiter only while its backup answers, and has answered a later heartbeat than the first that the arbiter missed.

Two earlier forms failed existing tests. Pinging the backup at once, as a failover does with the arbiter, added traffic to a link of 0.1 Mbit/s, and a later needless failover there began a copy again.
Going by the arbiter's oldest unanswered ping never let a restarted arbiter be replaced over a round trip of 120 ms, where some ping is always unanswered.

## Test
`a_zone_that_cannot_hear_loses_all_its_partitions`, seen to fail. The mutant is `deaf-primary`.

## Cost
A killed arbiter is replaced up to a heartbeat later. No commit waits for that. A zone that goes deaf to one other zone first, and to the last only after a failure timeout, can still keep partitions.
