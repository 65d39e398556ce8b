# A newer foreign key acts first

Found by a tester of locks, as a lead. Open.

## How it showed
A column had two foreign keys to one parent. The newer, `NO ACTION`, acted before the older `CASCADE`, so a delete got `23503`.

## Cause
Keys act in the order of their OIDs. One that is made beside another open change of schema gets its OID from a higher range.

## Fix
None has been built. A key's age would have to be stored.

## Test
`a-newer-foreign-key-acts-first.py` is expected to fail.

## Cost
None.
