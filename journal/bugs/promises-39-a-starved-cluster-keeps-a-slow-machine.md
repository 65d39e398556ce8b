# A cluster that was short of CPU kept a slow machine

## How it showed

All five nodes were short of CPU, and one could send only 60 kB a second. Payments on the others still waited up to 7 s after the fifth second.

## Cause

Only a healthy node acts on a degraded peer, and none was healthy.

## Fix

A node that is short of CPU compares for itself (`net/health.rs`). A peer *lags* if its excess RTT and the stalls of its disk pass twice the node's own
by 100 ms. If that peer does not call itself healthy, and the arbiter keeps pace, it is failed over, and is given no role until 4 s after it has caught up.

## Test

`a_slow_machine_is_done_without_though_all_are_short_of_cpu`, in `simulator/tests/seeds.rs`. Six of its first 15 seeds fail without the fix. In five others all disks
are slow, and nothing may be failed over. In the last five a machine that was paused must get its partitions back.

## Cost

A starved cluster may now do without one machine's CPU. The open transactions of that machine's own clients are still not preempted. No format changed.
