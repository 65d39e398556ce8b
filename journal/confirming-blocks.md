# Confirming a block's statements

**The problem.** After [pipelined writes](pipelined-writes.md), a statement in `BEGIN … COMMIT` was still six hops, or eight if it read beside earlier partitions, and those all confirmed again.
At the commit, each partition that had only been read logged a prepare and an outcome. With no confirmations at all, TPC-B had gained 1.2 to 1.5 times and sysbench 2.

Three rules replace that, from cluster version 4. `crates/simulator/tests/blocks` checks them exhaustively in the small, and the simulator has three races and five mutants for them.

## Ask both replicas at once

The gateway sends the work to the primary, and beside it asks the backup whether it is still in the epoch. That is four hops, with as many messages as before. If the two disagree or the backup is late, it asks the primary in the old way.

**What the plan had missed:** a primary whose machine is put back to a snapshot, memory and all. It and its backup agree on the epoch, and only their own conversation finds that it has lost records.

| Option | Why not |
|---|---|
| Compare the two replicas' last records | They are asked at different instants, so on a busy partition they would often differ |
| Compare commit points | The backup's lags, so the last lost write would pass |
| **Ask both only on a connection over which a read has been confirmed in the old way** | Chosen. Such a machine must connect again. It costs one ordinary confirmation for each gateway, partition and epoch |

## Confirm earlier partitions only for new rows

| Option | For | Against |
|---|---|---|
| Skip if the row is below the earlier partitions' logged ceilings | Nearly always skips, even for hot rows | It is serializable, but not strictly: a later writer on a slow clock is seen without an earlier one. A block that rolls back would never find out, and the checker judges those too. A primary that preempts a block would also have to move its clock |
| **Skip if the gateway had heard of the row's record before it last confirmed them** | No clock, and no promise changes | A hot row or a range on a busy partition is always new, and costs a second round: six hops, not four |

Each confirmation tells the gateway how far that log is durable. It keeps six such sightings for each partition, of different ages, for all its clients.

A statement's own reads are still true at an instant of that statement, and all of a block's reads at one instant of the block. What is given up is only that a block which has lost its locks hears so at its next read. It now hears at the
first read that could show it, or at its commit. DDL, `LOCK` and statements that reach no partition still confirm all.

## Log nothing where it only read

Such a participant confirms in place of preparing. That alone is the textbook rule, and here it breaks snapshots, which order commits by their decisions. `coordinator/readers.rs` has the argument.

| Option | Why not |
|---|---|
| Confirm the readers after the writers have voted | Four more hops in series |
| Stamp the commit before its prepares | A pin knows only of prepared writers |
| **Confirm beside the prepares, and log after all if a cut has come in between** | Chosen. That second round costs a sync, so for a while after a cut a shard has its readers log at once |

A commit with events always has its readers log. So does a whole transaction that sends work with its prepares, since it may yet take locks.

## Left to try

- Times for ranges have since [been built](busy-tenants.md).
- One message for each shard, where a step confirms many partitions.
- A block's commit goes to a coordinator first, which is two hops that a gateway on a written partition is spared.

## Attack

Reading every way in which a row changes, against the three rules, found three bugs that the models leave out: [a stale read after a presumed abort](bugs/an-attested-read-misses-a-forgotten-commit.md),
[reference rows that never counted as new](bugs/a-new-reference-row-beside-an-old-row.md), and [a wait for a timer](bugs/an-attested-read-waits-for-a-timer.md).
Slices, shares, loans and splits date their rows rightly. Nothing was found against readers that log nothing.

- The simulator had let a later step's own reads be as old as its block. It now also judges such a step alone, unless the block has written the same table in that partition. The mutant is `own-reads-current`.
- The guard against a primary that is put back has a test and the mutant `attest-on-proven-link`. The test only has the primary connect again.
- The race for `readers-vote` had come to miss it in 300 seeds, for a reason that was not found. A directed test now guards that rule.
