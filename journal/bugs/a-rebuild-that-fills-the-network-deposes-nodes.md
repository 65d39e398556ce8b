# A rebuild that fills the network deposes healthy nodes

**Open.**

## How it showed

Four machines with 300 MB of rows could each receive only 100 Mbit/s, and what was over that was dropped. One came back with an empty disk.
In 9 of 11 such rebuilds, other nodes were failed over as slow, up to 270 partitions' worth in one. The cluster was whole after 16 to 69 s, and transactions waited up to 2.7 s. Nothing was lost or wrong.
With no limit on the network, six rebuilds took 4 to 8 s each and deposed nobody. All this ran on a crowded host, which may account for some of those failovers.

It is the same with and without [complaints of loss](a-machine-that-loses-what-it-receives-is-kept.md).

## Cause

A rebuild goes as fast as its link allows, and shares that link with heartbeats. Nodes then report high RTTs or lost packets, with no CPU steal, and cannot tell that from a bad network.
It is likely, but was not shown, that the rebuilds after each such failover keep it going.

Release 0.2 does it too. On a crowded host CPU steal alone deposes nodes, even before the rebuild, so these runs hid `/proc/thread-self/schedstat` from them:

| | Rebuilds | With another node failed over as slow | With the emptied one | Whole after | By what signal |
|---|---|---|---|---|---|
| 0.2, release build | 2 | 2, each time all three | 2 | 33 to 39 s | RTTs 48 to 63 ms over their least, where 40 is the limit |
| 99e368f4, debug build | 10 | 3, each time one | 3 | 14 to 45 s | Retransmissions in 5 of 7 warnings, two of them with such RTTs; RTTs alone in 2 |

## What was tried

Both attempts left the judging of nodes alone. They limited the bytes a second of all snapshots to one node, by TCP's counts of each 200 ms: half as many after loss, and 5% more after none.

1. Loss was over 2% of the segments, and the limit was never under 2 MB/s. That mended the case: in 15 rebuilds no node found itself slow, and each took 15 to 19 s. A machine that lost 15% was still failed over within 5 s.
   But where all machines lost 3% at random, the cluster was not whole after 90 s, against 11 to 15 s without it. Loss that the rebuild does not cause holds it at its least rate.
2. Loss was over 6%, and if it went on under 1 MB/s the limit was lifted for 30 s. With 3% lost, a rebuild took 70 s. At 100 Mbit/s six took 16 to 48 s and deposed nobody, though nodes found themselves slow.
   The host was far more crowded by then, and a rebuild with no loss or limit took 44 s, so these runs settle nothing.

Neither was kept: partitions that lack a backup for several times as long, on any slightly lossy network, are worse than a needless failover on a narrow one.
Not counting a path's loss and delay while it carries a snapshot was not tried, since a machine that turned slow during a rebuild would then be kept.

## What is left

A limit has to tell the rebuild's own loss from other loss, as by whether slowing down lessens it. Try any on a quiet host, with 0.3%, 1% and 3% lost everywhere too.

`tests/known-issues/cases/slow-a-rebuild-fills-the-network.py` shows it on real processes, in most runs on a crowded host.
`slow-failures-that-are-met-late.py` always shows that a rebuild alone makes a node count as slow, by a test that both attempts passed.
