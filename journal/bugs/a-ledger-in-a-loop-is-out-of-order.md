# A ledger with a loop or a deferred trigger numbered its entries out of order

## How it showed

A reader of the journal, listed-22: the later id got the earlier place.

## Cause

[The four steps](an-addition-lets-a-ledger-interleave.md) were joined in the order of the text.

## Fix

A loop's body counts four times, once for each step that could have a round of its own. A deferred trigger counts again when it runs.

On a real node that still left four forms out of order: a function that is called for each row, a row trigger, recursion, and an `AFTER` trigger of a write in `WITH`. The first three now count as loops do, and an `AFTER` trigger counts at the end of its statement. The triggers that a foreign key's action fires were not counted at all, and now are as the action runs.

## Test

`a_ledger_is_in_order_though_its_steps_are_in_a_loop_or_deferred`.

## Cost

Repeated work that has all four steps, in any order, now queues for the row that it adds to. So do two such payments in one transaction, as they did before.
