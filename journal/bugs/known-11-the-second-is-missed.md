# The promised second was missed in the simulator

## How it showed

Waits of up to 2.2 s for one machine's trouble, in 28 seeds, from three causes.

## Cause

- A share of a split counter lived for two commit times, an estimate that one slow machine takes to 315 ms. A waiter for the row yielded
  before that was over, and the next share passed it. When a renewal failed, nobody woke those who waited for it with their locks held.
- After a cut that served nobody, its leader rested for up to 500 ms (seed 1810011559).
- A leader of cuts that was cut off from one primary only probed it. A relay is sought only by `rediscover`, so cut after cut lacked that
  partition (seed 810503049).

## Fix

- A share lives for three times as long as its renewal takes. None passes an older waiter, and none waits for over 100 ms. A failed renewal
  wakes its waiters, who go to the owner after the second.
- The estimate leaves out degraded nodes. Without that, seed 9810032635 still waited 772 ms in queues for locks.
- The rest after a useless cut is 100 ms at most.
- The leader seeks a relay to each node that has not replied.

## Test

`the_seeds_that_once_missed_the_second_keep_it`, in `simulator/tests/seeds.rs`, has all 28. They failed before, but any change alters what a
seed draws, so the better evidence is that none of 3,595 timed seeds with shares fails, where about one in 400 did.

## Cost

While somebody waits for a split counter, no new share of it is given. Not measured at scale. No format changed.
