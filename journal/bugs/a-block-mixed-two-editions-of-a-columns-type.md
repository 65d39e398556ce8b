# A block committed with two editions of a type that it took from a table

Found by a tester of the promises, promises-8 of 0.6.

## How it showed

A function's `t.x%TYPE` variable rounded 1.26 to 1.3, and later in the same block did not.

## Cause

A block's record left out tables, on the ground that it has locks in them. A table that only lends its types has none.

## Fix

A block relies on the definition of every table that it has used. See [the one rule](../recording-reads-of-the-schema.md).

## Test

`sql/tests/engine/serial_order.rs`: `a_block_fails_for_a_change_of_a_definition_that_it_has_not_locked`.

## Cost

A block's steps and commit carry one more definer for each table.
