# A role ends a session by a right that it has just lost

Found by a tester of the fix for changes in doubt, doubt-6.

## How it showed
A proxy kept a change's outcome from one node for 0.1 s. After `NOSUPERUSER` or a revoked membership had committed, a bare `SELECT pg_terminate_backend(pid)` there still ended the session, in 12 of 12 trials, and answered `false`. 0.4 does so too.
A node that wakes from a pause did the same, and also reset the statistics, and ended sessions for `DROP DATABASE … WITH (FORCE)`.

## Cause
A step at its gateway runs under that node's schema, which is confirmed only as the step ends. A stale step is undone and run again, but these effects cannot be undone.

## Fix
Each now first calls `Run::confirm_rights`, which fetches the latest schema. The step is run again if that answers its question otherwise, or redefines something that it has used, such as a definer.
Other changes do not count, or a session could escape its end by changing its own password in a loop.

Slots, `setval` and the pauses of expiry are part of their transaction, and the replication protocol already asked for the latest schema.
`nextval` is on the path of payments, so in a block it confirms its right only where the node has no settled schema, or has woken from a pause in the last second.

A read-only transaction's `DROP DATABASE … WITH (FORCE)` also ended the sessions before it was refused. It is now refused first.

## Test
`a_right_that_was_revoked_meanwhile_has_no_effect_outside_its_transaction` and `a_block_draws_no_number_by_a_right_that_was_revoked_meanwhile`, in `server/tests/access/woken.rs`.

## Cost
A round trip for each signal or reset, so these fail where no partition answers. At first that held for the built-in superuser's signals too, which a test of commits in an outage caught. That role cannot lose its right, and is now exempt.
There is also one for a block's statement that draws from a sequence beside a change of schema, just after a pause, or on a shard that leads no partition.

## Draws, from cluster version 6
A whole transaction whose coordinator had been deposed could still skip numbers for a role that had lost the right, though it showed none. So could a block on a node that was cut off, or paused for under 0.35 s.
`confirm_rights` would have sent the first to its session's node, where a payment is no longer one request that survives a failover.

A draw now names the latest catalog that its node knows, by which it has checked its rights (`Body::DrawUnder`). The counter refuses it if that may be behind its own. The job then fetches the current catalog, checks again and draws with no condition.
To name the transaction's own catalog, and run it again, would have let any change of schema restart a long insert.

That costs nothing but a few bytes, unless a change of schema is in doubt or has just committed: then two more round trips.
The test is `a_node_that_was_cut_off_draws_no_number_by_a_right_that_was_revoked_meanwhile`. A pause does not show it.

## Cached numbers
A right is confirmed as a block of numbers is taken, so a role that had lost it could use up a block that another had taken. To confirm each draw would undo `CACHE`.
Each role now has blocks of its own, as each session has in PostgreSQL. It can waste only numbers that the counter gave it while it had the right, and which no other role would have got.
The cost is a gap for each role on each core. The test is `a_role_draws_no_number_that_was_cached_for_another`.
