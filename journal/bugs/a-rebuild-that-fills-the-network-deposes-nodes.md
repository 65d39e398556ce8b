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

## What is left

No fix has been tried. A rebuild could slow down while its paths are marginal. `tests/known-issues/cases/slow-a-rebuild-fills-the-network.py` shows it in most runs.
