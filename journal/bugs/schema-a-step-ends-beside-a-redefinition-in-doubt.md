# A block's step showed an old definition with a row that came after the new one

## How it showed
In a test that holds up one link. A block's step used a function and waited for a row. The function was replaced, and a snapshot saw the new one with the old row. The row's writer then committed.
The step gave the new row with the old function, and the block ended without writing. No serial order has both readers.

## Cause
The row's partition had prepared the change but not heard its outcome. A whole transaction, and a block that writes, fail at the end for a redefinition that has prepared. A step was checked only against those that had committed.

[Passing an undecided change](schema-a-change-in-doubt-holds-up-everyone.md) had a hole of the same kind. A change that publishes takes its place in the order when the oracle stamps it, and its coordinator still called it undecided then.

## Fix
Before a partition confirms a step, it waits for a prepared change that redefines what the step relies on (`Txn::wait_for_redefinition`). The step is then run again if that has committed.
A coordinator lets nobody pass a change once it has asked the oracle.

## Test
`a_step_does_not_end_while_a_redefinition_that_it_relies_on_is_in_doubt` and `nobody_passes_a_change_of_schema_that_may_have_its_stamp`, in `transaction/src/tests/waits.rs`. Each fails without its part of the fix.

## Cost
Such a step waits for the outcome at its end, as it already did at its start. Everyone waits while a change that publishes waits for its stamp. No format changed.
