# A multi-row write was done in phases, or reordered, where that could be seen

## How it showed

A trigger's `WHEN` did not see earlier rows. `currval` gave the last row's number for every row. A partitioned table's triggers
fired in the order of its leaves, so a credit and then a debit failed with 23514.

## Cause

The planner left `WHEN` and `currval` out of a statement's effects, and rows were sorted by leaf unless they were returned.

## Fix

Both now count, and rows are not sorted if any leaf has a row trigger.

## Test

`sql/row_order.slt`. The cases that these come from gave wrong answers on the release before.

## Cost

Those writes take more batches. Not measured.
