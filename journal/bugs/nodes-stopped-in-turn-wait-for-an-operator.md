# The mark of a missing witness refused current disks

Found by a tester of the fixes, witness-1 and witness-2.

## How it showed
- witness-1: three idle nodes were stopped 1.5 s apart, and started. Every partition was refused.
- witness-2: one machine was lost, and a second restarted. Once the first was emptied or forgotten, every partition was refused, though the third had never stopped.

0.4 serves in both cases.

## Cause
[The mark](two-snapshots-from-after-a-failover-serve-old-rows.md) makes a node answer recoveries as one whose log may be old. It stayed on disks that could have shown that they were current, and it stood for all of a node's partitions.

## Fix
For witness-2, the mark does not count where the epoch's other replica has answered since, in the incarnation that the epoch names.

For witness-1, the mark lists partitions, and one is taken out, or *sealed*, once it can go on only together with a third machine. A snapshot of that disk is then current, or the third machine knows of a later epoch.
`replica/unwitnessed.rs` has three rules:

- A node that gets SIGTERM or `cluster stop` seals as it ends. Its epoch is over, and both a failover and a recovery need the arbiter.
- A node whose partner's port is closed, or whose partner has restarted, seals while it runs. A firewall can feign the former, so it also commits nothing more until it has a witness.
- After a drain the epoch has no arbiter, and one replica must be able to restart beside the other. So only the second to end seals, in `log/awaiting-third-machine`. It then takes part only in a recovery that gives the partition an arbiter.
  Of two that are stopped together, the one on the later-named machine waits up to a second to be the second.

And a replica that loses its partner along with its witness is not marked, since it has not gone on. So a network's failure before a power cut needs no operator.

## What no fix can do
Two cases still need an operator. In each, a harmless run A and a harmful run B leave the same bytes on all three disks, so whatever serves in A serves old rows in B. The third machine is away throughout.

| Run A | Run B |
|---|---|
| At time t both replicas crash. Or one loses power, which closes no port, and the other crashes at t. | Neither stops, or one is paused for a while. Both disks are snapshotted at t, go on committing, and are put back. |
| The third is drained. One replica stops, and the other crashes at t. | One stops, both are snapshotted at t, and it restarts beside the other. They commit, and are put back. |

Run B could be ruled out only by never going on without the third machine: at all, after a pause, or after a restart. The first breaks the promise about one machine's failure.
The others would turn each hiccup during a repair into an outage that lasts until the repair ends, to save a step after a rare double crash.

## Options that were dropped
- Marking only at the first unwitnessed write spares idle clusters, but lets an idle cluster's snapshots through.
- Sealing without keeping the word: a snapshot from a feigned end would pass. The mutant `seal-binds` is that.
- Letting the operator's vouching also release a disk that awaits a third machine: snapshots taken while both nodes were stopped would pass later.

## Test
`versions/unwitnessed.rs` in the replication crate, and `restarts/unwitnessed.rs` on real processes. `a_lost_machine_can_be_forgotten_though_another_has_restarted` is for witness-2.
The simulator's disks have the marks. Its `snapshot_without_witness` stops nodes in turn with no operator, and puts their snapshots back, for the mutants `seal-*`.
The epochs' model has them with `--unwitnessed`, and a counterexample without each of `mark`, `seal-binds`, `seal-needs-arbiter` and `await-third`.

## Cost
A marked node takes two fsyncs to end, and beside a drained machine up to a second more. SIGTERM now gives exit status 0.
Two replicas without a witness whose connections a firewall rejects wait for the third machine. So do two that were stopped beside a drained one, until it is started or forgotten.
