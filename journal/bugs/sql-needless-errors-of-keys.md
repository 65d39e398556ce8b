# Some rare writes get needless errors from keys (open)

## How it shows

Each fails where PostgreSQL succeeds, and writes nothing.

- A row whose deferred `MATCH FULL` key is partly NULL gets `23503` at once, though the transaction would have completed it.
- An update gets `23503` if it makes a row refer to a key of its own table that the same statement changes, with `ON UPDATE CASCADE` or `SET NULL`.
- `ON CONFLICT … WHERE` gets `42P10` if it only implies the index's predicate.

## Cause

`check_match` is called as the row is written, and a later check could not find the row by a key with a NULL in it.
A batch's missing parents are queued before its actions, where PostgreSQL goes row by row. And predicates are compared, not proved.

## Fix

None was tried.

## Test

`tests/known-issues/cases/needless-key-errors.sql`.
