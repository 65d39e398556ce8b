# Two snapshots from after a failover served old rows

Found by a reviewer of the known issues: listed-5, listed-8 and listed-11.

## How it showed

One machine of three was down. Both others got snapshots of their whole disks from 17 s later, and a commit from 5 s before the outage was gone, with no error.

## Cause

It was held that nothing can tell this from a power cut. But the two nodes knew that they had no witness, and did not record it.

## Fix

A node whose arbiter has counted as failed for 0.7 s makes the empty file `log/unwitnessed`, and deletes it once it has a witness again (`old_disks/unwitnessed.rs`).
That covers an arbiter whose disk has stalled, and one that is not replaced because dozens of members are away.
A node that starts with the file answers recoveries as one whose log has been put back. Two of those in an epoch are refused, and so is one beside a forgotten or emptied node.
The operator vouches for a disk by deleting the file. No message or record is new, and a node of 0.4 ignores the file.

## Tests

`two_disks_from_a_time_without_a_witness_are_refused_until_one_is_vouched_for`, with the mutant `unwitnessed-forgets`, and on real processes
`two_nodes_that_stop_while_the_third_is_away_wait_until_the_operator_vouches_for_one`.
The rule of recovery is the model's `PutBackForgets`. When the mark is made depends on time, which the model lacks, and the simulator's disks have no mark.
The checker's storm now ends by vouching for the disks that it has not touched.

## Cost

A second outage within the first needs an operator, even if every disk is intact.

## What is left

- **Snapshots from before the mark.** No fix is possible. Run A has a power cut at time t. In run B the third machine stops at t, the others commit, and they are then put back to t.
  All three disks are the same in both, byte for byte, and the nodes have no other input. So whatever serves in A serves in B. Only making every cold start wait would close it.
  The mark comes within about a second of the failure, so that stopping a cluster does not set it.
- **Plain `cluster forget`** of the only node that could have shown two such disks to be old is the same: the remaining bytes are those of a harmless run. Nor can any node tell a dead peer from one that is out of reach.
- A cluster of two machines never has a witness, and is not marked.

## A drained third machine
Open, and found by a tester of the fixes (witness-5). Only active machines are counted, so while the third is drained and stopped no disk is marked. No fix has been tried.
`tests/known-issues/cases/witness/snapshots-from-a-drained-nodes-absence-serve-old-rows.py` is expected to fail.
