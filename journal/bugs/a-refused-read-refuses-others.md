# One refused read has others' small reads refused

Found by a tester of the core, tally-6. It is open.

## How it shows
While one client's `SELECT` of 200 MB is refused on half-empty nodes, others' queries of `information_schema.columns` get 53200: 39 in one run. Payments do not.

## Cause
By reading: once statements have together grown by more than is left, each that holds over its allowance of 256 kB is stopped, since the greedy query's own pieces may each be small.

## What was considered
To leave every statement 2 MB would leave those pieces as much. To allow it only to readers of the catalog would let 31 of them that wait take a full node 60 MB past its limit.
A fix must weigh a transaction over all its pieces. None was built.

## Test
`tests/known-issues/cases/overload/a-refused-read-refuses-others.py`, which is expected to fail.

## Cost
None.
