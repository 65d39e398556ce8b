# A new node's own code counted as a statement's growth

Found by CI, where `budget::many_connections_cannot_fill_a_node_with_deferred_events` failed now and then.

## How it showed
The test's load of 5 MB got `53200`, "holding 14 MiB", on new nodes that used 50 of their 128 MiB. A load of 9 MB always did, in 0.6 too. Eight seconds later the same load passed.

## Cause
Statements are refused once the process has lately grown by more than is left. Of those 50 MiB, 41 were the program's own file, which is read in as its code is first run.
Much of that came after the node's first look at its memory, at a time that depends on the host's load. So it counted as growth for some seconds.

## Fix
Growth of the pages that are mapped from files counts as settled at once, also towards the memory at rest (`server/src/node/process/memory.rs`). They still count against the limit.
The load of 9 MB now passes, and one of 11 MB does not. An insert holds about three times its rows, so that is the manual's half of the free memory.

## Test
`code_that_is_run_for_the_first_time_is_not_taken_for_growth`, in the same file. The test that showed it is unchanged.

## Cost
None: the same read gives both figures.
