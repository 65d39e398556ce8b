# A retry skipped the rows that its dead attempt had locked

Found by a tester of the core, tally-4.

## How it showed
A cluster's only client took 100 jobs with `SKIP LOCKED`, and its coordinator was killed. The server ran the call again, which took 22 and committed.

## Cause
The first attempt's branches last until they are found to be orphans, and their locks counted as another's.

## Fix
A transaction keeps its age over its retries. The locks and reservations of a branch of the same age are no row locks, so `SKIP LOCKED` and `NOWAIT` wait for them.

## Test
`a_retry_does_not_skip_a_row_that_its_dead_attempt_has_locked`, in `transaction/src/tests/waits.rs`, which was seen to fail.

## Cost
Such a retry waits as any other does.
