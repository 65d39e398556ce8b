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

## Other statements
Those that held over 256 kB were still refused: 10 of 308 queries of about 1 MB, beside a client that kept asking for 200 MB. There were two causes.

- The rule could not tell a small statement from a piece of a big one. A node now adds up what each transaction's big jobs hold, over all its shards. One that holds under 8 MiB, and under a 32nd of what is left, is not stopped for recent growth.
- Free memory was returned once between two checks, and the greedy statement used that up just before it was refused. What it then freed counted as growth for up to 0.2 s, so that its own client's next statement failed every time.
  That also made `pages::a_big_table_is_copied_as_of_its_snapshot` fail now and then. A node of under 512 MiB now returns its memory again once refused statements have freed 4 MiB.

The tests are `quick_growth_stops_the_pieces_of_a_greedy_transaction_and_not_a_modest_one` and `what_a_refused_statement_has_freed_is_not_held_against_the_next`.
The cost is two atomic additions when a job of over 256 kB pauses, and one more pause to return memory after a big refusal.

## What is left
Larger statements can still be refused at such a moment. Transactions are told apart by a hash into 61, so one may be taken for the greedy one.
