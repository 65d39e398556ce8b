# Open: two seeds wait for an operator whom their themes do not expect

Found by the simulator: seeds 104054000027 (`Catalog`) and 403054000320 (`LastAgent`), of 21,000.

## How it showed
Each ends as stuck, with both replicas of one partition `Stalled` although every node runs.

## Cause
It is [the known wait](nodes-stopped-in-turn-wait-for-an-operator.md#what-no-fix-can-do): a replica crashes without a witness, and the other's disk is lost.

`Blow::Delay` holds the messages between a replica and its arbiter, one way, for 0.9 s. The replica marks its disk as unwitnessed. The scenario finds the cluster whole, and goes on.
Before the mark has gone, `Blow::LoseDisk` cuts all power and puts an old copy in place of the marked replica's partner. Both disks then count as lost.

## The experiment
A simulator that was not kept printed the marks, and let `until_whole` vouch for the current disks in every theme.

| Seed | Partition | Marked at | Power cut at | Recovered after vouching | The rest of the run |
|---|---|---|---|---|---|
| 104054000027 | 3, on its backup | 1.08 s | 1.10 s | in 0.12 s | passes every check |
| 403054000320 | 2, on its primary | 1.15 s | 1.25 s | in 0.07 s | passes every check |

In each, that was the only mark on a current disk. With the same build and no vouching, both are stuck.

## A third seed
3000700044 at 02caf798 has the same faults: partition 0's primary has its messages to its arbiter held for 0.9 s, and all power is cut 0.14 s after that. The disk that is emptied is not one of that partition's, yet both its replicas end as `Stalled`.
Why the backup does not count was not traced. The seed has since shifted, and passes.

## What is left
The simulator is unchanged, so `shardline-simulator trace SEED` still fails for both. Setting `may_need_operator` in these themes would hide needless waits too.

In both, the cluster counted as whole by `Status::problems` shortly before the power cut. Whether the mark was due or written by then was not traced.

The known issues name this wait, but [the promises](../../docs/concepts/promises.md) do not: where one disk is lost and other machines stop too, they ask only that those return.
