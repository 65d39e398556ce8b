# A join held all its matches on one node

Found by the load on 200 machines, and listed as listed-32.

## How it showed
A check of 10,001 accounts against the ledger got nodes failed over. On three nodes, a join of 1,000 rows to 1.5 million grew one by 275 MiB.

## Cause
A scan of a global index fetched all its entries in one exchange, and all their rows in another. The join then kept those in a hash table.

## Fix
On a snapshot, the scan reads at most 16,384 entries and their rows at a time. Once a batch of a join has over 32,000 matches, its own rows are hashed instead, and the matches flow past. So one key may have millions.

The first try sized each batch by the last one's matches, which does nothing for a few heavy keys. The second had the partitions count the matches first, but only for pieces that are sent to them, which this scan is not.

## Test
`the_matches_of_a_join_by_an_index`.

## Cost
A report that finds many rows by an index takes more round trips. A join with many matches reads its first 32,000 twice, and does not keep the order of its left side.

## What is left
The matches still pass through one node, a batch at a time. A transaction that writes, or a join whose condition has a subquery, keeps a batch's matches, within the memory limit. It has not been run on 200 machines.
The case is `tests/known-issues/cases/overload/a-writers-join-holds-every-match.py`.
