# A deleted seal hid a wiped tail

## How it showed

The end of a lone node's last segment was zeroed, and its [seal](a-wiped-seal-hides-a-wiped-tail.md) was deleted, or replaced by another log's. It served without the last acknowledged row.

## Cause

Nothing said that there had been a seal. Release 0.2's logs have none, and nor have most in larger clusters.

## Fix

Once the seal is on the disk, the manifest is marked. From then on a seal that is missing, or is another log's, is damage. The mark is saved in the background, within a few syncs of the log's first seal.

Deleting the seal was how an operator started a lone node in spite of it. Now that takes an empty file `log/ignore-seal`, which no accident makes. The node seals the log as it finds it, and deletes that file.

## What no fix can do

Let the log be sealed at group *n* at some moment, and let later groups be acknowledged. Now put back the seal, and every block that those groups wrote. A commit writes nothing else, so each file
holds what it held at that moment. Had the power failed then, the node would have found the same bytes, and would have had to serve, since it had lost nothing. It has no peer to ask, so it does the same in both cases.

Writing the position to a third place only adds a place to put back. The files' times do not help either: a disk that loses writes, or a snapshot, leaves none, and a lone node's directory must still start after it has been copied to a new disk.
Only a second machine can remember. The case is `a-lone-log-loses-its-tail-and-its-seal`.

## Test

`a_lost_seal_is_damage_until_it_is_waived`, in `wal/tests/recovery.rs`, which was seen to fail without the fix.

## Cost

Format: one more byte in the manifest, from cluster version 3. Before `cluster finalize` a deleted seal still goes unnoticed.
Availability: a log that has lost only its seal counts as damaged. A lone node waits for an operator, and any other starts empty and catches up.
