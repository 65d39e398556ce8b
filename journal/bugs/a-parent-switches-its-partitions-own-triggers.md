# `DISABLE TRIGGER ALL` on a parent switched off its partitions' own triggers

## How it showed
During a load, `DISABLE TRIGGER USER` on a partitioned table silenced an audit trigger that a partition had of its own, even if that was another role's.
`ENABLE TRIGGER USER` then switched on those that were meant to be off. `ALL` also admitted orphans of a partition's own foreign key.

## Cause
The command was given to each partition as if it had named that.

## Fix
It reaches only the copies of the parent's triggers, as in PostgreSQL, and disables foreign keys only if the parent has some.

## Test
The end of `server/tests/sql/enforcement.slt`, which fails without the fix.

## Cost
None known.

[Foreign keys](a-parent-disables-its-partitions-own-keys.md) needed more.
