# A dropped job stayed in a lock's queue, and ended its node

Found by a tester of clients, clients-3 of 0.6. Release 0.5 has it too.

## How it showed

Blocks hashed a value of 300 kB in a function, and then waited for a row. One `CREATE OR REPLACE FUNCTION` ended all three nodes: "an owner waits for one lock at a time".

## Cause

A job that has made a heavy call yields before each poll, even while it waits for a lock. If its definitions are stale by then, the engine drops its future.
The lines after the `await`, which left the queue, never ran. The branch lived on, ran the step again, and queued a second time.

## Options

- **Never drop a job between polls.** An unwinding at a checkpoint drops a job's other futures all the same, so this would mend only the report.
- **Undo by guards.** This was chosen.

## Fix

The place in the queue, `Branch::wait`, an instant lock's mark and `gives_way` are each undone by a guard in `participant/lock_wait.rs`. Barriers go with the `Op::RollBack` that precedes the next run.

## Test

`a_job_that_is_dropped_as_it_waits_leaves_the_queue`, which panics as the nodes did without the fix.

## Cost

None on a path that does not wait.
