# A stale stored setting locked its role out

## How it showed

After `ALTER ROLE shardline SET role = app` and `DROP ROLE app`, the only superuser could never log in again.

## Cause

A login treated stored settings as the client's own, so one that failed was fatal.

## Fix

A stored setting that fails is skipped with a warning, and one that the client overrides is not tried. A stored `session_replication_role`
is honoured, and storing it needs the current role, not the session's, to be a superuser.

## Test

`a_stored_setting_that_has_gone_stale_locks_nobody_out`, in `access`. It failed without the fix.

## Cost

None.
