# A speculation that had already waited long kept losing deadlocks

## How it showed

In seed 100360000579, at e3612c0, a transaction waited 519 ms with no fault, where 500 are allowed.

## Cause

Its first try queued for 198 ms behind older transactions, and a change of schema then had it run again. It lost five deadlocks in the next 210 ms, and was by then older than those that it gave way to.
[The limit on that](a-slow-speculation-keeps-losing-deadlocks.md), 160 ms, was counted from its first deadlock.

## Fix

It is counted from the start of the transaction, in `transaction/src/coordinator/retry.rs`. Its first two deadlocks are still its own to lose.

## Test

`nor_does_one_that_was_overdue_before_its_first`, in `transaction/src/tests/hot_rows.rs`, loses six deadlocks without the fix and three with it.

With this change alone, the seed's longest wait is 387 ms. Six plans with long waits were also run with 400 new sets of draws each:

| Longest wait in a kill or in moves | Cases | Over 300 ms | Over 400 | Over 500 |
|---|---:|---:|---:|---:|
| Before | 2,027 | 978 | 363 | 95 |
| After | 2,029 | 850 | 271 | 72 |

So such waits are a quarter rarer. [They are not gone](two-stalls-passed-for-lock-queues.md). Other changes have since redrawn that seed, and another of its transactions waits 514 ms.
That one loses only two deadlocks: it queues for 236 ms, and two changes of schema send it back to the start.

## Cost

Such a transaction locks its hot rows up to three tries sooner. Three pairs of runs of the scale simulator, on six nodes with 60 riders, showed no loss. One without a backlog was identical.
An overloaded one committed 16,600 where it had 14,600, and one with a power loss 28,200 where it had 22,000.

## What else was tried

To give way no more after the first deadlock, if it is overdue, halved the waits over 500 ms in 1,026 of those cases. It was left out, since in an overloaded cluster every victim would then lock its hot rows,
and more blocks would get 40P01 in their place.
