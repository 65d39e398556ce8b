# A rehearsal that is cut short can stop a good node

Found by the simulator, seed 5500015056: one of 8,000 in its theme.

## How it showed
A rehearsal on five nodes lost power just after its recoveries. One of its disks was then started in the real cluster. Three nodes disagreed with it, but the fourth took on its directory, and then stopped as if it were the rehearsal's.

## Cause
A peer that was as far as the disk in any one partition vouched for all of them. The rehearsal had not got to every partition, so the fourth node did, and it had no role in one where the histories conflicted.
It was then sent the rehearsal's epochs, before the others had been asked.

## Fix
Wherever a disk is ahead of all that have answered, one of that partition's own nodes must agree too (`Quarantine::corroborate`). An epoch that is only chosen counts.
[A later rule](../rehearsals.md) has replaced that one: a peer must be as far in every partition, and be cleared itself.
An earlier attempt, which let only a peer that is as far in every partition vouch, did not mend the seed.

## Test
`a_rehearsal_that_was_cut_short_stops_no_good_node` runs the seed, which was seen to fail.

Seed 5554000257, of four nodes, was stuck after a short rehearsal too. Two nodes disagreed with the rehearsal's disk, and the third did not. Partition 0 then stayed stalled in the rehearsal's epoch, although that disk was emptied.
It was no wait for an operator: no disk had a mark, and a simulator that vouched was stuck just the same. The seed fails just before this fix's commit (58b179e5) and passes with it.
That commit changes other rules too, and which of them mends this seed was not traced.

## Cost
A node that restarts amid a change of epoch, while all that partition's other nodes are down, waits for one of them in its other partitions too.
