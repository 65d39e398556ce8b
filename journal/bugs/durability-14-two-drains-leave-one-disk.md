# Two drains at once left every commit on one disk

## How it showed

Two of three nodes were drained at the same moment. Both commands succeeded, no partition had a backup, and `cluster wait` called that whole.

## Cause

Only the command checked, on a survey of its own. To the placement driver a drain and a removal were the same.

## Fix

A removal has its own state, `Removing`. For a node that is merely draining, the placement driver never gives up a backup, and `cluster wait` demands one. A node refuses a drain that would leave one
machine, and if two pass that check at once the driver calls one off. A node also refuses to mark a member as removed while it has replicas.

## Test

Seeds from 5,500,000,000, which drain all nodes but one at once, with the mutant `drains-keep-backups`.

## Cost

A new member state, since cluster version 3. Before that a removal is still a drain, so only the command checks.
