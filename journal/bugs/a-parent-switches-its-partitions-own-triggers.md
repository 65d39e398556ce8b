# `DISABLE TRIGGER ALL` on a parent switched off its partitions' own triggers

## How it showed
During a load, `DISABLE TRIGGER USER` on a partitioned table silenced an audit trigger that a partition had of its own, even if that was another role's.
`ENABLE TRIGGER USER` then switched on those that were meant to be off. `ALL` also admitted orphans of a partition's own foreign key.

## Cause
The command was given to each partition as if it had named that.

## Fix
It reaches only the copies of the parent's triggers, as in PostgreSQL, and disables foreign keys only if the parent has some.
A table's foreign keys are all off or all on, so a partition's own still go with those that it has from its parent.

## Test
The end of `server/tests/sql/enforcement.slt`, which fails without the fix.

## Cost
None known.

## What is left
If the parent has or is the target of a foreign key, a partition's own keys go off too: `a-parent-disables-its-partitions-own-key.sql` among the known issues.
A fix needs a state for each key in the catalog and in backups, and has not been tried. It cannot be told from the parent's state, since a tool that disables every table by name means those keys too.
