# `lock_timeout` was ignored on a lent row

## How it showed

With `lock_timeout = 200ms`, a transaction on two hot rows waited 8 s, until an idle transaction ended.

## Cause

The last agent locked its copy of a borrowed row with no timeout. A share's wait for its table, and the wait to close a sequence's counter,
had none either. And `SKIP LOCKED` could find a row free without locking it, and then wait for it at the commit.

## Fix

The agent waits only as long as the job would, and the job is then run again with locks. A job with a timeout follows no partner to an agent
that has not seen it. A share leaves a long wait to the job itself, a counter is locked within the timeout, and a job that asks whether a
row is free does not speculate.

## Test

`a_lock_timeout_covers_the_wait_for_a_lent_row` and `a_row_that_was_found_free_is_not_waited_for`, in `transaction/src/tests`. Both fail
without the fix. The share and the counter have no test of their own.

## Cost

On a lent row 55P03 comes after three waits of that length. No format changed.
