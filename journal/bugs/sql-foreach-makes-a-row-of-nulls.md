# FOREACH made a NULL element a row of NULLs

## How it showed

`FOREACH r IN ARRAY ARRAY[NULL::t]` left `r` as `(,)`, which was then stored or compared as a value.

## Cause

The element was spread into fields before it was assigned.

## Fix

The loop's query also says whether the element is NULL, and the variable is then unset, as by an assignment.

## Test

`sql/row_variables.slt`. Such a loop gave a row of NULLs without the fix.

## Cost

One more value for each element. Not measured.
