# A database reached five times its size limit

## How it showed

Found by a tester of the listed limits, listed-13 of 0.6. Twelve clients on six shards took a database of 32 MiB to 175.

## Cause

Between two rounds, every shard could use all the room that was left.

## Fix

Each round gives a shard a share: together a sixteenth of the limit at most. A job that writes more asks the round's leader as it ends.
Shares of all the room were rejected, since one big statement would then need the others' shares back. Asking at each write was too, since updates in place cannot wait.
Bytes that a round has measured already are not asked for again, or a long load would count twice.

## Test

`size_limit::many_shards_together_hardly_pass_the_limit`.

## Cost

One round trip for a job beyond its share, and one branch in every job. It needs `cluster finalize`. A shard whose leader is silent waits half a second, and goes by the last size.
