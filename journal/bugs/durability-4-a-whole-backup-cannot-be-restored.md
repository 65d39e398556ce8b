# A backup that was called whole could not be restored

## How it showed

With some twenty schemas `backup` and `restore --check` succeeded, and `restore` failed. A comment on a foreign key was enough, and any role
could do it on purpose. One view came back with another column's values. This is also clients-5 and security-6.

## Cause

Nothing ever tried a dump. Each schema had a cause of its own: the order of statements, names that `deparse` missed, or DDL that left a
schema which no statement could make.

## Fix

- `backup`, `restore --check` and `restore` make the schema in a node within their own process (`rehearsal.rs`). What fails there is named
  and left out. The rest is saved or restored, and the command then fails. If an object would be made without its owner, nothing is
  restored.
- The dump makes roles first, puts comments after their subjects, orders indexes with the rest, and adds last whatever could close a circle.
  An inlined body is given as it was bound.
- `deparse` keeps the names that a renamed routine had lent, and reads a changed table through a subquery where a join counts its columns.
  The lexer knows `U&"…"`.
- `DROP EXPRESSION` on a partition and `ALTER TABLE ONLY … ADD PRIMARY KEY` on nullable partitions are refused, and a partition key's domain
  takes the table along, as in PostgreSQL.
- A domain gets its constraints after the rows, since an outer join can store a NULL in any domain.
- The tools pin their settings. A restore may write a row that a later default has taken over the limit.

## Test

`awkward_schemas_come_back_with_the_same_answers` and `what_cannot_be_made_again_is_named_and_does_not_stop_the_rest`, in `backup`, failed
without the fix. `a_routine_is_never_restored_without_its_owner` guards the leaving out. `files_pass_on_one_node` and
`random_schemas_can_be_backed_up_and_restored` back up and restore what the SQL tests and the generator make.

## Cost

Each command makes the schema once more, on its own machine. The manifest has three new fields, which older tools ignore. A backup with an
index on a function whose body needs a search path needs this release to be restored.
The time grows with the square of the number of objects, as a restore's does: 6 s of CPU for 100 tables, each with a sequence, a check,
a foreign key and an index, and 49 s in all for 200 (a debug build, on a busy machine).

## What failed

Trying the schema in a transaction on the cluster itself was not attempted: it would hold schema locks, and the names are taken.
