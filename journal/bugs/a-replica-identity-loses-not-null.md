# A replica identity's column could lose `NOT NULL`, and then no backup succeeded

## How it showed
After `DROP NOT NULL` on a column of `REPLICA IDENTITY USING INDEX`, the identity no longer told rows apart. `backup` failed, and in what it restored the published table refused every update.

## Cause
Only a primary key kept its columns from that.

## Fix
It fails with `42P16`, as in PostgreSQL. A restore accepts such an identity, since 0.2 may have left one.

## Test
A case of `awkward_schemas_come_back_with_the_same_answers`, in `backup`. It fails without the fix.

## Cost
None known.
