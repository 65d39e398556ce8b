# Clauses were accepted and dropped

## How it showed

`ALTER INDEX t DROP COLUMN` dropped a table's column. `plpgsql.*` settings, `LOCAL` in `SET SESSION CHARACTERISTICS`, `serial[]`,
`STRICT` on a procedure, `NOT ENFORCED`, `NO INHERIT`, `RETURNING WITH`, the schema of an operator, a collation or a window
function, and one of two contrary options were ignored. `REASSIGN OWNED` skipped a check. A long name in `search_path` missed its
schema. `ON CONFLICT` took the first of two indexes. A partition's disabled trigger was enabled by changes to its parent's.

## Cause

Nothing tied the parse tree's fields to the code that reads them.

## Fix

Each is honoured, fails as in PostgreSQL, or is refused. `every_field_of_the_parse_tree_is_accounted_for` lists the fields of
every node that the engine takes, and fails on one that is neither read nor listed with a reason. It goes by names, since the
fields are private, so it misses a field whose name another node has too.

## Test

`sql/meanings.slt`, `what_cannot_be_done_as_in_postgresql_is_refused_and_writes_nothing`, and that test. The cases that these come
from gave wrong answers on the release before.

## Cost

None.
