# One refused read has others' small reads refused

Found by a tester of the core, tally-6.

## How it shows
While one client's `SELECT` of 200 MB is refused on half-empty nodes, others' queries of `information_schema.columns` get 53200: 39 in one run. Payments do not.

## Cause
By reading: once statements have together grown by more than is left, each that holds over its allowance of 256 kB is stopped, since the greedy query's own pieces may each be small.

## What was considered
To leave every statement 2 MB would leave those pieces as much. To allow it only to readers of the catalog would let 31 of them that wait take a full node 60 MB past its limit.

## Fix
A reader of the catalog is allowed a 64th of its shard's room below the limit, and at most 16 MiB. So 31 of them take half of that room, which on a full node is next to nothing.

## Test
`the_catalog_can_be_read_while_other_statements_have_all_the_headroom`. The tester's case had 23 refusals, and none with the fix.

## Cost
None.

## What is left
Other statements that hold over 256 kB can still be refused at such a moment, as can those readers where a shard has little room. To spare them all, a transaction must be weighed over all its pieces.
