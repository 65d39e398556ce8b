# A revoke made a table's rows impossible to restore

## How it showed

After `REVOKE EXECUTE` on a function in a table's index or generated column, `backup` and `restore --check` exited with 0. The restore's
`COPY` failed with 42501, and the table came back empty.

## Cause

Since the fix of operations-5 a write needs the owner's right to such functions, and a restore sets the rights before it loads the rows.

## Fix

The dump grants the missing right just before the rows, and revokes it just after them, before any role's code is run.

## Test

The case of a revoked function in `awkward_schemas_come_back_with_the_same_answers`, in `backup`. The same schema failed without the fix.

## Cost

None.
