# A dump changed what `citext` comparisons mean

## How it showed

Restored into PostgreSQL, a view lost its row and `CHECK (name <> 'root')` took `ROOT`.

## Cause

Operators were printed as written, and a dump empties the search path, so PostgreSQL found those of `text`.

## Fix

A definition notes each operator that is `citext`'s. Off the path a comparison is printed as `OPERATOR(schema.=)`, `IN` as `ANY`, and a
match in its case-blind form.
`BETWEEN`, `IS DISTINCT FROM` and `CASE` compare in `lower`, and `min` and `max` get their schema. A backup keeps the text as it was.
Still open: `NULLIF`, `USING`, comparisons of rows, and definitions made by an earlier release.

## Test

`a_dump_compares_citext_as_the_original_does`, in `catalog`. It failed without the fix.

## Cost

None. The note is a binding that earlier releases have, and ignore there.
