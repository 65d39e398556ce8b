# A dump made a domain's unchecked constraint valid, and could not be restored

## How it showed
After `ALTER DOMAIN … ADD CHECK (…) NOT VALID`, `pg_dump` wrote the constraint without `NOT VALID`. Restoring that failed if an older row broke it. `shardline backup` was right.

## Cause
`pg_get_constraintdef` added those words only for a table's constraint.

## Fix
It adds them for a domain's too.

## Test
`server/tests/sql/user_types.slt`, which fails without the fix.

## Cost
None.
