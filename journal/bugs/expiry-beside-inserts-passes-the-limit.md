# Open: expiry beside retried inserts takes a small node past its memory limit

Found by a tester of the fixes, leases-3.

## How it showed
Clients filled three nodes of 200 MiB with rows that expire, and retried what was refused. There was no publication and no fault.
The nodes stayed at 187 to 194 MiB until rows expired. They then reached 210, or 224 beside reports. No payment failed.

## Cause
Not traced.

## What was tried
Nothing for this case. Before the slack between a node's thresholds of memory, the peaks were 221 and 223.

## Test
`tests/known-issues/cases/overload/slow-expiry-beside-inserts-passes-the-limit.py`.
