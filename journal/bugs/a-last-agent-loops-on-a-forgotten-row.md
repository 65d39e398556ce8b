# A last agent ran a job on a row that it had forgotten, and the job looped for ever

## How it showed

Simulator seed 1470007920, with no fault: a job that compares two hot rows never ended, and everybody who wanted those rows waited behind it.

## Cause

One row was lent to the last agent, which rewrote it for another transaction and then forgot its borrowed rows to save memory.
So the job ran on the copy in its vote, beside the agent's own newer row. The agent refuses such a run, but only checked as it was to commit.
Nothing wrong could commit. But a last agent's run is [not checked while it loops](isolation-1-a-torn-read-loops-for-ever.md), since it has every lock.

## Fix

The agent also checks before the run, once it has locked the borrowed rows and caught up with them. The rule of commit is unchanged.

## Test

`a_last_agent_does_not_run_a_job_on_a_lent_row_that_it_has_forgotten`, in `transaction/src/tests/hot_rows.rs`, fails without the fix. The seed passes with it.

## Cost

None: such a run was always refused.
