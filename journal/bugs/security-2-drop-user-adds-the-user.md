# `ALTER GROUP … DROP USER` added the user

## How it showed

The statement succeeded. A member kept the rights, and a role that was no member gained them.

## Cause

Nothing read `AlterRoleStmt.action`.

## Fix

It is honoured, and warns of a role that is no member. Of the other fields of role and grant statements, only `GRANTED BY` on a privilege
was dropped: it is now refused unless it names the caller, as in PostgreSQL 15.

## Test

`a_user_that_is_dropped_from_a_group_is_no_member`, in `access`. It failed without the fix.

## Cost

None.
