# Adding to a hot row and reading it again aborted the node

## How it showed

A whole transaction added to a hot row and later read it. In between another deleted the row, or set the counter to NULL or near the end of
its type. The node panicked. Random traffic did that in a third of its runs.

## Cause

A speculative branch keeps an addition without a lock, and each read applied it to the row as it was by then.

## Fix

A speculative branch keeps the row on which it made its claim (`Writes::found`), and all its reads and further claims go by that. The run is
only a prediction: it counts only if the row has not been written since.

## Test

`an_addition_to_a_hot_row_can_be_read_whatever_becomes_of_the_row`, in `transaction/src/tests`. It panics without the fix.

## Cost

One copy of the row for each speculative addition; not measured. No format changed.

## What failed

Refusing such claims was considered and left: the exclusive reads that follow count as heat, so a row that is only added to would never
cool.
