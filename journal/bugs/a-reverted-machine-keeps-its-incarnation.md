# A machine that was put back with its memory was not noticed

## How it showed

Found by reading. A virtual machine that is reverted to a snapshot keeps its incarnation. As a primary it served stale reads, and wrote other records under the same ids. As a backup it could take over with a short log.

## Cause

All fencing relies on incarnations.

## Fix

On each new connection a follower tells its primary how far it is. A primary that hears of a record of its own epoch which it lacks drops its replica, and goes on as with an empty disk.
No node accepts a proposal that inherits less than it knows to be durable.

**What is left.** A reverted primary that sequences as many records as it has lost before it has connected again is not noticed. Nor is a reverted backup that lacks less than the witness's second, if the primary is away.

## Test

`a_reverted_primary_confirms_no_read` and `a_reverted_backup_does_not_take_over`. Neither the model nor the simulator reverts memory.

## Cost

One message for each followed partition at each new connection.
