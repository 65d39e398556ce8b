# `DISCARD ALL` ignored timeouts

## How it showed

While another transaction was changing a type that a temporary table used, `DISCARD ALL` waited past `statement_timeout` and
`lock_timeout`.

## Cause

It had begun to await the dropping of temporary tables, with no limit.

## Fix

Both timeouts end that wait.

## Test

`faults::timeouts_end_the_wait_of_discard_all`. The same statements hung without the fix.

## Cost

None.
