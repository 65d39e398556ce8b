# A `COPY` refused a value by columns that had changed, and its block went on

## How it showed
A block began a `COPY`, and another transaction made the column `text`. The `COPY` then refused `a` as an `int`. The block went on from a savepoint, and committed after the change.

## Cause
The connection reads rows by the types that the `COPY` began with. [The refusal was noted](schema-a-value-refused-to-copy-is-no-read.md) as a read of the latest schema.

## Fix
In a block with savepoints, the `COPY` is prepared again once the refusal has been noted. If its columns have changed it gives `40001` instead, as it does when its rows can be read.

## Test
`a_copy_does_not_refuse_a_value_by_columns_that_have_changed_since_it_began`, in `schema_changes`. It fails without the fix.

## Cost
One round trip for such an error. No format changed.
