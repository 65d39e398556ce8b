# A block failed if it called many functions that were being replaced

## How it showed
A call ran 14 functions in turn, and each was replaced every 0.1 s. As a block's first statement it waited until the changes stopped, and as its second it got `40001`.

## Cause
A job is [refused as it pauses](an-old-function-loops-on-new-rows.md), and tells only of the definers that it has reached. So each run held about one more, and `Txn::step` gave up after ten runs.

## Fix
The count begins anew with each run that comes to a definer which the step does not hold yet. It still ends at 100 runs, since an object that is dropped and made again is a new definer every time.

## Test
`a_step_comes_to_hold_each_of_many_functions_that_are_being_replaced`, in `engine`. It fails without the fix.

## Cost
Such a statement is run about once for each function. One that cannot be protected fails after up to 100 runs, not ten. No format changed.
