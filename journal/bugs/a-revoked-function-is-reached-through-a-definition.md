# A revoked function could be called through a definition

## How it showed

After `REVOKE EXECUTE`, a role still called an extension's function in a check, a domain, a trigger's `WHEN`, an index, a new column's default,
`USING` or an aggregate. It could also read what any revoked immutable function gives, by wrapping it in one of its own for a generated column.

## Cause

These are worked out with no call that would check a right. Only the outermost inlined routine was checked, and nothing within a definer.

## Fix

`Schema::hidden_calls` lists all such calls of a definition, each for the role that makes it. They are checked when it is defined, and when
rows are written, in partitions too. A statement needs the extensions of every definition that it runs (`Binder::need_extensions`).

## Test

`no_definition_calls_an_extensions_function_after_a_revoke` and `no_definition_reaches_a_function_that_its_author_may_not_call`, in `access`.

## Cost

As in PostgreSQL, a view's reader needs the right to the extensions that it calls. Unlike there, so does the author of a check on an empty table.
