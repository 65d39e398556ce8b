# A migration that caught a refusal failed for any change of schema

## How it showed
A `DO` in a block caught the `23502` of `SET NOT NULL`, or the `23514` of `ADD CHECK`. Another client made an unrelated table, and the block got `40001`.

## Cause
[An earlier fix](schema-a-value-refused-to-copy-is-no-read.md) counted such an error as a read of the whole schema.

## Fix
It is a read of the relations, routines and types whose names are words of the statement, in the namespaces that are on the path or in the statement (`mentioned_in`). A change of what those are made of redefines them too.

## Test
`a_migration_that_catches_a_refusal_outlasts_changes_of_other_tables`, in `schema_changes`. It fails without the fix.

## Cost
One pass over the schema's names for such an error. A name that is written with Unicode escapes is not found. No format changed.
