# `DISABLE TRIGGER ALL` on a parent turned off its partitions' own foreign keys

## How it showed
If a partitioned table had or was the target of a foreign key, the command also disabled those that a partition had of its own, which then admitted orphans.
`ENABLE TRIGGER ALL` likewise switched on those that were meant to be off.

## Cause
A table had one flag for all its keys. The parent's state cannot say which are meant, since a tool that disables every table by name means a partition's own too.

## Fix
The flag now has exceptions (`Schema::enabled_keys`), for each end of a key. A command that reaches a partition from above switches only the ends that it has from there, as in PostgreSQL.
No statement can enable a single key, so a backup does it with `shardline_restore_key`.

## Test
`sql/partition_key_switches.slt`, and `a_partitions_own_keys_stay_enabled_beside_its_parents_disabled_ones` in `tests/backup.rs`.

## Cost
A new kind of row in the catalog, so the fix takes effect with `cluster finalize`. A backup with such a partition needs a finalized cluster to be restored.
