# A block outlived a change of what its type was made of

Found by a tester of the catalog, catalog-6 of 0.6.

## How it showed

It stored -5 as a domain whose base domain then gained a check, and committed.

## Cause

A block compared each view, routine and type by its own text. Only a statement's check followed dependencies.

## Fix

Both use `Schema::redefined_by`. See [the one rule](../recording-reads-of-the-schema.md).

## Test

`sql/tests/engine/serial_order.rs`: `a_block_fails_for_a_change_of_a_definition_that_it_has_not_locked`.

## Cost

A change of a type now also fails the blocks that have used a table with a column of it.
