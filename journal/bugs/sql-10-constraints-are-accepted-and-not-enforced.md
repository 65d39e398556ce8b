# Eight constraints were accepted and not enforced

## How it showed
An exclusion constraint on a partitioned table, `WITHOUT OVERLAPS`, a foreign key on `ONLY` a parent, `VALIDATE` after `RENAME CONSTRAINT`, `DETACH` under a key that is not valid, two uses of `TRIGGER ALL`, and a domain in `CREATE TABLE AS`.

## Cause
Each had its own: a check made too early, a flag that was ignored, copies matched by name, one switch for all of a table's keys, and query columns that had only the type beneath their domains.

## Fix
The first three are refused. A constraint's copies are found by their original. Switching a parent's triggers switches its partitions'. A key that is added to a table whose triggers are disabled is enabled, or refused if the table has disabled keys. A table or a view that is made of a query keeps the domains of plain columns and casts.

## Test
`enforcement.slt` and `constraints_that_would_not_be_enforced_are_refused`, in `sql`. Both failed without the fix.

## Cost
Views and tables that were made earlier stay without their domains.
