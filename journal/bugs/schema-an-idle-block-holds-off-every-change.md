# An idle block held off every change of schema, and the payments behind it

## How it showed
A block read `pg_class`, ran a slow statement while another client made and dropped tables, and went idle. An `ALTER TABLE` of a table that it had never used waited until the block ended, and so did all who used that table.

## Cause
A step that has been run again three times holds off the changes of what it relies on, which after a read of the catalog is nearly any. The block kept those locks to its end.
[Mostly it used to fail](schema-a-step-fails-as-it-holds-off-changes.md) as it asked for them.

## Fix
After the step it keeps only those that its commit relies on (`Txn::release_definitions`). To give up those too would let the waiting change fail it every time.

## Test
`a_block_holds_off_changes_of_what_it_has_not_used_only_during_its_step`, in `engine`. It fails without the fix.

## Cost
Such a step takes a round trip more, and a later one may be run again three times too. `Op::ReleaseDefinitions` is new in cluster version 3.

## What is left
Before `cluster finalize` the locks stay, since 0.2 has no op that frees them; see `an-idle-block-holds-off-changes-until-finalize.py`. A canceled step ends its block, which frees them.
A block's own change pins them only once its commit has begun.

The fix made [a deadlock with a waiting change](schema-a-step-deadlocks-with-a-waiting-change.md) likelier, which has since been mended.
