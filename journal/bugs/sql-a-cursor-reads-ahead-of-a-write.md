# A cursor's volatile function missed a write between two fetches

## How it showed

`SELECT balance_of(id) …` gave the old balance after an update. PostgreSQL calls the function at each fetch.

## Cause

A cursor's query runs to its end when it is opened. That was listed as a difference in errors only.

## Fix

The tables that volatile functions read for unfetched rows are noted. After the transaction writes one of them, the next fetch is
refused with 0A000. That holds for portals and for PL/pgSQL's cursors too.
A cursor whose calls wait for their rows has such functions wait too.

## Test

`rows_that_a_volatile_function_read_ahead_are_not_fetched_after_a_write` in `tests/sql.rs`, and the end of `sql/timing.slt`.

## Cost

The refusal comes even if other rows of the table were written. While such a cursor is open, functions run on the session's node.
