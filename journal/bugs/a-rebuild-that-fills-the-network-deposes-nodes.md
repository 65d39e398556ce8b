# A rebuild that fills the network deposes healthy nodes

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

## Fix

A node finds out whether the loss is its own doing (`net/throttle.rs`). If it would report itself degraded while snapshots pass through it, it first pauses them for 2 to 3 s.
If the symptoms stay, it is degraded, and the snapshots go on at full speed. If they go, the snapshots go on at three quarters of the last speed, and that limit lifts as CUBIC's does.
Random loss under 6% causes no pause, and a pause cures none, so it never sets a limit. Besides, `--rebuild-rate` is a fixed bound, which a receiver shares among its senders by the message `Pace`.

Three guesses were wrong on the way. An emptied node watched nobody, so it dropped its senders' complaints: now it watches them. Only traffic over 256 kB/s was suspected at first, and nodes
on links of 12.5 kB/s still deposed each other. And on those links a learner's log went through a relay, whose link it filled: like a snapshot, it is no longer relayed.

## Test

`a_rebuild_leaves_room_on_a_link_that_drops_what_is_over_its_limit`, which was the known issue's failing test, and `replication/tests/versions/rebuilds.rs`, with 3% lost everywhere and with a node that turns lossy as it fills.
In one run of `tests/faults/run rebuild` (debug build, 32 cores at a load of 50 to 70) two such rebuilds took about 20 s each, and slowed to 9 and 10 MB/s. No node was failed over for its network. One was, for 20% of CPU steal.

## Cost

A machine that turns slow during a rebuild is failed over up to 3 s later. A shortage of CPU is not tested by a pause, though a rebuild may add to it.
