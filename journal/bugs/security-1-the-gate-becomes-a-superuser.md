# The documented gate made itself a superuser

## How it showed

The gate of `docs/using/clients.md` made a temporary table with the name of one that `tap` writes. Its default ran as the superuser. With a
temporary `wallets` it rode for nothing. A role with a schema did the same by its `search_path`.

## Cause

A `SECURITY DEFINER` body was bound in its caller's scope.

## Fix

- A definer that sets no `search_path` [refuses a name](a-definer-skips-a-schema.md) that its caller has steered to a lesser role's object.
  That holds for all that the routine calls.
- Work with borrowed rights does not find a temporary object whose owner lacks those rights (`Schema::is_untrusted`).
- A foreign key's action, which runs as the table's owner, does the same
  (`a_cascade_does_not_run_its_callers_functions_as_the_owner`).
- A definer's `SET CONSTRAINTS` fires a less trusted role's deferred trigger with the session's rights, as the commit would have.

## Test

`a_definer_sees_neither_its_callers_temporary_objects_nor_its_search_path`, in `access`. It failed without the fix.

## Cost

Unlike in PostgreSQL, a definer cannot be steered to a lesser role's object, or use its caller's temporary tables unless
they are plain. One that needs such schemas must `SET search_path`. A definer in `public` with the default path pays one comparison of strings. Not measured. No format or protocol
changes.
