# A move restarted a transaction's retries

## How it showed

At `51c15125`, a client of seed 100000000158 waited 559 ms during a drain, where 500 are allowed.

## Cause

About ten clients crowd on three rows there, and wait 0.4 s with no move. This transaction had failed five attempts when its coordinator moved.
The new primary counted from zero, and went through six more, among them a divergence and three deadlocks.

## Fix

Its age does survive a move. One that is overdue, and has diverged, now gets priority as soon as it loses a deadlock to younger ones (`coordinator/retry.rs`).

| Other option | Against |
|---|---|
| Priority for all that are overdue | After a failover all are, and they would [form a convoy](deadlock-victims-form-a-convoy.md) |
| Send the counts along with the request | It changes a format, and cannot help after a crash |

## Test

The unit test in that file. The rule redraws the seed, whose longest wait is now 475 ms, and that proves little.
In 447 other timed seeds with crowded rows it changed next to nothing: the longest waits had a p97 of 157 ms before and 158 after, and priority was given 34 times in both.

## What is left

A real queue can [still pass the limit](two-stalls-passed-for-lock-queues.md#cost).
