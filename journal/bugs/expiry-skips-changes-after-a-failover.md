# Expiry's search of an outbox could skip changes after a failover

## How it showed
By reading, and then in a test of the outbox alone: a commit at a new primary was filed below the point from which [a sweep goes on searching](expiry-deletes-a-row-that-was-changed-back.md).
A held row that it changed back would have expired undelivered. That takes a fast clock, a batch that deletes nothing, and a change of primary within the sweep.

## Cause
The point was the old primary's clock. A transaction that writes nothing does not log that, so the next primary could start below it.

## Fix
The point is no higher than the logged ceiling of the clock, and the transaction waits until that is durable.

## Test
`nothing_is_filed_below_a_search_of_the_outbox_after_a_failover` in `transaction/src/tests/feed.rs`, which fails without the fix.

## Cost
A search of the outbox waits for the records that its partition has yet to replicate.
