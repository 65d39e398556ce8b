# A view raised an unused argument's error, and skipped the right to an inlined function

## How it showed

`first_of(a, 1 / a)` failed in a view. And a role without `EXECUTE` could read a view, or use a default, with `first_of(1, nextval(s))`.

## Cause

[Errors were spared](sql-an-unused-argument-raises-its-error.md) in no stored definition, for the sake of indexes. Where a body took the place
of its call, nothing asked for the right that the call would have.

## Fix

Views and `BEGIN ATOMIC` bodies spare errors, and a view's reader needs the right. A table's own expressions ask for no rights, so there
a body is put in only if everyone may call it.

Still open, and loud: the error is raised in a `CHECK`, and wherever an index calls the function. A check has no way to record that
it relies on a body, and an index must keep the one that it was built with.

## Test

`sql/inlined_in_views.slt`.

## Cost

A default that calls a revoked function works out all its arguments.
