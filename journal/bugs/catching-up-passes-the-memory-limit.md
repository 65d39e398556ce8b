# When the store returns, nodes pass their memory limit

Found by a tester of storage, storage-1 of 0.6.

## How it showed
Documents of 4 MiB were stored and deleted during an outage. When the store returned, three nodes with limits of 512 MiB and no rows took 667 to 844 MiB.

## Cause
A round gave each partition a share of a few kB, and at least one record of any size. It read all the partitions' files at once, and copied the result a few times.

## Fix
A shard reads its partitions' files one at a time, and counts what each really gave. Once the round has twice its room, the others are postponed, and the next round begins with them.
Large records that are in memory are postponed too. The room itself shrinks to a sixteenth of the memory that is left.

## Test
`large_rows_from_an_outage_are_shipped_within_the_memory_limit`: 535 MiB of 400 before.

## Cost
A shard has one read of the backlog's files under way. A file that no node supplies holds up that shard's other reads for up to 5 s in a round.
