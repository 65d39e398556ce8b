# A rehearsal with one empty disk kept the original's id

## How it showed

Two of three directories were copied, and ran beside an empty third node. One of them was later started with the original's nodes, and six of eight partitions were refused from then on.
It is a sibling of [durability-2](durability-2-a-started-copy-overwrites-the-cluster.md).

## Cause

Any node whose directory was no copy answered that it was an original, even one that had just joined the copies.

## Fix

Only a log that some epoch names is an original. Any other node that hears from a copy counts as one: it asks for an original too, or else takes the new id with the rest.

## Test

`an_empty_node_among_copies_is_no_original` in `replication/tests/versions`, which was seen to fail without the fix, and `a_copy_and_an_empty_node_stay_with_an_original`. Seeds from 5,500,000,000, with the mutant `empty-no-original`.

## Cost

A moved node waits for a member that has a role, where any would do. No format changes.

## What failed

At first an original's answer was not remembered. Two nodes without a role then made each other copies again and again, and a recovery waited for them for ever (seed 100000000082).
