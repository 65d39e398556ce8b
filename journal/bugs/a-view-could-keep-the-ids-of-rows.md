# A view could keep the ids of rows

## How it showed

A view could use `TABLESAMPLE keyed_partition`, which shows the made-up key of a table that has none. A restore makes up other keys, and a
node of the previous release cannot bind such a view.

## Cause

The method, which is there for `shardline backup`, was accepted wherever `partition` is.

## Fix

It is refused in a definition with 0A000.

## Test

A case in `awkward_schemas_come_back_with_the_same_answers`, in `backup`. Such a view was accepted without the fix.

## Cost

None.
