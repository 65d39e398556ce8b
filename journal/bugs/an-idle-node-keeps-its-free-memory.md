# An idle node never gave back its free memory

## How it showed
`a_greedy_statement_stays_within_the_memory_limit_and_gives_it_back`, in `budget`, failed now and then. After its statements the node stayed at 72 to 89 MiB for good, and the test wants under 85.

## Cause
A node that has been busy leaves huge pages, and returns what it has spare, once its log has stood still for 10 s. But an idle node logs a record every 6 s.

## Fix
A record that comes after a second without any does not count as writing. In 12 runs of the same statements the node fell to between 58 and 66 MiB, within 20 s.

## Test
`the_records_of_an_idle_node_do_not_keep_it_from_being_calm`, in `node/process/memory.rs`. It fails without the fix.

## Cost
A node under 512 MiB that commits less than once a second now counts as idle, and looks for free memory every 5 s.
