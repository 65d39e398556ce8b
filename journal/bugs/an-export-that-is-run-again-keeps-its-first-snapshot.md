# An importer did not get its exporter's snapshot

Found by a tester of clients, clients-2 of 0.6, and a tester of the promises, promises-3 of 0.6.

## How it showed

- A node died while the message with `pg_export_snapshot()` ran. The exporter summed 100, and its importer 0.
- After a split, half of the imports got `40001`, and so did `pg_dump --jobs`.

## Cause

- The message was run again on a new snapshot, but the session kept the first run's export.
- An importer asked a nearby partition for the catalog. One that was younger than the snapshot had no pin.

## Fix

`restart_step` drops an export that the same step has made. `read_cut` asks one of the cut's own partitions.

## Test

`exported_snapshots.rs`.

## Cost

None.
