# A row's NULL was checked against its domain again

## How it showed

With a `NOT NULL` domain, `to_json(v)` failed with 23502 for a view with an outer join, and so did a function that returned the view's rows.
Once [windows kept domains](sql-a-records-field-has-no-domain.md), so it was for a view with `lag`, which had worked.
`SELECT * INTO` or `FETCH` into a table's row variable failed when there was no row.

## Cause

Each field was converted to the type that it already had. PostgreSQL converts only between different types.

## Fix

A field of a table's or a view's row is not checked if it has the domain already. Such a row is never stored as one value, and whatever goes into
a table, also by way of `NEW`, is still checked.

Still open, and loud: the check is repeated for a composite type's field, for the columns of `RETURNS TABLE`, and for a row that a function calls `$1`.
Composite values are stored, so to skip theirs would need a way to restore them. The others have not been tried.

## Test

`sql/null_domain_fields.slt`.

## Cost

None.
