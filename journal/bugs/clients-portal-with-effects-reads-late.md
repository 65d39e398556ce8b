# A portal over a SELECT with effects saw what was written after its Bind

## How it showed

`SELECT pay(n) FROM owed` was bound, the transaction updated `owed`, and the Execute paid the new amount. PostgreSQL pays the old
one.

## Cause

Only portals that have no effects can be run ahead of a write.

## Fix

If such a query reads tables, and a statement that may change rows comes between its Bind and its first Execute, the Execute is
refused with 0A000 before it does anything.

## Test

`a_portal_with_effects_never_reads_later_than_its_bind` in `tests/sql.rs`. Without the fix the same messages gave the new value.

## Cost

The refusal comes even if the write was to another table.
