# A block committed in a schema whose `USAGE` had been revoked

Found by a tester of the catalog, catalog-2 of 0.6.

## How it showed

It had inserted a row there, read a row of the revocation, and committed.

## Cause

`USAGE` is checked as a name is looked up, and was never among the rights that a block compared.

## Fix

A right on an object is lost with the `USAGE` of its namespace. A revocation from `PUBLIC` announces every object in it.

## Test

`sql/tests/engine/serial_order.rs`: `a_block_fails_once_it_has_lost_any_kind_of_right_that_it_has_used`.

## Cost

None.
