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

## Long queues, and indexes that give the order
That left workers deadlocking if over 256 jobs waited, if the index gave the order, as `(state, priority)` does, or if a job was added just as they looked. A review of the known issues listed it, as listed-60.

They now take turns (`execute/read/queue_turns.rs`). Under a `LIMIT`, `FOR UPDATE` first locks one key that no row can have, named after where its scan begins. That also serves a local index and a table with none.
If an index in one partition gives the order, the worker then locks its rows before their entries, for the sake of one who has found a job by its key.

To lock the entries exclusively was rejected. It would stop plain readers of the index, and a local index has them in every partition, so two workers could each get some.

The tests are `workers_that_wait_for_the_next_job_take_turns` and `a_worker_holds_no_entry_while_it_waits_for_a_job_that_was_taken_by_its_key`, in `sql/tests/engine/queues.rs`.

It costs a block one round trip, and with an ordered index one more and one for each row. Two such statements from the same start take turns even if they find no row.

## Beside workers that skip, and with a local index
Three workers that waited, beside three with `SKIP LOCKED`, had 8 to 30 victims for 100 jobs. A worker locked the first row ahead of its entry, but if that was done by then, its scan waited for the next with the entry held.
A local index was not looked at beforehand at all, since a peek gives no entries to merge.

It now peeks again until the first rows are those that it has. A local index is merged without locks, from cluster version 5. That load then had no victim.
The tests are `a_worker_that_waits_holds_no_entry_while_others_skip_ahead_of_it`, and the second above. It costs such a block one more round trip, and with a local index three, two of them to every partition.

## Open
A block that has locked a job by its key, and then changes its entry, can still deadlock with a waiting worker if no index gives the order.
With over 256 jobs to sort it can if it takes the job just as the worker looks, and with over 4,096 at any time. See `a-job-that-is-taken-by-key-deadlocks.py`.
