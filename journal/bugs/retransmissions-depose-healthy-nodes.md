# Retransmissions deposed healthy nodes

## How it showed

Once nodes [judged their networks by retransmissions](promises-39-a-very-starved-cluster-keeps-a-lossy-machine.md#fix), faults that struck all machines alike made partitions fail over.
These are the failovers in single runs of 30 to 40 s, on three or four lightly loaded nodes with 16 partitions:

| On every machine | Without that rule | With it | Now |
|---|---|---|---|
| The network stalls for 60 or 70 ms, about twice a second | 0, 0 | 11, 20 | 0, 0 |
| The process is stopped for 100 ms in every 400 | 0 | 27 | 0 |
| 2% of the packets are lost | 0 | 19 | 0 |
| 3% | 0 | 16 | 0 |
| 5% | 0 to 14 | 16 | 0 |

## Cause

TCP also resends what is only acknowledged late: it probes for a lost tail after a few milliseconds, even on loopback. Those segments counted as lost.

And there was no gap between health and degradation. A node that resent 2.9% was healthy, and deposed one that resent 3.1%.

## Fix

Segments that the peer reports as duplicates (DSACK) do not count. A path is lossy above 6%, and a node is healthy only if at least half of its paths are under 2%.

## Test

`segments_that_are_only_acknowledged_late_are_not_lost`, in `server/src/ports.rs`, and `loss_near_the_limit_is_neither_health_nor_degradation`, in `net/health.rs`. Both were seen to fail without the fix.
`lasting_retransmissions_are_degradation_however_quick_but_one_stall_is_not` now lets a node be marginal after one burst of loss, as it is after one late pong, for 3.9 s and no longer.
Keeping it healthy until a fourth burst was tried. But a first burst is also how loss everywhere begins, and the node that counts its fourth last then deposes the others.
In the replication tests' world, with 15% lost everywhere at random, that gave needless failovers in 41 of 120 runs, against none.

A machine that loses 15% both ways was still failed over within 2 s, and within 5 s beside 24 busy loops on four cores. Links with RTTs of 80 and 100 ms resent nothing, also to nodes on 0.2.

## Cost

Where all lose over 2% of their packets, nobody is healthy, so a slow disk was not failed over, which [is fixed](light-loss-everywhere-keeps-a-slow-disk.md) up to 6%. Kernels before 4.19 do not count duplicates, and are judged by their RTTs alone.

A machine that loses only what it receives resends little, so it is judged by its RTTs too, which the shorter timeout has lowered. At 15% it was failed over within 3.2 s under the fault rig's load.
Under a light load it took over 5 s or was kept, and no wait passed 0.2 s. That [is fixed](a-machine-that-loses-what-it-receives-is-kept.md).
