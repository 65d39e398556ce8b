# Some rare writes got needless errors from keys

## How it showed

Each failed where PostgreSQL succeeds, and wrote nothing.

- A row whose deferred `MATCH FULL` key was partly NULL got `23503` at once, though the transaction would have completed it.
- An update got `23503` if it made a row refer to a key of its own table that the same statement changed, with `ON UPDATE CASCADE` or `SET NULL`.
- `ON CONFLICT … WHERE` got `42P10` if it only implied the index's predicate. And once [booleans were matched](sql-an-upsert-misses-a-boolean-predicate.md)
  however they were spelled, `DO UPDATE` was refused if two indexes spelled one predicate differently.

## Cause

`check_match` failed as the row was written. A batch's missing parents were queued before its actions, where PostgreSQL goes row by row.
And predicates were compared, not proved.

## Fix

- From cluster version 3 on, such a key is queued as a missing parent, and the check looks for a row that still has it.
- A batch with both actions and checks queues them row by row, as one with triggers does.
- `implies` follows `AND`, `OR`, `NOT`, lists and comparisons with constants. It also picks the index that catches the others' clashes.

## Test

`sql/deferred_match_full.slt`, `sql/own_old_key.slt` and `sql/implied_arbiters.slt`.

## Cost

The search for a partly NULL key may scan the table, once for each such row. `DO UPDATE` was [at first refused](sql-an-upsert-is-refused-for-what-it-implies.md) if it now implied two indexes, of which neither covers the other.
While a node runs 0.2, a statement that is sent on to it still gets the old error.

## What is left

PostgreSQL also knows that `n + 1 > 0` or `n > k` implies `n IS NOT NULL`. Here that gets `42P10`: see `tests/known-issues/cases/needless-key-errors.sql`.
