# Smaller differences from PostgreSQL that were not listed

## How it showed

`DEFAULT NULL` gave way to a domain's default. A cascade could not move a row between partitions, and `SET CONSTRAINTS name`
missed them. A user's variadic function lost to a built-in one. `name(t)` was a cast. `format` with `VARIADIC NULL`,
`jsonb_populate_record` of a domain, a frame between infinities, an interval's rounding, `-2147483648`, two aliases in grouping
sets, `{1,1}?` and a polymorphic aggregate's `INITCOND` were each wrong.

## Cause

Each had its own.

## Fix

Each now does as PostgreSQL does, but for the two aliases and `{1,1}?`, which are refused. A partitioned table carries out a
foreign key's action for all its partitions. Found nearby and fixed too: `ROW_COUNT` after `CREATE TABLE AS`, `UPDATE OF` a
generated column beside a `BEFORE` trigger, an error that a folded trigger dropped, a column given twice through a view, another
generation expression in `ATTACH`, and a user's type before `pg_catalog` on the path.

`setval` no longer changes which sequence `lastval` is about.

## Test

`sql/meanings.slt` and `what_cannot_be_done_as_in_postgresql_is_refused_and_writes_nothing`. The cases that these come from gave
wrong answers on the release before.

## Cost

None measured.
