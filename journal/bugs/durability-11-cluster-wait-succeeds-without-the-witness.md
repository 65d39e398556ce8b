# `cluster wait` succeeded with writes unwitnessed

## How it showed

Every node died after its first look, and it said that the cluster was whole. Two old disks then lost an earlier write unseen. `cluster forget` also returned before its order was synced.

## Cause

A partition whose primary was missing from either survey counted as witnessed.

## Fix

The positions come from the first survey that was whole. The command ends only with a survey that is whole and shows every one of them witnessed. A node answers any order only once it is synced.

## Test

`nothing_counts_as_witnessed_without_every_primary`. The sync of an order has no test of its own.

## Cost

One fsync for each order.
