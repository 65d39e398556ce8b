# A table did not restore if a type had the name of its key

## How it showed
Found by a tester of the catalog, catalog-8 of 0.6. After `CREATE DOMAIN` with the name of a primary key, every backup failed and lacked that table.

## Cause
A type could take an index's name, but an index could not take a type's. A restore makes the types first. Sequences had the same rule.

## Fix
Only a relation that has a row type needs its name to be free among the types.

## Test
A case in `awkward.sql`.

## Cost
PostgreSQL refuses a new sequence with a type's name, and Shardline now accepts it.
