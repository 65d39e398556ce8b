# A running function kept plans from a scope that had changed

## How it showed

After a handler undid `SET LOCAL search_path = two`, the next `UPDATE wallets` still debited `two.wallets`.
`session_replication_role` and a function's `SET role` clause were missed likewise.

## Cause

A function was compiled again when a counter moved, and only some ways of changing some settings moved it.

## Fix

`Scope::new` derives the scope from the settings, and the interpreter compares scopes before each statement. A function with `SET`
clauses is looked up again once they are in force.
A function in SQL keeps the names that it started with, as in PostgreSQL 15.

## Test

`sql/handlers.slt`. The same statements gave wrong answers on the release before.

## Cost

One comparison of a few words for each statement. Not measured.
