# Open: expiry beside retried inserts takes a small node past its memory limit

Found by a tester of the fixes, leases-3.

## How it showed
Clients filled three nodes of 200 MiB with rows that expire, and retried what was refused. There was no publication and no fault.
The nodes stayed at 187 to 194 MiB until rows expired. They then reached 210, or 224 beside reports. No payment failed.

## Cause
New rows did not fit the holes that the expired ones left, and were taken all the same. What reports add is not traced. Snapshots and statements may each keep 16 MiB on a full node, and this one's reserve is 12.

## What was tried
New rows now stop if they make a node grow above 31/32 of its limit ([the ledger](../the-memory-ledger.md)). In one run each, the peak was then 196 MiB without reports, and still 215 beside them.
Before the slack between a node's thresholds of memory, the peaks were 221 and 223.

That rule needed the rows to grow, and they fall while expiry outruns the inserts. Single runs of an optimised build, in MiB:

| Beside expiry | Peak |
|---|---|
| Nothing but payments | 194 |
| A short report | 199 |
| Inserts | 203 |
| Both | 208 |
| Both, and a long report | 214 and 216 |

So deletes alone take a full node 6 MiB further. By reading, that is joined leaves that need a page of a size which has no holes. Two more rules brought the last row to 207, in one run of a debug build:

- Any new peak of an exhausted node stops new rows, until a further tenth has gone.
- Snapshots keep no more than the node has left, where that is under 16 MiB. Reports on such a node lose theirs more often: 21 times in that run, against once.

What is left is the deletes' own growth, beside statements that may go up to the limit.

## Test
`tests/known-issues/cases/overload/slow-expiry-beside-inserts-passes-the-limit.py`, and `new_rows_stop_while_an_exhausted_node_grows_though_more_rows_expire`.
