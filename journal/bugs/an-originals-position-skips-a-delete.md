# An original's position skips a restored cluster's deletes

Found by a tester of the fixes, again-1. Open.

## How it showed
A consumer came to an inherited slot with a later position from the original. It was refused if that would skip an insert, but not for a delete, a truncation or a dropped partition's rows.

## Cause
`has_no_rows` counts only the entries that write a row.

## Fix
None has been tried.

## Test
`tests/known-issues/cases/again/an-originals-position-skips-a-delete.py` is expected to fail.
