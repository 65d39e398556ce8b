# Memory that had been freed was taken for a greedy statement's

## How it showed
On a node of 256 MiB that used 127, one of a quick series of `CREATE FUNCTION`s now and then got 53200, and so did those after it.

## Cause
Statements are refused once the node has lately grown by more than it has left. Growth is measured in resident memory, and 30 MiB of it had been freed. That is returned only after a pause between big statements, which a series does not have.

## Fix
Before it refuses a statement for recent growth, a node under 512 MiB returns its free memory and looks again. It does so at most five times a second.

## Test
`search_paths_share_one_allowance_for_their_plans_and_schemas`, in `budget`. Without the fix it fails only now and then, since it depends on the allocator's timing. No test forces it.

## Cost
A pause while the memory is returned, only on a node that was about to refuse statements. Not measured. A larger node still waits for the purge, which would stall it.
