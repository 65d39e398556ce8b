# A block's read of a row that had just been paid waited for a timer

## How it showed

By reading. No release had it. On a quiet partition, the read took 78 to 87 hops of a millisecond, where 7 will do.

## Cause

A participant logs its commit lazily: with the next record, or at the next tick, which on an idle node is up to 100 ms away. A ReadIndex sends such records on their way.
An [attested](../confirming-blocks.md) read waited for them without doing so.

## Fix

It has them logged at once (`Replication::make_durable`). It could skip a participant's commit, which is certain anyway, but the times of keys do not say which kind of record wrote them.

## Test

`an_attested_read_does_not_wait_for_a_timer_to_log_the_row`, which counts simulated hops.

## Cost

The fsync that a ReadIndex would have caused too.
