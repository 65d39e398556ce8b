# A commit looked for its lease in a snapshot

## How it showed

A block gave way to a writer, and then took an advisory lock. Its `COMMIT` closed the connection with 57P01, on a healthy node.

## Cause

The last job of a commit checks the shard's lease and posts the notifications. It ran within the block whenever a statement might have written, as a call of `pg_advisory_xact_lock` might.
Until readers gave way, no such block had a snapshot. Now the job did not find a lease that was younger than the cut, and took it for revoked. That ends every session of the shard that has a lock or a channel.
It would also have missed a later listener.

## Fix

A block on a snapshot runs that job as a transaction of its own, as a `READ ONLY` one does. If it gives way during the commit itself, the job refuses the snapshot, and the client gets 40001. Nothing else was tried.

## Test

`sessions::a_block_that_has_given_way_commits_with_the_latest_leases_and_listeners`. Its statements gave 57P01 on a server without the fix.

## Cost

None for a commit without locks or notifications.
