# A backup that outlives a node

## The problem

`backup` read through one connection, at 15 to 32 MiB a second, and any failover could make it start again. At 3 TB it would never have ended.

## Keeping the snapshot

A pin was only in its primary's memory. Only the last of these was built.

| Option | Against |
|---|---|
| Take a new snapshot, and read again only what has changed | Under load every partition has. |
| Pin on both replicas at every cut | Every report would pay. And a pin takes in commits that come later, which only the primary can judge. |
| Copy the pin's rows to the backup replica | As much memory again. |
| **Send the backup replica the difference from a record that both have** | It needs the pin to be recent. |

Both replicas can give their rows as of the commit point. The trees are copy-on-write, so comparing those with the pin visits only the leaves that have changed since the cut.
A spare then costs what any pin does: the old leaves that later writes copy. So a node that is short of memory drops its spares first.

`pg_export_snapshot()` makes the spares. A session that imports the snapshot, and finds a holder lost, turns to the spares of all that node's pins.
The tool's sessions each export the snapshot again, and two of them only hold it, since all that read may fail at once. A page that was cut short goes on from its last row.

## Reading

Four sessions for each named node take one partition of one table at a time. Whole partitions would have filled the nodes, so a large one is read by ranges of about 6 MiB, and its count is checked.

Three nodes of two cores had 6 million rows, 708 MiB as text. The machine had a load of 140 to 200 on 32 cores, and the tool got a sixth of a core. So only processor time says anything.

| | Nodes' CPU, s | The tool's | Wall, s |
|---|---|---|---|
| Before, with 500 payments a second | 22 | | 22 |
| After, with the same | 24 | | 19 |
| After, without payments | 18 | 2.8 | 15; 19 |

The sessions waited for the tool. By arithmetic, six free cores would give about 230 MiB a second, and the tool's thread 250. A third of the tool's time was SHA-256, which then got a thread of its own; that was not measured again.
**Ten times the old rate has not been shown.**

Escaping only the fields that need it took `write_row` from 10% of the nodes' samples to 4.5%. Finding the ranges and filtering by them took that back.

## What is left

- A spare is not made again, so the loss of both of a partition's replicas ends the snapshot, even hours apart.
- A partition with cold rows gets none.
- A row costs the nodes 3 µs, since it is decoded and encoded three times on its way. Formatting it at its partition would save most of that.
