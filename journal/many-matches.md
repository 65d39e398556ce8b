# A join whose few keys have very many matches

**The problem.** Kestrel checks 10,001 accounts against a grouping of the ledger. So few keys are looked up by the index, and then every row of the ledger passes through one node.
On [200 machines](where-the-time-goes.md#what-else-it-showed) that had not ended after 90 s. [An earlier fix](bugs/a-join-fetches-every-match-through-one-node.md) counted the side's rows, but a grouping yields few however many it reads.

| Option | Against |
|---|---|
| Look up fewer keys | One key can have a third of the table |
| Count the index's entries first | A new request, and a round trip for every join |
| Give up, and read the whole right side | It may have far more groups than the join wants, and fail for memory where it is only slow today |
| **Give up, and scan for the same keys** | Every partition is sent the keys, 16,000 at a time. The join has a fourth input |

The scan counts the bytes that it fetches. At 1 MiB the join asks 16 partitions for the table's size, and goes on if a 64th of that is more. That ratio is a judgment of a fetch's cost against a scanned row's, and was not timed.
We did not project the first batches' matches onto the rest: one hot key would then make a join scan a table 4,000 times the size of what it wants.

The scan stops by an error that the join catches. Merely ending it would let the grouping finish with part of its rows, and a wrong count could then raise an error of its own.

On four simulated nodes, joining 2,500 accounts to the groups of 150,000 rows sent 14.6 MB between nodes, and now sends under 3.2.

## What is left

- Only a report on a snapshot gives up. Under locks, a scan would hold up the table's writers.
- A side that is not grouped still passes through one node, as its rows are the join's. So does `SELECT count(*) ... WHERE account_id = 0`, which has no join.
- A grouping with a join, an order or a limit inside it keeps its index.
- It has not been timed, nor run with cold rows or on separate machines.
