# `pg_dump` loses the rows of a table whose columns are all generated

Found by a reader of the fixes, as a lead.

## How it showed
`COPY t TO` gave the generated values, which `COPY t FROM` refused.

## Cause
It took its empty list of columns for no list, which stands for all.

## Fix
It uses the list as it is.

## Test
`a_copy_leaves_out_generated_columns_though_there_are_no_others`.

## Cost
None.
