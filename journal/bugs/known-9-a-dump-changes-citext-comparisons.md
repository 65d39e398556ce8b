# A dump changed what `citext` comparisons mean

## How it showed

Restored into PostgreSQL, a view lost its row and `CHECK (name <> 'root')` took `ROOT`.

## Cause

Operators were printed as written, and a dump empties the search path, so PostgreSQL found those of `text`.

## Fix

A definition notes each operator that is `citext`'s. Off the path a comparison is printed as `OPERATOR(schema.=)`, `IN` as `ANY`, and a
match in its case-blind form.
Still open: `BETWEEN`, comparisons of rows, and definitions made by an earlier release. `IS DISTINCT FROM`, `NULLIF`, `CASE x WHEN` and
`USING` have no syntax for it.

## Test

`a_dump_compares_citext_as_the_original_does`, in `catalog`. It failed without the fix.

## Cost

None. The note is a binding that earlier releases have, and ignore there.
