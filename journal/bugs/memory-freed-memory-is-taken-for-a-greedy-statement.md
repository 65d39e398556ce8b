# Memory that had been freed was taken for a greedy statement's

## How it showed
On a node of 256 MiB that used 127, one of a quick series of `CREATE FUNCTION`s now and then got 53200, and so did those after it.

## Cause
Statements are refused once the node has lately grown by more than it has left. Growth is measured in resident memory, and 30 MiB of it had been freed. That is returned only after a pause between big statements, which a series does not have.

## Fix
Before it refuses a statement for recent growth, a node under 512 MiB returns its free memory and looks again. It does so at most five times a second.
A larger node would stall, so it has another thread return the memory, and refuses for recent growth only once that is done.

## Test
`a_small_node_returns_freed_memory_before_it_refuses_a_statement` and `a_large_node_refuses_for_recent_growth_only_after_a_purge`, in `node/process/memory.rs`, force it with a fake allocator. Both fail without the fix.

## Cost
A pause while the memory is returned, only on a node that was about to refuse statements. Not measured. While a larger node returns memory, its statements are held only to what is free.
