# In one migration, one name meant two tables

Found by a tester of the catalog, catalog-5 of 0.6.

## How it showed

A block added a check to `fares`. Another made a `fares` earlier on the path, and the block's insert went there.

## Cause

Only plans put objects among a block's names.

## Fix

So does all that a change of the schema finds by name. The names are compared without the block's own changes too, since it may have dropped or renamed the object. See [the one rule](../recording-reads-of-the-schema.md).

## Test

`sql/tests/engine/serial_order.rs`: `a_block_fails_for_a_change_of_what_its_own_change_has_looked_up`.

## Cost

None.
