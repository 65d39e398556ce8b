# An exclusion constraint from 0.2 blocked every change of schema

## How it showed
0.2 let `LIKE … INCLUDING ALL` give a partitioned table an exclusion constraint. After the upgrade even `CREATE ROLE` got `0A000`, until that table was dropped.

## Cause
Each change of schema checked every partitioned table against today's rules.

## Fix
A family of partitions is checked only if the statement changes one of them, or a table that refers to one. Even then only a new exclusion constraint is refused, so the table can still get columns and partitions, and a restore makes it again.
`cluster finalize` names it, since the constraint holds only within each partition.

## Test
`a_partitioned_tables_exclusion_constraint_stops_no_other_change`, in `server/tests/kept/flaws.rs`.

## Cost
A change encodes each partition twice to compare it, in place of binding each partition key. That was not timed.
