# A row's NULL was checked against its domain again

## How it showed

With a `NOT NULL` domain, `to_json(v)` failed with 23502 for a view with an outer join, and so did a function that returned the view's rows.
Once [windows kept domains](sql-a-records-field-has-no-domain.md), so it was for a view with `lag`, which had worked.
`SELECT * INTO` or `FETCH` into a table's row variable failed when there was no row.

## Cause

Each field was converted to the type that it already had. PostgreSQL converts only between different types.

## Fix

A field of a table's or a view's row is not checked if it has the domain already. Such a row is never stored as one value.

Nor is a function's result checked again, a row that it calls `$1`, a value that is assigned to a variable, or a column that is cast to its own domain.

A composite type's field and a table's column are stored, so there only NULL passes, and only if it has that very domain. A `BEFORE` trigger may hand on a NULL that it was given.
A backup restores them, since it adds domains' constraints after the rows.

At first that let in the NULL of a variable that was declared without a value, for which PostgreSQL fails the whole block. To do the same would break functions that assign it first.
Such a variable is read as the type beneath, and so is checked wherever the domain is wanted.

It also let in a NULL that was put into an array of the domain's values, so [such an array has the type beneath](sql-a-records-field-has-no-domain.md). And it let in a field of a row
that `json_to_record` and its kin had read, whose domains had never been checked. They now are.

A stored NULL then failed every `ALTER DOMAIN … ADD CHECK`, which tested all of the domain's constraints again. It now tests only its own.

## Test

`sql/null_domain_fields.slt`, `sql/null_domain_columns.slt`, `sql/domain_array_limits.slt` and `sql/null_domain_values.slt`.

## Cost

As in PostgreSQL, a column can now hold such a NULL unless it is `NOT NULL` itself. A node of 0.2 still gives 23502.
