# Readers of large rows take a node to three times its limit

Found by a tester of size and load, stress-1 of 0.6.

## How it showed
200 clients read one small column of rows of 8 MB. A node with a limit of 512 MiB took up to 1,510. Payments to a row of 500 kB, and thousands of waiting readers of smaller rows, passed the limit too.

## Cause
- A checkpoint yielded before it judged the statement's budget. So all that were admitted made their copies before the first was refused.
- The room for commits went by a count that is a tick old, and many jobs end within one tick.
- A commit gave up its room once it was applied, though its record, its undo data and their copies stay until it is durable.

## Fix
A checkpoint judges the budget first, so a shard overshoots by one row at most, which is 16 MiB.
A job that has written over 64 kB in a partition has the writes counted anew. Before that it waits while the shard has half of its room in records that are not yet durable.

To ask for room before the copy was rejected. The headroom is of resident memory, which a copy into freed pages does not raise. So a full node would have refused to read and delete rows that fit.

| Peak in MiB, under a limit of 512 | 0.6 | Judged first | And commits counted |
|---|--:|--:|--:|
| 200 readers of rows of 8 MB | 1,510 | 423 | |
| 6,000 that read 200 kB and wait for a lock | 1,268 | 455 | |
| 1,500 payments to one row of 500 kB, on three nodes | 847 | 614 | 259 |
| 200 that add to twelve rows of 4 MB | | 669 | 407 |
| 1,000 that update one row of 500 kB | | 557 | 131 |

## Test
`a_statement_without_room_is_stopped_before_another_runs`, `readers_of_one_column_of_a_large_row` and `additions_to_large_rows`.

## Cost
Large commits wait for earlier ones when the disks are behind. Most of the 200 readers still get `53200`, since each copies the whole row.
