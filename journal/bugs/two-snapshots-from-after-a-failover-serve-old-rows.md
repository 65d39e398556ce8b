# Two snapshots from after a failover served old rows

Found by a reviewer of the known issues: listed-5, listed-8 and listed-11.

## How it showed

One machine of three was down. Both others got snapshots of their whole disks from 17 s later, and a commit from 5 s before the outage was gone, with no error.

## Cause

It was held that nothing can tell this from a power cut. But the two nodes knew that they had no witness, and did not record it.

## Fix

A replica that has lacked a witness for 0.7 s lists its partition in `log/unwitnessed`, until it has one again (`replica/unwitnessed.rs`).
A node that starts with that mark answers recoveries as one whose log has been put back. Two of those in an epoch are refused, and so is one beside a forgotten or emptied node.
The operator vouches for a disk by deleting the file. A node of 0.4 ignores it.

The first fix went only by the failure detector, and counted only active machines. A tester of the fixes (witness-5) drained the third machine, and no disk was marked. Now a witness is lacking, in any cluster with a third machine, if:

- the epoch has no arbiter, or has one on a replica's machine;
- the arbiter has failed, and no other node stands in for it;
- no third machine has acknowledged a report for 0.6 s, whatever the pings say (listed-11). That covers a slow disk, and a long search for a stand-in;
- or the primary says so. It sends its backup a `Witnessed`, which 0.4 ignores there.

## Tests

`two_disks_from_a_time_without_a_witness_are_refused_until_one_is_vouched_for`, `both_replicas_are_marked_if_the_arbiter_answers_pings_but_takes_no_reports`, and on real processes
`two_nodes_that_crash_together_while_the_third_is_away_wait_until_one_is_vouched_for`. The simulator's seeds from 5,500,000,000 are for the mutants `unwitnessed-forgets` and `drained-machine-counts`.
The simulator's operator vouches only after overlapping faults. The checker's storm does so only once partitions are refused, and only for nodes that by its own record it killed well into an outage.

## Cost

A second outage within the first [can need an operator](nodes-stopped-in-turn-wait-for-an-operator.md), even if every disk is intact. A marked primary sends one more message every 0.3 s.

## What is left

- **Snapshots from before the mark.** No fix is possible. Run A has a power cut at time t. In run B the third machine stops at t, the others commit, and they are then put back to t.
  All three disks are the same in both, byte for byte, and the nodes have no other input. So whatever serves in A serves in B. Only making every cold start wait would close it.
  The mark comes within about a second of the failure, so that stopping a cluster does not set it.
- **Plain `cluster forget`** of the only node that could have shown two such disks to be old is the same: the remaining bytes are those of a harmless run. Nor can any node tell a dead peer from one that is out of reach.
- A cluster of two machines never has a witness, and is not marked.
