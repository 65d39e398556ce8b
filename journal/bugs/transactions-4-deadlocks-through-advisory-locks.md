# Deadlocks through advisory locks lasted for ever, or were reported where there was none

## How it showed

- A transaction held a reference row, a part of the schema or a sequence, and waited for an advisory lock whose holder wanted that. Both
  waited for ever.
- One that had read any row got 40P01 as soon as the lock's holder was in a statement of over a second.
- Several whole transactions that locked a row and then waited took turns at the row, and the holder never got it.

These are transactions-4, known-4, known-10 and clients-6.

## Cause

No probe could follow a wait for an advisory lock, so a deadlock was guessed from a flag that only some statements set. The victim was run
again with its old age.

## Fix

A waiter asks which transactions the holders are running, and sends them a trace that follows waits of both kinds (`txn/engine_locks.rs`).
When two have come back, the youngest advisory waiter in the cycle gives way, and gets a new age.

A holder whose statement works in other transactions is [followed into those](a-slow-backfill-passed-for-a-deadlock.md). Before cluster version 3
the waiter still gives way on a guess, but only if somebody is waiting for its rows.

## Test

`a_deadlock_between_an_advisory_lock_and_the_catalog_ends`, `a_deadlock_through_two_advisory_locks_and_two_rows_has_one_victim`,
`a_busy_holder_of_an_advisory_lock_is_no_deadlock` and `waiters_for_an_advisory_lock_cannot_take_turns_at_the_row_that_its_holder_needs`, in
`server/tests/sessions.rs`. The scripts that first showed each of the three fail without the fix; these tests were not run without it.

## Cost

A deadlock ends about half a second after `deadlock_timeout`, where it ended at once. The trace and the question are new messages, sent from
cluster version 3.
