# The workers of a queue deadlocked with each other

## How it showed
Workers ran `SELECT … WHERE state = 'new' ORDER BY priority LIMIT 1 FOR UPDATE`, with an index on `state`, and then changed that job's state. PostgreSQL makes them take turns.
Eight of them got about 120 `40P01` for 200 jobs in 0.2, and 1,600 if that was not the first statement of their blocks.
When [sorts began to lock one by one](lock-table-and-ordered-lists-deadlock.md), the first figure rose by a further 15 to 30%, and the queue took twice as long.

## Cause
A scan share-locks an index's entries, and then locks their rows. So a worker held the entries while it waited for a row, whose holder then had to change one of them.

## Fix
A sort under a `LIMIT` of up to 4,096 reads the entries without a lock, to learn which rows to lock first. Its scan then takes all the locks that it always has, so the answer is the same.
Before that it waits for those who have written such entries, since they may go on to one of the rows.

## Test
`the_workers_of_a_short_queue_take_turns`, in `server/tests/sessions.rs`. `a_worker_holds_no_job_while_it_waits_for_a_block_that_has_added_one` is for the wait.
Eight workers had about 1,850 victims for 200 jobs, and then none. With 400 jobs, or beside producers, they have a third as many as before.

## Cost
In a block, such a statement makes one more round trip, to the partitions of its entries. It keeps its lock on a row that ceased to match while it waited, as in PostgreSQL.
A block that adds an entry while the sort is waiting for a row, and then updates another of its rows, can deadlock with it, about as often as before sorts locked one by one.
One that updates first no longer does. No format changed.

## It first waited in every partition
That made every partition part of any block that locked, say, an owner's latest card. The death of one machine of four cost all of 40 such blocks `40001`, and not 13. With two dead, all 40 waited, and not 26.
Now it waits only where the entries are. `a_sort_that_locks_needs_only_the_partitions_of_its_entries_and_rows`, in `engine`, fails without that.

## Open
Workers still deadlock if more than 256 jobs wait, or if the index gives the order, as `(state, priority)` does, so that nothing is sorted. They also can over a job that is added just as they look. See `workers-of-a-queue-deadlock.py`.
`SKIP LOCKED` avoids it, and so did a partial index `(priority) WHERE state = 'new'`.
