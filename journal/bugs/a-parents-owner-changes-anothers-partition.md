# A partitioned table's owner could set the defaults of another's partition

## How it showed
The parent's owner set a default that called its own function. Whoever then inserted into the partition, which was another role's, ran that with their own rights.
It could also rename that partition's columns, set `NOT NULL` and drop a generation expression.

## Cause
Only the commands that cannot be given with `ONLY` checked who owns the partitions.

## Fix
These need the rights of each partition's owner too, as in PostgreSQL.

## Test
The end of `server/tests/sql/owners.slt`, whose statements succeeded without the fix.

## Cost
`ALTER TABLE … OWNER TO` does not reach partitions, so give them away too.
