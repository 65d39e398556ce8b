# A dump of PostgreSQL 17 or 18 lost its memberships, and some grants and revokes

## How it showed
Found by a tester of outside tools, outside-4 of 0.6. Every membership got `0A000`, and a grant that lists `MAINTAIN` got `0LP01`, which undid the `REVOKE` that was sent with it.

## Cause
Since 16, `pg_dumpall` writes each membership with its options. Since 17, there is one more privilege on tables.

## Fix
An option is accepted where it says what holds anyway, and `MAINTAIN` is accepted and gives nothing. The grant that only lets a role's maker administer it makes no member.
`uuidv7()`, an infinite interval and published generated columns get `0A000`.

## Test
`a_newer_dump_keeps_its_memberships_and_revokes`, in `postgres_tools`. Its statements are from the real tools of 17 and 18, whose whole dumps were loaded too.

## Cost
None. `ADMIN OPTION` for a role without `CREATEROLE` is still refused, and a comment on a named `NOT NULL` still gets `42704`.
