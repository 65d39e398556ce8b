# Open: a report that is sent whole holds up payments for as long as it runs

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

## What a fix needs
None was tried. A whole transaction that has written nothing could give way after a second, as a block's first query does (`note_reading`). That changes the rules of locks.

## Test
[`core/a-lone-report-holds-up-payments.py`](../../tests/known-issues/cases/core/a-lone-report-holds-up-payments.py) is expected to fail. It passes with `CONTROL=1`.
