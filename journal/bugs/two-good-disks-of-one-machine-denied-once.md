# A test cluster's disks outvoted two good disks of one machine

Found by the simulator, seeds 5571083032 and 805573072309, and a tester of the known bugs, listed-6 and -7 of 0.6.

## How it showed
Four nodes ran on three machines. Two disks from a test cluster were started beside the two good ones, which shared a machine. The test's rows were served.

## Cause
Denials were counted by machine, since its nodes may share one disk that has been put back. One denial is excused.

## Fix
From cluster version 7 a testimony names its node's file system, and denials are counted by machine and file system. Support is still counted by machine, which errs towards waiting.

**What stays.** Two good nodes on one file system are one good disk. If it knows of no commit since the snapshot, it is byte for byte the old disk of a cluster that has gone on, which must be served.
Counting by node would refuse both. Then one disk that is put back during an outage would need an operator, where the promises say that starting the machines is enough.

listed-7 was the same loss in a cluster of version 5, whose nodes could not deny. No node runs at that version any more. A log from it is raised to 6, and recalls its starts from the directory's entries.

## Test
`two_good_disks_of_one_machine_keep_two_of_a_rehearsal_out`, seen to fail; its mutant is `disks-of-one-machine`. The simulator's rehearsal beside an idle original counts each node as a disk, and now tells the nodes so.
`a_rehearsal_of_an_upgrade_overwrites_nothing` covers listed-7, and needed no change.

## Cost
A new message. A machine whose several disks are all put back during an outage may keep the others waiting, until those disks are emptied.
