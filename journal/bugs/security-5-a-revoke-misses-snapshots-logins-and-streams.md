# A revoke missed read-only transactions, logins under way and streams

## How it showed

An open `READ ONLY` transaction read a revoked table, and a demoted superuser in one made itself a superuser again. A login that had begun
could be finished with an old password. A stream outlived `DROP ROLE`.

## Cause

Each went by the catalog that it began with.

## Fix

- A snapshot keeps its objects, but takes roles and grants from the latest catalog (`Run::follow_rights`): at each step, in work that is
  sent on, after a sleep, and before it lists or signals sessions. So every check follows, those of views' owners too. `SET ROLE` asks for a
  fresh catalog.
- A login looks at the role again once the password is proved.
- A stream checks its role before each batch of changes.

## Test

`a_revoke_holds_for_a_snapshot_that_is_open` and `a_login_that_is_under_way_needs_the_new_password` in `access`, and
`a_stream_ends_once_its_role_may_not_replicate` in `feed`. All failed without the fix.

## Cost

One more round trip for a login with a password. The same for a snapshot's step and a stream's batch, but only on a node that leads no
partition or while a change of schema is in doubt. An ordinary role's snapshot shows the latest roles and privileges in `pg_catalog`. Not
measured. No format or protocol changes.
