# One SELECT aborted a node

## How it showed
A hundred columns of one 50 MB value, joined to 30,000 rows, ended the process with `memory allocation of 150000072720256 bytes failed`.

## Cause
Rows that share a value take no memory until they are encoded. The reply's buffer was reserved for the size of all the copies, and nobody had asked the budget.

## Fix
`fiber::afford` asks the budget before memory is taken by a size that a client can choose. A reply asks as it grows, for what it will take once decoded, and so do the cursors that it carries, padding, bit strings and every function that checks its result's length.

## Test
`rows_that_share_a_value_are_charged_for_each_copy_in_a_reply`, in `budget`. Without the fix the node died.

## Cost
One read of the resident size for each mebibyte of shared values in a result. Not measured.
