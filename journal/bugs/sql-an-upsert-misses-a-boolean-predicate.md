# `ON CONFLICT` missed an index whose predicate was spelled otherwise

## How it showed

`ON CONFLICT (number) WHERE deleted = false` got `42P10` if the index said `WHERE NOT deleted`.

## Cause

The conditions had to be the same expressions. PostgreSQL simplifies a comparison with a boolean constant first.

## Fix

`as_plain_test` does that to both.

## Test

`sql/boolean_arbiters.slt`.

## Cost

None. [Another fix](sql-needless-errors-of-keys.md) is for predicates that are only implied.
