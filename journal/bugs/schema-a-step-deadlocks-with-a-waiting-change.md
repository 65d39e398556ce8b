# A step that held off changes was in a deadlock with one that waited for its block

## How it showed
A migration's `COMMIT` waited for a block that had written its table. The block had read the catalog, so its slow statement was run again for three other changes, and then asked to hold them all off. One of the two got `40P01`.

## Cause
A change takes its locks on the definers first, and kept them while it waited for its table's users. It also kept some while it waited for the holder of another.
Since [a block gives back its holds after each step](schema-an-idle-block-holds-off-every-change.md), any step could ask for one of them.

## Fix
A change keeps them only for one try at its tables' locks, in which it gives way to a deadlock. It gives them back before it waits for the stragglers, and takes them again afterwards (`Txn::lock_everywhere`).
And if its wait for one definer closes a cycle, it gives back the others and waits for that one first (`Txn::lock_out_holders`).

## Test
`a_step_that_holds_off_changes_is_in_no_deadlock_with_one_that_waits_for_its_block`, in `engine`. It fails without the fix.

## Cost
A change that has to wait for its table's users takes two more round trips to the system partition for each try. `Op::ReleaseDefinitions` now frees a change's locks too, so the first part waits for `cluster finalize`.
