# A clone mixes two histories in one archive

## How it showed

A clone of whole disks has the cluster's id and setting. It would ship records under ids that the original uses too, and a restore would take some partitions from each.

## The fix

| Option | Against |
|---|---|
| A new id at each cold start | Every power cut would end the archive |
| A lease in the archive | A clone takes it whenever the original is down, and still mixes with its last seconds |
| Spans name their epochs' primaries | A shipper does not know those of earlier epochs. And an original that stays in its epoch shares no epoch number with the clone |
| **Spans keep the first and last record of each epoch, with their clocks** | It sees one partition at a time |

Along one log, LSNs and clocks rise with the ids, and two histories break that. A shipper compares its records with what the archive had at its start, and stores none that contradict it.
If both have written all the same, readers stop at the last clock that they share.

That leaves a partition which the original had not shipped past the snapshot. The clone would continue it, beside the original's last second in the others, and restore half a payment.
So a manifest names its writer's incarnation and those that it has known, and a volume counts only once every partition has been shipped by a process that knew its writer.

A clone that has dropped its backlog in *every* partition that the original had shipped further contradicts nothing, and passes for the far side of a gap. Its word then closed the other partitions for the original's last instants.
So a span that a gap follows is restored only as far as all partitions were closed by processes that its writer knew, or that came before it. After a real gap that can cost the second before it.

## What is left

Volumes that do not count are never pruned.

## Tests and cost

`crates/server/tests/archive/clones.rs` has a clone that starts later, and two that start at once. Both fail without the comparison. The two rules of writers have only unit tests, in `lineage.rs`.
A manifest grows by up to three ids for each epoch of a span, and by 10 bytes for each incarnation. A shipper reads every manifest once as it starts, and a restarted node's records count only once all the others have shipped again.
