# Several shards in the transaction layer

This follows [many cores in one node](many-cores.md). That layer took "this node" for one thread, one clock and one series of numbers. It now treats each shard as a node.

## Choices

| Question | Options | Chosen |
|---|---|---|
| How do ids differ between shards? | The shard in a number's high bits makes each varint 4 bytes longer, and in the low bits one. Or count in steps of N | Steps of N. No format changes. Only the node itself can tell an id's shard, which just one message needs: a trace to a block goes by the first shard |
| Whose clock gave a stamp? | A new field, in every decision. Or mix the shard into the incarnation | The second. Incarnations differ only by chance anyway |
| Who answers a pause for a cut? | The first shard gathers the others' answers, which adds two wake-ups to every pause. Or each answers | Each, and says how many there are. A `Resume` has 16 bytes for each shard of the cluster, so 200 nodes of 32 would get 100 kB each. That has not been tried |
| Where do acknowledgements go? | A frame for each coordinator. Or remember the shard that each outcome came from | The second, so they still share a frame |
| The catalog | `Arc` everywhere costs each payment atomics. Or a handle for each shard on shared trees | Handles. One shard fetches a big catalog, and the others wait for it |
| Flow control, trips to counters, shares | For the node or for the shard | For the shard, as if it were a node. So a hot partition's least window is N times as large |

A frame for a partition is 3 bytes longer. A frame that only passes through a node is dealt by its destination, or a relay would send one copy of a pause for each of its own shards.

## Replicas change shards

After a finalize every replica is on the first shard, and a failover makes primaries wherever the backups were.

| Option | Against |
|---|---|
| Deal again at the next restart | An upgrade would need a second rolling restart |
| Move only backups, and have the balancer swap roles twice | It must know of shards, and a lone node cannot do it |
| Move a primary within its term | Its locks, tasks and clock are a thread's own |
| **Move a backup as it is, and a primary between two terms** | A primary's transactions see it as any move |

The log's queue orders the two shards' writes, so nothing is logged for a handover. Its four rules each have a mutant: the new shard has heard of every epoch, waits for the old one's fsync,
and holds the log from the replica's redo point; and the old one is not checkpointing it.

## What went wrong

- A lone node ended 19 terms and handed nothing over. Its next epoch was chosen before its next turn. The handover now follows in the same turn.
- Seed 400,000,001,073, as it then was, had a failover when all disks were equally slow. Shards reported their fsyncs to the health monitor late and out of order. The log's queue now keeps them.
- A handover at first abandoned the checkpoint that was under way. With frequent handovers few ever finished, and seeds 405,900,000,028 and 407,000,000,029 kept twice the log that they may.
- Late shards passed a ping among themselves without answering it. Four with staggered turns of 200 ms were failed over. It now goes to all late shards at once, and the last answers.
- Found by reading: a frame that was dealt before its partition stayed on the wrong shard; the failure detector knew only what the ticking shard had heard; and a question to the node could move a shard's clock in the middle of a transaction.

## What the simulator reaches

Replicas seldom change shards in the middle of a fault by themselves, so the simulator also hands backups over at random. Even so, 900 seeds missed the mutants `queued-under-lock`, `first-shard-only` and
`handover-after-notices`, and 1,500 missed `shard-stamps`. Those, and the rules that only save time, have directed tests, which the mutants' runner now runs.

## Attack

On three real nodes of four shards, eight sessions tried advisory locks, `NOTIFY`, cancels, exported snapshots, deadlocks, sequences and changes of the schema on each other. Nothing was wrong.
One shard's thread was stopped for 4 s, twice, under transfers. No transaction took over 0.8 s, and none of 6,965 was lost. The test of a handover's fsync still catches its mutant.
