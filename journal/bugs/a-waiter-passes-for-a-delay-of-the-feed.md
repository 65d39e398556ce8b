# A waiter for a lock passed for a delay of the feed

## How it showed
Found by reading, and then in a scripted cluster. A branch that had prepared early, and whose transaction waited elsewhere for a lock, made its partition report that it held the feed up.
While [that is reported](a-slot-is-lost-to-other-writers.md) no node drops events, so beside a stalled slot writers would get 53200 for as long as the wait lasts.

## Cause
The floors of such branches were raised only in a partition that had events, or had been read in its term.

## Fix
To be asked for its delay counts as being read.

## Test
`a_waiter_is_no_delay_of_a_feed_that_nobody_has_read` in `transaction/src/tests/feed.rs`, which fails without the fix.

## Cost
While there is a slot, partitions log exact ceilings of their clocks even if nobody reads it, as they do when somebody does.
