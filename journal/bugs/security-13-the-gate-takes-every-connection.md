# The gate locked the superuser out

## How it showed

It took all of `--max-connections`, so the superuser could neither end its sessions nor revoke its login.

## Cause

The limit was the same for all roles. It was also checked only before the password, so logins under way could pass it.

## Fix

Superusers may go over the limit by three. It is checked again once the role is known.

## Test

`a_superuser_gets_in_when_all_connections_are_taken`, in `access`. It failed without the fix.

## Cost

A node that is full now checks a password before it refuses. Not measured. No format or protocol changes.
