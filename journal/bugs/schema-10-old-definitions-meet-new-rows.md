# Old definitions met new rows

## How it showed
A changed a row and a definition. B waited for the row, and committed with the new row and the old trigger of a view, sequence, overload, table in the search path or row type. And a view that was replaced during a block's last statement allowed write skew.

## Cause
Only changed routines, views, types and lost rights counted as redefinitions. A view was validated only as a step began.

## Fix
Every changed object is redefined, and so is whatever is made of it. A new name redefines the overloads beside it, and the search paths on which it hides another. A statement that reads the catalog, or finds something missing or forbidden, relies on all of it. A block relies on its views in every later step.

## Test
`a_new_row_never_meets_an_old_definition` and `a_view_that_is_replaced_during_a_later_statement_allows_no_write_skew`, in `engine`. Both failed without the fix.

## Cost
See `schema-11`. A statement that has read the catalog is run again by any change of something lasting.
