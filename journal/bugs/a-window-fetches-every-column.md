# A window function fetched every column

Found by [the soak](a-soaks-memory-grew.md), listed-42.

## How it showed
`row_number()` over two integers of 200,000 rows got 53200 in 688 of 693 tries, and had other statements refused beside it.

## Cause
The planner took a window to read all of its input. So it gathered and sorted a column of 960 bytes that nobody read.

## Fix
It marks only the window's own columns.

## Test
`a_window_holds_no_column_that_nobody_reads`.

## Cost
None.
