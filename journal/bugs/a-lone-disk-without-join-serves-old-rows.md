# A disk that lists no peers serves old rows if it starts without `--join`

Found by a reviewer of the known issues, listed-24.

## How it showed
A snapshot from a cluster's single-machine days is started without `--join`, while the other nodes are down. It serves its old rows. So does a rehearsal's disk that has forgotten all the others.

## Cause
Neither the disk nor the command line names anybody who could correct it.

## Fix
None is possible for a snapshot of the whole disk. A cluster of one that merely restarts has the same bytes, the same flags and no other input, and must serve.

Demanding either `--join` or a new `--alone` was dropped. It would stop every single node of 0.4 from starting, and the command line that lacks `--join` today would then still say `--alone`. A list of members outside the data directory goes back with the disk.
Nor does a new entry in the log help: the snapshot is from before there was anything to record. The node could only wait at every start, and an operator who must always vouch learns nothing by being asked.

## Test
The case `a-lone-disk-without-join-serves-old-rows.py` is expected to fail. With `--join` the node waits, which the checker's `first-disk-in-outage` tests.

## Cost
None.
