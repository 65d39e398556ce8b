# A node that had just filled refused a DELETE

## How it showed
`at_its_memory_limit_a_node_refuses_to_grow_until_rows_are_deleted` began to fail: its `DELETE` got 53200, holding less than a mebibyte.

## Cause
Right after quick growth a statement has only its allowance of 256 kB. The calls to 256 partitions took just under that, and came to take just over.

## Fix
A statement that goes to many partitions is allowed 2 kB more for each.

## Test
That test, in `limits`, which failed 12 times of 12 without the fix.

## Cost
None.

## What failed
Giving every statement a sixteenth of what is free after quick growth. Inserts then went on to seven eighths of the limit, where the `DELETE` failed all the same.
