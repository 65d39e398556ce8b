# A rebuild flooded a narrow network

## How it showed

In `tests/faults/run rebuild --seed 41421`, where each machine receives 100 Mbit/s, payments waited 1.54 s beside a rebuild, and blocks on healthy nodes got 40001.

## Cause

Snapshots began at `--rebuild-rate`, eight times what the network carried. The only brake was the pause with which a node finds out whether it is degraded. That needs seconds of loss on most of its paths,
so it came after 6 s at one node and 14 s at another. Meanwhile commits shared their TCP connections with the chunks, and waited out each retransmission.

## Options

A connection of their own would spare commits the chunks' losses, but a full link would drop their packets too. Not built.

## Fix

Each sender has a congestion controller for each peer (`net/ramp.rs`). It starts at 3 MB a second, and grows e-fold in each second of full use. When TCP reports losses it falls to 60% of its throughput,
and for 10 s grows by only 7% a second. Loss that goes on at the lowest rate is the path's own, and stops counting.

| Longest wait in `narrow-rebuild`, ms, one run each on a crowded host, starting at 2 MB a second | Before | After |
|---|---|---|
| A call | 539 | 150 |
| The checker's main load | 867 | 278 |
| The same with no fault | 178 | 70 |
| Errors after the node's return | 6 | 0 |

## Test

`a_rebuild_finds_the_rate_of_a_narrow_path_without_flooding_it`, in `replication/tests/versions/rebuilds.rs`, which was seen to fail.
Two older tests there caught a first version, which started more slowly and backed off for random loss.

## Cost

A rebuild or a move takes about 3 s longer on a fast network. On a narrow one it uses about three quarters of the link.
