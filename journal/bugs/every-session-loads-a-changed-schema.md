# Every session loads a changed schema

## How it showed

In the rig's `schema`, a payment with a `NOTIFY` waited 1.1 to 1.4 s as a paused node woke. On a crowded machine it took up to 5 s, and plain payments nearly 4 s.

## Cause

Its steps were timed in a release build, with `--acts pause`, at a load of about 80 on 32 cores. In the slowest that no failover explains, most of the time passed on the payment's own node:
in finding its coordinator, and in runs of its step that awaited no partition for long.

A node decodes each new schema as it is first needed (`stamped_database`, in `sql/src/engine/schemas.rs`). That yields, and each session that comes meanwhile begins a load of its own. One paused job goes on in each turn,
so they all end late. Of 39,858 loads, 28,984 were thrown away. Those took 75 ms on average, and up to 1.5 s; the others took 9 ms.

A message with a `NOTIFY` runs as a block, so it can meet a new schema three times or more: as it is planned, in its step, and in that step's second run. It also waits, at each of its two steps,
for [a change that is in doubt](../../docs/reference/known-issues.md), and for partitions that are closed for their moves back to the node that has woken.
How the 1.4 s were divided on a quiet machine was not measured.

The same went for what is made from a schema: each session compiled the table's checks, the function and the plan for itself. With a table of 40 checks that was nearly all of the wait.

## Fix

All jobs that need a schema carry on one `Load`, row by row. None waits for another, so it does not matter if the first is canceled or set aside.

A job that misses a plan, a table or a function that another is making lets that one finish (`cache::claim`). It gives way 64 times at most, and [not at all if that job is waiting for it](jobs-waited-for-each-others-functions.md). Then it makes its own.

## Test

`jobs_that_need_a_new_schema_share_one_load_even_if_the_first_is_canceled` and `jobs_that_need_the_same_entry_make_it_once_and_do_not_wait_for_each_other_for_ever`, in `sql`. Both fail without the fix.
The case that showed it, where 80 sessions waited 20 to 40 times as long as one, no longer does. The rig's `schema` was not run again.

## Cost

A job that gives way looks again after a millisecond, so it may go on that much later than the first. One that waits in vain loses 64 ms. No format changed.

## Tried

Sharing only the load left that case as it was.
