# One session's serial numbers went backwards

## How it showed
On one connection, 369 of 1,500 ids were lower than the one before. `setval(s, nextval(s) + 10)` set the sequence back, and 819 numbers were given twice.

## Cause
A number came from the block of whichever node ran the statement.

## Fix
A session passes over a block that is behind its last number. That block is thrown away, and the node's blocks start small again, so the gaps stay as bounded as before. A job that draws many numbers keeps a block of its own. A statement that calls `setval`, or a lone `SELECT nextval(…)`, takes its number from the counter, unless the sequence has a `CACHE`.

## Test
`one_sessions_numbers_ascend_wherever_its_statements_run` and `skipping_ahead_of_nextval_never_sets_a_sequence_back`, in `engine`. Both failed without the fix.

## Cost
Where sessions' transactions run on many nodes, nearly every small insert with a serial column now costs a synced round trip to the sequence's partition, which then bounds their rate. Bulk loads, and a cluster of one node, keep their blocks. Not measured.
