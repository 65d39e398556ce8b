# An outage of the archive fills every disk

Found by a tester of size and load, stress-2 of 0.6.

## How it showed
Three nodes had 25 MiB of rows, limits of 4 GiB and disks of 1 GiB. With the store away, 1.3 GB of updates filled every disk to the last block. The cluster stayed down once the store was back.

## Cause
When the backlog's files had their share of the disk, later records stayed in memory, and every checkpoint logged them again. Only the memory bounded them. And freeing them takes a record, for which there was then no room.

## Fix
The backlog's room is the lesser of what the memory and the log allow (`RoomInLog`): with the rows, a fifth of the log's space. The same room sets the waits beside a slow store. At a third, records are dropped whatever the store does.
A tick drops as many backlogs as it must, where it dropped one. If another program fills the disk and compaction frees too little, a second pass takes the backlog out of the log.
The files' share no longer counts the backlog in memory as rows, which had stopped the spills just when they were needed.

## Test
`an_outage_does_not_fill_a_disk_that_is_smaller_than_the_memory`. The tester's case now peaks at 686 MiB of 1,024.

## Cost
On a disk that is small beside the memory, a gap opens sooner, and a slow store slows writers sooner.
