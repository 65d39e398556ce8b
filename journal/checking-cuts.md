# Checking snapshot reads

**The problem.** A [cut](../crates/transaction/src/snapshot/mod.rs) has no clocks and no locks. It is right only if every commit falls on
the same side of it in every partition, through failovers, moves and pauses that time out. Those last microseconds, and the ordinary seeds seldom hit one.

**Options.** The [check of the epochs](model-check.md) calls the real rules, since they are pure functions. A cut's rules are spread over a
primary's locks, branches and barriers, so the same would need whole nodes. We took two checks instead: a
[model](../crates/simulator/tests/cuts) of the protocol, tried in every order, and seeds from 6,000,000,000 that aim faults at each step of the real code.
The model cannot find a bug in the code. Each of its rules has a mutant, which shows that the seeds would.

## The model

Two partitions, three nodes, one reader and its cut. A deposed primary goes on until it finds out, and a failover loses what was not synced.
The property is strict serializability itself, and not "the snapshot is the state at the cut", under which a rule could look needed that is not.
None of these has a counterexample. `make test` runs all but the last two, in about 5 s.

| Writers | Same rows | Failovers and moves | States |
|---|---|---:|---:|
| Two across both partitions, one local | no / yes | 0 | 320,684 / 31,302 |
| One that only reads the other partition, one local, one across | no / yes | 0 | 330,531 / 31,706 |
| One across, one local | no | 1 | 440,867 |
| One that only reads the other partition, one local | yes | 1 | 206,341 |
| One across | | 2 | 700,162 |
| Two across | no | 1 | 1,567,733 |
| One across, one local | yes | 2 | 5,715,025 |

Each of its 11 rules is needed: without one, the shortest counterexample has 7 to 12 steps. A second leader is left out, since its pauses
only hold more commits back and advance counters.

## What was found

The protocol held. The faults were around it.

- **A snapshot could show a new function without the work of the old one.** A transaction that had all its locks went on to commit after a
  redefinition. Readers with locks waited for it, and so never noticed; a snapshot does not wait. The seeds found it at once, when every whole
  transaction was made to report the definition that it went by. Now such a transaction is run again if a redefinition has prepared at its coordinator.
  Having the redefinition wait for everybody would let one idle transaction hold up a `REVOKE`. A block still goes by the schema of each statement.
- **A spoilt cut could stop a node.** Its pin might get an addition without the insert before it. Now a pin applies commits only when it is read, which a spoilt one never is.
- **A read of a primary that had lost both its partners never ended.** It kept saying that it was working. Now it says so only once the pin is confirmed.
- **A read sent to a dead node's pin waited out a second failure timeout**, 1.18 s in all in seed 1491, and now 0.59 s.

**A wrong guess.** The first workload always had some reader of every partition, so nearly every cut was wide, and `pause-participants` survived 4,000 seeds.
A third of the seeds now have only narrow readers, and it is still the hardest to catch.
