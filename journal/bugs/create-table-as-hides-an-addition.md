# An addition within `CREATE TABLE AS` did not keep a ledger in order

Found by a tester of hot rows, hot-6 of 0.6.

## How it showed
A block credited an account in the `WITH` of a `CREATE TABLE AS`, drew an id and followed the last entry. A deposit came meanwhile, and two entries followed the same one.

## Cause
A transaction learns of its escrow locks from each statement's footprint. This statement makes a plan as it runs, and performed that with no footprint.

## Fix
Such plans go through `perform_unannounced`, which works out their footprint first. Materialized views and expiry use it too.
The test found another way: a default in `ADD COLUMN` whose function is sent whole to a partition. A call is now announced as it is sent.

The partition that grants an escrow lock could say so in its answer, and then no statement could forget to. That was not built: it changes the message that every payment's vote is, and a deferred addition has no answer until the draw has been planned.

## Test
`an_addition_counts_in_whatever_statement_it_is_made`, in `sql/tests/engine/ledger_order.rs`, tries seven kinds of statement.

## Cost
A few instructions for each call that is sent on.
