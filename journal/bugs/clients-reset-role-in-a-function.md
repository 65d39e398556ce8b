# `RESET ROLE` in a function forgot the role of the login

## How it showed

After `ALTER ROLE app SET role = clerk`, `RESET ROLE` in a function, or `set_config('role', NULL, false)`, gave the session the rights
of `app`.

## Cause

Only the connection knew the role that it had begun with.

## Fix

The settings keep its name, as they keep every other value that `RESET` goes back to.

## Test

`faults::reset_role_goes_back_to_the_role_of_the_login`.

## Cost

A few bytes in the settings of such a session. No format changed.
