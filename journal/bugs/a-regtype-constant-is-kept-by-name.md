# A `regtype` in a view or a default was kept by its name

## How it showed

After `ALTER TYPE e RENAME`, a view with `'e'::regtype` failed, or meant a new `e`. So did `regproc`, `regprocedure`, `regnamespace` and arrays
of them or of `regclass`. A dump did not qualify the name. Inserting a plain string or a parameter into a `regtype` column gave 42804.

## Cause

Only a lone `regclass` was bound. The rest were looked up whenever they ran. A parameter was read as `text`, which has no assignment cast.

## Fix

A definition keeps the OIDs and depends on the objects (`Binder::settle_names`), and is printed with the names that they have now.

## Test

A case of `awkward_schemas_come_back_with_the_same_answers`, in `backup`.

## Cost

0.2 would print the OIDs, so this begins with cluster version 3. What was defined before stays a name until it is made again, and so does a
name that means nothing yet. Unlike in PostgreSQL, an array's objects cannot be dropped without `CASCADE` either.
