# A stuck waiter had a statement run again for as long as it was stuck

## How it showed

`ALTER TABLE` or `TRUNCATE` waited for an idle block that had read the table. A statement then read that table, and updated ten busy rows of another.
It was run 76 times, and ended only after the idle block did, 6 s later. Before [the fix that caused this](an-old-transaction-waits-behind-chains-of-younger-ones.md) it took 0.1 s.

## Cause

An overdue waiter aborts a younger whole transaction that holds it up while waiting. If an idle block holds it up too, that gains nothing. It yields its place in the queue,
the younger one takes the shared lock again, and is aborted at its next wait. Nothing limited that.

## Fix

A transaction is aborted so only in its first 1.28 s, or 32 commit times if that is longer. Later it waits as it used to. So a long statement is not run again for this either.

## Test

`a_waiter_that_is_stuck_does_not_have_a_whole_transaction_run_again_for_ever`, in `transaction/src/tests/waits.rs`, which fails without the fix.
With real nodes the statement now ended after 1.4 s and 17 runs, while `TRUNCATE` still waited.

## Cost

Such a statement can still lose those 1.28 s, and the values that it drew from sequences meanwhile. In a backlog older than that, chains of waiters are not cut. No format changed.
