# A table that was rebuilt by `LIKE` lost what had been committed meanwhile

Found by a tester of the catalog, catalog-4 of 0.6.

## How it showed

Another migration widened a column and added a constraint after the `LIKE`. The rebuild committed without either.

## Cause

A change of the schema has no plan, so nothing noted the definitions that it had read.

## Fix

All that it finds by name is recorded, and so is what a new SQL function's body uses. See [the one rule](../recording-reads-of-the-schema.md).

## Test

`sql/tests/engine/serial_order.rs`: `a_block_fails_for_a_change_of_a_definition_that_it_has_not_locked`.

## Cost

The rebuild gets `40001`, where PostgreSQL makes the other wait.
