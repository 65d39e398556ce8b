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
