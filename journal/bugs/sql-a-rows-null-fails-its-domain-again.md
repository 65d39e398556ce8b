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

Nor is a function's result checked again, a row that it calls `$1`, a value that is assigned to a variable, or a column that is cast to its own domain.

Still open, and loud: the check is repeated for a composite type's field, and as a value goes into a table. Both are stored, and a backup that held such a NULL could not be restored.

## Test

`sql/null_domain_fields.slt` and `sql/null_domain_values.slt`.

## Cost

None.
