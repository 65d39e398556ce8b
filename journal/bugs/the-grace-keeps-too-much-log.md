# The grace after a failover kept too much log

## How it showed

Three nodes held 8 MB of rows in 48 partitions, and took about 12 MB of updates a second. One was paused. In the 10 s of the grace the others grew from 57 to 215 MiB, of a limit of 256.
Their checkpoints wrote those logs again and again, at up to 100 MB a second.

## Cause

Both ends keep the log in memory until the new backup has the rows. Each partition was allowed 16 MB of it, however small it was and however many there were, and even at the memory limit.

## Options

A smaller allowance for each would copy a lone busy partition after a short pause.

## Fix

A primary's waiting partitions share the 16 MB, and a primary at its memory limit gives no grace (`replica/readmission.rs`).
The same run then peaked at 166 MiB, and 0.3 at 141. Both keep 4 MB of log a partition for the lost replica, after the copy.

## Test

`small_partitions_share_one_allowance_for_the_log_that_the_grace_keeps` and `a_primary_at_its_memory_limit_ends_the_grace`, which were seen to fail.

## Cost

Small, busy partitions are copied sooner, once their log is also over half their size. The primary does not know whether its backup is short of memory.
