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

## Test
`tests/known-issues/cases/overload/slow-expiry-beside-inserts-passes-the-limit.py`.
