# A replaced machine that woke was not fenced

## How it showed

A frozen node was replaced under its name, and woke. The two took the name from each other four times a second, and two sessions committed under one advisory lock.

## Cause

A node outbid any other incarnation that it saw listed. And a node that was asked about another incarnation's lease said "not claimed", so the lock went without the lease being revoked.

## Fix

The listed process keeps the name for as long as it answers. A peer that is called from a new address first dials the listed one, and turns the caller away if that answers. A process
that finds another listed under its name dials it too: it stops if that answers, and takes the name otherwise. Packets from a replaced process are ignored.

A node does not answer for a lease that is not its own, so the asker revokes it.

## Test

`a_replaced_node_that_wakes_commits_nothing_under_its_locks_and_stops` and `a_copy_stops_while_its_original_runs_and_is_a_move_once_it_does_not` in `restarts.rs`; both were seen to fail without the fix. The simulator has one process
for a name, so it does not cover this.

## Cost

A node that moves from an address which is silent joins up to two seconds later. No format changes.

## What failed

At first a late copy of the old entry made the replacement dial again. If the old process woke in that second, the wrong one stopped. `a_rival_that_did_not_answer_has_no_second_claim` covers that.
