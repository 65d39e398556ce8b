# One idle transaction with a waiter stopped the feed

## How it showed
While payments waited for a row that an idle transaction had locked, no commit on any table was delivered, and the slot was then lost.

## Cause
A waiting payment has prepared early in its other partitions. A partition is resolved only up to the clock at which its oldest branch prepared.

## Fix
Every 300 ms such a branch sends its clock to whoever decides. If that has yet to decide it takes up the clock, and the branch logs that as its new floor (`feed/floor.rs`).
A coordinator that has handed the decision to a last agent answers with its own floor, and asks the agent in turn.

## Test
`waiters_for_an_idle_transaction_do_not_stop_the_feed` in `server/tests/feed.rs`, which fails without the fix, and the mutant `raised-floor`.

## Cost
The feed lags by a few tenths of a second while somebody waits. Each waiting branch costs two messages and a record in 300 ms. `AskFloor` and `Floor` are new, and are sent from cluster version 3.
