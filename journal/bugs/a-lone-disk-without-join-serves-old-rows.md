# A disk that lists no peers serves old rows if it starts without `--join`

Found by a reviewer of the known issues, listed-24.

## How it showed
A snapshot from a cluster's single-machine days is started without `--join`, while the other nodes are down. It serves its old rows. So does a rehearsal's disk that has forgotten all the others.

## Cause
Neither the disk nor the command line names anybody who could correct it.

## Fix
When a cluster of one machine gains another, the first node records that member off its data directory, under `~/.local/state/shardline`. If it later starts on a log of that cluster which lacks the entry,
it waits for that address as if `--join` had named it. Growing stays online, and no command line changes.

**What remains.** The record goes back with the data if one snapshot has both, as of a whole machine. And a node that has no home to write to only logs a warning.
In those cases a cluster of one that merely restarts has the same bytes, the same flags and no other input, and must serve.

Demanding either `--join` or a new `--alone` was dropped. It would stop every single node of 0.4 from starting, and the command line that lacks `--join` today would then still say `--alone`.
Nor does a new entry in the log help: the snapshot is from before there was anything to record. The node could only wait at every start, and an operator who must always vouch learns nothing by being asked.

## Test
`a_disk_from_before_the_cluster_grew_waits_though_it_is_started_without_join`. With `--join` the node waits, which the checker's `first-disk-in-outage` tests.

## Cost
One small file outside the data directory, for a cluster that has grown from one machine.
