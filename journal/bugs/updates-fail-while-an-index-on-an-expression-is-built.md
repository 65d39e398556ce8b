# Updates got XX000 while an index on an expression was built

## How it showed

A tester of locks, locks-3: half of the updates of another indexed column failed during the build.

## Cause

An update that is not in place derives every hidden column, and so adds the entry of a row that the build has not reached. It was planned to stay in one partition, by its assigned columns alone.

## Fix

`Write::stays_beside_row` counts the derived columns of an invalid index as changed by such an update or upsert.

## Test

`a_row_that_an_index_build_has_not_reached_can_be_updated`.

## Cost

Those writes run at their coordinator while the index is invalid. Updates in place, and so additions, are as before.
