# `REVOKE` on built-in objects succeeded and did nothing

## How it showed

After the documented revoke any role still called `pgcrypto`'s functions. So with all of `pg_catalog` and `information_schema`.

## Cause

Only users' objects were listed.

## Fix

An extension's functions have privileges, all together, and backups keep them. A revoke from `PUBLIC` that covers a system schema is refused
with 0A000.

## Test

`a_revoke_of_what_is_built_in_holds_or_is_refused`, in `access`. It failed without the fix.

## Cost

Once they are revoked, one function of an extension cannot be granted alone. The privileges are ordinary grants, so no format changes, but a
node of the previous release does not enforce them.
