# A query with no row put NULL into a variable whose domain forbids it

## How it showed

With `x` and `a` of one `NOT NULL` domain, `SELECT a INTO x` found no row and the function went on with NULL. PostgreSQL raises 23502.
So it was for `EXECUTE`, `RETURNING`, `FETCH` and `FOR`, and for a `CHECK` that refuses NULL.

## Cause

A value that has the variable's domain [is no longer checked again](sql-a-rows-null-fails-its-domain-again.md). The NULLs that stand for no row took the same path.

## Fix

They are stored by `store_missing`, which checks each variable's domain before it assigns.

## Test

The end of `sql/null_domain_values.slt`.

## Cost

With no row, the check of such a variable is bound as the statement runs.
