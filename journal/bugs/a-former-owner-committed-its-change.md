# A former owner or superuser still committed its changes of the schema

Found by a tester of the catalog, catalog-1 of 0.6.

## How it showed

A block ran `DROP TABLE`. Its role then lost the owner's membership, or `SUPERUSER`, or was dropped. The block committed.

## Cause

Ownership and attributes were only looked at. Only grants were noted.

## Fix

`Access` records each membership and attribute that has allowed something. See [the one rule](../recording-reads-of-the-schema.md).

## Test

`sql/tests/engine/serial_order.rs`: `a_block_fails_once_it_has_lost_any_kind_of_right_that_it_has_used`.

## Cost

None.
