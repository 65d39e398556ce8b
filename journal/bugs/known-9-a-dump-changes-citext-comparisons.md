# A dump changed what `citext` comparisons mean

## How it showed

Restored into PostgreSQL, a view lost its row and `CHECK (name <> 'root')` took `ROOT`.

## Cause

Operators were printed as written, and a dump empties the search path, so PostgreSQL found those of `text`.

## Fix

A definition notes each operator that is `citext`'s. Off the path a comparison is printed as `OPERATOR(schema.=)`, `IN` as `ANY`, and a
match in its case-blind form.
`BETWEEN`, `IS DISTINCT FROM` and `CASE` compare in `lower`, and `min` and `max` get their schema. A backup keeps the text as it was.
`NULLIF`, `USING`, rows and an earlier release's definitions have no such note. `pg_dump` asks for `current_schemas(false)` and writes the
answer into the dump as its search path, so it is now told `citext`'s schema (`path_of_pg_dump`). Every name that a role could overload is
still qualified. Rewriting `USING` as `ON` was not tried: each use of a merged column would have to change.

## Test

`a_dump_compares_citext_as_the_original_does`, in `catalog`. It failed without the fix.

## Cost

None. The note is a binding that earlier releases have, and ignore there.
