# Statements behind a failed Execute committed, if a Query came between

## How it showed

A client sent an Execute that failed, a simple Query, another Execute and a Sync. PostgreSQL skips all up to the Sync. Here the
second Execute ran and committed: a credit without its debit.

## Cause

The first Execute waited in the batch and ran with the Query. Its error was taken for the Query's, whose ReadyForQuery ended the
skipping.

## Fix

Waiting Executes run before a Query or a FunctionCall is taken.

## Test

`protocol/portals.txt`, recorded from PostgreSQL. The same messages stored the second row without the fix. The simple-protocol
form of the point `Catalog` in `faults::the_outcome_fits_what_was_heard_…` relied on the bug: it awaited a ReadyForQuery for a
Query behind a canceled Execute, which PostgreSQL never sends. It now reaches the same wait, with the same write in the batch,
within one Query that its client holds up by not reading. Its assertions are unchanged.

## Cost

Executes that a Query ends, with no Sync, run as a block and are not retried by the server. Not measured.
