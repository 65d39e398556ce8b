# `DISCARD ALL` undefined an application's own parameters

## How it showed

After `SET app.tenant = 1` and `DISCARD ALL`, `current_setting('app.tenant')` failed, or gave NULL. PostgreSQL gives an empty string.

## Cause

The session went back to the settings of its login. `RESET ALL` and a rollback already kept such names.

## Fix

It keeps them as a rollback does, unless they take more than 4 KiB: settings travel with every job and have a limit, which a pooled session must not be stuck at.

## Test

The last part of `protocol/discard_temp.txt`, recorded from PostgreSQL.

## Cost

None.
