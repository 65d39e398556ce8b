# Two stalls passed for lock queues

## How it showed

At 8ff0e85 a client of the simulator waited 535 ms during moves (seed 890001371), and 652 ms beside a slow link (seed 1830000701). The limit is 500.

## Cause

- A node that lacks a catalog asks one other in each 40 ms. Each transaction that wanted it counted its own turns, so the choice kept falling
  on the hint. That was the node itself, which asked itself twelve times.
- A cycle through a queue was traced only if the older waiter would go on blocking for longer than a commit takes. Beside a slow link that estimate
  is 315 ms, and so is a waiter's first span. The seed stood still for two such spans.

## Fix

- The node counts the turns, and never takes itself for a hint.
- A cycle is traced unless the older waiter yields within 20 ms anyway.

## Test

`a_catalog_is_fetched_though_each_who_asks_begins_with_a_wrong_hint` and `beside_slow_links_a_new_waiter_yields_in_a_cycle`, in
`transaction/src/tests/waits.rs`. Each fails without its fix.

## Cost

More traces where round trips take over a millisecond. No format changed.

A real queue can still pass the simulator's 500 ms. Two of 40,000 new timed seeds did, while other transactions kept ending: 841004606 (528 ms) and 63093 (604 ms).
Seed 50925 waited 1.1 s for a partial cut of 770 ms. Its transaction lost two deadlocks during the cut, and then queued behind a second failover.
Later, 100000063728 waited 632 ms for a kill, and 100000079896 for 511 ms before any move had begun; those two were not traced.
`tests/known-issues/cases/slow-crowded-rows-outlast-the-limits.py` shows such a seed, and searches for one if these have been redrawn.
After a redraw, 841004606 waits 835 ms.
