# A report waits twice for one failure

## How it showed

In the rig's `shares` a report waited 1.2 to 1.35 s under a one-way cut or a pause, in about one such act of five. In the simulator's seed 1360003097, at e3612c0, one waited 1.03 s for a partial cut.
Promise 34 allows a second.

## Causes

- The rig's report first waited on healthy nodes, until the failover. Split counters make that likely, since a share is a prepared writer that another node decides. Its next scan then went to
  the failed node, which had a pin of its cut. That node's silence was counted only from when this work was sent, so it took another 0.6 s to be given up.
- The seed's report read at a primary that was cut off from its backup and arbiter, and so could not confirm its pin. Nobody told it that it had been deposed. The report's node knew that,
  but could still reach it, and so waited out a timeout: 0.6 s for a second try, and 5 s for a block.

## Fix

Both are in `transaction/src/coordinator/overdue.rs`, and concern a node that has a report's pin and no longer leads the partition.

- If no path reaches it, its silence counts from the start of the attempt.
- While its answer is overdue, it is told of the new epoch, by a relay if need be. It then gives up a pin that it has not confirmed, and says so.

## Test

`a_report_that_comes_late_to_a_failed_node_does_not_wait_for_it_anew` and `a_report_does_not_wait_at_a_primary_that_has_been_deposed_unawares`, in `transaction/src/tests/waits.rs`.
Each takes over a second without the fix.

With it, no report of `shares` waited over 0.82 s in 16 one-way cuts and pauses, where two of 11 such acts had taken 1.3 s. In that run, on a crowded machine,
the checker's `queued` load waited 1.06 and 1.47 s, against a control of 0.68 s. That was not traced.

## Cost

One more small message with each question about such work. No format changed. A block that comes to a node which has been silent for 0.6 s gets its 40001 at once, though the node might have woken in the next 0.6 s.

## In a large cluster

A node knows how long another has been silent only if it has been watching it. A report's node that first heard of the failure when its own work was late waited 0.6 s from there, which made 1.4 s among twelve nodes.
A reader of the journal listed that, in listed-55.

A report that can be run again unseen, and is under 2 s old, now gives up after 120 ms on a node that has lost the partition and is late with a pong. That needs no new message, as sending the time of silence would.
At worst it costs such a report a needless second run. `a_report_in_a_large_cluster_waits_once_for_one_failure` was seen to fail.

## What is left

A later statement of a block would get `40001`, so it still waits until the node is sure.
