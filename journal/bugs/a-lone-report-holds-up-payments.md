# A report that was sent whole held up payments for as long as it ran

Found by a tester of the core, census-1. 0.4 has it too.

## How it showed
With no fault, a payment waited for all that was left of a report of 5 s, if the report:

- names its rows by keys or an index, even as one message `BEGIN READ ONLY; …; COMMIT`;
- calls a function that has `EXECUTE`, even a `STABLE` one, or follows `set_config`.

That breaks the promise that `BEGIN READ ONLY` [holds no locks](../../docs/concepts/transactions.md).
If `BEGIN READ ONLY` is sent by itself first, and no `COMMIT` with the report, the payment takes 0.04 s at most.

## Cause
By reading: `plan_reads` takes a snapshot at once only for a plan that cannot write and is wide. Any other report takes one only if it meets a writer.
A writer that comes later waits, since only a block gives way.

## Fix
In 0.6 [a running reader gives way](../running-readers.md). The tester's five reports then held a payment for 0.01 s each, so their case was deleted.

## Test
`readers::a_running_report_gives_way_however_it_is_sent`.
