# `FOR UPDATE` and `FOR SHARE` on a reference table excluded nobody

## How it showed
While one block had a reference row through a join, or `FOR SHARE`, others were given it `FOR UPDATE NOWAIT`.

## Cause
Only a coordinator's exclusive lock went to the system partition. A join or a function beside distributed rows locked its own partition's copy.

## Fix
A scan of a reference table that locks explicitly stays at the coordinator, and takes its lock in the system partition in either mode.

## Test
`an_explicit_lock_excludes_others_wherever_they_run`, in `engine`. It failed without the fix.

## Cost
Such a join is no longer done beside the rows, and `FOR SHARE` costs a round trip to the system partition. Not measured.
