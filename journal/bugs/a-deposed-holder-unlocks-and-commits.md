# A deposed holder of an advisory lock unlocked it and committed

Found by a tester of clients and connectors, wires-1.

## How it showed
A worker's node was paused, and another worker was granted its lock and paid the job. The first woke, wrote, unlocked and committed. 34 to 40 of 40 jobs were paid twice. 0.4 does so too.

## Cause
A commit checked the lease only of the locks that its session still held.

## Fix
A released lock's lease counts until its transaction ends (`Claims::earlier_lease`). So the commit checks it, the shard keeps it, and its loss closes the session.

## Test
`a_transaction_that_has_unlocked_cannot_commit_once_its_node_has_lost_its_locks`, in `server/tests/sessions.rs`.

## Cost
A transaction that writes and unlocks reads the lease's row as it commits, as one that keeps its lock does.
