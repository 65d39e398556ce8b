# A full node has no room to delete

Found by a reviewer of the documents, listed-35 and listed-63. Both are open.

## How it shows
A node of 256 MiB that is full deletes 10,000 rows, and refuses 20,000 with 53200. Such tries took it to 277 MiB. Expiry of a published table passes the limit too.

## Cause
Rows are refused only once resident memory is over the limit. So whatever a delete needs until it commits, its locks, writes and events, comes on top.

## What was considered
Refusing rows at a sixteenth below the limit should keep expiry within it. It was not built: every node would hold that much less, and one that is nearly full would refuse payments once upgraded.
No reserve is enough for a `DELETE` of any size, which would have to delete by ranges.

## Test
`a-full-node-refuses-a-big-delete.py` and `expiry-passes-the-memory-limit.py`, in `tests/known-issues/cases/overload`, are expected to fail.

## Cost
None.
