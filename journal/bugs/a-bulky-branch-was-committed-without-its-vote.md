# A bulky branch was committed without its vote, and its writes were lost

## How it showed

In seed 400440001407, at `20e7d48e`, an acknowledged transaction's insert in one partition never took effect. Over 100,000 earlier seeds had not shown it. No release has it.

## Cause

1. A participant is sent its last job with an early prepare. It declines that for being bulky, and so is to be asked again before the decision. Only `is_bulky && is_ready` records the debt.
2. No hot row was expected, so no read set was asked for. But the job then meets one at its coordinator, which [fetches the read sets](../../crates/transaction/src/last_agent/forecast.rs). That step clears `is_ready`.
3. The hot row has not changed, so the attempt falls back to an ordinary commit, with no vote outstanding. The participant ignores the outcome of a branch that has not prepared, and later abandons it.

## Fix

A branch that owes its vote is not asked for a read set. It has none to give, so an attempt that needs one diverges, as it did before.

`a_bulky_branch_commits_when_a_hot_row_appears_after_it` lost its rows without that, and catches the mutant `bulky-keeps-its-debt`.

## Its siblings

A second reading found two more ways to decide without a vote. [0.3 has them too](release-0.3-commits-without-a-vote.md).

- An `Op::Register` that a very busy partition refuses cleared the same mark. Such a branch is now not asked to be the agent. That has no test of its own.
- A step that timed out on a lock did not report that its branch had read a hot row without one. If the job caught the error, that read was never checked, and the branch could later decline a prepare unnoticed.
  It now reports that: see `a_read_without_a_lock_is_checked_though_its_step_has_timed_out`, and the mutant `timeout-reports-speculation`.

So that no fourth way loses a write, `decide` now runs the attempt again if a branch that wrote has not prepared, and counts `vote_missing`.
