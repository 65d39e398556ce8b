# A block that gave way never committed if it was retried through a pool

Found by a tester of drivers, drivers-3 of 0.6.

## How it showed
A block read a busy row, took over 0.25 s, and wrote. With the example service's pool of 16, all 29 tries got `40001`.

## Cause
The right to keep locks went to the next block on that connection, which a pool gives to another request.

## Options
- **Know the retry by its statements and their values.** It would miss one that sends the time, or a new id.
- **Learn each read for a while.** A tenant's `set_config` begins every block, and every idle reader with that read would hold up payments meanwhile.
- **Give the right to one block that begins alike.** Quick blocks would nearly always take it first.
- **Give it to all that begin alike, until a slow one has ended.** Chosen, in `postgres/src/late_writers.rs`. The others were only reasoned about.

The beginning is a hash of the role and of the statements that ran before the block gave way. A node's shards share what they have learned.

## Test
`readers::a_block_that_gave_way_commits_when_it_is_retried_on_another_connection`.

## Cost
A hash for each statement of a block. A pool that spans several nodes may need a try on each.
For up to 30 s, a slow reader that begins like the failed block keeps its locks, as the connection's next block always could.
A deadlock's victim still loses its age in a pool.
