# The schema in `schema.table.column` was ignored

## How it showed

`DELETE FROM live.entries WHERE EXISTS (SELECT FROM archive.entries WHERE archive.entries.id = live.entries.id)` deleted every
row.

## Cause

The binder dropped the schema and took the nearest item of that name, unless two tables of one name stood in the same `FROM`.

## Fix

Each name knows the relation that it comes from, unless it has an alias. `Binder::item_named` resolves every qualifier: with a
schema it takes the nearest item that is that relation, and a bare name that fits two is ambiguous (42P09). A new view in which
the schema decides is refused, since a stored definition must survive the renaming of a schema. A view that an earlier release
stored keeps the meaning that it was given then.

## Test

`sql/qualified_columns.slt`, and the view in `what_cannot_be_done_as_in_postgresql_is_refused_and_writes_nothing`. The same
statements gave wrong answers on the release before.

## Cost

Such a view needs aliases. No format changed.
