# A table whose partition key called a function took no rows

## How it showed

`PARTITION BY LIST (half(n))` was accepted, and each insert failed with XX000.

## Cause

The call was not inlined, as it is in an index, and routing cannot wait for one.

## Fix

It is inlined, and the function can then no longer be changed. A key that cannot be inlined is refused with 0A000.

## Test

A case of `awkward_schemas_come_back_with_the_same_answers`, in `backup`.

## Cost

None. A table that 0.2 made so must be made again.
