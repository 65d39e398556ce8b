# A domain's new check skipped the constraints of a domain that it converts to

## How it showed

Found by a tester of restores and the schema, restores-6 of 0.7. `ALTER DOMAIN fare ADD CHECK (VALUE::small > 0)` was accepted over a stored 50, though a new 50 got `23514`.

## Cause

To test only the new constraint, the rows were checked under a copy of the schema with all others taken out.

## Fix

`Binder::constrain_again` picks among the constraints of the column's own type, and binds each under the real schema.

## Test

The end of `user_types.slt`.

## Cost

None.
