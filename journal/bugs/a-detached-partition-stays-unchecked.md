# A detached partition stayed unchecked by a table whose triggers are disabled

## How it showed
After `DISABLE TRIGGER ALL` on a referenced table, a partition of the referring table was detached. Deleting a row that it referred to then succeeded, where PostgreSQL gives `23503`.
A disabled key also stayed off when one of its columns changed type.

## Cause
PostgreSQL makes new triggers in both cases, and new triggers are enabled. Here the key kept its identity, and so its state.

## Fix
`Editor::renew_key_ends` enables the referenced end of a detached key, and both ends of a key whose column changes type. The tables' other keys stay off.

## Test
`sql/renewed_keys.slt`, which also runs on PostgreSQL. It fails without the fix.

## Cost
It needs [a state for each key](a-parent-disables-its-partitions-own-keys.md), so it takes effect with `cluster finalize`.
