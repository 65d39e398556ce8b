# `RESET ROLE` went to the login role, and not to that of `ALTER ROLE … SET role`

## How it showed

A session that began under a lesser role had all of its login's rights after `RESET ROLE`.

## Cause

The statement was taken for `SET ROLE NONE`.

## Fix

It goes back to the role that the session had when it had logged in. In a function it still means `NONE`.

## Test

`faults::reset_role_goes_back_to_the_role_of_the_login` in `protocol`, seen to fail without the fix.

## Cost

None.
