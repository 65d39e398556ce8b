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

None. A predicate that is only implied, as `n > 0` is by `n > 5`, still gets `42P10`.
