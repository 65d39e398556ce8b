# Open: a message with `SHOW` or a cursor is not retried

Found by a tester of the core, census-2. 0.4 has it too.

## How it showed
A transaction was sent as one message, with a `SHOW`, or a `DECLARE` and a `FETCH`, after its update. Another node was killed, and it got `40001`, "locks were lost". Nothing of it was saved.
The server should have run it again, as it does with a `SELECT` in their place. They are not among [the exceptions](../../docs/concepts/transactions.md).

## Cause
The session answers those statements itself. So `control_command` and the cursors first run the waiting statements as a step, and the message becomes a block. No fix was tried.
`SHOW` could be answered at once if nothing that waits may change a setting. A cursor needs the whole message to be run again, with its answers held back.

## Test
[`core/a-message-with-show-is-not-retried.py`](../../tests/known-issues/cases/core/a-message-with-show-is-not-retried.py) is expected to fail. It passes with `CONTROL=1`.
