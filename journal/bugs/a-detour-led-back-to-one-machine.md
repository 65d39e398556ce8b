# A detour led back to one machine

## How it showed

A developer's run of `every_promise_holds_and_every_rare_path_runs` failed at seed 2881, on a branch that changed only locks and transactions. Partition 7 began an epoch every 100 ms for a minute, and copied its rows each time.
Partition 0 moves last, so it kept one replica all that while.

## Cause

Two nodes shared the only machine. Halfway through a move between them, a partition has a replica on each, and no arbiter. Two machines joined just then, and the placement driver planned a detour to a first arbiter, which keeps the pair.
Before that was made, a recovery put the backup on a new machine. The detour stayed, and now asked for both replicas on the old one. No switchover leads there: the primary, by then on the new machine, replaced each of the two by the other without end.

The detour to a first arbiter came with 99d94dcd, after 0.6. The first guesses, the oracle's seat and the moves between shards, were wrong.

## Fix

A detour ends if its replicas share a machine and one of them would have to be copied there. The balancer's plan then applies.

## Test

`detours::a_detour_ends_when_it_would_bring_replicas_back_to_one_machine`. Without the fix, it had made 1,301 switchovers after 20 s.

## Cost

None.
