# Zones, and placement by bytes

## The problem

With machines named by subnet, the loss of one zone of three stopped a third of the partitions. With zones as machine labels it was survived, but no third label was left for an arbiter,
so one more restart stopped a quarter. And survivors that filled up refused inserts long after the zone's return, since they kept their retired replicas for 30 s.

## Decisions

**Machines are required to differ, and zones only preferred.** So no rule of safety reads a zone, and the epoch model is unchanged by them.

**Where the label travels.** The hello's layout can never change, and members are in the log. A new variant of every message and entry that carries a member would have touched the quarantine and the
guards against old disks. So the zone follows the release's name in the same field, after a NUL, and a member publishes it only from cluster version 4.
It first followed the machine, [which 0.3 could misread](bugs/a-founders-zone-passed-for-another-machine.md).

**Arbiters while two zones live.** Spread evenly, a cut between the two would leave each side about half of the partitions, and most payments need two or three. So all go to the zone that sorts first.
That needs no agreement, so a primary chooses at once, and the balancer later finds nothing to change. The ring gives a node no neighbour in its own zone, so a primary asks a few nodes of each site
in turn, for 0.35 s. The price is that the loss of that first zone too stops everything.

**The return.** A fixed minute's wait would leave the cluster exposed for nothing if the whole zone is back. No wait would make the first node back the arbiter of every partition.
So a zone is used when all its nodes are up, or after a minute.

**Bytes.** Weights in the balancer would have lost its property that a plan is its own plan, since sizes change all the time. It still only counts. The placement driver admits its moves by bytes, and lays
*detours* over it: off a node that is 95% full, round one that has no room, and to an arbiter in a third zone ahead of a slow copy. A planned move that does not fit simply waits.

**What would be survived** is worked out once, by the placement driver, from the same reports. A partition counts as ready only if both replicas reach both other nodes, so a cut between zones shows too.

## Measured

In 100 seeds of the simulator, before [the faster failover](quick-failover.md), the longest wait was 0.76 s for a zone's loss, 0.67 s for a machine after it, and 0.77 s for a cut between two of three.
In `tests/faults/run zones` (six nodes, debug build, a load of 50 to 70 on 32 cores), with the faster failover, the longest call in each of five losses of a zone took 0.25, 0.30, 0.32, 0.34 and 0.51 s.
The longest with no fault took 0.21 s. The replicas were rebuilt within 12 s.

## What is left

Room is estimated as if a byte of rows took a byte of memory. Nothing has been run with large partitions, or with real distances between zones.

## Attack

Zones given beside 0.3 stayed hidden from it, except [in a founder's hello](bugs/a-founders-zone-passed-for-another-machine.md). Detours were only read, and nothing was found.
