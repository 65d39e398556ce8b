# An old copy that started first stopped the whole cluster

Found by CI (listed-30), and traced by a tester of recovery, recovery-3.

## How it showed

After a power cut, one node started first, on a copy from before its cluster grew. All three nodes ran, and no partition served. The old node listed only itself.

## Cause

A node sent its digest to a peer that it does not list only once, at the hello. That peer had just started too, so its quarantine withheld the delta. Nothing asked again:
the old node reported to itself, and the others to each other.

## Fix

At each report, a node sends its digest to every peer that has greeted it and that it does not list. While it is in quarantine, that includes those that it lists as gone (`cluster/membership.rs`).
Having the quarantine remember what it withheld would not have covered a lost packet.

## Test

`a_copy_from_before_the_cluster_grew_hears_of_the_members_though_its_first_question_is_lost`, in `replication/tests/versions/forks.rs`. Without the fix the node lists one member of three.

## Cost

One small message at each report, for each such peer.
