# A slow backfill passed for a deadlock

## How it showed

A session held an advisory lock and validated a constraint or built an index, as tools for migrations do. A transaction that waited for that lock got 40P01, as soon as
anybody waited for its rows.

## Cause

A backfill works in whole transactions of its own, which no trace could follow. So the deadlock was guessed.

## Fix

A session knows which whole transactions it is waiting for. A trace goes to the coordinator of each, and on from its current attempt. From
cluster version 3 nothing is guessed.

## Test

`a_holder_of_an_advisory_lock_whose_backfill_is_slow_is_no_deadlock`, in `server/tests/sessions.rs`, fails without the fix.
`a_deadlock_between_an_advisory_lock_and_the_catalog_ends` has a real cycle through a backfill. By hand, a holder ran each of 24 kinds of statement against
four kinds of waiter, and every wait ended.

## Cost

One more message, from cluster version 3. Any new wait of a statement for another transaction must go through `Backend::wait_for`, or have a time limit.
