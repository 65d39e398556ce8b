# A block in one partition committed with the ticket of its first statement

## How it showed
Only in development. A simulator seed failed with "a reader contradicts the feed's order". A block began, another transaction was acknowledged, and the block then ran a statement and committed.
The feed had the block first, which 0.3's never would.

## Cause
A block asks for a fresh ticket as its prepares leave. One that stays in a single partition has no prepares, and so kept the ticket from when its branch was opened.

## Fix
It too needs a ticket that left after its `COMMIT` arrived. Renewing it at each statement would hide the trip, but not every statement reaches the partition.

## Test
The race `BlockAcrossTickets`, which catches the mutant `ticket-block`.

## What it costs
Such a block, if it publishes, always waits one round trip to the oracle under its locks, as in 0.3.
