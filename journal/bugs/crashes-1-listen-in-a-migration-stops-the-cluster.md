# `LISTEN` in a migration stopped the cluster

## How it showed

`BEGIN; LISTEN c;` 22 `CREATE TABLE`s and `COMMIT` never returned, and held its locks in every partition.

## Cause

The commit locked the schema's space in each partition, where that number holds leases and channels. It then waited for another transaction to subscribe, which queued behind those locks.

## Fix

It subscribes before it locks. And it takes no locks in the partitions for the schema's rows (`Engine::schema_space`), which `lock_schema` covers. So a migration that waits does not hold up advisory locks either.

A sibling: a transaction that had outgrown row locks and then made a slot locked that whole space, and waited for itself at its next `LISTEN` or advisory lock. Writes there now always lock by the row.

## Test

`faults::a_migration_can_listen_and_does_not_hold_up_advisory_locks` and `faults::a_bulk_write_can_make_a_slot_and_listen` in `protocol`, both seen to fail without the fix.

## Cost

None: it takes fewer locks.
