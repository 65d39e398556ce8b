# Two seeds waited for an operator whom their themes did not expect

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

## The fix
Seed 9061000990 showed why the cluster had counted as whole. A backup replica had not heard its arbiter since 0.34 s, and the link healed at 1.03 s.
The mark was not yet due, so the cluster counted as whole. The replica's connection was still broken, so it marked its disk at 1.11 s. The arbiter's disk was lost at 1.21 s.

A node now counts as behind from the moment that one of its replicas lacks a witness. The test is `a_node_that_is_about_to_mark_its_disk_does_not_count_as_whole`.
The three older seeds have shifted, so that they had this cause rests on their having the same faults and times.

The wait itself stays, as [a limit](../../docs/concepts/promises.md#beyond-one-backup), if the disk is lost before `cluster wait` has succeeded.
