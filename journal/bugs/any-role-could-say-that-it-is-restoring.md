# Any role could say that it was restoring

## How it showed

After `SET shardline.restoring = off`, or any other value, a gate stored a row of 30 MB through a superuser's definer. A database's owner
could store the setting for the superusers who log in there, whose changes of domains then went unchecked.

## Cause

`Run::is_restoring` asked only whether the setting existed, and about the current role, which a definer changes.

## Fix

It must be `on`, and the session's role must be a superuser too. Only a superuser may store it for a role, a database or a routine.

## Test

`only_a_superusers_session_can_say_that_it_is_restoring`, in `access`. It failed without the fix.

## Cost

None.
