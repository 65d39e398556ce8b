# A node that returned never joined, and `forget` then split the cluster

## How it showed

A forgotten node started again, with `--join` naming a member that its disk listed as removed. The two never compared directories. After the `forget` that was advised, they served different rows.

## Cause

A hello led to a comparison only if its sender was not listed at all. A `--join` address of a removed member counted as known, and `cluster wait` ignored the directory of one.

## Fix

A hello from any node that is not listed as present leads to a comparison. Only a present member's address counts as known. `cluster wait` fails while a node that has left runs in an incarnation that the others do not list.

## Test

`a_node_rejoins_through_a_member_that_its_disk_lists_as_removed` in `membership.rs`, which was seen to fail without the fix.

## Cost

A node whose last partner is forgotten waits for a removed member that `--join` still names, and says so.
