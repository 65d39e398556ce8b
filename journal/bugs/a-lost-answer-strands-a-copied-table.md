# Rows expired after a lost answer had stranded a copied table

Found by a tester of clients and connectors, wires-5. 0.4 has it too.

## How it showed
The answer to a tablesync worker's last `DROP_REPLICATION_SLOT` was lost. PostgreSQL 15 then left the table in state `f`, and acknowledged its changes without applying them. 100 of 100 expired.

## Cause
A table counts as copied once that slot has been read, and PostgreSQL records the end of its copy only after the drop.

## Fix
Such a worker asks for the missing slot every 5 s, and a row takes two sweeps to go. That request now pauses its publications' tables, since it does not say which is its own.

## Test
`a_copy_whose_slot_is_gone_pauses_expiry`.

## Cost
A resume of each of that subscription's tables. One whose `wal_retrieve_retry_interval` is longer than a sweep is seen only when it asks.
