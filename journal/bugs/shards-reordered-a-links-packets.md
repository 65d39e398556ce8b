# Shards reordered a link's packets

## How it showed

`stream_repaired` rose by up to 300 a second under load, with no fault. No answer was wrong, but each repair held a partition's records for two round trips.

## Cause

Any shard may read a link. It kept what it had read until it had looked at all the links. Meanwhile another could read later packets from the same link, and deliver them first. A backup took that for a gap.

## Fix

A reader delivers after each read, before another may have the link. Nothing else was tried.

## Test

`packets_do_not_overtake_those_that_another_thread_has_read`, in the server's `peers/tests.rs`, which was seen to fail without the fix.

## Cost

An inbox is locked once for each read, where it was once for each look at the links. The first shard, which locked it for each packet, now does so less often.

## A sibling

Packets that come just behind a hello are handed over by the link's task, which did not deliver them. They waited for the first shard's next turn, and later ones could overtake them.
It was found by reading. The task now delivers each, and `packets_that_are_held_behind_a_hello_are_delivered_at_once` was seen to fail without that.
