# Checking the epoch rules in every order

**The problem.** The rules of failover were first checked on a model of their own. The code then left
that model in five ways: a copy is an unbroken log above a [floor](the-floor.md) and not a set of
records; an inherited tail arrives a record at a time; the directory is the tombstone, so a node can
know of a later epoch and still keep its rows; a handover may name any arbiter; and an epoch may lack
an arbiter, or even a backup. Seeds had found no lost write, but they sample.

**Options.** Run whole `Node`s under the checker: their clocks, queues and random numbers make almost
every state distinct. Write a second, abstract model: fast, but it checks a copy of the rules. We went
between. [`epochs`](../crates/simulator/src/epochs) stands in for messages and timers only, and calls
the real `Standing`, `History` and `judge` for every decision. The conditions around those calls are
written twice, in `replica` and in `steps.rs`, and only the seeded simulator checks the first.

In every state: one primary at most can acknowledge or confirm; it has every saved record; saved
records lie on one history; one epoch stamps each number; the disks still hold all that was saved; a
reunion of the remaining nodes would recover it; and no assertion in `History` fails.

## What was checked

`cargo run --profile simulation -p shardline-simulator -- epochs FLAGS`. Unless the flags say
otherwise there are 4 nodes, 2 proposals, 1 write and 1 fault. The first record of each epoch counts as
a saved record too, so `--writes 0` still has something to lose. None of these found a counterexample.
Times are for 12 threads on a machine that was busy with much else.

| Flags | States | Seconds |
|---|---:|---:|
| `--kinds empty-disk,old-disk,loss,restart` | 31,603,771 | 304 |
| `--writes 0 --strays 1 --faults 2 --kinds empty-disk` | 7,205,208 | 9 |
| `--kinds loss --faults 2 --overlapping` | 4,016,936 | 10 |
| `--writes 0 --faults 2 --kinds loss,old-disk,empty-disk` | 35,436,733 | 49 |
| `--nodes 3 --roles 2 --few-machines --writes 0 --faults 2 --kinds loss,old-disk,empty-disk` | 2,108,689 | 5 |
| `--proposals 3` | 86,239,361 | 300 |
| `--proposals 3 --writes 0 --kinds empty-disk` | 58,268,258 | 220 |
| `--nodes 3 --proposals 4 --writes 0` | 7,833,621 | 26 |
| `--nodes 3 --roles 1 --few-machines --proposals 3 --writes 0 --kinds old-disk` | 17,576,829 | 67 |
| `--nodes 3 --roles 2 --few-machines --proposals 3 --writes 0 --kinds empty-disk` | 2,182,597 | 3 |
| `--nodes 3 --few-machines --proposals 3 --writes 0 --kinds loss --faults 2 --overlapping` | 2,121,335 | 5 |

Three proposals with an old disk on 4 nodes did not finish in 25 minutes, and had found nothing.

Random walks, which are not exhaustive, took 50 million steps with 6 proposals, 2 writes and 3 faults
of every kind, and as many again on 5 nodes with `--few-machines`. `make test` checks smaller bounds,
in two minutes of processor time.

## Each rule is needed

`--without RULE` drops one. A test finds a counterexample for each, and shortens it to these steps.

| Without | Steps | What breaks |
|---|---:|---|
| `await-consent` | 4 | two epochs stamp one number |
| `consent-once` | 6 | the same |
| `incarnations` | 9 | the same |
| `relearn` | 15 | the same |
| `tombstone` | 16 | the same |
| `unchanged` | 15 | a serving primary lacks a saved record |
| `refuse-after-losses` | 2 | the next reunion would not recover a saved record |
| `fence` | 7 | the same |
| `keep-rows`, `lone-hears-everyone` | 11 | the same |
| `floor-waits`, `hear-all`, `unanimous` | 12 | the same |
| `covers`, `first-record` | 13 | the same |
| `follow-notes` | 16 | the same |
| `keep-notes` | 17 | the same |

One thing that looks like a rule is not: [draining the log](simulator.md#stings) before a handover.

## What it changed

Two holes were found by reading, and the model confirmed both them and their cures.

- **A lone copy needs nobody's consent.** P, alone, takes L as its backup, and writes are saved on both.
  P then gets an old disk. Its reunion needed only P, and took any spare that had not yet heard of L.
  Now a reunion that meets an epoch without a backup hears every member. It also leaves one number
  unused, in case P stamped it; the model does not show the need for that, as it spares P's disk until
  the second copy is complete.
- **Two lost nodes can have gone on without the third.** With P and the arbiter both declared lost, B
  looked like a good copy and served old rows. Now it refuses until an operator accepts the loss.

A third was found by a seed, because we had not yet run the bounds that show it: a loss and then an
old disk, on two machines. B goes on with C after its only partner is lost, gets an old disk, and
meets alone. The model finds that in 13 steps, and nothing once such a reunion hears every member too.
The random walks had missed it.

It also showed why `cluster wait` must wait for *every* directory after a loss. The lost node may have
been the only one to consent to an epoch, and it will never learn that again.

The model found one rule that was in the code but not in our heads. A node that has begun to follow
epoch 4 has no note of it, and its disk still permits epoch 2. Only the route in its memory stops it
from leading epoch 2 late, on a copy that has since been replaced. A restart forgets the route, but
also the incarnation that epoch 2 names.

**What it cannot cure.** A lone node's disk from before it knew any other member says that the cluster
is one node, and the node will serve from it. Do not restore such a disk.

**Wrong guesses.** Letting any node be a learner at any time, a record at a time, made 45,590 states of
one proposal, and two did not finish in 40 s. With a learner that catches up in one step, and news of
settling only for nodes with something to forget, they are about 2,600 and 620,000. Evenly drawn random
walks missed six rules, because they spent all their proposals before any epoch had begun.
