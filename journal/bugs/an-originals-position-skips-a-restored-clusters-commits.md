# An original's position skips a restored cluster's commits

## How it showed

It is what [the first fix](a-restored-cluster-inherits-epochs-and-positions.md) left of archive-4, from a tester of the archive. The original runs on after a restore or a promotion, or its clock jumps in the lost seconds.
A consumer then moves over with its last LSN, and silently misses the new cluster's commits below that.

## Cause

Beyond the instant both clusters give out the same LSNs. No start for the new clock is beyond all that the original may yet reach.

## Fix

A restore or a promotion notes its instant in each slot, in place of the last holder's session, so the row's format stays. The slot's first consumer is refused if its tables have rows between the instant and its position.
Serving it from the instant was rejected: it would go on acknowledging its old position, and start from that again after a lost connection.

## Tests and cost

`a_position_of_an_original_that_ran_on_skips_no_commit`. That first start reads the feed since the instant. Only rows are looked for, not truncations or messages.
