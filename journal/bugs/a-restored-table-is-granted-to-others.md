# A restored table was granted to roles that could not read the original

Found by a reviewer of the design, review-4.

## How it showed
After `ALTER DEFAULT PRIVILEGES` for the superuser, a role that got `42501` on a table read all of its copy.

## Cause
The draft took default privileges. So did the table of steps, where a row of another role's would have made the restore skip a batch.

## Fix
`Editor::adopt` gives no default privilege to a scratch schema, or to anything made in one.

## Test
`the_copy_is_not_granted_and_is_published_only_when_it_is_whole` in `server/tests/archive/rescues.rs`.
