# A crash split a cluster whose directories had all moved

## How it showed

Every directory was moved, and the nodes were killed about a second after they started. One had taken the new cluster id, and the others refused it for ever, with all disks intact.
It came of the fix for [durability-2](durability-2-a-started-copy-overwrites-the-cluster.md).

## Cause

The new id is made of the members' incarnations, and a node took only the one that it would make now. After a restart that is another.

## Fix

A copy votes only once its directory is synced. Replay gathers the ids of the directory's earlier states, and a copy follows a peer that has taken any of them.

A node that is emptied meanwhile may join the side with the old id, and [follows later](a-disk-from-before-a-move-does-not-rejoin.md).

## Test

`copies_that_crash_as_one_of_them_takes_the_new_id_all_follow_it` in `replication/tests/versions`. It was seen to fail without the fix. Seeds from 5,500,000,000, with the mutant `fork-votes-kept`.

## Cost

One fsync before a copy's first question. No format changes.
