# Contended transactions stood still in cycles that no probe saw

## How it showed

With no fault, a dozen clients on a few rows waited over 500 ms (seeds 100000000116 and 100000000158, each at some commit). In one, nothing
moved for 215 ms.

## Cause

A waiter was held up only by an older waiter, whose holders waited for it in turn. Probes follow only holders, so that lasted until the
older one's span was over, which can now be seconds. And a cycle that closes when a lock changes hands was found only by a later round of
probes, up to 80 ms on.

## Fix

Such a waiter, if somebody waits for it, sends a trace by way of the older one, which yields if that comes back. Waiters probe every 20 ms
for their first 200.

## Test

`a_waiter_that_has_long_had_its_way_yields_in_a_cycle`, in `transaction/src/tests`. It fails without the fix.

## Cost

About 8% more probes in the simulator. The trace is sent from cluster version 3. Waits of this kind are rarer, but contention alone can
still pass 500 ms.
