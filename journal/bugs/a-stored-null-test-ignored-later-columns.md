# In a policy or a view, `IS NOT NULL` of a whole row ignored the columns that were added later

Found by a tester of access, access-4 of 0.6.

## How it showed

After `ADD COLUMN`, `riders IS NOT NULL` passed a row whose new column was NULL.

## Cause

The test spread a relation's row into the fields that it had at the definition.

## Fix

Only a `ROW(…)` is spread. A relation's row is one value, which follows its table.

## Test

`sql/whole_rows.slt`.

## Cost

The row is put together before it is tested.
