# A snapshot from amid splits could not be imported

Found by a tester of clients, drivers-7 of 0.7. Release 0.6 has it too.

## How it showed

While `cluster add` split the partitions, some exported snapshots got `40001` at every `SET TRANSACTION SNAPSHOT`, though their exporter read on. So `pg_dump --jobs` failed.

## Cause

A doubling adds its empty partitions first, and a cut pins those too. An importer asked every pinned partition for the catalog, and one that the cut's map lacks refuses that.
[The earlier fix](an-export-that-is-run-again-keeps-its-first-snapshot.md) covered only partitions that had no pin at all.

## Fix

An importer gets the catalog from the cut's oldest partition, and then asks only those in that catalog's map.

## Test

`spares::a_snapshot_from_amid_splits_is_imported_then_and_afterwards`.

## Cost

None.
