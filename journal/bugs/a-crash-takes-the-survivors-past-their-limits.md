# A crash took the survivors past their memory limits, and deletes made a node grow

Found by a tester of size and load, stress-3 to stress-5, in 0.5.

## How it showed
One crash took two nodes from 90% to 132% of their limits. After the node's return, 75% of inserts were still refused. Deleting 60% of a full node's rows took it to 120%.

## Cause
A rebuild asked for no room, and a replica moved back only to a node that stayed under 90%. A half-empty leaf moved to a smaller page, and the old one's memory was not returned.

## Fix
[A ledger](../the-memory-ledger.md), in which a rebuild reserves its room or waits. A replica also moves if that lowers a fuller node. Leaves are joined instead of shrunk.

## Tests
`versions::ledger`, the race `CopyWithoutRoom`, and in `budget::full`, `the_survivors_of_a_crash_…` and `deleting_scattered_rows_…`.

## Cost
A cluster that has no room for a lost node's share stays without those replicas, and in time refuses their partitions' writes.
