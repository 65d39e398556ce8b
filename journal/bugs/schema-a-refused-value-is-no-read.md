# A value that a table had refused was no read of that table

## How it showed
A block's literal was refused for an `int` column, and the block went on from a savepoint. Another transaction made the column `text` and found a table empty. The block then filled that table, and both committed.
So it went with `NOT NULL`, a check, a `varchar`'s length, an error that a function caught, and any error at Parse or Bind, even for a missing table.

## Cause
A block's tables were not validated, since it has locks in them. But these errors come before the first lock. And those at Parse and Bind never reached the block at all.

## Fix
Such an error relies on `Definer::Refusal`, which comes back from a partition as any definer does. The block then keeps that step's relations, and fails with `40001` if one is redefined.
After an error at Parse or Bind, a block that has a savepoint runs a step that only plans the statement, and notes the same, or that it could not be planned.

## Test
`a_value_that_a_table_has_refused_is_a_read_of_that_table`, in `engine`, and `an_error_at_parse_or_bind_is_a_read_of_the_schema`, in `schema_changes`. Both fail without the fix.

## Cost
After an error of class 22, `23502` or `23514`, a block that goes on gets `40001` for any redefinition of that step's tables, even one that would not have changed the error.
An error at Parse or Bind under a savepoint takes a round trip more. `Step::Refused` is new, but never leaves its node. Definers are numbered alike only from cluster version 3, so the first part waits for `cluster finalize`.
