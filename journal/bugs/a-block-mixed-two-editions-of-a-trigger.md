# A block committed with two editions of a trigger's function

Found by a tester of the promises, promises-7 of 0.6.

## How it showed

A block updated two rows, and a migration replaced the function of the table's `BEFORE UPDATE` trigger in between. One row got each edition's value.

## Cause

A trigger that only assigns to `NEW` is folded into the update. Its function is then never called, so nothing noted its use.

## Fix

The statement relies on the function, and on all that its body has looked up. See [the one rule](../recording-reads-of-the-schema.md).

## Test

`sql/tests/engine/serial_order.rs`: `a_block_fails_for_a_change_of_a_definition_that_it_has_not_locked`.

## Cost

Such an update carries one more definer.
